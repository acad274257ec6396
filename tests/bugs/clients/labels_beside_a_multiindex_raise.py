"""A series of labels beside a table with a sorted MultiIndex, as `groupby([...]).mean()` makes, raises a ValueError."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, survey
from verdict import verdict

findings = Findings()
flat = survey(120).assign(station=np.arange(120) // 4, year=np.arange(120) % 4, region=np.arange(120) % 5)
with node():
    for name, table in {"control": flat, "MultiIndex": flat.groupby(["station", "year"]).mean()}.items():
        model = cholla.Model(table, "value ~ 1")
        calls = {
            "validate": lambda: model.validate(PARAMETERS, 5, groups=table.region),
            "regions": lambda: model.predict(PARAMETERS, table, draws=5, seed=1).regions(table.region),
        }
        for call, run in calls.items():
            try:
                run()
                findings.note(False, f"{name} {call}: answered")
            except (TypeError, ValueError) as error:
                findings.note(True, f"{name} {call}: {error!r}")
verdict(findings.is_bug, findings.seen)
