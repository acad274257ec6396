"""A slope's variance goes to a term that is standardized anew.

In Python and R, a slope of `scale(raster)` was standardized on the later rows. Variances were up to 2.6 times too
large. That broke P22.

Cause: the record had only the slopes' names.

A right program maps with the fit's own centre and spread, or refuses.
"""

import cholla
import numpy as np
from _clients_dense import sloped
from _maps_common import PARAMETERS, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

STEP = 15e3
draw = np.random.default_rng(3)
first, new = survey(250).assign(raster=draw.gamma(4, 10, 250)), sites(30, 2).assign(raster=draw.gamma(4, 4, 30))
# In the later hour the air is cleaner.
later = first.assign(raster=draw.gamma(4, 4, 250)).sample(frac=0.5, random_state=1)
for rows in first, later:
    rows["value"] += (rows.raster - 40) / 20 * (1 + np.sin(rows.x / 8e3))
centre, spread = float(first.raster.mean()), float(first.raster.std())
accept_refusals("does not apply here")


def errors(slope_variance, mean, variance):
    columns = [(it.raster - centre) / spread for it in (later, new)]
    right = sloped(later, new, *columns, PARAMETERS | {"slope_variance": slope_variance}, STEP)
    ratios = variance / right[1]
    return np.abs((mean - right[0]) / np.sqrt(right[1])).max(), ratios.min(), ratios.max()


with node() as folder:
    for name, rows in {"first": first, "later": later, "new": new}.items():
        rows.to_csv(folder / f"{name}.csv", index=False)

    def in_python(term):
        def model(rows):
            return cholla.Model(
                rows, f"value ~ {term}", slopes=cholla.Model(rows, f"value ~ {term}").coefficient_names[1:], knots=STEP
            )

        fit = model(first).fit(fixed=PARAMETERS)
        found = unless_refused(lambda: model(later).predict(fit.parameters, new))
        return found and errors(fit.parameters.slope_variance, found.mean, found.variance)

    def in_r(term):
        found = r(
            folder,
            f"""fit <- cholla(value ~ {term}, "first.csv", slopes = ~ {term}, knots = {STEP}, fixed = p)
            map <- predict(fit, "new.csv", data = "later.csv")
            c(fit$parameters[["slope_variance"]], map$mean, map$variance)""",
        )
        return None if found is None else errors(found[0], *np.split(found[1:], 2))

    seen, is_bug = [], False
    for client, mapped in {"Python": in_python, "R": in_r}.items():
        control = mapped(f"I((raster - {centre!r}) / {spread!r})")
        assert control[0] < 1e-3 and 0.999 < control[1] <= control[2] < 1.01, f"the control in {client}: {control}"
        found = mapped("scale(raster)")
        is_bug |= bool(found and (found[0] > 0.01 or found[1] < 0.99 or found[2] > 1.02))
        told = "means are off by up to {:.1f} standard errors, and variances are {:.2f} to {:.2f} times the right ones"
        seen.append(f"{client}: {told.format(*found) if found else 'refused'}")
verdict(is_bug, "; ".join(seen))
