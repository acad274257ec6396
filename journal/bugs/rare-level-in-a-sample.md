# A rare level got a fit of millions of rows refused

**How it showed.** On 2.1 million rows, a fit with an indicator that is 1 in two rows was refused: "covariate `rare` is constant or collinear". An evaluation of the same model was answered.
Found by a [review](../runs/review-of-stored-forms.md).

**Cause.** From two million rows, a fit checks its options and seeks its start on a sample. That had neither of the two rows.

**Fix.** On a sample, `Design` leaves out a covariate that is collinear there. That design only gives the scales and the start. Every evaluation has all the rows and all the terms.

**Test.** `tests/bugs/fits/a_rare_level_gets_a_large_fit_refused.py`.

Cost: on over two million rows, a covariate that is truly collinear now fails the fit at its first evaluation, with the same message. It was refused when the fit was opened.
