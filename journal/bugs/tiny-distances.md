# Rows less than 1e-150 ranges apart got a wrong covariance

**How it showed.** A nested model in space and time, with ranges of 1e-50 and 1e50, had a log-likelihood that was 3% off, with no warning. Found by the audit of 04f2766.

**Cause.** The generator's tables end at 1e-150 ranges, and at a tiny smoothness the correlation still changes there. Coordinates in a plane cannot come so near, but
placed sites could, as their limit was an absolute distance. So could sites by a pole.

**Fix.** A model's metric has a resolution, from its longest range. Placing rows that may be nearer is refused as `invalid_input`, and so is placing such new sites.

**Test.** `tests/bugs/numbers/distances_below_1e_150_ranges_give_a_wrong_loglik.py`, and `test_sites_by_a_pole_that_the_model_cannot_tell_apart_are_refused` in `tests/test_models.py`.

Cost: none.
