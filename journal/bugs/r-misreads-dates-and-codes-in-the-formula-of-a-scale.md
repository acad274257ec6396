# R misreads dates and codes in the formula of a scale

**Found** by the independent testing of the clients.

**How it showed.** `scale = ~ I(at >= "2024-02-15 12:00")` depended on the computer's time zone, and `"1"` missed the code `01`.

**Cause.** The scale got none of the stand-ins and guards that the mean gets. Its terms were also parsed again from their labels, so `(h > 3):g` lost its brackets, and a file's `z` stayed a coordinate though the scale used it.

**Fix.** Every guard of `new_model` takes all the formulas, and the terms are kept as calls. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/r_misreads_dates_and_codes_in_the_formula_of_a_scale.py`.
