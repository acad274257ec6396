# An old copy beside a second bad disk denied results

**How it showed.** Found by review of [the changes for small clusters](../decisions/small-clusters.md). An old copy of one voter, beside an empty or foreign second and a third that lagged, answered `not_found` for a saved result. 555d46dc had waited.

**Cause.** A third log and a vacant seat are safe only while one disk is at fault. An old copy has the bytes of a sound disk, so the gate could not count the faults.

**Fix.** It has the same bytes, but is another file. A voter that has caught up notes its file's inode and date of birth in that file, and a copy says so in its testimony until it has caught up too.
A third log then counts only if no log is a copy. If two voters are empty or copies, a vacant seat that is one of them does not count, and a moved folder's longer log is fetched first.

**What no design can close.** A disk that is rolled back in place, by a snapshot or by writing over its file, is the same file with the same bytes as after a power cut. To wait there is to wait whenever one of three disks is lost during a stop.
A folder that last ran under an earlier release has no note. Two old disks at their own addresses deny results, as they always did.

**The model** now also tries two faulty disks, with old ones as copies. Wherever the gate denies a result, it demands that the same happens without third logs and vacant seats, a sound moved folder being left out or put back at its address.
It refuted four drafts: the third log can be the copy, so can a voter of the other set amid a change, a moved log can be the only one that shows the loss, and the two faults can be in different sets.

| Nodes | Changes | Scenes with up to two faults | In CI |
|---|---|---|---|
| 3 | 4 | 3,289,526 | yes |
| 4 | 1 | 1,037,434 | yes |
| 4 | 2 | 22,612,410 | no |
| 5 | 1 | 28,473,388 | no |

With one fault, the gate still opens wherever it had to. The former quorums on four nodes with two changes fell from 192 to 84.

**Test.** `lost-data/an_old_copy_beside_a_second_bad_disk_denies_a_result`.

Cost: sound copies look the same. So three voters wait if two folders were copied during one stop and one of those has a new address, until it has its old one or `cholla recover` is run. An earlier release cannot read a copy's testimony.
