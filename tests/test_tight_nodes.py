"""A few draws of `tight_nodes.py`, and what its longer runs have found."""

from dataclasses import replace

import pytest
from cluster import printed
from tight_nodes import Draw, attempt, faults


@pytest.mark.parametrize("seed", [2007, 2010, 2016, 2029, 2034, 2035, 2036, 2041, 2055])
def test_a_cluster_that_only_just_admits_a_request_keeps_within_its_memory(seed):
    assert not faults(Draw.of(seed))


def test_a_plan_merges_the_rows_of_replicates_as_the_cluster_does():
    draw = Draw(1, "loglik", (200, 300), {"covariance": "matern", "replicate": "copy"})
    assert attempt(draw, 160).state == "saved"
    assert draw.plan_accepts(160)


def test_a_panel_is_counted_before_it_is_refused():
    draw = Draw(2, "loglik", (1000, 10), {"covariance": "network", "replicate": "copy"}, {"method": "kronecker"})
    planned = draw.planned()
    state, message, peak, _ = attempt(draw, planned)
    assert state == "saved" and peak <= planned, (message, peak)
    assert attempt(draw, planned - 8).state == "too_large"


def test_a_plan_goes_by_the_method_that_a_panel_is_asked_for():
    draw = Draw(2, "loglik", (800, 6), {"covariance": "network"}, {"method": "kronecker"})
    assert attempt(draw, 192).state == "saved"
    assert draw.plan_accepts(192)


def test_more_memory_never_admits_less():
    words = ["plan", "--sites=40000", "--nodes=1", "--threads=4"]
    fits = [printed(*words, f"--memory={size}MiB")["fits_in_memory"] for size in range(400, 1000, 20)]
    assert fits == sorted(fits) and fits[0] != fits[-1]


def test_a_plan_allows_for_sites_that_fill_a_solid():
    model = {"covariance": "anisotropic,spacetime", "noise": "noise"}
    assert not faults(Draw(1035, "loglik", (400, 30), model, gaps=0.05, threads=3))


def test_a_plan_allows_little_for_a_solid_of_few_stations():
    draw = Draw.of(3165)
    assert attempt(replace(draw, cancelled_after=600), 160).state == "saved"
    assert draw.plan_accepts(160)
