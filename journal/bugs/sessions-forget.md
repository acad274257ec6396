# A session did not outlive its one node, nor a model a restore

**How it showed.** With `$CHOLLA_SERVER` naming one node of three, every new model failed three seconds after that node was lost. Found by a tester of the clients. After a restore from an earlier backup, a Python model and its fits
raised `NotFound` for good. Suspected by a tester of the clients, and shown by their developer.

**Cause.** Each model connected afresh, and so knew no other nodes. A Python model uploaded its data only once.

**Fix.** Python and R keep the connection while the variables that name it stay the same. A Python model that is told `not_found` uploads its data again and tries once more, as R does.

**Tests.** `tests/bugs/clients/a_session_forgets_the_other_nodes.py`, `tests/bugs/clients/a_model_does_not_outlive_a_restore.py`.

**Found by a tester of the fix.** The kept connection never learnt of nodes that joined later. While it knows fewer than five, each new model now asks again. Test: `tests/bugs/clients/a_session_misses_nodes_that_join.py`.

Cost: once a session has connected, a cluster that is gone for good is reported after 60 s and not after 3. A dataset that is deleted under a living model comes back when that is next used.
