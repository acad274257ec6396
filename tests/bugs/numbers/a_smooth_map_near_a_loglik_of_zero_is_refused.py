"""A map of 6,200 sites of a smooth field is refused in units that put the log-likelihood near zero. The reason given
is that very log-likelihood, though the request says `map_only`.

By reading: a quadratic form is measured again, more precisely, only if the log-likelihood could then pass
(crates/check/src/remeasured.rs:98 and 106). Near zero it cannot, so the map is left with the plain, wide bound.

docs/api.md promises that such a map is saved without its `loglik`. A right program makes the map in any units.
"""

import maps
import numpy as np
import reference
from _numerics_common import drawn, evaluate, one_node, upload
from verdict import verdict

POINT = {"variance": 100.0, "range": 0.05, "smoothness": 1.5, "nugget": 0.1}


def refusal_at(target):
    """Of the map in the units that give this log-likelihood."""
    scale = float(np.exp((loglik - target) / len(table)))
    point = POINT | {name: POINT[name] * scale**2 for name in ("variance", "nugget")}
    fit = cluster.new_fit(upload(cluster, table.assign(value=table.value * scale)))
    evaluation, found = maps.run(cluster, fit, point, new, map_only=True)
    if "error" in evaluation:
        return evaluation["error"]["message"]
    assert evaluation["report"]["method"] == "multiscale" and ("loglik" in evaluation) == (target == loglik)
    means.append(found["mean"] / scale)
    assert np.allclose(means[-1], means[0], rtol=0, atol=0.01)
    return None


table, new = drawn(6200, POINT), drawn(5000, POINT, seed=2)[["x", "y"]]
lower = np.tril(reference.factor(reference.lower_covariance(table[["x", "y"]].to_numpy(), False, POINT)))
table["value"] = lower @ np.random.default_rng(1).standard_normal(len(table))
with one_node("2GiB") as cluster:
    loglik, means = evaluate(cluster, table, POINT)["loglik"], []
    assert not refusal_at(loglik)
    refusal = refusal_at(0.01)

verdict(bool(refusal), f"at a log-likelihood of {loglik:.0f} it is saved; at 0.01 the refusal is: {refusal}")
