# The Slurm job never formed unless it exported everything

**How it showed.** With `sbatch --export=PATH,...`, or on a site whose default is `NONE`, the job failed and pointed at logs that did not exist. Found by a tester of operations.

**Cause.** `srun` inherits the job's list, so the nodes never got the folder, the port or the seeds that the script had set.

**Fix.** `srun --export=ALL` passes on the script's own environment. A variable that is still missing now ends the task.

**Test.** `test_a_slurm_job_that_exports_only_some_variables_starts`.

Cost: none.
