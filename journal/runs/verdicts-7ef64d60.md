# A verdict on each promise under faults, at 7ef64d60

> A record of requests under faults, held against each promise.

By an independent tester (a model), on four cores of a shared machine. The rows are those of [the list](../../tests/promise-list.md), and B stands for the brief.
*Held* means that nothing tried broke the row, which is evidence and not proof, and covers only what the evidence names.

## Method

The load, the dense references and the judge were its own, and are not kept here. Only the starting of nodes, the namespaces and the disks are those of `tests/checker`.
The judge noticed a planted error of 3e-8, a changed answer and a revived deletion.

| Record | Seed | Nodes of two threads | Seconds | Faults | Exchanges | Saved evaluations | That met a loss | Optimized fits | Rules broken |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 710935 | 5 | 540 | 32 | 17,992 | 1,273 | 27 | 120 | one, by *parts* |
| 2 | 720959 | 4 | 400 | 27 | 19,633 | 1,639 | 26 | 107 | one, by *parts* |

- **The load:** 13 models on 400 to 6,200 rows, at a smoothness of 0.5. They are the plain Matérn, known noise, `nested`, `anisotropic`, `spacetime` under REML, replicates, effects, logarithms, `separable`, `network`, `nugget_by`, two pollutants and a panel of 2,050 stations.
  It asks for gradients, maps, leave-one-out and draws. It also has cancellations, open uploads, loans, deletions, tokens, quotas, backups, and the shell, Python and R.
- **The faults** come one at a time, for up to 25 s. They are kills of one node or two, SIGTERM, pauses, and a loss of power on all. Disks are wiped, old, frozen, full or all full.
  Nodes are cut off one way or both, or have a cut link, a closed port, no outgoing calls, no full packets, a quarter of their packets lost, or 3 Mbit/s. Clients' own links were never cut.
- **Spares** (seed 5501): 18 gradients, maps, draws and leave-one-outs of 6,500 to 84,000 rows, on gangs of two to four, each with two to six kills. All had the bits of their calm twins. That a spare was fetched was not observed.
- **Lasting faults:** eight patterns of dropped full packets, of which two hang. Rolling replacement of 24 and 32 nodes with full disks. Full disks under queued work. Ten uploads of up to 18 MB through a closed port, also side by side and at 10 Mbit/s.

| Find | Script | Runs that showed it |
|---|---|---|
| *loss* | `machines_replaced_in_turn_beside_many_full_disks_lose_datasets` | 2 of 2 |
| *reserve* | `accepted_work_outgrows_the_reserve_and_full_disks_stop_the_cluster` | 2 of 2 |
| *link* | `one_link_that_drops_full_packets_one_way_hangs_evaluations` | 2 of 2 |
| *unready* | `many_full_disks_keep_a_new_node_unready_for_ever` | 1 of 3; 2 of 2 in the probe that it came from, and 0 of 2 with other victims |
| *parts* | `an_upload_shows_acknowledged_parts_as_missing_after_a_restart` | 3 of 3, and both records |

## Verdicts

| Promises | Verdict | Evidence |
|---|---|---|
| P45, P49 | **broken** | *loss*: 20 of 20 datasets, in a replacement that waited for readiness. Lost copies were not made again, though a node had room. They held in the records |
| P38, P41 | **broken** | *reserve*: with all disks full nothing can be read or deleted, against operations.md. They held with one full disk |
| B3, P31, P34, P37, N23, N25 | **broken** | *link*: evaluations still ran after 420 s. In the records all 3,132 were saved or cancelled by their owner, and no wait was over 90 s |
| P39 | **broken** | *unready*. In the records every node returned after each fault, and none panicked or answered `internal` |
| P58, N44 | **broken** | *parts*, for a second or two. Every other read showed what was acknowledged |
| B1, B10, B18, P1, P3, P4, P5, P6, P7, P88, P101, P120, P121, P122 | held | 2,912 log-likelihoods within their bounds, by all four methods. One covariate, in 2-D only |
| P2, P15, P17, P18, P102 | held | 227 fits converged, had the dense value, gained nothing by steps of 3%, and had their twins' bits |
| P12 | held | 422 derivatives by the range, within their bounds. The information was not checked |
| P23, P24, P27, P90, N1 | held | 1,880 predictions within their bounds and 1%, and 1,849 results' files |
| B2, P14, P30, P36, N24 | held | Like requests had the same bits on any gang, in the records and with spares. Judged by the answers alone |
| P25 | held | Only that a seed gives the same draws through faults |
| B4, P33, N22 | held | Two kills at once, losses of power, and up to six kills in a run. All completed |
| B5, B6, P44, P46, P47, P48, P103, N38, N43 | held | 10,122 repeated reads, over 10 wiped disks, 2 old ones and 3 losses of power. No id came twice. The cause of *loss* would reach a map's file too, which was not tried |
| P40, P91, P107, N26, N29 | held | The cluster went on by itself after every fault. Times were not judged |
| P42 | held | Three SIGTERMs, with status 0. `leave` was not tried |
| P43 | held | The evaluations of *link* said what they waited for |
| P50, P51, P94, P104, N40 | held | 2,278 reads after a deletion. None of 690 deleted files was left on a disk |
| P52, P53 | held | 32 of 33 backups were made; one failed, and said why, while all nodes were down. Four were restored, and 7,182 reads of them were right. Unfinished work was not followed |
| B7, P56, P57, P59 | held | No gap in `seq`, no outcome out of order, 1,242 keys sent again, and 220 evaluations cancelled |
| P60, P61, P62, P67, P77, N45 | held | 594 requests that had to be refused, and the codes of 5,845 refusals. Only the quota of datasets |
| P68, P70 | held | At most 484 of 900 MiB, so never near the limit. No reservation was left |
| P75 | held | Only that the times are there |
| P85 | held | 83 runs each of the shell's `loglik` and `predict`, Python's `loglik` and a fit in R. All were right |
| B8, B9, B11, B12, B13, B14, B15, B16, B17, B19 | not tried | Scale, and the runtime's inner design |
| P8, P9, P10, P11, P13, P16, P19, P20, P21, P22, P26, P28, P29, P32, P35, P54, P55, P63, P64, P65, P66, P69, P71, P72, P73, P74, P76, P78, P79, P80, P81, P82, P83, P84, P86, P87, P89, P92, P93, P95, P96, P97, P98, P99, P100, P105, P106, P108, P109, P110, P111, P112, P113 | not tried | The records have no rule for these |
| N2, N3, N4, N5, N6, N7, N8, N9, N10, N11, N12, N13, N14, N15, N16, N17, N18, N19, N20, N21, N27, N28, N30, N31, N32, N33, N34, N35, N36, N37, N39, N41, N42, N46, N47, N48, N49, N50, N51, N52, N53, N54, N55, N56, N57, N58, N59, N60, N61, N62, N63, N64, N65, N66, N67, N68, N69 | not tried | The same |

Of 204 promises, 13 were broken, 71 held and 120 were not tried. The known open cases were not run.
