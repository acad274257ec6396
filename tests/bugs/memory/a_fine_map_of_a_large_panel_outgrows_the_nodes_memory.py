"""A map of one hour on a grid of 600, from 2,100 stations at 96 hours, is admitted on a node of 2,304 MiB. Within half
a minute the node's process has 2,650 MiB resident, and it is neither stopped nor refused. With a grid of 700, a node of
2,560 MiB reached 3,897 MiB. With 2 hours and a grid of 600, one of 780 MiB reached 950, and answered.

Promise: P68, a node's process never has more resident than `--memory`; P69, work that outgrows its forecast is stopped.
Cause: crates/kronecker/src/targets.rs:149 and product.rs:54 each make a matrix with a row for every new site and a
column for every time and probe of a batch, and do not note it as scratch. The forecast has a flat 1,000 bytes a target
(algorithm.rs:33), whatever the times. That these are the allocations is from reading. A right program stays within its
memory. The whole map would take long, so it is only watched for a while.
"""

import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from cluster import BINARY, Cluster
from verdict import verdict

MEBIBYTES, CORE_SECONDS = 2304, 70
POINT = {"variance": 1, "range": 100, "smoothness": 0.5, "nugget": 0.2, "time_range": 2, "effect_variance": 0.1}
GIVEN = [f"--with={name}={value}" for name, value in POINT.items()]
random = np.random.default_rng(1)
rows = pd.DataFrame((500 * random.random((2100, 2))).round(4), columns=["x", "y"]).merge(
    pd.DataFrame({"time": range(96)}), how="cross"
)


def watched(folder, grid):
    """The node's peak in MiB, and what became of the map."""
    with Cluster(1, folder / f"cluster-{grid}", 1, ["--memory", f"{MEBIBYTES}MiB"]) as cluster:
        words = ["predict", folder / "rows.csv", "--covariance=separable", *GIVEN, f"--grid={grid}", "--set=time=47"]
        environment = os.environ | {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
        command = subprocess.Popen(
            [BINARY, *words, "--out", folder / "map.csv", "--json"], env=environment, stdout=subprocess.PIPE
        )
        process, peak, seconds, first_over = Path(f"/proc/{cluster.nodes[0]['pid']}"), 0, 0, np.inf
        try:
            while command.poll() is None and seconds < min(CORE_SECONDS, first_over + 5) and peak < 1.5 * MEBIBYTES:
                time.sleep(0.1)
                peak = int(re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text())[1]) / 1024
                seconds = sum(map(int, (process / "stat").read_text().rsplit(")")[-1].split()[11:13])) / os.sysconf(
                    "SC_CLK_TCK"
                )
                first_over = min(first_over, seconds) if peak > MEBIBYTES else first_over
            if command.poll() is None:
                return peak, "still running"
            return peak, json.load(command.stdout).get("error", {}).get("code", "answered")
        finally:
            command.kill()
            command.wait()
            cluster.kill(0)


with tempfile.TemporaryDirectory() as name:
    rows.assign(value=random.standard_normal(len(rows)).round(3)).to_csv(Path(name, "rows.csv"), index=False)
    control = watched(Path(name), 2)
    assert control[0] <= MEBIBYTES and control[1] == "answered", control
    peak, outcome = watched(Path(name), 600)
assert outcome in ("still running", "answered"), outcome
verdict(
    peak > MEBIBYTES,
    f"{peak:.0f} MiB resident under --memory {MEBIBYTES}MiB, {outcome}; a grid of 2 took {control[0]:.0f} MiB",
)
