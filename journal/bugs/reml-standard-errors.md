# Standard errors under REML were far too small with the far field

**How it showed.** `cholla fit --reml` on 16,000 sites in towns printed a range of 0.127 ± 0.0031, for 0.140 ± 0.032, and stopped early. Found by the audit of 04f2766.

**Cause.** Of a derivative `D` the far field multiplies only by a half `L`, with `L + L' = D`, and `a'Db` is `a'Lb + b'La`. The data's
columns of `LX` came from the fine operator and the probes' from the rough one. The two halve different diagonal blocks, so between a vector of the
data and a probe the halves did not add up to `D`. REML reads those terms, to take the mean out of the probes. So does the gradient's bound.

**Fix.** Both halves of every term come from one operator: the fine between two of the data's vectors, and the rough otherwise.

**Test.** `tests/bugs/numbers/reml_standard_errors_are_too_small_with_the_far_field.py`, and `tests/test_gradient.py`.

Cost: none.
