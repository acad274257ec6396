"""A fit's evaluations learn from the earlier ones. Each answer is still within its bound, and the same points give the same bits."""

import cases
import full_size
import numpy as np
from cluster import Cluster, wait_until
from exact.fourier import Factor, RingSolution
from test_accuracy import Outcome, judge

SITES = 21_000
START = full_size.MEDIUM | {"nugget": 0.2}
PATH = [START | {"range": 0.1 * 1.05**step, "variance": 1.04**step} for step in range(4)]
FAR_AWAY = START | {"range": 0.01, "nugget": 2.0}


def bits(answer):
    return answer["loglik"], answer["report"]["checksum"]


class Rings:
    """Sites on which the exact answer is known at any point."""

    def __init__(self):
        rng = np.random.default_rng(1)
        self.rings, _ = full_size.disc(SITES, rng)
        self.values = Factor(self.rings, START).draw(rng)

    def case(self, point):
        solution = RingSolution(Factor(self.rings, point), self.values)
        return cases.Case("rings", ("x", "y"), self.rings.coordinates, self.values, point, solution=solution)

    def judge(self, points, answers):
        judge([Outcome(case, answer, case.exact) for case, answer in zip(map(self.case, points), answers)], "multiscale")


def test_a_path_is_right_at_every_point_and_has_the_same_bits_after_a_loss(tmp_path):
    rings = Rings()
    with Cluster(4, tmp_path) as cluster:
        dataset = cluster.upload(rings.case(START).csv())
        fit, points = cluster.new_fit(dataset), [*PATH, PATH[-1], FAR_AWAY]
        calm = [cluster.evaluate(fit, point, nodes=2) for point in points]
        rings.judge(points, calm)
        assert [answer["report"]["learned_from"] for answer in calm] == [None, 0, 1, 2, 3, None]
        assert [answer["report"]["predictors_from"] for answer in calm] == [None, 0, 0, 0, 0, None]
        assert bits(calm[4]) == bits(calm[3])

        twin = cluster.new_fit(dataset)
        harmed = [cluster.evaluate(twin, point, nodes=3) for point in PATH[:-1]]
        seq = cluster.submit(twin, PATH[-1], nodes=4)
        wait_until(lambda: cluster.request("GET", f"/v1/fits/{twin}/evaluations/{seq}")["state"] != "queued", "its start")
        cluster.kill(3)
        harmed.append(cluster.result(twin, seq))
        assert list(map(bits, harmed)) == list(map(bits, calm[: len(PATH)]))


def test_a_fit_whose_predictors_are_lost_chooses_them_again(tmp_path):
    rings = Rings()
    with Cluster(1, tmp_path, threads=2) as cluster:
        fit = cluster.new_fit(cluster.upload(rings.case(START).csv()))
        answers = [cluster.evaluate(fit, point) for point in PATH[:2]]
        cluster.kill(0)
        cluster.restart(0)
        answers += [cluster.evaluate(fit, point) for point in PATH[2:]]
        rings.judge(PATH, answers)
        assert [answer["report"]["predictors_from"] for answer in answers] == [None, 0, None, 2]


def test_a_wide_gang_keeps_its_predictors_in_pieces_that_serve_any_gang_and_outlive_two_nodes(tmp_path):
    rings = Rings()
    with Cluster(17, tmp_path) as cluster:
        dataset = cluster.upload(rings.case(START).csv())
        fit, twin = cluster.new_fit(dataset), cluster.new_fit(dataset)
        whole = [cluster.evaluate(fit, point, nodes=2) for point in PATH]
        in_pieces = [cluster.evaluate(twin, point, nodes=nodes) for point, nodes in zip(PATH, [17, 3])]
        seq = cluster.submit(twin, PATH[2], nodes=17)
        wait_until(lambda: cluster.request("GET", f"/v1/fits/{twin}/evaluations/{seq}")["state"] != "queued", "its start")
        cluster.kill(8)
        cluster.kill(9)
        in_pieces += [cluster.result(twin, seq), cluster.evaluate(twin, PATH[3], nodes=11)]
        assert [answer["report"]["predictors_from"] for answer in in_pieces] == [None, 0, 0, 0]
        assert list(map(bits, in_pieces)) == list(map(bits, whole))


def test_a_fit_that_has_lost_a_piece_of_its_predictors_chooses_them_all_again(tmp_path):
    rings = Rings()
    with Cluster(16, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(rings.case(START).csv()))
        answers = [cluster.evaluate(fit, point, nodes=16) for point in PATH[:2]]
        # The one node that is left has the labels of all the pieces, but only a few of those.
        for node in range(1, 16):
            cluster.kill(node)
            cluster.restart(node)
        answers += [cluster.evaluate(fit, point, nodes=16) for point in PATH[2:]]
        rings.judge(PATH, answers)
        assert [answer["report"]["predictors_from"] for answer in answers] == [None, 0, None, 2]


def test_points_that_are_submitted_together_share_predictors_and_have_the_same_bits_after_a_loss(tmp_path):
    rings = Rings()
    with Cluster(4, tmp_path) as cluster:
        dataset, points = cluster.upload(rings.case(START).csv()), [*PATH, FAR_AWAY]

        def batch(nodes):
            """Behind a long evaluation, so that no outcome shows until all have been submitted."""
            fit = cluster.new_fit(dataset)
            cluster.submit(fit, START, method="cholesky", nodes=1)
            places = [cluster.submit(fit, point, nodes=nodes) for point in points]
            cluster.request("POST", f"/v1/fits/{fit}/evaluations/0/cancel")
            return fit, places

        fit, places = batch(nodes=1)
        calm = [cluster.result(fit, seq) for seq in places]
        rings.judge(points, calm)
        assert [answer["report"]["predictors_from"] for answer in calm] == [None, 1, 1, 1, None]
        assert [answer["report"]["attempts"] for answer in calm] == [1] * len(points)

        twin, places = batch(nodes=4)
        cluster.result(twin, places[0])
        cluster.kill(3)
        assert [bits(cluster.result(twin, seq)) for seq in places] == list(map(bits, calm))


def test_a_point_goes_on_if_the_one_that_it_awaits_is_cancelled(tmp_path):
    rings = Rings()
    with Cluster(1, tmp_path) as cluster:
        fit = cluster.new_fit(cluster.upload(rings.case(START).csv()))
        first, second = (cluster.submit(fit, point) for point in PATH[:2])
        cluster.request("POST", f"/v1/fits/{fit}/evaluations/{first}/cancel")
        rings.judge(PATH[1:2], [cluster.result(fit, second)])
