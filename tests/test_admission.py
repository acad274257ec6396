"""What a cluster accepts, it finishes without any one of its nodes. What kills its nodes does not run for ever."""

import bisect
import re

from cluster import Cluster, members, printed, wait_until
from samples import POINT, SLOW, sites

MEMORY = "256MiB"


def test_the_most_that_is_planned_is_finished_without_a_node_and_more_is_refused(tmp_path):
    def is_too_much(n):
        return not printed("plan", "--sites", n, "--nodes", 3, "--memory", MEMORY, "--precision", "double")["fits_in_memory"]

    sizes = range(2000, 10_000, 100)
    first_too_many = bisect.bisect(sizes, False, key=is_too_much)
    most, too_many = sizes[first_too_many - 1 : first_too_many + 1]
    with Cluster(3, tmp_path, flags=["--memory", MEMORY]) as cluster:
        fit, too_large = (cluster.new_fit(cluster.upload(sites(n))) for n in (most, too_many))

        def is_refused():
            error = cluster.evaluate(too_large, POINT, precision="double")["error"]
            needed, available = map(int, re.findall(r"(\d+) MiB", error["message"]))
            return error["code"] == "too_large" and needed >= available == 2 * memory >> 20

        memory = members(cluster)[cluster.urls[0]]["memory"]
        assert is_refused()
        calm = cluster.evaluate(fit, POINT, precision="double")
        seqs = [cluster.submit(fit, POINT, precision="double", nodes=3) for _ in range(2)]
        cluster.kill(2)
        for seq in seqs:
            assert abs(cluster.result(fit, seq, seconds=180)["loglik"] / calm["loglik"] - 1) < 1e-8
        assert is_refused()


def test_an_evaluation_under_which_the_cluster_dies_again_and_again_is_refused(tmp_path):
    with Cluster(1, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(sites(8000)))
        seq = cluster.submit(fit, POINT, **SLOW)
        for _ in range(8):
            wait_until(lambda: cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}").get("gang"), "a gang")
            cluster.kill(0)
            cluster.restart(0)
        error = cluster.result(fit, seq)["error"]
        assert (error["code"], error["retryable"]) == ("unavailable", True) and "again and again" in error["message"]
