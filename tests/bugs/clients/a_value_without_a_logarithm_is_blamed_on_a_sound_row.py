"""Row 200 of a table has the value 0, and 30 earlier rows have gaps. A model of the plain logarithm is rightly refused,
with the advice to "drop the row". The shell names row 200. Python and R name row 170, whose value is sound.

A right program names row 200.
"""

import re

import cholla
import cluster
import numpy as np
from _maps_common import node, r
from _small_panels import panel
from verdict import verdict

rows = panel(30, range(8))
rows.loc[199, "value"] = 0
with node() as folder:

    def named(table):
        table.to_csv(path := folder / "rows.csv", index=False)
        said = cluster.cholla("fit", path, "--transform=log", "--fix=shift=0", "--drop-missing").stderr
        try:
            cholla.Model(path, transform="log", drop_missing=True).fit(fixed={"shift": 0})
        except cholla.InvalidInput as refusal:
            in_shell, in_python = (int(re.search(r"row (\d+)", text)[1]) for text in (said, str(refusal)))
        in_r = r(
            folder,
            """said <- tryCatch(cholla(value ~ 1, "rows.csv", transform = "log", fixed = c(shift = 0)),
            error = conditionMessage)
          regmatches(said, regexpr("(?<=row )[0-9]+", said, perl = TRUE))""",
        )
        return {"the shell": in_shell, "Python": in_python, "R": int(in_r[0])}

    assert set(named(rows).values()) == {200}, "the control, with no gaps"
    rows.loc[range(0, 150, 5), "value"] = np.nan
    found = named(rows)
verdict(set(found.values()) != {200}, f"the rows named are {found}; right is 200")
