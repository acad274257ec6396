# A node advised giving up data, and a lost node vanished from view

> A recovery is advised only on proof of a standstill. Lost nodes are listed in the record until they are back or forgotten.

## Advice to recover

In a run on 499 machines a rack with the leader was cut off. Some 20 s later a sound node logged that the cluster awaited two voters, and advised `cholla recover --accept-loss`. Four voters of five were up, one of the two among them.

That text came from the gate, which a node passes before it votes. It needs four disks of five within a second. Any round that fell short was reported with the one message, which ended with the command. So one cut and one slow answer were enough.
The message also went to clients, and through `HeldUp` to other nodes. `a_node_that_is_cut_off_advises_a_recovery` makes three such cuts, and 2bd36ceb gave the advice in all three.

Every text that names a recovery, or moving a folder away, was read again:

| Text | Rested on | Now |
|---|---|---|
| `VotersAwaited` | one round's silence | names the voters, says that the cause is unknown, and says to keep every folder |
| `TooFewLogs` | one round in which all answered. A commit between two answers can look like that | needs the proof below |
| `LogKept`: "recover from that if the other voters are gone" | two logs compared, but silence for the rest | says only which folder to keep |
| `LongerLog`, and a release that cannot read a recovery | an operator's recovery, and the other node's own answer | unchanged |
| refusals to start | the folder and the key, both read | unchanged |

The status, the page and the clients have no such advice of their own.

The proof (`ledger/src/survey/advice.rs`) is that for two failure timeouts, in every round, no leader has answered this node, it is a voter, it has heard a majority's disks, and each other voter's machine has refused the connection.
Only then do `TooFewLogs` and the new `VotersStopped` appear. Short of that proof, a node says only to start the voters whose machines refuse connections, if more nodes answer than refuse (`VotersNotRunning`).
Without that, `a_shutdown_that_waits_for_each_node_leaves_two_voters` found no remedy in the refusal. A first try asked for the proof without its wait, which one voter of two can never have. These options were weighed, and not built:

| Option | Why not |
|---|---|
| wait longer before advising | a cut can last any time; that one lasted 70 s |
| keep quiet only while a leader answers | a node in the rack that is cut off has no leader |
| take any refused connection for proof | a firewall refuses too, which is the case's third cut. Hence the majority |
| never advise it | when the disks themselves show that waiting is useless, the operator should be told |

**The cost:** a machine that is switched off is silent, and so is a lost majority. There the message points to the manual and gives no command. A firewall that rejects a minority's ports, while no leader exists, still passes for stopped nodes.
An earlier release cannot read `VotersStopped`, and says "no quorum" instead.

## Lost nodes

The status listed members, and an eviction removes a member. After 16 s the lost voter's seat went too. So three nodes with one dead showed "2 of 2", and `living_voters < voters` was false just when it mattered.

The record had two lists that look as if they would do. `missing` has bare addresses, and keeps one whose folder has moved. `absences` includes nodes that left on purpose, and any newcomer fills one, so a loss would vanish when the cluster grew.
A list in the leader's memory would not outlast it. So there is a third list, of at most 1,024, which begins with format 22 and decides nothing.

- A node is back when its folder is. An address counts only for a folder that is not known, since pods swap addresses.
- A new machine at a new address does not clear an entry. Nothing tells a replacement from growth, and a dead machine that has silently gone from view is the fault itself. `cholla forget` is the operator's word.
- `cholla leave` was not reused for that. It promises that copies were handed over, which a lost node cannot do.
- A node that hands over after SIGTERM was at first never listed, so a machine that shut down left "2 of 2" and a quiet alert. It is now listed if fewer than three stay. Listing every such node would raise an alert at each scaling down.
- The end of an upgrade lists the earlier losses, from the `absences` whose addresses are `missing`.
- The metric `voters` counts lost nodes only up to three voters. Counting every former voter would keep the alert firing on a large cluster that has long since filled the seat.

## The page

A fit that was not among the newest 200 was replaced by another, without notice. The address is now the only record of the choice, the card asks for its fit by id, and a reply to an earlier choice is dropped.
Rows were rebuilt at each refresh, so they were chosen on `pointerdown`, which a swipe also fires. They are now updated in place, and a plain click does.
