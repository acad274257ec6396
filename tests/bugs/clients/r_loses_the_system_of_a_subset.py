"""R: a map that has been through `subset()`, or has had its columns chosen, is written without its coordinate system, in silence.
A right client keeps the system, as it does after `map[rows, ]` (P84)."""

import rasterio
from _maps_common import UTM, Findings, node, r, survey
from verdict import verdict

findings = Findings()
with node() as folder:
    survey().to_csv(folder / "data.csv", index=False)
    steps = {"control": "map[map$x > 52e4, ]", "subset": "subset(map, x > 52e4)", "columns": 'map[c("x", "y", "mean")]'}
    for what, step in steps.items():
        code = f"""fit <- cholla(value ~ 1, "data.csv", crs = "{UTM}", fixed = p); map <- predict(fit, cholla_grid(fit, 10))
            cholla_write({step}, "{what}.tif"); 1"""
        assert r(folder, code) is not None
        with rasterio.open(folder / f"{what}.tif") as image:
            findings.note(image.crs != UTM, f"{step}: the system is {image.crs}")
verdict(findings.is_bug, findings.seen)
