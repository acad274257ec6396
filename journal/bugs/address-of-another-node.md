# One node's answers counted as two votes

**How it showed.** One of three machines had Debian's line `127.0.1.1 <its name>` in `/etc/hosts`, and advertised that. It was made a voter, and the cluster looked sound. After one cut both sides led,
both saved a result under one `seq`, and one of those was replaced. Found by a tester of operations.

**Cause.** Whoever dialled that voter reached itself. A node admits a call at any address that it listens on, and the caller did not look at who had answered. So each of the other two was a quorum alone.

**Fix.** The ledger takes an answer only from the node that advertises the address which was dialled (`Context::call_or`), and logs any other. So such a node never gets a vote.
A seed may still be named by another of its addresses. And a node that listens everywhere and advertises loopback refuses to start if a seed is not on loopback.

At first any node could answer at a seed's address. A tester of the fix moved a seed's address to another machine during a cut, and two nodes of five were a quorum. Now that is allowed only if the address is
no voter's or learner's, and never for Raft's calls. So a cluster is founded with the addresses that its seeds advertise, which are first tried, and not with those by which they are named.

The same tester followed the refusal's advice, and advertised an address. The node still took its own name among the seeds for 127.0.1.1, so no cluster was founded. A node that listens everywhere, and has seeds elsewhere,
now reads a seed on loopback at its own port as itself.

**What is left.** That is done only at the start, and only by a node that listens everywhere. One that listens on one address, or resolves the other seeds late, still founds nothing, and in the second case
is not refused for advertising loopback. Found by a tester of the fix. No fix has been tried (`lost-data/a_seed_on_loopback_that_listens_on_one_address_founds_nothing.py`, expected to fail).

The same tester changed a voter's `--advertise` to a second address of its machine during a full stop. A cluster of three then waits for that voter until the change is undone. So does one that 4f559c5 founded
on seeds' second addresses and that was stopped within seconds. 4f559c5 went on, by the trust that let a node vote twice and lose results. The other two now [ask the moved folder](voter-moved-during-a-stop.md), and go on without its vote.

**Tests.** In `lost-data/`: `a_voters_address_leads_to_another_node`, `a_host_name_on_loopback_is_advertised`, `a_node_takes_over_a_seeds_address_and_votes_twice`,
`seeds_that_are_named_by_other_addresses_found_a_cluster` and `a_seeds_own_name_on_loopback_keeps_a_cluster_from_being_founded`.

Cost: a cluster that already has such a voter loses its vote. If it has three voters it then waits for that one at its next start, and needs `cholla recover`. So mend the address before upgrading:
restart that node alone with the right one, and wait until `cholla status` shows it as a voter. Taking the address for an empty disk would spare this, but that voter may have led, and its disk may be needed to outvote a stale one.
No cluster is founded while a seed advertises an address that does not lead to it. Protocol: a blank node's answer has its address.
