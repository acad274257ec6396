"""A node that was down while the others were upgraded comes back with its earlier release, and joins.

It cannot read the log, and so cannot vote. With the most threads it is given all the work, and cannot read that either.
A right program keeps it out, and says why. Work goes on without it, and it joins once it is upgraded.

The earlier release is a copy of this one that does not know the newest rules, or else the program in $CHOLLA_EARLIER.
"""

import os

import _storage_nodes
from _storage_nodes import Nodes, patiently
from builds import without_the_newest_rules
from cluster import BINARY, wait_until
from samples import POINT, sites
from verdict import verdict


def joins_or_says_why():
    said = patiently(lambda: nodes.request("GET", "/v1/ready", node=3), 0)
    return 3 in nodes.ids() or "older than the cluster's" in str(said)


with Nodes(4, seeds=3, memory="1GiB") as nodes:
    nodes.found()
    header, *rows = sites(600).splitlines(keepends=True)
    upload = nodes.request("POST", "/v1/uploads", {"parts": 10})["id"]
    for part in range(10):
        nodes.request("POST", f"/v1/uploads/{upload}/parts/{part + 1}", header + b"".join(rows[part::10]))
    fit = nodes.new_fit(nodes.request("POST", f"/v1/uploads/{upload}/finish")["id"])

    earlier = os.environ.get("CHOLLA_EARLIER") or without_the_newest_rules(BINARY, nodes.log(0), nodes.directory)
    _storage_nodes.BINARY, nodes.flags[0] = earlier, "--threads=4"
    nodes.start(3)
    wait_until(joins_or_says_why, "the earlier release to be judged")
    if 3 in nodes.ids():
        verdict(True, "the earlier release has joined")
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.upload(sites(50))
    assert not list(nodes.data(3).glob("datasets/" + "?" * 64))
    wait_until(lambda: "older than the cluster's" in nodes.log(3).read_text(), "its log to say why")

    nodes.kill(3)
    _storage_nodes.BINARY = BINARY
    nodes.restart(3)

verdict(False, "the earlier release was kept out, said why, and joined once it was upgraded")
