"""Two owners have one table, and a recovery forgets the second. The holder's folder has lost its extended attributes,
as by `cp -r`. The file must still be set aside (P55, operations.md).

In about a third of the trials a repair dates the copy before the folder is sorted, and the first owner's deletion then
erases it. In the control the attributes are kept.
"""

from concurrent.futures import ThreadPoolExecutor

from _forgotten_table import copies_left_by_a_recovery
from verdict import verdict

assert copies_left_by_a_recovery("another's"), "the control"
with ThreadPoolExecutor(4) as pool:
    left = list(pool.map(lambda _: copies_left_by_a_recovery("another's", keeps_dates=False), range(8)))
verdict(not all(left), f"the trials left {left} copies; right is some in each")
