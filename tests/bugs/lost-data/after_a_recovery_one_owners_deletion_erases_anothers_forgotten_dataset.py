"""Two owners upload the same table, and a recovery forgets the second. Its file must be set aside (P55, operations.md).

The sweep after the recovery finds it wanted, so the first owner's deletion erases every copy. In the control there
is no second upload, and no copy may outlast the 14 days for which files are set aside (P51).
"""

from _forgotten_table import copies_left_by_a_recovery
from verdict import verdict

assert not copies_left_by_a_recovery("another's", is_made_lasting=False, days_later=14), "the control"
seen = copies_left_by_a_recovery("another's")
verdict(not seen, f"{seen} copies are left of the second owner's table; right is some")
