"""A holder's disk is replaced by one that is too full for a file's second copy. The node's first start fails, since its
port is still taken. Once it runs, it must stay unready even after an hour, like any new folder (P45, P49).

It becomes ready, so a rollout would wipe the only copy. The failed start has made `ledger.redb` (`Folder::open`) but
not `datasets.awaited` (`Repairs::new`), so the folder no longer counts as new. In the control the port is free.
"""

import contextlib
import socket

from _clock_ahead import prepare_leap
from _small_disks import fill, give_small_disks, isolate
from _storage_nodes import ENVIRONMENT, Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import needs, verdict

needs("gcc")
isolate()


def is_ready(fails_first):
    def readiness(seconds=0):
        return patiently(lambda: nodes.request("GET", "/v1/ready", node=1), seconds)

    ENVIRONMENT.clear()
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        give_small_disks(nodes, stack, [2])
        nodes.found()
        fill(nodes, [2], 1 << 20)
        nodes.upload(sites(2000))
        nodes.kill(1)
        nodes.wipe(1)
        give_small_disks(nodes, stack, [1], "512m")
        fill(nodes, [1], 22 << 20)
        an_hour_later = prepare_leap(nodes.directory, "CLOCK_MONOTONIC")
        if fails_first:
            with socket.create_server(("127.0.0.1", int(nodes.addresses[1].split(":")[1]))):
                assert "in use" in nodes.refusal_to_start(1)
        nodes.start(1)
        wait_until(lambda: "copies of 1 files" in str(readiness()), "it to await the copy")
        an_hour_later.touch()
        answer = readiness(15)
        assert len(list(nodes.directory.glob("node-*/datasets/" + "?" * 64))) == 1
        return isinstance(answer, dict)


assert not is_ready(fails_first=False), "the control"
seen = is_ready(fails_first=True)
verdict(seen, f"after an hour, with one copy of the file, the replacement is ready: {seen}; right is False")
