# Draws of a very smooth field in a volume can have a spread that is 1% off (open)

**How it showed.** On 20,000 sites in a cube, a draw's standard deviation was off by 1.2% at a smoothness of 4.5, and by 27% at a smoothness of 10 with a nugget of 1e-8. A map warned of that, but said only
"a percent or more". `cholla simulate` uses the same simulator, and does not warn.

**Cause.** Most blocks of sites were drawn given at most 768 neighbours. In three dimensions those do not screen off so smooth a field.

**Fix.** A block that would have caused the warning is made again, with up to 3,072 neighbours. A trial of that brought the two cases to 0.4% and 1.4%.

**Left.** With a smoothness near 10 and next to no noise, the spread can still be off by about 1%, and a map then still warns. Each further doubling takes eight times the work and four times the memory, and no
fixed limit is enough for every number of sites.

**Test.** `a_very_smooth_field_in_a_cube_has_its_standard_errors` in `crates/covariance/src/simulate/tests.rs`, which was off by 1.3% and is now off by 0.5%. The test after it is off by 0.8%, and is expected to fail.
`tests/clients/test_warnings.py` had relied on this warning, and now uses that about variances. This one is checked in `tests/test_memory.py`.

Cost: such fields take three to ten times as long to draw, and [more memory](bug-draws-outgrow-a-node.md) for a while. Other fields keep their draws.
