# Workers open fits, or clusters, of their own

> A pickle now carries the request that opens its fit, and a worker waits for its cluster.

Found by the independent testing of the clients, at 5f7bdd7f. Spawned workers that were sent an unused model each opened a fit, and L-BFGS-B reported success 1.6 below the peak. A worker whose first task met a restart silently started a local cluster.

**Cause.** A pickle named its fit only once that was open. And a worker asked each node once, as a pickle from another day should.

**Fix.** The pickle has the idempotency key and the loan that open the fit, so any process gets the same one. They open it again after a restore, in R too. A worker of the same program, known by a hash of `multiprocessing`'s key, never leaves a shared cluster; any other worker first waits with the usual patience. Opening the fit while pickling lost, since copies and saved files are pickles too.

**Cost.** Dropping an unused model that was pickled takes one more request. A worker that loads an old pickle whose shared cluster is gone waits a minute before it takes the default.

**Tests.** `clients/workers_that_are_sent_an_unused_model_each_open_a_fit` and `clients/a_worker_leaves_its_cluster_for_good_during_a_restart`.
