# `plan` accepted what the cluster refused

**How it showed.** A fit of 800,000 sites was planned for one node of 4 GiB with 32 threads, and ended as `too_large`. So did 100 stations of 2,000 rows with effects, on the node that `plan` named.
Found by independent testing of this journal's suspicions, and of the service under stress.

**Causes.** `plan` built a request of its own, without the columns for effects, noise and replicates, or a saved fit's mean. And only the workspaces were limited by memory, not the workers, though each has scratch memory and pages of its own.
With no limit, that gradient peaked at 4.7 GB on 4 threads, 5.7 on 16 and 7.0 on 32. In 4 GiB it was answered at the first attempt on 8 and on 16 threads, and refused on 32.

**Fix.** `plan` gives the API's request to the function that the cluster uses. A node takes at most one worker for each 384 MiB of `--memory`, but may always have four. It says so in its log, and `plan` reckons likewise.

**Cost.** A node with many cores and little memory uses fewer of them, also for small work that would have fitted.

**Tests.** In `tests/bugs/memory`: `a_fit_that_plan_accepts_is_too_large_with_32_threads` and `plan_accepts_station_effects_that_the_cluster_refuses`.
