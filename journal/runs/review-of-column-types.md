# An independent review of column types

> The design holds, but it made some formulas silently wrong that 2bd36ceb got right, and refused others for no gain. Both are mended.

It covers [column types](../decisions/column-types.md), [detection limits](../bugs/detection-limits.md), [zero bytes](../bugs/zero-bytes.md) and the three undetectable inputs.
About 130 terms in Python and 100 in R were fitted and mapped by both releases, and the answers compared. R ran in Denver's zone.

## Silently wrong, and mended

| Term | At 2bd36ceb | Now |
|---|---|---|
| Python's `code == "01.1"` was false | right | refused: 1.1 and 1.10 are one number |
| R's `code == "01.1"` was false | false too | refused |
| R's `county == "036"` and `format(day, "%m") == 3` were false | false too | right: digits beside a number are numbers |
| R's `state == "6"` missed `06` | right | refused, as in Python |
| R's `factor(code, levels = c("01.1", ...))` lost rows | right | right |
| `day.astype(str).str[:2]`, `str(it)` in a lambda, `startsWith(as.character(day), "25")` and `grepl("T12", when)` got another spelling than the file's | right | refused. Python works the term out on the file's text too, and compares |
| `strftime(when, "%H")` and `as.POSIXlt(when, tz = ...)` moved the clock | right | right |
| A user's own function of R compared dates by R's rules, and `sapply()` ranked codes by letters | partly right | right: the function gets the formula's operators |
| `merge()` of `cholla_read()`'s codes with numbers lost half the rows | right | refused |

## Refusals that gained nothing, and are lifted

- Python: `month > 6`, `np.sin(hour / 4)`, `county == "36"`, `day.isin(["2024-03-09"])`, `C(state + county)`, and `day.str[:7]` or `when.str[11:13]` on ISO dates.
  The column's class settles these (`operands.py`), so still no formula decides a type.
- R: `scale()`, `cut()`, `max()` and `factor(month, levels = 1:12)` of codes, and `strptime()` of dates.
- New sites whose codes lack the data's zeros, if the formula gives the same with and without them.

An option that lost: take a column for numbers if the formula gives the same on the data either way. A new site's `03600` would then start with `36`.

## Refusals that stay

- **Padded digits as a covariate by themselves.** Hours from 00 and states from 01 have the same bytes, and a trend in states is a wrong model. It also meets a fit of 2bd36ceb that reads its data again, where it gains nothing; `--padded numbers` helps.
- Text with several offsets in a formula, dates that are both a bare term and an operand, and R's `day >= "2024-04"`.
- Codes in `splines::ns()`, `sprintf("%02d")`, Python's `month + hour`, and Python's levels that are named as numbers.

## What held

- Detection limits: no row was dropped from frames, CSV, Parquet or workbooks, in the shell, Python or R, or by an upload. Python's `np.log(value)` on a frame's text failed without naming the limit, and now names it.
- Parquet in Berlin's zone across summer time, with new sites in Parquet, in local text and in UTC.
- Ten fits of Python and ten of R that 2bd36ceb saved with dates or codes gave the same maps.
- roxygen2 7.2.3 gave the hand-edited files, but for the order of lines and one sentence on `scale`. They are now its own.

Python's processor seconds to make a model of a million rows, once each on a crowded machine:

| Term | 2bd36ceb | Now |
|---|---|---|
| `I(h ** 2)` | 1.2 | 1.1 |
| `I(state == "06")` | 2.0 | 2.5 |
| `np.sin(hour / 4)`, padded | 1.5 | 2.4 |
| `I(day >= "2024-03-25")` | 3.1 | 3.1 |
| `C(day.str[:7])` | 3.5 | 6.6 |
| a lambda that compares numbers | 2.1 | 6.3, from 12.7 |
| a lambda that compares text | 6.0 | 9.0 |

## The changed tests

| Test | Verdict |
|---|---|
| `python_refuses_formulas_that_pad_their_own_codes` | weaker, since it let refusals pass. Its code of 2bd36ceb is back |
| `a_local_time_gets_the_effect_of_another_hour` | as strict: a refusal became a demand for the same map from both clocks |
| `r_drops_named_levels_with_zeros_after_cholla_read` | stricter: no refusal passes |
| The zero bytes in `test_files` and `test_bad_input` | as strict. The old input is still tried, with its new message |
| The three undetectable inputs | They now test remedies, as the manual's limits ask. Each still shows that a sound input has the same bytes |

`r_drops_named_levels_with_zeros_after_cholla_read` and the two new ones on formulas and zero bytes fail with 2bd36ceb.
