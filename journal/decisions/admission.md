# Which evaluations start, and where

> Narrow gangs against wide; the memory ceiling; warm nodes, bursts and slow machines.

**Problem.** Twelve analysts share the nodes. A lone evaluation should use all the nodes that help it. Runs cannot be taken
back, and no node may be killed for lack of memory. The policy is one pure function, `admission::admit`.

## Few wide gangs or many narrow

1. *Two runs on every node* ([the baseline](baseline.md), commit ab7a414). One computes while the other waits for tiles, so nothing idles and shares are even.
   Twelve fits on 16 nodes get gangs of three.
2. **A node to each run.** The nodes are divided between the fits, and a fit's share between its evaluations. Twelve fits on 16
   nodes get gangs of one, and the four spare nodes go to whoever asks first ([now to the quickest](#analysts-warm-nodes-bursts-and-slow-machines)). Chosen.

Twelve analysts on 16 one-core machines, `bench/analysts.py --server ... --seconds 60 --seed 1`, one run each. Both had scouts.

| | Evaluations an hour | Weighted by n^2 | Moved | Idle | Slowest |
|---|---|---|---|---|---|
| Two runs a node | 8,455 | 4,768 | 68 GB | 29% | 86 s |
| A node to each run | 26,622 | 12,318 | 21 GB | 15% | 53 s |

I had thought of overlap as free. But on these machines a byte costs more core time than the arithmetic that it feeds: 25,600
sites took 7.1 and 8.3 s on one node and 6.4 and 6.2 s on two, all on fresh memory. (One node took 4.5 s once warm; two were not timed warm.) On one machine over loopback the gain is smaller (`bench/results/one-machine.md`).
So how wide is *useful* comes from the forecast, which knows the network's rate.

## The rest

**Runs still overlap when they must.** A fit with nothing running starts at once on the least loaded nodes, up to 16 deep, and
a node shares its workers equally between fits. Otherwise a small fit would wait for a huge evaluation to end.

**A node is kept for a fit for half a second after its last answer.** Otherwise another fit takes it as a spare in the few
milliseconds that an optimizer thinks, and two fits end up sharing one.

**An evaluation waits for its siblings rather than start on scraps.** On 1,000 machines a fit's first two points took its share of 83, and the third ran
[on one spare node for 19 s](../runs/scale.md#a-thousand-machines). I first blamed the rule for spare nodes, since hundreds were idle while it ran. But nodes are spare in numbers only when every fit
has all that it wants, so these must have fallen idle after it had started. There was nothing more to give it, and it now waits, unless it can have half of what it would get then
(its fit's share, divided among that fit's unfinished evaluations). With shares of one or two, as on 16 nodes, the rule never applies.
It has not been timed with and without on one cluster.

**Shares are of nodes, not of evaluations.** Serving the smallest first would multiply the count of evaluations an hour, and starve
the large fits. The benchmark also prints the count weighted by `n^2`, so that this would show.

**Memory is admitted with room for a lost member's tiles,** or for a quarter more in gangs under five. A factor that outgrows its
node is stopped, and asks for twice as much.

**A large evaluation reserves memory, not the cluster.** Stopping all starts until it fits would starve the small fits. Instead,
runs that start after it began to wait must leave its footprint free.

**`too_large` waits for the cluster to settle:** 2 s after a join and 16 s after a loss. Otherwise the first three nodes of a
thousand would refuse the work of all.

## Limits

- A gang is sized when it starts, and only a young one is [recalled](#analysts-warm-nodes-bursts-and-slow-machines).
- A batch runs one evaluation after another on its fit's share, so the last of a first simplex of five waits for four.
- The leader computes like any other node.

## Workspaces

Each worker once kept up to 110 MB for its regressions, and admission counted one a node. Counting one a thread in each evaluation's
demand would count it twelve times over for twelve fits, since they share the workers. So a node now has a fixed number of workspaces, which it sets
aside before it says what it can admit. A worker that finds none free waits for one.

## A ceiling on what is resident

Admission believed its own sums, and [one evaluation had 12 of 16 nodes killed](../runs/scale.md#a-thousand-machines). More slack alone would only move that edge. So the node also
reads its resident size, and stops large attempts at seven eighths of its limit. The same run, even with `--memory` overstated, then ended as `too_large` in 14 s, with all 16 alive.

## The ceiling crept

Freed memory stays resident for a minute, so an attempt's ceiling was at least 1% above what it found. Each attempt that was stopped thus
raised the next one's. One node was shown a limit of 1,024 MiB and given `--memory 4GiB`. Three clients sent it whole factors of 30,000 sites
for 25 s, and one client all-double ones of 22,000. Then came sound evaluations of 9,000 sites.

| Rule | Peaks, MiB | The sound evaluations |
|---|---|---|
| 1% above what it finds | 1,126; 1,006 | saved, one at its third attempt |
| the same, but at most 4% above the first ceiling | 936; 932 | all refused |
| 0.1% above what it finds | 962; 920 | two of eight refused |
| 1%, with `MIMALLOC_PURGE_DELAY=0` | 964; 931 | all saved at once |

No margin both kept the node alive and let sound work through. So now there is none, and there are four other changes.

- **At the ceiling the allocator first returns its free pages,** and the attempt is stopped only if that is not enough. Below it the minute's delay stays.
  Version 3 of the `mimalloc` crate has a safe call for this; 0.1 would have needed `unsafe`.
- **Every task looks at the ceiling before it starts, and a stop is final.** Before, a regression looked only when it was done, and the others went on filling their caches.
- **The default receive budget is at most an eighth of the machine,** which is what lies above the ceiling. It was 512 MiB on any machine.
  That also left a 1 GiB container 346 MiB to admit to, and it refused 16,000 sites. With 563 it saves them, at a peak of 392.
- **An attempt that holds less than the others together asks for a tenth more,** not for double: doubling can refuse a sound evaluation for its neighbour's fault.
  Asking for the same again would have no end.

They were measured together, not one by one. Peaks in MiB with `--memory 4GiB`, on one busy 32-core machine; one thread a node unless it says otherwise.

| Limit | Load | Before | After |
|---|---|---|---|
| 1,024 | as above; with sound work beside it; on four threads | 1,125; 1,101; 1,089 | 904; 904; 906 |
| 256 | all double, on one node; on three | 248; 267 | 226; 241 |
| 256 | multiscale, 60,000 sites | 810 | 235 |
| 512 | all double, on one node; on three (two runs); on three of four threads | 480; 552, 609; 538 | 449; 470, 487; 485 |
| 512 | multiscale, 30,000 sites; 60,000; the same on four threads | 546; 768; 976 | 455; 507; 473 |
| 2,048 | all double, on three | 2,278 | 1,813 |

Twelve more runs on three nodes of 512 MiB peaked at 451 to 487; four of them were held to two cores.
The sound evaluations that came afterwards were all saved at their first attempt; before, one took four.

It costs the main job nothing that we could see. The two programs ran side by side, on a machine loaded several times over.
`bench/analysts.py --nodes 8 --seconds 45 --warmup 10`, seeds 1 to 3, gave 10,951, 8,315 and 8,871 evaluations an hour before, and 11,589, 8,799 and 8,952 after
(weighted by `n^2`: 5,691, 4,285, 4,450 and 5,179, 4,492, 4,310). Twenty fixed evaluations took 77, 82 and 76 CPU seconds before, and 76, 79 and 75 after.

On a quiet machine, alternating, with all of that day's changes up to aac199f: 22,835, 22,405, 34,178 and 28,346 before, and 20,413, 30,775, 30,595 and 28,141 after. That too is no difference.

**The new allocator kept freed pages for ever on an idle node.** It looks at its delay only after many allocations, and it multiplies the delay by four.
After 9,000 sites in double, with a delay of 4 s and a small evaluation every 3 s, the old program fell from 416 MiB to 89 at once, and the new one held 418 for the
whole minute that we watched. The ceiling does not help nodes that share a machine, as under `cholla up`. So a node now prompts the allocator every 5 s, and sets that factor to one.

`crates/likelihood/tests/ceiling.rs` has the ceiling stop a task drawn at random, among crashes and repairs. Of 2,160 schedules, each ended in another attempt or in the same bits.

**What is left.** A running task cannot be stopped, and one multiscale run went 63 MiB past the ceiling, to 511 of 512. Small attempts are never stopped. A node whose datasets and ledger
alone reach the ceiling stops every large attempt that it is given.

## Analysts, warm nodes, bursts and slow machines

Four faults showed on fd1a3f4. An analyst with many fits got many shares. Spare nodes went to whoever asked first, and a fit took any idle node, so it
kept meeting nodes that had yet to fetch and order its data. The first fit of a burst took every node. A gang went at the pace of its slowest machine.

**Nodes are divided between analysts, and then between an analyst's fits** (`division.rs`). Each gets an even share of the nodes that it can use at
50% efficiency or better, by the forecast. The nodes that do not divide evenly go to the quickest evaluations. A fit that is between two points keeps its
share, so the division stays the same from one evaluation to the next, and the fit returns to its last gang (`history.rs`).

**Who gets the spare nodes is not settled.** Commit d4549a0 gave them to the largest evaluations, which shortens the slowest fit. Giving them to the
quickest should count about a fifth more evaluations an hour, if cost is linear in the sites, and that is what is built now. One pair of runs on 16 separate machines
did not show it: 4,035 an hour for the largest, and 3,882 for the quickest. The forecast knows only a dataset's size, and in drawn cases the model matters
more. Four more runs were void, because my script wiped the cluster while its client was at work.

**A fit's share includes the nodes that it needs for its memory.** On 4 GiB machines, half of twelve fits needed two nodes, while the spare nodes were also given to
others. Evaluations then spent a third of their time in the queue. With that mended, and a forecast of memory that had been a quarter too high, the same seed
went from 2,093 to 3,632 an hour, and from 18% idle to 7% (one run each; the numerics also changed a little between them).

**A young run is recalled when a burst arrives.** The alternative was to hold every wide evaluation back for a moment, which delays a lone user and still
misses a burst that is a little slower. A run starts again on its share only if it has used under an eighth of the time that it will take there.

**A node measures its own speed,** as CPU time over the time that its workers spend in tasks, and its round trip to the voters. One that is under 0.6 of the median
joins a gang only if the gang is faster with it. Comparing the members of a run would also see a slow kind of CPU, but says nothing of a gang of one.

Before is 8b0c946 and after is 559f189, with one-thread nodes on a shared 32-core machine. One run each.

| | Before | After |
|---|---|---|
| three fits of 50,000 sites submit together on 6 nodes: gangs | 6, 3, 2 | 2, 2, 2 |
| their seconds | 5.3, 6.8, 7.8 | 5.0, 4.9, 5.1 |
| 30,000 sites on 4 nodes, calm and warm: seconds | 1.2 to 1.4 | 1.1 to 1.2 |
| one of the 4 stopped for three quarters of the time | 4.5 to 5.7 | 4.8 once, then 1.5 to 1.6 on the other three |
| twelve fits on 16 nodes: idle | 2.4% | 0.7% |
| their evaluations an hour | 5,961 | 6,580 |

The last two rows are of `bench/analysts.py --sites 25000,35000,45000,70000 --seconds 35 --warmup 10 --verify 0 --seed 1`. They show little: the windows held 58 and 64
evaluations, and most fits were still in their first simplex, so gangs were hardly ever wider than one. The rule for a slow link has only a unit test.

*Wrong guess:* that the three commits between one evaluation and the next would need cutting. From submission to answer, 30 sites take 7 to 8 ms on 16 local
nodes, so we left them alone. A slow disk would add to that.

**What is left.** A slow node does not shed work during an evaluation, and gets all of a member's share or none. Widths are only as good as the forecast.
