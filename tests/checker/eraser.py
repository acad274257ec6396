"""A client that deletes its fits and datasets, and then looks for them."""

import contextlib
import itertools

from . import workload
from .client import Denied, is_final, new_key


def erase(client):
    for turn in itertools.count():
        with contextlib.suppress(Denied):
            _one_life(client, f"{client.name}-{turn}.csv")
        if client.run.stopping.wait(0.5):
            return


def _one_life(client, name):
    run, rng = client.run, client.rng
    dataset = client.upload(name, workload.csv(rng.randrange(20, 200), rng.random()))
    run.datasets.remove(dataset)
    key = new_key()
    doomed, kept = client.open_fit(dataset, key=key), client.open_fit(dataset)
    run.fits.remove(doomed)
    run.erased.append(doomed)
    client.outcome(kept, client.submit(kept, {"parameters": workload.parameters(rng)}))
    for _ in range(rng.choice([1, 2, 3, 5, 8, 40])):
        last = client.submit(doomed, {"parameters": workload.parameters(rng)})
    while not is_final(client.read(doomed, last, wait=2)):
        pass
    client.list(doomed)

    client.insist("delete_fit", f"/v1/fits/{doomed}", fit=doomed)
    # A key that comes late must not bring the fit back, nor make another.
    client.exchange(client.node, "open", "/v1/fits", {"dataset": dataset}, key=key, reopens=doomed)
    for fit in (doomed, rng.choice(run.erased)):
        client.hop()
        client.exchange(client.node, "read", f"/v1/fits/{fit}/evaluations/0", fit=fit, seq=0)

    client.insist("delete_dataset", f"/v1/datasets/{dataset}", dataset=dataset)
    client.hop()
    client.submit(kept, {"parameters": workload.parameters(rng)}, dataset=dataset)
    client.list(kept)
