# Ignoring the spelling misses the labels that a converted column is compared with

> The formula is now tried under each spelling, and no longer read for comparisons.

**Found** by the independent testing of the fixes to labels. The data has both `Urban` and `urban`, and the mean is `I(as.character(kind) %in% c("urban", "road"))`. Means are off by 4.28, with no refusal. With the rows reversed they are right.

**Cause.** A label took the formula's spelling only where the [bare column is compared with it](spelling-ignore-takes-a-formulas-other-strings-for-labels.md), and otherwise that of its first row. `factor(kind)`, `kind.values`, `grepl` and `str.contains` escaped likewise.

**Fix** (`spellings.py`, `spellings.R`). A label's candidates are its spellings in the table, and any string within the formula's reach that matches it. Each expression is worked out on the label's rows under each, and under a text that means nothing.
It *knows* a spelling that it treats otherwise than that text. The label gets a known one, and is refused if two known ones give different values. If none is known it keeps its first row's, unless the formula's gives other values.
To refuse whenever two spellings differ lost: that would refuse `kind == "urban"`, for which the option exists.

A frame's text that a formula computes with had never been merged, so `kind.str.startswith("urb")` missed `Urban` in any order of the rows. It is merged now.

**Four faults of the first version** were found by the independent testing of the clients.

| What happened | Now |
|---|---|
| `startsWith(kind, "urban ")` respelt `urban` with the blank, and so took it in | A string with blanks around it is no candidate if an expression also responds to it within a longer text |
| `toupper(kind) == "LOW"` respelt `low`, which swapped the nuggets of `nugget_by` and the base level | A label keeps its spelling if that gives the same values as a known one |
| `kind == "urban"` beside `toupper(kind) == "URBAN"` was refused | A spelling serves if it gives every known value |
| `relevel()` failed in each trial while another label was misspelt, so a pattern within it was missed | The other labels are tried in their preferred spellings |

**Three more** were found by the independent testing of the clients.

| What happened | Now |
|---|---|
| `ifelse(kind == "high", "High", "Low")` respelt `low` by a string that it only returns, and swapped two fixed nuggets. So did `kind == "Low"` | A label also keeps its spelling if none is known and it gives the same values. `nugget_by` has its own copy of the labels, which the mean does not respell |
| In Python, a frame's `"  1"` was trimmed before `kind.str[2]` saw it | A frame's text is merged into its first row's own text |
| Thousands of labels, or a large table to look them up in, took 10 to 50 times as long | All labels but the first 20 are respelt at once, and tried alone only after a clash or a failure. R searches only the column that `table$column` names |

A copy for each *term* was not built. R works a term out in a dozen places, and each would need its spellings, as would saved fits. Only nuggets go by the order of their labels without being named by them.

**Left.** A pattern that fits no spelling in the table, as `"urb"` beside only `Urban`, finds nothing, as it would without the option.
The terms of a mean and a scale share their spellings, so `kind + I(kind == "Low"):h` has a level named `Low`, which may become the base level.

**Cost.** Under `spelling ignore`, such a column is read once more. Up to 20 labels with several candidates take an evaluation for each, and two more. So does every label if an expression fails on an unknown one, as a matrix's index does.
A term that cuts a label up, such as `substr(kind, 1, 1)`, is refused if the table has both `Urban` and `urban`.

**Tests.** `tests/bugs/clients/spelling_ignore_misses_labels_that_a_converted_column_is_compared_with.py`, `spelling_ignore_respells_labels_that_need_none.py`, `spelling_ignore_leaves_a_formulas_terms_to_the_first_row.py`,
`spelling_ignore_swaps_the_nuggets_of_labels_that_a_term_respells.py` and `spelling_ignore_trims_a_frames_labels_and_tries_them_one_by_one.py`.
