# R's forked workers took each other's answers after a recovery

**Found** independently, by testing the operator's tools.

**How it showed.** A worker of `mclapply` returned -3467.8 for -1380.5.

**Cause.** A recovery that loses evaluations gives their `seq`s out again, and R knew only those of its own call.

**Fix.** R compares each answer's parameters with those that it submitted, as Python does.

**Test.** `tests/bugs/lost-data/forked_r_workers_take_each_others_answers_after_a_recovery.py`.
