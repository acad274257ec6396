"""A map of 25,000 sites takes 3 s on a node of 1 GiB. In units that put the log-likelihood within about 10 of zero,
it is refused as `too_large`, even if it says `map_only`, as the shell, Python and R all do.

docs/api.md promises that a map whose `loglik` is too near zero to be vouched for is saved without that.
A right program saves the same map in any units, with `map_only` or without.
"""

import maps
import numpy as np
from _numerics_common import drawn, evaluate, one_node, upload
from verdict import verdict

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}
table, new = drawn(25_000, POINT), drawn(5000, POINT, seed=2)[["x", "y"]]


def refusal_at(target, map_only=True):
    """Of the map in the units that give this log-likelihood."""
    scale = float(np.exp((loglik - target) / len(table)))
    point = POINT | {name: POINT[name] * scale**2 for name in ("variance", "nugget")}
    fit = cluster.new_fit(upload(cluster, table.assign(value=table.value * scale)))
    evaluation, found = maps.run(cluster, fit, point, new, map_only=map_only)
    if "error" in evaluation:
        return evaluation["error"]["message"]
    assert evaluation["report"]["method"] == "multiscale" and ("loglik" in evaluation) == (target == loglik)
    means.append(found["mean"] / scale)
    assert np.allclose(means[-1], means[0], rtol=0, atol=1e-3)
    return None


with one_node("1GiB") as cluster:
    loglik, means = evaluate(cluster, table, POINT)["loglik"], []
    assert not refusal_at(loglik)
    refusals = [refusal_at(1), refusal_at(0), refusal_at(0, map_only=False)]

verdict(any(refusals), f"the refusals: {refusals}")
