"""Parts of a prediction are put in other units, and then joined by `rbind()`. A region over them got half its standard
error, since the arithmetic had wiped the draws' signatures (P26). And a single prediction to which a round number had
been added was refused, since that turned one signature into another.

A right program refuses only the region over several parts."""

from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict

PRELUDE = """fit <- cholla(value ~ 1, "data.csv", fixed = p); set.seed(1)
    changed <- function(it, how) { at <- grep("^mean|^draw", names(it)); it[at] <- how(it[at]); it }
    error <- function(it, regions = rep(1, nrow(it))) cholla_regions(it, regions)$standard_error
    part <- function(west) predict(fit, data.frame(x = west + 1:20, y = 5505e3), nsim = 50)
    parts <- lapply(lapply(505e3 + c(0, 20), part), changed, function(it) 1.88 * it)
    whole <- predict(fit, expand.grid(x = 500e3 + 1600 * 1:30, y = 5500e3 + 1600 * 1:30), nsim = 20)
    """

accept_refusals("several predictions")
findings = Findings()
with node() as folder:
    survey(180).to_csv(folder / "data.csv", index=False)
    findings.refusal("over both parts", r(folder, PRELUDE + "error(do.call(rbind, parts))"))
    by_part = "error(do.call(rbind, parts), rep(1:2, each = 20)) / sapply(parts, error)"
    findings.means("by part", r(folder, PRELUDE + by_part), 1)
    moved = "sapply(c(-2, -1, 0.5, 1, 10), function(by) error(changed(whole, function(it) it + by))) / error(whole)"
    findings.means("one prediction, moved", r(folder, PRELUDE + moved), 1)
verdict(findings.is_bug, findings.seen)
