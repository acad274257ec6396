"""The last release's own program is upgraded node by node, with a fault at each step. Nothing saved changes."""

import contextlib
import itertools
import os
import shutil
import signal
import time

import psutil
import pytest
from builds import earlier_release
from cluster import BINARY, Cluster, Refused, members, wait_until
from runner.jobs import EARLIER
from samples import point, sites

PATIENCE = 300


def retried(call):
    """As a client does, while the cluster says that it may."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            return call()
        except (OSError, Refused) as error:
            if time.monotonic() > deadline or not getattr(error, "retryable", True):
                raise
            time.sleep(0.2)


class Rollout:
    """A cluster amid its upgrade, and all that it has acknowledged."""

    def __init__(self, cluster):
        self.cluster, self.nodes = cluster, range(len(cluster.nodes))
        self.numbers, self.tables, self.submitted, self.answers = itertools.count(), {}, [], {}

    def ask(self, method, path, body=None, node=0):
        key = f"key-{next(self.numbers)}" if method == "POST" else None
        return retried(lambda: self.cluster.request(method, path, body, node, key))

    def submit(self, node):
        """Leaves an evaluation under way, on a new table."""
        number = next(self.numbers)
        table = sites(600, number)
        dataset = self.ask("POST", "/v1/datasets", table, node)["id"]
        assert self.tables.setdefault(dataset, table) == table, "an id came twice"
        fit = self.ask("POST", "/v1/fits", {"dataset": dataset}, node)["id"]
        seq = self.ask("POST", f"/v1/fits/{fit}/evaluations", {"parameters": point(1)}, node)["seq"]
        self.submitted.append((fit, seq))

    def audit(self, node):
        for dataset, table in self.tables.items():
            assert self.ask("GET", f"/v1/datasets/{dataset}/content", node=node) == table.decode()
        for place in self.submitted:
            ended = retried(lambda place=place: self.cluster.result(*place, node))
            assert ended["state"] == "saved", ended
            assert self.answers.setdefault(place, ended["loglik"]) == ended["loglik"]

    def stop(self, nodes, sent=signal.SIGKILL):
        for node in nodes:
            os.kill(self.cluster.nodes[node]["pid"], sent)
        wait_until(lambda: not any(map(self.is_running, nodes)), "their exit", PATIENCE)

    def is_running(self, node):
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.cluster.nodes[node]["pid"])
            return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1

    def start(self, nodes):
        for node in nodes:
            self.cluster.start(node)
        for node in self.nodes:
            self.ask("GET", "/v1/ready", node=node)

    def leader(self):
        found = retried(lambda: members(self.cluster))
        return next((self.cluster.urls.index(url) for url, it in found.items() if it["role"] == "leader"), 0)


def kill_the_leader(rollout, _node):
    leader = [rollout.leader()]
    rollout.stop(leader)
    rollout.start(leader)


def kill_all(rollout, _node):
    rollout.stop(rollout.nodes)
    rollout.start(rollout.nodes)


def restart_the_last(rollout, _node):
    """Until the last step it runs the earlier release."""
    rollout.stop(rollout.nodes[-1:])
    rollout.start(rollout.nodes[-1:])


def pause_the_leader(rollout, _node):
    leader = rollout.leader()
    rollout.cluster.pause(leader)
    try:
        rollout.submit((leader + 1) % len(rollout.nodes))
    finally:
        rollout.cluster.resume(leader)
    rollout.start([])


def wipe_the_upgraded(rollout, node):
    rollout.stop([node])
    shutil.rmtree(rollout.cluster.nodes[node]["data"])
    rollout.start([node])


@pytest.mark.own_job
@pytest.mark.earlier_release
@pytest.mark.parametrize(
    ("sent", "faults"),
    [
        (signal.SIGINT, [kill_all, restart_the_last, kill_the_leader]),
        (signal.SIGKILL, [pause_the_leader, kill_all, wipe_the_upgraded]),
        (signal.SIGTERM, [kill_the_leader, wipe_the_upgraded, pause_the_leader, restart_the_last, kill_all]),
    ],
    ids=["stopped", "killed", "leaving"],
)
def test_the_last_release_is_upgraded_with_a_fault_at_each_step(tmp_path, sent, faults):
    cluster = Cluster(len(faults), tmp_path)
    cluster.command[0] = earlier_release(EARLIER) or pytest.skip(f"run scripts/build-release {EARLIER}")
    with cluster:
        rollout = Rollout(cluster)
        for node, fault in enumerate(faults):
            rollout.submit(node)
            rollout.stop([node], sent)
            cluster.nodes[node]["command"][0] = BINARY
            rollout.start([node])
            rollout.submit(node)
            rollout.submit(rollout.nodes[-1])
            fault(rollout, node)
            rollout.audit(node)
            rollout.audit(rollout.nodes[-1])
        wait_until(lambda: len({it["build"] for it in retried(lambda: members(cluster)).values()}) == 1, "one build")
        kill_all(rollout, None)
        rollout.submit(0)
        for node in rollout.nodes:
            rollout.audit(node)
