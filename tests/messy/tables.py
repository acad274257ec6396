"""CSV and Parquet files, as many programs write them, and damaged."""

import bz2
import datetime
import gzip
import lzma
import uuid
from decimal import Decimal

import pyarrow
import pyarrow.parquet

from . import truth

NOTES = ["", "ok", '6" pipe', "wet, cold", "two\nlines", 'said "no"\r\ntwice', "naïve", "#3", "it's", "a\\", "NA", "\ttab", "\x1a", "a\u2028b\x0c"]


def give(part, path):
    part.ways = {"shell": path, "python": path, "r": {"path": str(path), "by": part.dice.pick(["path", "path", "cholla_read"])}}
    part.note(f"{path.name}, in R by {part.ways['r']['by']}")
    if part.ways["r"]["by"] == "cholla_read" and f"{part.name}: a very long cell" in part.case.notes:
        part.doubt("without a model, every column is used", ["r"], "is longer than 4096 bytes")
    numerals = [column.labels for column in part.columns if column.labels in truth.NUMERALS and "3b" not in column.labels]
    if part.ways["r"]["by"] == "cholla_read" and not part.is_data and any(len(set(map(float, it))) < 3 for it in numerals):
        part.doubt("without a model, a few such labels pass for numbers", ["r"])


def spell(part, column):
    """Its cells as text."""
    dice = part.dice
    if column.kind == "label":
        gap, write = dice.pick(["", "NA", "NaN"]), str
        if column.labels == truth.TRUTHS:
            write = dice.pick([str, str.lower, str.title])
        elif column.labels in truth.CODES and (column.declared or not part.is_data):
            write = dice.pick([str, "{}.0".format])
    elif column.kind == "moment":
        forms = ["%Y-%m-%d %H:%M:%S", "%Y-%m-%dT%H:%M:%SZ", "%Y-%m-%d %H:%M:%S.%f+00:00"]
        form = dice.pick(forms + ["%Y-%m-%d"] * 3 * all(it is None or it.hour == 0 for it in column.cells))
        part.zones = dict.fromkeys(part.zones, "UTC" if form in forms[1:] else None)
        gap, write = dice.pick(["", "NA"]), lambda moment: moment.strftime(form)
    else:
        gap = dice.pick(["", "NA", "NaN", "nan", "N/A", "NULL", "None"])
        write = dice.pick([repr, repr, "{:.17g}".format, "{:+.17E}".format, "{:025.15f}".format])
    return [gap if cell is None else write(cell) for cell in column.cells]


def csv(part):
    dice, columns = part.dice, part.table
    cells = [[column.name, *spell(part, column)] for column in columns]
    count = len(cells[0]) - 1
    is_ascii = all(cell.isascii() for column in cells for cell in column)
    if dice.chance(0.05) and (numbers := [nth for nth, it in enumerate(columns) if it.kind == "number" and None in it.cells]):
        nth = dice.pick(numbers)
        cells[nth][1 + columns[nth].cells.index(None)] = word = dice.pick(["?", ".", "-", "#N/A", "<0.5", "1,5", "1 000", "0x1F", "1d2", "1_0"])
        part.doubt(f"{word} among numbers")
    elif dice.chance(0.03) and (heights := [column for column in cells if column[0] == "height"]):
        heights[0][1:] = [cell.replace(".", ",") for cell in heights[0][1:]]
        part.doubt("decimal commas")
    for name in dice.pick([[], [], ["note"], ["note", "note"], [""], ["id", "note"]]):
        cells.insert(dice.pick([0, len(cells)]), [name, *(dice.pick(NOTES) for _ in range(count))])
    if dice.chance(0.02):
        cells.append(["outline", "POLYGON " + "1 2 " * 40_000, *[""] * (count - 1)])
        part.note("a very long cell")
    quotes_all, pad = dice.chance(0.3), dice.pick(["", "", "", " ", "\t"])

    def quoted(cell):
        is_needed = cell.startswith('"') or any(mark in cell for mark in ",\r\n")
        return '"' + cell.replace('"', '""') + '"' if is_needed or quotes_all or ('"' in cell and dice.chance(0.5)) else pad + cell + pad

    lines = [",".join(map(quoted, row)) for row in zip(*cells)]
    if dice.chance(0.05):
        lines = _spoilt(part, lines)
    if dice.chance(0.2):
        lines.insert(dice.rng.integers(len(lines) + 1), dice.pick(["", " "]))
    end = dice.pick(["\n", "\n", "\r\n", "\r"])
    encoding = dice.pick(["utf-8"] * 36 + ["utf-8-sig"] * 12 + ["cp1251", "latin-1", "cp1252"] * 3 + ["utf-16"])
    text = end.join(lines) + dice.pick([end, end, "", 2 * end])
    if encoding == "utf-16" or not (is_ascii or encoding.startswith("utf-8")):
        part.doubt("not UTF-8")
    part.note(f"{encoding}, lines end in {end!r}")
    contents, ending = _packed(part, text.encode(encoding, "backslashreplace" if is_ascii else "xmlcharrefreplace"))
    part.path(ending).write_bytes(contents)
    give(part, part.path(ending))


