"""A map's kept variances stay when its dataset is deleted, if another analyst happens to have the same file.

maps.md: what is kept "serves only its owner", "deleting the first map's dataset erases it", and "it outlasts only data
on loan" (P51). They go by the file's hash, and not by the dataset. So `reused_variances` also tells the owner that
somebody else has that file (P61).
"""

import random
import time

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict


def hour(seed):
    places, draw = random.Random(0), random.Random(seed)
    return (
        "x,y,value\n" + "".join(f"{places.random()},{places.random()},{draw.gauss(0, 0.3)}\n" for _ in range(20_000))
    ).encode()


def are_left(seed, is_shared):
    data = nodes.upload(hour(seed))
    if is_shared:
        nodes.request(
            "POST", "/v1/datasets", hour(seed), token=nodes.request("POST", "/v1/tokens", {"name": "bob"})["token"]
        )
    assert (
        nodes.evaluate(nodes.new_fit(data), POINT, predict_at=nodes.upload(sites(50)), map_only=True)["state"]
        == "saved"
    )
    assert kept_after(lambda files: files), "the map keeps its variances"
    nodes.request("DELETE", f"/v1/datasets/{data}")
    return kept_after(lambda files: not files)


def kept_after(condition):
    deadline = time.monotonic() + 15
    while not condition(files := len(list(nodes.data(0).glob("variances/*")))) and time.monotonic() < deadline:
        time.sleep(0.1)
    return files


with Nodes(1, seeds=1, memory="1GiB") as nodes:
    nodes.found()
    assert not are_left(1, False), "the control"
    left = are_left(2, True)
verdict(left > 0, f"15 s after the dataset's deletion, {left} file of its variances is left; right is none")
