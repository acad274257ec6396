"""A saved log-likelihood is up to 2.2e-8 from the exact one, and up to 13 times its own `error_bound`, with no warning.

Each of three problems has about twenty sites, a smooth field with a tiny nugget, random effects, and a mean with an
intercept and one or two covariates. The values were drawn from the model. Double-double answers. Of some 1,700 answered
problems of this kind, 19 were over their bound, and four were off by more than 1e-8. The exact values here are by dense
algebra to 80 digits.

The controls are the same rows without the covariates, and without the effects. Each is within its bound.

Promise: "within 1e-8 relative error, or an explicit error; never a silently wrong number".

Cause: the mean is fitted too roughly, and Lemma 18 does not charge that in full. The error is all in `quadratic`: in
the third problem the intercept is off by 0.002 standard errors, whose square is that error.
- The intercept is the sum of the effects' indicators, so their Gram matrix is nearly singular.
  crates/check/src/grams.rs:88 factors it in double, and its basis is then far from orthonormal.
- `residual_of`, line 105 there, takes the residual off that basis in one pass. Each later direction puts back some of
  the earlier ones: its coefficient times their overlap.
- crates/check/src/lib.rs:560 allows `4(p + 1)` roundoffs of the two directions' reaches for what is left. That is the
  count by hand of Lemma 18. It lacks the later direction's reach as a third factor. The true overlap is never measured,
  though `Grams::between` has it in double-double.

A right program makes the pass twice, and adds the overlaps that it then measures to `k` and `h`.
"""

from pathlib import Path

import mpmath
import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node
from verdict import verdict

mpmath.mp.dps = 80
NAMES = ["range", "smoothness", "nugget", "effect_variance"]
PROBLEMS = [
    ([1.646512407528033, 3.5, 5.719949155481867e-13, 7.375074316846178], ["w", "h"]),
    ([59.479361532126084, 2.5, 1.4598579150125993e-09, 3.796990568473464], ["w"]),
    ([23.068288511135314, 2.5, 9.051003187188366e-09, 85.2186510790695], ["w", "h"]),
]
TABLE = pd.read_csv(Path(__file__).with_suffix(".csv"), dtype=str).map(float).astype({"problem": int, "grp": int})


def exact(rows, point, covariates):
    sigma = mpmath.zeros(len(rows))
    for a in rows.itertuples():
        for b in rows.itertuples():
            r = mpmath.hypot(mpmath.mpf(a.x) - b.x, mpmath.mpf(a.y) - b.y) / point["range"]
            factor = 1 + r + r**2 / 3 if point["smoothness"] == 2.5 else 1 + r + 2 * r**2 / 5 + r**3 / 15
            sigma[a.Index, b.Index] = factor * mpmath.exp(-r) + point.get("effect_variance", 0) * (a.grp == b.grp)
        sigma[a.Index, a.Index] += point["nugget"]
    terms, values = (
        mpmath.matrix(np.c_[np.ones(len(rows)), rows[covariates]].tolist()),
        mpmath.matrix(rows.value.tolist()),
    )
    inverse = sigma**-1
    residual = values - terms * (terms.T * inverse * terms) ** -1 * terms.T * inverse * values
    return (
        -(len(rows) * mpmath.log(2 * mpmath.pi) + mpmath.log(mpmath.det(sigma)) + (residual.T * inverse * residual)[0])
        / 2
    )


with one_node() as cluster:

    def error_and_bound(rows, point, covariates):
        fields = {"effects": "grp"} if "effect_variance" in point else {}
        answer = evaluate(cluster, rows, point, mean={"covariates": covariates}, **fields)
        assert answer["state"] == "saved", answer
        truth = exact(rows, point, covariates)
        error = float(abs(answer["loglik"] / truth - 1))
        print(
            covariates,
            fields,
            f"{answer['loglik']!r} for {float(truth)!r}: off by {error:.1e}, bound {answer['error_bound']:.1e}",
        )
        return error, answer["error_bound"]

    found = []
    for nth, (numbers, covariates) in enumerate(PROBLEMS):
        rows = TABLE[TABLE.problem == nth].drop(columns="problem").reset_index(drop=True)
        point = {"variance": 1.0, **dict(zip(NAMES, numbers, strict=True))}
        without_effects = {name: value for name, value in point.items() if name != "effect_variance"}
        for error, bound in error_and_bound(rows, point, []), error_and_bound(rows, without_effects, covariates):
            assert error <= bound, "the controls are within their bounds"
        found.append(error_and_bound(rows, point, covariates))

verdict(
    any(error > min(bound, 1e-8) for error, bound in found),
    "the errors are " + ", ".join(f"{error:.2e} under a bound of {bound:.1e}" for error, bound in found),
)
