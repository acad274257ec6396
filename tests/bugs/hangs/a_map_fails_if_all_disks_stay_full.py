"""Another program fills all disks while a map is worked out, and frees them later. The map has failed by then, though
other accepted work waits for room.

That breaks "unfinished work goes on". A right program saves it once there is room."""

import contextlib
import signal
import time

from _small_disks import fill, give_small_disks, isolate, make_room
from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict

# A run's patience is eight failure timeouts.
ALL, FLAGS, FULL_FOR = (0, 1, 2), ["--failure-timeout=2"], 45

isolate()
with Nodes(3, seeds=3, flags=FLAGS, memory="1GiB") as nodes, contextlib.ExitStack() as stack:
    give_small_disks(nodes, stack, ALL, "40m")
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(3000)))
    seq = nodes.submit(fit, POINT, nodes=1, leave_one_out=True)
    for node in ALL:
        nodes.processes[node].send_signal(signal.SIGSTOP)
    fill(nodes, ALL)
    for node in ALL:
        nodes.processes[node].send_signal(signal.SIGCONT)
    time.sleep(FULL_FOR)
    make_room(nodes, ALL)
    ended = patiently(lambda: nodes.result(fit, seq), 120)

verdict(ended["state"] != "saved", f"after {FULL_FOR} s of full disks it ended with {ended.get('error', 'a result')}")
