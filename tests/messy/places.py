"""Points and rasters, which say where their rows are and in what coordinate system."""

import geopandas
import netCDF4
import numpy as np
import pandas as pd
import pyproj
import rasterio
import rioxarray
import xarray

from . import frames, truth
from .truth import Column, as_floats


def points(part):
    dice, columns, sites, system = part.dice, list(part.columns), part.sites, part.system
    if part.case.ignores_geometry:
        system = dice.pick(truth.SYSTEMS)
        columns, sites = part.table, truth.scatter(dice, len(sites), system, False)
    elif system and dice.chance(0.3) and not {term.r for term in part.case.terms} & set(part.case.axes):
        part.note("with columns left over from another system")
        columns += [Column(name, "number", dice.rng.random(len(sites)).tolist()) for name in part.case.axes]
    geometry = geopandas.points_from_xy(*sites.T, crs=system)
    part.note(f"points in {system}")
    if dice.chance(0.6):
        table = frames.pandas_frame(part, columns)
        described = {"by": "sf", "crs": system, "sites": [[it.hex() for it in axis] for axis in sites.T.tolist()]}
        part.ways = {"python": geopandas.GeoDataFrame(table, geometry=geometry), "r": frames.r_frame(part, columns) | described}
        return
    path = part.path(dice.pick(["gpkg", "gpkg", "shp"]))
    part.note(path.name)

    def stored(column):
        if column.kind == "moment":
            return pd.Series([cell and str(cell) for cell in column.cells], dtype=object)
        return pd.Series(column.cells, dtype=object if column.kind == "label" else float)

    table = pd.DataFrame({column.name: stored(column) for column in columns}, range(len(part.sites)))
    geopandas.GeoDataFrame(table, geometry=geometry).to_file(path)
    part.ways = {"python": path, "r": {"path": str(path), "by": dice.pick(["path", "cholla_read"])}}


def _name_axes(part, names):
    """Python calls a raster's coordinates as the raster does, and R by their system."""
    is_named = part.case.holders[1] in ("csv", "parquet", "frame") or {term.r for term in part.case.terms} & set(part.case.axes)
    if part.is_data and is_named and list(names) != part.case.axes:
        part.doubt(f"its axes are {names}", ["python"])


def _layers(part):
    """Each column as a matrix from the north-west. New sites may need none, but a raster has one."""
    return {it.name: as_floats(it).reshape(part.shape) for it in part.columns} or {"unused": np.ones(part.shape)}


def _packing(part, layer, kind):
    """The scale and the offset with which the type holds every cell exactly."""
    if kind.startswith("float"):
        return part.dice.pick([(1, 0), (1, 0), (0.5, 0)])
    return (0.125, part.dice.pick([0, -16])) if np.nanmax(layer % 1) else part.dice.pick([(1, 0), (0.5, -16)])


def _kind(part, layers):
    is_small = max(np.nanmax(layer) for layer in layers) < 4000
    kind = part.dice.pick(["float32", "float64", "int32"] + ["int16"] * 2 * bool(is_small))
    return kind, part.dice.pick([-9999, np.nan, np.finfo("float32").min] if kind.startswith("float") else [-9999, -32768])


def _as_advised(raster, path):
    """A raster as the user opened it, unless its refusal says to use the reader."""
    import cholla  # The search chooses whose clients these are once it has started.

    try:
        source = cholla.sources._held(raster)
        source.columns(source.frame.columns)
    except cholla.InvalidInput as refusal:
        if "`cholla.read`" in str(refusal):
            return cholla.read(path)
    return raster


def geotiff(part):
    dice, layers, path = part.dice, _layers(part), part.path(part.dice.pick(["tif", "tiff"]))
    (rows, columns), (kind, empty) = part.shape, _kind(part, layers.values())
    packings = [_packing(part, layer, kind) for layer in layers.values()]
    bands = np.array([(layer - offset) / scale for layer, (scale, offset) in zip(layers.values(), packings)])
    _name_axes(part, ("x", "y"))
    oddity = dice.pick([None] * 9 + ["south up", "on its side", "a mask"])
    cells = part.sites.reshape(rows, columns, 2)
    if oddity == "south up":
        bands, cells = bands[:, ::-1], cells[::-1]
    elif oddity == "on its side":
        bands, cells = bands.transpose(0, 2, 1), cells.transpose(1, 0, 2)
        part.doubt("the raster is rotated")
    across, down = cells[0, 1] - cells[0, 0], cells[1, 0] - cells[0, 0]
    corner = cells[0, 0] - (across + down) / 2
    layout = {"count": len(bands), "height": bands.shape[1], "width": bands.shape[2], "dtype": kind, "crs": part.system}
    layout["transform"] = rasterio.Affine(across[0], down[0], corner[0], across[1], down[1], corner[1])
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(path, "w", "GTiff", nodata=None if oddity == "a mask" else empty, **layout) as file:
        file.write(np.where(np.isnan(bands), 0 if oddity == "a mask" else empty, bands).astype(kind))
        file.descriptions, (file.scales, file.offsets) = list(layers), zip(*packings)
        if oddity == "a mask":
            file.write_mask(~np.isnan(bands).any(axis=0))
    # What a user's own reading of a file has lost, no client can bring back.
    opening = dice.pick([None, None, {"mask_and_scale": True}] + [{"masked": True}, {}] * (oddity != "a mask"))
    by = dice.pick(["path", "cholla_read"] + ["terra"] * bool(part.system and oddity != "a mask"))
    part.note(f"GeoTIFF of {kind}, {oddity}, empty {empty}, {packings}, in {part.system}, opened with {opening} and by {by}")
    part.ways = {"python": path, "r": {"path": str(path), "by": by}}
    if opening is not None:
        with rioxarray.open_rasterio(path, band_as_variable=True, **opening) as opened:
            part.ways["python"] = _as_advised(opened.load().rename(dict(zip(opened.data_vars, layers))), path)


