"""An idempotency key stands for one request, whichever kind that is."""

from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, refusal
from samples import POINT, sites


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
