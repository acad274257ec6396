# A history that only grows

> Keeping old results out of memory and snapshots.

**Problem.** Every evaluation stayed in the voters' memory and in every snapshot, and one is taken each 2,700 evaluations. At 50,000
an hour that is 34 MB more to copy, encode and sync each time, every hour. The log's writes wait behind it. And redb takes no
value above 3 GiB, so the ledger would have stopped for good in about four days. No saved result may be dropped unasked.

| Option | Why not |
|---|---|
| Let owners delete fits, and no more | the cluster's life then depends on their tidiness |
| Expire old fits | drops saved results |
| Take snapshots less often | the same stall, and a longer log |
| Keep the whole record in redb | every command waits for the disk, and the state machine is no longer pure |
| Store old results as datasets are stored | a second way of being saved, with its own repairs to get right |
| **Pages beside the log** | chosen, together with deletion |

## Pages (`state/shelf.rs`, `seat/archive.rs`)

When 1 MiB of evaluations has ended, the leader logs `Shelve`. Each voter then makes the same pages: consecutive evaluations
of one fit, about 64 KiB, named by a number and a checksum. The record keeps the names, and the pages go compressed into
the ledger's file. A question about an old evaluation comes to a reference, which the leader then reads.

- **Nothing waits for a page's sync.** The log makes it again until a snapshot is synced, which is later and in the same file.
  For that, the snapshot's copy of the record is now made between two commands.
- **A snapshot lists its pages.** A leader first sends those that the follower lacks, so a broken transfer is not wasted.
  The follower refuses a snapshot unless it has them all.
- **A deleted fit's pages go with the next snapshot,** so the stored snapshot can always be sent.

Idempotency keys were the next largest part: 100,000 for each owner, each held twice as a string. They are now 16-byte hashes, in
generations of 5,000 that a snapshot shares, as it shares the fits.

## Measured

`throng 32 96 1 SECONDS`: 32 ledgers with five voters in one process, twelve owners, records of about 600 bytes, on a shared
32-core Xeon (load average 15 to 23). One run each, not alternated.

| | Seconds | Saved | Slowest in 100; slowest | Peak memory of the process | One voter's file |
|---|---|---|---|---|---|
| before | 30 | 56,951 | 279 ms; 771 ms | 1.9 GB | 189 MiB |
| before | 240 | 359,624 | 1.5 s; 3.1 s | 9.0 GB | 765 MiB |
| pages | 30 | 98,343 | 105 ms; 151 ms | 0.33 GB | 51 MiB |
| pages | 240 | 547,471 | 213 ms; 456 ms | 1.5 GB | 306 MiB |
| pages | 900 | 1,500,279 | 314 ms; 846 ms | 2.6 GB | 770 MiB |

In the long run memory was 1.65 GB after five minutes and 2.3 GB after fifteen, and we took it for a leak. [It is not](#what-still-grew).

Through HTTP, on 16 node processes, an evaluation of 24 sites took 8.1 ms from submitted to saved (median of 400; 16 ms for the
slowest in 100), before this change. That was not worth cutting.

## What still grew

The keys, up to their bound of 105,000 an owner, and what the allocator keeps of the snapshots that hold them. Three runs of 300 s side by side (load 20 to 38), on glibc's allocator:

| | Saved | Peak |
|---|---|---|
| twelve owners | 549,160 | 1.6 GB, rising |
| the same, with large buffers given back at once (`MALLOC_MMAP_THRESHOLD_=1048576`) | 548,747 | 0.69 GB, rising |
| one owner, whose keys reach the bound in a minute | 526,628 | 0.46 GB, level |

A node uses mimalloc, and now `throng` does too. With twelve owners its memory then stopped rising after about ten minutes, at the keys' bound, and swung with the snapshots.
We also put the keys in sorted arrays and spared two copies of each snapshot, with the same bytes on disk. That gained far less than we expected. Each pair ran side by side, once:

| | Seconds | Saved | Peak | After 40 s of rest |
|---|---|---|---|---|
| trees | 900 | 1,838,857 | 2.2 GB | |
| arrays, and one copy spared | 900 | 1,865,389 | 2.7 GB | |
| trees | 800 | 1,742,109 | 2.5 GB | 1.17 GB |
| arrays, and both spared | 800 | 1,802,815 | 2.3 GB | 1.13 GB |

So twelve owners at their bound cost a voter about 0.2 GB at rest and 0.5 GB at a peak. To lower that, keep fewer keys or put old ones on pages. Either changes the file's format.

## Left

- A fit's own entry and its optimizer's result stay in memory until it is deleted.
- The file is checked whole at each start, and a new voter needs all the pages, so both take longer with the history. Neither was timed.
- A node that has stopped being a voter keeps its file as it was, with any fits that were deleted since.
