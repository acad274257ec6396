"""Small GeoTIFF and NetCDF files, each with the true numbers that it stands for, and the ways that users open them.

Every file has the layers `red` and `nir`. A NetCDF file may have them on several days.
"""

from dataclasses import dataclass, field

import netCDF4
import numpy as np
import pandas as pd
import rasterio
import rioxarray
import xarray

UTM = "EPSG:25832"
Y, X = 5499.5e3 - 1e3 * np.arange(12), 500.5e3 + 1e3 * np.arange(15)
DAYS = pd.date_range("2020", periods=31)
ELEVATION = 200.0 + np.arange(180).reshape(12, 15)
NAMES = ["red", "nir"]


def _cells(days, has_holes):
    """Stored numbers from 1 to 249, and which are to be empty. The first two days are whole."""
    stored = np.random.default_rng(0).integers(1, 250, (2, days, 12, 15)).astype(float)
    is_hole = np.zeros(stored.shape, bool)
    is_hole[0, min(2, days - 1) : 5, 0, :5] = is_hole[1, min(2, days - 1) : 5, 5, :3] = has_holes
    return (stored, is_hole) if days > 1 else (stored[:, 0], is_hole[:, 0])


def _truth(cells):
    axes = ({"time": DAYS} if cells.ndim == 4 else {}) | {"y": Y, "x": X}
    return xarray.Dataset({name: (tuple(axes), it) for name, it in zip(NAMES, cells, strict=True)}, axes)


@dataclass
class Image:
    nodata: float | None = None
    kind: str = "uint16"
    scales: tuple = (1, 1)
    offsets: tuple = (0, 0)
    has_holes: bool = True
    # What the empty cells hold, if not the nodata.
    hole: float | None = None
    has_mask: bool = False

    def write(self, folder):
        """Returns the path and the truth."""
        hole = self.nodata if self.hole is None else self.hole
        stored, is_hole = _cells(1, self.has_holes and hole is not None)
        place, path = rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), folder / "image.tif"
        with rasterio.open(path, "w", "GTiff", 15, 12, 2, UTM, place, self.kind, self.nodata) as file:
            if self.has_mask:
                is_hole[:] = is_hole.any(axis=0)
                file.write_mask(~is_hole[0])
            file.write(np.where(is_hole, hole or 0, stored).astype(self.kind))
            file.scales, file.offsets, file.descriptions = self.scales, self.offsets, NAMES
        cells = (np.where(is_hole, np.nan, stored).T * self.scales + self.offsets).T
        return path, _truth(cells).rio.write_crs(UTM)


@dataclass
class NetCDF:
    kind: str
    about: dict = field(default_factory=dict)
    # What the empty cells hold, if there are any.
    hole: float | str | None = None
    has_days: bool = False
    group: str | None = None
    # The unit of a time axis with one label.
    time_unit: str | None = None

    def write(self, folder):
        stored, is_hole = _cells(len(DAYS) if self.has_days else 1, self.hole is not None)
        axes = {"y": (Y, {"axis": "Y"}), "x": (X, {"axis": "X"})}
        if self.has_days or self.time_unit:
            axes = {
                "time": (range(31 if self.has_days else 1), {"units": self.time_unit or "days since 2020-1-1"})
            } | axes
        with netCDF4.Dataset(path := folder / "layers.nc", "w") as root:
            file = root.createGroup(self.group) if self.group else root
            for name, (lines, about) in axes.items():
                file.createDimension(name, len(lines))
                file.createVariable(name, "f8", (name,))[:] = lines
                file[name].setncatts(about)
            for name, cells, holes in zip(NAMES, stored.astype(self.kind), is_hole, strict=True):
                layer = file.createVariable(name, self.kind, tuple(axes), fill_value=self.about.get("_FillValue"))
                cells[holes] = netCDF4.default_fillvals[self.kind] if self.hole == "unwritten" else self.hole or 0
                layer[:] = cells.reshape(layer.shape)
                layer.setncatts({key: it for key, it in self.about.items() if key != "_FillValue"})
        scale, offset = self.about.get("scale_factor", 1), self.about.get("add_offset", 0)
        return path, _truth(np.where(is_hole, np.nan, stored) * float(scale) + float(offset))


def stack(path, **how):
    """An image's bands, in one array."""
    return rioxarray.open_rasterio(path, **how).assign_attrs(long_name="v").rename("v")


def split(image):
    """This moves the bands' marks to their dataset."""
    return image.assign_coords(band=NAMES).to_dataset("band")


def apart(image):
    """Each band keeps the marks of all."""
    return xarray.Dataset({name: image.isel(band=nth, drop=True) for nth, name in enumerate(NAMES)})


def variables(path, **how):
    return rioxarray.open_rasterio(path, band_as_variable=True, **how).rename(band_1="red", band_2="nir")


def saved(raster, beside, name="saved.nc"):
    raster.rio.write_coordinate_system().to_netcdf(path := beside.with_name(name))
    return path
