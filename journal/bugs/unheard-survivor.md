# A recovery went on without a survivor that had more

**How it showed.** A survivor with a longer log [should stop a recovery](recovery-from-a-lagging-disk.md), or at least keep its log. In three cases it did not. Found by a tester of operations, the last by reading.

**Causes.**

1. *All nodes had new addresses.* The survivor tried the old voters in turn, and reached the recovered node only after that had taken in another node.
2. *The survivor's file could not be opened at its start.* It was blank meanwhile, and took the recovery's word. When the file opened, it set it aside without comparing.
3. *It came back after two recoveries.* A lineage named only what the last one had kept.

**Fix.** A node with a log and no leader calls at its seeds twice a second, and at the node whose recovery it refuses (`dissent::keep_calling`). A recovered node listens for one more failure timeout at its first start.
A file that opens late is judged as at a start, and the node takes back what it had believed (`dissent::guard`). A lineage also names what the first recovery kept. A survivor from before that
keeps its log and stays out. It does not stop the later recovery, since work has gone on.

A tester of the fix found a fourth: the survivor [spent a minute on a lost seed's name](lost-seed-name.md) before it called.

A survivor of a history that was itself recovered, and that missed two more recoveries, still set its log aside. A lineage now also names what the three recoveries before the last one kept.
A survivor from further back cannot tell whether it has more, so it keeps its log and stays out.

**Tests.** `lost-data/recover_at_new_addresses_goes_on_without_a_survivor.py`, `a_survivor_whose_file_opens_late_still_refuses_a_recovery_that_lags`, `so_does_one_that_returns_after_a_second_recovery`,
`so_does_a_survivor_of_a_recovered_history_that_misses_two_more` and `no_number_of_recoveries_hides_an_entry_that_one_of_them_lacked`.

Cost: work begins 4 s later after a recovery. A voter that has missed five recoveries, or two that an earlier release made, may need its folder moved away although it has nothing more. Format and protocol: two more fields in the lineage.
