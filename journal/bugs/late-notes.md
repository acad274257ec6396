# Last copies were erased, since the note of the history was late, unsynced or in the wrong place

**How it showed.** Found by the independent testing of storage and of operations, and by review.

| Case | What happened |
|---|---|
| `lost-data/a_restore_on_three_voters_ignores_the_note_of_a_cluster_of_one` | A member never read a cluster of one's note, and took a missing one for an unchanged history. It erased last copies |
| `lost-data/older_ledgers_erase_a_dataset_that_was_finished_long_before_the_stop` | Nothing made the holders note an upload's `finish`, for up to ten minutes. Older ledgers then erased every copy |
| `security/after_a_power_cut_a_cluster_of_one_keeps_deleted_tables` | The note was never synced. An empty one read as another history, so deleted tables stayed for 14 days |
| `security/a_restored_cluster_of_one_keeps_the_datasets_that_are_deleted_later` | A restore wrote no note, with the same effect |

**Cause.** The note was a by-product of the sweep. Nothing that depended on it waited for it.

**Fix.** There is one note, `datasets/history.txt`, and it is synced.

- The first file that is saved in a folder begins it, also in a restore. So files without a note are always set aside. `cholla init --from` renames the history in it, and keeps its mark.
- Before a dataset is acknowledged, the node that took the request asks its holders to sweep (`node/src/datasets/noting.rs`). It waits for two notes of each file, or for one if the second takes over 2 s.
  It refuses if no holder answers. If all say that their disks take no write, it acknowledges, and they keep trying. That covers uploads, parts, a `finish`, listed sites and maps. A fit that keeps a lent dataset asks too, but stands whatever the answer.
- Earlier releases' notes are read in both their places.

| Option | Why not |
|---|---|
| Keep the note beside `datasets/` | It would go back with the ledger if `datasets/` has its own disk, and be lost if only that folder is kept |
| Send the new mark to the holders | A holder must first ask whether its old mark still holds, or it would write over the evidence |
| Have `finish` only order a sweep | That leaves a window, and wakes every member |
| Write the note in place, with one sync | An older note that is copied over it would not show (below) |

**Cost.** An upload waits for one more reading of the ledger and two syncs, and for two more if the folder was empty. Amid an upgrade, holders of the earlier release cannot be asked, and the old window stays.

## Whole folders

If a folder goes back together with its note, its bytes are those of a sound folder of that time. But a folder that is restored file by file is made of other *files*.
So the note records its own inode and time of birth, as the ledger's file does, and its folder's. At first a node set its files aside if its note was a copy, and the leader was started on a copy too.
Without the second condition, every node that is moved by copying would keep deleted tables for 14 days. A cluster that is copied as a whole still does, since nothing tells that from a rollback.

The independent testing of this fix found four faults in its first version, which are mended:

- A leader without files has no note, and vouched for folders that had been copied over. Such a note now needs no leader's word.
- The leader counted as a copy for as long as it ran, so the last of three voters that were moved in turn set its files aside. A leader that is no copy now clears that doubt in the others. That [left a copy that leads at once](a-moved-leader-keeps-deleted-tables.md).
- The notes of format 23 counted as originals. They now count as copies, so the leader's file decides.
- Holders with full disks could write no note, so a table that they had was refused for good. On a full disk the note is now written in place.

**Tests.** The cases above, `lost-data/whole_older_folders_erase_a_table_that_was_acknowledged_since`, `test_set_aside.py`, and the simulator's `older_ledgers`.

The independent testing of the mended version found two more ways, and a reading of the code two others. 5f7bdd7f loses the table in the first two too.

| Case in `lost-data/` | Cause |
|---|---|
| `an_older_folder_that_is_copied_over_a_full_disk_erases_an_acknowledged_table` | A note that is written in place keeps its inode, so the older note that is copied over it passed for an original |
| `a_ledger_that_is_copied_over_vouches_for_a_restored_folder_of_datasets` | After `rm -r data/datasets; cp -a backup/. data` the leader decided, and its ledger had kept its inode |
| `voters_without_files_vouch_for_holders_that_went_back` | The same, where the leader has no note that could count against it |
| `a_holder_that_starts_late_misses_that_all_folders_went_back` | A leader knew only until its next restart that it was a copy |

[The voters' notes have replaced the leader's word](../decisions/guarantors-for-copied-folders.md), which mends the last three. For the first, a write in place now replaces an empty file that the note names.

The independent testing of storage found four faults in that version. A voter said only since when it knew the history, so a new one looked like one that had gone back, and one that had seen a rollback was outvoted.

