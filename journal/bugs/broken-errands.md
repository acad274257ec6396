# An errand with a wrong index or count panics a thread, or is never answered

**How it showed.** A review of the tests noted that the fuzzing between nodes left out `Errand`. With it, a node's log showed panics, and one errand got no answer in a minute. Only a holder of the key can send one.

**Cause.** Nothing compared an errand's indices and counts with its rows.

**Fix.** A node declines an errand that does not hang together.

**Test.** `test_errands` in `tests/test_fuzz_members.py`.
