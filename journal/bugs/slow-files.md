# A file that is slow to read held memory that others needed

**How it showed.** A sound gzip file of empty blocks takes a second for each megabyte. Its preparation kept another analyst's evaluation queued, and the checks of its uploads kept them from reading a saved result.
Found by the audit of 04f2766.

**Cause.** An analyst's oldest preparation on a node never gave way. An upload gave way only while its client was slow, and not while it was checked or waited to be.

**Fix.** Both give way. Refusing padded files would not do: gigabytes of compressed text are as slow, and are legal.

- A preparation is overdue after 15 s, or after a quarter of its evaluation's forecast if that is longer (`admission/history.rs`). It is then recalled if another analyst's evaluation fits without it, and next has twice as long.
- An upload's check, and a download that waits for its turn, give up their memory to an analyst who has none, and begin again (`Holding::giving_way`). The file stays on the disk meanwhile, so the client sees only a delay.

**Tests.** In `tests/bugs/memory`: `slow_preparation_keeps_others_from_memory.py` and `slow_uploads_keep_others_from_their_results.py`. The siege sends such files.

Cost: where memory is short, a long preparation can take up to three times its work, and waits for the evaluations that it gave way to.
