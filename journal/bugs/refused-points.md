# A plane with a little noise was fitted as pure noise (open in part)

**How it showed.** The fit of a plane or a bowl ended hundreds to a thousand below a plain guess, often as `converged` and without a warning. Found by the audit of 04f2766.

**Cause.** The maximum of such data has a nugget of 1e-7 to 1e-11 of the variance, where double precision cannot vouch for the value. Double-double can, but has no
gradient, so the point was refused. The search then retreated in coordinates that took the variance to 1e-12, or gave up after six refusals.

**Fix.**

- For a search's evaluations, the attempt in all double hands its gradient on to the attempt in double-double (`Failed::inaccurate_with`). A gradient needs a few
  digits where the value needs eight, and it keeps its own bound. So up to 10,000 sites these fits now reach their maximum.
- A refused start is tried again with a smaller sill and shorter ranges, which keeps a smooth field's slopes.
- A refusal with a small nugget raises the nugget's floor, and the climb goes on along that as along any bound. If more than 0.02 is to be gained below it, the
  fit has not converged, and says why.

**Tests.** `a_trend_is_fitted_as_pure_noise`, `refused_points_strand_the_search` and `a_plane_with_little_noise_never_converges` in `tests/bugs/fits`, and
`a_climb_follows_refusals_of_a_small_nugget_as_a_bound` in `optimizer/tests.rs`.

Cost: speed. Such an evaluation is no longer refused but takes double-double, which is about a core-minute at 10,000 sites. A plane at 6,500 sites
took 12 evaluations and five minutes on a crowded machine. Above 10,000 sites, such a fit ends on the floor and has not converged.
A plane of 10,500 sites did so after 44 evaluations and 15 core-minutes, which is too long for a test.
