# A second reading of the fixes after ea96d35

> Attempts to break loans, keys on pages, the spare node and tied draws, and a verdict on each test that their fixes changed.

Someone who had not written them read these fixes, tried to break them, and judged every test that they changed.

## What broke

Each has a test in the ledger, which fails without its fix.

| How it showed | Fix | Test |
|---|---|---|
| A cluster was stopped by SIGTERM for over ten minutes. At its next start, queued work was `unavailable` and new work `too_large`, unless all nodes came at once | Members that were awaited when an outage began are awaited afresh | `members_that_were_stopped_with_the_whole_cluster_*` |
| A node was evicted while it was leaving, and rejoined to finish. It was then neither present nor awaited, so one reboot made a fit's next point `too_large` | Such a node fills no absence | `a_member_that_rejoins_only_to_leave_*` |
| A small node joined two large ones. One of those became the spare, and the fits under way were refused | A fit that began on one or two nodes keeps what those could hold | `small_nodes_that_join_*` |
| A search that waited for memory could be moved from node to node without end, each time with its shortest grace | One leader moves it at most four times | `a_search_that_stalls_on_every_node_*` |
| An upload without a loan, with the key of one on loan, was acknowledged and then deleted with that loan | The loan is part of what a key stands for, so this is a `conflict` | `the_key_of_an_upload_on_loan_*` |

Cost: a fit has one more field, which old folders get by default. What such an early fit takes beyond the spare waits for its large node if that is lost. A search that has had its four moves waits where it is.

## What held

- **Loans.** 388 commands, four at a time on two files, beside a detached fit on one of them, a node that was killed again and again, and backups that were restored. None failed, and only the fit and its data were left.
- **Keys.** 4,600 keyed fits, the first 1,300 in a folder of the old program and the rest sent twice at once while two leaders were killed. Each was made once. Every ninth key was asked again after each voter
  in turn had been emptied, and after a restore with and without its first node. A damaged page was only read about: it closes the store, like a page of results.
- **Admission.** One node of four was killed 14 times under 16 evaluations, and all four were restarted by SIGTERM three times round under 40. All were saved.
  A rolling restart does not reach the limit of eight. A node that leaves in time is no loss, and one that gives up after 20 s is, so the second such node ends a long evaluation as `nodes_lost`, as documented.
- **Draws.** Three cases with a mean, among them replicates, copies, near copies, a nugget of 1e-6 and 20,000 new sites, on three nodes. The variances of sites and of all differences among 2,150 of them
  were within 0.73 and 1.28 of the dense ones, where chance allows 0.71 to 1.36 with 600 draws.
- **A map without `loglik`.** The shell, Python and R validate and draw near a zero log-likelihood. A short prediction without draws can still be refused there, and says why.
- **By reading only:** the charge for a map's file, slow files and chunks, hung saves, the Slurm script, dismissals, unknown voters, the old sole voter, and small swept variances.

## The tests that were changed

