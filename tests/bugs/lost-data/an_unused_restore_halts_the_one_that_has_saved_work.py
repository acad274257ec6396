"""A backup is restored on seed 0 and then on seed 1. Seed 1 is started and saves a result, and seed 2 joins it. Then seed 0 is started.

The cluster of two halts, and the restore that never took work serves and denies the result.
"""

import time

from _forgotten_restore import TRIAL, scene
from verdict import verdict

with scene() as nodes:
    backup = nodes.back_up("backup")
    nodes.kill(0, 1, 2)
    nodes.wipe(0, 1, 2)
    nodes.give(nodes.restore(backup, *TRIAL), *TRIAL)
    nodes.put_to_use(backup, 1, 3)
    nodes.restart(1, 3)
    fit = nodes.work(1)
    nodes.start(2)
    time.sleep(0.2)
    nodes.start(*TRIAL)
    time.sleep(12)
    finding = nodes.judge(fit, (1, 2, 3))

verdict(*finding)
