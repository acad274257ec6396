"""A sound table is often refused as `invalid_input`: "the file is damaged, and made its reader crash (signal: 6
(SIGABRT))".

It takes only plain use: Python or R with a table that outgrows the reader's first allowance, on a node with several
cores. Promise: docs/api.md, Tables (a node reads any table that fits); sound input is not refused. 555d46dc reads
them all. Cause: crates/node/src/reader/allocator.rs:72 calls `std::process::exit` from inside the allocator. That
runs the thread's destructors. If one allocates, the limit is met again, `exit` is re-entered, and Rust aborts.
parent.rs:64 blames the file.
"""

import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cholla
import cluster
import numpy as np
import pandas as pd
from verdict import verdict

TRIES = 24


def refusals(folder, rows):
    table = pd.DataFrame(np.random.default_rng(1).random((rows, 3)).round(7), columns=["x", "y", "value"])
    table["plot"] = [f"st{row // 2}" for row in range(rows)]
    table = table.assign(
        when=pd.date_range("2020-01-01", periods=rows, freq="min"), serial=np.arange(rows) + 10**17, row=np.arange(rows)
    )
    table.to_csv(folder / "data.csv", index=False)
    table.to_parquet(folder / "data.parquet")

    def refusal(name):
        try:
            assert cholla.Model(folder / name, replicate="plot").n == rows
        except cholla.InvalidInput as error:
            assert "reader crash" in str(error), error
            return name

    # It is a race, which a busy node loses more often. One read at a time shows it too.
    with ThreadPoolExecutor(3) as pool:
        return list(filter(None, pool.map(refusal, ["data.csv", "data.parquet"] * (TRIES // 2))))


with (
    tempfile.TemporaryDirectory() as name,
    cluster.Cluster(1, Path(name, "cluster"), 2, ["--memory", "4GiB"]) as running,
):
    os.environ.update(CHOLLA_SERVER=running.urls[0], CHOLLA_TOKEN=running.token)
    assert not refusals(Path(name), 1_000)
    found = refusals(Path(name), 400_000)
verdict(
    bool(found),
    f"{len(found)} of {TRIES} reads of sound files were refused as damaged {set(found)}; none should be",
)
