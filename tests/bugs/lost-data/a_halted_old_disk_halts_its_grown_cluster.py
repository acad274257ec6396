"""One backup is restored on seed 0, tried and stopped, and then on seed 1. That grows to three voters and saves results.

After a power cut, seed 1 has its disk from before it grew. Seeds 0 and 1 boot first, and 1 halts. It then learns the lineage of the
cluster in use, and halts its two sound voters too.
"""

import shutil
import time

from _forgotten_restore import TRIAL, scene
from verdict import verdict

with scene() as nodes:
    backup = nodes.back_up("backup")
    nodes.lose_all_and_try_out(backup)
    nodes.put_to_use(backup, 1, 2)
    old = shutil.copytree(nodes.data(1), nodes.directory / "old")
    nodes.restart(1, 2, 3)
    nodes.await_voters(3, node=1)
    fit = nodes.work(1, 10)
    time.sleep(2)
    nodes.kill(1, 2, 3)
    nodes.wipe(1)
    old.rename(nodes.data(1))
    nodes.start(*TRIAL)
    time.sleep(1)
    nodes.start(1)
    time.sleep(3)
    nodes.start(2, 3)
    time.sleep(18)
    finding = nodes.judge(fit, (1, 2, 3))

verdict(*finding)
