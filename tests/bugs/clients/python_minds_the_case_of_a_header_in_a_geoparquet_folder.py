"""One file of a GeoParquet folder calls a pollutant `CO`, and the other `co`. Python joins them by exact names, and
loses half of that pollutant's values in silence. It also accepts a file that lacks the column, though data.md says
that one that is used must be in all.

A right program does as it does without a geometry: it fits all values, and refuses the file that lacks the column.
"""

import cholla
import geopandas
from _maps_common import UTM, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("one column named 'co'", "no column 'co'")

table, findings = survey(60).rename(columns={"value": "pm"}), Findings()
table["co"] = table.pm**2
points = geopandas.GeoDataFrame(table[["pm", "co"]], geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM)
with node() as folder:
    (path := folder / "years.parquet").mkdir()

    def count(rows, name):
        rows[:30].to_parquet(path / "2023.parquet")
        rows[30:].rename(columns={"co": name}).to_parquet(path / "2024.parquet")
        return unless_refused(lambda: cholla.Model(path, ["pm", "co"]).n)

    assert count(points, "co") == count(table, "CO") == 120 and count(table, "other") is None
    found = count(points, "CO")
    findings.note(found != 120, f"{found} of 120 values")
    findings.refusal("a file without the column", count(points, "other"))
verdict(findings.is_bug, findings.seen)
