"""Small, sound inputs for each parser, which the fuzzers begin from.

    python tests/sound_inputs.py PARSER FOLDER
"""

import bz2
import datetime
import gzip
import io
import json
import lzma
import sys
import zipfile
from decimal import Decimal
from pathlib import Path

import numpy as np
import openpyxl
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = range(12)
COLUMNS = {
    "x": [round(row * 0.37 % 1, 2) for row in ROWS],
    "y": [round(row * 0.59 % 1, 2) for row in ROWS],
    "value": [row % 5 + 1.25 for row in ROWS],
    "noise": [row % 3 / 10 for row in ROWS],
    "day": [row % 2 for row in ROWS],
    "kind": [["urban", "Åre", "rural"][row % 3] for row in ROWS],
    "time": [datetime.datetime(2024, 3, 14 + row, row) for row in ROWS],  # noqa: DTZ001
}
USES = {"x": "coordinate", "y": "coordinate", "value": "number", "noise": "noise", "day": "replicate"}
USES |= {"kind": "term", "time": "time"}
POINT = {"variance": 1.0, "range": 0.2, "smoothness": 0.5, "nugget": 0.1}


def asked(body, **fields):
    """A body for `POST /v1/tables`."""
    read = {"columns": [{"name": name, "uses": [use]} for name, use in USES.items()]}
    question = {"expected": ["value"], "sites": {"value": ["value"]}, "read": read} | fields
    return json.dumps(question, separators=(",", ":")).encode() + b"\n" + body


def csv(columns=COLUMNS, separator=","):
    rows = [columns, *zip(*columns.values(), strict=True)]
    return "".join(separator.join(map(str, row)) + "\n" for row in rows)


def zipped(members):
    """Not compressed, so that a changed byte is a changed letter."""
    with zipfile.ZipFile(file := io.BytesIO(), "w") as archive:
        for name, content in members.items():
            archive.writestr(zipfile.ZipInfo(name), content)
    return file.getvalue()


def text():
    plain = csv().encode()
    zoned = COLUMNS | {"time": [f"{moment:%Y-%m-%dT%H:%M}+09:00" for moment in COLUMNS["time"]]}
    german = COLUMNS | {"time": [f"{moment:%d/%m/%Y %H:%M}" for moment in COLUMNS["time"]]}
    options = {"decimal": "comma", "encoding": "latin1", "missing": ["-999"]}
    packed = [gzip.compress(plain, mtime=0), bz2.compress(plain), lzma.compress(plain), zipped({"a.csv": plain})]
    return [
        *map(asked, [plain, csv(zoned, "\t").encode("utf-16"), b"# a note\n\n" + csv(zoned).encode(), *packed]),
        asked(csv(german, ";").replace(".", ",").encode("latin1"), options=options),
        asked(plain * 2, files=[["a.csv", len(plain)], ["b.csv", len(plain)]]),
    ]


def parquet():
    plain = pa.table(COLUMNS)
    typed = {
        "x": pa.array(COLUMNS["x"], pa.float32()),
        "value": [Decimal(str(value)) for value in COLUMNS["value"]],
        "day": [bool(day) for day in COLUMNS["day"]],
        "kind": pa.array(COLUMNS["kind"]).dictionary_encode(),
        "time": pa.array(COLUMNS["time"], pa.timestamp("ms", "Asia/Tokyo")),
        "unused": [{"list": [row]} for row in ROWS],
    }
    encodings = {"kind": "DELTA_BYTE_ARRAY", "day": "DELTA_BINARY_PACKED", "x": "BYTE_STREAM_SPLIT"}

    def written(table, **options):
        pq.write_table(table, file := io.BytesIO(), **{"compression": "none"} | options)
        return asked(file.getvalue())

    return [
        written(pa.table(COLUMNS | typed)),
        written(plain, store_schema=False, row_group_size=6, data_page_version="2.0"),
        written(plain, store_schema=False, use_dictionary=False, column_encoding=encodings),
        *(written(plain, store_schema=False, compression=codec) for codec in ["snappy", "zstd", "lz4"]),
    ]


def workbook_members():
    book = openpyxl.Workbook()
    for row in [["Ozone"], list(COLUMNS), *zip(*COLUMNS.values(), strict=True)]:
        book.active.append(row)
    book.save(file := io.BytesIO())
    with zipfile.ZipFile(file) as archive:
        # The properties have the time of writing.
        members = {name: archive.read(name) for name in archive.namelist() if name != "docProps/core.xml"}
    return {name: content for name, content in members.items() if "theme" not in name}


def workbook():
    return [asked(zipped(workbook_members()))]


def unpacked_workbook():
    """As fuzz/src/main.rs takes it."""
    members = [name.encode() + b"\0" + content for name, content in workbook_members().items()]
    return [b"\0".join([asked(b""), *members])]


def numbers():
    return COLUMNS | {"kind": [row % 3 for row in ROWS], "time": [row // 4 for row in ROWS]}


def frame():
    columns = [{"name": name} | ({"labels": ["a", "b", "c"]} if name == "kind" else {}) for name in COLUMNS]
    levels = {"spellings": ["1", "2.0"], "are_numbers": True}
    doubles = np.array(list(numbers().values()), "<f8").tobytes()
    return [asked(doubles, frame={"rows": len(ROWS), "columns": columns}, match={"labels": levels, "levels": levels})]


def dataset():
    plain = csv(numbers()).encode()
    return [plain, plain.replace(b"x,y", b"lon,lat"), gzip.compress(plain, mtime=0)]


def evaluations():
    new_sites = {"x": [0.1, 0.5, 0.9], "y": [0.2, 0.4, 0.8], "noise": [0, 0.1, 0], "area": [1, 1, 2], "w": [1, 2, 3]}
    regions = {"column": "area", "weights": "w", "percentile": 0.9}
    mean = {"intercept": True, "covariates": ["noise"], "reml": True}
    extras = [
        {"predict": new_sites, "regions": regions, "mean": mean, "draws": 100, "seed": 1, "limit": 3},
        {"predict": {"x": [0.3], "y": [0.3]}, "interval": "measurement", "level": 0.9},
        {"predict": {"x": [0.3], "y": [0.3]}, "transform": "log", "parameters": POINT | {"shift": 1}},
        {"noise": "noise", "replicate": "day", "gradient": ["range"]},
        {"effects": "kind", "parameters": POINT | {"effect_variance": 0.5}, "leave_one_out": True},
        {"screen": 4, "leave_one_out": True},
    ]
    return [{"parameters": POINT} | extra for extra in extras]


def request():
    search = {"start": POINT, "covariance": "anisotropic,nested", "test": {"nugget": 0}, "data": {"a": [1, "b"]}}
    return [json.dumps(body).encode() for body in [*evaluations(), {"dataset": "1", "optimize": search}]]


TABLES = {parser.__name__: parser for parser in [text, parquet, workbook, frame]}

if __name__ == "__main__":
    parsers = TABLES | {"workbook": unpacked_workbook, "dataset": dataset, "request": request}
    parser, folder = parsers[sys.argv[1]], Path(sys.argv[2])
    folder.mkdir(parents=True, exist_ok=True)
    for nth, content in enumerate(parser()):
        (folder / f"sound-{nth}").write_bytes(content)
