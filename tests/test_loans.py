"""Clients leave nothing behind, and take nothing away that another program wants. A map that is accepted is saved."""

import pytest
from cluster import as_flags, printed, refusal
from samples import POINT, SLOW, sites
from test_sharing import Analyst

LEAVE_ONE_OUT = {"leave_one_out": True}


@pytest.fixture
def ann(cluster, request):
    return Analyst(cluster, request.node.name[-60:])


def kept(analyst):
    return [[it["id"] for it in analyst("GET", f"/v1/{kind}")[kind]] for kind in ("datasets", "fits")]


def account(analyst):
    return analyst("GET", "/v1/quotas")["accounts"][0]


def result_file(analyst, dataset, query=""):
    fit = analyst("POST", f"/v1/fits{query}", {"dataset": dataset})["id"]
    return analyst("GET", f"/v1/fits/{fit}/evaluations/{analyst.submit(fit, **LEAVE_ONE_OUT)}?wait=50")["prediction"]["file"]


def test_a_dataset_and_a_result_go_with_the_last_of_their_loans(cluster, ann):
    [dataset] = {ann("POST", f"/v1/datasets?loan={loan}", sites(50))["id"] for loan in "ab"}
    [result] = {result_file(ann, dataset, f"?loan={loan}") for loan in "ab"}
    cluster.request("DELETE", "/v1/loans/b")
    for _ in range(2):
        ann("DELETE", "/v1/loans/a")
    datasets, fits = kept(ann)
    assert datasets == [dataset, result] and len(fits) == 1
    ann("DELETE", "/v1/loans/b")
    assert kept(ann) == [[], []] and not any(account(ann)["used"].values())


@pytest.mark.parametrize("queries", [["", "?loan=a"], ["?loan=a", ""]])
def test_what_has_also_come_without_a_loan_is_kept(ann, queries):
    [dataset] = {ann("POST", f"/v1/datasets{query}", sites(50))["id"] for query in queries}
    [result] = {result_file(ann, dataset, query) for query in queries}
    [sites_only] = {ann("POST", f"/v1/datasets{query}", sites(60))["id"] for query in queries}
    put_to_use = ann("POST", "/v1/datasets?loan=a", sites(70))["id"]
    ann.new_fit(put_to_use)
    ann("DELETE", "/v1/loans/a")
    assert kept(ann)[0] == [dataset, result, sites_only, put_to_use]


def test_a_loan_ends_its_fits_at_work(ann):
    fit = ann("POST", "/v1/fits?loan=a", {"dataset": ann("POST", "/v1/datasets?loan=a", sites(5000))["id"]})["id"]
    ann.submit(fit, **SLOW, **LEAVE_ONE_OUT)
    ann("DELETE", "/v1/loans/a")
    assert kept(ann) == [[], []] and not any(account(ann)["used"].values())


def test_the_commands_leave_nothing(cluster, ann, tmp_path):
    own, data = ann.upload(sites(100)), tmp_path / "data.csv"
    cluster.request("POST", "/v1/quotas", {"name": account(ann)["name"], "datasets": 4, "fits": 1})
    for n in 100, 101:
        data.write_bytes(sites(n))
        for command in ["loglik"], ["validate"], ["validate", "--folds=5"], ["predict", "--grid=70x70"]:
            printed(*command, data, *as_flags(POINT), env={"CHOLLA_TOKEN": ann.token, "CHOLLA_SERVER": cluster.urls[0]})
            assert kept(ann) == [[own], []], command


def test_a_maps_file_counts_from_its_submission_and_is_then_never_refused(cluster, ann):
    name, slow, fit = account(ann)["name"], ann.new_fit(ann.upload(sites(5000))), ann.new_fit(ann.upload(sites(2000)))
    cluster.request("POST", "/v1/quotas", {"name": name, "datasets": 3})
    ann.submit(slow, **SLOW, **LEAVE_ONE_OUT)
    assert refusal(ann.submit, fit, **LEAVE_ONE_OUT).code == "over_quota"
    ann("POST", f"/v1/fits/{slow}/cancel")
    seq = ann.submit(fit, **LEAVE_ONE_OUT)
    cluster.request("POST", "/v1/quotas", {"name": name, "datasets": 0, "storage": 0})
    assert ann("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=50")["state"] == "saved"
    assert account(ann)["used"]["datasets"] == 3
