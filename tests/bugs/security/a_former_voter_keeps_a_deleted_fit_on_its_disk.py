"""A fit that is deleted should also leave the ledger's file of a node that has lost its vote, and has rejoined as a
worker.

Some 9,000 entries after the deletion, the voters' own files have no trace of it.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from verdict import verdict

NAME = "clinic-of-the-seven-springs"
TABLE = "x,y,value\n" + "".join(f"{1 + nth % 6},{1 + nth // 6},{nth * 7 % 11 / 4}\n" for nth in range(36))


def traces(*among):
    files = (path for node in among for path in nodes.data(node).rglob("ledger*") if path.is_file())
    return [str(path.relative_to(nodes.directory)) for path in files if NAME.encode() in path.read_bytes()]


def voters_forget():
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: nodes.request("DELETE", f"/v1/fits/{nodes.new_fit(dataset)}"), range(250)))
    return not traces(0, 1, 3)


with Nodes(4, seeds=3) as nodes:
    nodes.found()
    nodes.restart(3)
    dataset, ids = nodes.upload(TABLE), nodes.ids()
    fit = nodes.new_fit(dataset, optimize={"name": NAME})
    assert nodes.request("GET", f"/v1/fits/{fit}?wait=60")["state"] == "done" and len(traces(0, 1, 2)) == 3
    nodes.kill(2)
    wait_until(lambda: set(patiently(nodes.status, 30)["voters"]) == {ids[0], ids[1], ids[3]}, "the vote to move")
    nodes.restart(2)
    nodes.request("DELETE", f"/v1/fits/{fit}")
    # The control.
    assert any(voters_forget() for _ in range(80)), "the voters' files still have the fit after 40,000 entries"
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not traces(2), "the former voter's file to lose the fit", 30)
    left = traces(2)
    # It can still become a voter.
    nodes.kill(2)
    nodes.restart(2)
    nodes.kill(3)
    wait_until(lambda: patiently(lambda: nodes.ids()[2] in nodes.status()["voters"], 30) is True, "the vote to return")
    assert nodes.request("GET", f"/v1/datasets/{dataset}/content", node=2) == TABLE

verdict(bool(left), f"the voters' files have lost the deleted fit; it is still in {left}")
