"""A prediction keeps its marks through `[` and `rbind()`, and `cholla_regions` then trusts it. Two such tables get
wrong figures, in silence:

Parts of a map that were predicted one by one, and joined. Their draws are independent, so a region that spans four
parts gets half its standard error.

A map under `transform = "log"`, without its columns `log_mean` and `log_variance`. A region's chance of exceeding a
limit is then that of a normal variable, and not the share of the draws.

It breaks P26, P89 and N95.

The cause: `of_one_scale` does not mark that rows are of several evaluations, and `cholla_regions` (validate.R) knows
of the transform only by those two columns.

A right program refuses the first, and marks the transform. In the control, the prediction is whole.
"""

from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict

SET_UP = """
set.seed(1)
fit <- cholla(value ~ 1, "data.csv", transform = %s, fixed = c(p, shift = %s))
cells <- cholla_grid(fit, 4, c(700e3, 701e3, 5700e3, 5701e3))
drawn <- function(cells) predict(fit, cells, nsim = 2000)
whole <- drawn(cells)
region <- function(prediction) cholla_regions(prediction, rep(1, 16), limit = mean(whole$mean))
"""
PLAIN, LOGS = SET_UP % ("NULL", "NULL"), SET_UP % ('"log"', 0)
accept_refusals("draws", "log_mean")

findings = Findings(is_sound=False)
with node() as folder:
    survey(100).assign(value=lambda it: 2.718 ** it["value"]).to_csv(folder / "data.csv", index=False)
    right, control = r(folder, PLAIN + "c(sqrt(mean(whole$variance)), region(whole)$standard_error)")
    assert abs(control / right - 1) < 0.1, "the control"
    found = r(folder, PLAIN + "region(do.call(rbind, lapply(split(cells, cells$y), drawn)))$standard_error")
    findings.note(found is not None and abs(found[0] / right - 1) > 0.1, f"joined: error {found}, right {right:.3f}")
    right, control = r(
        folder, LOGS + 'c(mean(colMeans(whole[paste0("draw", 1:2000)]) > mean(whole$mean)), region(whole)$exceedance)'
    )
    assert abs(control - right) < 1e-3, "the control"
    found = r(folder, LOGS + 'region(whole[!startsWith(names(whole), "log_")])$exceedance')
    findings.note(found is not None and abs(found[0] - right) > 1e-3, f"cut: chance {found}, right {right:.3f}")
verdict(findings.is_bug, findings.seen)
