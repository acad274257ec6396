"""Large datasets, and clusters whose nodes are only just large enough."""

import contextlib
import re
import tempfile
import time
from pathlib import Path

import numpy as np
from _node_and_children import cpu_seconds, kibibytes
from cluster import Cluster

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
ROWS_IN_A_PART = 250_000


def field(sites, rng, waves=200):
    """About a draw with an exponential covariance of range 0.1."""
    frequencies = (10 * rng.standard_normal((waves, sites.shape[1])) / np.abs(rng.standard_normal((waves, 1)))).astype(
        np.float32
    )
    total, sites = np.zeros(len(sites), np.float32), sites.astype(np.float32)
    for frequency, phase in zip(frequencies, 6.283 * rng.random(waves), strict=True):
        total += np.cos(sites @ frequency + np.float32(phase))
    return total.astype(float) * np.sqrt(2 / waves)


def square(count, seed=1):
    """Sites that are spread evenly over the unit square, with values that suit POINT."""
    rng = np.random.default_rng(seed)
    sites = rng.random((count, 2))
    return {"x": sites[:, 0], "y": sites[:, 1], "value": field(sites, rng) + np.sqrt(0.1) * rng.standard_normal(count)}


def upload(cluster, columns):
    rows, header = np.column_stack(list(columns.values())).astype("<f8"), (",".join(columns) + "\n").encode()
    parts = np.array_split(rows, -(-len(rows) // ROWS_IN_A_PART))
    path = "/v1/uploads/" + cluster.request("POST", "/v1/uploads", {"parts": len(parts)})["id"]
    for nth, part in enumerate(parts):
        cluster.request("POST", f"{path}/parts/{nth + 1}?doubles={len(columns)}", header + part.tobytes(), timeout=300)
    return cluster.request("POST", f"{path}/finish?missing=none", b"", timeout=300)["id"]


@contextlib.contextmanager
def nodes_of(count, mebibytes):
    with tempfile.TemporaryDirectory() as folder, Cluster(count, folder, 1, ["--memory", f"{mebibytes}MiB"]) as cluster:
        yield cluster


def peaks(cluster):
    """The most that each living node has had resident, in MiB, as the kernel has noted it."""
    return [kibibytes(node["pid"], "VmHWM") >> 10 for node in cluster.nodes]


def busy_seconds(cluster):
    total = 0
    for node in range(len(cluster.nodes)):
        with contextlib.suppress(OSError):
            total += cpu_seconds(cluster, node)
    return total


def retries(cluster):
    """The reasons that the nodes' logs give for further attempts."""
    text = "".join(log.read_text(errors="replace") for log in Path(cluster.directory).rglob("*.log"))
    return re.findall(r"trying again.*reason=(.*)", text)


def outcome(evaluation):
    error = evaluation.get("error")
    return f"{error['code']} ({error['message']})" if error else evaluation["state"]


def timed(cluster, dataset, parameters=POINT, **fields):
    """One evaluation in a fit of its own, and the seconds that it took."""
    began = time.monotonic()
    evaluation = cluster.evaluate(cluster.new_fit(dataset), parameters, **fields)
    return evaluation, time.monotonic() - began
