# The last check of format 22

> The promises under faults, repeated on bf134b83. No source changed after it.

Each is one run on fresh seeds, on one machine of 32 cores that they shared.

| Check | Seed | Result |
|---|---|---|
| The checker, 7 minutes, with `--analyst-sites 6000` | 630114 | 24 of 24 promises, over 40 faults and 7,496 saved results |
| The audit, 6 minutes on 5 nodes | 630115 | 20 of 20, over only 5 faults; it found all 20 planted bugs |
| An upgrade from 2bd36ceb in place, under load | 630116 | 24 of 24 |
| [The independent load](verdicts-b261f501.md): an upgrade by new machines, kills, pauses, wipes and a recovery | 304509 | all held; the worst error was 0.65 of its bound |
| The simulator | 100000 to 105999 | all 6,000 passed. The aim of 20,000 is not met |

On b261f501, 800,000 clustered sites were fitted on 28 local nodes, and the leader was killed during the first evaluation. The fit converged after 21.5 s, and was within 2.4e-11 of an evaluation on rotated sites.

## What the whole suite found

Two faults showed only when all tests ran, at 61eed6df. Their fixes have tests, but no independent review.

- One voter of two named no remedy for a stopped voter ([harmful advice](../bugs/harmful-advice.md)).
- With a gradient in double-double, a fit of a field without noise ends where the matrix is singular in double. Its maps of over 4,096 sites were refused, since the clients tried them in parts only after `inaccurate`. They now do so after `not_positive_definite` too.
