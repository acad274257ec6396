"""Two of five voters are down while lent tables are uploaded to last. All other nodes are then put back from a
snapshot. The voters start, and one is stopped again, so three vote when the holders come. The two that missed the
upload are half of those, and vouch for the holders' folders. When the loan ends, last copies are erased.

It breaks P94. A right program lets a voter that has seen the rollback count by itself."""

import signal
import time

from _copied_folders import lost_by_a_rollback_of_six
from verdict import verdict


def start_all_and_stop_one(nodes, untouched, put_back):
    nodes.restart(*untouched, *put_back)
    time.sleep(2)
    nodes.kill(put_back[-1], sent=signal.SIGTERM)
    time.sleep(3)


lost = lost_by_a_rollback_of_six(start_all_and_stop_one)
verdict(bool(lost), f"{lost} acknowledged tables have no copy left; right is 0")
