# `cholla recover` threw away results that a survivor had

**How it showed.** Two voters of three survived, and the operator recovered from the one that lagged. The other set its longer log aside and joined. One saved result of four was left.
Found by the audit of 04f2766.

**Cause.** Every node preferred any later lineage. The command sees only one disk, and nothing compared it with the others afterwards.

**Fix.** A recovery's lineage names the last entry that it kept. A node with a later entry that a client may have been told of keeps its log, and says so in each greeting
(`seat/dissent.rs`). The recovered node, which takes no work while it is alone, then gives up its seat. Both name the node with the longer log. A recovery from that one
wins over the first, because it kept more.

A node may return only after the recovered cluster has gone back to work. It does not stop that cluster. It keeps its log and stays out if it knows that a missing entry was
committed, and for that a voter now writes down the last commit that it has heard of, with its next entries or within a second.

At first a survivor judged only by an open file. So it gave way if a greeting came while it was stopping, in two runs of 72.

A second `cholla recover` on the same folder got past all this, since it seemed to come from a later history (`lost-data/recovering_twice_discards_a_survivors_results.py`). A recovery that has taken no
work is now only repeated, and names the same last entry. Nor does it let any file be erased: it ends the uploads that it knows as unfinished, which the longer log may have recorded
(`a_recovery_erases_no_file_while_it_may_be_refused`).

Letting the survivor take over by itself was the other option. It could race with the first recovery, and leave two working clusters.

**Tests.** `lost-data/recover_discards_results_that_a_survivor_has.py`, `a_recovery_from_the_survivor_that_lags_is_refused_and_names_the_other`, and the two that follow it in `tests/cluster/disks.rs`.

Cost: a second `cholla recover`, if the first was on the wrong node. On a voter, one more value in each transaction, and at most one more sync a second. Format and protocol: one more field in the lineage, and two in the greeting.
