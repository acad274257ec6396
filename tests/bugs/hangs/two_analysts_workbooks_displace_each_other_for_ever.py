"""Two analysts who each send a sound workbook of 600,000 rows to one node are both answered (P66, N57).

Each is read in 96 MiB, of the 170 that a node of 4 GiB has for requests. So they must take turns, and one that gives
way after two seconds begins again from nothing.
"""

import io
import random
import tempfile
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import openpyxl
from _hard_tables import columns, read_table
from _security import Analyst
from cluster import Cluster
from verdict import verdict

ROWS = 600_000


def workbook():
    empty, full, draw = io.BytesIO(), io.BytesIO(), random.Random(1).random
    openpyxl.Workbook().save(empty)
    rows = ["".join(f'<c t="inlineStr"><is><t>{name}</t></is></c>' for name in ("x", "y", "value"))]
    rows += ["".join(f"<c><v>{draw():.8f}</v></c>" for _ in range(3)) for _ in range(ROWS)]
    sheet = "<worksheet><sheetData><row>" + "</row><row>".join(rows) + "</row></sheetData></worksheet>"
    with zipfile.ZipFile(empty) as old, zipfile.ZipFile(full, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as new:
        for name in old.namelist():
            new.writestr(name, sheet if "sheet1" in name else old.read(name))
    return full.getvalue()


def rows_for(analyst, seconds):
    answer = read_table(analyst, file, timeout=seconds, read=columns("x", "y", "value"))
    return answer["rows"] if isinstance(answer, dict) else answer


file = workbook()
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "4GiB"]) as cluster:
    analysts, began = [Analyst(cluster, "ann"), Analyst(cluster, "bob")], time.monotonic()
    assert [rows_for(analyst, 300) for analyst in analysts] == [ROWS] * 2
    in_turn = time.monotonic() - began
    patience = 30 + 4 * in_turn
    with ThreadPoolExecutor(2) as pool:
        answers = list(pool.map(rows_for, analysts, [patience] * 2))

seen = f"in turn both were read in {in_turn:.0f} s; at once, within {patience:.0f} s, they got {answers}"
verdict(answers != [ROWS] * 2, seen)
