# Erase only what the ledger says was deleted

> Any other file is set aside for 14 days. That replaces dates in extended attributes, the bookmark, and the list of cut-off uploads.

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
| **One note, with the history's name and its number of deletions. A cluster of one keeps it inside `datasets/`, with an index of its log** | Chosen. It is written by the sweep, so no upload waits for it. If it is lost or stale, the rule above still holds |

None of the others was built. The wrong guess was that the note could go with the bookmark: a cluster of one that has only restarted looks just like one with an older ledger, unless something beside the files says how far the log had come.

**The time.** It runs from the file's time of modification. Earlier releases promised to keep these files for good, and theirs are old. So no time runs from before the folder's `README` was written.
The time of the last change of status would need no writing, but has that same fault. A date in the name would hide the hash that operators look for.

**What it costs.**

- For 14 days after a recovery, a deletion leaves the linked copy, even if the recovery lost nothing. Dates could tell those apart. Four cases that asked for erasure at once now ask for it after 14 days.
- A node that was down while its deletion was forgotten keeps that file for 14 days. So does a cluster of one that is killed between a deletion and its sweep.
- These files never give way on a full disk. The status lists them, and an operator may remove them.
- A clock that jumps ahead by 14 days erases those that the ledger does not want.
- If all voters of a larger cluster get older ledgers, the count shows less than an index would. A loan or another owner's dataset is protected only if a deletion was lost too. A node that starts after new deletions trusts the old ones.
- If the only files copied into an older folder are the tables, without the note, a later deletion of a loan or of another owner's dataset erases them.
- During an upgrade, a node of format 21 shows as `silent` an upgraded node that lists such files, since it refuses the new field.

It saves a question to the leader for each copy of an upload, and a cluster of one a rename and a sync for each dataset and fit.
