# Two noise-free monitors at one site were called `too_large`

**Found by** the independent testing of the numbers.

**How it showed.** Their kind had a nugget of zero, and the cheap sensors' did not. From 80,000 rows the multiscale method gave way to the whole factor, and the refusal advised more nodes.

**Cause.** The stored form kept one first repeat for all kinds together, so it was consulted only if every nugget was zero.

**Fix.** It keeps one for each pair of kinds.

**Cost.** While a dataset with `k` kinds is ordered, each bucket is sorted `k(k + 1)/2` times for that, where it was sorted once.

**Test.** `numbers/two_references_at_one_site_are_called_too_large_from_80000_rows` in `tests/bugs`.
