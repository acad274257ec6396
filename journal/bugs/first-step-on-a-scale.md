# A search's first step on a scale ends the optimizer

> Limits that depend on the data raised an error, where minus infinity is promised.

Found by the independent testing of the clients, at 5f7bdd7f. A step of 1 in `scale_height`, or a shift below the least value, ended five of scipy's methods and R's BFGS.

**Cause.** The clients know only the domain that holds for any data, and the cluster's refusal looked like any other bad input.

**Fix.** The error keeps its code, and has `outside_domain`. The clients give minus infinity for that.

**Cost.** The ledger keeps it as a code of its own. So amid an upgrade, a node of 5f7bdd7f shows such an error as `internal`, with the right message.

**Tests.** `clients/the_first_step_of_a_search_on_a_scale_ends_the_optimizer`.
