"""Many new sites are stored as a dataset until their evaluation ends. If a fit has been opened on it, it must stay."""

import numpy as np
import pandas as pd
from _storage_nodes import Nodes
from samples import POINT
from verdict import verdict

COVARIATES, rng = [f"c{nth}" for nth in range(20)], np.random.default_rng(1)
PLACES = {name: rng.random(4096).tolist() for name in ["x", "y", *COVARIATES]}
TABLE = pd.DataFrame(rng.random((4000, 23)), columns=[*PLACES, "value"]).to_csv(index=False)


def listed():
    return {dataset["id"] for dataset in nodes.request("GET", "/v1/datasets")["datasets"]}


def outlasts_its_evaluation(is_put_to_use):
    fit, before = nodes.new_fit(data), listed()
    # These keep the prediction from ending before it is cancelled.
    for _ in range(40):
        nodes.submit(fit, POINT, precision="double", method="cholesky")
    seq = nodes.submit(fit, POINT, predict=PLACES, mean={"covariates": COVARIATES})
    (new_sites,) = listed() - before
    if is_put_to_use:
        nodes.new_fit(new_sites)
    nodes.request("POST", f"/v1/fits/{fit}/cancel")
    assert nodes.result(fit, seq)["state"] == "failed"
    return new_sites in listed()


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    data = nodes.upload(TABLE)
    assert not outlasts_its_evaluation(is_put_to_use=False)
    stays = outlasts_its_evaluation(is_put_to_use=True)

verdict(not stays, f"the dataset of an open fit {'stays' if stays else 'is deleted'}")
