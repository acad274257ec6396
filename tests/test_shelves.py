"""Nodes keep a long fit's precedents only to save time: a loss changes no bit, and the memory comes back."""

import numpy as np
import pytest
from cluster import Cluster, metric, wait_until
from fit_losses import are_twins
from ring_models import RingModel

TRUTH = {"variance": 1.0, "range": 0.1, "smoothness": 0.6, "nugget": 0.1}
ROWS, WIDTH = 100_000, 4
# The first precedent is set before this point.
SETTLED = 26
# Far less than any series takes, and more than all else that nodes keep.
SHEET_BYTES = 4_000 * ROWS


class Walk:
    def __init__(self, cluster):
        self.cluster, self.case = cluster, RingModel(ROWS, TRUTH, {}, 1, seed=1)
        self.dataset, self.living = cluster.upload(self.case.csv(0)), set(range(len(cluster.urls)))
        steps = np.exp(0.01 * np.random.default_rng(1).normal(size=(SETTLED + 6, len(TRUTH))))
        self.points = [dict(zip(TRUTH, list(TRUTH.values()) * step, strict=True)) for step in steps]

    def begin(self):
        self.fit, self.answers, self.gang = self.cluster.new_fit(self.dataset), [], []

    def step(self, meanwhile=lambda: None):
        seq = self.cluster.submit(self.fit, self.points[len(self.answers)], nodes=WIDTH)
        shown = f"/v1/fits/{self.fit}/evaluations/{seq}"

        def has_begun():
            answer = self.cluster.request("GET", shown)
            self.gang = [self.cluster.urls.index(url) for url in answer.get("gang", [])] or self.gang
            return answer.get("progress", 0) > 0 or answer["state"] not in ("queued", "running")

        wait_until(has_begun, "a gang", 600)
        meanwhile()
        self.answers.append(self.cluster.result(self.fit, seq))
        return self.answers[-1]

    def kill_a_member(self):
        self.victim = max(set(self.gang) & self.living)
        self.cluster.kill(self.victim)
        self.living.remove(self.victim)

    def cached(self):
        return sum(metric(self.cluster, "cached_bytes", node) for node in self.living)

    def assert_right(self, answer):
        error = abs(answer["loglik"] / self.case.loglik(**answer["parameters"]) - 1)
        assert error <= min(answer["error_bound"] + 1e-12, 1e-8)


@pytest.fixture
def walk(tmp_path):
    with Cluster(WIDTH + 1, tmp_path, flags=["--memory", "3GiB"]) as cluster:
        yield Walk(cluster)


@pytest.mark.own_job
def test_a_loss_changes_no_bit_of_served_points_and_an_ended_fit_frees_its_sheets(walk):
    walk.begin()
    twins = [walk.step() for _ in walk.points]
    held = walk.cached()
    walk.cluster.request("POST", f"/v1/fits/{walk.fit}/cancel")
    wait_until(lambda: walk.cached() < held - SHEET_BYTES, "the sheets to be freed", 90)

    walk.begin()
    for _ in range(SETTLED):
        walk.step()
    walk.step(meanwhile=walk.kill_a_member)
    walk.step()
    walk.cluster.restart(walk.victim)
    walk.living.add(walk.victim)
    walk.kill_a_member()
    while len(walk.answers) < len(twins):
        walk.step()
    assert [are_twins(*pair) for pair in zip(walk.answers, twins, strict=True)] == [True] * len(twins)
    walk.assert_right(twins[-1])


@pytest.mark.own_job
def test_a_fit_whose_gang_has_lost_all_its_sheets_goes_on_without_them(walk):
    walk.begin()
    for _ in range(SETTLED):
        walk.step()
    held = walk.cached()
    for act in (walk.cluster.kill, walk.cluster.start, walk.cluster.await_ready):
        for node in walk.living:
            act(node)
    first, second = walk.step(), walk.step()
    assert [it["report"]["attempts"] for it in (first, second)] == [2, 1]
    assert walk.cached() < held - SHEET_BYTES
    walk.assert_right(first)
