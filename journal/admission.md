# Which evaluations start, and where

**Problem.** Twelve analysts share the nodes. A lone evaluation should use all the nodes that help it. Runs cannot be taken
back, and no node may be killed for lack of memory. The policy is one pure function, `admission::admit`.

## Few wide gangs or many narrow

1. *Two runs on every node* (the `baseline` tag). One computes while the other waits for tiles, so nothing idles and shares are even.
   Twelve fits on 16 nodes get gangs of three.
2. **A node to each run.** The nodes are divided between the fits, and a fit's share between its evaluations. Twelve fits on 16
   nodes get gangs of one, and the four spare nodes go to whoever asks first. Chosen.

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

**Shares are of nodes, not of evaluations.** Serving the smallest first would multiply the count of evaluations an hour, and starve
the large fits. The benchmark also prints the count weighted by `n^2`, so that this would show.

**Memory is admitted with room for a lost member's tiles,** or for a quarter more in gangs under five. A factor that outgrows its
node is stopped, and asks for twice as much.

**A large evaluation reserves memory, not the cluster.** Stopping all starts until it fits would starve the small fits. Instead,
runs that start after it began to wait must leave its footprint free.

**`too_large` waits for the cluster to settle:** 2 s after a join and 16 s after a loss. Otherwise the first three nodes of a
thousand would refuse the work of all.

## Limits

- A gang is sized when it starts. The first of twelve fits to submit gets a wide one.
- A batch runs one evaluation after another on its fit's share, so the last of a first simplex of five waits for four.
- A fit that has used its share gets spare nodes one to an evaluation, however many are idle. [That cost 19 s](scale.md#a-thousand-machines) on 1,000 machines.
- The leader computes like any other node.

## Workspaces

Each worker once kept up to 110 MB for its regressions, and admission counted one a node. Counting one a thread in each evaluation's
demand would count it twelve times over for twelve fits, since they share the workers. So a node now has a fixed number of workspaces, which it sets
aside before it says what it can admit. A worker that finds none free waits for one.

## A ceiling on what is resident

Admission believed its own sums, and [one evaluation had 12 of 16 nodes killed](scale.md#a-thousand-machines). More slack alone would only move that edge. So the node also
reads its resident size, and stops large attempts at seven eighths of its limit. The same run, even with `--memory` overstated, then ended as `too_large` in 14 s, with all 16 alive.

## The ceiling creeps

Freed memory stays resident for a minute, so an attempt's ceiling is at least 1% above what it finds. Each attempt that is stopped thus
raises the next one's. One node was shown a limit of 1,024 MiB and given `--memory 4GiB`. Three clients sent it whole factors of 30,000 sites
for 25 s, and one client all-double ones of 22,000. Then came sound evaluations of 9,000 sites.

| Rule | Peaks, MiB | The sound evaluations |
|---|---|---|
| 1% above what it finds (kept) | 1,126; 1,006 | saved, one at its third attempt |
| the same, but at most 4% above the first ceiling | 936; 932 | all refused |
| 0.1% above what it finds | 962; 920 | two of eight refused |
| 1%, with `MIMALLOC_PURGE_DELAY=0` | 964; 931 | all saved at once |

So a run of evaluations that outgrow their forecasts can still get a node killed. That costs time, where a refusal ends a sound fit.
The cure is to have the allocator return its pages when an attempt is stopped. That is not done yet.
