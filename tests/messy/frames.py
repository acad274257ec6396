"""Tables in memory, with the types of pandas, Arrow and R. R's are described in JSON, for `ask.R` to build."""

import datetime

import numpy as np
import pandas as pd
import pyarrow

from .tables import arrow, converted, narrow_integers


def series(part, column):
    dice, cells, has_gaps = part.dice, column.cells, None in column.cells
    if dice.chance(0.15) and not isinstance(typed := arrow(part, column), pyarrow.ExtensionArray):
        return pd.Series(pd.arrays.ArrowExtensionArray(typed))
    if column.kind == "moment":
        moments = pd.Series(cells, dtype=f"datetime64[{dice.pick(['s', 'us', 'ns'])}]")
        return moments.dt.tz_localize("UTC").dt.tz_convert(zone) if (zone := part.zone()) else dice.pick([moments, pd.Series(cells, dtype=object)])
    storage = part.storage(column) if column.kind == "label" else dice.pick(["integer"] * 2 * column.is_whole + ["double"])
    if storage == "integer":
        cells = converted(cells, int)
        kind = dice.pick(narrow_integers(cells))
        kinds = [kind.title().replace("Uint", "UInt"), object] + [kind] * 2 * (not has_gaps)
    elif storage == "double":
        cells = converted(cells, float)
        is_short = all(cell is None or cell == float(np.float32(cell)) for cell in cells)
        kinds = ["float64", "float64", "Float64", object] + ["float32"] * is_short
    elif storage == "truth":
        cells, kinds = converted(cells, "TRUE".__eq__), ["boolean", object] + [bool] * (not has_gaps)
    else:
        kinds = [object, "str", "string"]
    found = pd.Series(cells, dtype=dice.pick(kinds))
    if column.kind == "label" and dice.chance(0.3):
        found = found.astype("category")
        found = found.cat.reorder_categories(dice.shuffled(list(found.cat.categories)), ordered=dice.chance(0.3))
        return found.cat.add_categories("unused") if storage == "text" else found
    return found


def pandas_frame(part, columns):
    frame, count = pd.DataFrame({column.name: series(part, column) for column in columns}, range(len(part.sites))), len(part.sites)
    part.note({name: str(kind) for name, kind in frame.dtypes.items()})
    labels = [range(count), part.dice.shuffled(range(count)), [7] * count, [f"site {row}" for row in range(count)]]
    return frame.set_axis(part.dice.pick(labels))


def r_column(part, column):
    dice, cells, more = part.dice, column.cells, {}
    if column.kind == "moment":
        is_daily = all(it is None or it.hour == 0 for it in cells)
        kind = dice.pick(["POSIXct", "character"] + ["Date"] * is_daily)
        cells = converted(cells, datetime.datetime.isoformat if kind != "character" else str)
        part.zones["r"] = "Asia/Tokyo" if kind == "POSIXct" else None
    elif column.kind == "number":
        kind = dice.pick(["integer"] * column.is_whole + ["double"])
        cells = converted(cells, float.hex)
    else:
        kind = {"text": "character", "truth": "logical"}.get(storage := part.storage(column), storage)
        if kind == "integer" and max(map(int, column.labels)) >= 2**31:
            kind = "double" if max(map(int, column.labels)) < 2**53 else "character"
        if kind == "character":
            kind = dice.pick(["character", "character", "latin1", "factor", "ordered"])
            if kind == "ordered" and "relevel" in part.case.formula("r"):
                kind = "factor"
            more = {"levels": dice.shuffled([*column.labels, "unused"])}
    return {"name": column.name, "kind": kind, "cells": cells, **more}


def r_frame(part, columns):
    described = [r_column(part, column) for column in columns]
    part.note({column["name"]: column["kind"] for column in described})
    return {"by": part.dice.pick(["data.frame", "data.frame", "list"]), "columns": described, "rows": len(part.sites)}


def frame(part):
    columns = part.table
    if part.dice.chance(0.15):
        table = pyarrow.table({column.name: arrow(part, column) for column in columns})
        part.note(f"an Arrow table of {[str(kind) for kind in table.schema.types]}")
    else:
        table = pandas_frame(part, columns)
        if part.dice.chance(0.15):
            part.note("as a mapping")
            table = {name: _masked(column) for name, column in table.items()}
    part.ways = {"python": table, "r": r_frame(part, columns)}


def _masked(column):
    if column.dtype not in (np.float32, np.float64):
        return column.reset_index(drop=True)
    return np.ma.masked_equal(column.fillna(-9999).to_numpy(), -9999)
