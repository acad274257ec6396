"""A file has `x,y,z`. All three clients fit one pollutant in three dimensions, and the shell and Python fit two so. R
fits two in the plane, without a word.

A right program uses `z`.
"""

import numpy as np
from _maps_common import FLAGS, Dense, Findings, measured, node, r, shell, sites
from _read_by_all import assert_logliks, logliks
from verdict import verdict

SECOND, random = "scale2=2,correlation=0.5,nugget2=0.3", np.random.default_rng(3)
table, findings = measured(sites(80, 1).assign(z=random.uniform(0, 20e3, 80))), Findings(is_sound=True)
with node() as folder:
    table.assign(no2=2 * table.value + random.normal(0, 0.5, 80), pm25=table.value).to_csv(
        folder / "data.csv", index=False
    )
    assert_logliks(logliks(folder, "data.csv"), Dense(table).loglik)
    right = shell(
        "loglik",
        folder / "data.csv",
        *FLAGS,
        "--intercept",
        "--value=pm25,no2",
        "--covariance=bivariate",
        "--with",
        SECOND,
    )["loglik"]
    for coords in "~ x + y + z", "NULL":
        assert not findings.is_bug, findings.seen
        findings.loglik(
            f"coords = {coords}",
            r(folder, f'cholla_likelihood(cbind(pm25, no2) ~ 1, "data.csv", {coords})(c(p, {SECOND}))'),
            right,
        )
verdict(findings.is_bug, findings.seen)
