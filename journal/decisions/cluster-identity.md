# Which cluster a node is of

> A key names one cluster, in place of guesses from seeds and timeouts; what became of each test.

## The problem

At ff42fc08, ten known issues lost or denied saved results, and nine were one family. A node inferred its cluster from its seeds, from who called first,
from how many voters a caller had, and from timeouts. Each fix was one more rule ([the restore drill](../bugs/restore-drill.md), [restored on every seed](../bugs/restored-on-every-seed.md),
[the old sole voter](../bugs/old-sole-voter.md)), and the next review found a case that the rule got wrong. The inputs do not hold the answer: a drill and a real restore give a node the same bytes.

## The design

The fact is stated once, and compared.

| Rule | Where | What it removes by itself |
|---|---|---|
| A key names one cluster, in the handshake too. A folder of another is refused | `identity.rs`, `handshake.rs` | empty nodes that join a copy or a stranger; clusters that halt each other |
| An id is drawn with its first log, by `init` or `restore`. Neither takes a key or overwrites one | `cli/founding.rs` | a second founding under the first's name |
| A node with a key is never the sole voter, and all first voters must answer once | `identity.rs`, `gate.rs` | a disk from before the growth that answers alone |
| An empty disk completes no majority | `gate.rs` | two former voters, one old and one empty |
| A restore revokes every token, and writes a new operator's | `part_from_original` | revived tokens; a copy that denies results to the original's clients |
| A node keeps only the files that the ledger names | `deletion.rs` | deleted files that stay on an old disk |

