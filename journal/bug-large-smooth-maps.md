# Python and R refused a large map that the shell answered

**How it showed.** On smooth data without noise, 4,096 new sites were answered and 4,097 refused as `inaccurate`. Found by a tester of the clients.

**Cause.** Only sites that are listed in a request can be kriged in double-double. The shell alone tried again with the sites in parts.

**Fix.** Python and R do so too.

**Tests.** `tests/bugs/clients/a_large_smooth_map_is_refused.py`.

**Still open.** Joint draws need all their sites in one evaluation, so that way is closed to them. Expected to fail: `tests/bugs/clients/many_draws_without_noise_are_refused.py`.

Cost: an evaluation for every 4,096 sites of such a map. Joint draws cannot be made in parts, and are still refused there.
