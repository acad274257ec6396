"""Finite differences over plain HTTP. Answers at very near points are in line, and each is within its bound."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import reference
from cluster import Cluster, members, refusal

POINT = {"variance": 800.0, "range": 0.13, "smoothness": 0.5, "nugget": 1e-6}
RNG = np.random.default_rng(0)
SITES = RNG.random((1500, 2))
CORRELATION = np.exp(-reference.distances(SITES, SITES, False) / 0.1)
VALUES = 30 * np.linalg.cholesky(CORRELATION) @ RNG.standard_normal(len(SITES))
CSV = "x,y,value\n" + "".join(f"{x!r},{y!r},{value!r}\n" for x, y, value in np.c_[SITES, VALUES].tolist())
NAMES = ("range", "smoothness", "nugget")


def stepped(name, step):
    return POINT | {name: POINT[name] + step}


def exact(point):
    return reference.loglik(SITES, False, VALUES, point)


def bits(answers):
    return [(it["loglik"], it["logdet"], it["error_bound"], it["report"].get("smoothed_from")) for it in answers]


PATH = [POINT, *(stepped(name, sign * 1e-8) for name in NAMES for sign in (1, -1))]


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with Cluster(1, tmp_path_factory.mktemp("differences"), threads=2) as cluster:
        yield cluster, cluster.upload(CSV)


def test_short_steps_give_the_slope_and_keep_the_promise(running):
    cluster, dataset = running
    fit = cluster.new_fit(dataset)
    answers = [cluster.evaluate(fit, point) for point in PATH]
    for point, answer in zip(PATH, answers, strict=True):
        assert abs(answer["loglik"] / exact(point) - 1) <= answer["error_bound"] <= 1e-8
        terms = len(SITES) * np.log(2 * np.pi) + answer["logdet"] + answer["quadratic"]
        assert -2 * answer["loglik"] == pytest.approx(terms, rel=1e-14)
        assert "gradient" not in answer
    for name, ahead, behind in zip(NAMES, answers[1::2], answers[2::2], strict=True):
        slope = (exact(stepped(name, 1e-6)) - exact(stepped(name, -1e-6))) / 2e-6
        for high, low, step in ((ahead, answers[0], 1e-8), (ahead, behind, 2e-8)):
            assert (high["loglik"] - low["loglik"]) / step == pytest.approx(slope, rel=1e-4, abs=1e-3), name
    assert [cluster.evaluate(fit, point)["loglik"] for point in PATH[::-2]] == [it["loglik"] for it in answers[::-2]]


def test_a_point_whose_neighbour_is_cancelled_or_has_other_options_is_answered_by_itself(running):
    cluster, dataset = running
    fit = cluster.new_fit(dataset)
    seqs = [cluster.submit(fit, point) for point in PATH]
    cluster.request("POST", f"/v1/fits/{fit}/evaluations/{seqs[1]}/cancel")
    assert cluster.result(fit, seqs[-1])["loglik"] == pytest.approx(exact(PATH[-1]), rel=1e-8)
    assert "smoothed_from" not in cluster.evaluate(fit, PATH[2], mean={"intercept": True})["report"]


def test_a_near_point_that_is_sent_again_takes_effect_once(running):
    cluster, dataset = running
    fit = cluster.new_fit(dataset)
    cluster.submit(fit, POINT)
    assert [cluster.submit(fit, PATH[1], key="near") for _ in range(2)] == [1, 1]
    assert cluster.result(fit, 1)["report"]["smoothed_from"] == 0
    assert refusal(cluster.submit, fit, PATH[2], key="near").status == 409


def test_tries_of_a_near_point_that_race_take_effect_once(running):
    """A try that comes late may choose other neighbours than the first did."""
    cluster, _ = running
    fit = cluster.new_fit(cluster.upload("".join(CSV.splitlines(keepends=True)[:41])))
    with ThreadPoolExecutor(8) as pool:
        for seq in range(40):
            point = stepped("range", 0.01 * (seq // 2) + 1e-8 * (seq % 2))
            assert set(pool.map(cluster.submit, [fit] * 8, [point] * 8, [0] * 8, [f"race-{seq}"] * 8)) == {seq}


def test_a_near_point_finds_its_neighbour_after_earlier_ones_went_to_the_disk(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(CSV))
        cluster.evaluate(fit, stepped("range", 0.1))
        # The ledger moves all results to the disk once it has a megabyte of them.
        other = cluster.new_fit(cluster.upload("".join(CSV.splitlines(keepends=True)[:21])))
        for _ in range(10):
            cluster.evaluate(other, POINT, predict={"x": [0.5] * 4096, "y": [0.5] * 4096})
        # Each goes to another node, which must learn from the ledger what came before.
        answers = [cluster.evaluate(fit, point, nth % 3) for nth, point in enumerate(PATH[:4])]
        assert [it["report"].get("smoothed_from") for it in answers] == [None, 1, 1, 1]


@pytest.mark.parametrize("step, bases", [(1e-6, [None] * 3), (1e-9, [3] * 3)])
def test_the_points_of_a_fine_scan_do_not_wait_for_each_other(running, step, bases):
    cluster, dataset = running
    fit = cluster.new_fit(dataset)
    seqs = [cluster.submit(fit, stepped("range", nth * step)) for nth in range(8)]
    assert [cluster.result(fit, seq)["report"].get("smoothed_from") for seq in seqs[5:]] == bases


def test_a_batch_has_the_same_bits_as_a_loop_though_the_leader_is_lost(tmp_path):
    with Cluster(3, tmp_path) as cluster:
        dataset = cluster.upload(CSV)
        calm, harmed = cluster.new_fit(dataset), cluster.new_fit(dataset)
        answers = [cluster.evaluate(calm, point, nodes=1) for point in PATH]
        assert [it["report"].get("smoothed_from") for it in answers] == [None] + [0] * 6
        leader = next(cluster.urls.index(url) for url, it in members(cluster).items() if it["role"] == "leader")
        other = (leader + 1) % 3
        seqs = [cluster.submit(harmed, point, other, nodes=1) for point in PATH[:4]]
        cluster.kill(leader)
        cluster.await_ready(other)
        seqs += [cluster.submit(harmed, point, other, nodes=1) for point in PATH[4:]]
        assert bits(cluster.result(harmed, seq, other) for seq in seqs) == bits(answers)


def test_a_near_point_is_answered_where_its_gradient_would_be_refused(running):
    cluster, _ = running
    # Double-double has no gradient beyond 2,000 rows. Repeats get there with a small matrix.
    header, *rows = CSV.splitlines(keepends=True)
    fit = cluster.new_fit(cluster.upload(header + "".join(rows[:300] * 7)))
    for smoothness in (3, 5):
        point = POINT | {"smoothness": smoothness, "range": 0.3, "nugget": 1e-9}
        assert cluster.evaluate(fit, point, gradient=True)["state"] == "failed"
        base, near = (cluster.evaluate(fit, point | {"range": 0.3 + step}) for step in (0, 1e-8))
        assert near["loglik"] == pytest.approx(base["loglik"], rel=1e-5)


def test_differences_of_gradients_give_the_information(running):
    cluster, dataset = running
    fit = cluster.new_fit(dataset)
    base, near = (cluster.evaluate(fit, point, gradient=True) for point in PATH[:2])
    for name, information in base["information"]["range"].items():
        assert (base["gradient"][name] - near["gradient"][name]) / 1e-8 == pytest.approx(information, rel=1e-3)
