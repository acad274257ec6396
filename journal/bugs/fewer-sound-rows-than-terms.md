# A mean was refused if a term rested on flagged rows (open beyond 1e80)

**How it showed.** One row has a known noise of 0.1, and all others have 1e40 and values to match. A mean with an intercept and a covariate was refused as `inaccurate`. With 1e14 it was answered.
The same befell a factor with a level whose rows are all flagged, however many others are sound, and its fits failed or did not converge. No answer was wrong. Found by a developer's [checks of the numbers](../runs/checks-of-the-numbers.md).

**Cause.** One combination of the coefficients then rests on the flagged rows alone. The mean's Gram matrix under `inv(Sigma)` has a condition number near 1e40, and is factored in double.

**Fix.** A term that the sound rows cannot tell from the earlier ones has those taken out under the rows' weights, so that it vanishes on the sound rows (`Design::with_noise`). That is a triangular change with a unit diagonal,
so REML's constant stays. One sound row is now enough for the mean's first fit.

Of 160 drawn cases with up to six terms and a noise of 1e10 to 1e60, 128 had been refused. Now 16 are, and the others are within their bounds of the exact solution.

Those 16 had fewer sound rows than terms, and a noise of 1e60. A term's weights were doubles, so 1e-16 of it stayed on the sound rows, which outweighs the others from about 1e40 on.
Now such a vector gets further *parts* of weights until what stays no longer matters, and its entries are added up exactly. The tests' own exact solution has too few digits there, so these are held against 150.

**Still open.** With one or two sound rows, 1e80 is answered and 1e90 is not. The solutions are then near 5e-91, below which tiles drop a number.

**Tried by hand:** setting what stays on the sound rows to exactly zero. With such a covariate, all four ways answer the open case, within 3e-13 of the exact solution for the original one.
But that changes the data by a rounding which the bounds do not charge, and we have no proof that it is always harmless. So the program does not do it.

**Tests.** `test_a_mean_is_fitted_where_all_but_a_few_rows_are_flagged` and the two tests after it in `tests/test_unequal_noise.py`. Their last case is expected to fail.

Cost: the last digits change where a term rests on flagged rows, or where one or two rows have 1e-10 of the others' noise.
