# A fit misses a narrow peak in the angle (open)

**How it shows.** An anisotropic fit of nearly uncorrelated sites says `converged`, and a peak at a tiny ratio and another angle is higher. Both are peaks of chance, where a few sites with like values line up.

**Cause.** The survey's grids have at most 24 angles, and such a peak is a degree wide or far less.

**What is mended.** Once the best peak has a ratio below 0.05, the survey turns that model through all angles, a peak's width apart, in at most 360 steps. The width is the ratio, times the range
in diameters of the region if that is more than one. Of 62 fits of 100 nearly uncorrelated sites, 13 then ended over 0.1 higher, and none lower. The directions of the 200 pairs with the likest values found the same peak
in the first such case, and those of the 200 closest pairs did not. Even steps need no search for pairs.

**What is left.** If the best peak is not narrow, there is no such sweep, and no warning. Two restarts from a tiny ratio beat one of 19 of those fits, by 0.57. A peak much narrower than half a degree can be missed too.
A `nested` fit has no sweep: with one, `a_nested_anisotropic_fit_never_converges` found a peak that was 0.07 higher, and crept along it until its evaluations ran out.
The next thing to try is a sweep at a tiny ratio for every small fit whose anisotropy is poorly known. The test of isotropy puts such peaks down to chance.

**Tests.** `tests/bugs/fits/a_narrow_peak_hides_a_higher_one.py`, and `a_narrow_peak_in_the_angle_is_missed.py`, which is expected to fail.

Cost: speed. Those 62 fits took 23% longer. A survey that meets no ratio below 0.05 is unchanged.
