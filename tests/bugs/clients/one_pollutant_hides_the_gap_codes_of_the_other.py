"""PM2.5 is about 3, with 999 for its gaps. CO, in the same table, runs through the hundreds. The shell refuses the
code, and so does any client for PM2.5 alone. With both pollutants, R fits 999 as a measurement, from a file too, and
so does Python from a frame.

A right program screens each pollutant by itself.
"""

import cholla
import numpy as np
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, advised, agrees, node, r, shell, survey
from _read_by_all import shell_refuses
from verdict import verdict

accept_refusals("a usual code for a gap")

SECOND = {"scale2": 150, "correlation": 0.5, "nugget2": 900}
spelt = ",".join(f"{name}={value}" for name, value in SECOND.items())
table, findings = survey(80).rename(columns={"value": "pm25"}), Findings(is_sound=True)
table["co"] = 300 + 150 * table.pm25 + np.random.default_rng(3).normal(0, 30, 80)
with node() as folder:

    def logliks(gap):
        rows = table.assign(pm25=table.pm25.mask(table.index % 20 == 1, gap))
        rows.to_csv(folder / "data.csv", index=False)
        words = (
            "loglik",
            folder / "data.csv",
            *FLAGS,
            "--intercept",
            "--value=pm25,co",
            "--covariance=bivariate",
            "--with",
            spelt,
        )
        printed = shell(*words, *["--missing=999"] * shell_refuses("999", *words))

        def in_python(**reading):
            return cholla.Model(rows, ["pm25", "co"], **reading).loglik(PARAMETERS | SECOND)

        return {
            "shell": printed and printed["loglik"],
            "Python": advised(in_python, "999", lambda: in_python(missing=[999])),
            "R": r(
                folder,
                f"""f <- function(...) cholla_likelihood(cbind(pm25, co) ~ 1, "data.csv", ...)(c(p, {spelt}))
              advised(f(), "999", f(missing = 999))""",
            ),
        }

    control = logliks(np.nan)
    assert all(agrees(it, control["shell"]) for it in control.values()), control
    for door, found in logliks(999).items():
        findings.loglik(door, found, control["shell"])
    assert r(folder, 'cholla_likelihood(pm25 ~ 1, "data.csv")(p)') is None
verdict(findings.is_bug, findings.seen)
