"""The data's stations are `001`, `002` and so on, and have random effects. The file of new sites has been through a
spreadsheet, so its stations are `1`, `2`. The shell and Python silently take each for a new level, and drop the
station's effect from its mean. R refuses the same two files: "is a code of the data but for leading zeros". The
other way round, with the zeros only in the new sites, Python and R find the stations, and the shell silently does
not.

It breaks P97 (a table means the same in all three, and what could be read in two ways is refused) and P90.

The cause: `Levels::near_misses` guards the open labels of effects against case and accents, but not against zeros.
Only R has a guard of its own, and Python has one only for a formula's operands (`_refuse_other_zeros`).

A right program finds the station, or refuses. In the control, both files have the zeros.
"""

import cholla
import numpy as np
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, node, shell, survey, unless_refused
from verdict import verdict

stations = survey(30).assign(station=np.arange(1, 31))
stations["value"] += 2 * np.random.default_rng(3).standard_normal(30)
table = stations.loc[stations.index.repeat(4)]
table = table.assign(value=table["value"] + 0.1 * np.random.default_rng(4).standard_normal(120))
accept_refusals("zeros", "is spelt nearly")

findings = Findings(is_sound=False)
with node() as folder:

    def means(data_digits, new_digits):
        data, new = folder / "data.csv", folder / "new.csv"
        for rows, digits, path in (table, data_digits, data), (stations.drop(columns="value"), new_digits, new):
            rows.assign(station=rows["station"].astype(str).str.zfill(digits)).to_csv(path, index=False)
        printed = shell("predict", data, *FLAGS, "--effects=station", "--with=effect_variance=4", "--at", new)
        found = unless_refused(
            lambda: cholla.Model(data, effects="station").predict(PARAMETERS | {"effect_variance": 4}, new).mean
        )
        return {"the shell": printed and np.array(printed["prediction"]["mean"]), "Python": found}

    right, control = means(3, 3).values()
    assert np.abs(right - control).max() < 1e-4 and np.abs(right - stations["value"]).max() < 0.3, "the control"
    for what, digits in ("1 for 001", (3, 1)), ("001 for 1", (1, 3)):
        for client, found in means(*digits).items():
            findings.means(f"{what}, {client}", found, right)
verdict(findings.is_bug, findings.seen)
