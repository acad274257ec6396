# A screening flagged sound sensors under the newer options, and went by the file's order

> The approximate variance of a sensor's sum now has every term of the model, and nothing depends on the order of the rows.

**Found by** the independent testing of statistics.

| How it showed | Cause | Fix |
|---|---|---|
| Under slopes, whole sound sensors were flagged in 5 networks of 8 | The variance had no slopes, so the levels seemed to vary less than the model says, and the limit fell for all | It has the knots' covariance, less what the other sensors and the column's changes tell of them (`screening/effects.rs`) |
| With effects of the day, 210 of 743 sound rows were flagged | A sensor's level was that of its first row, and lasted | A level lasts while the label does, and is shared as far as the labels agree |
| With most rows of six sensors set aside, 266 sound rows were flagged | A sensor had its median noise | Each row has its own noise, and rows that are set aside are in no series |
| 22 faulty rows of 60 were found, or 59, by how the file was sorted | Replicates went by their first rows | They go by their labels, in all three clients. A stretch cannot part rows of one time |
| Flags could depend on the nodes' memory (K25, by reading) | A hold-out that lacked room was skipped in silence | It is tried in mixed precision, and then the screening is refused |

The modes are now the eigenvectors of all the terms together, each weighed by how long it lasts: once for short stretches, and once for whole sensors (`screening/modes.rs`).
The variance is still that of eight near sensors. The exact one would take a round for each sensor, or a further vector for each. Whatever is flagged is measured exactly, as before.

**Measured** by `tests/calibration.py screenings`, on 20 networks of each of six models: 1 of 94,128 sound rows was flagged, and no stretch. Of 240 faults of 12 exact standard errors, 3 were missed. No flag changed when the rows were shuffled.
Two of those misses are neighbours that were off in the same direction. There the wrong side of a step was flagged, 11 rows, in silence.

**Faults that a fit absorbs (K13).** Among a dozen sensors, the median square of the levels scatters so much that its margin nearly tripled it. Where the levels vary less than the model says, we now take the mean square of the usual ones, with a smaller margin.
Two of 14 sensors that are 60 and 100 too high were missed in 24 and 6 networks of 30, and now are in 11 and 0. No sensor is flagged in 30 sound networks with fitted parameters, nor in 900 of 12 to 20 sensors with the true ones. Jumps of a whole network, faults near the limit and searches that do not settle are as they were.

**Cost.** A smoother has five terms in place of four. A sensor's rows without times are no longer tested as stretches. A screening on tight nodes may be refused where it used to answer.

**Tests.** `numbers/a_screening_flags_whole_sound_sensors_under_slopes`, `numbers/effects_of_the_day_get_a_sound_network_flagged`, `numbers/sensors_that_are_mostly_set_aside_wreck_a_screening`,
`numbers/a_screening_by_replicates_depends_on_how_the_file_is_sorted`, `test_calibration_of_options.py`, and `a_screening_never_goes_without_a_hold_out_for_lack_of_memory` in `policy/shortage.rs`.
