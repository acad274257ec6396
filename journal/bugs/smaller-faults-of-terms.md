# Smaller faults of terms and labels

**Found** as leads by the independent testing of the clients, and by earlier reviews (K22, K103). None of the fixes costs time.

| How it showed | Cause | Fix |
|---|---|---|
| The advice `day.dt.month` was refused as a term | Formulaic takes it for a column's name | It gets `I()` |
| A saved Python fit whose scale is `. - h` did not load | The check of what is taken out ran on the saved columns | It runs only on the user's table, and the centres go by name |
| `scale=frame.columns[...]` raised `ValueError` | An index has no truth value | It is listed |
| `covariance.bounds` lacked the peak under a far `scale_centre` | The variances' bounds were those at the terms' means | They widen by what the scale may do in between |
| Python's `by=` took a shifted series by position, and minded a header's case | Only a series with every row was matched | It is refused; the header is matched as for the model |
| R's `by` merged the hour that a clock repeats | Moments became their text | They keep their offsets then |
| R did not check `readRDS(f)$parameters` in a new session | Only `coef()` told the session of a fit | `$` and `[[` do too |
| R's `nugget_by = ~ h > median(h)` split later rows anew | The levels' names were the same | A trial with the fit's rows refuses it |
| R's `time` and `nugget_by` took another unit or turn on later rows, and a time since a date took another unit at new sites | Marks were read anew | They are read as a slope's columns are, and keep their units |
| Other rows standardized `scale(value)` or R's `coords = ~ scale(x)` anew | Only their text was compared | R keeps the response's spread and tries the coordinates; the record has that spread |
| After `from_arrays`, a frame of covariates at new sites went by position | The data's own names were dropped | They are kept, also in a saved fit |
| The shell used polygons that name another system than `--crs` | It did not read that name | It refuses them |
| R recycled `limit = c(0, 50)` | Its length was not checked | It is |
| The shell could not name a level with a comma in `--test` | Flags are split at commas | A scale's name is joined again |
| `--threads` left `CHOLLA_SERVER` aside in silence | Only the tutorial said so | The command says so |
| A code for a gap in a slope's column of `predict_at` was used | Only the mean's and the scale's columns were doubted | The slopes' are too |
| One request to `/v1/transfers` could take seconds | It had no limit on terms or parameters, and no turn | It has both |

**Tests.** `tests/clients/test_terms_of_fits.py`, `clients/r/tests/testthat/test-terms.R`, and those of `api/src/meaning.rs`.
