# A fit at its peak did not converge

**How it showed.** Case 60106002:155 of the search among combinations began at its peak, made 48 more evaluations that gained 1e-6 in all, and ended unconverged, without its test.

**Cause.** Along a narrow ridge in the angle, the true curvature was many times Fisher's. So every step promised 0.003 to 0.008, which is just above the tolerance, and none gained it.

**Fix.** After seven evaluations that together gain less than the tolerance, a climb ends if its model promises less than 0.02; and after twenty, less than 0.05.
The second is for cases like 60106003:401, which gained 0.003 in 400 evaluations.

**Test.** `a_climb_ends_where_its_model_promises_a_little_in_vain` in `optimizer/tests.rs`.

Cost: such a fit may be about 0.05 below its peak.
