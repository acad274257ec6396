"""Python gives every file of a folder `NAME.parquet` the types and the coordinate system of the first, in silence.
Points of a second GeoParquet file in UTM zone 33 are taken to be in zone 32, 430 km away. If the first file has
floats of single precision, the others' doubles are rounded to that. The shell and R read that folder right.

A right program reads each file by its own types and system.
"""

import cholla
import geopandas
import pandas as pd
from _maps_common import PARAMETERS, UTM, Dense, Findings, advised, agrees, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)
table = pd.concat([table[:30].astype("float32").astype(float), table[30:]])
right = Dense(table).loglik
points = geopandas.GeoDataFrame(table[["value"]], geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM)
with node() as folder:

    def written(name, *pieces):
        (folder / name).mkdir()
        for nth, piece in enumerate(pieces):
            piece.to_parquet(folder / name / f"{nth}.parquet", index=False)
        return name

    def in_python(name):
        return cholla.Model(folder / name).loglik(PARAMETERS)

    assert_logliks(logliks(folder, written("doubles.parquet", table[:30], table[30:])), right)
    assert agrees(in_python(written("one_zone.parquet", points[:30], points[30:])), right)
    zones = written("two_zones.parquet", points[:30], points[30:].to_crs("EPSG:25833"))
    findings.refusal(
        "two zones in Python", advised(lambda: in_python(zones), "another coordinate system", lambda: None)
    )
    for door, found in logliks(folder, written("singles.parquet", table[:30].astype("float32"), table[30:])).items():
        findings.loglik(f"single precision first, in {door}", found, right)
    dated = table.assign(at=pd.date_range("2024-01-01", periods=60, freq="5h", tz="Asia/Tokyo"))
    sources = folder / written("dated.parquet", dated[:30], dated[30:]), dated
    models = [cholla.Model(it, "value ~ I(at.dt.hour)") for it in sources]
    findings.means("a formula on moments", *(it.predict(PARAMETERS, dated[:3]).mean for it in models))
    cases = written("cases.parquet", points[:30], points[30:].rename(columns={"value": "Value"}))
    findings.loglik("points with `value` and `Value`", in_python(cases), right)
verdict(findings.is_bug, findings.seen)
