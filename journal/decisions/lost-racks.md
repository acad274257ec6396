# What a lost rack costs

> A point that met the loss of a rack with the leader took 11 to 24 s. Detection was three waits in series, and heirs of a gang's first place made the coarse data again from all the sites.

## Where the seconds went

On [499 machines](../runs/where-the-time-goes.md) at 0df881fa, 32 were cut off with the leader. These times are from the nodes' logs and from one trace.

| Step | Seconds | Why |
|---|---|---|
| The election | about 3 | Raft's lease, and then its timeout |
| Until the others counted as late | 1.25 | the new leader gave each member a whole heartbeat's time |
| Their probes | 1.4, or 2.2 | half of the dead waited for a place among 64 probes. Sound members that had yet to find the leader held those places, each for as long as the dead leader was awaited as a witness |
| The repair | about 3 in most gangs, and 11 to 14 in three | see below |

No gang ordered its sites again, lost its predictors or started over.

## What was changed

**The next leader hears everyone at once** (`ledger/src/relaying.rs`). A member whose heartbeat is overdue already sends it through every voter. The voter that wins the election now answers the copies that it holds, where it used to send the
member away to search. So whoever has not called a quarter of a second later is probed. A probe is as strict as before, and now ends as soon as the member answers. A member also follows a hint without a pause.

| From the new leader until the work had moved, once each | a30d9597 | Now |
|---|---|---|
| 48 local nodes, four stopped | 2.7 s | 1.6 s |
| From the cut, on 128 machines with eight cut off | about 5.5 s | about 4.3 s |

**One heir takes the coarse matrix and the upper spans.** On 128 machines a point of `strong` still took 21.2 s with that change alone, against 6.4 for the one before. Its gang had lost its first place, which has the coarse matrix.
The blocks of the sweeps went to seven heirs. Only one of those had the halo with the coarse data, so five others each took 4.8 to 6.8 s to fetch a seventh of all sites and rotate them. Two upper spans of the probes took 1.4 and 2.0 s likewise.
All such tiles are now in strand 0, with the halo. A rack of one sixteenth hits the first place of one of twelve gangs about every other time.

With the first of 16 local nodes killed at 800,000 sites, that sweep took 1.42 s of tasks before and 0.001 s after, and the answer kept its bits. **It has not been timed on separate machines.** Taking those waits out of the trace leaves about 12.5 s.
We suppose that the points of 21 s on 499 machines had the same cause, but they have no traces.

**A lost member's records pass to its heirs,** and no longer to members all over the gang (`node/src/datasets/members.rs`). In the one trace from 499 machines, tasks that read lost sites had waited 1 to 4 s. On local nodes they did not, so we
blame first contacts between distant members. One task waited 10 s, perhaps for a holder of predictors that had just answered; a second holder is now asked after 1.5 s. Neither gain has been measured.

## What was not done

- **Shorter timeouts for Raft** would save under a second, and a leader under load would be deposed more often.
- **Probing during the election** would save another second. Every voter would have to do it, just when they are busiest.

So a loss with the leader still costs about 4.5 s before its repair begins, and the repair about 3. A point that usually takes over 4.5 s will miss 12. The point after it can be slow too: newcomers fetch their sites one chunk at a time, and one point took 13.2 s against 6.3.

## First points and shares

The same run had a first point of 30 s, and another on only 27 nodes. They were two faults.

- **The slow one seems to have had the leader in its gang.** That machine had no idle time, and its worker got a fifth of the core. A leader now counts as slow from 160 members for each of its threads, so no gang takes it unless that helps.
- **The narrow one started last,** and 14 nodes were in no gang. Shares counted distant and sick nodes, which gangs then avoid, so the last fit lacked them all. A test reproduces that; the logs do not say that those 14 were distant.
- **Two analysts on 84 nodes stayed at 49 and 34,** each within a quarter of its share. The widest gang now gives up its excess if another lacks over a tenth. That alone failed in simulation: the short one took its gain of seven nodes for a
  [trial](measured-widths.md), saw under 5% from it, and gave them back for good. A fit that its share keeps narrow now begins no wider trial.

First points still take 13 to 19 s on such machines. About 3 s of that is the ordering, and 6 to 8 s are tasks.

## A wide evaluation behind short ones

One [waited 170 s](../runs/promises-with-the-new-models.md#what-did-not-hold). A fit is [patient](batches.md#turns) for 1.5 times its own usual time, and meanwhile no room is kept for it. So a long evaluation let short ones pass for longer than it would run.
Patience now also ends after 1.5 times the longest of the *other* fits' points. And room was kept only once the earlier runs allowed the full width, so one long run on one node let short ones pass on all the rest. It is now kept for any width that could start.
In the unit test, points of 100 s wait behind four analysts' points of 2 to 5 s for at most 20 s. With the old patience they waited 60 s, and with the old reservation one never started. That the 170 s were patience is inferred, and that run was not repeated.

## A wiped voter

Pages were sent 32 at a time, and each lot waited for a sync at both ends. Among 400 busy fits a page has only a few results. A lot now has up to 1 MiB or 512 pages.
Three ledgers in one process saved 67,000 results for 400 fits, which took 102 MiB of each file. Under the same load a wiped one was then ready after 9.7 and 14.0 s with the old lots, and 4.9 and 5.4 s with the new, by turns.
The 377,000 results that once took 113 s were not tried again; in proportion they would take about 30 s.
