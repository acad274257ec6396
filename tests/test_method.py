"""The method is chosen from the data, and an answer says why it took more than one attempt."""

import numpy as np
from samples import POINT


def test_a_solid_cloud_goes_to_the_whole_factor_after_a_short_trial(cluster):
    rows = np.random.default_rng(1).random((7_000, 4))
    csv = "x,y,z,value\n" + "".join(f"{x},{y},{z},{value}\n" for x, y, z, value in rows)
    fit = cluster.new_fit(cluster.upload(csv.encode()))
    report = cluster.evaluate(fit, POINT | {"range": 0.5, "nugget": 0.001}, nodes=1)["report"]
    assert report["method"] == "cholesky"
    assert (report["retries"][0]["method"], report["retries"][0]["reason"]) == ("multiscale", "too_many_predictors")
    pages = [cluster.request("GET", "/metrics", node=node) for node in range(len(cluster.urls))]
    assert any('cholla_retries_total{reason="too_many_predictors"} 1' in page for page in pages)
