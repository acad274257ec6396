"""`--crs` refuses recent systems that are not projected. Its warning of an unknown code is in `--json` too."""

from _maps_common import shell
from _thirty_rows import FLAGS, ROWS, run, scene, text, write
from verdict import verdict

MAP = "predict", "data.csv", *FLAGS, "--grid=3", "--out=map.tif"

with scene():
    write("data.csv", text(ROWS))
    assert not shell(*MAP, "--crs=EPSG:25832").get("warnings")
    taken = [code for code in (9057, 9755, 9988) if "not projected" not in run(*MAP, f"--crs=EPSG:{code}").stderr]
    warnings = shell(*MAP, "--crs=EPSG:19999").get("warnings")
verdict(bool(taken) or "unknown or new" not in str(warnings), f"taken: {taken}; warnings: {warnings}")
