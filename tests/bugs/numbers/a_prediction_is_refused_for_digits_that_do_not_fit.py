"""A prediction that has passed its check in double must not end as `too_large` because more digits do not fit."""

import numpy as np
from _fits_dense import drawn
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

POINT = {"variance": 1, "range": 0.2, "smoothness": 1.5, "nugget": 0}
rng = np.random.default_rng(0)
table = drawn(rng.random((4000, 2)), POINT, rng)
among = np.vstack([table[["x", "y"]][:5], rng.random((50, 2))])


def predicted(memory, sites=among):
    with one_node(memory) as cluster:
        return evaluate(cluster, table, POINT, predict={"x": sites[:, 0].tolist(), "y": sites[:, 1].tolist()})


outside = predicted("384MiB", among + 2)
assert outside["state"] == "saved" and not outside["report"]["retries"], outside
small, large = predicted("384MiB"), predicted("2GiB")
assert large["state"] == "saved" and "warnings" not in large["prediction"], large
if small["state"] == "saved":
    found, precise = small["prediction"], large["prediction"]
    assert "rounding may have moved it" in found["warnings"][0], found
    for name in ("mean", "variance"):
        bound = found[f"{name}_error_bound"] + precise[f"{name}_error_bound"]
        assert np.abs(np.subtract(found[name], precise[name])).max() <= bound, name

verdict(small["state"] != "saved", f"a node of 384 MiB gives {outcome(small)}")
