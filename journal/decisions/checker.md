# Checking the promises from outside

> Checking the promises from outside.

**Problem.** Whoever writes a protocol tests the failures that they thought of. So `tests/checker/` was written from
the brief, the design and the interface, without reading the Rust. Its README lists each promise and its rule.

## Choices

- **Record, then judge.** Clients decide nothing. The same judge serves a local nemesis and faults on real machines.
- **Check every answer, not a sample.** A dense reference for each of 30,000 answers would take hours. But scaling
  the matrix by c moves the likelihood by a known amount. So each request is one of four shapes with a variance of its
  own: all answers differ, which exposes a swap or a stale copy, and a few factorizations check them all.
- **Space the faults.** A refusal is excused if two nodes were in trouble during the evaluation's life. With faults
  back to back that is always so, and "one loss never refuses" could not fail. So 8 s of calm follow each fault, and
  overlapping faults get a phase of their own.
- **Probes that never fail over.** A good client leaves a cut-off node at once, and so never hears it lie.
- **Real power loss.** `kill -9` keeps unsynced writes. Each disk is ext4 on a loop device, shut down without a flush.
  By hand: of "synced", fsync, " unsynced" and a second unsynced file, only "synced" was left.
- **Exactly once** cannot be counted from outside, and the accuracy check would turn a doubled update into a retry.
  So up to six evaluations that lost a node are run again in calm, and the factors' checksums must match.

A proxy plants six bugs: an early acknowledgement, a result shown before it is recorded, a swapped order, a number off
by 3e-8, an ignored key and a needless refusal. Each trips its own rule, and an honest proxy trips none.

## What it found

**One way to lose acknowledged results.** My first old-disk test passed, and I took that for safety. It was too kind
in three ways: it restored a *copy*, which the ledger can recognize; it kept the good voter away for 12 s, just as long
as the ledger then waited; and it left nodes running that had seen the later commits. `stale-disks.md` named the case
that remained, and `--seed 11 --nodes 3 --faults no_witness --wide-sites 3000` staged it. Six of 16 rules broke: saved
results read 404 and one `seq` went to two requests. With the optional endless wait, the same run kept all 16. The wait
is now the only behaviour, and the run passes.

That change retired one fault, in which the power fails everywhere and the leader never returns: with three voters
the cluster now waits, by design. In its place the leader stays away for 30 s and returns with an empty disk.

**Small things.** In the first runs a repeated site without a nugget was sometimes refused as `inaccurate`, which does
not name the site. A stricter pivot cured that. I later took new `inaccurate` refusals for its return, wrongly: all
were the optimizer's own trial points, and its fits still converged. Still open: an evaluation that starts over after
all or nearly all nodes died reports `nodes_lost: 0` and `attempts: 1`.

## The far field, gradients and maps

Three more clients ask for these, and three rules judge them. The older clients' requests are unchanged.

- **The far field is asked for by name** on the wide dataset. By default it starts at about 15,000 sites, where each dense reference takes minutes.
- **Gradients and maps scale too.** Multiplying the matrix by c divides the gradient's quadratic forms by c, and leaves its traces and the kriged means alone.
  So two dense inverses, on at most 3,000 sites, judge every gradient and every row of every file.
- **A file is read three times:** as soon as it is saved, about once more at a random later time, and after the last fault. The record keeps its digest.

The gradient's client also asks for the anisotropic and nested covariances. A fourth new client is an analyst who opens fits until a quota refuses one,
and must then have exactly that many. It counts them afresh each time, since a request that it gave up on may still take effect.

The first run broke two rules, and both were the judge's errors. `never_changes` did not know that lists leave `prediction` out, as the API says they do.
And `right_number` reported an answer that claimed 1.1e-16 and was 2.6e-11 from SciPy. Its log-likelihood was -0.06, and it had been computed in double-double:
against [30 digits](exact.md) it was off by 5.7e-17. A larger allowance for SciPy's rounding would have hidden real errors of that size, so a disputed
bound now goes to the exact solution, with no allowance. That costs about 5 s each time. The same record then kept all 21 rules.

## Runs

One 32-core Xeon, shared with builds (load 30 to 75), one thread a node. No run was repeated to make it pass.

| Seed | Nodes | Faults | Saved | Survived a loss | `nodes_lost` | Rules kept |
|---|---|---|---|---|---|---|
| 1 | 5 | the first 20 kinds | 18,115 | 68 | 3 | 16 |
| 2 | 7 | the same | 17,877 | 52 | 4 | 16 |
| 3, 4 | 5, 7 | power loss, storms, old disks | 11,255 | 46 | 2 | 16 |
| 5, 6 | 3, 7 | mixed, with nodes destroyed | 22,332 | 81 | 6 | 16 |
| 7, 8, 9 | 3, 5, 5 | rollbacks with witnesses | 5,090 | 7 | 0 | 16 |
| 10 | 7 | all but `no_witness` | 29,752 | 74 | 11 | 16 |
| 11 | 3 | `no_witness` | 1,495 | 0 | 0 | **10** |
| 11, after the fix | 3 | `no_witness` | 1,022 | 0 | 0 | 16 |
| 13, 14, 15, after the fix | 5, 7, 3 | mixed | 23,282 | 80 | 2 | 16 |
| 71, with pages | 5 | bad disks, blackouts, `blackout_and_destroy` first of the three losses | 13,764 | 14 | 0 | 16 |

In runs 1 and 2, a fault on one node stopped acknowledgements for 3.1 s at most.

**The ending on three or four nodes** stops with two nodes left. Review asked whether that was a weakening, so we destroyed two of three. The last node
answered `unavailable`, as it must without a quorum, and the run failed on the rules that want work to end and nodes to serve. Those promise nothing of one node in three.
