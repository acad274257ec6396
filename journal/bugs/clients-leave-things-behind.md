# The clients left a fit or a dataset behind at each call

**How it showed.** One validation with 1,100 folds was refused at fold 1,000, and so was all later work of that analyst. Found by the audit of 04f2766.

**Cause.** Nothing deleted the fits, folds, new sites and results that a call had made. Nor could a client safely do so: equal files of one owner share an id, and so do equal results.

**Fix.** A client names a *loan* when it uploads or opens a fit, and ends it afterwards (`ledger/src/state/loans.rs`). A dataset goes with the last of its loans. It stays if it has ever come without one, or if a fit still names it.
Loans are sets and not counts, so a request that is sent twice does no harm.

**Models.** A Python `Model` and R's `cholla_likelihood` have a loan for their data, and for the one fit that holds their log-likelihoods. Once the object has been collected, the next model ends that loan.
The collector itself sends nothing, for it may interrupt another request. A pickle uploads its data again under a loan of its own, and a copy of R's function does so when it finds the loan ended.
Python never ends the loan of a model whose `dataset` was asked for, or which was alive at a fork. R's `cholla()` has a loan that only `cholla_delete()` ends.

**Still open.** A fit that the cluster has optimized is kept with its data, so a loop of a thousand `fit()`, `cholla()` or scikit-learn fits is refused unless it deletes them.
No loan can mend that. The fit's id may be in a saved file or a notebook, or be looked up in a listing later, and a client cannot tell that from a fit that is forgotten. Deleting it would lose a saved result.
A program's last models stay too. Ending their loans at its exit was tried, and undone: a session's evaluations can be looked up after it has ended, and `tests/clients/test_failover.py` does so.

Two more cures were tried on a real node of 256 MiB, and not kept:

- *Delete only the data.* The fit keeps its estimates, but whoever comes back to it by its id can no longer evaluate or predict on its dataset, which was confirmed as saved.
- *Lift the two quotas.* The loop then ran to about 12,960 fits, within 146 MiB, and was refused as `unavailable`. One analyst had filled three quarters of [the record](ledgers-memory.md),
  after which only those who have next to nothing are served. That trades a refusal that names its remedy for one analyst stalling the others.

Two more were only thought through. Not counting a fit's data under `datasets` would pass the case, and move the refusal from the 1,001st fit to the 2,001st.
Having the client delete its own forgotten fits once it is over the quota would end the loop, and erase results that someone may still look up in a listing.

No finite cluster can keep every fit of every loop, and none may be dropped, so some quota must end it. An operator can raise one analyst's.
The case is `tests/bugs/memory/a_loop_of_fits_uses_up_an_analysts_quota.py`.

**Tests.** `tests/bugs/memory/one_validation_uses_up_an_analysts_quota.py`, `tests/test_loans.py`, `tests/clients/test_loans_of_models.py`, and others in `test_python.py` and R's `test-validate.R`.

Cost: one more route, two orders and three fields in the format. A call takes one more write. A second `cholla loglik` of the same file has it copied and prepared again. A client that is killed, or cannot reach the cluster at its end, leaves that call's loan behind.
The log-likelihoods of a model that is gone are no longer listed on the cluster, and a later model of its data has that copied and prepared again.
