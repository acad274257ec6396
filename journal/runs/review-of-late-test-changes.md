# An independent review of late changes to tests

Each change was read beside the code that it tests. No fault was planted to try them.

| Test | Verdict |
|---|---|
| Three cases of lost data that wait on `nodes.seats()` (fbe145a9) | As strict. Readiness gives `status.voters.len()`, which is just what the metric `cluster_voters` was at 2bd36ceb. Only the wait before the fault changed, and a refusal does not pass for two seats. The fault now also waits until the first node is ready |
| The siege's `GET /v1/backup/datasets/{id}` (5d4d3413) | As strict as at 2bd36ceb: it asks again for the first dataset, where it had come to ask for none. Nothing asserts that it finds one |
| The lone node that loses its folder (f4019214) | As strict. If the stamps were missing, both requests would be the same, and could not be both saved and not found |
| `a_node_that_restarts_moves_or_leaves_is_not_lost` (05eb3f0a) | Narrower, by design: a fourth member joins first, since one of three that stops is now listed. No unit test has a dismissal among three. `test_lost_nodes.py` has that, and SIGTERM among three and four |
| `a_loss_amid_an_upgrade_is_listed_only_at_its_end` (05eb3f0a) | Stricter: the old assertion, and one more |
| The graded noise in `scores.rs` (8618658a) | As strict, and still exact. The 46 follows from the rule: the variance is 100 times the predictions' 1, the cut is the first power of two above 100 times that, and 1.2 to the 54th is the first noise over 16,384. The rainfall and the real noise are tested in `test_meaning.py` |
| The refusals in `test_column_types.py` (fe7bc0c4) | Stricter where a refusal became a map: that is held to 1e-7 against a column made by hand, and a refusal fails. `month == county // 12` and `isin` are kept in other spellings |
| 58e8c409 to 485b2104 | No assertion was changed or removed. A helper in `choice.rs` no longer filters by distance for the code under test, which is stricter. The check of near points in `test_upgrade.py` runs only on samples that have them |

**Can a node that is cut off say `VotersJustStopped`?** Not from the smaller side. It must be a voter that has no leader and hears a majority's disks, and each other voter must have refused the connection.
Silence gives `VotersAwaited`, as before. On the larger side of a firewall that refuses connections, a node at the gate can say that running voters are stopped. It could already say so after two failure timeouts, and the new words advise no recovery.
No unit test tells the two errors apart.
