# A fit's scale in the longitude is applied to rows a turn away

**Found** by the independent review of other packages' public bug reports.

**How it showed.** A fit on longitudes from 0 to 360 mapped later rows that count from -180. In all three clients the variances were 2e-6 of the right ones.

**Cause.** New sites were turned to the data's numbers, but the data was never turned to the fit's.

**Fix.** The record has the fit's `longitudes`. Each client turns the terms of later rows to them, and the cluster refuses a parameter for terms that were not. See [the design](../decisions/terms.md).

**Cost.** Fits that the shell saved earlier have no such record, and are not checked.

**Test.** `tests/bugs/clients/a_fits_scale_in_the_longitude_is_applied_to_rows_a_turn_away.py`.
