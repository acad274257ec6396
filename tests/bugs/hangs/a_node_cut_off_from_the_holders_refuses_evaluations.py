"""A living node that is cut from a dataset's three holders, and reaches the fifth node, gets evaluations refused, and again when they are resubmitted.

Datasets do not go through a third node, and admission does not learn of it. A right program saves them all.
"""
import contextlib
import subprocess
import tempfile
import time

from checker import network
from checker.lab import Lab, default_binary
from cluster import Cluster, members, wait_until
from samples import POINT, sites
from verdict import needs, verdict

needs("mkfs.ext4", "nft", root=True)
wiring = network.isolate(5)
with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
    lab = Lab(default_binary(), folder, wiring, ["--failure-timeout=2"])
    stack.callback(lambda: [subprocess.run(["umount", "--quiet", disk.root]) for disk in lab.disks])
    stack.enter_context(lab)
    api = Cluster(5, folder)
    api.token, api.urls = lab.token, lab.urls
    wait_until(lambda: len(lab.voters()) == 5, "five voters")
    dataset = api.upload(sites(1500))
    time.sleep(2)
    holders = [node for node in lab.nodes if list((lab.disks[node].data / "datasets").glob("?" * 64))]
    others = [node for node in lab.nodes if node not in holders]
    lonely, relay = sorted(others, key=lambda node: members(api)[api.urls[node]]["role"] == "leader")
    wiring.cut([lonely], holders), wiring.cut(holders, [lonely])
    time.sleep(6)
    fits = [api.new_fit(dataset, relay) for _ in range(5)]
    seqs = [api.submit(fit, POINT, relay, nodes=1) for fit in fits]
    ends = [api.result(fit, seq, relay) for fit, seq in zip(fits, seqs)]
    failed = [(fit, end["error"]) for fit, end in zip(fits, ends) if end["state"] != "saved"]
    again = [api.evaluate(failed[0][0], POINT, relay, nodes=1)["state"] for _ in range(3)] if failed else []
verdict(bool(failed), f"refused: {failed}; resubmitted: {again}")
