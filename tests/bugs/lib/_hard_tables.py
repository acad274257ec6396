"""Questions for `POST /v1/tables`, and files that are small but hard to read."""

import bz2
import json
import struct

from cluster import Refused

HEADER = b"x,y,value,note\n"


def table_body(file, **question):
    return json.dumps(question).encode() + b"\n" + file


def columns(*names, use="number"):
    return {"columns": [{"name": name, "uses": [use]} for name in names]}


def read_table(analyst, file, node=0, timeout=90, **question):
    """The first line of the answer, or the refusal, or the error of the connection."""
    try:
        answer = analyst.request("POST", "/v1/tables", table_body(file, **question), node, timeout)
        return json.loads(answer.split("\n")[0])
    except (Refused, OSError) as error:
        return error


def is_refusal(answer, code, words):
    """Whether it has this code and these words."""
    return isinstance(answer, Refused) and answer.code == code and words in str(answer)


def several(*files):
    """The question for the values of these files as one table."""
    return {"files": [[f"{nth}.csv.bz2", len(file)] for nth, file in enumerate(files)], "read": columns("value")}


def with_a_long_row():
    """It takes more memory than a request may hold on a small node."""
    return bz2.compress(HEADER + b"1,2,3,a\n" * 20_000 + b"1,2,3," + b"a" * (15 << 20) + b"\n")


def slow_to_unpack():
    """It unpacks to 4 GB."""
    return bz2.compress(HEADER + b"1,2,3,a\n") + bz2.compress((b"1,2,3," + b"a" * 100_000 + b"\n") * 400) * 100


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def group(name, children):
    return b"\x35\x00\x18" + varint(len(name)) + name + b"\x15" + varint(2 * children) + b"\0"


def double(name):
    return b"\x15\x0a\x25\x00\x18" + varint(len(name)) + name + b"\0"


def with_structs(depth, fields=1, name=b"s"):
    """Parquet without rows. Beside x, y and value it has so many `fields` within `depth` structs of this `name`."""
    schema = [group(b"schema", 4), double(b"x"), double(b"y"), double(b"value")]
    schema += [group(name, 1)] * (depth - 1) + [group(name, fields)] + [double(b"%d" % nth) for nth in range(fields)]
    footer = b"\x15\x02\x19\xfc" + varint(len(schema)) + b"".join(schema) + b"\x16\x00\x19\x0c\0"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"
