# A REML fit of a strong trend does not converge (open)

**How it shows.** Five of 1,200 [drawn fits](fits-checked.md) ended unconverged: 7006:687, and 7007:112, 138, 152 and 174. Each is by REML, and has a strong trend that is not in its mean. They say that the peak may lie
beyond a refused point, so no answer is wrong.

**Cause.** The restricted likelihood ignores a constant, so it goes on rising, ever more slowly, as the range and the variance grow together. The matrix is then too ill-conditioned for the promised 1e-8.

**What to do.** Put the trend in the mean, or fix the range.

**Why it is open.** No fix was tried. One would take the constant out of the covariances before they are rounded, or bound the range where the refusals begin.

**Test.** `tests/bugs/fits/a_strong_trend_keeps_reml_from_converging.py`, which is expected to fail.

Cost: none.
