# Promises that had been narrowed

> Which narrowed promises were restored, and why the others were not.

A review of 555d46dc listed 26 places where the manual promised less than ff42fc08's had, or than the brief. Each was to be restored, or else stated once and truly.

| What was narrowed | Verdict | Where |
|---|---|---|
| A wiped voter of two stopped three nodes | Restored while the former third voter can return. Two machines alone must wait | [small-clusters](../decisions/small-clusters.md) |
| Saved results were out of reach after that, or if all stop and one of three never returns | The first as above. The second cannot be helped: an old disk looks the same | [the two histories](../decisions/small-clusters.md#where-waiting-is-the-only-safe-answer) |
| Another cluster's folder at a voter's address kept a stopped cluster down | Restored | [small-clusters](../decisions/small-clusters.md) |
| Deleting a dataset left its maps' variances | Restored | P51 |
| That nodes listen on loopback, and refuse to advertise it, had left the manual | Restored; the program had not changed | [operations](../../docs/operations.md) |
| The list no longer held the brief's promises, nor the README its departure from the brief | Restored. Verdicts stay in the journal, since they are true of one commit | [the list](../../tests/promise-list.md) |
| With more losses, an evaluation might never end | Mended in part by spares of tiles. Waiting for a quorum is deliberate: a refusal could not be recorded | [steady replacement](../bugs/steady-replacement.md) |
| Rasters in memory, one's own terms and any names of coordinates were taken | Deliberate where the input could mean two things. Python again takes a raster whose file has the same numbers | [spatial](../../docs/spatial.md) |
| After a recovery or a restore, all the new voters must be up | Deliberate. Naming two voters gives the old behaviour of a recovery | [operations](../../docs/operations.md#when-there-is-no-quorum) |
| A restore revokes every token | Cannot be helped: a backup does not know of later revocations | [promises](../../docs/promises.md#what-no-design-can-prevent) |
| Over five million sites there is no quadratic fallback | Deliberate, since it would take days. It can be asked for | P9 |
| An information may be withheld | Deliberate: one that scatters gives wrong standard errors | P12 |
| R's `anova` gives fewer p-values | An open bug for days under `spacetime` | [days and strips](../bugs/days-and-strips.md) |
| A mixing's checksum allows 256 roundoffs, and not 128 | It still does, but a block where that could matter is mixed twice | [a small fault](../bugs/small-fault-in-a-mixing.md) |
| Leaving out whole sites has no bound, and a large panel's gradient has an estimate | Not restored | P23, P121 |
| Over 500 repeated sites, a region over time has no standard error | Deliberate: without effects it would be too small. `network` gives one | [models](../../docs/models.md) |
| Panels' models and `nugget_by` do not combine with `nested` or `spacetime` | The older models all still combine. The rest would be a feature | [known issues](../../README.md#known-issues) |
| The quota of `seconds` grows with each loss | Deliberate: any number of losses is survived, and none is the analyst's doing | [operations](../../docs/operations.md) |
| From 32,768 rows a bad row may fail a fit after it is opened | Deliberate; the error is the same | P102 |
| The bound has a chance of failing, and three hypotheses | Deliberate: a certain check would cost as much as the work, and worst-case bounds on its rounding would be hundreds of times wider | P3 |
| Some flipped bits are missed | An open bug. Doing that work twice would catch them | P11 |
| Surviving a loss takes three nodes, and room | Two nodes have no majority, which cannot be helped. Room is kept for one loss by the forecast, so work that outgrows it may wait; that is deliberate | P31 |
| A cluster of one saves once | Cannot be helped, and it says so | P44 |
| The default is not the dense tile Cholesky | Deliberate: that cannot do the main job | [the README's limits](../../README.md#limits) |
| Only all double is placed block-cyclically | Deliberate, for the same reason | P73 |
| 512 and 1,000 nodes were run only by earlier releases | Still so. No such cluster was at hand | P74 |
| Uploads in one request are slower, and gangs idle more than the brief allows | Matters of speed, and still so | [performance](results/earlier-figures.md) |

Some rows stand for two of the review's places each. P and a number is a row of [the list](../../tests/promise-list.md).

## A second reading, at f8a83122

A model that had written none of the above held the 26 places, and the same review's 19 contradictions between pages, against the manual. It read, and ran no fault.

- **Four verdicts were missing or claimed too much,** and are corrected above: those on `anova`, on the mixing's checksum, on flipped bits, and on room for a loss.
- **"What no design can prevent" listed a bit that flips within a gradient's task.** A map's regressions are already done twice against that, so a design exists. It left that list, and stays a known issue.
  In each of the six other entries the program does get the same input in both cases. The last two hold only where the numbers give nothing away, as they say.
- **The list named the brief in only two rows.** Eleven more now do. P53 and P55 now say that all new voters must be up.
- **Leaving out whole sites still has no bound,** and the README did not say so. Its limits now do.

Fourteen of the contradictions were gone. These five were left in part, and are mended:

| Page | Said | But |
|---|---|---|
| maps.md | every result has bounds | leaving out whole sites has none |
| maps.md | a screening's round is an evaluation | it is an attempt, at the same cost |
| parameters.md | there are two methods | panels have two more |
| ARCHITECTURE.md | six kinds of work load all the rows | a screening does too |
| promise-list.md, P16 | small anisotropic fits try several angles | models.md states another limit |
