# Among many fits, a few seconds of work outlasted a whole fault

**How it showed.** The checker's `work_goes_on` broke in [every long run on three crowded nodes](../runs/half-broken-runs.md). Four minutes of `churn,crash_loop` on seed 779796 show the same.

**Cause.** It is not the ladder of methods. A loss repeats only the latest attempt, and the first two rungs took 6 s of 66. The third, in double-double, needed about 3 s of a worker.

- A dozen fits divided each worker equally, so it made a third of its way in 20 s. It thus outlived two lone nodes, and started over twice.
- Any other gang's critical path went first, without limit. That could also take another analyst's share.
- Work that had started over could get a lone node again, if one was idle and so the faster gang. Under churn, the newest is.
- After a change of leader, a gang's last member could inherit all before another node was heard of. Its death then started the work over.

**Fix.** The fit with the oldest run on a node gets half of its owner's share (`executor/src/parts.rs`). A critical path goes first only until it is 2 s ahead.
Work that has started over prefers a gang of two to a faster node, and from the third time so does short work. A gang's last member waits 4 s for a joiner.

Each row is one such run, on four cores that the clients and other work shared. The times are the longest from a submission to its end, and the gradients' median.

| An owner's share | Near zero | Two maps in turn | Gradients | `work_goes_on` |
|---|---|---|---|---|
| Equal parts | 66 s | 93 s | 7 s | broken 3 times |
| **Half to the oldest** | 26 s | 46 s | 10 s | kept |
| By 1/rank, with spares from the first loss | 37 s | 72 s | 17 s | broken |
| Halved for each rank, likewise | 34 s | 68 s | 23 s | kept, just |

The last two ran on busier cores, so they are not shown to be worse. We chose the rule whose cost has the lowest bound: no fit gets under half of an equal part.

**What is left.** Crowded cores do count. A map took 2 s of a worker on quiet cores, and up to 16 s on these. Two of those in turn can still take a minute on two nodes.

**Test.** In `executor`, `an_older_run_has_more_of_its_owners_share_and_none_of_anothers` and `a_critical_path_goes_first_but_does_not_take_another_owners_share`.
In `record`, `long_work_that_a_death_has_made_start_over_gets_a_gang_that_can_be_repaired` and `so_does_one_that_a_second_loss_has_left_with_one_member`.
