"""An evaluation reports an hour too much, if all nodes restart while it runs, and come back with clocks an hour ahead.

A right program goes by the machine's steady clock, which has run on.
"""

from _clock_ahead import timed_across
from verdict import verdict


def restart_all(nodes, leader):
    nodes.kill(0, 1, 2)
    nodes.restart(0, 1, 2)
    return leader


said, waited = timed_across(restart_all)
verdict(not 0 < said <= waited, f"it reports {said} s, and its client waited {waited:.1f} s")
