"""A node holds, and is sent, little more than its share. Neither figure depends on how fast the machine is."""

from cluster import Cluster, cholla, members, printed

MIB = 1 << 20
SITES, NODES = 200_000, 16


def test_a_whole_fit_on_sixteen_nodes_stays_within_a_small_memory_and_moves_few_bytes(tmp_path):
    """Commit a2a83ec refuses this fit. Given more memory, each of its nodes makes the basis of all the sites."""
    data = tmp_path / "data.csv"
    assert cholla("simulate", "--case=medium", f"--sites={SITES}", "--seed=1", f"--output={data}").returncode == 0
    # With few cores for so many nodes, a node can be kept from its heartbeat for a long time.
    with Cluster(NODES, tmp_path / "cluster", flags=["--memory", "1GiB", "--", "--failure-timeout", "60"]) as cluster:
        where = dict(env={"CHOLLA_TOKEN": cluster.token}, timeout=1800)
        fit = printed("fit", data, "--fix", "smoothness=0.5", "--server", cluster.urls[0], **where)
        assert fit["converged"]
        for evaluation in cluster.request("GET", f"/v1/fits/{fit['id']}/evaluations")["evaluations"]:
            report = evaluation["report"]
            assert (report["nodes"], report["attempts"], report["method"]) == (NODES, 1, "multiscale")
            assert sum(report["bytes_moved"].values()) < 8_000 * SITES
        peaks = sorted(member["peak_rss_bytes"] for member in members(cluster).values())
        assert peaks[-1] < 1024 * MIB and peaks[NODES // 2] < 600 * MIB, peaks
