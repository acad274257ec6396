"""A recovery from a lagging log forgets an acknowledged dataset. Its files must be set aside (P55, operations.md).

They are not if the kept log knows them as something that passes: a table on loan, which was then uploaded for good, or
the parts of an upload, which was then finished. The one sorting after the recovery finds them wanted. When the loan
ends, or the upload is given up (as it is by itself after an hour), every copy is erased. In the control the kept log
knows nothing.
"""

from _forgotten_table import copies_left_by_a_recovery
from verdict import verdict

assert copies_left_by_a_recovery(None), "the control"
seen = copies_left_by_a_recovery("loan"), copies_left_by_a_recovery("part")
verdict(
    not all(seen),
    f"{seen[0]} copies are left of a table that was on loan, and {seen[1]} of a first part; right is some",
)
