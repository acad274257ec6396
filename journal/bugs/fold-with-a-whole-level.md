# A fold with a whole level failed the validation

**How it showed.** If one fold had all the rows of a level, as blocks often do, the validation failed, and advised dropping a covariate that was sound. Suspected by a tester of the clients, and shown by their developer.

**Cause.** On the other rows that covariate is constant or collinear, which the cluster refuses.

**Fix.** For each fold, the shell, Python and R find the covariates that the other rows cannot tell from the terms before them, and leave those out. The rows that need them are counted and not scored, as
in leave-one-out. The rest get the prediction that any choice of those coefficients would give. If no row is left, the validation is refused.

**Tests.** `tests/bugs/clients/a_fold_with_a_whole_level_is_refused.py`.

Cost: the client orthogonalizes the covariates once for each fold.
