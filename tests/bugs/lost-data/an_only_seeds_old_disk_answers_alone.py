"""A disk from when its node was the whole cluster answers alone, if that node is still its own only seed.

A cluster grows from one node to three, and the first stays the only seed, against its log's advice. All stop. It comes
back on a copy of its disk from when it was alone, some seconds before the others. Until one of them calls, it denies
saved results, and what it acknowledges is then set aside with the disk.

It breaks promises 4 and 5. A right node, which has a key by then, refuses that disk.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from cluster import history
from samples import point, sites
from verdict import verdict

HEAD_START = 8

with Nodes(3, seeds=1) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(200)))
    nodes.processes[0].send_signal(signal.SIGSTOP)
    old_disk = shutil.copytree(nodes.data(0), nodes.directory / "old-disk")
    nodes.processes[0].send_signal(signal.SIGCONT)

    nodes.grow_to(0, 1, 2)
    nodes.await_voters(3)
    saved = [nodes.evaluate(fit, point(step)) for step in range(5)]
    assert [evaluation["state"] for evaluation in saved] == ["saved"] * 5

    nodes.kill(0, 1, 2)
    shutil.rmtree(nodes.data(0))
    old_disk.rename(nodes.data(0))
    nodes.start(0)
    early = patiently(lambda: history(nodes, fit), HEAD_START)
    answered = isinstance(early, list)
    added = patiently(lambda: nodes.evaluate(fit, point(9)), 0) if answered else None

    if nodes.has_exited(0) and "move the folder away" in nodes.log(0).read_text():
        nodes.wipe(0)
        nodes.start(0)
    nodes.start(1, 2)
    late = patiently(lambda: history(nodes, fit, 1), 60)

seen = f"the old disk alone showed {len(early)} of 5 saved results" if answered else "the old disk alone refused"
if isinstance(added, dict):
    seen += f", and a new one was {added['state']} as seq {added['seq']}"
verdict(
    answered or late != saved,
    f"{seen}; with all back the fit has {'the five' if late == saved else repr(str(late)[:100])}; right is a refusal, and then the five",
)
