# An evaluation whose whole gang died reported no loss

**How it showed.** After all nodes were killed and started again, an evaluation was saved with `nodes_lost: 0` and `attempts: 1`. Found by the audit of 04f2766.

**Cause.** Losses while the quorum is away are pardoned, so that they do not refuse the evaluation. The same list decided the refusal and filled the report, so they left no trace.

**Fix.** The ledger notes them apart. They show as one lost node, since two would mean a refusal, and each new start counts as an attempt. That takes a new command, `PardonOpenly`,
so that an old log still gives the reports that it gave.

**Tests.** `tests/bugs/hangs/a_restarted_evaluation_reports_no_loss_and_one_attempt.py`, and `an_outage_shows_in_the_report_and_refuses_nothing` in the ledger.

Cost: the ledger's format has a new command and three new fields with defaults.
