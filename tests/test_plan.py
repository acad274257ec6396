"""`cholla plan`: what it takes, and that its verdict on memory is the cluster's. Its times are judged by bench/forecasts.py."""

import json

import numpy as np
import pytest
from cluster import Cluster, as_flags, cholla, printed
from samples import POINT, sites


@pytest.fixture
def data(tmp_path):
    (tmp_path / "data.csv").write_bytes(sites(8000))
    return tmp_path / "data.csv"


def test_a_harder_point_is_forecast_to_take_longer(data):
    def seconds(**changes):
        return printed("plan", data, "--nodes", 1, *as_flags(POINT | changes))["seconds"]

    assert 0 < seconds(range=0.001, nugget=1) < seconds(range=0.3, nugget=0.001)


def test_a_fit_of_800_000_sites_is_planned_for_42_machines_of_4_gib():
    plain, with_gradient = (printed("plan", "--sites=800000", "--nodes=42", "--all", *flags) for flags in ([], ["--gradient"]))
    assert with_gradient["fits_in_memory"]
    assert all(plain[cost] < with_gradient[cost] for cost in ("seconds", "bytes_moved", "bytes_per_node"))


def test_a_point_needs_the_dataset_and_four_valid_parameters(data):
    for arguments, named in [
        ([data, "--variance=1"], "all the parameters"),
        (["--sites=8000", *as_flags(POINT)], "dataset"),
        ([data, *as_flags(POINT | {"smoothness": 11})], "smoothness"),
    ]:
        done = cholla("plan", *arguments, "--nodes", 2, "--json")
        error = json.loads(done.stdout)["error"]
        assert done.returncode != 0 and error["code"] == "invalid_input" and named in error["message"]


@pytest.mark.parametrize("threads", [1, 4])
@pytest.mark.parametrize("method", ["cholesky", "multiscale"])
@pytest.mark.parametrize("memory, fits", [("128MiB", False), ("1GiB", True)])
def test_what_is_said_to_fit_is_admitted_and_no_more(data, tmp_path, threads, method, memory, fits):
    plan = printed("plan", data, "--nodes", 1, "--threads", threads, "--memory", memory, "--method", method)
    assert plan["fits_in_memory"] == fits
    with Cluster(1, tmp_path / "cluster", threads, flags=["--memory", memory]) as cluster:
        evaluation = cluster.evaluate(cluster.new_fit(cluster.upload(data.read_bytes())), POINT, method=method)
    assert evaluation.get("error", {}).get("code") == (None if fits else "too_large")


def test_a_layer_in_time_is_admitted_where_a_solid_would_not_fit(tmp_path):
    rng, data = np.random.default_rng(1), tmp_path / "data.csv"
    rows = np.column_stack([rng.random((80_000, 2)), rng.integers(4, size=80_000), rng.standard_normal(80_000)])
    np.savetxt(data, rows, delimiter=",", header="x,y,time,value", comments="")
    model = "--covariance=spacetime --variance=1 --range=0.1 --smoothness=0.5 --nugget=1 --with=time_range=100".split()
    where = ["--nodes=1", "--threads=1", "--memory=1300MiB"]
    assert printed("plan", data, *model, *where)["fits_in_memory"]
    assert printed("loglik", data, *model, *where)["report"]["method"] == "multiscale"


@pytest.mark.parametrize("count, nodes, was_answered", [(10**7, 64, True), (25 * 10**6, 116, True), (10**8, 491, True), (10**8, 248, False)])
def test_the_plan_agrees_with_the_largest_runs(count, nodes, was_answered):
    assert printed("plan", "--sites", count, "--nodes", nodes)["fits_in_memory"] == was_answered


@pytest.mark.parametrize(
    "count, memory, fits", [(800_000, "4GiB", True), (2_200_000, "10649MiB", False), (2_200_000, "12GiB", True)]
)
def test_a_lone_node_is_asked_for_what_its_gradient_was_measured_to_take(count, memory, fits):
    plan = printed("plan", "--sites", count, "--nodes=1", "--threads=4", "--gradient", "--memory", memory)
    assert plan["fits_in_memory"] == fits
