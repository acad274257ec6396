"""Each station measures one of two pollutants, and the table is in the order of time.
`validate(groups=table["station"])` in Python, and `cholla_validate(groups = table$station)` in R, then give the
labels to the wrong rows. A station is then in several folds, and is predicted from its own other days, so the RMSE
"with whole stations left out" is too good: 5.3 for 7.3. Nothing warns. A covariate that an R formula finds outside
the table is scrambled in the same way.

A right program keeps each station in one fold.
"""

import cholla
from _maps_common import node, r, unless_refused
from _small_panels import PAIR, two_pollutants
from verdict import verdict

table = two_pollutants(30, range(12))
table = table.assign(pm=table["pm"].where(table["station"] % 2 == 0), co=table["co"].where(table["station"] % 2 == 1))
in_order = table.sort_values("pm", key=lambda it: it.isna(), kind="stable", ignore_index=True)
fixed = ", ".join(f"{name} = {value}" for name, value in PAIR.items())
with node() as folder:

    def in_python(rows):
        """The most folds that one station is in, and the first pollutant's RMSE."""
        model = cholla.Model(rows, ["pm", "co"], covariance="separable", time="t")
        found = model.validate(PAIR, 5, groups=rows["station"]).rows
        first = found[found["value"] < 200]
        return found.groupby("x")["fold"].nunique().max(), ((first["value"] - first["mean"]) ** 2).mean() ** 0.5

    def in_r(rows):
        rows.to_csv(folder / "rows.csv", index=False)
        return r(
            folder,
            f"""d <- read.csv("rows.csv"); set.seed(1)
          fit <- cholla(cbind(pm, co) ~ 1, d, covariance = "separable", time = ~t, fixed = c({fixed}))
          found <- cholla_validate(fit, 5, groups = d$station)$rows
          c(max(tapply(found$fold, found$x, function(it) length(unique(it)))),
            with(subset(found, value < 200), sqrt(mean((value - mean)^2))))""",
        )

    controls = {"Python": in_python(in_order), "R": in_r(in_order)}
    assert all(it[0] == 1 for it in controls.values()), controls
    found = {"Python": unless_refused(lambda: in_python(table)), "R": in_r(table)}
lines = [
    f"{name}: refused"
    if it is None
    else f"{name}: a station is in {it[0]:.0f} of 5 folds, RMSE {it[1]:.2f} (sorted rows: {controls[name][1]:.2f})"
    for name, it in found.items()
]
verdict(any(it is None or it[0] > 1 for it in found.values()), "; ".join(lines))
