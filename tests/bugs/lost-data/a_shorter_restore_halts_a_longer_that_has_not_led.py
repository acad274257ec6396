"""An old backup is restored on seed 0, tried and stopped. A newer one is restored on seed 1, with more results.

Seed 0 boots again, and waits for its seeds. Seed 1 is started: it halts, though its log is the longer. Once seed 2 is up, 0 denies the results.
"""

import time

from _forgotten_restore import TRIAL, scene
from verdict import verdict

with scene() as nodes:
    old = nodes.back_up("old")
    fit = nodes.work(0, 10)
    new = nodes.back_up("new")
    nodes.lose_all_and_try_out(old)
    nodes.put_to_use(new, 1, 2)
    nodes.start(*TRIAL)
    time.sleep(1)
    nodes.start(1)
    if (alone := nodes.state(fit, 1, 10)) != "unavailable":
        verdict(True, f"without its second voter, the restored node says {alone}")
    nodes.start(2)
    time.sleep(10)
    finding = nodes.judge(fit, (1, 2))

verdict(*finding)
