"""Two former voters, one on an old disk and one on an empty one, answer as the cluster of two that they once were.

A cluster moves from its two seeds to three other nodes, and the seeds' folders are emptied. All stop. The seeds come back first,
one of them on a copy of its disk from before the move. Until a present voter calls, they deny what was saved since.

It breaks promises 4 and 5. Their disks are those of a sound cluster of two that has lost one disk: see journal/bugs/former-voters.md.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from cluster import history, wait_until
from samples import point, sites
from verdict import verdict

SEEDS, VOTERS = (0, 1), (2, 3, 4)
HEAD_START = 15

with Nodes(5, seeds=2) as nodes:
    nodes.found()
    nodes.await_voters(2)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.processes[0].send_signal(signal.SIGSTOP)
    old_disk = shutil.copytree(nodes.data(0), nodes.directory / "old-disk")
    nodes.processes[0].send_signal(signal.SIGCONT)

    nodes.restart(*VOTERS)
    nodes.await_voters(5)
    for seed in SEEDS:
        assert nodes.command("leave", nodes.ids(VOTERS[0])[seed], node=VOTERS[0]).returncode == 0
        assert nodes.processes[seed].wait(60) == 0
        shutil.rmtree(nodes.data(seed))
    nodes.await_voters(3, VOTERS[0])
    saved = [nodes.evaluate(fit, point(step), VOTERS[0]) for step in range(3)]
    assert [evaluation["state"] for evaluation in saved] == ["saved"] * 3

    nodes.kill(*VOTERS)
    old_disk.rename(nodes.data(0))
    nodes.start(*SEEDS)
    early = patiently(lambda: history(nodes, fit), HEAD_START)

    nodes.start(*VOTERS)
    wait_until(lambda: patiently(lambda: history(nodes, fit, VOTERS[0]), 0) == saved, "the saved results")

answered = isinstance(early, list)
verdict(answered, f"the seeds alone {f'showed {len(early)} of 3 saved results' if answered else 'refused'}; right is a refusal")
