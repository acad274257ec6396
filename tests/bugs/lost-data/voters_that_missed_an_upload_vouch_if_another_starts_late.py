"""Two of five voters are down while lent tables are uploaded to last. All other nodes are then put back from a
snapshot. Four voters start, and shrink to three before the other nodes come. The two that missed the upload are half
of those, and vouch for all folders. When the loan ends, last copies are erased.

It breaks P94. A right program holds a copied voter to half the voters that it started with."""

from _copied_folders import lost_by_a_rollback_of_six
from cluster import wait_until
from verdict import verdict


def start_all_but_one(nodes, untouched, put_back):
    nodes.restart(*untouched, *put_back[:-1])
    wait_until(lambda: nodes.seats(untouched[0]) == 3, "three voters")


lost = lost_by_a_rollback_of_six(start_all_but_one)
verdict(bool(lost), f"{lost} acknowledged tables have no copy left; right is 0")