| Test | Verdict |
|---|---|
| `admission/tests.rs` | Weaker, and mended. Four tests now use evaluations that have begun, which is right. But none showed any more that quiet nodes count for a new one, and the random test no longer filled all nodes |
| `state/tests.rs`, `harness.rs` | The same, with new fields |
| `small_evaluations_*` | Stricter: it also fails if the large one starts after 40 have passed it. It still shows the bug in the old program |
| `one_lost_node_gets_*` | As strict. It raises the quota only where it used to crash, and still shows the bug in 3 tries of 3 |
| `a_gradients_verdict_*` | It measures the cause, where the old one needed an eviction. The old program is at 0.39 to 0.69, against a limit of 0.25 |
| `one_loss_hangs_*`, removed | It no longer reached its cause. A tile that is longer than a frame is now tested in the transport and the executor, and not in a whole cluster |
| `test_revocation.py` | As strict: it asserts that bytes are still owed, however the connection ended |
| `test_memory.py`, `test_fuzz_members.py`, `test_founding.py` | Stricter: an expected failure must now pass, and there are more services and assertions |
| `test_maps.py` | As strict. The same refusal comes at submission |
| The siege and the checker | Stricter: more attacks, a restart, longer faults and one more client. The siege's nodes have four threads in place of one |
| The audit's `one_loss` | Looser, and rightly: a cancelled fit, and a point of a search that has no answer, are not due to a loss |
| `a_member_that_reaches_only_a_voter_*` | Stricter: it asks the leader, and a held heartbeat can no longer name the voter |
| `the_ceiling_stops_a_large_attempt_*` | As strict, with the same boundary. Its old small attempt held far more than it was admitted with, and letting that finish was the bug. A new unit test has that case |
| `test_one_token_cannot_take_all_the_places_*` | As strict. It adds a long request when its own probe has held a place, and asserts the same refusal. Without a limit it still times out |
| The checker's patience for each dataset | Looser only in the sum. A dataset that cannot be used still fails after the same 120 s, and no promise is about a thousand together |
| The audit's awkward fits | Stricter: the same 1e-8, against 30 digits in place of a dense solution that rounds |
| `clients/test_warnings.py` | As strict about its subject, that a warning reaches each client. It uses another warning, and that of a field too smooth to draw now has only a unit test |
| The siege's deletions | As strict: 1,200 beforehand and 20 at once, in place of 300 during it |
| R's comparison with nlme | As strict for Wald's interval, which is the same number, now from `vcov`. But `confint` was only held against the cluster's own intervals. Mended: the likelihood must have fallen by 1.92 at its ends |
| R's bounds of the range and the ratio | Weaker, and mended. At the level 0.8 even a symmetric interval is positive. They are checked at 0.9999 again, but for the range's upper end, which does not exist there. That also showed a column labelled `1e+02 %` |
| The p-values in `combinations` | Weaker, and mended. The band is right for the new rules, but the program's own warning was enough to widen it. The dense solution must now confirm a doubtful field and an absorbing mean, and the latter may not be overlooked |
| `test_scipy_climbs_*` | Weaker, and mended. The range rightly has no upper end at 95% now, but a search that lost that end would have passed too. Both ends are now also checked at 50% |
| `optimizer/tests.rs`, `test_hypotheses.py` | Only new tests |

The key of a dismissal was read too. It is now taken before the node is asked, so overlapping requests cannot dismiss two. A refused dismissal keeps its key for that node, and may be repeated with it.

## The tests that were changed after 0140830

Read by someone who wrote none of them. They include the four mendings in the table above.

| Test | Verdict |
|---|---|
| R's `confint` of the nugget | Stricter: its ends are held against their definition, and not against the cluster's own intervals. A missing end fails |
| R's bounds of the range and the ratio | As strict: the assertion at 0.8 stays. The ratio's bound of 1 moves to 0.9999, where it is harder to keep, and the lower ends are checked there too |
| `test_scipy_climbs_*` | Stricter: two more ends |
| The p-values in `combinations` | Stricter: the dense solution must confirm each of the two warnings, and a p-value must allow for an absorbing mean. One gap is new: a p-value that rightly allows for it passes without its warning |
| `test_the_gradient_by_a_nearly_constant_field_is_sharp` | Stricter: an expected failure must now pass, in three ways. The third is the old one, with the same seed and limit |
| `test_a_mean_is_fitted_where_*` | Stricter: the case that was expected to fail must pass, and two more. The new expected failure is a harder case |
| `a_narrow_peak_in_the_angle_is_missed` | Another dataset, with the same limit of 0.1. It is still expected to fail |
| `a_narrow_peak_hides_a_higher_one`, which has that case's old dataset | **Weaker in part.** It asks for a peak that is 0.4 higher. But it passes a fit that does not converge, and no longer shuffles the rows. The old check was run once on 73b7d1f and found no fault, so this hides no bug now. It has since been made to ask for convergence |
| The others in `tests/clients`, `clients/r/tests` and `tests/bugs/fits` | Only new tests |
