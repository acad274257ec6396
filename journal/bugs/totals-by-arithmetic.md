# Subtotals and unnamed totals are fitted as sites

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** `Total North` amid the rows, a row of sums without a name, and any total in Parquet or a frame were fitted in silence.

**Cause.** Totals were known only by their words, and among other words only in the last two rows.

**Fix.** `crates/table/src/sums.rs` refuses a row whose coordinates and value are the sums or means of the rows above it in its file, or, for the first two rows, of those below. It keeps only running sums.
The agreement must be one that chance gives once in 100,000 times, by the row's own digits. Among fewer than ten rows the coordinates count only if they lie far outside, since a plot's centre is the mean of its corners by design.
Rows of one site are never judged, since a gap may have been filled with their mean. A seeded test draws 3,000 coarse grids and panels, and demands that none is refused.
For what arithmetic cannot vouch for, two labels that each come once, and begin or end with the same word for a total, are subtotals.

Independent testing then found three more: the means of a large grid, subtotals before later rows, and `Min` and `Max` above an `SD`. A row that sums up all the rest of its file no longer counts as one try among all its rows.
Subtotals also count if they name the group of the row above, and several statistics may have unknown ones among them.
A value with fewer decimals than its column's is a rarer chance. With that, 930 of 1,000 seeded means of one decimal below 30 rows of three are found, and none of those tables is refused without its mean.

A mean that is as coarse as its rows can have no fix, so the manual states it as a limit. Its case draws random surveys until the last site of one is the rounded mean of the others, and so has a sound file with the very same bytes.

**Test.** `tests/bugs/clients/a_mean_with_fewer_digits_than_its_rows_is_fitted.py`, `tests/bugs/clients/a_grids_row_of_means_is_fitted.py`, `tests/bugs/clients/subtotals_before_later_rows_are_fitted.py`, `tests/bugs/clients/rows_of_min_max_and_sd_are_fitted.py`, `tests/bugs/clients/subtotals_in_other_spellings_are_fitted.py`, `tests/bugs/clients/a_row_of_sums_without_a_name_is_fitted.py`.

**Cost.** The shell reads a million rows of CSV in 1.1 to 1.7 s of CPU, against 0.8 to 1.0 s at 7ef64d60, in three alternating runs on a busy machine.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/four_names_with_total_or_mean_get_a_table_refused.py`.
