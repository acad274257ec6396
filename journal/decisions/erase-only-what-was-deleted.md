# Erase only what the ledger says was deleted

> Any other file is set aside for 14 days. That replaces dates in extended attributes, the bookmark, and the list of cut-off uploads.
> The note has [since](../bugs/late-notes.md) moved into `datasets/` on every node, and is synced before an upload is acknowledged. That has ended several of the costs below.

**The problem.** A node erased every file that the ledger did not name. So any ledger that went back in time destroyed data, unless an exception caught it. The exceptions had grown to four:
[a date on each copy](../bugs/recovery-erases-files.md), [a note of the history](../bugs/files-of-another-history.md), [a bookmark](../bugs/older-ledger-without-dates.md), and a list of the loans and uploads that a recovery cut off.
They still had holes. A `datasets/` that was copied without its attributes into an older folder lost the only copy of a table. And what they did set aside was kept for good, where no command showed it.

**The rule** (`node/src/datasets/sweep.rs`). A file that the ledger calls deleted is erased. One that it does not know goes to `datasets.superseded/` for 14 days.
An old ledger may know of a deletion, and not of the upload that followed. So the node must have seen the deletion happen, or the ledger must have ordered some while it was down.
Whatever confirms a copy for the ledger brings it back.

**That rule is not enough.** An older ledger may know a table as a loan, as a part, or as one owner's, and lack the upload that made it last. It then deletes the table in earnest, and a loan even ends by itself.
So when the history changes, every file is linked into that folder. One note tells of the change (`history.rs`).

| Option | What speaks against it |
|---|---|
| No note: erase on every deletion that the node has seen | By reading, four old cases would lose a last copy again: those of the loan, the parts and the second owner |
| Erase only on a deletion that the node has seen | A node that was down for a minute would keep deleted data for 14 days |
| No note: a cluster of one links all its files at every start | Every deletion within 14 days of a restart would erase nothing, and free no room |
| Put every deleted file in the folder | The same, always |
| Keep a date for each copy, as its time of modification | It is the old design, and rests on clocks and on how the folder is copied |
| One note, with the history's name and its number of deletions, or in a cluster of one an index of its log | Built first. Older ledgers on three voters erased every copy of a loan, a part or another owner's table that had since been made lasting |
| The log's index in every node's note | An older log grows past it again within moments |
| **One note, with the history's name, its number of deletions and a mark. A cluster of one keeps it inside `datasets/`** | Chosen. If it is lost or stale, the rule above still holds |

The first five were not built. The wrong guess was that the note could go with the bookmark: a cluster of one that has only restarted looks just like one with an older ledger, unless something beside the files says how far the log had come.

**The mark** (`record/src/state/marks.rs`) grows with each command that a node sends, and each leader skips it to the clock. The record keeps the last 1,000 skips, so it can say whether it has passed a mark.
Every sweep asks that. A first version counted the log's indices. It missed an upload's `finish`, since a new leader's own first entries took the lost index before the skip.
A cluster of one waits for a sweep before it acknowledges an upload, since a kill could come before the note. Files without any note are all set aside there.

**The time.** It runs from the file's time of modification. A jump of the clock cannot be told from a long stop, and after either an operator has had no chance to see the list.
So `datasets.reviewed` has the time of the last look, and a gap of over an hour does not count. Without that file the 14 days begin anew, which also serves the files that earlier releases kept for good.
A date in the name would hide the hash that operators look for.

**What it costs.**

- For 14 days after a recovery, a deletion leaves the linked copy, even if the recovery lost nothing. Dates could tell those apart. Four cases that asked for erasure at once now ask for it after 14 days.
- A node that was down while its deletion was forgotten keeps that file for 14 days. So does a cluster of one that is killed between a deletion and its sweep.
- These files never give way on a full disk. The status lists them, and an operator may remove them.
- If the note goes back with the ledger, a later deletion of a loan, a part or another owner's dataset erases the table. That folder has the same bytes as a sound one of that earlier time, so no rule can tell them apart.
- A larger cluster keeps the note beside `datasets/`, as format 21 did, and its nodes write it after the upload is acknowledged. So a ledger that was copied from running voters just before an upload's `finish` goes unnoticed if all holders stop before their next sweep.
- Until an upgrade is complete, the status lists no such files, since a node of format 21 would refuse the new field and show the sender as `silent`.

It saves a question to the leader for each copy of an upload, and a cluster of one a rename and a sync for each dataset and fit.
