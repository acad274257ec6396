"""Beyond 2,000 stations, draws are refused, and with them regions and periods. A right program makes them."""

import tempfile
from pathlib import Path

from cluster import as_flags, cholla
from samples import POINT
from verdict import verdict

rows = [f"{site % 50 / 50},{site // 50 / 42},{hour},{site * hour % 7}\n" for site in range(2100) for hour in range(3)]
with tempfile.TemporaryDirectory() as folder:
    (path := Path(folder, "panel.csv")).write_text("x,y,time,value\n" + "".join(rows))
    (new := Path(folder, "new.csv")).write_text("x,y,time\n0.51,0.51,1\n")
    words = ["predict", path, *as_flags(POINT), "--covariance=separable", "--with=time_range=3", "--threads=1"]
    done = cholla(*words, "--at", new, "--draws=2", "--out", Path(folder, "out.csv"))
assert done.returncode == 0 or "draws" in done.stderr, done.stderr
verdict(done.returncode != 0, done.stderr[-300:])
