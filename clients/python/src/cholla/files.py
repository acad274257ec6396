"""Files of tables. GeoPandas reads GeoParquet, for its geometries. The cluster reads all others."""

import base64
import os
from functools import partial
from itertools import pairwise
from os import PathLike
from typing import Any

import numpy as np
import pandas as pd
import pyarrow  # type: ignore[import-untyped]
import pyarrow.csv  # type: ignore[import-untyped]
import pyarrow.dataset  # type: ignore[import-untyped]
import pyarrow.parquet  # type: ignore[import-untyped]
from pandas.io.common import get_handle  # type: ignore[import-not-found]

from . import extras
from .bodies import OnDisk, Parts
from .cluster import part_count
from .errors import InvalidInput

VERIFIED = {"page_checksum_verification": True}
# Files of up to this many bytes in all are kept in memory, so a model outlives them.
MOST_HELD = 16 << 20
# About what a number takes in a dataset.
CELL_BYTES = 10


def contents_of(paths: list[str]) -> list[bytes | OnDisk]:
    """The cluster unpacks all but tar and zstd."""
    are_long = sum(map(os.path.getsize, filter(os.path.isfile, paths))) > MOST_HELD

    def contents(path: str) -> bytes | OnDisk:
        is_foreign = any(ending in path.lower()[-8:] for ending in (".tar", ".zst")) and not starts_as_parquet(path)
        if are_long and os.path.isfile(path) and not is_foreign:
            return OnDisk(path)
        with get_handle(path, "rb", compression="infer" if is_foreign else None, is_text=False) as opened:
            return bytes(opened.handle.read())

    return list(map(contents, paths))


def starts_as_parquet(path: str | PathLike[str]) -> bool:
    if not os.path.isfile(path):
        return False
    with open(path, "rb") as file:
        return file.read(4) == b"PAR1"


