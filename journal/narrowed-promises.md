# Promises that had been narrowed

A review of 555d46dc listed 26 places where the manual promised less than ff42fc08's had, or than the brief. Each was to be restored, or else stated once and truly.

| What was narrowed | Verdict | Where |
|---|---|---|
| A wiped voter of two stopped three nodes | Restored while the former third voter can return. Two machines alone must wait | [small-clusters](small-clusters.md) |
| Saved results were out of reach after that, or if all stop and one of three never returns | The first as above. The second cannot be helped: an old disk looks the same | [the two histories](small-clusters.md#where-waiting-is-the-only-safe-answer) |
| Another cluster's folder at a voter's address kept a stopped cluster down | Restored | [small-clusters](small-clusters.md) |
| Deleting a dataset left its maps' variances | Restored | P51 |
| That nodes listen on loopback, and refuse to advertise it, had left the manual | Restored; the program had not changed | [operations](../docs/operations.md) |
| The list no longer held the brief's promises, nor the README its departure from the brief | Restored. Verdicts stay in the journal, since they are true of one commit | [the list](../docs/promise-list.md) |
| With more losses, an evaluation might never end | Mended in part by spares of tiles. Waiting for a quorum is deliberate: a refusal could not be recorded | [steady replacement](bug-steady-replacement.md) |
| Rasters in memory, one's own terms and any names of coordinates were taken | Deliberate where the input could mean two things | [spatial](../docs/spatial.md) |
| After a recovery or a restore, all the new voters must be up | Deliberate. Naming two voters gives the old behaviour of a recovery | [operations](../docs/operations.md#when-there-is-no-quorum) |
| A restore revokes every token | Cannot be helped: a backup does not know of later revocations | [promises](../docs/promises.md#what-no-design-can-prevent) |
| Over five million sites there is no quadratic fallback | Deliberate, since it would take days. It can be asked for | P9 |
| An information may be withheld | Deliberate: one that scatters gives wrong standard errors | P12 |
| Leaving out whole sites has no bound, and a large panel's gradient has an estimate | Not restored | P23, P121 |
| Over 500 repeated sites, a region over time has no standard error | Deliberate: without effects it would be too small. `network` gives one | [models](../docs/models.md) |
| Panels' models and `nugget_by` do not combine with `nested` or `spacetime` | The older models all still combine. The rest would be a feature | [known issues](../README.md#known-issues) |
| The quota of `seconds` grows with each loss | Deliberate: any number of losses is survived, and none is the analyst's doing | [operations](../docs/operations.md) |
| From 32,768 rows a bad row may fail a fit after it is opened | Deliberate; the error is the same | P102 |
| The bound has a chance of failing, three hypotheses, and misses some flipped bits | Cannot be helped by a check that is cheaper than the work | P3, P11 |
| Surviving a loss takes three nodes, and room | Cannot be helped: two have no majority | P31 |
| A cluster of one saves once | Cannot be helped, and it says so | P44 |
| The default is not the dense tile Cholesky | Deliberate: that cannot do the main job | [the README's limits](../README.md#limits) |
| Only all double is placed block-cyclically | Deliberate, for the same reason | P73 |
| 512 and 1,000 nodes were run only by earlier releases | Still so. No such cluster was at hand | P74 |
| Uploads in one request are slower, and gangs idle more than the brief allows | Matters of speed, and still so | [performance](../docs/performance.md) |

Some rows stand for two of the review's places each. P and a number is a row of [the list](../docs/promise-list.md).
