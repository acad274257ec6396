# A network's fit converged below its peak, and went by the order of the rows

**Found by.** Independent testing of an analyst's work.

**How it showed.** A `network` fit said `converged` 6.4 below its peak, with a range of 88 for 65. Shuffled rows gave another fit. A start by hand could end lower than none.

**Cause.** A panel's start is found on a sample, which went by the order in which stations first appear. If the sample showed no drift, the exact climb began where the drift is the nugget or the effects, and has no slope. A user's start replaced the guesses.

**Fix.** The sample is taken from rows sorted by site and time. A user's start is tried beside the guesses. When the climbs have ended, each range that is poorly known or on a bound is tried again at up to three lengths, on all the data, with some variance given back to its term (`Component::second_starts`). So is the maximum under a hypothesis.

**Test.** `fits/a_network_fit_converges_on_the_plateau_of_its_drift`, `fits/the_order_of_the_rows_changes_a_network_fit`, and the study `peaks` of the [calibration](../runs/calibration.md).

Cost: a panel with a poorly known term takes up to three more climbs for each such range.
