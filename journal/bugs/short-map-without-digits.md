# A short prediction that began as a map got no more digits

**How it showed.** Independent testing of the numerics saw five small predictions refused under `multiscale`, and answered under `cholesky`. We drew 752 of the search's problems, and found three such.

**Cause.** After the multiscale method, the whole factor goes on predicting by regressions, unless it is told to run in all double. If its pilot chose all double by itself, the attempt still counted as a map, and a map was denied double-double.

**Fix.** Only the request decides whether double-double can follow.

**Test.** `tests/bugs/numbers/a_short_prediction_that_began_as_a_map_gets_no_more_digits.py`.
