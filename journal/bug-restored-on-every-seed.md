# A backup that was restored on every seed made clusters that served side by side

**How it showed.** Found by a tester of operations, who ran `cholla restore` on three seeds in place of one. All three took work, and denied each other's results.

**Cause.** No cluster halted for one that had a single voter, since that is usually [a stray folder](bug-restore-drill.md).

**Fix** (`is_second_to`). A restored cluster that is still alone on a seed halts when it meets another such with the same seeds, if that has a longer log. Of two that are as long, the later halts.

At first the later always halted. A tester of the fix found that an unused restore then halted one that had saved results, and denied them.
The next found that a restore or a recovery that had not yet led counted as having no log. Its length is now the entry at which it began.

**Tests.** In `lost-data/`: `clusters_of_one_serve_side_by_side_at_the_seeds`, `an_unused_restore_halts_the_one_that_has_saved_work`, `a_recovered_cluster_halts_for_an_unused_restore` and `a_shorter_restore_halts_a_longer_that_has_not_led`.

Cost: an abandoned restore with a longer log, as from a newer backup, halts the one in use if it is started before that has a second voter. Nodes that have joined halt too. Move its folder away. Each can serve until they meet.
