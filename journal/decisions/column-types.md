# A column decides its type, and no formula does

> Dates reach a formula as dates, and digits with leading zeros as text. What mixes types is right or refused.

**The problem.** The clients chose between text, numbers and dates by lists of a formula's syntax. Whatever was not listed was worked out on the wrong type:
`weekdays(as.Date(day))` on 20/03/2024 gave a log-likelihood of -1955 for 37, and our own refusals advised `as.Date()`. Independent testing found six such forms at 2bd36ceb,
after [three rounds](../bugs/formulas-and-spellings.md) of longer lists. `cholla_read()` sees no formula, so no list could mend it.

**The design.** A client marks the columns that expressions use as `typed`, and the reader decides (`table/src/meaning/types.rs`):

- If most cells are plainly dates, the column holds moments, and a cell that is no date is refused. `dates none` keeps the text.
- If all are whole numbers and one has a leading zero, it holds labels. `padded numbers` says otherwise. The value, coordinates and times are measurements by their role.
- Such digits as a term by themselves are refused at every door. A factor would silently change `value ~ month`, and a trend is wrong for `value ~ state`.

The type alone is not enough, since both languages compare unlike types without complaint. So each has one guard, which goes by the values and not by the syntax:

| | The trap | The guard |
|---|---|---|
| Python | `month == 6` is false on text, and `day.isin(["2024-03-09"])` on dates | A column's class makes its operators right (`operands.py`). Beyond those, each step that has text is worked out again with numbers or dates in its place. Another result is a refusal (`mismatches.py`) |
| R, codes | `"07" > 6` goes by letters | Their class meets numbers as numbers, also in scripts that use `cholla_read()`. A term that would turn into a factor or lose rows is refused (`codes.R`) |
| R, dates | a `Date` beside a `POSIXct` compares days with seconds, and text is read on the session's clock | Within the formula and the user's own functions that it calls, operations on two vectors first make their sides alike, codes too (`meetings.R`) |

**Options that lost.** None was built; each failed on paper.

- *Evaluate on text and on numbers, and refuse if they differ.* `state == "06"` differs too, so the documented use would be refused.
- *Take numbers if the formula fails on text.* That lets the formula decide again, and `month * 2` does not fail.
- *An `Ops` method for R's dates.* Before R 4.3 it clashes with `Ops.Date`, and R then compares the bare numbers.
- *Change what `operand` means.* An earlier client would get types that it has no guard for. With a new field, an earlier node refuses instead.
- *Pad the codes of new sites to the data's width.* That is a guess. They are accepted only if the formula gives the same with and without the zeros.

**What it costs.** Some formulas that worked before are refused, each with the remedy; [the review](../runs/review-of-column-types.md) lists them, and those that it lifted. A frame's text in an expression is now sent to the reader once.

**What is left.** Codes with a decimal mark, such as `01.1`, are numbers, so a formula that spells them gets `1.1`, as after `read.csv()`.
Outside a formula, R's own rules hold. The manual states both.

**A wrong guess.** A method for `match` was to serve formulas too. But within `factor()` and `merge()` it did not see the other side.

**Tests.** `tests/clients/test_column_types.py`, and `formulas_misread_dates_and_codes_that_the_reader_knows`.
