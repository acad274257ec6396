# Small clusters that waited for an operator

> When two or three voters can go on without an operator, the model that checks it, and the histories in which they cannot.

## The problem

At 555d46dc, eight ordinary faults left a cluster of two or three voters waiting. Three of them had been survived at ff42fc08, by trust that could also deny saved results.
The aim was to go on wherever [the fault model](stale-disks.md#the-fault-model) allows it: any crashes and cuts, and one disk that is old or empty.

## The design

The choice of voters is unchanged, and so is who may vote. The gate takes three more kinds of evidence.

| Evidence | Why it is safe | What it ends |
|---|---|---|
| **A third log.** Two voters, one of them empty, go on if a node that voted beside both answers with its log | Each of two voters has every result. Had the third got a vote since, its log would be the newest. Two logs of three is what the gate asks of three voters | [one lost disk of three](../bugs/two-voters-and-a-wiped-disk.md); a lost disk after [a slow shutdown](../bugs/slow-sigterm.md) |
| **A vacant seat** (`survey/vacancy.rs`). A folder that has moved testifies for its old address. A machine with another cluster's folder counts as an empty disk | At worst either is the one faulty disk. The seat casts no vote, and is fenced like a silent one. A moved log counts only once a voter has copied all of it | [a new address](../bugs/voter-moved-during-a-stop.md); [a stranger](../bugs/stranger-at-a-voters-address.md) |
| **A receipt** (`disk/receipt.rs`), for `cholla up --nodes 2` alone | No answer leaves before the receipt has its entry, so a log that reaches it lacks nothing. It is removed before any change of voters | [a lost folder of two](../bugs/local-pair-lost-a-folder.md) |

[Voters that move in turn](../bugs/moved-voters.md) needed only a truer readiness.

**What it costs.** Some pairs of faults that used to end in a wait now end as they always did with three voters. An old copy of one voter, an empty second and a third that has been down since before that copy are, byte for byte,
the first row's case, and so deny what was saved after the copy. The same goes for an old copy beside a stranger, or beside a second old copy at a new address. Each takes two bad disks. They [wait again](../bugs/two-bad-disks.md), unless the old disk was rolled back in place.
The stranger's word is not authenticated. A local pair syncs once more before an answer. A node that refuses its folder exits one failure timeout later.
A folder learns its address at its first start under format 19, so it must not move at that very start.

## The model

`crates/ledger/src/survey/model.rs` hands the real `weigh` every scene of a small world: every sequence of sets of voters, stopped at every step of a change; every part of the log that each node can have;
any nodes silent or moved; any retired ones emptied or taken by a stranger; and one faulty disk of any age. It demands three things.

- An open gate's floor covers all that was committed. The one exception is the [former quorum](../../docs/promises.md#what-no-design-can-prevent): an old copy, a second outdated log and an emptied retired voter, with no better node in reach.
- Some node that can vote has that floor.
- With all nodes up and one of them at fault, the gate opens, but for the cases of two voters below.

| Nodes | Changes | Scenes | The gate opens | It has to | Former quorums | In CI |
|---|---|---|---|---|---|---|
| 3 | 4 | 1,097,129 | 204,967 | 135,748 | 0 | yes |
| 4 | 2 | 8,925,176 | 1,807,637 | 602,769 | 192 | yes |
| 5 | 1 | 11,967,068 | 2,556,190 | 297,422 | 0 | yes |
| 4 | 3 | 125,166,721 | 25,648,461 | 8,852,335 | 7,768 | no |
| 5 | 2 | 518,562,905 | 111,819,673 | 16,289,353 | 5,762 | no |

It caught three planted faults: a pair that needs no third log, a gate that ignores that log, and a moved log that counts before it is copied. It missed two. One was a third log that vouches for any number of voters, which denied nothing on four nodes.
The other was a receipt that is not compared with the log. That takes two bad disks to show, as `tests/cluster/small.rs` has.

It has one term, so it says nothing of votes. `seat/tests.rs` and `tests/cluster/fences.rs` test those.

## Under load

At 31a76779 the checker kept 24 of 24 promises in two runs of its faults of disks and restarts (`--wide-sites 2000`): seed 7231 on three nodes (48 faults, 9,786 results), and seed 7251 on five that grew from one (56, 13,325).
It has no fault that moves a folder or puts a stranger at an address.

## Where waiting is the only safe answer

In each row the nodes that are up have the same disks, and hear the same, in both histories.

| The wait | It could go on if | It must not if | What ends it, as the refusal says |
|---|---|---|---|
| All three stop, and C never returns | A and B are sound | B and C saved a result while A lagged, and B came back on a disk from before it | `cholla node` at C's address, on an empty folder |
| B restarts within 16 s of C's loss, while A runs | C is dead, and B was only down | A was cut off meanwhile, B and C saved a result, and B came back old | the same |
| Three of five get SIGTERM in turn, D and E stop, and E never returns | D is sound | D and E went on, as they must after three have left, saved a result, and D came back old | the same, at E's address |
| B and C of three come back empty | A has everything | B and C saved a result while A lagged | `cholla recover` on A |
| B of two machines comes back empty | A is sound | the cluster grew, B retired, and A came back on a disk from before that while the new voters are down | `cholla recover` on A |
| B and C of three, or [B of two](../bugs/one-of-two-voters-moves.md), have new addresses | the folders were moved | they are copies, and the originals still vote: B and C as a quorum out of reach, or B with voters that joined after an old disk of A was copied | the old addresses, or `cholla recover` |
| C has its folder and a wrong key | A and B are sound | as in the first row. C's disk is sound, so B's is the only fault | the right key |
| A backup was restored on every seed, and each has its own key | the operator meant one cluster | two are drills, or were restored from other backups; nodes with different keys cannot even prove to each other which backup they have | one key on all, and then as below |
| The same, but all have one seed's key; or a folder of a cluster of one is given a key | the key is right, and the folder is to be dropped | the folder is the true restore, or the only copy of that cluster of one, and the key is left over | moving the folder away |

The row of two machines was seen to deny results (`an_old_disk_beside_an_empty_one_answers_for_former_voters`), and so was the first (the checker's `no_witness`).

## Options that lost

None of these was built.

- **Never shrink to two voters.** After one machine's death, any restart of another would be the second row above, for as long as the dead one is not replaced. The third log gives what three seats would have given, without that.
- **Let SIGTERM keep the seat.** A shutdown in turn would then keep five voters. But a cluster that is scaled from five nodes to two would stop with no fault at all, and its folders might already be destroyed.
- **Know a voter by its disk.** Only one process can listen at an address, but a folder can run twice. Two copies would vote in two majorities. So a moved folder testifies, and does not vote.
- **Let `cholla up` recover a pair unasked,** as 4c6b7d7a did. It cannot tell an old copy. A mark that `up` writes when it stops would miss every crash.

## The tests that had expected an operator

| Test | Demands now |
|---|---|
| `a_copy_at_a_seeds_address_*`, `a_foreign_backup_at_a_seed_*`, the ledger's `a_seed_that_once_ran_alone_*` and `a_disk_from_before_the_cluster_grew_*` | two voters of three serve before anyone touches the third. `a_refused_folder_keeps_*` demands it of whole nodes |
| `each_voter_in_turn_can_be_wiped` | as before, since two machines must wait. `each_of_two_voters_with_a_receipt_*` demands that a local pair does not |
| `a_shutdown_that_waits_for_each_node_*` | It demanded what the third row rules out. Now the last two must save a result, the refusal must name the absent one, and an empty node there must end the wait |
| `a_restore_halts_*`, `clusters_of_one_serve_*`, the checker's `first_disk` | as before: the last two rows |
