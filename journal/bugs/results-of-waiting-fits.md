# The results of waiting fits took a voter beyond its memory

**How it showed.** Twelve analysts opened fits with 99 covariates all at once, and a node of 256 MiB reached 345. Found by independent testing of [the record's limit](ledgers-memory.md).

**Cause.** That limit went by the record's size when a fit was opened, and a result is a hundred times the options.

**Fix.** It also counts what the open fits may come to (`record/src/state/size.rs`). Only the leader asks, before it logs anything, so the format is the same.

**Test.** `tests/bugs/memory/results_of_waiting_fits_take_a_voter_beyond_its_memory.py`.
