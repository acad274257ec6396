# Full disks stop a cluster that has no reserve

**How it shows.** Found by independent testing of upgrades. 555d46dc kept no [reserve](all-disks-full.md), and small uploads could fill three disks until it stopped. An upgrade does not bring that cluster back.
The refusals then blamed empty or old disks, and advised `cholla recover --accept-loss`.

**Cause.** A voter must sync its vote before there is a leader, and a deletion must be logged before a file is erased. Both take a few blocks, and there is none.

We filled disks of 32 MiB with 555d46dc, and upgraded it:

| Free on each disk | Reads and deletions |
|---|---|
| 8 MiB, which stopping freed, since files of over 1 MiB have typed forms | work |
| 40 KiB | work |
| 0 to 4 KiB | are refused, and work once each disk gets one more MiB |

**What is mended.** The refusal now names the full disk, and the manual says what may be moved away (`hangs/voters_without_room_advise_a_recovery`).

**What is open.** The cluster does not make that room by itself (`hangs/full_disks_stop_a_cluster_that_has_no_reserve`). We weighed three ways, and built none:

| Way | Why not |
|---|---|
| Vote and log in memory | After a restart a voter could vote twice, or forget a deletion whose files are gone |
| Erase a copy that two other nodes say they have | Without the ledger, a node knows neither which copies count nor in which zones they are. It would risk acknowledged files to spare the operator one step |
| Erase `variances/` | It is empty unless large maps were made |

We then listed what the case's disks hold: the ledger, the one table, and 8 KiB in the clock's file and the history's note. With those two removed, the ledger still could not be written, in three runs of three.
So any room must come from the table. A quorum needs it on two of three disks, which would leave one copy of an acknowledged table. It cannot be compressed without room for the result either. The case stays open for that reason.

## A snapshot that does not fit

Review noted that a voter does not wait for room before it takes a snapshot from the leader. We let a voter with a full disk fall 400 large predictions behind, far more than its reserve.
Its writes failed, and it closed its file and tried again. The others read and deleted meanwhile, also after a restart of all. Given room, it caught up, and made a quorum with one other.
So nothing was changed. Waiting goes by a cautious estimate, and would hold back snapshots that do fit.
