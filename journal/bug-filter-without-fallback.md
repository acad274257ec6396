# The filter refused panels that another method answers

**How it showed.** In the [checks of the numbers](checks-of-the-numbers.md), 23 of 202 smooth panels were `inaccurate` by default, and answered with `--method kronecker`.

**Cause.** The filter's bound on its rounding is the wider on such panels, and nothing followed the filter.

**Fix.** If its bound is too wide, the method for many stations is tried once, provided that it can take the request. If that fails too, the filter runs again and gives the refusal, so a refusal takes longer.

**Test.** `tests/bugs/numbers/the_filter_refuses_a_panel_that_another_method_answers.py`.

## The fallback was priced on a guess

Independent testing of the numerics found 600 stations at 30 times refused as `too_large` on a node where `--method kronecker` answers. The filter keeps its guess of a panel's size if that covers the truth, and in that guess a third of the panel is gaps, which cost the fallback much memory.
It now gets the counted size. The test is `tests/bugs/numbers/the_filters_fallback_is_too_large_for_a_guessed_panel.py`.

## Still open

A smooth panel with next to no nugget is refused by both methods. We tried three with the fallback, of 20 and 100 stations and nuggets from 1e-9 to 1e-6, and the filter's bounds of 7e-7 to 4e-5 stood.
They would need the filter in double-double, which was not built. `tests/bugs/numbers/a_smooth_panel_with_next_to_no_nugget_is_refused.py` is expected to fail.

An outage of a region gets a large panel refused too, and its validation with it: 2,400 stations, of which 30% miss four of ten times. The square of the gaps' defect is 1.8, against 0.0002 for the complete panel, so there is no bound to plan a retry from.
We built a retry with a budget 256 times smaller. The complete panel's defect fell by as much, but that of the gaps only to 0.39, so the retry was taken out again.
So the windows overlook something that no budget brings in. A guess: a leaf on the outage's edge does not count as part of it, and so does not join the halo.
`tests/bugs/numbers/a_regional_outage_gets_a_large_panel_refused.py` is expected to fail.
