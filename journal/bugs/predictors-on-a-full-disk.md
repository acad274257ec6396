# One full disk changed the last digits of a fit's later evaluations

**How it showed.** Found by a tester of the answers. With one of three disks full, a fit's second evaluation had other bits than its twin without a fault.

It takes about 80,000 sites, as a smaller file stays in memory.

**Cause.** The node with an anchor's verdict wrote the [predictors](../decisions/kept-predictors.md) to its disk, from which two others took their copies. If it could not, nobody got them, and the next evaluation chose its own.

**Fix.** The others take their copies from its memory. If its own disk is full, three are asked.

**Test.** `tests/bugs/numbers/a_full_disk_changes_a_fits_last_digits.py`, which needs root.

Cost: none in time. If no node has room, the predictors are still lost.
