"""The node that `cholla plan --sites N` accepts with `--noise` and `--replicate` must answer such an evaluation."""

import bisect
import tempfile
from pathlib import Path

import numpy as np
from _numerics_common import drawn
from _security import PARAMETERS
from cluster import Cluster, as_flags, printed
from verdict import verdict

SITES, SIZES, MARKS = 70_000, range(192, 2048, 8), {"noise": "noise", "replicate": "year"}


def at_the_least_memory(data):
    """The least --memory in MiB that the plan accepts, with one step to spare, and any error on such a node."""
    words = ["plan", data, "--nodes=1", *as_flags(MARKS)]
    least = bisect.bisect_left(SIZES, True, key=lambda size: printed(*words, f"--memory={size}MiB")["fits_in_memory"])
    with tempfile.TemporaryDirectory() as own, Cluster(1, own, flags=["--memory", f"{SIZES[least + 1]}MiB"]) as cluster:
        fit = cluster.new_fit(cluster.upload(path.read_bytes()))
        return SIZES[least + 1], cluster.evaluate(fit, PARAMETERS, **MARKS).get("error")


with tempfile.TemporaryDirectory() as folder:
    table = drawn(SITES, PARAMETERS).assign(noise=0.1, year=np.arange(SITES) % 3)
    table.to_csv(path := Path(folder, "sites.csv"), index=False)
    by_file, error = at_the_least_memory(path)
    assert not error, error
    by_size, error = at_the_least_memory(f"--sites={SITES}")

verdict(bool(error), f"the plan accepts {by_file} MiB by the file, and {by_size} by its size: {error}")
