"""An upgrade fails unfinished work on stations with replicates for good, as `too_large` or `over_quota`.

The new build prices it by its rows, and not by its stations. It also forgets that an evaluation is a search's, which can then
fail as `inaccurate`. That breaks docs/operations.md on upgrades: "Unfinished evaluations start again from their requests".
A right program saves it, as it does if the request is sent anew.
"""

import _storage_nodes
import numpy as np
from _another_build import upgrade
from _storage_nodes import Nodes
from cluster import wait_until
from samples import POINT
from verdict import verdict

BINARY, random = _storage_nodes.BINARY, np.random.default_rng(1)
places, field = random.random((1200, 2)), random.standard_normal((1200, 2))
TABLE = "x,y,value,year\n" + "".join(
    f"{x:.6f},{y:.6f},{field[site, year] + 0.3 * random.standard_normal():.4f},{year}\n"
    for site, (x, y) in enumerate(places)
    for year in range(2)
    for _ in range(50)
)


def errors_after_an_upgrade(memory, quotas):
    _storage_nodes.BINARY = BINARY
    with Nodes(1, seeds=1, memory=memory) as nodes:
        nodes.found()
        if quotas:
            nodes.request("POST", "/v1/quotas", quotas)
            nodes.token = nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        fit = nodes.new_fit(nodes.upload(TABLE))
        upgrade(nodes)
        seqs = [nodes.submit(fit, POINT | {"range": 0.1 + k / 100}, replicate="year") for k in range(8)]
        nodes.kill(0)
        nodes.restart(0)
        return [ended["error"] for seq in seqs if (ended := nodes.result(fit, seq))["state"] != "saved"]


def errors_of_a_search():
    """On a plane with little noise, a gradient is accurate enough only for a search."""
    _storage_nodes.BINARY = BINARY
    rows = [f"{x:.8f},{y:.8f},{10 * x + 0.03 * random.normal():.8f}\n" for x, y in places[:700]]
    with Nodes(1, seeds=1, memory="1GiB") as nodes:
        nodes.found()
        upgrade(nodes)
        fit = nodes.new_fit(nodes.upload("x,y,value\n" + "".join(rows)), optimize={"mean": {}})
        seq = wait_until(lambda: nodes.request("GET", f"/v1/fits/{fit}")["evaluations"], "its first evaluation") - 1
        nodes.kill(0)
        nodes.restart(0)
        return [ended["error"]] if (ended := nodes.result(fit, seq))["state"] != "saved" else []


errors = [errors_after_an_upgrade("1GiB", None)[:1], errors_after_an_upgrade("8GiB", {"seconds": 5})[:1], errors_of_a_search()]
verdict(any(errors), f"after an upgrade, with little memory, with a quota and in a search, the errors are {errors}; there should be none")
