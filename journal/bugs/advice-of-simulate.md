# `cholla simulate --like --json` advised a flag that it refuses

**How it showed.** The error said to use `--output`, which is refused beside `--like`. Found by the audit of 04f2766.

**Cause.** Both kinds of simulation shared one message.

**Fix.** With `--like` it says to drop `--json`.

**Test.** `test_simulate_like_a_dataset_advises_no_flag_that_it_refuses`.

Cost: none.
