# The filter refused panels that another method answers

**How it showed.** In the [checks of the numbers](../runs/checks-of-the-numbers.md), 23 of 202 smooth panels were `inaccurate` by default, and answered with `--method kronecker`.

**Cause.** The filter's bound on its rounding is the wider on such panels, and nothing followed the filter.

**Fix.** If its bound is too wide, the method for many stations is tried once, provided that it can take the request. If that fails too, the filter runs again and gives the refusal, so a refusal takes longer.

**Test.** `tests/bugs/numbers/the_filter_refuses_a_panel_that_another_method_answers.py`.

## The fallback was priced on a guess

Independent testing of the numerics found 600 stations at 30 times refused as `too_large` on a node where `--method kronecker` answers. The filter keeps its guess of a panel's size if that covers the truth, and in that guess a third of the panel is gaps, which cost the fallback much memory.
It now gets the counted size. The test is `tests/bugs/numbers/the_filters_fallback_is_too_large_for_a_guessed_panel.py`.

## Double-double took the fallback's place

A smooth panel with next to no nugget was refused by both methods. Nearly all of the filter's bound was the worst case of its entries' rounding, and next to nothing was what the probes saw.

So a second attempt now takes the check's product in double-double, and a third the filter too (Lemma 53a). That answers all that the fallback did, and needs no shared times, so the fallback is gone.
These are the bounds in tolerances, for 100 stations at 300 times:

| Nugget | In double | With the product | And the filter |
|---|---|---|---|
| 1e-6 | 458 | 0.005 | |
| 1e-9 | 127,000 | 0.40 | |
| 1e-12 | infinite | 7.7 | 0.004 |
| 0 | infinite | 8.4 | 0.011 |

Two attempts took 0.6 core-seconds, and three 1.9.

Holding these against exact values showed another fault. With draws and a nugget of 1e-8, a map's variances were up to 270,000 times too large: within their bound, but with no warning. The filter's maps now warn as all others do.

The tests are `tests/test_smooth_panels.py`, against 45 digits, and `tests/bugs/numbers/a_smooth_panel_with_next_to_no_nugget_is_refused.py`. [Outages](regional-outage.md) have their own entry.

## Variances that were millions of times too large

Review found that the warning could cover such an excess. A map adds its bound to each variance, and it took more digits only once that bound was over 1e-4 of the field's variance. Even then, the passes for all targets round as the reciprocal of the nugget.

A small map whose variances are loose now takes every further attempt, and then works out each target from its own covariances. These are 40 panels of `test_smooth_panels.py`, with nuggets from 0 to 1e-7:

| | Refused | The largest excess, as a share of the field's variance | The same for nuggets over 1e-9 |
|---|---|---|---|
| Before | 10 | 6.5e-5 | 9.5e-6 |
| Now | 0 | 1.9e-6 | 2.1e-9 |

Most still warn, since their variances are next to zero. We did not refuse those, because their means are right. Cost: up to two more attempts, and some seconds that the forecast does not count.
The tests are `test_a_small_map_is_answered_with_variances_that_are_close` and `numbers/a_map_of_a_smooth_panel_without_noise_is_refused`.

## Draws, and large maps

A map with draws got no filter in double-double, since its simulation is in double. A large map got neither that nor the route by each target's covariances, whose time grows with the rows times the targets.

- **Draws** now take the third attempt too. The simulation is trusted only where it was before: the filter in double must pass the check beside it. Otherwise the draws are refused.
- **The passes carry square roots** where a map is loose (`kalman/src/roots.rs`). The Gram matrices `Q` and `N` have entries of the size of the nugget's reciprocal, which cancel. Their roots are updated by reflections.
  That costs about four times the cube of the state for each step, whatever the number of targets. It replaces the route by each target, and is as close: 5.03e-7 against 5.02e-7 below.

Each figure is the largest excess of a variance, as a share of the field's:

| | Before | Now |
|---|---|---|
| 20 panels of `test_smooth_panels.py` | 5.0e-7, with a median of 5.5e-9 | the same |
| The same with draws | 7.6e-5, with a median of 2.0e-6; 5 refused | as without draws; none refused |
| 4,000 new sites from 60 stations at 700 times, with a nugget of 1e-8 | 1.0e-4 | under 1e-8 |
| The same with 1e-9 | 2.6e-8 | 2.3e-8 |
| The same with 1e-11 | refused | 2.3e-7 |

What is left is not rounding, but the worst case of the errors in a target's own covariances, which is added so that no variance is too small. It grows as the root of the rows over the nugget.

## Still open

The pass backwards and the simulation are in double. So the third attempt gives no gradient and leaves no row out, and draws are refused where the filter in double fails.
A panel whose roots would take over 1e12 flops, as with 500 stations at 2,000 times, keeps the quick passes and their warning.
