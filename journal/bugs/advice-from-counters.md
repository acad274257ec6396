# A lost node changed the bits of a fit's later evaluations

**How it showed.** An audit saw a fit leave its twin after one node was wiped during its first evaluation. The answers were right, but their last digits differed. No cause was found then.
It was found by a [review](../runs/review-of-stored-forms.md).

**Cause.** An evaluation advises the next on its budget and probes, and weighs them by the flops of its regressions. It took those from the nodes' counters. A lost node's counters are lost with it, with
whatever it had borrowed, and a lent patch may be made twice. After one wiped node of four, the count was 11% too low. Where two choices cost about the same, the other one then wins. Its budget can be several times
as large or small, and so can also make the fit choose its predictors again. That fits what the audit saw, but its run was not repeated.

**Fix.** Each patch puts its flops among the check's sums, which have every patch once, whoever made it.

**Test.** `crates/likelihood/tests/experience.rs`.

Cost: three integers in each message with sums. Only nodes of one build exchange those.
