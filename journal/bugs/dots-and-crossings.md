# Dots, subtracted columns and crossings in formulas

**Found** by independent testing of the clients.

**How it showed.** Python's `log(PM2.5) ~ .` explained the value by itself, and a dot took in nameless row numbers. `(a + b) * b` lost its square. R read what `. - day` takes out, and failed on crossed comparisons.

**Cause.** Each client left these to its library of formulas, or parsed that library's labels again.

**Fix.** Python says which columns a dot stands for, and follows brackets when it looks for squares. R rewrites a formula without what it subtracts, before anything is read.

**Test.** `tests/bugs/clients/a_dot_explains_the_value_by_itself.py`, `tests/bugs/clients/a_dot_means_other_things_in_python_and_r.py`, `tests/bugs/clients/python_drops_a_square_beside_a_sum.py`, `tests/bugs/clients/r_still_reads_what_a_formula_leaves_out.py`, `tests/bugs/clients/r_fails_on_crossed_comparisons.py`.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/a_misspelt_column_is_not_taken_out_of_a_dot.py`.

That check then refused `. - geometry`, as independent testing found, because the points have become `x` and `y` by then. Both clients now keep the name of their column: `tests/bugs/clients/a_dot_can_no_longer_leave_out_the_geometry.py`.
