# A long run kept another analyst's short evaluation from its memory

**How it showed.** One analyst's evaluation filled the only node, and another's of a few seconds waited until it had ended. Found by review of the shares.

**Cause.** Nothing took memory back from a run that had begun to compute.

**Fix.** Admission recalls such a run, and starts the short one in the same command (`record/src/admission/turns.rs`, and `take_from_long_runs` in `gang.rs`). All of these must hold:

- The short one's owner is below their share of the nodes, and other owners' long runs alone keep it out.
- By its forecast the run has over 10 s ahead of it. That exceeds the time that it loses by four times the short one's length.
- If it has given way before, it has since had 10 s, or four times what it lost then.

For an eighth of its forecast it then displaces no fit that is between two points, so a whole short fit can pass.

| Option | Verdict |
|---|---|
| Recall after a grace that doubles | It waits just when a recall is cheapest, and can throw a run away at 99% |
| Keep its finished tiles on disk meanwhile | Not built. A calm run frees its products early, and a lone node keeps only remnants of their sums. So the dearest part is not there to keep |
| **Recall only while that gains more than it loses** | Chosen |

**Cost.** A run loses under two thirds of its forecast in all, and waits while the others run.

**What is left.** A run that is past half its forecast is waited for, and so is one that has just given way. Without checkpoints every run needs one whole turn, so no rule bounds the wait by less than that.

**Test.** `memory/a_long_run_keeps_anothers_evaluation_from_memory`. In `record`, `a_long_run_gives_way_to_anothers_short_ones_and_still_ends` and `a_long_run_goes_on_if_it_would_lose_more_than_the_other_gains`.
