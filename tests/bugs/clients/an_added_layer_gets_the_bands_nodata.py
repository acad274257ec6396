"""A layer that the user adds to `open_rasterio(...).to_dataset("band")` is given the bands' nodata and scale.
With nodata 0 (Landsat, Sentinel-2), every 0 of an indicator or an index is dropped as empty. A right client keeps them, or refuses with advice that leads to the answer."""

import warnings

import cholla
import numpy as np
import rasterio
import rioxarray
from _maps_common import PARAMETERS, UTM, Findings, node, unless_refused
from verdict import verdict

warnings.simplefilter("ignore")
rng, findings = np.random.default_rng(0), Findings()
stored = rng.integers(1, 250, (2, 12, 15)).astype("u2")  # No cell is empty.
with node() as folder:
    for what, nodata, scale in ("control, nodata 65535", 65535, 1), ("a. nodata 0", 0, 1), ("b. a scale", None, 1e-4):
        with rasterio.open(path := folder / f"{nodata}.tif", "w", "GTiff", 15, 12, 2, UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), "uint16", nodata) as image:
            image.write(stored)
            image.scales = [scale] * 2
        bands = rioxarray.open_rasterio(path).to_dataset("band").rename({1: "red", 2: "nir"})
        bands["ndvi"] = (1.0 * bands.nir - bands.red) / (1.0 * bands.nir + bands.red)
        bands["slope"] = ("y", "x"), np.arange(180.0).reshape(12, 15) % 4  # Not from the file at all.
        right = cholla.Model(bands[["ndvi", "slope"]].to_dataframe().reset_index(), "ndvi ~ slope")
        model = unless_refused(lambda: cholla.Model(bands, "ndvi ~ slope"))
        findings.loglik(f"{what} ({model and model.n} of {right.n} cells)", model and model.loglik(PARAMETERS), right.loglik(PARAMETERS))
        findings.note(model is None and nodata == 65535, f"{what}: {'answered' if model else 'refused'}")
        advised = rioxarray.open_rasterio(path, mask_and_scale=True).to_dataset("band").assign(ndvi=bands.ndvi, slope=bands.slope)
        findings.loglik(f"{what}, opened as advised", cholla.Model(advised, "ndvi ~ slope").loglik(PARAMETERS), right.loglik(PARAMETERS))
        if nodata == 0:
            # After a step on the whole, nothing tells a band from an added layer.
            stepped = bands.where(bands.slope < 9)
            findings.note(unless_refused(lambda: cholla.Model(stepped, "ndvi ~ slope")) is not None, "c. zeros that may be empty")
            findings.loglik("d. as advised", cholla.Model(stepped.drop_attrs(deep=False), "ndvi ~ slope").loglik(PARAMETERS), right.loglik(PARAMETERS))
verdict(findings.is_bug, findings.seen)
