# The clients left a fit or a dataset behind at each call

**How it showed.** One validation with 1,100 folds was refused at fold 1,000, and so was all later work of that analyst.

**Cause.** Nothing deleted the fits, folds, new sites and results that a call had made. Nor could a client safely do so: equal files of one owner share an id, and so do equal results.

**Fix.** A client names a *loan* when it uploads or opens a fit, and ends it afterwards (`ledger/src/state/loans.rs`). A dataset goes with the last of its loans. It stays if it has ever come without one, or if a fit still names it.
Loans are sets and not counts, so a request that is sent twice does no harm.

The data of a fit is kept, as before. So is the dataset of a Python `Model` or of R's `cholla_likelihood`, with one fit for all its log-likelihoods, since nobody says when those are done with.

**Tests.** `tests/bugs/memory/one_validation_uses_up_an_analysts_quota.py`, `tests/test_loans.py`, and one each for Python and R.

Cost: one more route, two orders and three fields in the format. A call takes one more write. A second `cholla loglik` of the same file has it copied and prepared again. A client that is killed, or cannot reach the cluster at its end, leaves that call's loan behind.