`identity::decide` is all that a node concludes at its start. Its test has all 84 combinations of folder, key and seeds.
Gone are halting, the fingerprints of seeds, the branches of a sole voter, the descent of copies, the file `found`, and the list of forgotten files.
[What remains impossible](../../docs/promises.md#what-no-design-can-prevent) is among the promises.

## What a start costs

Seconds until a local cluster takes work: the median and the worst of five alternating runs, on a machine with two or three times as many busy threads as cores.

| Nodes | A session's cluster: ff42fc08 | now | A new `cholla up`: ff42fc08 | now |
|---|---|---|---|---|
| 1 | 0.26, 0.30 | 0.25, 0.36 | 1.87, 2.03 | 0.32, 0.35 |
| 3 | 0.65, 0.74 | 0.43, 1.12 | 2.11, 2.37 | 0.60, 1.11 |
| 12 | 1.14, 1.38 | 0.78, 0.85 | 2.91, 3.05 | 0.96, 1.58 |

`cholla up` no longer listens 1.5 s for a cluster that it has forgotten. Founding by a command takes 15 syncs, and by itself made a session's cluster 0.07 s slower.
Three small changes, measured only together, won that back: a single scratch node founds itself, a voter joins as soon as it hears of an election, and readiness is polled more often.

## Options that lost

None of these was built.

- **Draw only a key, and let empty seeds found under it.** The key could be used twice.
- **An id for each disk,** as Kafka has. An old copy of a disk has the same id, and every stored vote would change.
- **Count a stranger at a voter's address as an empty disk,** as before. A refusal in the handshake is not authenticated, and a mistyped key may hide the very disk that has the last result.
  So a stopped cluster of three now waits until that node has its key and an empty folder. This loss of availability was [later undone](small-clusters.md), for the refusals that a mistyped key cannot cause.
- **Suspend tokens at a restore.** Resuming them would bring the revoked ones back.
- **Rename `--secret-file`.** It would break every command line for no gain.
- **Require the key from the first start after the upgrade.** A folder already names its cluster, so a bare secret is safe with it. Only an empty folder needs the key.

## Wrong guesses

- *A recovery that was refused stays refused, since it needs its other voters.* They can all be empty nodes. The old wait for every seed had covered the next start. The objection is now kept on disk.
- *Erasing unknown files is safe once the key is checked.* A node whose ledger cannot be opened may hold a longer log than a recovery kept. It erases only condemned files until it has read its folder.
- *The ledger's answer is all that erasing unknown files needs.* A node never asked until its cluster's first deletion. It now asks when it joins, and every ten minutes.
- *A new token file is enough.* An operator who copies only the new key leaves the old token in force. The token that `init` writes now names its cluster too. One made by hand cannot be checked.
- *A refused start changes nothing.* It left a blank ledger, which `cholla init` then refused. A service that is started too early does just that.
- *`cholla up` can grow its cluster before it starts the nodes.* If they then fail on a bad flag, the folder must still serve one node. A first log that has had no leader can be begun again.

Stored lineages lose their branch. Two branches of one old cluster that had each gained voters, and never met under the earlier release, are now one lineage, and are handled as a quorum that went back in time.

## Two voters and an empty disk

One written disk beside an empty one is no majority, so two voters that lose a disk wait. An independent check found two plain ways there that ff42fc08 had survived.

- **`cholla up --nodes 2` after one folder was removed** waited three minutes and gave no reason. A node waits because the votes may have passed to nodes that are down, and `up` knows that it has no others.
  So it now recovers from the other folder, if that log names just these two voters and has all that its node knew to be committed. It cannot tell if that folder is also an old copy, but then no disk of its own has the later results.
  Any other start that takes 15 s prints the node's reason.
  That recovery (4c6b7d7a) was taken out again: an old copy beside an empty folder would have denied saved results in silence. `up` says what it waits for, and the operator runs `cholla recover`. [A receipt](small-clusters.md) has since told the two cases apart.
- **Of three nodes, one is down for 16 s and a second is wiped.** If the lost voter kept its seat, a restart of either other node would wait for all three, until the lost machine was replaced.
  A restart is far commoner than a second lost disk. The third node's log [now vouches](small-clusters.md) that it got no vote since.

## What became of each test

Every case in `tests/bugs` keeps its name, and its text still describes the bug as it was found. `Nodes.give` puts **one secret** into every key, as the old cases had, so only the id keeps two clusters apart.
A restore names two or three voters where it named one address, and `init` stands for `found`. Cases that are not listed changed in nothing else. A star marks one that was expected to fail.

| Case in `lost-data/` | The mistake now | The verdict now |
|---|---|---|
| `an_old_disk_beside_an_empty_one_answers_for_former_voters`\* | same | same |
| `emptied_seeds_join_a_copy_with_the_same_seeds`\*, `an_emptied_node_joins_a_cluster_founded_apart_with_its_secret`\*, `an_emptied_node_joins_a_copy_while_its_true_seeds_are_down`, `an_emptied_node_follows_a_retired_seed_into_a_copy`, `an_added_node_follows_retired_seeds_and_halts_the_cluster`, `a_copy_with_the_same_seeds_takes_an_emptied_node`, `a_copy_with_the_same_seed_names_loses_a_node_to_the_cluster`, `a_restored_copy_takes_an_emptied_node`, `a_cluster_takes_back_a_seed_that_has_moved` | the other cluster has its own key, and two voters or more | same |
| `an_emptied_node_joins_a_copy_at_its_only_living_seed`\* | the trial has a spare machine as its second voter; the emptied node keeps its key | same |
| `abandoned_machines_halt_a_successor_that_reuses_one`\*, `abandoned_machines_halt_the_restored_cluster` | the old machines keep their key | same |
| `abandoned_machines_serve_beside_the_restored_cluster`\* | they boot with the new key, and then with their own | was: one halts, or both agree. Now: they do not start; then `unauthorized` there, and `saved` in the cluster in use |
| `a_copy_on_most_seeds_serves_beside_the_cluster`, `a_second_cluster_serves_beside_one_restored_at_a_higher_seed`, `a_second_cluster_serves_beside_a_restored_one_without_a_quorum`\* | the second cluster has its own key | was: it halts. Now: each of its nodes says `unauthorized` |
| `a_copy_on_retired_seeds_halts_the_cluster` | same | was: no halt on three nodes. Now: `saved` on all three |
| `a_copy_at_a_seeds_address_halts_the_cluster`, `a_foreign_backup_at_a_seed_halts_the_cluster` | the copy has its own key | **Weaker.** Was: two of three restarted voters serve beside the copy. Now: they are `unavailable`, and serve once the third is emptied. The copy says `unauthorized` |
| `a_halted_old_disk_halts_its_grown_cluster`\*, `a_recovery_halts_for_a_restore_of_a_newer_backup`\*, `a_recovered_cluster_halts_for_an_unused_restore`, `a_shorter_restore_halts_a_longer_that_has_not_led`, `an_unused_restore_halts_the_one_that_has_saved_work` | the forgotten restore keeps its key and a second voter, so it serves | was: no `not_found`, and some `saved`. Now: `saved` on every node in use, and `unauthorized` on the others |
| `a_restore_halts_for_one_that_can_never_lead` | same command on every seed; all get the last key | **Needs an operator.** Two seeds refuse their folders; emptied, all three say `saved` |
| `clusters_of_one_serve_side_by_side_at_the_seeds` | each seed keeps the key of its own restore | **Needs an operator.** Was: some node is ready, and none denies. Now: all say that the keys differ; with one key, all say `saved` |
| `an_only_seeds_old_disk_answers_alone`\*, `a_disk_from_before_growth_answers_alone`, `one_old_disk_erases_saved_results_on_every_node` | grown by `init --from` | same, but **the refused disk is emptied,** as its node advises, before the last reading |
| `an_old_disk_grows_a_second_history` | grown by `init --from` | was: the two halt once they meet the rest. Now: they never answer; the disk is emptied as above |
| `an_old_cluster_of_one_serves_beside_its_restored_successor` | same | was: it halts. Now: it does not start, and the successor says `saved` |
| `one_empty_disk_founds_a_second_cluster`, `one_seed_that_ran_alone_halts_the_cluster` | the first is grown by `init --from` | same |
| `emptied_seeds_found_a_second_cluster_beside_a_restored_one` | no `found`; `init` on emptied seeds is in the two `a_second_cluster_*` | same |
| `a_seed_on_loopback_that_listens_on_one_address_founds_nothing`\* | `init` is given the names, and then the addresses | it refuses the names and says why; the cluster is then founded, with the seeds still named |
| `a_seeds_own_name_on_loopback_keeps_a_cluster_from_being_founded`, `a_late_seeds_name_keeps_a_cluster_from_being_founded`, `a_sole_voter_does_not_name_the_seed_that_it_lacks` | `init` is given addresses, and the seeds keep their names | same |
| `a_lost_seeds_name_keeps_every_node_from_starting` | the founder that must fail is `init` | same |
| `a_lost_seeds_name_keeps_a_survivor_from_being_heard`, `a_silent_name_server_keeps_a_survivor_from_being_heard` | the new machine is the second voter | stricter: the refusal must name the longer log |
| `recover_at_new_addresses_goes_on_without_a_survivor`, `recover_discards_results_that_a_survivor_has`, `recovering_twice_discards_a_survivors_results` | the new voters are the bystanders in the first, and both survivors in the others | same |
| `a_batch_takes_other_answers_after_a_recovery` | two nodes, since a recovery names two voters | same |
| `a_model_computes_on_other_data_after_a_restore`, and `clients/a_model_does_not_outlive_a_restore` | the open session is given its new token, or it would only be refused | same |
| `hangs/a_restore_fails_unfinished_work_as_too_large` | two nodes of four lead early, where one did | same |
| `security/a_restore_revives_a_token`\*, `security/an_old_folder_keeps_a_deleted_dataset_that_is_forgotten`\* | same | same |

| Other test | Now |
|---|---|
| `a_floor_holds_whichever_disk_is_stale` | there is no floor unless most voters have a log |
| `a_cluster_grows_to_five_voters_*` | its first step is that of `init --from` |
| `each_voter_in_turn_can_be_wiped` | two voters must say why they wait, and keep every result after `recover` |
| `a_disk_from_before_the_cluster_grew_*`, `a_seed_that_once_ran_alone_*` | the folder is refused, and emptied |
| `nor_does_one_that_an_emptied_former_voter_has_elected` | split in two: an empty disk elects nobody; two old disks do, and still overwrite nothing |
| `a_refused_recovery_does_not_answer_at_its_next_start` | stricter: its other voter is up |
| `a_survivor_whose_file_opens_late_*`, `a_recovery_erases_no_file_*` | they wait for no leader, since a recovery has none without its second voter |
| `deleted_datasets_are_forgotten_*` | a forgotten file is always to be erased |
| `test_founding.py` | the same mistakes with `init`; a second cluster says `unauthorized` where it halted |
| `test_backup.py` | a token from before the backup is refused, and `inherit` returns its work |
| the checker's `grow`, `first_disk` and `recover` | `init --from`; the first disk must be refused, and is emptied; the surviving voters are the new ones |

A copy that an earlier release restored had no test. It has an id of its own, so it is the case of a cluster that was founded apart.