def netcdf(part):
    dice, layers, path = part.dice, _layers(part), part.path("nc")
    in_degrees = part.system == truth.DEGREES
    x, y = dice.pick([("lon", "lat"), ("longitude", "latitude"), ("x", "y")]) if in_degrees else ("x", "y")
    _name_axes(part, (x, y))
    steps = {x: dice.pick([1, 1, 1, -1]), y: dice.pick([1, -1])}
    lines = {x: part.sites[: part.shape[1], 0], y: part.sites[:: part.shape[1], 1]}
    order, has_time = dice.pick([(y, x), (y, x), (x, y)]), dice.chance(0.3)
    says_system, forgets_name = part.system and (not in_degrees or dice.chance(0.3)), dice.chance(0.2)
    # Axes may be in kilometres though the system is in metres.
    unit = 1000 if not part.is_data and part.system in ("EPSG:32632", "EPSG:3035") and dice.chance(0.3) else 1
    lines, part.sites = {name: line / unit for name, line in lines.items()}, part.sites / unit
    marking = dice.pick(["_FillValue", "_FillValue", "missing_value", "valid_range", "unwritten"])
    with netCDF4.Dataset(path, "w", format=dice.pick(["NETCDF4", "NETCDF3_CLASSIC"])) as file:
        for name, units in (x, "degrees_east"), (y, "degrees_north"):
            file.createDimension(name, len(lines[name]))
            file.createVariable(name, "f8", [name])[:] = lines[name][:: steps[name]]
            if in_degrees and (x == "x" or dice.chance(0.7)):
                file[name].units = units
            elif unit == 1000:
                file[name].units = "km"
            if part.system and not in_degrees and dice.chance(0.5):
                file[name].standard_name = f"projection_{name}_coordinate"
        if has_time:
            file.createDimension("time", 1)
            file.createVariable("time", "f8", ["time"])[:] = 0
            file["time"].units = "days since 2020-01-01"
        if says_system:
            described = pyproj.CRS(part.system).to_cf()
            if part.system == "EPSG:32632" and dice.chance(0.5):
                part.note("its system has no WKT")
                del described["crs_wkt"]
                described["false_easting"] /= unit
            file.createVariable("crs", "i4").setncatts(described)
        for name, layer in layers.items():
            kind, empty = _kind(part, [layer])
            scale, offset = _packing(part, layer, kind)
            empty = netCDF4.default_fillvals[np.dtype(kind).str[1:]] if marking == "unwritten" else -9999 if marking == "valid_range" else empty
            stored = file.createVariable(name, kind, ["time"] * has_time + list(order), fill_value=empty if marking == "_FillValue" else None)
            stored.set_auto_maskandscale(False)
            cells = np.where(np.isnan(layer), empty, (layer - offset) / scale)[:: steps[y], :: steps[x]].astype(kind)
            stored[:] = (cells if order == (y, x) else cells.T).reshape(stored.shape)
            about = {"missing_value": np.array(empty, kind), "valid_range": np.array([-100, 32_700 if kind == "int16" else 2**30], kind)}
            stored.setncatts({marking: about[marking]} if marking in about else {})
            stored.setncatts({"scale_factor": float(scale), "add_offset": float(offset)} if (scale, offset) != (1, 0) else {})
            is_named = says_system and not (forgets_name and "crs_wkt" in described)
            stored.setncatts({"grid_mapping": "crs"} if is_named else {})
    opening, by = dice.pick([None, None, {}, {"mask_and_scale": False}, {"decode_coords": "all"}]), dice.pick(["path", "cholla_read"])
    part.note(f"NetCDF of {order}, {steps}, time {has_time}, unit {unit}, {marking}, in {part.system}, said {says_system}, opened with {opening} and by {by}")
    part.ways = {"python": path if opening is None else _as_advised(xarray.load_dataset(path, **opening), path), "r": {"path": str(path), "by": by}}
