"""An evaluation reports an hour too much, if the leader dies while it runs and the next one's clock is an hour ahead.

A right program reports no more than its client waited.
"""

import signal

from _clock_ahead import timed_across
from verdict import verdict


def kill_the_leader(nodes, leader):
    nodes.kill(leader)
    return (leader + 1) % 3


def silence_the_leader(nodes, leader):
    """As when its machine dies. The election then takes seconds, which the report must include."""
    nodes.processes[leader].send_signal(signal.SIGSTOP)
    return (leader + 1) % 3


times = [(least, *timed_across(fault)) for least, fault in [(0.1, kill_the_leader), (1, silence_the_leader)]]
wrong = [(said, waited) for least, said, waited in times if not least < said <= waited]
verdict(bool(wrong), f"the seconds that it reports, and that its client waited, are {wrong}")
