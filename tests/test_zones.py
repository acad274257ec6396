"""No rack holds every copy, whether or not the cluster was told which nodes share one."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import Cluster, Refused, cholla, copies, history, printed, refusal, wait_until
from samples import point, sites


def patiently(call, *arguments, **keywords):
    def answer():
        try:
            return call(*arguments, **keywords)
        except Refused as refused:
            assert refused.retryable, refused

    return wait_until(answer, "an answer")


def status(cluster, node=0):
    return patiently(cluster.request, "GET", "/v1/status?usage=false", node=node)


def by_address(cluster):
    return sorted(range(len(cluster.urls)), key=cluster.urls.__getitem__)


def voters(cluster, node=0):
    return {cluster.urls.index(it["url"]) for it in status(cluster, node)["nodes"] if it["role"] != "other"}


def can_lose(cluster, node=0):
    return status(cluster, node)["can_lose"]


def destroy(cluster, nodes):
    """Returns a survivor."""
    for harm in cluster.pause, cluster.kill:
        for node in nodes:
            harm(node)
    for node in nodes:
        shutil.rmtree(cluster.nodes[node]["data"], ignore_errors=True)
    return next(node for node in range(len(cluster.urls)) if node not in nodes)


def save_results(cluster):
    fit = cluster.new_fit(cluster.upload(sites(50)))
    assert all(cluster.evaluate(fit, point(step))["state"] == "saved" for step in range(3))
    return fit, history(cluster, fit)


def upload_many(cluster, count):
    files = [sites(5, seed) for seed in range(count)]
    with ThreadPoolExecutor(4) as pool:
        return dict(zip(pool.map(cluster.upload, files), files, strict=True))


def assert_readable(cluster, datasets, node):
    for dataset, file in datasets.items():
        assert patiently(cluster.request, "GET", f"/v1/datasets/{dataset}/content", node=node) == file.decode()


def in_zone(cluster, zone):
    return [index for index, node in enumerate(cluster.nodes) if node["zone"] == zone]


def test_reboots_do_not_gather_the_voters_on_the_lowest_addresses(tmp_path):
    with Cluster(13, tmp_path) as cluster:
        fit, saved = save_results(cluster)
        lowest = by_address(cluster)[:5]
        for voter in sorted(voters(cluster) - set(lowest))[:3]:
            cluster.kill(voter)
            wait_until(lambda: len(voters(cluster, lowest[0]) - {voter}) == 5, "another voter")  # noqa: B023
            cluster.restart(voter)
        # Without this field the test goes on, so that an earlier release fails for what it loses.
        wait_until(lambda: not status(cluster).get("can_lose", {}).get("voters_are_moving"), "the voters to rest")
        assert patiently(history, cluster, fit, destroy(cluster, lowest)) == saved


def test_no_dataset_is_lost_with_four_neighbours_of_ten(tmp_path):
    """Placed at random, one dataset in thirty would be."""
    with Cluster(10, tmp_path) as cluster:
        datasets, order, voting = upload_many(cluster, 300), by_address(cluster), voters(cluster)
        rack = min((order[first : first + 4] for first in range(7)), key=lambda run: len(voting.intersection(run)))
        assert_readable(cluster, datasets, destroy(cluster, rack))


def test_the_cluster_serves_while_the_rack_of_its_first_voters_is_down(tmp_path):
    with Cluster(8, tmp_path) as cluster:
        fit, saved = save_results(cluster)
        for node in range(3):
            cluster.kill(node)
        assert patiently(history, cluster, fit, 3) == saved
        seq = patiently(cluster.submit, fit, point(3), 3, key="after", nodes=1)
        assert patiently(cluster.result, fit, seq, 3)["state"] == "saved"


def test_the_leaders_zone_is_destroyed_and_then_replaced(tmp_path):
    with Cluster(7, tmp_path, flags=["--zones", 3]) as cluster:
        assert [node["zone"] for node in cluster.nodes] == [f"zone-{node % 3}" for node in range(7)]
        (fit, saved), datasets = save_results(cluster), upload_many(cluster, 20)
        wait_until(lambda: can_lose(cluster)["nodes"] == 2, "the third copies")
        said = cholla("status", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token}).stdout
        assert "can lose any 2 nodes" in said and "or any 1 zone." in said and "zone-2" in said

        rack = in_zone(cluster, next(it["zone"] for it in status(cluster)["nodes"] if it["role"] == "leader"))
        survivor = destroy(cluster, rack)
        assert patiently(history, cluster, fit, survivor) == saved
        # One of the two zones that are left has most of the voters, and the cluster says so and goes on.
        wait_until(lambda: len(status(cluster, survivor)["nodes"]) == 7 - len(rack), "the eviction")
        assert (left := can_lose(cluster, survivor))["zones"] == 0 and left["vital_zones"]
        datasets[patiently(cluster.upload, sites(9), survivor)] = sites(9)

        for node in rack:
            cluster.restart(node)
        wait_until(lambda: can_lose(cluster)["zones"] == 1, "the new machines to take their part")
        destroy(cluster, in_zone(cluster, cluster.nodes[survivor]["zone"]))
        assert patiently(history, cluster, fit, rack[0]) == saved
        assert_readable(cluster, datasets, rack[0])


def test_an_upload_that_only_one_zone_of_three_can_store_is_not_acknowledged(tmp_path):
    with Cluster(4, tmp_path, flags=["--zones", 3]) as cluster:
        # A file in the place of the folder keeps even root from saving there.
        folders = [Path(cluster.nodes[node]["data"], "datasets") for node in (1, 2)]
        for folder in folders:
            with contextlib.suppress(FileNotFoundError):
                folder.rmdir()
            folder.touch()
        refused = refusal(cluster.upload, sites(20))
        assert refused.retryable and "1 of the 2 zones" in refused.message
        folders[1].unlink()
        cluster.upload(sites(20))
        assert copies(cluster)[2]


def test_one_host_is_one_zone(cluster):
    assert {node["zone"] for node in cluster.nodes} == {"127.0.0.1"}
    wait_until(lambda: can_lose(cluster)["nodes"] == 1, "every voter")
    said = printed("status", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})["can_lose"]
    assert (said["zones"], said["vital_zones"]) == (0, ["127.0.0.1"])


@pytest.mark.parametrize(
    "words, complaint",
    [(["up", "--nodes=2", "--zones=3", "--dir"], "3 zones need 3 nodes"), (["node", "--zone=", "--data"], "letters")],
)
def test_bad_zones_are_refused(words, complaint, tmp_path):
    done = cholla(*words, tmp_path / "new")
    assert done.returncode != 0 and complaint in done.stderr and not (tmp_path / "new").exists()
