"""The shell refuses a deeply nested Parquet schema, whatever kinds the footer's fields claim (P63; data.md).

The guard passes over a field by its stated kind, but the library reads it by its number. So a version that is marked
as a string hides the true schema from the guard, which then checks a harmless one behind it.
"""

import struct
import tempfile
from pathlib import Path

from _hard_tables import varint, with_structs
from cluster import cholla
from verdict import verdict

deep, harmless = (with_structs(depth)[6:-8] for depth in (50_000, 1))
footer = b"\x18" + varint(len(deep)) + deep + harmless

with tempfile.TemporaryDirectory() as folder:
    path = Path(folder, "deep.parquet")
    path.write_bytes(with_structs(50_000))
    assert cholla("fit", path).returncode == 1
    path.write_bytes(b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1")
    shell = cholla("fit", path)

verdict(shell.returncode != 1, f"the shell ended with {shell.returncode}, and said {shell.stderr!r}")
