"""In R, a misspelt name after a `.` in `coords` is no longer refused: the column that was to be left out becomes a third coordinate."""

from _maps_common import Findings, node, r, survey
from verdict import verdict

findings = Findings(is_sound=False)
with node() as folder:
    survey(80).assign(elevation=lambda it: 40.0 * it.index).to_csv(folder / "d.csv", index=False)
    found = r(folder, '''d <- read.csv("d.csv")
      at <- function(coords) advised(as.double(logLik(cholla(value ~ 1, d, coords = coords, fixed = p))), "Elevation", NaN)
      c(at(~ x + y), at(~ . - value - elevation), at(~ . - value - Elevation))''')
    for what, it in zip(["control", "~ . - value - Elevation"], found[1:], strict=True):
        findings.loglik(what, None if it != it else it, found[0])
verdict(findings.is_bug, findings.seen)
