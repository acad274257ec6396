"""A node that falls silent, whatever its role, is the only one lost, and changes no answer. What it costs is not asserted."""

import pytest
from cluster import Cluster, copies, members, wait_until
from samples import POINT, sites

NODES = 6


def node_in_role(cluster, role):
    status = cluster.request("GET", "/v1/status")
    ids = [members(cluster)[url]["id"] for url in cluster.urls]
    plays = {
        "leader": lambda node: ids[node] == status["leader"],
        "voter": lambda node: ids[node] in status["voters"] and ids[node] != status["leader"],
        "member": lambda node: ids[node] not in status["voters"],
        "holder": lambda node: copies(cluster)[node] and ids[node] != status["leader"],
    }[role]
    return next(filter(plays, range(NODES)))


@pytest.mark.parametrize("role", ["leader", "voter", "member", "holder"])
def test_a_silent_node_is_the_only_one_lost(tmp_path, role):
    with Cluster(NODES, tmp_path) as cluster:
        wait_until(lambda: cluster.request("GET", "/v1/ready")["voters"] == 5, "five voters")
        fit = cluster.new_fit(cluster.upload(sites(3000)))
        silent = node_in_role(cluster, role)
        contact = (silent + 1) % NODES
        others = {member["id"] for url, member in members(cluster).items() if url != cluster.urls[silent]}
        fields = {"method": "multiscale", "nodes": NODES}
        # Without a leader nothing is accepted, so that one falls silent just after; the others before the data spread.
        if role != "leader":
            cluster.pause(silent)
        try:
            seq = cluster.submit(fit, POINT, contact, **fields)
            cluster.pause(silent)
            harmed = cluster.result(fit, seq, contact)
            wait_until(lambda: {member["id"] for member in members(cluster, contact).values()} == others, "one eviction")
        finally:
            cluster.resume(silent)
        assert harmed["state"] == "saved" and harmed["report"]["nodes_lost"] <= 1

        wait_until(lambda: len(members(cluster, contact)) == NODES, "its return")
        twin = cluster.evaluate(fit, POINT, contact, **fields)
        assert harmed["report"]["checksum"] == twin["report"]["checksum"]
        assert harmed["loglik"] == pytest.approx(twin["loglik"], rel=1e-12)
