"""In R, `cbind(pm, co) ~ 0 + altitude + type` has seven coefficients, where `~ 0 + type + altitude` and the shell's
`--no-intercept` have eight. At the first type, CO (about 1,000) must share its mean with PM10 (about 50). The
log-likelihood is then that of another model, and so are the maps. `~ 0 + altitude` alone is refused as collinear,
though the shell and Python fit it.

A right program gives each pollutant every term, in any order.
"""

import numpy as np
from _maps_common import Findings, agrees, node, r, shell
from _small_panels import PAIR, given, two_pollutants
from verdict import verdict

table, findings = two_pollutants(30, range(8)), Findings(is_sound=True)
table = table.assign(
    altitude=table["station"] * 37 % 30 * 40, type=np.array(["rural", "traffic", "urban"])[table["station"] % 3]
)
fixed = ", ".join(f"{name} = {value}" for name, value in PAIR.items())
with node() as folder:
    table.to_csv(folder / "rows.csv", index=False)

    def in_r(terms):
        return r(
            folder,
            f"""logLik(cholla(cbind(pm, co) ~ 0 + {terms}, "rows.csv", covariance = "separable", time = ~t,
              fixed = c({fixed})))""",
        )

    words = ["--value=pm,co", "--covariance=separable", "--time=t", "--no-intercept", "--covariates=altitude,type"]
    right = shell("loglik", folder / "rows.csv", *words, given(PAIR))["loglik"]
    assert agrees(in_r("type + altitude"), right), "the control, with the factor first"
    findings.loglik("0 + altitude + type", in_r("altitude + type"), right)
verdict(findings.is_bug, findings.seen)
