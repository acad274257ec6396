"""A map is accepted, and then the disks become too full for the ledger's reserve, though not for the map's file.
It must be saved, like any other accepted work (P38).
"""

import contextlib
import os
import signal

from _small_disks import fill, give_small_disks, isolate
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

isolate()

ALL = 0, 1, 2

with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
    give_small_disks(nodes, stack, ALL)
    nodes.found()
    fit = nodes.new_fit(dataset := nodes.upload(sites(4000)))
    seq = nodes.submit(fit, POINT, predict_at=nodes.upload(sites(20_000, 2)), nodes=1)
    for node in ALL:
        nodes.processes[node].send_signal(signal.SIGSTOP)
        os.waitpid(nodes.processes[node].pid, os.WUNTRACED)
        # This frees the reserve, as the file's growth would.
        os.truncate(ledger := nodes.data(node) / "ledger.redb", ledger.stat().st_size)
        fill(nodes, [node], 10 << 20)
        nodes.processes[node].send_signal(signal.SIGCONT)
    wait_until(lambda: "disks are full" in str(patiently(lambda: nodes.new_fit(dataset), 0)), "full disks")
    assert nodes.state(fit) == "running", "the map was too quick"
    ended = nodes.result(fit, seq)

verdict(ended["state"] != "saved", f"the map is {ended['state']}: {ended.get('error')}")
