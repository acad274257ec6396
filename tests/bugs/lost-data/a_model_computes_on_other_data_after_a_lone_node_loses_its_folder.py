"""A cluster of one came back empty, or with an older ledger. An open session then got the log-likelihood of other data.

Such a node kept its token and its address, and gave its ids out again. Once the analyst had made as much again,
`model.loglik` answered for another table, and `fit.delete()` erased another fit. Three nodes whose disks all went back
did the same.

It broke promise 1. A right program gives no id twice, so it answers for the model's own data or raises an error, and
leaves the other fit alone. A seq does come again, since seqs have no gaps, but then with another stamp.
"""

import io
import shutil
import warnings
from contextlib import suppress

import cholla
import pandas as pd
from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

warnings.simplefilter("ignore", cholla.FitWarning)


def analyse(nodes, seed):
    """Returns a model, its log-likelihood, its fit, and the ids of one new thing of each kind."""
    csv = sites(200 + seed, seed=seed)
    model = cholla.Model(pd.read_csv(io.BytesIO(csv)), cluster=cholla.Cluster(nodes.urls, nodes.token, patience=10))
    loglik, fit = model.loglik(POINT), model.fit(fixed={"smoothness": 0.5})
    made = [("datasets", sites(20, seed)), ("tokens", {"name": f"ann-{seed}"}), ("uploads", {"parts": 2})]
    ids = {kind: nodes.request("POST", f"/v1/{kind}", body)["id"] for kind, body in made}
    return model, loglik, fit, ids | {"fits": fit.id}


def harm_after(fault, count=1):
    everyone = range(count)
    with Nodes(count, seeds=count) as nodes:
        if count == 1:
            # As in operations.md, "A cluster of one": a token of one's own, no key and no seeds.
            usual = nodes.command_of
            nodes.command_of = lambda node: usual(node)[:-2]
            nodes.restart(0)
        else:
            nodes.found()
        lasting = f"/v1/fits/{nodes.new_fit(nodes.upload(sites(30)))}/evaluations"
        nodes.kill(*everyone)
        for node in everyone:
            shutil.copytree(nodes.data(node), nodes.directory / f"old-{node}")
        nodes.restart(*everyone)
        model, right, old_fit, old_ids = analyse(nodes, seed=1)
        lost = nodes.request("POST", lasting, {"parameters": POINT})
        nodes.kill(*everyone)
        if fault == "an older ledger":
            (nodes.data(0) / "ledger.redb").write_bytes((nodes.directory / "old-0/ledger.redb").read_bytes())
        else:
            nodes.wipe(*everyone)
        for node in everyone if fault == "old disks" else ():
            (nodes.directory / f"old-{node}").rename(nodes.data(node))
        nodes.restart(*everyone)
        _, _, new_fit, new_ids = analyse(nodes, seed=2)
        pairs = {kind: (int(old_ids[kind]), int(new_ids[kind])) for kind in old_ids}
        harm = [f"{kind} went from {old} to {new}" for kind, (old, new) in pairs.items() if not old < new < 2**53]
        with suppress(cholla.ChollaError):
            if abs((got := model.loglik(POINT)) - right) > 1e-8 * abs(right):
                harm.append(f"the old model gave {got:.4f} for {right:.4f}")
        with suppress(cholla.ChollaError):
            old_fit.delete()
        if new_fit.id not in [fit["id"] for fit in nodes.request("GET", "/v1/fits")["fits"]]:
            harm.append("deleting the old fit erased the new one")
        if fault != "an empty folder":
            again = nodes.request("POST", lasting, {"parameters": POINT})
            path = f"{lasting}/{lost['seq']}?wait=60&stamp="
            assert nodes.request("GET", f"{path}{again.get('stamp', 0)}")["state"] == "saved"
            answer = patiently(lambda: nodes.request("GET", f"{path}{lost.get('stamp', 0)}"), 30)
            if getattr(answer, "code", None) != "not_found":
                harm.append("an evaluation passes for a lost one")
        return harm


found = {fault: harm_after(fault) for fault in ("an empty folder", "an older ledger")}
found["old disks"] = harm_after("old disks", 3)
seen = (f"after {fault}, {' and '.join(harm) or 'no harm'}" for fault, harm in found.items())
verdict(any(found.values()), "; ".join(seen))