def as_csv(numbers: pd.DataFrame) -> Parts:
    """A dataset for the cluster, with every bit of every number."""
    table = pyarrow.Table.from_pandas(numbers, preserve_index=False, nthreads=1)
    count = part_count(CELL_BYTES * numbers.size)

    def part(start: int, end: int) -> bytes:
        file = pyarrow.BufferOutputStream()
        pyarrow.csv.write_csv(table[start:end], file)
        return bytes(file.getvalue())

    edges = [len(table) * nth // count for nth in range(count + 1)]
    return [partial(part, start, end) for start, end in pairwise(edges) if start < end or count == 1]


def from_csv(csv: bytes, names: list[str] | None = None) -> dict[str, Any]:
    """The columns of a file of numbers from the cluster. It needs their `names` if those may be quoted."""
    kinds = dict.fromkeys(names or csv[: csv.index(b"\n")].decode().split(","), pyarrow.float64())
    # Its threads would not survive a fork.
    options = pyarrow.csv.ReadOptions(use_threads=False), None, pyarrow.csv.ConvertOptions(column_types=kinds)
    table = pyarrow.csv.read_csv(pyarrow.BufferReader(csv), *options)
    return {name: table[name].to_numpy() for name in kinds}


def has_numbers(csv: bytes, numbers: pd.DataFrame) -> bool:
    """Whether a dataset's content has just these columns, however it is spelled or cut into parts."""
    header = csv[: csv.find(b"\n") + 1]
    try:
        columns = from_csv(csv.replace(b"\n" + header, b"\n"), list(numbers.columns))
    except ValueError:
        return False
    return columns.keys() == set(numbers) and all(np.array_equal(columns[name], numbers[name]) for name in columns)


def write_csv(table: pd.DataFrame, path: str | PathLike[str]) -> None:
    """Text that a spreadsheet would take for a formula gets an apostrophe before it."""

    def harmless(cell: Any) -> Any:
        is_formula = isinstance(cell, str) and (cell.lstrip()[:1] in tuple("=+-@") or cell[:1] in ("\t", "\r"))
        return f"'{cell}" if is_formula and pd.isna(pd.to_numeric(cell, errors="coerce")) else cell

    texts = {name: table[name].map(harmless) for name in table.select_dtypes(exclude=["number", "datetime", "datetimetz"])}
    pd.DataFrame(dict(table.items()) | texts).rename(columns=harmless).to_csv(path, index=False)


def read_points(path: str | PathLike[str]) -> pd.DataFrame:
    """A file of GeoParquet."""
    try:
        with get_handle(path, "rb", is_text=False) as opened:
            table, durations = pyarrow.parquet.ParquetFile(opened.handle, **VERIFIED).read(), _hidden_units(opened.handle)
    except (pyarrow.ArrowException, OSError) as error:
        if isinstance(error, FileNotFoundError | PermissionError):
            raise
        raise InvalidInput(f"the Parquet file {path} cannot be read ({error}); write it again") from None
    frame: pd.DataFrame = extras.geographic("geopandas").read_parquet(path)
    # To other programs, the named levels of pandas' index are columns like any other.
    if named := [name for name in frame.index.names if name is not None and name not in frame]:
        frame = frame.reset_index(named)
    _restore_zones(frame, path)
    for place, label in enumerate(frame.columns):
        if str(label) in durations:
            frame.isetitem(place, table[str(label)].cast(durations[str(label)]).to_numpy())
    return frame


def has_geometry(path: str) -> bool:
    try:
        with get_handle(path, "rb", is_text=False) as opened:
            return b"geo" in (pyarrow.parquet.read_metadata(opened.handle).metadata or {})
    except (pyarrow.ArrowException, OSError, UnicodeError):
        # The cluster says what is wrong with it.
        return False


def joined_points(paths: list[str], pieces: list[pd.DataFrame]) -> pd.DataFrame:
    """The `pieces` of GeoParquet at these paths as one table, of the columns that all have."""
    numbers = [set(piece.select_dtypes("number")) for piece in pieces]
    for path, piece, own in zip(paths, pieces, numbers, strict=True):
        if getattr(piece, "crs", None) != getattr(pieces[0], "crs", None):
            raise InvalidInput(f"{path} has another coordinate system than {paths[0]}; reproject one of them")
        if other := (own ^ numbers[0]) & set(piece.dropna(axis=1, how="all")) & set(pieces[0].dropna(axis=1, how="all")):
            raise InvalidInput(f"{path}: its column {other.pop()!r} has another type than in another file; write all the files alike")
    frame: pd.DataFrame = pd.concat(pieces, join="inner", ignore_index=True)
    # A partitioned table has further columns in the names of its folders.
    whole = pyarrow.dataset.dataset(paths, partitioning="hive")
    parted = [name for name in whole.schema.names if name not in frame and f"/{name}=" in paths[0]]
    return frame.assign(**whole.to_table(parted, use_threads=False).to_pydict())


def _hidden_units(piece: Any) -> dict[str, Any]:
    """Of categories of durations, which PyArrow reads as bare counts. They are only in its own copy of the schema."""
    schema = _written_schema(piece)
    categories = {field.name: field.type.value_type for field in schema if pyarrow.types.is_dictionary(field.type)}
    return {name: kind for name, kind in categories.items() if pyarrow.types.is_duration(kind)}


def _restore_zones(frame: pd.DataFrame, path: str | PathLike[str]) -> None:
    """PyArrow drops the zone of moments that are stored as INT96 or as categories."""
    moments = frame.select_dtypes(["datetime", "datetimetz"]).columns
    if moments.empty:
        return
    with get_handle(path, "rb", is_text=False) as opened:
        kinds = {it.name: getattr(it.type, "value_type", it.type) for it in _written_schema(opened.handle)}
    for name in moments:
        if zone := getattr(kinds.get(str(name)), "tz", None):
            frame[name] = pd.to_datetime(frame[name], utc=True).dt.tz_convert(zone)


def _written_schema(piece: Any) -> Any:
    stored = (pyarrow.parquet.read_metadata(piece).metadata or {}).get(b"ARROW:schema")
    return pyarrow.ipc.read_schema(pyarrow.py_buffer(base64.b64decode(stored))) if stored else []
