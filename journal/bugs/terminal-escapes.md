# A column's name could command the operator's terminal

**How it showed.** `cholla fits follow` on another analyst's fit printed the names of its covariates as they were, with their escape sequences. Found by the audit of 04f2766.

**Cause.** Nothing between the cluster's answer and the terminal looked at the text.

**Fix.** All results, tables, notes and progress messages pass through `cli/output.rs`, which spells control characters as JSON does: `\u001b`. That also covers those that `--json` left bare, without changing what it means.
Tables of data that a command writes to standard output are left as they are. A node's log quotes names too, so each of its entries is spelled in the same way (`daemon.rs`).

**Test.** `tests/test_hostile_requests.py`.

Cost: none.
