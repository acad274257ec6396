"""R maps later rows with another scale if the mean has its term.

With `ns(h, 3)` in both the mean and the scale, `predict(data =)` had means 2.4 errors off. That broke P141.

Cause: the scale shared the mean's column, whose knots were learnt anew.

A right program gives the map of the fit's scale.
"""

import numpy as np
from _clients_dense import krige, scaled_matrix
from _maps_common import PARAMETERS, covariance, node, r, sites, survey
from verdict import verdict

draw = np.random.default_rng(3)
table, new = survey(250).assign(h=draw.uniform(0, 1000, 250)), sites(20, 2).assign(h=np.linspace(50, 750, 20))
table["value"] = 3 + (table.value - 3) * np.exp(0.002 * (table.h - 500))
# The next hour, the sensors on the hills are silent.
later = table[table.h < 800]

with node() as folder:
    for name, rows in {"data": table, "later": later, "new": new}.items():
        rows.to_csv(folder / f"{name}.csv", index=False)

    def mapped(mean):
        """R's map, and that of dense algebra with the scale that the fit itself gives to those rows and sites."""
        found = r(
            folder,
            f"""library(splines); later <- read.csv("later.csv"); new <- read.csv("new.csv")
            fit <- cholla(value ~ {mean}, "data.csv", scale = ~ ns(h, 3), fixed = p)
            map <- predict(fit, new, data = later); basis <- ns(later$h, 3)
            c(map$mean, map$variance, map$scale, predict(fit, new)$scale, predict(fit, later)$scale,
              t(basis), t(predict(basis, new$h)))""",
        )
        mean, variance, shown, of_new, of_rows, bases = np.split(found, np.cumsum([20, 20, 20, 20, len(later)]))
        design = np.c_[np.ones(len(later) + 20), bases.reshape(-1, 3)]
        across = covariance(later, new, PARAMETERS) * np.outer(of_rows, of_new)
        right = krige(
            scaled_matrix(later, of_rows), across, of_new**2, design[:-20], design[-20:], later.value.to_numpy()
        )
        return np.abs((mean - right[0]) / np.sqrt(right[1])).max(), (variance / right[1]).max(), (shown / of_new).max()

    control = mapped("ns(h, df = 3)")
    assert control[0] < 1e-3 and abs(control[1] - 1) < 0.01 and abs(control[2] - 1) < 1e-9, f"the control: {control}"
    errors, variances, scales = mapped("ns(h, 3)")

verdict(
    errors > 1e-3 or variances > 1.01 or scales > 1 + 1e-9,
    f"means are {errors:.2f} standard errors off; variances are {variances:.2f} times, and scales {scales:.2f} times",
)
