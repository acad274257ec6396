# A cluster's key in the environment hung a local fit

**How it showed.** Found by independent testing of the operator's tools. With `CHOLLA_SECRET` set, `cholla fit` waited for a cluster that never formed.

**Cause.** Its node inherited the key, and so waited to hear of that cluster.

**Fix.** Local nodes start without the variable. They get their own key and token as files.

**Test.** `hangs/a_clusters_key_in_the_environment_hangs_a_local_fit`, in `tests/bugs`.
