"""After a copy of a node's folder has run at another address for a moment, the true node's files count again.

That happens when a machine is cloned, or when a node was moved and its former machine boots once more.
"""

import contextlib
import shutil
import signal
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict


def after_a_fourth_node(is_a_copy):
    """Returns the copies of a dataset once that node has gone, and what comes of an upload in parts after one loss."""
    with Nodes(4, seeds=3) as nodes:
        nodes.found()
        nodes.upload(sites(100))
        nodes.kill(2, sent=signal.SIGINT)
        if is_a_copy:
            shutil.copytree(nodes.data(2), nodes.data(3))
        nodes.restart(2)
        nodes.start(3)
        time.sleep(4)
        nodes.kill(3, sent=signal.SIGTERM)

        def copies():
            return patiently(lambda: nodes.request("GET", "/v1/datasets"), 20)["datasets"][0]["copies"]

        with contextlib.suppress(TimeoutError):
            wait_until(lambda: copies() == 3, "three copies", 30)
        counted = copies()
        wait_until(lambda: nodes.status()["can_lose"]["nodes"] == 1, "the status to allow a loss")
        nodes.kill(1)
        wait_until(lambda: len(patiently(nodes.status, 20)["nodes"]) == 2, "the eviction")
        upload = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2})["id"]
        for number in 1, 2:
            nodes.request("POST", f"{upload}/parts/{number}", sites(50, number))
        dataset = patiently(lambda: nodes.request("POST", f"{upload}/finish", b""), 20)
        return counted, "finished" if isinstance(dataset, dict) else str(dataset)


control = after_a_fourth_node(is_a_copy=False)
assert control == (3, "finished"), control
counted, upload = outcome = after_a_fourth_node(is_a_copy=True)
verdict(
    outcome != control, f"three sound nodes count {counted} copies, and after one loss an upload in parts is: {upload}"
)
