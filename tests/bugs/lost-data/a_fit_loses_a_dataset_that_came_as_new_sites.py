"""Many new sites are stored as a dataset until their evaluation ends. If a fit has been opened on it, it must stay."""

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

COUNT = 20_000
PLACES = {"x": [nth / COUNT for nth in range(COUNT)], "y": [0.5] * COUNT}


def listed():
    return {dataset["id"] for dataset in nodes.request("GET", "/v1/datasets")["datasets"]}


def outlasts_its_evaluation(is_put_to_use):
    fit, before = nodes.new_fit(data), listed()
    # These keep the prediction from ending before it is cancelled.
    for _ in range(40):
        nodes.submit(fit, POINT, precision="double", method="cholesky")
    seq = nodes.submit(fit, POINT, predict=PLACES)
    (new_sites,) = listed() - before
    if is_put_to_use:
        nodes.new_fit(new_sites)
    nodes.request("POST", f"/v1/fits/{fit}/cancel")
    assert nodes.result(fit, seq)["state"] == "failed"
    return new_sites in listed()


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    data = nodes.upload(sites(4000))
    assert not outlasts_its_evaluation(is_put_to_use=False)
    stays = outlasts_its_evaluation(is_put_to_use=True)

verdict(not stays, f"the dataset of an open fit {'stays' if stays else 'is deleted'}")
