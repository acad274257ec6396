# Where a first point's time goes

> Ordering is a fifth of it, fresh memory a tenth, and one slow machine a sixth. Chunks are now fetched ahead, and a next fit takes the last one's places.

**Problem.** A first point of 800,000 sites took 12 to 25 s on a large cluster, and the modelled gang explained 5. A whole fit is little more than that point.

All figures are from 84 one-core machines (Zen 5), with two analysts on fresh nodes at 252daf64. The nodes logged when each record of the stored form was made, and each wait for one.

## What a first point of 10 s consists of

| | Seconds | How it was measured |
|---|---|---|
| Four members fetch the file and read it | 0.5 to 0.8 | the records' times |
| Buckets, cuts and pieces | 0.5 to 0.8 | |
| The cells' neighbours, and four short surveys | 0.4 to 1.0 | |
| The pilot, and building the graph | 0.1 to 0.3 | |
| Tasks, without their page faults | 2.7 to 3.1 | processor time, where memory had been touched before |
| **The first touch of 700 MB** | 1.0 | the same with and without that, tasks and traffic together |
| **A worker waits for chunks,** 90 times in turn | 0.7 | timed at each wait |
| Traffic, the tunnel and the hypervisor, while a task is in hand | 1.2 | the tasks' time by the clock, less all that |
| **Waiting for the last regression** | 1.4 to 2.2 | two traces |
| Other waits | 0.6 to 0.8 | |

- On these virtual machines a page that the host has not yet backed costs **2 s a GB,** with or without huge pages. One that it has costs 0.2, or 0.03 in huge pages. The host takes free pages back within seconds.
  So a first point of `medium` took 5.5 s on nodes that had just worked, and 9 to 11 on fresh ones.
- The last member had lent all its finest patches. Single tasks took it 0.9 to 1.1 s, where others took 0.15 to 0.3. No share can foresee that.
- In one trace a link was silent for three seconds, until the transport went round it.

## What was tried

Each variant ran three times in turn, on fresh nodes. A wait varies by a second from run to run, so the counts say more than the waits.

| | `cities`, s | `medium`, s | What it changed |
|---|---|---|---|
| as it was | 8.5, 9.5, 12.5 | 10.6, 10.1, 11.4 | |
| **Fetching the chunks round a share side by side** (kept) | 10.8, 9.4, 10.4 | 11.7, 9.3, 10.7 | A worker waits 0.09 s for 0.7, and building the graph takes 0.18 s longer. The tasks took 199 and 225 s by the clock, for 225 and 249. **The waits do not show that gain.** |
| Touching 450 MB at the lowest priority, while the sites are ordered | 10.3, 9.6, 9.2 | 9.4, 9.7, 11.2 | The tasks and the traffic took 35 to 45 core-seconds less, but the ordering 1.0 s more. A fault in the host stops the whole machine, whatever its thread's priority |
| Lending patches of level 1 | 10.4, 11.4, 9.1 | 9.1, 10.9, 9.4 | nothing that could be measured |
| That, with the last patches lent first | 8.7, 10.5, 10.3 | 10.7, 11.3, 10.5 | likewise |

The trial fetched six hops of level 2 round a share, and a fifth of that was never read. The program fetches four. A member that has taken over another's place does the same, at any point.

## An analyst's next fit

The benchmark's analysts begin a new fit when one ends. Its first point ran on 21 nodes of 42, in all three paths where we looked, and took 8.7 to 10.3 s. Its second then moved.
The old fit was still open, and kept its share for a tenth of its last point's time, in case it came back. It now gives that up to its owner's new fit, with its places if the dataset is the same (`admission/history.rs`).

## What is left

- Most of a first point is arithmetic and the memory for it. [Its pairs](trimming-the-pairs.md) and [its budget](thinned-patches.md) have each gained a little.
- A file that came in one request is read by four members, each of which fetches all of it.
- Twelve clients on one machine take 1.5 core-seconds each to read and check their files. That is not the cluster's time, but `bench/crowd.py` counts it.
