# Half the voters vouch for a copied folder

> It replaces the leader's word, and mends [the rollbacks that still erased last copies](../bugs/late-notes.md#whole-folders) and [the moved leader](../bugs/a-moved-leader-keeps-deleted-tables.md).

**The problem.** A holder whose own note is an original sees exactly whether the ledger has lost an upload. One whose note is a copy cannot: it has moved, or it has gone back with all the others.
It asked whether the leader's ledger was a copy too. That erred both ways. A ledger that is written over in place keeps its inode, the leader forgot at its next restart, and one moved leader cast doubt on all.

**The rule** (`node/src/datasets/continuity.rs`). The history goes back only if a majority of the voters does. Every half of them has one of those, and so does every quorum that starts afterwards.

- Once the cluster has a file, every voter keeps the note, even with no file of its own, and renews it at each start and every ten minutes. It has two more marks: since when the history is known to be unbroken, and the latest *break*.
- A voter that starts on a copy of its note or of its ledger is a *suspect*. It is cleared if half the voters vouch for its mark, counted among as many as it started with. Otherwise it declares a break at the present mark. So does one whose mark the ledger has lost.
- A break is told to all voters, and each keeps the latest. No copy from before it is believed, whoever vouches.
- A new voter, and a copy that has no vote, ask all voters. If half answer and none is a suspect, they take the earliest mark that any vouches for.

So evidence of a rollback counts by itself, and ignorance does not count.

| Option | What speaks against it |
|---|---|
| A deletion names the upload that it ends, and each copy the last upload that confirmed it | The note's mark already does that for a holder that has not gone back. In all the open cases the holders had, and that name with them |
| The leader's own copied note counts against it | A leader may have no file and so no note, it forgets at a restart, and a moved leader still doubts everyone |
| Any voter that is no copy vouches | It may be the one that missed the upload, or an empty one |
| Only voters that have kept running vouch, so no note on those without files | A node that is copied while the cluster is stopped would keep deleted tables |
| The leader logs the doubt in the record | It needs a new format, and a sound leader beside two voters that went back would log nothing. If those log it, it races with the end of the loan |
| Tell a copy by its time of last change | `chown -R`, as by Kubernetes at each mount, would make copies of all |
| On a full disk, give the note a new name | The older note could then not be put back, for lack of room |
| Set files aside after every stop of the whole cluster | [It breaks P51 in plain use](../bugs/late-notes.md#what-cannot-be-mended) |
| One mark for each voter, and half of today's voters decide every question | It was built first. [It failed both ways](../bugs/late-notes.md#whole-folders) when the voters changed |
| **Half the voters clear a suspect, and one break overrules all. On a full disk the note names a new empty file** | Chosen |

The rest were not built. At first a voter made its note at once. Two tests then failed, which put something else in the place of a new cluster's `datasets/`, as an operator may.
The wrong guess was that inodes could go altogether. Without them, a folder that is put back equals one that was never touched.

**What it costs.**

- When a voter starts or gets its vote, it sweeps up to twice more, and asks each voter once. Without files it also renews the note every ten minutes. A cluster of one does neither. An upload waited for nothing new at first, and [now does](../bugs/late-notes.md#voters-that-are-put-back-in-place).
- A voter that starts on a copy waits for up to 15 s with its first sweep, if a silent voter would decide. Then it declares a break. Any other copy waits that long for any silent voter.
- A break that was declared in vain also sets aside the files of any node that is copied before it has renewed its note, which takes up to ten minutes.
- If most voters are copied at once, their files are always set aside. Before, that depended on who led.
- A voter that can write no note is a guarantor only by what it learns from the others. So if most are such, a node that is copied during a stop sets its files aside. Voters without files have none in the stop in which they are upgraded from format 24 or before.

**Beside earlier releases.** The ledger is unchanged. The note has three more lines, which format 24 passes over, and one without them counts as unbroken from the start. A voter of format 24 cannot be asked, so the leader's word stands for it.
That word also still decides on a note that has no mark (a restore's), or no inode (format 23) and [no break after it](../bugs/a-break-and-an-older-note.md).

**Tests.** The cases of the two bugs, and the simulator's `copied_folders`.
