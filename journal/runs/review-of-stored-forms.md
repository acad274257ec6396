# A review of stored forms, kept predictors, merged stations and the sparse factor

> A review of stored forms, kept predictors, merged stations and the sparse factor.

These came in one change, after 04f2766. They were reviewed twice, by people who wrote none of it. **No answer was found outside its bound.**

## What was found

The first reading found three bugs: [advice from counters](../bugs/advice-from-counters.md), [a repair that started over differently](../bugs/a-repair-starts-over-differently.md) and
[a rare level in a sample](../bugs/rare-level-in-a-sample.md). The second tried to break their fixes.

- The repair's fix was too narrow. Any other retry for memory, and a stuck run, still changed an answer's last bits. That is now mended too.
- The advice now reads nothing of the nodes' counters. It still goes by whether an attempt lacked memory.
- A sample takes rows by the golden ratio, so a period in the file cannot hide a time or a station from it. The refusals "all rows are at one site" and "at one time" still go by the sample. They would be false
  only if all but a few of two million rows were so. That is by reading.
- The mean's first fit [was spoilt](../bugs/large-known-noise.md) where nearly all rows were flagged.

## What the second review covered

| Part | Read | Run |
|---|---|---|
| Stored forms | the format and its hashes, the keepers, the fetching of records | 96,000 sites on the sphere, on three nodes, against the exact values: a mean, REML and universal kriging |
| Kept predictors | their packing and pruning, the anchors' files, experience and retries | two paths of three points there, within 0.03 of their bounds |
| Merged stations | the weights, means and deviations, and their scaling | repeated rows among the [accuracy cases, gradients and searches](checks-of-the-numbers.md); two stations of up to 100,000 rows each |
| The sparse whole factor | only its retries | 14,400 sites against the exact values, as above |
| Faults | | `tests/fit_losses.py --seed 14476`, which once failed on bits: 6 faults, 118 answers of which 8 lost a node, a worst error of 1.1e-10, and nothing broken |

Two fits of that run had other bits than their twins. Both had lost their predictors when all nodes were killed, which [is allowed](../../docs/promises.md#2-each-tile-update-is-applied-exactly-once).
Timing decides where a seed's faults fall, and the machine was very busy, so the run did not replay the one that failed.

## What it did not cover

- The kernels of low rank, the shields, layers' bases, centring, and the lending of tasks were not read.
- The proofs of Lemmas 25 to 29 were not gone through again.
- No gradient or leave-one-out on a stored form was held against a dense one, and nothing over 100,000 distinct sites was run. No disk was damaged under a keeper.
- With replicates or time, admission does not know that rows will be merged. So 200,000 rows at six stations [were refused](../bugs/repeats-with-replicates.md) as `too_large` on 800 MiB, though they would fit.