def _spoilt(part, lines):
    """Every cell of the truth can still be seen in them."""
    row = 1 + int(part.dice.rng.integers(len(lines) - 2))
    faults = {
        "trailing commas": lambda: [lines[0], *(line + "," for line in lines[1:])],
        "row names without a heading": lambda: [lines[0], *(f"{nth},{line}" for nth, line in enumerate(lines[1:], 1))],
        "one cell too many": lambda: [line + ",7" * (nth == row) for nth, line in enumerate(lines)],
        "two stray quotes": lambda: [line + (',"' if nth in (row, row + 1) else ",remark") for nth, line in enumerate(lines)],
        "one stray quote": lambda: [line + (',"' if nth == row else ",remark") for nth, line in enumerate(lines)],
        "the header again": lambda: [*lines[:row], lines[0], *lines[row:]],
        "a title": lambda: ["Survey of 2021", *lines],
        "a last row that is cut off": lambda: [*lines, lines[row].split(",")[0] + "1"],
    }
    fault = part.dice.pick(faults)
    part.doubt(fault)
    return faults[fault]()


def _packed(part, contents):
    dice = part.dice
    if dice.chance(0.7):
        return contents, dice.pick(["csv", "csv", "CSV", "txt"])
    ending, pack = dice.pick([("csv.gz", gzip.compress)] * 8 + [("csv", gzip.compress), ("csv.bz2", bz2.compress), ("csv.xz", lzma.compress)])
    if pack is not gzip.compress:
        part.doubt(ending, ["shell"])
    cut = dice.rng.integers(1, len(contents))
    pieces = [pack(piece) for piece in dice.pick([[contents], [contents], [contents[:cut], contents[cut:]]])]
    packed = b"".join(pieces)
    # A file that ends with a whole part cannot be told from a whole file.
    if dice.chance(0.2) and (place := dice.pick([dice.rng.integers(6, len(packed)), len(packed) - dice.rng.integers(1, 9)])) != len(pieces[0]):
        is_cut = dice.chance(0.6)
        part.doubt(f"{'cut' if is_cut else 'damaged'} at {place} of {[len(piece) for piece in pieces]}")
        packed = packed[:place] if is_cut else packed[:place] + bytes([packed[place] ^ 16]) + packed[place + 1 :]
    return packed, ending


def narrow_integers(cells):
    """The names of the integer types that hold them."""
    low, high = (extreme(cell for cell in cells if cell is not None) for extreme in (min, max))
    signed = [f"int{bits}" for bits in (8, 16, 32, 64) if max(-low, high) < 2 ** (bits - 1)]
    return signed + [f"uint{bits}" for bits in (8, 16, 32, 64) if low >= 0 and high < 2**bits]


def converted(cells, convert):
    return [None if cell is None else convert(cell) for cell in cells]


def arrow(part, column):
    dice, cells = part.dice, column.cells
    if column.kind == "moment":
        if all(it is None or it.hour == 0 for it in cells) and dice.chance(0.5):
            return pyarrow.array(converted(cells, datetime.datetime.date), pyarrow.date32())
        unit, zone = dice.pick(["s", "ms", "us", "ns"]), part.zone()
        return pyarrow.array(cells, pyarrow.timestamp(unit)).cast(pyarrow.timestamp(unit, zone))
    storage = part.storage(column) if column.kind == "label" else dice.pick(["integer"] * 2 * column.is_whole + ["double"])
    if storage == "integer":
        cells = converted(cells, int)
        return pyarrow.array(cells, dice.pick([*narrow_integers(cells), pyarrow.decimal128(dice.pick([19, 30]), 0)]))
    if storage == "truth":
        return pyarrow.array(converted(cells, "TRUE".__eq__))
    if storage == "double":
        cells = converted(cells, float)
        is_short = all(cell is None or (8 * cell == int(8 * cell) and cell < 2**21) for cell in cells)
        kind = dice.pick(["float64"] + ["float32", "decimal"] * is_short)
        if kind == "decimal":
            return pyarrow.array(converted(cells, Decimal), pyarrow.decimal128(dice.pick([12, 25]), 3))
        return pyarrow.array([float("nan") if cell is None else cell for cell in cells] if dice.chance(0.3) else cells, kind)
    if "123e4567" in column.labels[0] and dice.chance(0.5):
        return pyarrow.array(converted(cells, lambda cell: uuid.UUID(cell).bytes), pyarrow.binary(16)).cast(pyarrow.uuid())
    text = pyarrow.array(cells, dice.pick(["string", "string", "large_string", "binary"]))
    return text.dictionary_encode() if dice.chance(0.3) else text


def parquet(part):
    dice, path = part.dice, part.path(part.dice.pick(["parquet", "parquet", "pq"]))
    columns = {column.name: arrow(part, column) for column in part.table}
    part.note({name: str(column.type) for name, column in columns.items()})
    if dice.chance(0.3):
        columns |= {"tags": [[1, 2]] * len(part.sites), "note": [dice.pick(NOTES + ['"', "a,b,c,d,e,f,g,h,i,j\n", "\0"]) for _ in part.sites]}
    options = {"compression": dice.pick(["none", "snappy", "gzip", "zstd", "brotli", "lz4"]), "row_group_size": dice.pick([5, 1000])}
    options |= {"use_deprecated_int96_timestamps": dice.chance(0.2), "store_decimal_as_integer": dice.chance(0.3)}
    pyarrow.parquet.write_table(pyarrow.table(columns), path, data_page_version=dice.pick(["1.0", "2.0"]), **options)
    if dice.chance(0.02):
        part.doubt("cut off")
        path.write_bytes(path.read_bytes()[: -dice.rng.integers(1, 200)])
    give(part, path)
