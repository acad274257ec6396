# A backup that was restored on every seed made clusters that served side by side (the fix has open bugs)

**How it showed.** Found by a tester of operations, who ran `cholla restore` on three seeds in place of one. All three took work, and denied each other's results.

**Cause.** No cluster halted for one that had a single voter, since that is usually [a stray folder](restore-drill.md).

**Fix** (`is_second_to`). A restored cluster that is still alone on a seed halts when it meets another such with the same seeds, if that has a longer log. Of two that are as long, the later halts.

At first the later always halted. A tester of the fix found that an unused restore then halted one that had saved results, and denied them.
The next found that a restore or a recovery that had not yet led counted as having no log. Its length is now the entry at which it began.
A third found that it halted for a folder that was restored for another address, and so can never lead. It no longer does (`a_restore_halts_for_one_that_can_never_lead`).

**Tests.** In `lost-data/`: `clusters_of_one_serve_side_by_side_at_the_seeds`, `an_unused_restore_halts_the_one_that_has_saved_work`, `a_recovered_cluster_halts_for_an_unused_restore` and `a_shorter_restore_halts_a_longer_that_has_not_led`.

**Still open.** That tester found two more harms of this fix. Each needs a forgotten restore on a seed and a second fault, and ends with every node halted. No disk is changed.

- `a_recovery_halts_for_a_restore_of_a_newer_backup`. A recovered cluster has one voter again, so the rule applies to it.
- `a_halted_old_disk_halts_its_grown_cluster`. A node with a disk from before its cluster grew halts by this rule. It then learns of that cluster, and spreads the halt. To stop a halted node from learning would change every kind of halt, and there was no time to test that.

Both are expected to fail. The fix stays, because these are outages that are announced, and the old bug was a wrong answer after one plain mistake.

Cost: an abandoned restore with a longer log, as from a newer backup, halts the one in use if it is started before that has a second voter. Nodes that have joined halt too. Move its folder away, and remove `second-cluster` from the others. Each can serve until they meet.
