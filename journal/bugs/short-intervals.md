# Profile intervals that stopped short, or admitted rejected isotropy

**How it showed.** A 95% interval left out a model that was only 0.44 below the peak. The interval of a ratio near 0.001 reached 1, though isotropy was 37 below.
Found by the audit of 04f2766.

**Cause.** Each end followed one ridge from the estimate. Whether the data exclude isotropy was decided by Wald's test, which sees nothing when the standard error is huge.

**Fix.** The warm start finds each end on the approximation, and [surveys](lesser-peaks.md) the models with that value. If one is above the floor, the exact search
for the end also starts there. It does that up to 320 rows, and for a weak field up to 3,072. At any size an end is also sought from every other peak above the floor. The furthest counts.

Isotropy is now judged by [the test of `ratio=1`](chance-anisotropy.md) itself. If that puts the fit's peak down to chance, the floor is measured from the isotropic maximum.

The lower end of an anisotropic fit's range is often at isotropy, where that range has a sharp tip. The search crossed the tip until its evaluations ran out, and the end was "not found".
It now ends once it crosses back and forth within 1% of isotropy (`test_the_lower_end_of_a_range_is_found_at_isotropy`).

With a nugget near zero, the smoothness's interval missed in 9 to 12% of datasets on a grid of 100 sites. Its lower end often drives the nugget to zero. A test counts a degree of freedom for that,
and now the end does too (`test_an_interval_of_the_smoothness_counts_that_degree_too`).

**Tests.** `a_profile_interval_stops_short` and `the_ratios_interval_admits_rejected_isotropy` in `tests/bugs/fits`.

Cost: speed. Up to three surveys for each end at those sizes, and an isotropic fit for the intervals of an anisotropic one.
