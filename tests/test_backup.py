"""A backup of a cluster at work, and new clusters begun from it."""

import shutil

import pytest
from cluster import Cluster, cholla, copies, history, members, printed, refusal, wait_until
from old_folders import FixedCluster
from samples import POINT, SLOW, point, sites

# Long answers, of which eight are enough to make the ledger move results to pages.
ONE_PLACE = {"x": [0.5] * 4096, "y": [0.5] * 4096}


@pytest.fixture(scope="module")
def backed_up(tmp_path_factory):
    """A backup of seven nodes, which are gone afterwards, and what they had acknowledged before it."""
    folder = tmp_path_factory.mktemp("backup")
    with Cluster(7, folder / "cluster") as cluster:
        ann, bob = (cluster.request("POST", "/v1/tokens", {"name": name}) for name in ("ann", "bob"))
        cluster.request("DELETE", f"/v1/tokens/{bob['id']}")
        fits = [cluster.new_fit(cluster.upload(sites(50, seed))) for seed in range(6)]
        for step in range(10):
            cluster.evaluate(fits[0], point(step), predict=ONE_PLACE)
        for fit in fits:
            cluster.evaluate(fit, POINT)
        cluster.request("DELETE", f"/v1/datasets/{cluster.upload(sites(20))}")
        own = cluster.request("POST", "/v1/datasets", sites(30), token=ann["token"])["id"]
        histories = {fit: history(cluster, fit) for fit in fits}
        busy = cluster.new_fit(cluster.upload(sites(1200)))
        for step in range(8):
            cluster.submit(busy, point(step), **SLOW)

        bystander = next(url for url, member in members(cluster).items() if member["role"] == "other")
        backup = ["backup", folder / "backup", "--server", bystander]
        assert "only an operator" in cholla(*backup, env={"CHOLLA_TOKEN": ann["token"]}).stderr
        assert printed(*backup, env={"CHOLLA_TOKEN": cluster.token}) == {"fits": 7, "files": 8}
        assert "not an empty folder" in cholla(*backup, env={"CHOLLA_TOKEN": cluster.token}).stderr
        assert not list(cluster.directory.glob("node-*/backup*")) + list(cluster.directory.glob("node-*/.tmp*"))
    shutil.rmtree(folder / "cluster")
    assert [path.name for path in folder.iterdir()] == ["backup"]
    return {"backup": folder / "backup", "histories": histories, "busy": busy, "own": own, "ann": ann, "bob": bob}


def assert_has_everything(cluster, backed_up):
    for fit, before in backed_up["histories"].items():
        assert history(cluster, fit)[: len(before)] == before
        assert cluster.evaluate(fit, POINT)["loglik"] == pytest.approx(before[-1]["loglik"], rel=2e-8)
    cluster.result(backed_up["busy"], 7)
    assert [it["state"] for it in history(cluster, backed_up["busy"])] == ["saved"] * 8
    assert refusal(cluster.request, "GET", "/v1/datasets", token=backed_up["ann"]["token"]).status == 401
    ann = cluster.request("POST", "/v1/tokens", {"name": "ann", "inherit": True})
    datasets = cluster.request("GET", "/v1/datasets", token=ann["token"])["datasets"]
    assert [dataset["id"] for dataset in datasets] == [backed_up["own"]]
    assert refusal(cluster.request, "GET", "/v1/datasets", token=backed_up["bob"]["token"]).status == 401


def test_a_restored_cluster_has_everything_and_outlives_its_first_node(backed_up, tmp_path):
    printed("restore", backed_up["backup"], "--dir", tmp_path, "--nodes", 3)
    with Cluster(3, tmp_path) as cluster:
        assert_has_everything(cluster, backed_up)
        wait_until(lambda: list(map(len, copies(cluster))) == [8] * 3, "three copies of each dataset")
        wait_until(lambda: all(member["role"] != "other" for member in members(cluster).values()), "three voters")
        cluster.await_ready(1), cluster.await_ready(2)
        cluster.kill(0)
        cluster.urls.pop(0)
        wait_until(lambda: len(members(cluster)) == 2, "the loss to be noticed")
        assert_has_everything(cluster, backed_up)


def test_one_node_at_another_address_is_enough(backed_up, tmp_path):
    restore = ["restore", backed_up["backup"], "--data", tmp_path / "node-0", "--token-file", tmp_path / "new-token"]
    printed(*restore)
    assert "already holds a ledger" in cholla(*restore).stderr
    with FixedCluster(1, tmp_path) as cluster:
        cluster.token = (tmp_path / "new-token").replace(tmp_path / "token").read_text().strip()
        cluster.start_all()
        assert_has_everything(cluster, backed_up)


@pytest.mark.parametrize("victim, complaint", [("ledger.redb", "damaged"), ("datasets/*", "is missing or damaged")])
def test_a_damaged_backup_is_refused(backed_up, tmp_path, victim, complaint):
    backup = shutil.copytree(backed_up["backup"], tmp_path / "backup")
    file = next(backup.glob(victim))
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    done = cholla("restore", backup, "--dir", tmp_path / "new")
    assert done.returncode == 1 and complaint in done.stderr
    assert not (tmp_path / "new/node-0/ledger.redb").exists()
