"""A POST that took effect is answered `not_found` when it is repeated under its key, if a dataset that it names was deleted meanwhile.

A right program answers with the fit or the evaluation that the key made, and still tells another request by a `conflict`.
"""

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


def repeat(key, path, body):
    answer = patiently(lambda: nodes.request("POST", path, body, key=key), 20)
    return answer.get("id", answer.get("seq")) if isinstance(answer, dict) else answer.code


with Nodes(1, seeds=1) as nodes:
    nodes.found()
    data, new = (nodes.upload(sites(100, seed)) for seed in range(2))
    globe = nodes.upload(sites(100, 2).replace(b"x,y", b"lon,lat", 1))
    fit = nodes.new_fit(data)
    search = {"covariance": "anisotropic", "max_evaluations": 2}
    posts = {
        "found centre": ("/v1/fits", {"dataset": globe, "optimize": search}),
        "given centre": ("/v1/fits", {"dataset": globe, "optimize": search | {"centre": [3, 4]}}),
        "map": (f"/v1/fits/{fit}/evaluations", {"parameters": POINT, "predict_at": new}),
    }
    first = [repeat(key, *post) for key, post in posts.items()]
    others = [repeat("given centre", *posts["found centre"])]
    nodes.result(fit, 0)
    for opened in first[:2]:
        nodes.request("GET", f"/v1/fits/{opened}?wait=100", timeout=110)
    for dataset in new, globe:
        nodes.request("DELETE", f"/v1/datasets/{dataset}")
    again = [repeat(key, *post) for key, post in posts.items()]
    others.append(repeat("found centre", *posts["given centre"]))
    others.append(repeat("map", posts["map"][0], posts["map"][1] | {"draws": 1}))

verdict(again != first or set(others) != {"conflict"}, f"the repeats of {first} give {again}, and other requests give {others}")
