# A cancelled Slurm job left a node on its port

**How it showed.** Found by independent testing of the operator's tools. After a plain `scancel`, the next job ran without one of its machines.

**Cause.** SIGTERM ended the shell around each node, so Slurm freed the machine while the node was still trying to leave.

**Fix.** The shell traps SIGTERM too, and so waits for its node. The job may be completing for 20 s.

**Test.** `hangs/a_cancelled_slurm_job_leaves_a_node_on_its_port`, in `tests/bugs`.
