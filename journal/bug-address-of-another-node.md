# One node's answers counted as two votes

**How it showed.** One of three machines had Debian's line `127.0.1.1 <its name>` in `/etc/hosts`, and advertised that. It was made a voter, and the cluster looked sound. After one cut both sides led,
both saved a result under one `seq`, and one of those was replaced. Found by a tester of operations.

**Cause.** Whoever dialled that voter reached itself. A node admits a call at any address that it listens on, and the caller did not look at who had answered. So each of the other two was a quorum alone.

**Fix.** The ledger takes an answer only from the node that advertises the address which was dialled (`Context::may_answer_for`), and logs any other. So such a node never gets a vote.
A seed may still be named by another of its addresses, unless both are voters'. And a node that listens everywhere and advertises loopback refuses to start if a seed is not on loopback.

**Tests.** `lost-data/a_voters_address_leads_to_another_node.py` and `lost-data/a_host_name_on_loopback_is_advertised.py`.

Cost: a cluster that already has such a voter loses its vote. If it has three voters it then waits for that one at its next start, and needs `cholla recover`. So mend the address before upgrading.
