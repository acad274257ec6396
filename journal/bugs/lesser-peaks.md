# Fits that stopped below the maximum and said `converged`

**How it showed.** A start of `range=0.2` on sites in metres ended 174 too low. Nested fits dropped a field. A true nugget was rejected with p = 1e-43, as the
search under the hypothesis stopped 95 below the truth. With a dense town in a sparse country fits were up to 92 too low, and on noiseless data 1.2.
A `nested,anisotropic` fit crept along a narrow peak until its evaluations ran out. Found by the audit of 04f2766.

**Cause.** There was one climb, in logarithms. A vanished variance or a tiny range has no slope there, so a plain passed for a peak. The least range was a tenth
of the *median* spacing, and the least nugget 1e-8 of the variance.

**Fix.**

- The warm start is now a *survey* (`optimizer/start/survey.rs`). It lays coarse grids (`seeds.rs`) over each field's range, shape and variance, over ratio and
  angle, and over the range in time. It climbs from the best rungs, from the user's start and from the isotropic fit. A hypothesis gets the same survey.
- Up to 320 rows the approximation conditions on all earlier sites, and is exact. Beyond that, every peak that it cannot rule out is climbed with exact
  evaluations (`peaks.rs`). So are a few faint fields of long range, of which it sees little; above 16,384 rows those are climbed on the approximation first.
- Before a climb claims a peak it takes a scoring step in the variances themselves, and looks below the nugget's floor, down to zero.
- The least range is a thirtieth of the least gap. Above 4,096 rows that is the least of a sample.
- If a hypothesis or an interval meets a higher model, the fit goes on from there.
- Up to 16,384 rows are sorted before they are cut into blocks, so that the order of the file does not choose between peaks.

With `--fix smoothness2=1.5` the survey found a peak that was a little higher, with the *shorter* field as the second. That answers another question than was asked.
So two fields that each have a tenth of the sill trade places only for a gain above 2. Where nothing tells them apart, the longer is simply named second.

The survey's bits depend on the CPU. So all that it finds is saved with the fit's first evaluation, as `leads`, and the search is deterministic from there.
A fit that an older release began has no leads. It is surveyed afresh, and its old evaluations are passed over.

**Tests.** In `tests/bugs/fits`: `a_flat_start_counts_as_converged`, `a_nested_fit_drops_a_field`, `a_true_nugget_is_rejected_with_certainty`,
`the_bound_on_the_range_hides_the_maximum`, `the_floor_on_the_nugget_hides_the_maximum` and `a_nested_anisotropic_fit_never_converges`. In `optimizer/tests.rs`:
`a_vanished_field_is_brought_back`, `a_fit_goes_on_from_a_hypothesis_that_beats_it` and `a_rival_that_is_higher_wins_unless_the_budget_ends_first`.
`bench/peaks.py` holds fresh fits against the truth, a dense grid, a dense optimizer and their own shuffled rows.

Cost: speed. A plain survey takes 0.3 core-seconds at 100 sites, 2 at 1,500, and 3.5 from 3,000 on, on the driver's node. An anisotropic or nested one takes three to ten
times that, and a test as much again. A plain field takes no more exact evaluations than before. A faint one can take dozens (53 for 5 at 6,200 sites, and 18 for 1 on 30,000 of pure noise), so
`max_evaluations` is now 400 unless given. Format: a fit's first evaluation has the new field `leads`.

**Found since,** by [a check on other designs](../runs/fits-checked.md). A `spacetime` fit missed a peak by 0.24, as the grids in space were laid only round a first peak with a tiny range in time.
They are now also laid round the guess (`a_short_time_range_hides_a_peak`). Cost: one more set of grids in such a survey.

[Narrow peaks in the angle](narrow-peaks.md) need a search of their own.

**A peak without a nugget.** A fit of 219 rows with next to no field converged at a smoothness of 10, with a third of its variance as noise. At the other end of that ridge, with a smoothness of 1.5 and no nugget, a peak is 0.013 higher.
It lies between two rungs of the grid. The survey already climbed from the smoothest field, and on weak data of up to 320 rows it now also climbs from one that has taken over the nugget (`a_faint_field_hides_its_peak_without_a_nugget`).
Finer grids were not tried, since every fit would pay for them. Of 400 fresh small tables, three in four of them faint, no fit moved by 0.003, and they took 114 core-seconds against 107, by a quick build against a release.
Neither program was 0.003 below a dense grid on the first 200. So such a miss is rare, and the manual still does not promise the highest peak.
