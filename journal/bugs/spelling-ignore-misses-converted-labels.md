# Ignoring the spelling misses the labels that a converted column is compared with

> The formula is now tried under each spelling, and no longer read for comparisons.

**Found** by the independent testing of the fixes to labels. The data has both `Urban` and `urban`, and the mean is `I(as.character(kind) %in% c("urban", "road"))`. Means are off by 4.28, with no refusal. With the rows reversed they are right.

**Cause.** A label took the formula's spelling only where the [bare column is compared with it](spelling-ignore-takes-a-formulas-other-strings-for-labels.md), and otherwise that of its first row. `factor(kind)`, `kind.values`, `grepl` and `str.contains` escaped likewise.

**Fix** (`spellings.py`, `spellings.R`). A label's candidates are its spellings in the table, and any string within the formula's reach that matches it. Each expression is worked out on the label's rows under each, and under a text that means nothing.
It *knows* a spelling that it treats otherwise than that text. The label gets a known one, and is refused if two known ones give different values. If none is known it gets the formula's, which `relevel()` may need, or else its first row's.
To refuse whenever two spellings differ lost: that would refuse `kind == "urban"`, for which the option exists.

A frame's text that a formula computes with had never been merged, so `kind.str.startswith("urb")` missed `Urban` in any order of the rows. It is merged now.

**Four faults of the first version** were found by the independent testing of the clients.

| What happened | Now |
|---|---|
| `startsWith(kind, "urban ")` respelt `urban` with the blank, and so took it in | A string with blanks around it is no candidate if an expression also responds to it within a longer text |
| `toupper(kind) == "LOW"` respelt `low`, which swapped the nuggets of `nugget_by` and the base level | A label keeps its spelling if that gives the same values as a known one |
| `kind == "urban"` beside `toupper(kind) == "URBAN"` was refused | A spelling serves if it gives every known value |
| `relevel()` failed in each trial while another label was misspelt, so a pattern within it was missed | The other labels are tried in their preferred spellings |

**Left.** A pattern that fits no spelling in the table, as `"urb"` beside only `Urban`, finds nothing, as it would without the option.

**Cost.** Under `spelling ignore`, such a column is read once more. A label with several candidates takes an evaluation for each, and one more; Python first tries all labels at once, since one by one 2,000 took 48 s.
A term that cuts a label up, such as `substr(kind, 1, 1)`, is refused if the table has both `Urban` and `urban`.

**Tests.** `tests/bugs/clients/spelling_ignore_misses_labels_that_a_converted_column_is_compared_with.py`, `spelling_ignore_respells_labels_that_need_none.py` and `spelling_ignore_leaves_a_formulas_terms_to_the_first_row.py`.
