# From 6,000 sites the last resort was skipped

**How it showed.** A smooth field without a nugget was refused as `not_positive_definite` by default, and answered with `"method": "cholesky"`. Found by the audit of 04f2766.

**Cause.** Under the multiscale method, a pivot that failed in the pilot was a final refusal.

**Fix.** On up to 10,000 sites, which is as far as double-double goes, the method gives way to the next, as after any other failure. On more sites no later
attempt could vouch for a matrix that is singular in double, so the refusal stays.

**Test.** `tests/bugs/numbers/from_6000_sites_the_last_resort_is_skipped.py`.

Cost: on 6,000 to 10,000 sites, a matrix that is singular even in double-double is refused later.
