# R garbles a comparison among the terms of two pollutants

**Found** by independent testing of the fixes for clients.

**How it showed.** `cbind(pm, co) ~ (soil == "clay")` was refused with "NA/NaN argument".

**Cause.** `:pollutant` was pasted to each term's label, which has no brackets, and parsed.

**Fix.** The interactions are built as calls from the terms' variables.

**Test.** `tests/bugs/clients/r_garbles_a_comparison_among_the_terms_of_two_pollutants.py`.
