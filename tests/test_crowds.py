"""What works otherwise in a cluster that is too large to wake every member."""

from bugs.lib._crowd import point, sites
from cluster import Cluster, copies, wait_until

NODES = 12


def test_a_deletion_reaches_every_copy_with_the_heartbeats(tmp_path):
    with Cluster(NODES, tmp_path, flags=["--memory", "256MiB"]) as cluster:
        kept, *deleted = (cluster.upload(sites(1_500, seed)) for seed in range(3))
        for dataset in kept, *deleted:
            assert cluster.evaluate(cluster.new_fit(dataset), point(0), nodes=NODES, tile=128)["state"] == "saved"
        wait_until(
            lambda: sum(len(files) == 3 for files in copies(cluster)) > NODES // 2, "the gang to keep its copies"
        )
        for dataset in deleted:
            cluster.request("DELETE", f"/v1/datasets/{dataset}")
        wait_until(lambda: len({file.name for files in copies(cluster) for file in files}) == 1, "the copies to go")
        assert cluster.evaluate(cluster.new_fit(kept), point(1))["state"] == "saved"
