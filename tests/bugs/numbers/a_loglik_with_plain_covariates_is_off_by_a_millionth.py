"""Forty wells, three of them doubled at 30 cm, with no nugget and the mean `depth + x + y + temp`. The saved
log-likelihood is 1.4e-6 off.

Its `error_bound` is below 5e-9, and nothing warns. With `x, y` listed first, the same model is right. That breaks the
first promise. The cause is that of `a_loglik_with_effects_and_a_covariate_is_off_by_more_than_1e_8`:
crates/check/src/grams.rs:88 and :105, and lib.rs:560.

A right program answers both orders within their bounds.
"""

import csv
from pathlib import Path

import mpmath as mp
from cluster import printed
from verdict import verdict

mp.mp.dps = 80
DATA = Path(__file__).with_suffix(".csv")
with DATA.open() as file:
    ROWS = [{name: mp.mpf(float(cell)) for name, cell in row.items()} for row in csv.DictReader(file)]


def exact():
    distances = [[mp.hypot(a["x"] - b["x"], a["y"] - b["y"]) / 20_000 for b in ROWS] for a in ROWS]
    sigma = mp.matrix([[(1 + r + r * r / 3) * mp.exp(-r) for r in row] for row in distances])
    terms = mp.matrix([[1, row["depth"], row["x"], row["y"], row["temp"]] for row in ROWS])
    values, inverse = mp.matrix([row["value"] for row in ROWS]), sigma**-1
    residual = values - terms * mp.lu_solve(terms.T * inverse * terms, terms.T * inverse * values)
    return -(len(ROWS) * mp.log(2 * mp.pi) + mp.log(mp.det(sigma)) + mp.fdot(residual, inverse * residual)) / 2


def error_and_bound(covariates):
    point = "--variance 1 --range 20000 --smoothness 2.5 --nugget 0".split()
    answer = printed("loglik", DATA, *point, "--covariates", covariates, "--threads", 1)
    print(
        covariates, answer["loglik"], answer["report"]["method"], [it["reason"] for it in answer["report"]["retries"]]
    )
    return float(abs(answer["loglik"] / exact() - 1)), answer["error_bound"]


error, bound = error_and_bound("x,y,depth,temp")
assert error <= bound, "the control"
error, bound = error_and_bound("depth,x,y,temp")
verdict(error > bound, f"the log-likelihood is {error:.1e} off, under a bound of {bound:.1e}")
