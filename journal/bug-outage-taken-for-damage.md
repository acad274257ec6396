# An outage is reported as faulty memory (open)

**How it showed.** Found by a tester of the runtime, at 82,000 sites. The two nodes that kept the ordered dataset were paused for 55 s. The evaluation was tried again, because "numbers had changed in a node's memory". Its answer was right, but its last digits differed.

**Cause.** A task that cannot fetch a part of the dataset ends as one whose numbers are damaged (`graph/classes.rs`).

**Not fixed.** No fix was tried. It needs a new reason for a retry, and there was no time to test that.

**Test.** `hangs/an_outage_is_taken_for_faulty_memory.py`, expected to fail. The pause must meet one read, so it often shows nothing: it showed the bug in three runs of five, and then in none of ten.
