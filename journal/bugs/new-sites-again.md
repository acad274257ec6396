# More that new sites did not learn from the data

**How it showed.** Found by [the search among messy files](../decisions/messy-files.md), and by trying what statisticians write.

- A Parquet file's double `2021.1` was taken for the label `2021.1` though the data had `2021.10` too, and its `2` was refused for `02`. Python matched a double to a serial number that it could not hold.
- A covariate in km, hours or another time zone was used as if it were in the data's metres, days or zone. A covariate named `x` was taken from a new geometry in any system.
  A trend in longitude took a new geometry's -175 where the data had 185.
- In R, a formula's constant was looked up again, or taken from a new column. `factor(code, labels = ...)` named other codes alike, and `ifelse(is.na(h), mean(h, na.rm = TRUE), h)` used the new sites' mean.
- A column of integers that was a factor too still overflowed. R's `factor()` merged serial numbers of 16 digits. Decimal commas became a factor, as did measurements stored as text. Python's true plus true was true.
- Sound input was refused: pandas' `string` and Arrow's decimals and bytes, an unused cell that was long or held a zero byte, spaces before the header, a file's dates beside moments with a zone,
  `relevel()` at a few new sites, and `mean(survey$height)` in a term.

**Cause.** The command line and R turned Parquet's numbers into text before matching them. Both clients learnt a column's type, but not its unit. R tried terms only on the data's rows.

**Fix.** A stored number matches by value everywhere. New columns get the data's unit and zone, or are refused. R keeps a formula's constants and inputs, and evaluates new sites together with the data, as Python checks them.
Many cells like `1,5`, sums of truth values and bare durations are refused with advice.

**Tests.** `tests/clients/test_messy.py`, the last cases of `test_files.py`, and the last tests of `test_python_frames.py` and R's `test-cells.R`.

Cost: an R fit with expressions also holds their input columns and constants. A text covariate with more than ten labels such as `2021.10` must be declared a factor.
