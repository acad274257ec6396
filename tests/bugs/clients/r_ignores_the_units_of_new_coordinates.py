"""R takes the bare numbers of new sites' coordinates, though they are quantities in another unit than the data's.

That breaks docs/data.md: "In R, durations and quantities get its units". A right client converts them.
"""

from _maps_common import Dense, Findings, node, r, survey
from verdict import verdict

data, findings = survey(), Findings(is_sound=True)
new = data.head(5).assign(x=lambda it: it.x + 100)
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    new.to_csv(folder / "new.csv", index=False)
    for unit in "m", "km":  # The first is the control.
        found = r(folder, f'''
            read <- function(path, unit) {{
              table <- read.csv(path)
              for (axis in c("x", "y")) table[[axis]] <- units::set_units(units::set_units(table[[axis]], "m"), unit, mode = "standard")
              table
            }}
            predict(cholla(value ~ 1, read("data.csv", "m"), fixed = p), read("new.csv", "{unit}"))$mean''')
        findings.means(f"data in m, new sites in {unit}", found, Dense(data).predict(new)[0])
verdict(findings.is_bug, findings.seen)
