"""An old backup is tried on seed 0. The cluster in use is restored on seed 1, grows to three voters and saves results.

It goes down, seed 2 is gone for good, and seed 1 is recovered. Seed 0 boots and waits. Seed 1 is started, and node 3 ten seconds later.
Both seeds halt and nothing serves, though seed 1 has by far the longer log.
"""

import time

from _forgotten_restore import TRIAL, scene
from verdict import verdict

with scene() as nodes:
    old = nodes.back_up("old")
    nodes.work(0, 10)
    new = nodes.back_up("new")
    nodes.lose_all_and_try_out(old)
    nodes.put_to_use(new, 1, 2)
    nodes.restart(1, 2, 3)
    nodes.await_voters(3, node=1)
    fit = nodes.work(1, 10)
    time.sleep(2)
    nodes.kill(1, 2, 3)
    assert nodes.recover(1, 3).returncode == 0
    nodes.start(*TRIAL)
    time.sleep(1)
    nodes.start(1)
    if (alone := nodes.state(fit, 1, 10)) != "unavailable":
        verdict(True, f"without its second voter, the recovered node says {alone}")
    nodes.start(3)
    time.sleep(15)
    finding = nodes.judge(fit, (1, 3))

verdict(*finding)
