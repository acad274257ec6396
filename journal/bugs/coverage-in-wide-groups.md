# Holding out whole days silenced the warning of uneven coverage

**Found by** the independent testing of statistics.

**How it showed.** With `--group day`, coverage was 77% in one half of the map and 100% in the other, and nothing warned. Nor did it with blocks of a third of the map.

**Cause.** Each row counted at the place of its group's first row, since a group's errors are alike. Every day begins with the same station.

**Fix** (`optimizer/src/coverage.rs`). Each row counts at its own place, with its group's number. Regions must differ by more than their parts do, and by more than the groups within them do. If only the first holds and there are under 16 groups, the warning says that it cannot tell.

**A second fix.** An error that a whole day shares counted as chance, though it cancels between regions. Where that was four fifths of the variance, 20 days with coverages of 89% and 100% gave no warning in 3 trials of 4 (`numbers/an_error_that_whole_days_share_hides_uneven_coverage`).
To pair the regions' coverages by day cannot do: about ten days have any miss, and ten signs give a chance of only 0.002. But the errors' sizes differ on every day.
So those are compared too, by a two-way analysis of variance over the groups that reach every region, with Greenhouse and Geisser's degrees of freedom. The test of the parts must still agree.
`what_whole_days_share_neither_hides_a_difference_nor_makes_one` allows one false alarm in 200, for each of 15 designs with 3 to 80 days.

**Cost.** `POST /v1/scores` takes one more number a row, and reserves 16 MiB in place of 8.

**Tests.** `numbers/holding_out_whole_days_silences_the_warning_of_uneven_coverage`, and `groups_of_any_width_neither_hide_a_difference_nor_make_one` beside the code.
