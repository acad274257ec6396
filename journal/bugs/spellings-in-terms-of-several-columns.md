# Ignoring the spelling misses labels in a term of several columns

> The parts of a term that read one column are tried too, and columns that are compared share their spellings.

**Found** by the independent testing of the clients. The first two came with [the trial of each spelling](spelling-ignore-misses-converted-labels.md). All were silent, in Python and R.

| Term | When | Off by |
|---|---|---|
| `(kind != "rural") & (season == "winter")` | the first rows say `Rural` and `Winter` | 3.7 in the means |
| `(kind != "rural") * traffic` | the data's rural rows have no traffic, and one says `Rural` | 4.0 at rural cells |
| `now != before` | one column says `Urban`, and the other `urban` | a log-likelihood of -11,159 for 75 |

**Cause.** A spelling was judged by the whole term on the label's own rows. There another column could hide its effect, and that column's spellings were no candidates.

**Fix** (`spellings.py`, `spellings.R`).

- Each *largest* part of a term that reads only the column is tried too, such as `kind != "rural"`. It depends on no other column and no row. A term of one column is its own largest part, so it is judged as before.
- The parts narrow the spellings down, unless their value is text or they disagree. The whole terms choose among the rest, and only they can refuse.
- Where the bare column goes into a call with others, as in `paste(kind, season) == "urban winter"`, the label takes the formula's spelling, or else one of the table's that overlaps a string of the formula.
- Columns whose spellings a term compares are stacked, and tried as one. Four pairs of made-up labels show whether it does.

| Option that lost | Why |
|---|---|
| The innermost parts | `kind.str[0]` tells apart what `kind.str[0].str.upper() == "U"` does not |
| Parts that may refuse | They would refuse `(h > 3) \| (kind == "Urban") \| (kind == "urban")` |
| The whole terms first, and the parts only to rank | Built. A whole can seem to know a spelling that one of its parts misses, and the search below found a wrong answer |
| Each label in many other rows | A condition that no such row meets still hides it. Not built |
| One spelling in all of a term's columns | `(now == "Urban") & (before == "urban")` is sound in a file whose columns differ so. Not built |

**Measured** by a throwaway search. It drew formulas from 17 kinds of condition on four columns, and compared the means at messy new sites with those of the clean file under `spelling keep`.
Each formula had the clean data, messy data, and that reversed, as a file or a frame. The design was corrected on these same formulas, and no fresh ones were drawn afterwards.

| Right, refused and wrong | 252daf64 | beeff7c6 | Now |
|---|---|---|---|
| Python, 77 formulas | 164, 47, 20 | 200, 16, 15 | 231, 0, 0 |
| R, 131 formulas | 287, 62, 44 | 342, 25, 26 | 393, 0, 0 |

R's earlier clients ran beside a variable `c` that held the formula's text, whose pieces could pass for spellings. The last run did not.

**Left.** A term that cuts a label up can still be refused. An own function of R that takes several columns is opaque: if it has two spellings of a label, and the label's rows do not show which one counts, it gets the first.

**Cost.** One more evaluation of each part for each trial, and four for each pair of text columns in a part. The mechanism has grown, and is not simpler.

**Tests.** `clients/spelling_ignore_misses_a_label_in_a_term_of_two_columns`, `spelling_ignore_misses_a_label_that_only_new_sites_make_count`, `spelling_ignore_does_not_match_two_columns` and `spelling_ignore_misjudges_the_parts_of_a_term`.
