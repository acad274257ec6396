# Ids were given out again after a restore

**How it showed.** A notebook stayed open across a restore. Its model then returned the log-likelihood of other data, and deleting its fit erased another.
Found by the audit of 04f2766.

**Cause.** Datasets, fits and tokens were numbered on from the backup's last. The same held after `cholla recover`.

**Fix.** A restore or a recovery goes on numbering from the time in microseconds (`state/numbering.rs`). A fixed step would not do, since one backup can be restored twice. The ids are below 2^53, so they
are exact in R and JavaScript. Old ids keep their meaning, and the lost ones are `not_found`.

**What is left.** A fit that is in the backup goes on with the next `seq`, since the API promises that those are consecutive. So a batch in Python or R could be given the `seq` of one of its own lost
submissions, and take one answer for two points (`lost-data/a_batch_takes_other_answers_after_a_recovery.py`). Both clients now fail as `unavailable` when a `seq` comes twice. Python, whose threads may share a fit,
also compares the answer's parameters with those submitted. The command line has a fit for each evaluation.

**Tests.** `lost-data/a_model_computes_on_other_data_after_a_restore.py`, and `no_id_is_given_out_again_after_a_recovery_or_a_restore`.

Cost: ids of 16 digits after a restore or a recovery. Format: the record has two more fields, which old folders get by default.
