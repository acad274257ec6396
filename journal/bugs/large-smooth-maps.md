# Large maps and draws of very smooth data were refused

**How it showed.** On smooth data without noise, Python and R answered 4,096 new sites, and refused 4,097 as `inaccurate`. The shell answered both. Found by a tester of the clients.
Joint draws and leave-one-out were refused everywhere, at any number of sites.

**Cause.** Only sites that are listed in a request can be kriged in double-double. The shell alone tried again with the sites in parts.
Draws and leave-one-out cannot go that way. They were refused because all double left the log-likelihood off by up to 7e-8, though they have no use for it.

**Fix.** Python and R try again in parts too.

Draws and leave-one-out are saved from the attempt in all double if the log-likelihood is within 0.1 and the coefficients are within 0.001 standard errors. Their own bounds allow for that attempt's errors, and warn as usual.
The answer then has none of the log-likelihood's terms. In four such models, every mean and variance that was held against 30 digits was within its bound. The spread of 10,000 draws was right to 0.2% on average in three,
and 0.6% too wide in the fourth, whose variances were down to 2e-11 of the field's and had a warning.

A tester of the numbers then found such draws 7% too wide without a nugget. The simulation's jitter of 1e-12 is taken off the noise, and where there is none, large kriging weights magnify it.
So draws are saved in this way only if every site has that much noise, and are otherwise refused as before (`tests/bugs/numbers/draws_without_a_nugget_are_too_wide.py`).

**Tests.** `test_draws_and_leave_one_out_do_without_a_loglik_that_rounding_has_spoilt` in `tests/test_maps.py`. `a_large_smooth_map_is_refused.py` and `many_draws_without_noise_are_refused.py` in `tests/bugs/clients`.

**Below a nugget of 1e-10** both were still refused, which we took for the limit of double. But the message's own bound was far below 0.1. It was what measuring the rounding again would have left,
and that was done only if the log-likelihood could then pass. Now it is also done if that would save the draws or leave-one-out.

On 300 sites with a smoothness of 2.5, leave-one-out is now answered with any nugget or none, and draws down to 1e-12. Against 30 digits, the draws' means were within 4e-6 standard errors, and their variances at most 2.1% too large.
The tests are `numbers/smooth_data_without_a_nugget_cannot_be_validated` and `clients/draws_with_next_to_no_nugget_are_refused` in `tests/bugs`.

**Without a nugget** the jitter is now cut down to the noise, as far as 1e-14. What is left is about what rounding does to the variance itself, so such draws are no longer refused.
In five models with variances down to 1e-12 of the field's, the spread of 4,000 draws was 0.98 to 1.03 times the exact one, as chance allows. In a sixth, with 1e-14, it was up to 1.7 times, where the map's own standard error was 5.2 times too large and had its warning.
The test is `tests/bugs/numbers/smooth_draws_without_a_nugget_are_refused.py`. With such a nugget, a seed's draws change from about their sixth digit.

**Still open.** A matrix that is singular in double would need the regressions and the simulation in double-double. Expected to fail: `tests/bugs/numbers/draws_from_a_matrix_that_is_singular_in_double_are_refused.py`.

Cost: an evaluation for every 4,096 sites of such a map. Saved draws or leave-one-out may lack `logdet`, `logdet_information` and `quadratic`, where they were refused before.
