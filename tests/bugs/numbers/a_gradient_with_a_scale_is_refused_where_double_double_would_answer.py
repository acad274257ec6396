"""With a `scale`, the last resort is never tried for a gradient. Forty sites of a smooth field get `inaccurate`, though
the same request is answered without the gradient, and though the very same model has a gradient if its scale of 1 is
left unnamed.

Promises: P9, by which double-double is tried before `inaccurate`, "up to 10,000 sites, or 2,000 rows with a gradient";
api.md, "The gradient", which excepts only a `shift`; and models.md, by which the scale has a gradient and "goes with
everything on this page".

Cause: crates/extended/src/algorithm.rs:32 turns down any model that `has_scale()`, since
crates/extended/src/derivatives.rs:105 builds its matrix without one. No page of the manual says so, and the refusal's
advice is to raise the nugget.

A right program answers, as it does for kinds, slopes and effects.
"""

import _numbers_precise as precise
import numpy as np
from _numerics_common import evaluate, one_node
from verdict import verdict

POINT = {"variance": 1.0, "range": 3.0, "smoothness": 3.5, "nugget": 0.0}
BY = ["variance", "range"]

rows = precise.drawn(40, POINT)
table = rows[["x", "y"]].assign(value=rows.field, height=np.random.default_rng(2).random(len(rows)))
scaled = POINT | {"scale_height": 0.0}

with one_node() as cluster:
    plain = evaluate(cluster, table, POINT, mean={}, gradient=BY)
    value_alone = evaluate(cluster, table, scaled, mean={}, scale=["height"])
    assert plain["state"] == value_alone["state"] == "saved", (plain, value_alone)
    assert abs(plain["loglik"] / value_alone["loglik"] - 1) < 2e-8, "it is the same model"
    answer = evaluate(cluster, table, scaled, mean={}, scale=["height"], gradient=BY)

if answer["state"] != "saved":
    verdict(
        True,
        f"with a scale of 1 the gradient is refused as {answer['error']['code']}; without one it is "
        f"{plain['gradient']}",
    )
error = precise.standard_errors_off(answer, precise.gradient(rows, rows.field, POINT, []))
verdict(error > answer["gradient_error_bound"], f"the gradient is answered, and is {error:.1e} standard errors off")
