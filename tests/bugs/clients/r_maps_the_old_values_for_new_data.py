"""After `cholla(old$value ~ 1, old)`, `predict(fit, sites, data = new)` maps the old values again, in silence. So it
does for a response that is a variable outside the data. At new sites such a term is refused.

`with_other_data` (clients/r/R/predict.R:79) finds them in the formula's environment if the rows are as many (maps.md,
the next hour).
"""

from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict


def means(response):
    return r(
        folder,
        f"""old <- read.csv("sites.csv"); new <- transform(old, value = value + 10); pm10 <- old$value
      predict(cholla({response} ~ 1, old, fixed = p), old[1:5, ], data = new)$mean""",
    )


findings = Findings(is_sound=False)
accept_refusals("old$value", "pm10")
with node() as folder:
    survey(60).to_csv(folder / "sites.csv", index=False)
    assert (right := means("value")).min() > 10
    for response in "old$value", "pm10":
        findings.means(response, means(response), right)

verdict(findings.is_bug, findings.seen)
