"""An analyst's loan ends while an operator's fit on loan uses its dataset. That then outlives both loans.

docs/api.md says that what only another loan's fits use goes with that loan.
Nobody else's loan of the same name may end it.
"""

import tempfile

from cluster import Cluster
from samples import POINT, sites
from verdict import verdict


def is_listed(dataset):
    return any(it["id"] == dataset for it in cluster.request("GET", "/v1/datasets", token=ann)["datasets"])


def end(loan, *tokens):
    for token in tokens:
        cluster.request("DELETE", f"/v1/loans/{loan}", token=token)


def is_left(seed, operators_loan, deletes_fit=False, is_lent_again=False):
    def lend():
        return cluster.request("POST", "/v1/datasets?loan=first", sites(30, seed), token=ann)["id"]

    dataset = lend()
    fit = cluster.request("POST", f"/v1/fits?loan={operators_loan}", {"dataset": dataset})["id"]
    end("first", ann)
    assert cluster.evaluate(fit, POINT)["state"] == "saved"
    if deletes_fit:
        cluster.request("DELETE", f"/v1/fits/{fit}")
    end(operators_loan, bob)
    assert is_listed(dataset)
    assert not is_lent_again or lend() == dataset
    cluster.request("DELETE", f"/v1/loans/{operators_loan}")
    if is_lent_again:
        assert is_listed(dataset)
        end("first", ann)
    return is_listed(dataset)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    ann, bob = (cluster.request("POST", "/v1/tokens", {"name": name})["token"] for name in ("ann", "bob"))
    left = {
        "two names": is_left(1, "second"),
        "one name": is_left(2, "first"),
        "the fit deleted before": is_left(3, "second", deletes_fit=True),
        "lent again": is_left(4, "first", is_lent_again=True),
    }
verdict(any(left.values()), f"whether the dataset is left after all loans: {left}")
