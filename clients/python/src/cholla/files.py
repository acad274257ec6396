"""Tables in CSV and Parquet files, read by the rules of docs/data.md, which the command line and R share."""

import base64
import csv
import gzip
import io
import itertools
import lzma
import os
import re
import zipfile
import zlib
from collections.abc import Iterator
from os import PathLike
from typing import Any
from urllib.error import URLError

import pandas as pd
import pyarrow  # type: ignore[import-untyped]
import pyarrow.parquet  # type: ignore[import-untyped]
from pandas.api.types import infer_dtype
from pandas.io.common import get_handle  # type: ignore[import-not-found]

from . import extras
from .errors import InvalidInput

SPACES = " \t\n\r\f"
LINE_BREAK = r"\r\n|\r|\n"
# A last line, which a quote that is never closed swallows.
END = "\nend"
ROWS_AT_ONCE = 20_000


def read_csv(path: str | PathLike[str]) -> pd.DataFrame:
    """Every cell as text, for what it means depends on how the model uses its column."""
    rows = _rows(_text(path))
    header = next(rows, None)
    if header is None:
        raise InvalidInput(f"{path} is empty; it needs a header, then one row for each measurement")
    parts = [pd.DataFrame(part, dtype=str) for part in iter(lambda: list(itertools.islice(rows, ROWS_AT_ONCE)), [])]
    if not parts:
        raise InvalidInput(f"{path} has a header but no rows; add one row for each measurement")
    cells: pd.DataFrame = pd.concat(parts, ignore_index=True).apply(lambda column: column.str.strip(SPACES))
    return cells.set_axis([name.strip() for name in header], axis=1)


def _text(path: str | PathLike[str]) -> str:
    """A byte that is not UTF-8 becomes the replacement character, which does harm only in a column that is used."""
    packing = None if str(path).lower().endswith(".gz") else "infer"
    try:
        with get_handle(path, "rb", compression=packing, is_text=False) as opened:
            contents: bytes = opened.handle.read()
        contents = gzip.decompress(contents) if contents.startswith(b"\x1f\x8b") else contents
    except (EOFError, OSError, zlib.error, lzma.LZMAError, zipfile.BadZipFile) as error:
        # The system's own errors have a number, and a decompressor's do not.
        if isinstance(error, OSError) and (error.errno or isinstance(error, URLError)):
            raise
        raise InvalidInput(f"{path} is damaged or cut short ({error}); compress or copy the file again") from None
    if b"\0" in contents[:1024]:
        kinds = ".parquet, .gpkg, .shp, .geojson, .tif or .nc"
        raise InvalidInput(f"{path} is not CSV in UTF-8; other files are known by their endings: {kinds}")
    return contents.decode("utf-8-sig", "replace")


def _rows(text: str) -> Iterator[list[str]]:
    """The header, and then each row. Blank lines are not rows."""
    # The limit is the whole program's, and by default too low for an unused column of outlines.
    csv.field_size_limit(max(csv.field_size_limit(), min(len(text) + len(END), 2**31 - 1)))
    reader = csv.reader(io.StringIO(text + END, newline=""))
    row = width = 0
    try:
        numbered = ((cells, reader.line_num) for cells in reader)
        line_before, last = 0, next(numbered)
        for following in numbered:
            (cells, line), last = last, following
            spans_lines, line_before = line > line_before + 1, line
            if len(cells) < 2 and not "".join(cells).strip(SPACES):
                continue
            width = width or len(cells)
            if spans_lines:
                cells = [_on_one_line(cell, row, column, width) for column, cell in enumerate(cells, 1)]
            if len(cells) != width:
                raise InvalidInput(
                    f"row {row} has {len(cells)} columns but the header has {width}; fill in what is missing, "
                    "or put quotes round text that contains a comma"
                )
            yield cells
            row += 1
    except csv.Error as error:
        raise InvalidInput(f"row {row} or the next cannot be read ({error}); check that quotes are closed") from None
    if last[0][-1].endswith(END):
        raise _open_quote(row, len(last[0]))


