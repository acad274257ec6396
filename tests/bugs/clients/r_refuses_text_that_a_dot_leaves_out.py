"""In R, `coords = ~ . - value - station` is refused for a CSV file whose stations are text, though that column is left out. A right client fits it (P83)."""

from _maps_common import Findings, node, r, survey
from verdict import verdict

findings = Findings(is_sound=True)
with node() as folder:
    survey(80).assign(station=lambda it: [f"s{nth}" for nth in it.index]).to_csv(folder / "d.csv", index=False)
    found = r(folder, '''at <- function(d, coords) tryCatch(as.double(logLik(cholla(value ~ 1, d, coords = coords, fixed = p))), cholla_invalid_input = function(e) NaN)
      c(at("d.csv", ~ x + y), at(read.csv("d.csv"), ~ . - value - station), at("d.csv", ~ . - value - station))''')
    for what, it in zip(["control, a data frame", "the file"], found[1:], strict=True):
        findings.loglik(what, None if it != it else it, found[0])
verdict(findings.is_bug, findings.seen)
