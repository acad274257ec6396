# An upload's id was given out again

**How it showed.** Found by independent testing of stored files and of the core under faults. After a restore or a recovery, two clients' tables became one dataset.

**Cause.** Uploads are numbered by the log's index, which goes back with the record.

**Fix.** They skip ahead by the clock, as datasets, fits and tokens do. Clients draw the ids of loans and holds themselves.

**Test.** `a_restored_cluster_gives_an_uploads_id_out_again` and `an_uploads_id_is_given_out_again_after_a_recovery`, in `tests/bugs`.
