# A spare was kept where none was due

**How it showed.** A backup of three small nodes was restored on one large one, which refused as `too_large` what it held easily. And an upgrade failed queued work for good, if it needed all three nodes.
Found by a tester of operations.

**Cause.** Members that are away count for ten minutes, so the one node was taken for the largest of three, and [kept as the spare](spare-node.md). The previous release kept no spare, but its fits were judged as new ones.

**Fix.** Members that are away can only make a verdict more lenient: what the others would accept by themselves is accepted, and a fit that is opened on one or two nodes keeps those.
The first leader of this release notes the last fit so far (`Command::KeepSpare`), and no spare is kept for that or an earlier one.

**Tests.** `memory/a_restore_on_one_large_node_keeps_it_as_the_spare.py`, `members_that_are_away_never_count_against_what_the_others_would_accept` and `a_fit_of_an_earlier_release_keeps_no_spare`.

Cost: such fits may need their largest node, and then wait for it if it is lost. Format: one more command, and one more field in the record.
