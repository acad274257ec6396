# One account for all that a request can hold

> One account for the memory, time and disk that a request can hold.

**The problem.** Each of [our limits](sharing.md) was added where an attack had been seen: so many listings, so many megabytes of uploads, so
many datasets being parsed. Each new feature then opened a way round them. Measured on a2a83ec, with one analyst:

| What the analyst did | Result |
|---|---|
| a fit with 100 covariates, on an 8 MB gzip file | 5.7 GB on a node of `--memory 1GiB` |
| eight reads of a fit with 1,500 predictions | 2.6 GB on a node of 256 MiB |
| downloads that were never read | 4 GB |
| a map with 100 covariates, then a cancellation | another analyst's 0.13 s evaluation took 109 s |
| hang-ups during uploads, under a quota of 100 MiB | 2 GB on each disk |
| sixteen ordinary datasets in turn | 1.9 GB at `--memory 1GiB` |

## Memory

`--memory` is now the process's resident memory, and [operations](../../docs/operations.md) shows how it is divided. As in DataFusion, a consumer
reserves before it allocates, and dropping the reservation gives the bytes back (`cholla/src/node/memory`).

- **A run** reserves what the ledger admitted it to, which now includes its dataset, its mean's basis and its new sites. It keeps the reservation
  until its tiles have really been freed, so the next run cannot start on top of them.
- **A chore,** such as the search for a starting point, reserves from the same pool by a count of its arrays (`memory/sizes.rs`).
- **Caches** have whatever is not reserved. An idle entry counts its real bytes, and is evicted when a reservation needs them.
- **Requests** have a part of their own. They go at a client's pace, and a slow client must not be able to hold what a run needs.

**An answer's size is known only to the leader.** So each call states the most that it has room for, 8 KiB at first. If the answer is longer the leader
sends only its length, and the node reserves that and asks again. Every handler gets this through its handle on the ledger, so a new route cannot
forget it. Short answers, which are nearly all, still take one call.

**Admission treats chores as a preference, not as a limit.** Each heartbeat says what a node's chores hold, and gangs avoid such nodes if they can.
If the leader subtracted those bytes instead, an analyst with a queue of searches would keep every node looking full, and nobody's run would be admitted.
So the run is admitted and waits on the node, ahead of all later chores. The reverse order could deadlock: a run would wait behind a search, which
waits for another run, whose other member waits likewise. The price is that a large search can wait for as long as overlapping runs fill its node.

| Option | Why not |
|---|---|
| An allocator that counts and refuses | Rust aborts on a failed allocation, it needs `unsafe`, and it cannot tell whose request allocates |
| One pool for requests and runs alike | a client at 32 kB/s could hold a run's memory for hours |
| One cache entry for all means of a dataset | while a run uses it, the other means' bases are neither covered by its reservation nor evictable. Now each mean has its own entry, and orders the sites again |
| Listings in compulsory pages | every client would have to change, and an old one would silently see only the first page. They are streamed, and paged on request |

None of these was built. Two things were simply too large, and were made small. The warm start kept each of 8,192 terms' sums at once, 750 kB each with
100 covariates; it now adds them up in batches, in the same order. And a replicate's label could take 4 kB a row; a long one is now kept as a hash.

Counts can be wrong, and the allocator keeps freed pages for a minute. So a node also measures what is resident. Near the limit it returns freed pages,
then empties its caches, and only then stops evaluations.

**Wrong at first.** A long run of the test took a node of 384 MiB to 400. We compared reservations with real growth for fifteen kinds of work, one at a time. Searches
took 66 to 69% of what they reserved, but maps with draws took up to 33 MiB more, so maps now reserve for their regressions. We also suspected pages that
a sleeping thread's heap keeps after other threads have freed them, so work on a dataset now gets a thread that ends with it, and freed pages are returned
earlier. We made these changes together, and did not measure them apart. Three further runs peaked at 346 MiB.

**The ledger is in a voter's memory too.** An answer stays there until all earlier evaluations of its fit have ended, so one slow evaluation let
thousands of answers pile up behind it. Those now count against the analyst's share of the queue, and beyond 2 MiB of them admission starts only the
evaluations that they wait for. A fit's result has the covariance of its coefficients, so an analyst's fits have a limit in bytes as well as in number.

## Time

Preparing a run used to be one uninterruptible task that went before all others on the workers. It now runs on a thread of its own, like parsing and
searching. An analyst may have one such thread more than the node has workers, and the operating system shares the cores between threads. That is
fair to within a small factor, and needs no cutting of Gram-Schmidt or a sort into tasks. We did not make these threads give up their turn at
checkpoints, because one that paused while it held a cache's lock could block every other.

They are stopped by unwinding from a *checkpoint* (`geometry/src/interrupt.rs`), as salsa does. Passing an error up instead would have made every
ordering and every dot product fallible.

A large evaluation that waits has memory kept for it on every node. That stopped tiny ones beside idle nodes. Now a run that is forecast to take under ten
seconds may use that memory, but only while earlier runs block the large one anyway. So the large one is delayed by one quick run at most. And a 32nd
of each node is only for small runs, one for each analyst, so those start even beside the largest evaluation that the cluster admits.
We also tried to limit one analyst's several runs to a half, and to three quarters, of a node. Both kept that analyst's own fits from starting, so we dropped it.

