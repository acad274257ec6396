# The least range hid the maximum of a nested model in space and time

**How it showed.** The search among combinations (case 517595363:1505) found a fit that said `converged` at the range's lower bound, 0.7 below a shorter range. Its test gave p = 0.18 for 0.09.
A case made for the purpose was 20 below.

**Cause.** The bound is where even the closest sites are uncorrelated, since no shorter range gives another likelihood. That is false for `nested,spacetime`: the second field's range in time is
`time_range * range2 / range`, and goes on growing. So the model could not have one field that is new each day beside one that lasts.

**Fix.** For that model both ranges may be shorter still, by the least `time_range` over the greatest (`Space::new`). At first only the first was, and by less; the audit found the mirror case, also 20 below.
Of forty ordinary fits of the model, 39 ended where they had and one 0.008 lower, in as many evaluations.

**Test.** `tests/bugs/fits/the_least_range_keeps_a_second_field_from_lasting.py`.

Cost: a range far below the spacing is now seldom on its bound, and then has no warning.
