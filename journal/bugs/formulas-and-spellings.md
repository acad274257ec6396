# Formulas missed codes and dates, and learnt anew at new sites

**Found** by independent testing, and the first row by review.

| How it showed | Cause | Fix | Case in `tests/bugs/clients` |
|---|---|---|---|
| Python mapped `I(center(h) * center(h))` wrongly, and refused `center(yield)` and `I(log(yield) * yield)` | Formulaic gives its state to only one of two equal calls | Such a call is worked out once, by itself | `a_call_that_a_term_repeats_is_learnt_anew` |
| Python's `state == "06"` missed a file's 06 | The column became integers | It stays text if the formula takes it for that (`codes.py`) | `python_misses_a_files_codes_with_leading_zeros` |
| Python took a new site's 6 for another code than 06 | Only R checked | It is refused | `python_maps_codes_without_their_zeros_wrongly` |
| R dropped the rows of `levels = c("01", ...)` | Only operands kept their zeros | Named levels do too | `r_drops_the_rows_of_named_levels_with_leading_zeros` |
| A `T` was ranked against a space | Only the dates' spelling was compared | The whole moment's is | `a_t_in_a_formulas_moment_is_ranked_against_a_space` |
| `isin` and `%in%` missed dates in another spelling | They did not count as comparisons | That is refused | `holidays_are_missed_among_dates_of_another_spelling` |
| New sites' dates were ranked by their letters, or lost their hours | Only the data was checked | Both are, together | `new_sites_dates_are_ranked_by_their_letters`, `r_drops_the_hours_of_new_sites_beside_a_posixct` |
| R dropped rows for `grade > 1` on a factor, or found none complete | R only warns, and gives `NA` | The warning is a refusal with two remedies | `r_drops_rows_where_a_formula_computes_with_a_factor` |
| A saved fit of `. - remark` could not be loaded | The check for misspelt names ran again, on the kept columns | Only a new model is checked | `a_saved_fit_whose_dot_leaves_a_column_out_cannot_be_loaded` |

**Cost.** Dates that stay text are refused, and not converted, where their spellings differ. Ordered numbers from `cholla_read()` still cannot be compared as they are, since the reader finds no order for them in Parquet.

Independent testing of these fixes found that they took too much for text, and refused some sound dates. The cases `python_takes_a_flag_beside_labels_of_digits_for_text`, `python_refuses_formulas_that_pad_their_own_codes`, `sound_dates_are_newly_refused_as_text` and `r_ranks_codes_without_their_zeros` now pass too.

`r_drops_named_levels_with_zeros_after_cholla_read` stayed open until [the column decided its type](../decisions/column-types.md), which also removed `codes.py`.
