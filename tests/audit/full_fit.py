"""Fits a large dataset twice, and kills the leader amid the second's first evaluation.

    python -m audit.full_fit SEED NODES SITES

The two fits must have the same bits. The sites lie on rings, so the result is held against its exact value too.
"""

import sys
import tempfile

from cluster import Cluster, history, members, wait_until
from fit_losses import Sample, are_twins

PATIENCE = 1200


def finish(cluster, fit, node):
    def ended():
        shown = cluster.request("GET", f"/v1/fits/{fit}?wait=20", node=node)
        return shown["state"] != "running" and shown

    result, steps = wait_until(ended, "the fit", PATIENCE), history(cluster, fit, node)
    print([{key: step["report"][key] for key in ("seconds", "nodes", "attempts", "nodes_lost")} for step in steps])
    assert result.get("converged"), result
    return result, steps


def main():
    seed, nodes, sites = map(int, sys.argv[1:])
    sample = Sample("rings", sites, seed)
    with tempfile.TemporaryDirectory() as folder, Cluster(nodes, folder) as cluster:
        dataset = cluster.upload(sample.csv(0))
        calm, twins = finish(cluster, cluster.new_fit(dataset, optimize={}), 0)
        leader = cluster.request("GET", "/v1/status")["leader"]
        victim = next(cluster.urls.index(url) for url, it in members(cluster).items() if it["id"] == leader)
        fit = cluster.new_fit(dataset, optimize={})

        def progress():
            first = cluster.request("GET", f"/v1/fits/{fit}/evaluations/0") if history(cluster, fit) else {}
            return first.get("progress", 0) > 0.3 and first["progress"]

        print(f"killing the leader at {wait_until(progress, 'the first evaluation', PATIENCE):.0%}")
        cluster.kill(victim)
        harmed, steps = finish(cluster, fit, (victim + 1) % nodes)
    error = abs(harmed["loglik"] / sample.exact(**harmed["parameters"]).loglik - 1)
    print(f"{len(sample.values)} sites, {len(steps)} evaluations, off by {error:.1e}")
    assert error <= 1e-8 and harmed["loglik"] == calm["loglik"]
    assert all(are_twins(*pair) for pair in zip(steps, twins, strict=True))
    assert steps[0]["report"]["nodes_lost"], "the leader was not in the gang"


if __name__ == "__main__":
    main()
