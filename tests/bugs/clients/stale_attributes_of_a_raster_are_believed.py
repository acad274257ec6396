"""xarray carries attributes through arithmetic. Where the result looks just like a layer of which they are true, Python believes them,
and fits other numbers than the user has. That breaks P83. A right client answers as it does without the attributes, or refuses.
"""

import warnings

import cholla
import numpy as np
import rasterio
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Findings, node, survey, unless_refused
from verdict import verdict

warnings.simplefilter("ignore")
rng, findings = np.random.default_rng(0), Findings()


def compare(what, layer, right):
    findings.loglik(what, unless_refused(lambda: cholla.Model(layer).loglik(PARAMETERS)), cholla.Model(right.drop_attrs(deep=False)).loglik(PARAMETERS))


with node() as folder:
    with rasterio.open(folder / "t.tif", "w", "GTiff", 15, 12, 2, UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), "uint16", 0) as file:
        file.write(rng.integers(44000, 45000, (2, 12, 15)).astype("uint16"))
        file.scales, file.offsets = [0.003] * 2, [149] * 2
    one, other = rioxarray.open_rasterio(folder / "t.tif", masked=True)
    rounded = (one * one.scale_factor + one.add_offset).round()
    compare("scaled and rounded by hand", rounded, rounded)
    # Only a mean of zero shows the offset.
    found = unless_refused(lambda: cholla.Model(one - other, intercept=False).loglik(PARAMETERS))
    findings.loglik("a difference", found, cholla.Model((one - other).drop_attrs(deep=False).astype(float) * 0.003, intercept=False).loglik(PARAMETERS))

    stored, axes = 14000 + rng.integers(0, 60, (12, 15)).astype("i4"), {"y": np.arange(12.0), "x": np.arange(15.0)}
    stored[0, :3] = 0
    about = {"scale_factor": 0.02, "valid_range": np.array([7500, 65535], "i4")}
    xarray.Dataset({"t": (("y", "x"), stored, about)}, axes).to_netcdf(folder / "t.nc")
    layer = xarray.load_dataset(folder / "t.nc").t
    compare("packed in 32 bits, and masked", layer.where(layer.x < 10), layer.where((layer.x < 10) & (layer > 0)))

    compare("moved out of its range", layer - 1000, layer.where(layer > 0) - 1000)
    one -= other
    compare("a difference in place", one, one)

    model = cholla.Model(survey(120).eval("x = x - 500e3").eval("y = y - 5500e3"), crs=UTM)
    km = xarray.Dataset(coords={name: (name, 1.0 + np.arange(5), {"units": "km"}) for name in "xy"}).rio.write_crs(UTM)
    converted = km.assign_coords(x=km.x * 1000, y=km.y * 1000)
    findings.means("km * 1000, by hand", unless_refused(lambda: model.predict(PARAMETERS, converted).mean), model.predict(PARAMETERS, km).mean)
    km.to_netcdf(folder / "km.nc")
    read = xarray.load_dataset(folder / "km.nc")
    converted = read.assign_coords(x=read.x * 1000, y=read.y * 1000)
    findings.means("km * 1000, near the origin", unless_refused(lambda: model.predict(PARAMETERS, converted).mean), model.predict(PARAMETERS, read).mean)
verdict(findings.is_bug, findings.seen)
