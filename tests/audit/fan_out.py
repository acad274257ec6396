"""Holds the receive buffers of a wide gang against a small budget. `python -m audit.fan_out SEED NODES BUDGET_MIB`.

The buffers' peak is the report's own. The processes' peak is the kernel's.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
from cluster import Cluster, wait_until

from . import jobs

MEMORY_MIB = 384
ROUTES = {
    "double": (12_000, {"precision": "double", "tile": 256}),
    "whole": (20_000, {"method": "cholesky"}),
    "far_field": (20_000, {"product": "far_field"}),
    "left_out": (10_000, {"method": "multiscale", "leave_one_out": True}),
}


def resident_mib(node):
    return int(Path(f"/proc/{node['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def main(seed, nodes, budget):
    rng, wrong = np.random.default_rng(seed), 0
    flags = ["--memory", f"{MEMORY_MIB}MiB", "--receive-budget", f"{budget}MiB"]
    folder = Path(tempfile.mkdtemp(prefix="cholla-fan-out-"))
    print(f"seed {seed}, logs in {folder}", flush=True)
    with Cluster(nodes, folder, flags=flags) as cluster:
        fits = {route: cluster.new_fit(cluster.upload(jobs.plane(rng, sites).to_csv(index=False))) for route, (sites, _) in ROUTES.items()}
        submit = lambda route: cluster.submit(fits[route], jobs.point(rng, 0.5), nodes=nodes, **ROUTES[route][1])

        def is_wrong(route, seq, how):
            ended = cluster.result(fits[route], seq, seconds=1800)
            if ended["state"] != "saved":
                print(f"{route}, {how}: {ended['error']}", flush=True)
                return True
            report = ended["report"]
            print(f"{route}, {how}: {report['nodes']} nodes, {report['peak_receive_bytes'] / 2**20:.2f} MiB", flush=True)
            return report["peak_receive_bytes"] > budget << 20

        wrong += sum(is_wrong(route, submit(route), "alone") for route in ROUTES)
        seqs = {route: submit(route) for route in ROUTES}
        path = f"/v1/fits/{fits['double']}/evaluations/{seqs['double']}"
        wait_until(lambda: cluster.request("GET", path).get("progress", 0) > 0.2, "progress", 600)
        peak = resident_mib(cluster.nodes[-1])
        cluster.kill(-1)
        wrong += sum(is_wrong(route, seq, "at once, with a loss") for route, seq in seqs.items())
        peak = max(peak, *map(resident_mib, cluster.nodes[:-1]))
    print(f"the largest process had {peak:.0f} of {MEMORY_MIB} MiB")
    return wrong + (peak > MEMORY_MIB)


if __name__ == "__main__":
    sys.exit(bool(main(*map(int, sys.argv[1:]))))
