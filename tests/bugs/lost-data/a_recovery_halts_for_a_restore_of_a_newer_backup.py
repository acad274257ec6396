"""A newer backup is tried on seed 0 and given up. An older one is restored on seed 1, grows to three voters and saves a result.

It goes down, seed 2 is gone for good, and seed 1 is recovered. Seed 0 boots, then seed 1, then node 3. Both seeds halt.
"""

import time

from _forgotten_restore import TRIAL, scene
from verdict import verdict

with scene() as nodes:
    old = nodes.back_up("old")
    nodes.work(0, 30)
    nodes.lose_all_and_try_out(nodes.back_up("new"))
    nodes.put_to_use(old, 1, 2)
    nodes.restart(1, 2, 3)
    nodes.await_voters(3, node=1)
    fit = nodes.work(1)
    time.sleep(2)
    nodes.kill(1, 2, 3)
    assert nodes.recover(1, 3).returncode == 0
    nodes.start(*TRIAL)
    time.sleep(1)
    nodes.start(1)
    time.sleep(3)
    nodes.start(3)
    time.sleep(18)
    finding = nodes.judge(fit, (1, 3))

verdict(*finding)