| Case | Cause |
|---|---|
| `lost-data/voters_that_missed_an_upload_vouch_once_another_has_left`, `lost-data/voters_that_missed_an_upload_vouch_if_another_starts_late` | Half of *today's* voters were enough. Two that had missed the upload were half of three |
| `lost-data/a_leader_that_is_put_back_in_place_clears_the_other_voters_doubt` | The leader's word cleared the doubt of a copied ledger before the voter had read it |
| `security/a_node_that_is_moved_after_the_cluster_has_grown_keeps_deleted_tables`, `security/a_node_that_is_moved_while_the_cluster_grows_keeps_deleted_tables` | A new voter learnt only what half the voters knew, and three of five were new |
| `security/an_upgrade_onto_new_disks_keeps_deleted_tables` | [See below](#an-upgrade-onto-new-disks) |

Now [one voter that has seen a break overrules all others](../decisions/guarantors-for-copied-folders.md), and a new voter learns from any that knows.

## An upgrade onto new disks

A voter of format 24 or before keeps no evidence, so the leader's word stands for it. If a voter is upgraded and copied in one stop, and comes back as the leader, nobody vouches for it. It sets its files aside, and so do those that are copied after it.
Nothing is lost, but deleted tables stay for 14 days. To believe the earlier voters unasked would erase last copies when a partly upgraded cluster is put back.
It showed in 9 of 30 upgrades from 5f7bdd7f, and in 10 of 30 such upgrades to 252daf64.

**Fix.** The earlier voters do give evidence: their heartbeats name their incarnations. If half the voters are still the processes whose joining is in the copied log, no majority has been put back since, and the leader drops its doubt (`ledger/src/leader/continuity.rs`).
The case then showed in none of 32 runs, against 7 of 12 just before. **Cost:** a leader on a copy holds the first sweeps until it has heard those voters, for 4 s at most.

## A power cut just after a late copy

The simulator's `tables_on_bad_disks` found this, in one of 480 seeds of all scenes. By its log, a node erased a deleted table, noted that, got a copy of it again, and lost power before its next sweep.
That looks like a ledger which lacks a later upload (`Findings::judge`), so the file was set aside, and stays for 14 days. Seed 372 showed it. We did not try to show it with 252daf64, whose `judge` is the same.

| Tried or weighed | Why not |
|---|---|
| A note that has no count of deletions while its folder is empty | Built. The seed still failed |
| Believing the deletion of any file that is newer than the note | An upload is acknowledged even if its holder's disk refuses the note. Under an older ledger that file would then be erased |
| Lowering the note's count before an erased file is saved again | The same, if the disk takes that write and refuses the next |
| Refusing a late copy with an error | An upload that races with a deletion would fail, where it now makes its copies again |

**Fix.** The judgement is unchanged, and the state that it misread no longer arises (`node/src/datasets/pending.rs`). A node asks the ledger before it saves a file that it lacks, and drops one that has been deleted.
That equals a copy that was saved and erased at once: the file's era has ended, so the ledger does not record it. From before the question the sweep treats the file as present, so the note counts no deletion that it has yet to carry out.

**Cost.** One more reading of the ledger for each new copy, and a node that reaches no leader saves none. **Test.** The scene `late_copies`.

## Voters that are put back in place

Half the voters held no copy of a table, and got a snapshot from their last ten minutes written over them in place, while the holders' folders were cleared first. The table was erased (`lost-data/voters_that_are_put_back_in_place_vouch_for_holders_that_were_cleared`).
We had taken that for a move of the holders, which no program could tell from it. But it looked so only because those voters had not renewed their notes since the snapshot.

**Fix.** An upload now also waits for the notes of a majority of the voters, for 10 s at most (`node/src/datasets/noting.rs`). Each is a new file, so an older one that is written over it shows, and every half of the voters has one. The case then passed in nine runs of nine.

**Cost.** Each upload makes up to five more nodes read the ledger and sync twice, beside the holders. Uploads that come together share that. We have not timed it.
Voters of format 23 give no note, so amid an upgrade there may be no such majority. With one of them paused, an upload then waits the whole 10 s: the independent testing saw that in three runs of three. It is open.

## What cannot be mended

`lost-data/a_disk_that_is_rolled_back_erases_a_table_that_was_acknowledged_since` rolls back the block devices under all voters and holders. Compare two pasts:

1. A table is lent, the cluster stops, and it starts again.
2. A table is lent, and the cluster stops. Its disks are snapshotted. It starts, the table is uploaded to last, and it stops. The disks are rolled back, and it starts again.

At the last start every byte, inode and date on every disk is the same in both, and no process has survived. So any program does the same in both when the loan ends. P51 demands that it erases the table in the first, and P94 that it keeps it in the second.
Nothing of the later upload exists, so no name or number on a deletion helps. The bytes that are left are the loan's. Had the table not been lent, the rollback itself would have erased it.

One promise must give way. Setting files aside after every stop of the whole cluster would keep deleted tables for 14 days after each power cut or restart of a laptop, and would still miss a snapshot that includes the memory.

The same holds whenever what is put back equals a sound state, inodes included:

- The originals are kept, the cluster runs on copies, and then goes back to the originals (`going_back_to_the_original_folders_erases_a_table_that_was_acknowledged_since`).
- A folder of format 23 has a note that names no inode. If its ledger is copied over in place and its later note is removed, it equals a folder that is being upgraded (`folders_of_format_23_that_are_put_back_in_place_erase_an_acknowledged_table`).

One more is known only from reading the code. While a silent voter would decide, a voter that has gone back waits up to 15 s before it declares the break. If all such voters die in that time, those that missed the upload may teach their successors.
