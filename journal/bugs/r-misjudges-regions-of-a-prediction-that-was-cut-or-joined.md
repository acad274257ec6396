# R misjudges regions of a prediction that was cut or joined

**Found** by the independent testing of the clients.

**How it showed.** A region over parts that `rbind()` had joined got half its standard error. Without the `log_` columns, its chance was a normal variable's.

**Cause.** A prediction's marks told neither its evaluation nor its transform.

**Fix.** They tell both. A region with rows of several evaluations is refused.

**Cost.** A joined prediction holds its first draw twice.

**Test.** `tests/bugs/clients/r_misjudges_regions_of_a_prediction_that_was_cut_or_joined.py`.
