# A voter that is copied, and then leads, keeps deleted tables

> Open. It errs towards keeping files, and loses nothing.

**Found** by the independent testing of [the notes](late-notes.md), and again by CI after a first fix. Three voters are moved one at a time, each by a copy of its folder. In 5 of 20 runs on a busy machine, a table that was deleted afterwards was left in `datasets.superseded`, where it stays for 14 days.

**Cause.** A copied folder may be an old one, so its files are set aside unless a leader that is no copy vouches for the history. If the copy itself wins the election, nobody does, and it cannot vouch for those that move later. Twelve of those runs noted who led. The two in which a moved voter led on its return were the two that failed.

**To try.** The gate in `crates/ledger/src/survey` already hears the other voters' disks before a copy may vote, and could clear `started_on_a_copy`. But `Store::is_a_copy` ends once a copy has caught up, which also happens when all voters were put back. So the testimony needs the lasting flag. A mistake here would erase last copies, so it needs the cases of `late-notes.md` and a review.

**Test.** `tests/bugs/security/voters_that_are_moved_one_at_a_time_keep_deleted_tables.py`, which is expected to fail at times.
