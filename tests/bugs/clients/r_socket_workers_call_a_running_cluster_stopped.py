"""R's likelihood function fails in the workers of `parallel::makeCluster`, if its cluster is a local one.

Each call ends with "the cluster has been stopped", though the cluster runs. So does a copy from `readRDS` in the same
session. A copy has lost the pointer to the process, and `has_stopped` (cluster.R) takes that for its end. Forked
workers are answered, and so are Python's spawned ones. Samplers and parallel optimizers in R mostly use socket workers.
A right client answers with the dense value.
"""

import os
import tempfile
from pathlib import Path

from _maps_common import Dense, agrees, r, survey
from verdict import verdict

START = """local <- cholla_local(threads = 1, memory = "512MiB")
loglik <- cholla_likelihood(value ~ 1, "data.csv", cluster = local)
"""
SOCKETS = """
workers <- parallel::makeCluster(1, master = "127.0.0.1")
parallel::clusterCall(workers, function(paths) base::.libPaths(paths), c(dirname(find.package("cholla")), .libPaths()))
parallel::clusterExport(workers, c("loglik", "p"))
there <- parallel::clusterEvalQ(workers, tryCatch(loglik(p), cholla_error = function(error) NaN))[[1]]
parallel::stopCluster(workers)
c(there, loglik(p))
"""

os.environ.pop("CHOLLA_SERVER", None)
data = survey()
right = Dense(data).loglik
with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    data.to_csv(folder / "data.csv", index=False)
    forked = r(folder, START + "unlist(parallel::mclapply(1:2, function(k) loglik(p), mc.cores = 2))")
    assert all(agrees(found, right) for found in forked), f"the control: {forked}"
    there, afterwards = r(folder, START + SOCKETS)
    assert agrees(afterwards, right), "the cluster still runs"
verdict(not agrees(there, right), f"a socket worker got {there}; the log-likelihood is {right:.6f}")
