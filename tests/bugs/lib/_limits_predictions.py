"""How much of a long strip of sites a prediction brings to one node at a time."""

from collections import Counter

import numpy as np
from _limits_common import POINT, field, nodes_of, outcome, upload
from verdict import verdict

# A batch may regress on so many parcels, with a tile of each. The means take a second tile of those next to a target.
NEAR, NEXT_TO_IT = 64, 16
# So many sites have 184 parcels, of which each node has about 31.
SITES, NODES, LENGTH = 376_000, 6, 24
SHORT = POINT | {"range": 0.02}


def strip(count=SITES):
    rng = np.random.default_rng(1)
    sites = rng.random((count, 2)) * [LENGTH, 1]
    values = field(5 * sites, rng) + np.sqrt(0.1) * rng.standard_normal(count)
    return {"x": sites[:, 0], "y": sites[:, 1], "value": values}


def at(sites):
    return {"predict": dict(zip("xy", np.transpose(sites).tolist(), strict=True))}


def judge(data, allowed, parameters=SHORT, **query):
    """Ends the case. It must be answered, and no node may collect more than the `allowed` tiles of rows at once."""
    with nodes_of(NODES, 2048) as cluster:
        fit = cluster.new_fit(upload(cluster, data))
        evaluation = cluster.evaluate(fit, parameters, map_only=True, nodes=NODES, trace=True, **query)
        if evaluation["state"] != "saved":
            verdict(True, f"it ended as {outcome(evaluation)}")
        trace = cluster.request("GET", f"/v1/fits/{fit}/evaluations/{evaluation['seq']}/trace")
    steps = Counter()
    for event in trace["traceEvents"]:
        steps[event["args"].get("tile", "")] += event["args"].get("tasks", 0)
    parcels = sum(tile.startswith("the digest of the solutions") for tile in steps)
    # A collection also has a step for each parcel's digest, and one to finish.
    most = max(count for tile, count in steps.items() if "that a map predicts from" in tile) - parcels - 1
    verdict(most > allowed, f"a node collected {most} tiles of rows at once, from {parcels} parcels")
