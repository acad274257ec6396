# A Slurm job did not start without its first three machines, or when it was requeued

**How it showed.** With the node of its second machine dead, a job failed after three minutes. A requeued job died at `mkdir`. Found by the audit of 04f2766.

**Cause.** A cluster is founded only when all its seeds are up, and those were the first three machines. A requeued job has the same number, and so the same folder.

**Fix.** If no cluster has formed after half a minute, the script stops its nodes, and starts a new cluster on the machines whose nodes were still there to be stopped. Founding itself is as strict as it was.
Each start renames any earlier folder, so it has blank disks, its own secret and its own files `found`, and no saved result is erased.

**Tests.** `tests/bugs/hangs/one_dead_machine_keeps_a_slurm_job_from_starting.py`, and the requeued job in `tests/test_deploy.py`.

Cost: a machine that takes over half a minute to start a seed is left out of that job.
