"""R tries terms on a sample of the data. If that lacks a rare level, a tied term passes, or a sound one is refused. A cap on dates passes too.

A right client refuses the caps or keeps the data's median, and its advice leads to the right means.
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, node, r, sites
from verdict import verdict

random, findings = np.random.default_rng(3), Findings()
data = sites(2500, 1).assign(height=random.uniform(1, 2, 2500), code=random.choice([1, 3], 2500), value=random.normal(size=2500))
data.loc[1, "code"] = 2
new = sites(3000, 2).assign(height=random.uniform(9, 10, 3000), code=random.choice([1, 3], 3000))
data["value"] += 5 * data.height
for table in data, new:
    table["days"] = (10 * table.height).round()
    table["day"] = pd.Timestamp("2020-01-01") + pd.to_timedelta(table.days, unit="D")

CASES = {
    "pmin(height, 3 * median(height)) + relevel(factor(code), '2')": lambda it: [np.minimum(it.height, 3 * data.height.median()), it.code == 2, it.code == 3],
    "pmin(as.Date(day), median(as.Date(day)) + 30)": lambda it: [np.minimum(it.days, data.days.median() + 30)],
    "model.matrix(~ factor(code))[, -1]": lambda it: [it.code == 2, it.code == 3],
}
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    for terms, columns in CASES.items():
        findings.is_sound = "median" not in terms
        asked = new[:9].assign(code=[1, 3, 1, 1, 2, 1, 1, 1, 3]) if findings.is_sound else new
        asked.to_csv(folder / "new.csv", index=False)
        designs = [np.column_stack([np.ones(len(it)), *columns(it)]) for it in (data, asked)]
        right = Dense(data, design=designs[0]).predict(asked, designs[1])[0]
        for name, design in zip(("own.csv", "theirs.csv"), designs, strict=True):
            np.savetxt(folder / name, design[:, 1:])
        found = r(folder, f"""d <- read.csv("data.csv"); n <- read.csv("new.csv"); means <- function(f) predict(cholla(f, d, fixed = p), n)$mean
            d$made <- as.matrix(read.table("own.csv")); n$made <- as.matrix(read.table("theirs.csv"))
            advised(means(value ~ {terms}), "make it a column", means(value ~ made))""")
        findings.means(terms, found, right)
verdict(findings.is_bug, findings.seen)
