"""A loop fits `value ~ pmin(h, cap)` for each `cap`. `predict(fits[[1]], sites)` uses the first cap, as spatial.md
promises. `predict(fits[[1]], sites, data = later)` uses the last one, in silence, even if `later` is the same data.
But after any plain prediction from that fit, the very same call gives the right map.

A right program uses the fit's cap.
"""

import numpy as np
from _maps_common import Dense, Findings, node, r, sites, survey
from verdict import verdict

table, new = survey(60).assign(h=np.random.default_rng(2).uniform(0, 5, 60)), sites(3, 2).assign(h=[1, 2, 5])
table["value"] += 2 * np.minimum(table.h, 2)


def design(rows):
    return np.vander(np.minimum(rows.h, 2), 2)


right, findings = Dense(table, design=design(table)).predict(new, design(new))[0], Findings(is_sound=True)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    new.to_csv(folder / "new.csv", index=False)

    def means(caps, further):
        return r(
            folder,
            f"""fits <- list()
          for (cap in c({caps})) fits <- c(fits, list(cholla(value ~ pmin(h, cap), "data.csv", fixed = p)))
          predict(fits[[1]], "new.csv"{further})$mean""",
        )

    assert np.allclose(means("2, 4", ""), right, atol=1e-4) and np.allclose(
        means("2", ', data = "data.csv"'), right, atol=1e-4
    )
    findings.means("with `data`, after the cap has changed", means("2, 4", ', data = "data.csv"'), right)
verdict(findings.is_bug, findings.seen)
