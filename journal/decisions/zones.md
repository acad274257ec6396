# Zones: no rack holds every copy

> Spreading voters and copies, so that no rack holds them all.

## The problem

The promise was "two disks", and it held. But disks do not fail one at a time: a rack does, and its machines have neighbouring addresses. Three trials on ff42fc08 showed what that costs.

| Trial | ff42fc08 | Cause |
|---|---|---|
| 20 nodes; two voters reboot; the five lowest addresses are destroyed | every saved result is gone, though 15 nodes live | a lost voter was replaced by the lowest address |
| 20 nodes, 300 datasets; five neighbours are destroyed | 2 and 3 datasets are gone, in two runs | each file chose three nodes at random, so nearly any three nodes were all the holders of some file |
| the rack of the three seeds is down for 30 s | nothing is read for 31 s | the first voters are a majority, and nothing moved them |

`tests/test_zones.py` has them on 13, 10 and 8 nodes, with no zones named. ff42fc08 fails all three there: after the loss, no answer comes in 60 s.

## The placement

`crates/record/src/placement` chooses a team: evenly divided between the zones, evenly spaced round the ring of addresses, and otherwise unchanged.

| Option | Verdict |
|---|---|
| Rendezvous hashing, with one node from each zone | Safe with named zones. Without them every host is a zone, which is ff42fc08 again. Not built |
| Teams by rank: nodes `i`, `i + n/3` and `i + 2n/3` | As few teams and as far apart as can be. But one arrival shifts the ranks and changes most teams, so either most files move or teams multiply. Kept only as the way to make a *fresh* team |
| A table of teams in the ledger, as FoundationDB has | A second record of where files should be, beside the one of where they are. And a file that follows its team gains a copy at each reboot, since no surplus copy is erased. Not built |
| **Incumbents stay while they are well spread; a new file joins an existing team** | Chosen. Files that share holders get the same repair, because the function does not know which file it places. So teams last without being stored |

Few teams matter for losses at random. In the record's own test, 60 nodes begin with 600 files on 20 teams. Every machine is then replaced twice, while 720 more files arrive.
That leaves 35 teams, exactly three copies of each file, and at most 145 copies on a node, where the mean is 66. The chance that some file is lost, computed from those counts:

| Nodes lost at once | 1,320 files at random | On 35 teams |
|---|---|---|
| 3 | 3.8% | 0.10% |
| 5 | 32% | 1.0% |
| 10 | 99% | 12% |

The price is that such a loss takes a team's whole share of the files, and that all the files of one team are repaired onto one node.

**Distance is not just the least gap.** My first measure was the distance between the two nearest replicas. For five voters on nine nodes that is 1 at best, so it would accept three voters in a row.
The measure is now the shortest run that holds two of the team, three of it, and so on. A team stays if each is within a sixth of a fresh team's. A quarter would let 30% of the ring hold three of five voters; a sixth keeps any third from it.

## The leader orders the copies

Until now the state machine chose new holders while it applied an eviction. A placement that runs there can never be changed, since old logs must replay as they did. So the leader now decides, and logs `Command::Copy`,
as it does for admission. The old rule stays for the part of a log before the first such command. A copy is ordered up to a quarter of a second later than before.

That also lets the leader wait. While a cluster starts, its ring grows at one end, and every file would be moved apart again and again. So copies that only add distance wait until the members have been the same for a failure timeout.
In the record alone, growing from 3 nodes to 500 leaves 30 copies of each file if they are placed after every arrival, and 5 if they are placed once.

Costs on 1,000 members with 20,000 files, in the record alone, in three runs on a busy machine:

| | |
|---|---|
| choosing an upload's team, and recording it | 0.5 to 0.7 ms |
| the leader's look at every file | 46 to 73 ms |
| what the cluster can lose | 25 to 36 ms, beside the 28 to 37 that the status took already |
| lining up the keepers of a gang of 1,000 | 0.1 to 0.3 ms |

That look at first followed every upload, up to four times a second. It now follows only one that lacks a copy, or a change of members.
Those files are on 436 teams, not 334, because a third of 1,000 is no whole number and so fresh teams overlap. A node in two teams has twice the mean load.
The loss of 40 neighbours orders 2,424 copies, where they held about 2,400.

**Not done:** nothing evens out the load. The files of a cluster of three stay on one team however it grows, and a surplus copy is never erased.

## Two zones before an answer

When no zone has half the voters, every majority spans two zones. But there are moments when one has: at the first start, after an upgrade, and when a third zone comes back.

| Option | Verdict |
|---|---|
| Refuse writes until the voters have moved | An outage whenever a zone returns, as long as it takes to send a newcomer the whole ledger. Not built |
| **Hold each answer until nodes in two zones have synced the log** | Chosen. With voters three and two, that is one more acknowledgement. Reads wait too, since a client learns of a saved result by reading |

Only zones that could supply a voter count, or a zone of failed disks would stop the cluster. With two zones the rule is off: one cut link to the only voter of the smaller would otherwise hold every answer for good.
With the wait taken out, `crates/ledger/tests/cluster/zones.rs` fails at once: a submission is acknowledged in one zone.

## On real nodes

Twenty local nodes of ff42fc08 stored 300 datasets, and were then started with this release, once each way:

| | The status said, and how soon after the start | Copies of a dataset | Then destroyed | Lost |
|---|---|---|---|---|
| no zones | any 2 neighbours at 3.8 s; any 8 at 7.4 s | 4.0 | the 6 lowest addresses | nothing |
| `--zones 3` | any zone at 4.3 s | 5.0 | a zone of 7 | nothing |

Nine nodes in three zones against nine of ff42fc08, alternately, on a machine with a load of 100. Each figure is the median of 30, in ms. Other changes lie between the two programs too.

| | ff42fc08 | Three zones |
|---|---|---|
| uploading 100 sites | 45, 42, 48 | 52, 48, 50 |
| opening a fit | 6.6, 5.6, 6.2 | 8.2, 6.7, 6.9 |
| the status | 3.8, 3.5, 3.8 | 6.2, 3.2, 4.1 |

## What went wrong

- **A stalled copy moved a whole team.** A node with a full disk stayed in the ring though it could not be chosen. On nine nodes no substitute was then far enough from both others, so all three copies were made anew. Such nodes now leave the ring.
- **A dead node could be taught the log.** A rack's nodes are missed one by one, so the first eviction can give a vote to a neighbour that is as dead. Teaching it could block every other change for 12 s. It now ends when any of the wanted voters goes.
- **Five voters are no longer the final five.** A test read them while they moved, and cut a voter's link in place of a worker's. The status now says when they have come to rest, and `cholla up` and the test harnesses wait for that.

## The status ran ahead of a change of voters

`nothing_is_acknowledged_in_one_zone_while_the_voters_move_out_of_it` failed once on a busy machine. The status said that any zone could go, the first was destroyed, and the rest never elected a leader.
Sixty further runs of the same program passed, so the cause comes from reading the code. The status took the voters from the leader's newest entry, committed or not, but asked only whether they had the last
applied command. Two newcomers that still held the joint configuration needed the destroyed zone's majority. A voter now counts only once it has that newest entry too. The test is unchanged.
