"""The data is CSV, and its hours, written as `2024-01-20 02:00:00+01:00`, are replicates, levels of effects or a
factor. The new sites are Parquet, with the same hours as timestamps in their zone. Python silently predicts each for
the hour before. With days in place of hours, the day's effect is dropped. The shell and R are right on the same two
files.

It breaks P97, N60 and N61 (spellings of one moment are one label; new sites are read with the data's time zone).

The cause: such a column of the data is text, so `of_new_sites` finds no zone for it, and `tz_convert(None)` makes
the new moments naive, in UTC. `Levels::places` then reads naive labels on the data's own clock.

A right program keeps the offset of the new sites' moments. In the control, the new sites are the same frame as CSV.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Findings, node, shell, sites, survey
from verdict import verdict

hours, nth = pd.date_range("2024-01-20", periods=6, freq="h", tz="Europe/Berlin"), np.arange(180) % 6
table, cells = survey(180).assign(hour=hours[nth]), sites(5, 2).assign(hour=hours[2])
table["value"] += 3 * nth

findings = Findings(is_sound=True)
with node() as folder:
    table.to_csv(data := folder / "data.csv", index=False)
    cells.to_csv(folder / "cells.csv", index=False)
    cells.to_parquet(folder / "cells.parquet")
    for role, flag, more in (
        ("replicate", "replicate", {}),
        ("effects", "effects", {"effect_variance": 9}),
        ("covariates", "factors", {}),
    ):
        flags = [f"--{flag}=hour", *(f"--with={name}={it}" for name, it in more.items())]
        right = shell("predict", data, *FLAGS, *flags, "--at", folder / "cells.parquet")["prediction"]["mean"]
        model = cholla.Model(data, **{role: "hour"})
        assert np.abs(model.predict(PARAMETERS | more, folder / "cells.csv").mean - right).max() < 1e-4, "the control"
        findings.means(role, model.predict(PARAMETERS | more, folder / "cells.parquet").mean, right)
verdict(findings.is_bug, findings.seen)