def _on_one_line(cell: str, row: int, column: int, width: int) -> str:
    joined = re.sub(LINE_BREAK, " ", cell)
    # Two stray quotes would take in at least a row's worth of commas.
    if joined != cell and cell.count(",") >= width - 1:
        raise _open_quote(row, column)
    return joined


def _open_quote(row: int, column: int) -> InvalidInput:
    return InvalidInput(
        f"row {row}, column {column}: a quote runs past the end of the line and would swallow the rows below; "
        "close the quote, or remove the line break"
    )


def read_parquet(path: str | PathLike[str]) -> pd.DataFrame:
    """Whole numbers keep every digit, even beside a gap, unless it holds a geometry."""
    try:
        if os.path.isdir(path):
            table = pyarrow.parquet.read_table(path)
            durations = _durations(pyarrow.parquet.ParquetDataset(path).files)
        else:
            with get_handle(path, "rb", is_text=False) as opened:
                table, durations = pyarrow.parquet.ParquetFile(opened.handle).read(), _durations([opened.handle])
        is_plain = b"geo" not in (table.schema.metadata or {})
        frame = table.to_pandas(integer_object_nulls=True) if is_plain else None
    except (pyarrow.ArrowException, OSError) as error:
        if isinstance(error, FileNotFoundError | PermissionError):
            raise
        raise InvalidInput(f"the Parquet file {path} cannot be read ({error}); write it again") from None
    frame = tidied(extras.geographic("geopandas").read_parquet(path) if frame is None else frame)
    for place, label in enumerate(frame.columns):
        if str(label) in durations:
            frame.isetitem(place, durations[str(label)].to_numpy())
    return frame


def _durations(pieces: list[Any]) -> dict[str, Any]:
    """The columns that any piece has as categories of durations. PyArrow reads those as bare counts, each in its piece's unit."""
    units = [_hidden_units(piece) for piece in pieces]
    columns = {}
    for name in {name for it in units for name in it}:
        parts = []
        for piece, hidden in zip(pieces, units, strict=True):
            part = pyarrow.parquet.ParquetFile(piece).read([name])
            if name not in hidden and name in part.column_names and part[name].null_count == len(part):
                part = pyarrow.table({name: pyarrow.nulls(len(part))})
            parts.append(pyarrow.table({name: part[name].cast(hidden[name])}) if name in hidden else part)
        columns[name] = pyarrow.concat_tables(parts, promote_options="permissive")[name]
    return columns


def _hidden_units(piece: Any) -> dict[str, Any]:
    """They are only in PyArrow's own copy of the schema."""
    stored = (pyarrow.parquet.read_metadata(piece).metadata or {}).get(b"ARROW:schema")
    schema = pyarrow.ipc.read_schema(pyarrow.py_buffer(base64.b64decode(stored))) if stored else []
    categories = {field.name: field.type.value_type for field in schema if pyarrow.types.is_dictionary(field.type)}
    return {name: kind for name, kind in categories.items() if pyarrow.types.is_duration(kind)}


def tidied(frame: pd.DataFrame) -> pd.DataFrame:
    """What pandas or GeoPandas has read of a Parquet file, as other programs see it."""
    # To other programs, the named levels of pandas' index are columns like any other.
    if named := [name for name in frame.index.names if name is not None and name not in frame]:
        frame = frame.reset_index(named)
    for place in range(frame.shape[1]):
        if (tidy := _tidied(column := frame.iloc[:, place])) is not column:
            frame.isetitem(place, tidy)
    return frame


def _tidied(column: "pd.Series[Any]") -> Any:
    """Text without line breaks and without spaces around it. What is then empty is a gap."""
    is_category = isinstance(column.dtype, pd.CategoricalDtype)
    if infer_dtype(column.cat.categories if is_category else column) != "string":
        return column
    text = column.str.replace(LINE_BREAK, " ", regex=True).str.strip(SPACES)
    is_tidy = column.isna() | ((text == column.astype(object)) & (text != ""))
    return column if is_tidy.all() else text.where(text != "")
