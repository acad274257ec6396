"""Drawn surfaces that are hard for the search for predictors pass by the multiscale method at once."""

import sys
from pathlib import Path

from cluster import Cluster

sys.path.append(str(Path(__file__).parents[1] / "bench"))
import workload  # noqa: E402


def test_a_block_on_roads_takes_the_details_of_a_predictor_that_matters_only_beside_later_ones(tmp_path):
    roads = workload.make("drawn-2-2", 65_536)
    point = {"variance": 1955.7193, "range": 0.0065531845, "smoothness": 0.51734472, "nugget": 0.47690906}
    by_the_whole_factor, its_bound = -206030.47797408755, 3.1e-10
    with Cluster(1, tmp_path, threads=2) as cluster:
        answer = cluster.evaluate(cluster.new_fit(cluster.upload(roads.csv())), point)
    assert (answer["report"]["method"], answer["report"]["retries"]) == ("multiscale", [])
    assert abs(answer["loglik"] / by_the_whole_factor - 1) <= answer["error_bound"] + its_bound
