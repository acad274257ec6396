"""An evaluation reports an hour too much, if the leader dies while it runs and the next one's clock is an hour ahead.

A right program reports no more than its client waited.
"""

from _clock_ahead import timed_across
from verdict import verdict


def kill_the_leader(nodes, leader):
    nodes.kill(leader)
    return (leader + 1) % 3


said, waited = timed_across(kill_the_leader)
verdict(not 1 < said <= waited, f"it reports {said} s, and its client waited {waited:.1f} s")
