"""An idempotency key stands for one request, whichever kind that is."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from cluster import Cluster, members, refusal, wait_until
from samples import POINT, SLOW, sites


def test_one_key_cancels_one_fit(cluster):
    dataset = cluster.upload(sites(20))
    first, second = cluster.new_fit(dataset), cluster.new_fit(dataset)
    for node in range(2):
        assert cluster.request("POST", f"/v1/fits/{first}/cancel", node=node, key="fit")["state"] == "cancelled"
    assert refusal(cluster.request, "POST", f"/v1/fits/{second}/cancel", key="fit").code == "conflict"
    assert cluster.request("GET", f"/v1/fits/{second}")["state"] == "open"


def test_one_key_cancels_one_evaluation(cluster):
    fit = cluster.new_fit(cluster.upload(sites(20)))
    first, second = (f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, POINT)}/cancel" for _ in range(2))
    for node in range(2):
        assert cluster.request("POST", first, node=node, key="evaluation")["seq"] == 0
    assert refusal(cluster.request, "POST", second, key="evaluation").code == "conflict"


def test_a_key_that_cancelled_something_does_not_pass_for_the_one_that_made_it(cluster):
    search = {"dataset": cluster.upload(sites(20)), "optimize": {}}
    cluster.request("POST", f"/v1/fits/{cluster.new_fit(**search)}/cancel", key="search")
    assert refusal(cluster.request, "POST", "/v1/fits", search, key="search").code == "conflict"
    fit = cluster.new_fit(search["dataset"])
    cluster.request("POST", f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, POINT)}/cancel", key="point")
    assert refusal(cluster.submit, fit, POINT, key="point").code == "conflict"


def test_one_key_dismisses_one_node_and_is_answered_when_that_has_gone(tmp_path):
    with Cluster(5, tmp_path) as cluster:
        first, second = (members(cluster)[url]["id"] for url in cluster.urls[3:])
        assert cluster.request("POST", f"/v1/nodes/{first}/leave", key="leave")["leaving"]
        assert refusal(cluster.request, "POST", f"/v1/nodes/{second}/leave", key="leave").code == "conflict"
        wait_until(lambda: len(members(cluster)) == 4, "the node to leave")
        again = cluster.request("POST", f"/v1/nodes/{first}/leave", node=1, key="leave")
        assert (again["id"], again["leaving"]) == (first, True)
        assert refusal(cluster.request, "POST", f"/v1/nodes/{first}/leave", key="another").code == "not_found"
        assert not any(member["leaving"] for member in members(cluster).values())


def test_an_operators_key_gives_no_token_to_an_analyst_of_the_same_name(cluster):
    operator, analyst = (cluster.request("POST", "/v1/tokens", {"name": "kim", "operator": it})["token"] for it in (True, False))
    request = ("POST", "/v1/tokens", {"name": "deputy", "operator": True})
    assert cluster.request(*request, key="deputy", token=operator)["operator"]
    assert refusal(cluster.request, *request, key="deputy", token=analyst).status == 403


def test_keys_that_have_moved_to_the_disk_still_hold_after_a_restart(tmp_path):
    with Cluster(1, tmp_path) as cluster, ThreadPoolExecutor(16) as pool:
        dataset, other = cluster.upload(sites(20)), cluster.upload(sites(21))

        def open_fits(count):
            return list(pool.map(lambda key: cluster.request("POST", "/v1/fits", {"dataset": dataset}, key=str(key))["id"], range(count)))

        fits = open_fits(2200)
        assert len(set(fits)) == len(fits) and open_fits(300) == fits[:300]
        cluster.kill(0)
        cluster.restart(0)
        assert open_fits(300) == fits[:300]
        assert refusal(cluster.request, "POST", "/v1/fits", {"dataset": other}, key="0").code == "conflict"


def test_a_deletion_that_was_refused_is_not_carried_out_by_a_late_try(cluster):
    dataset = cluster.upload(sites(8000))
    fit = cluster.new_fit(dataset)
    paths = [f"/v1/datasets/{dataset}", f"/v1/fits/{fit}"]
    seq = cluster.submit(fit, POINT, nodes=1, **SLOW)
    for path in paths:
        assert refusal(cluster.request, "DELETE", path, key=path).code == "conflict"
    cluster.request("POST", f"/v1/fits/{fit}/evaluations/{seq}/cancel")
    for path in paths:
        late = refusal(cluster.request, "DELETE", path, node=1, key=path)
        assert late.code == "conflict" and "new key" in str(late)
        for node in range(2):
            cluster.request("DELETE", path, node=node, key=f"new {path}")


def test_a_refusal_whose_reason_has_gone_lasts_under_its_key(cluster):
    token = cluster.request("POST", "/v1/tokens", {"name": "lee"})["token"]
    post = partial(cluster.request, "POST", token=token)
    dataset = post("/v1/datasets", sites(20))["id"]
    fit = int(post("/v1/fits", {"dataset": dataset})["id"])
    upload = post("/v1/uploads", {"parts": 1})["id"]
    requests = [
        ("/v1/fits", {"dataset": dataset}, "over_quota"),
        ("/v1/fits", {"dataset": dataset, "optimize": {}}, "over_quota"),
        ("/v1/datasets", sites(2000), "over_quota"),
        (f"/v1/uploads/{upload}/parts/1", sites(2001), "over_quota"),
        (f"/v1/fits/{fit}/evaluations", {"parameters": POINT}, "over_quota"),
        (f"/v1/fits/{fit + 1}/evaluations", {"parameters": POINT}, "not_found"),
    ]
    for node, quotas in enumerate([{"fits": 0, "storage": 0}, {"fits": 9, "storage": 1 << 30}]):
        cluster.request("POST", "/v1/quotas", {"name": "lee", **quotas})
        for key, (path, body, code) in enumerate(requests):
            assert refusal(post, path, body, node, key=str(key)).code == code
    for key, (path, body, _) in enumerate(requests):
        post(path, body, key=f"new {key}")
        assert "new key" in refusal(post, path, body, key=str(key)).message


def test_bad_input_leaves_its_key_unused(cluster):
    assert refusal(cluster.request, "POST", "/v1/datasets", b"x,y\n1", key="mended").code == "invalid_input"
    assert cluster.request("POST", "/v1/datasets", sites(20), key="mended")["n"] == 20


@pytest.mark.parametrize("count", [1, 2])
def test_the_requests_of_an_upload_are_answered_again_once_it_is_finished(cluster, count):
    def post(path, body=None, node=0):
        return cluster.request("POST", path, body, node, key=f"{path} of {count}")

    path = "/v1/uploads/" + post("/v1/uploads", {"parts": count})["id"]
    whole = [post(f"{path}/parts/{part + 1}", sites(30 + part)) for part in range(count)][-1]
    dataset = post(f"{path}/finish")
    assert post("/v1/uploads", {"parts": count}, 1) == post(f"{path}/parts/1", sites(30), 1) == whole
    assert cluster.request("POST", f"{path}/parts/1", sites(30)) == whole
    assert refusal(cluster.request, "POST", f"{path}/parts/1", sites(40)).code == "conflict"
    assert post(f"{path}/finish", node=1) == dataset
    stranger = cluster.request("POST", "/v1/tokens", {"name": "stranger"})["token"]
    assert refusal(cluster.request, "POST", f"{path}/parts/1", sites(30), token=stranger).code == "not_found"
    cluster.request("DELETE", f"/v1/datasets/{dataset['id']}")
    assert refusal(post, f"{path}/parts/1", sites(30)).code == "not_found"
