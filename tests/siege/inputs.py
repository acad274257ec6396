"""The largest files and bodies that the API takes."""

import functools
import gzip
import io
import json
import random
import struct
import zipfile
import zlib

import pyarrow
import pyarrow.parquet
from samples import POINT

MIB = 1 << 20
COVARIATES = [f"c{i}" for i in range(100)]


def table(rows, covariates=(), seed=0, header=True):
    draw = random.Random(seed)
    row = lambda: ",".join([f"{draw.random():.6f}", f"{draw.random():.6f}", *(f"{draw.gauss(0, 1):.2f}" for _ in ["value", *covariates])])
    return "".join(line + "\n" for line in [",".join(["x", "y", "value", *covariates])] * header + [row() for _ in range(rows)]).encode()


def repeated(header, block, times):
    """A gzip file of one member that recurs, and so is a thousandth of its text."""
    return gzip.compress(header) + gzip.compress(block) * times


@functools.cache
def many_rows(rows, covariates=0):
    names = COVARIATES[:covariates]
    block = table(125 if covariates <= 30 else 25, names, 1, header=False)
    # Deflate finds repeats only within 32 kB, and a mean needs more distinct rows than it has terms.
    start = table(200, names, 2)
    copies = 5000 // block.count(b"\n")
    return repeated(start, block * copies, (rows - 200) // 5000)


@functools.cache
def most_text(gibibytes):
    """Rows of 1,024 columns and nearly 1 MiB each. The covariate `c0` is constant, so a mean with it fails after reading all."""
    draw, padding = random.Random(3), gzip.compress((b"," + b"a" * 1000) * 1020 + b"\n")
    rows = (gzip.compress(b"%f,%f,%f,1" % (draw.random(), draw.random(), draw.random())) + padding for _ in range(int(1040 * gibibytes)))
    return gzip.compress(",".join(["x", "y", "value", "c0", *["p"] * 1020]).encode() + b"\n") + b"".join(rows)


@functools.cache
def long_labels(rows):
    """Each row has a label of its own, of 4,000 bytes."""
    tail = gzip.compress(b"a" * 3990 + b"\n")
    return gzip.compress(b"x,y,value,label\n") + b"".join(gzip.compress(b"%d,0,1,L%d" % (i, i)) + tail for i in range(rows))


def padded(csv, mebibytes):
    """A sound gzip file that begins with empty deflate blocks. Inflating those takes about a second a megabyte."""
    header, four_empty_blocks = b"\x1f\x8b\x08\0\0\0\0\0\0\xff", b"\x02\x08\x20\x80\x00"
    body = four_empty_blocks * (mebibytes * MIB // 5) + zlib.compress(csv, wbits=-15)
    return header + body + struct.pack("<II", zlib.crc32(csv), len(csv))


TABLES_TO_READ = ["rows", "text", "labels", "one row", "padding", "workbook", "archive", "pages", "question"]


@functools.cache
def table_to_read(kind):
    """A small body for `POST /v1/tables` that is large once it is unpacked, parsed or answered."""
    columns = [{"name": name, "uses": ["number"]} for name in ("x", "y", "value")]
    columns += [{"name": "label", "uses": ["factor"]}] * (kind in ("labels", "pages"))
    question = {"read": {"columns": columns}} | ({"expected": [""] * 3_000_000} if kind == "question" else {})
    files = {
        "rows": lambda: many_rows(25_000_000),
        "text": lambda: most_text(4),
        "labels": lambda: long_labels(50_000),
        "one row": lambda: repeated(b"x,y,value\n0,0,1\n", b"," * MIB, 500),
        "padding": lambda: padded(table(10), 4),
        "workbook": lambda: _archive({"xl/workbook.xml": b"", "xl/sharedStrings.xml": b"<si/>" * (20 * MIB)}),
        "archive": lambda: _archive({str(nth): b"" for nth in range(60_000)}),
        "pages": _long_pages,
        "question": lambda: tiny(0),
    }
    return json.dumps(question).encode() + b"\n" + files[kind]()


def _archive(members):
    with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, contents in members.items():
            archive.writestr(name, contents)
    return file.getvalue()


def _long_pages(rows=20_000):
    columns = dict.fromkeys(("x", "y", "value"), range(rows)) | {"label": [f"{row:4000}." for row in range(rows)]}
    pyarrow.parquet.write_table(pyarrow.table(columns), file := io.BytesIO(), compression="zstd", data_page_size=1 << 30)
    return file.getvalue()


def layer(rows):
    """Sites in a thin slab. A smooth field there has far more near pairs than in a plane."""
    draw = random.Random(rows)
    row = lambda: f"{draw.random():.7f},{draw.random():.7f},{draw.random() / 400:.7f},{draw.gauss(0, 1):.2f}\n"
    return ("x,y,z,value\n" + "".join(row() for _ in range(rows))).encode()


def tiny(tag):
    return b"x,y,value\n0,0,%d\n" % tag


def plain(mebibytes, tag):
    return b"x,y,value,p\n%d,0,0,a\n" % tag + (b"0.5,0.5,1," + b"a" * 4085 + b"\n") * int(256 * mebibytes)


@functools.cache
def listed_sites(covariates, digits):
    """An evaluation that lists the most new sites."""
    draw, names = random.Random(4), COVARIATES[:covariates]
    places = {name: [round(draw.random(), digits) for _ in range(4096)] for name in ["x", "y", *names]}
    return json.dumps({"parameters": POINT, "mean": {"covariates": names}, "predict": places}).encode()


@functools.cache
def swelling_bodies():
    """Within the limit on a body's length, but many times as long once parsed."""
    start = json.dumps({"parameters": POINT})[:-1].encode()
    return [
        start + b',"predict":{"x":[' + b"1," * (4 * MIB) + b"1]}}",
        start + b',"predict":{' + b"".join(b'"%d":[],' % i for i in range(700_000)) + b'"x":[]}}',
        start + b',"mean":{"covariates":["' + b"c" * (8 * MIB) + b'"]}}',
        start + b',"' + b"k" * (8 * MIB) + b'":1}',
        start + b',"gradient":[' + b",".join([b"[" * 120 + b"]" * 120] * (11 * MIB // 241)) + b"]}",
        start + b',"predict":' + b'{"x":' * (2 * MIB) + b"1" + b"}" * (2 * MIB) + b"}",
    ]
