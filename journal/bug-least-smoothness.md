# A fit ended on the least smoothness, below a higher point

**How it showed.** Found by the search among combinations, as case 433138543:2465. A fit of 272 rows ended at a smoothness of 0.05, and said that this was its bound. A step beyond gained 0.027.

**Cause.** The search tries no smoothness below 0.05, though the model allows one.

It was worse than it looked. Of twelve drawn fits with far too small a fixed nugget, eleven ended there, and up to 5 below their peaks.

**Fix.** If the highest climb ends on that bound with a slope of over 0.1 by the logarithm, the bound falls tenfold and the climb goes on (`Search::widen`). That happens at most twice.
Near zero the likelihood is about linear in the smoothness, so that slope is about all that is left to gain. Nine of the eleven then ended inside, and all converged. Twelve fits with a free nugget did not change.

**Tests.** `fits/a_fit_stops_on_the_least_smoothness_far_below_its_peak` and `fits/the_bound_on_the_smoothness_hides_a_higher_peak`.

Cost: three to nine more evaluations for such a fit.
