"""A formula takes a GeoPackage's hours on its own clock, until the data spans a change of summer time. Then Python and
R take them in UTC, in silence (P97; data.md: a clock in doubt is refused). The local hours or a refusal are right.
"""

import cholla
import geopandas
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("have several offsets")


def note(first):
    when, path = pd.date_range(first, periods=60, freq="h", tz="Europe/Berlin"), folder / f"{first}.gpkg"
    table = survey(60).assign(when=when, value=lambda it: it.value + when.hour)
    points = geopandas.points_from_xy(table.x, table.y)
    geopandas.GeoDataFrame(table[["when", "value"]], geometry=points, crs=UTM).to_file(path)
    right = Dense(table, design=np.c_[np.ones(60), when.hour]).loglik
    in_python = unless_refused(lambda: cholla.Model(path, "value ~ I(when.dt.hour)").loglik(PARAMETERS))
    in_r = r(folder, f'cholla_likelihood(value ~ I(as.POSIXlt(when)$hour), "{path.name}")(p)')
    findings.loglik(f"from {first}, Python", in_python, right)
    findings.loglik(f"from {first}, R", in_r, right)


with node() as folder:
    findings = Findings()
    note("2023-10-21")
    assert not findings.is_bug, findings.seen
    findings = Findings(is_sound=False)
    note("2023-10-28")
verdict(findings.is_bug, findings.seen)
