"""A Parquet file with many columns in zstd is read, or refused as too large, within the node's memory (P68).

Each column has a decoder of its own, of 96 kB. That is written in C, so the reader's allocator does not count it.
Here all columns share one chunk, whose dictionary has one number and then padding.
"""

import random
import struct
import tempfile

import pyarrow
from _hard_tables import columns, double, group, is_refusal, read_table, varint
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 512
NAMES = [f"c{nth}" for nth in range(12_000)]
CODECS = {"snappy": 1, "zstd": 6}


def i32(*numbers):
    return b"".join(b"\x15" + varint(2 * number) for number in numbers)


def i64(*numbers):
    return b"".join(b"\x16" + varint(2 * number) for number in numbers)


def structs(items):
    return b"\x19\xfc" + varint(len(items)) + b"".join(items)


def parquet(codec):
    def page(kind, content, details):
        packed = pyarrow.compress(content, codec, asbytes=True)
        return i32(kind, len(content), len(packed)) + details + b"\0\0" + packed

    padding = bytes(random.Random(1).choices(range(100), k=64_000))
    dictionary = page(2, struct.pack("<d", 1.5) + padding, b"\x4c" + i32(1, 0))
    pages = dictionary + page(0, b"\x01\x02\x00", b"\x2c" + i32(1, 8, 3, 3))
    about = i32(5) + b"\x19\x15\x10\x19\x18\x01c" + i32(CODECS[codec]) + i64(1, 70_000, len(pages))
    chunk = b"\x26\x08\x1c" + about + b"\x26" + varint(2 * (4 + len(dictionary))) + b"\x26\x08\0\0"
    schema = [group(b"schema", len(NAMES))] + [double(name.encode()) for name in NAMES]
    rows = structs([chunk] * len(NAMES)) + i64(70_000, 1) + b"\0"
    footer = i32(1) + structs(schema) + i64(1) + structs([rows]) + b"\0"
    return b"PAR1" + pages + footer + struct.pack("<I", len(footer)) + b"PAR1"


def peak(codec):
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
        with Watch(cluster) as watch:
            answer = read_table(Analyst(cluster, "eve"), parquet(codec), read=columns(*NAMES))
            assert isinstance(answer, dict) or is_refusal(answer, "too_large", "MiB for work"), answer
            return watch.peak()


usual = peak("snappy")
assert usual <= MEMORY_MIB
highest = peak("zstd")
seen = f"{len(parquet('zstd'))} bytes took the node to {highest} MiB of {MEMORY_MIB}, and to {usual} in snappy"
verdict(highest > MEMORY_MIB, seen)
