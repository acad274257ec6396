# A firewall got a recovery advised

**How it showed.** It was a known cost of [the advice](harmful-advice.md), and the independent testing of storage showed it. Two of five running voters were behind a firewall that rejects.
The other three said that they were not running, and advised `--accept-loss`.

**Cause.** A refused connection counted as proof that no node runs there.

**Fix.** It is proof only on a loopback address, where it has crossed no network. For any other voter the message names both causes, and points to the manual. A voter whose own calls arrive never counts as stopped.

*Wrong guess:* that the second rule would do. That firewall also rejects the answers to the two voters' own connections, so none is ever accepted. From outside they are exactly like stopped nodes.

**Cost.** On several machines, a node gives the command only if every voter has answered and their logs are too few.

**Tests.** `lost-data/a_firewall_that_rejects_two_running_voters_gets_a_recovery_advised`, and `ledger/src/survey/advice.rs`.
