"""R varies the wrong coefficient in a fold that holds a whole level.

If a fold alone determined a coefficient, its slope went to another covariate. Means were off by 3.6. That broke P22,
P140.

Cause: the fold took that covariate out of the fit's model, in which slopes are found by their place.

A right program gives each fold's dense kriging under the fit's own model.
"""

import warnings

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, covariance, node, r, survey
from verdict import verdict

STEP, SITES = 20e3, survey(200)


def surfaces(a, b):
    """The correlation of a slope's surface, as docs/models.md defines it."""

    def splines(rows, axis):
        knots = np.arange(-2, 6) + 0.5 + SITES[axis].min() // STEP
        gap = np.abs(rows[axis].to_numpy()[:, None] / STEP - knots)
        return np.where(gap < 0.5, 0.75 - gap**2, np.where(gap < 1.5, (1.5 - gap) ** 2 / 2, 0))

    return (20 / 11) ** 2 * np.prod([splines(a, axis) @ splines(b, axis).T for axis in "xy"], axis=0)


def kriged(data, new, terms, slope, slope_variance):
    """Dense means. The coefficient of the column `slope` varies."""

    def between(a, b):
        return covariance(a, b, PARAMETERS) + slope_variance * np.outer(a[slope], b[slope]) * surfaces(a, b)

    inverse = np.linalg.inv(between(data, data) + PARAMETERS["nugget"] * np.eye(len(data)))
    design, at_new = (np.c_[np.ones(len(rows)), rows[terms]] for rows in (data, new))
    coefficients = np.linalg.solve(design.T @ inverse @ design, design.T @ inverse @ data.value)
    return at_new @ coefficients + between(new, data) @ inverse @ (data.value - design @ coefficients)


accept_refusals("slopes[0]: invalid type")
random = np.random.default_rng(2)
table = SITES.assign(height=random.normal(size=200), raster=random.normal(size=200), region=(SITES.x - 500e3) // 12.5e3)
table["peat"] = ((table.region == 3) & (table.y > 5535e3)).astype(int)
table["soil"] = np.where(table.peat, "peat", "clay")
table["value"] += table.raster * np.sin(table.y / 8e3)
right, is_scored = np.empty(200), (table.peat == 0).to_numpy()
for region in range(4):
    held = (table.region == region).to_numpy()
    right[held] = kriged(table[~held], table[held], ["height", "raster"] + ["peat"] * (region != 3), "raster", 0.5)

findings = Findings()
with node() as folder, warnings.catch_warnings(action="ignore"):
    table.to_csv(folder / "data.csv", index=False)

    def in_r(terms):
        code = f"""d <- read.csv("data.csv")
        fit <- cholla(value ~ {terms}, d, slopes = ~ raster, knots = {STEP}, fixed = c(p, slope_variance = 0.5))
        cholla_validate(fit, groups = d$region)$rows$mean[d$peat == 0]"""
        return r(folder, code)

    model = cholla.Model(table, "value ~ height + raster + soil", slopes=["raster"], knots=STEP)
    in_python = model.validate(PARAMETERS | {"slope_variance": 0.5}, groups="region").rows["mean"]
    assert np.allclose(in_python[is_scored], right[is_scored], atol=1e-4)
    assert np.allclose(in_r("soil + height + raster"), right[is_scored], atol=1e-4)
    for terms in ("height + raster + soil", "raster + height + soil"):
        findings.means(terms, in_r(terms), right[is_scored])
verdict(findings.is_bug, findings.seen)
