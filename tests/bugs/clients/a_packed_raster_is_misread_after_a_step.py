"""A packed layer's invalid cells are fitted after `.where`, and a scale is applied to indicators and to values that were scaled in place.
A right client refuses such a layer, but only if it is used."""

import warnings

import cholla
import numpy as np
import rasterio
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Findings, node, unless_refused
from verdict import verdict

warnings.simplefilter("ignore")
rng, findings = np.random.default_rng(0), Findings(is_sound=True)


def loglik(layer):
    return unless_refused(lambda: cholla.Model(layer).loglik(PARAMETERS))


def tif(name, stored, scale, offset, kind):
    with rasterio.open(folder / name, "w", "GTiff", 15, 12, 1, UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), kind, 0) as file:
        file.write(stored.astype(kind), 1)
        file.scales, file.offsets = [scale], [offset]
    return rioxarray.open_rasterio(folder / name, masked=True)


with node() as folder:
    axes = {"y": 1e3 * np.arange(12), "x": 1e3 * np.arange(15)}
    for name, kind, low, bad, scale, valid in [("NDVI", "i2", 3000, -3000, 1e-4, [-2000, 10000]), ("LST", "u2", 14000, 0, 0.02, [7500, 65535])]:
        stored = (low + rng.integers(0, 60, (12, 15))).astype(kind)
        stored[0, :3] = bad
        about = {"scale_factor": scale, "valid_range": np.array(valid, kind)}
        xarray.Dataset({"t": (("y", "x"), stored, about)}, axes).to_netcdf(folder / f"{name}.nc")
        layer = xarray.load_dataset(folder / f"{name}.nc").t
        right = loglik(layer.where((layer.x < 10e3) & (layer > 0)).drop_attrs(deep=False))
        findings.loglik(f"a. {name}, control, isel", loglik(layer.isel(x=slice(10))), right)
        findings.refusal(f"a. {name}, where", loglik(layer.where(layer.x < 10e3)))
    raw = tif("a.tif", rng.integers(44000, 45000, (12, 15)), 0.00341802, 149, "uint16")
    hot = (raw * raw.scale_factor + raw.add_offset > 301) * 1.0
    findings.refusal("b. an indicator", loglik(hot))
    raw = tif("f.tif", 14000 + 60 * rng.random((12, 15)), 0.02, 0, "float32")
    findings.loglik("c. control", loglik(raw), loglik(raw.drop_attrs(deep=False).astype(float) * 0.02))
    raw *= raw.scale_factor
    findings.refusal("c. floats, scaled in place", loglik(raw))
    model = cholla.Model(sound := hot.drop_attrs(deep=False))
    findings.loglik("d. beside a layer that is refused", unless_refused(lambda: cholla.Model(xarray.Dataset({"a": sound, "b": hot}), "a").loglik(PARAMETERS)), loglik(sound))
    findings.means("d. as a grid", unless_refused(lambda: model.predict(PARAMETERS, hot).mean), model.predict(PARAMETERS, sound).mean)
verdict(findings.is_bug, findings.seen)
