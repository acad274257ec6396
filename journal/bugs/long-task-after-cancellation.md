# One task held a worker for half a minute after its fit was cancelled

**How it showed.** With tiles of 4,096 and distances that span hundreds of octaves, another analyst's evaluation of 30 sites waited 24 s more after the cancellation.
Found by the audit of 04f2766.

**The cause.** Generating a tile, and tabulating each octave that it meets, had no checkpoint.

**The fix.** The generator has one for each panel and for each octave, in double and in double-double. So has every task that generates entries.

**Test.** `tests/bugs/memory/one_task_holds_a_worker_after_cancellation.py`.

Cost: none.