**Work that has not begun to compute gives way.** An attack by someone who had not written this found two ways to keep an evaluation of 20,000 sites
waiting for over 40 s: one search that reserved most of a node, and runs that held their memory while they queued for their owner's threads. Both can simply
start again. So a search that has had four seconds yields to another analyst's admitted run, and gets twice as long next time. And heartbeats name the runs that are
still being prepared; admission recalls all but each analyst's oldest, if another's evaluation then fits. A run that computes still keeps its memory until it ends.

**A run must not wait without end for its owner's own chores.** At first a search gave way only to other analysts, and a run that waited for its owner's chores held
none back. So an analyst could submit one large evaluation, and keep two checks of a fit overlapping on its node. The run never started, so no quota of seconds
stopped it, but the ledger kept 670 MiB for it. Another analyst's evaluation of 5,000 sites (0.6 s when idle) was still queued after 60 s. Two rules now bound the wait:

- Once a run has waited beside its owner's chores, that owner gets no further chore on the node until the run has its memory. Other analysts' chores are not affected.
- Chores give way to their owner's runs too, after the same doubling grace. An analyst's chores are counted together, so that many small ones give way like one large one.

The same evaluation took 8.6 s and 6.4 s in two replays. Either rule alone would leave a long wait: for a whole search, or for each of hundreds of queued checks in turn. We did not put
every waiting run before every chore, because a search would then never get its turn between the runs of a fit that fills the node. Nor did we recall the waiting run, which would only be admitted
again. There is no deadlock with a fit's own optimizer: its search for a starting point gives its memory back before it submits an evaluation, and a chore that is held back holds none.
The price is that an analyst who is short of memory can have a search restarted by their own other fits.

**The quota of seconds covers preparation while it goes on.** It used to leave out parsing, and to be checked only once a run was prepared. One run on a gzip file that is slow to parse
kept another analyst's evaluation waiting for 47 s under a quota of 10. Chores and preparations now share one timer (`datasets/allotment.rs`), which stops them at twice the quota, and the wait
was 19 s. The limit is not divided among a gang, because every member does all of this work. Waiting for a thread or for a transfer does not count, or a busy node or a slow network would fail honest evaluations.

## Disk

An upload is charged in the ledger before its bytes are read, so uploads through several nodes share one quota. When its handle is dropped, by a hang-up or
anything else, the charge is refunded and its copies are condemned. The receiving node links its nameless file into place instead of copying it.
A sweep used to erase nothing if any save had begun meanwhile, so steady uploads kept deleted files for ever; it now spares only the file being saved.

A map's result, and listed new sites that are too many for the ledger, are *provisional* datasets: the ledger deletes them with their evaluation, unless that
is saved and they are its result. Raising the ledger's limit to 4 MiB an entry was the alternative, but every heartbeat's answer carries its runs' attempts.

A backup takes a *hold*. Datasets that existed when the ledger was copied stay on the disks until it ends, and later ones do not, so uploads and deletions
during a backup cannot fill the disks.

## The test

`tests/siege` sends every route of the OpenAPI document its largest legal inputs from six threads, with hang-ups, unread answers and cancellations. A route
without an attack fails it. Each node is in a cgroup of exactly its `--memory`. Another analyst uploads and evaluates throughout, and may never be refused.

**What it found first** was not memory. With connections scaled to a small node, a flood pushed the other analyst's new connection out before its token had
been checked. Connections that are known to be beyond their owner's share now go first, and a new one has half a second to show its token.

**What the independent attack found besides.** The first call for an old page made the leader read it, only to answer that it was long, so 600 requests that had
no room yet queued ahead of everyone; the leader now asks for room first. A pipelined request hid a hang-up from the HTTP library, so the socket is watched too.
An analyst's search and their own small runs could fill the small lane between them. And the oldest slow body was never made to give way, however large. The most draws that a node of 1 GiB admitted took it to 1,149 MiB: the result was copied
twice after the last task, where nothing watches the ceiling, and those copies are now reserved. A request that waited for memory kept a deleted file open.

Later runs of the test failed twice more. On nodes of 256 MiB, the other analyst's small evaluation was blamed at the ceiling; runs that fit the lane no longer are.
And once a deleted file stayed on a disk. We found two ways in which that could happen, a save that outlived its caller and two saves that linked one file, but did not
establish which it was.

## What is still open

- A fit's driver is appointed without regard to memory, but a search that waits for it [is moved](../bugs/search-on-a-full-node.md).
- **Without a quota of seconds,** which is the default, a run keeps its memory for as long as it takes to prepare and compute. The grace of a search also doubles, [up to 512 s](../bugs/endless-restarts.md), so a long
  search that has given way several times can keep a run waiting for about as long as it has taken so far.
- **Waiting for a thread is not timed.** An analyst's oldest run on a node is never recalled, and it holds its memory while it queues behind that analyst's other parsing.
- **A queue of large predictions is short.** On a node of 1 GiB, one analyst's 96th queued prediction at 4,096 sites was refused, with an error that says to try again. The older program took 300.
- A deleted file leaves the quota at once, and the disks a moment later.
- A voter's copy of the ledger [is bounded](../bugs/ledgers-memory.md), but is not reserved.
- The arithmetic kernels have no checkpoints, so a cancellation can wait for one tile of the largest size: 2.5 s with tiles of 4,096.
