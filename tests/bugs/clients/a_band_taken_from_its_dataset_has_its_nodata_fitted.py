"""The nodata of `to_dataset("band")` is still fitted for one band taken from it, for a band that was given a unit, and after `.rio.reproject`.
A right client drops the empty cells, or refuses (P83)."""

import rasterio
from _bands import compare, opened, stored, tiff
from _maps_common import UTM, Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    stored[:, 0, :5] = 255
    bands = opened(tiff(folder / "image.tif", stored, 255))
    truth = bands.where(bands != 255)
    compare(findings, "control", bands, "red ~ 1", truth)
    compare(findings, "a. one band", bands.red, "red ~ 1", truth)
    compare(findings, "b. with a unit", bands.assign(red=bands.red.assign_attrs(units="1")), "red ~ 1", truth)
    compare(findings, "c. reprojected", bands.rio.reproject(UTM), "red ~ 1", truth)
    with rasterio.open(folder / "image.tif", "r+") as image:
        image.scales = [0.01, 0.02]
    compare(findings, "d. unlike scales", opened(folder / "image.tif"), "red ~ 1", truth * 0.01)
    added = opened(tiff(folder / "signed.tif", stored, -9999, kind="int16")).assign(depth=(("y", "x"), -9999.0 + stored[0] % 50))
    compare(findings, "e. an added layer's own -9999", added, "depth ~ 1", added)
verdict(findings.is_bug, findings.seen)
