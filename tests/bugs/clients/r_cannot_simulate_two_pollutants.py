"""In R, `simulate()` of a fit of two pollutants asked for a flag of the shell, and `predict(fit)` did not say which
time or pollutant each row is of.

A right program draws each value around its own mean, with its own pollutant's variance, and labels the rows.
"""

import numpy as np
from _maps_common import Findings, node, r
from _small_panels import PAIR, two_pollutants
from verdict import verdict

rows, findings = two_pollutants(10, range(3)), Findings(is_sound=True)
rows.loc[[2, 7], "pm"] = rows.loc[[3, 7, 20], "co"] = rows.loc[11, "x"] = np.nan
first, second = (rows.dropna(subset=[name, "x"]) for name in ("pm", "co"))
fixed = ", ".join(f"{name} = {value}" for name, value in PAIR.items() if name != "effect_variance")
FIT = f"""fit <- cholla(cbind(pm, co) ~ 0 + t + factor(station %% 2), "rows.csv", covariance = "separable", time = ~t,
  effects = "none", fixed = c({fixed}));"""
with node() as folder:
    rows.to_csv(folder / "rows.csv", index=False)
    found = r(folder, FIT + "rowMeans((simulate(fit, 4000, seed = 1) - fitted(fit))^2)")
    right = np.repeat([100 + 4, 100 * 20**2 + 1600], [len(first), len(second)])
    error = np.inf if found is None else np.abs(found / right - 1).max()
    findings.note(error > 0.15, f"the variances of the draws are off by up to {error:.0%}")
    labels = r(folder, FIT + 'with(predict(fit), if (is.numeric(time)) time + 10 * (pollutant == "co"))')
    findings.means("the rows' times and pollutants", labels, np.r_[first["t"], second["t"] + 10])
verdict(findings.is_bug, findings.seen)
