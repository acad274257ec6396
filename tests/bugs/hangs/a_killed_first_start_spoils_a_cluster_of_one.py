"""A cluster of one is killed while it makes its ledger's file. The same command must then start it (P39).

It takes the unfinished file for a damaged ledger, and asks for a backup of a cluster that never was. A limit on the
size of files kills it at that very step. In the control there is no such start.
"""

import signal
import subprocess

from _storage_nodes import Nodes
from cluster import is_listening, wait_until
from verdict import needs, verdict

needs("prlimit")


def outcome(is_killed):
    with Nodes(1, seeds=1) as nodes:
        without_seeds = nodes.command_of(0)[:-2]
        nodes.command_of = lambda _: without_seeds
        if is_killed:
            limited = ["prlimit", "--fsize=0", "--core=0", *without_seeds]
            first = subprocess.run(limited, env=nodes.environment(0), capture_output=True, timeout=120)
            assert first.returncode == -signal.SIGXFSZ, first
        nodes.start(0)
        wait_until(lambda: nodes.has_exited(0) or is_listening(nodes, 0), "its start")
        return nodes.log(0).read_text().splitlines()[-1] if nodes.has_exited(0) else "serves"


assert outcome(is_killed=False) == "serves", "the control"
seen = outcome(is_killed=True)
verdict(seen != "serves", f"after a first start that was killed: {seen}; right is a start")
