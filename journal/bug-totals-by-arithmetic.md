# Subtotals and unnamed totals are fitted as sites

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** `Total North` amid the rows, a row of sums without a name, and any total in Parquet or a frame were fitted in silence.

**Cause.** Totals were known only by their words, and among other words only in the last two rows.

**Fix.** `crates/table/src/sums.rs` refuses a row whose coordinates and value are the sums or means of the rows above it in its file, or, for the first two rows, of those below. It keeps only running sums.
The agreement must be one that chance gives once in 100,000 times, by the row's own digits. Among fewer than ten rows the coordinates count only if they lie far outside, since a plot's centre is the mean of its corners by design.
Rows of one site are never judged, since a gap may have been filled with their mean. A seeded test draws 3,000 coarse grids and panels, and demands that none is refused.
For what arithmetic cannot vouch for, two labels that each come once, and begin or end with the same word for a total, are subtotals. A coarsely rounded mean without a name still passes for a site.

**Test.** `tests/bugs/clients/subtotals_in_other_spellings_are_fitted.py`, `tests/bugs/clients/a_row_of_sums_without_a_name_is_fitted.py`.

**Cost.** The shell reads a million rows of CSV in 1.1 to 1.7 s of CPU, against 0.8 to 1.0 s at 7ef64d60, in three alternating runs on a busy machine.
