# A review of predictors in pieces, of models in time, and of admission at millions of sites

> No wrong answer. Admission refused layers in time that fit, which is mended. A lone node's forecast is too low at 2.2 million sites, as it was before; [that is mended since](../bugs/lone-node-outgrows-its-plan.md).

Someone who wrote none of it read the changes and ran 153dc466 on local nodes, on a machine with several times as many busy threads as cores. Each run was made once.

## Predictors in pieces, with former anchors

| Tried | Found |
|---|---|
| Ten points on 100,000 sites, with three returns to a former anchor, on gangs of 16 to 18. A member was killed in five of them, and restarted | The bits of a gang of four that kept its predictors whole. All within 2e-10 of the exact values, with no retry |
| Eight neighbours restarted, so that both anchors lost pieces | The next point at each was retried once, and chose anew. Both were right |
| Three fits of seven points, each then deleted | No growth in memory or in open files. The files stay until others push them out |
| A fit's driver killed, on 17 nodes | The bits of its calm twin. The fit had only two points |
| Three nodes upgraded in turn from 49cfcac6, with points queued | All seventeen right, with no retry in their reports |

A retry for a lost piece is reported as `stuck`, and counts towards the three that end an evaluation.

## Space and time

Nine cases of 6,000 rows were within 2e-10 of dense algebra, and their maps agreed with it too. They had the whole globe, the date line, data or targets just on the equator, heights, one single time, replicates and known noise.
One, a narrow and tall column, gave way to the whole factor, as it does in 49cfcac6.

| 84,000 rows on the sphere | Core-seconds at 49cfcac6, and now | They differ by |
|---|---|---|
| A range of 1,500 km | 74 and 76, in 1,422 and 639 MiB | 2e-11 |
| A short range, replicates, known noise, REML and the gradient | 81 and 8 | 2e-11 |
| A map of those | 40 and 8 | 2e-7 standard errors |

That gradient's bound rose from 0.54 to 0.95 standard errors. The two gradients differ by about a thousandth of one.

**Mended:** [a layer was refused at the price of a solid](../decisions/space-and-time.md#admission-cannot-tell-a-solid-from-a-layer).

## Tests whose data changed

| Test | Verdict |
|---|---|
| `time sphere noise`, with a shorter range | It hides no fault. At the longer range the time range's information was 0.93 to 1.00 of the dense one in four runs, and 0.96 to 1.03 at 49cfcac6. A tenth is promised |
| `test_no_node_holds_half_the_rows_of_a_model_in_time`, on a shorter strip | It hides a missed target. Of 163,840 rows on 16 nodes, the fullest held 86,000 on the long strip, and 143,000 on the whole globe. So few rows are mostly halo on any wide domain, and nothing shows how this falls with more |
| `test_a_point_that_outgrows_its_forecast...`, with a harder point | The former point's second attempt now fits, misses its check, and is refused without outgrowing anything. The new point outgrows twice, as the former did. No assertion changed |

`test_a_gang_that_takes_in_newcomers...` failed once under that load. Its second gang had no member of the first, probably because those counted as slow.

## Admission

Up to two million sites, a plan asks for at most 4 MiB less than it did. At 2.2 million with a gradient, a gang's node is asked for a sixth less, and a lone node for the same.
On the least memory that admits it, 10,200 MiB, such a lone node of four threads **ran for two minutes and was refused as `too_large`.** So was that of 49cfcac6. Given more, it peaked at 10,765 MiB, where the plan says 8,640.

**Not tried:** a gang on its least memory above two million sites; a map in time of over a million rows, whose parcels go in groups; lost zones; twelve fits that compete for a node's files.
