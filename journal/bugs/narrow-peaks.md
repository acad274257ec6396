# A fit missed a narrow peak in the angle (mended, but for the ratio's bound)

**How it showed.** An anisotropic fit of nearly uncorrelated sites said `converged`, and a peak at a tiny ratio and another angle was higher. Both were peaks of chance, where a few sites with like values line up.
Found by the [checks on drawn designs](../runs/fits-checked.md).

**Cause.** The survey's grids have at most 24 angles, and such a peak is a degree wide or far less.

**Fix.** Once the best peak has a ratio below 0.05, the survey turns that model through all angles, a peak's width apart, in at most 360 steps.

That needs a narrow peak to start from. So up to 320 rows, if noise alone is within 20 of the peak, the survey also looks where such peaks must be (`start/alignments.rs`). At a tiny ratio the log-likelihood
is about the sum of what each aligned pair gains by itself. That sum is taken in the directions of the 600 likest pairs, for twelve ratios and ranges. The best are evaluated, and climbed from.
Of 179 fits of 100 nearly uncorrelated sites, 27 then ended over 0.1 higher. One ended 0.24 lower, and the sweep is now repeated round the new peak, which finds it.

A fit from another's estimates used to widen the ratio's bound, and so found other peaks than the first. It now keeps the same bound.

**Still open.** These peaks go on rising as the ratio falls, so such a fit often ends on the ratio's bound, which it says. A wider bound only moves that: two values can be as alike as chance makes them.
The search among combinations reports it now and then, as in cases 60106902:11 and 540980233:53. The second is a grid of 132 sites, and its angle is that of five steps across and nine down.
A dense profile there rises from -435.3 on the bound, at 0.00055, to -433.3 at 0.0001 and -432.7 at 0.00001. Pairs are not searched above 320 rows, where the approximation does not see far pairs, or for a `nested` fit.
The test of isotropy puts all such peaks down to chance.

**Tried in 000bd67b, and taken out.** The bound gave way up to a hundredfold while the likelihood rose, as [that of the smoothness](least-smoothness.md) then did. The open case then passed.
But of 16 such fits, six still had a peak over 0.1 higher, most at another angle. Two no longer converged, and so would lose the test of isotropy, which is what tells a user that the peak is one of chance.

**Tried again,** with a wider bound from the start, which mended the smoothness. A start at a ratio of 0.00001 gives that bound. Of four fits of pure noise at 100 sites, three ended 1.6 to 2.6 higher, and two of those on the new bound.
So the bound stays. Shuffled rows changed none of the four.

**Tried a third time,** by a separate climb from a tenth of the ratio and ten times the range, which counted only if it found a peak. So no fit could lose its convergence.
Whole fits from such starts show that little is left: of five that rose, four gained 0.25 to 1.4 within two steps and nothing in four more, and one went on to other peaks, 3.6 higher.
But in the open case the exact climb found 0.43 of the 0.45 and then stalled, after 27 evaluations. The peak is about 1e-5 radians wide there, and lies aslant both axes of the search, whose differences take steps of 1e-4.
That was taken out too. It would likely need an axis for the angle alone, and standard errors, tests and intervals on such a space.

**Tests.** `a_narrow_peak_hides_a_higher_one` and `a_narrow_peak_in_the_angle_is_missed` in `tests/bugs/fits`. No bound has the highest of these peaks, so [the manual](../../docs/models.md#which-peak-a-fit-finds) states that as a limit, and `the_bound_on_the_ratio_hides_a_higher_peak` asserts that the fit says so.

Cost: those fits took about 60% longer. More of them now report a tiny ratio, with its warning, since that is where their likelihood is highest.
