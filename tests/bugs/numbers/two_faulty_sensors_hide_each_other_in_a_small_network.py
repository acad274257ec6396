"""Under the right model, two of 14 sensors read 60 too high, where levels vary by 5. Each alone is flagged."""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from _drawn_network import drawn, given
from cluster import printed
from verdict import verdict

STATIONS, DAYS = 14, 120
POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}


def screened(*faulty):
    """How many faulty rows are flagged, how many sound ones, and the warnings."""
    rows = drawn(STATIONS, DAYS, POINT, 0)
    is_faulty = np.isin(rows.index // DAYS, faulty)
    with tempfile.TemporaryDirectory() as folder:
        data, out = Path(folder, "data.csv"), Path(folder, "out.csv")
        rows.assign(value=rows.value + 60 * is_faulty).to_csv(data, index=False)
        said = printed("validate", data, "--covariance=network", given(POINT), "--screen", "--threads=1", "--out", out)
        flagged = pd.read_csv(out).flagged > 0
    return int(flagged[is_faulty].sum()), int(flagged[~is_faulty].sum()), said.get("warnings", [])


for sensor in (0, 1):
    alone = screened(sensor)
    assert alone[0] == DAYS and alone[1] < 5, alone
found, sound, warnings = screened(0, 1)

verdict(
    found < DAYS or sound > 20,
    f"{found} of {2 * DAYS} faulty rows are flagged, and {sound} sound ones; the warnings are {warnings}",
)
