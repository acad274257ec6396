"""Fits a drawn layout with a few remote stations, on nodes of 3.5 GiB.

    python -m audit.remote_fit SEED NODES SITES

The fit must converge, and the multiscale method must answer each of its evaluations.
"""

import sys
import tempfile

from cluster import Cluster
from layouts import Layout, stations

from .full_fit import finish


def main():
    seed, nodes, sites = map(int, sys.argv[1:])
    layout = Layout.drawn(seed, (sites, sites), remote=stations)
    print(layout.name, flush=True)
    with tempfile.TemporaryDirectory() as folder, Cluster(nodes, folder, flags=["--memory", "3584MiB"]) as cluster:
        dataset = cluster.upload(layout.table.to_csv(index=False))
        result, steps = finish(cluster, cluster.new_fit(dataset, optimize={}), 0)
    print(f"{len(steps)} evaluations found {result['parameters']}")
    assert all(step["state"] == "saved" and step["report"]["method"] == "multiscale" for step in steps)


if __name__ == "__main__":
    main()
