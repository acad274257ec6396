"""No dataset or saved map is lost if three nodes get new disks in turn, each as soon as the last answers `/v1/ready`
with 200.

An orchestrator does so with deploy/cholla.yaml. The nodes get SIGINT, as that file asks, and so hand nothing
over.
"""

import signal
import time

import numpy as np
import pandas as pd
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from verdict import verdict

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
DATASETS, MAPS, ROUNDS = 40, 20, 3


def table(rows):
    return pd.DataFrame(np.random.default_rng(1).random((rows, 3)), columns=["x", "y", "value"]).to_csv(index=False)


def fill(nodes):
    """The ids of acknowledged datasets, and of the files of saved maps."""
    rows, fit = table(50_000), nodes.new_fit(nodes.upload(table(50)))
    datasets = [nodes.upload(f"{rows}0.5,{nth / DATASETS},0.5\n") for nth in range(DATASETS)]
    maps = [nodes.evaluate(fit, POINT, predict={"x": [0.5], "y": [0.5]}, draws=2, seed=nth) for nth in range(MAPS)]
    return datasets, [it["prediction"]["file"] for it in maps]


def await_a_node_to_spare(nodes):
    wait_until(lambda: patiently(nodes.status, 30)["can_lose"]["nodes"], "a node to spare")


def lost_after_a_round(nodes, kinds, heeds_the_status):
    for node in range(3):
        if heeds_the_status or node == 0:
            await_a_node_to_spare(nodes)
        nodes.kill(node, sent=signal.SIGINT)
        nodes.wipe(node)
        nodes.restart(node)
    await_a_node_to_spare(nodes)
    time.sleep(3)
    return [sum(not is_readable(nodes, id) for id in ids) for ids in kinds]


def is_readable(nodes, id):
    return any(
        isinstance(patiently(lambda node=node: nodes.request("GET", f"/v1/datasets/{id}/content", node=node), 0), str)
        for node in range(3)
    )


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    kinds = fill(nodes)
    assert lost_after_a_round(nodes, kinds, heeds_the_status=True) == [0, 0]
    for _ in range(ROUNDS):
        if any(lost := lost_after_a_round(nodes, kinds, heeds_the_status=False)):
            break

verdict(any(lost), f"{lost[0]} of {DATASETS} datasets and {lost[1]} of {MAPS} saved maps are gone")
