"""An evaluation outlives any number of its nodes, and its answer keeps the bits that it has without a fault."""

import pytest
from cluster import Cluster, cholla, members, wait_until
from samples import POINT, SLOW, sites


class Scene:
    """One evaluation at a time, watched through a voter. The `others` can all die without costing the quorum."""

    def __init__(self, cluster, csv):
        def voters():
            status = cluster.request("GET", "/v1/status?usage=false")
            votes = [cluster.urls.index(node["url"]) for node in status["nodes"] if node["id"] in status["voters"]]
            return len(votes) == 5 and votes

        self.cluster, self.voters = cluster, wait_until(voters, "five voters")
        self.door = self.voters[0]
        self.others = [node for node in range(len(cluster.urls)) if node not in self.voters]
        self.dataset = cluster.upload(csv, self.door)

    def submit(self, **fields):
        self.fit = self.cluster.new_fit(self.dataset, self.door)
        self.cluster.submit(self.fit, POINT, self.door, **fields)

    def shown(self):
        return self.cluster.request("GET", f"/v1/fits/{self.fit}/evaluations/0", node=self.door)

    def gang(self):
        return [self.cluster.urls.index(url) for url in self.shown().get("gang", [])]

    def answer(self):
        answer = self.cluster.result(self.fit, 0, self.door)
        assert answer["state"] == "saved", answer
        return answer


def bits(answer):
    return [answer["loglik"], answer["error_bound"], answer.get("gradient"), answer["report"]["checksum"]]


@pytest.mark.parametrize("fields", [{"method": "cholesky"}, {"method": "multiscale", "gradient": True}], ids=str)
def test_two_nodes_die_at_once_and_two_more_during_the_repair(tmp_path, fields):
    with Cluster(9, tmp_path) as cluster:
        scene = Scene(cluster, sites(9000))
        scene.submit(nodes=9, **fields)
        calm = scene.answer()
        *first, third, last = scene.others
        # While the last is paused the run cannot end, however quick it is.
        cluster.pause(last)
        scene.submit(nodes=9, **fields)
        gang = set(wait_until(scene.gang, "a gang"))
        for victims in (first, [third], [last]):
            for victim in victims:
                cluster.kill(victim)
            wait_until(lambda victims=victims: not set(victims) & set(scene.gang()), "their work to move")
        harmed = scene.answer()
        assert bits(harmed) == bits(calm)
        assert harmed["report"]["attempts"] == 1
        assert 2 <= harmed["report"]["nodes_lost"] <= len(gang & set(scene.others))


def test_the_first_two_orderers_of_a_stored_dataset_die(tmp_path):
    cholla("simulate", "--sites", 80_000, "--seed", 3, "--output", tmp_path / "data.csv")
    with Cluster(5, tmp_path / "cluster") as cluster:
        scene = Scene(cluster, (tmp_path / "data.csv").read_bytes())
        scene.submit(nodes=5)
        wait_until(lambda: scene.shown().get("progress"), "some progress", 300)
        # Where all vote, the orderer has the highest address, and the next is opposite it in their ring. That is also
        # the home of some shards, so those have no copy left.
        by_address = sorted(members(cluster).values(), key=lambda node: int(node["address"].split(":")[1]))
        scene.door, _, second, _, first = (cluster.urls.index(node["url"]) for node in by_address)
        assert "ordered a dataset" in (cluster.directory / f"node-{first}.log").read_text()
        for orderer in (first, second):
            cluster.kill(orderer)
        harmed = scene.answer()
        scene.submit(nodes=3)
        assert bits(harmed) == bits(scene.answer())
        assert (harmed["report"]["attempts"], harmed["report"]["nodes_lost"]) == (1, 2)


def test_a_silent_node_loses_its_work_and_stays_a_member(tmp_path):
    with Cluster(6, tmp_path, flags=["--", "--failure-timeout=16"]) as cluster:
        scene = Scene(cluster, sites(4000))
        [victim] = scene.others
        identity = members(cluster)[cluster.urls[victim]]["id"]
        scene.submit(nodes=6, **SLOW)
        wait_until(lambda: victim in scene.gang(), "a gang")
        cluster.pause(victim)
        wait_until(lambda: victim not in scene.gang(), "its work to move")
        rest = scene.gang()
        cluster.resume(victim)
        harmed = scene.answer()
        assert rest and harmed["report"]["nodes_lost"] == 0
        assert members(cluster)[cluster.urls[victim]]["id"] == identity
        scene.submit(nodes=6, **SLOW)
        assert bits(harmed) == bits(scene.answer())
