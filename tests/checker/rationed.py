"""An analyst with a token of their own, who keeps running into a quota of fits."""

import contextlib

from . import workload
from .client import Denied, needed, new_key

QUOTA = 3


def enrol(operator):
    """Returns the analyst's token and dataset."""
    name = f"rationed-{new_key()[:8]}"
    token = needed(operator.insist("enrol", "/v1/tokens", {"name": name}))["token"]
    needed(operator.insist("enrol", "/v1/quotas", {"name": name, "fits": QUOTA}))
    csv = workload.csv(20, name)
    return token, needed(operator.insist("enrol", "/v1/datasets", csv, token=token))["id"]


def fill_quota(client, token, dataset):
    while True:
        with contextlib.suppress(Denied):
            _one_filling(client, token, dataset)
        if client.run.stopping.wait(0.5):
            return


def _one_filling(client, token, dataset):
    """Opens fits until it is refused, counts them at another node, and deletes some."""
    for _ in range(QUOTA + 1):
        if client.write("open_rationed", "/v1/fits", {"dataset": dataset}, token=token) is None:
            break
    client.hop()
    fits = needed(client.insist("count_rationed", "/v1/fits", token=token, own=dataset))["fits"]
    for fit in [fit["id"] for fit in fits if fit["dataset"] == dataset][: client.rng.randint(1, QUOTA)]:
        client.insist("delete_fit", f"/v1/fits/{fit}", token=token, fit=fit)
