# A verdict on each promise under faults, at 1503f7b6

> The same, with most of the promises that it had not tried.

By an independent tester (a model), in one hour on six shared cores. The rows are those of [the list](../../tests/promise-list.md) as they stood at 555d46dc, and B stands for the brief.
*Held* means that nothing tried here broke the row, which is evidence and not proof, and covers only what the evidence names.
Other testers broke further rows of this commit in the same hour, among them P97, P112, N58 and N60. Their finds are not counted here, and overrule a *held*.

## Method

The load, the dense references and the judge were its own, and are not kept here. Only the starting of nodes, the namespaces and the disks are those of `tests`.
The judge noticed a planted error of 3e-8, a changed file, a revoked token that worked and a read of another's work. Evidence marked † is from the project's own tests or audit, and so is not independent.

| Record | Seed | Nodes of 1 GiB | Zones | Seconds | Faults | Exchanges | Ended evaluations and fits | Longest wait |
|---|---|---|---|---|---|---|---|---|
| 1 | 125101 | 6 | 3 | 480 | 33 | 19,711 | 915 | 34 s |
| 2, begun on 555d46dc | 125202 | 4 | | 420 | 31 | 23,003 | 1,113 | 34 s |
| 3 | 130303 | 3 | | 400 | 21 | 17,552 | 736 | 36 s |
| 4 | 131104 | 8 | 3 | 420 | 19 | 18,116 | 891 | 39 s |

- **The load:** ten analysts. They make hourly maps of 21,000 sites, batches of near points, fits of 82,000 sites with errands, small fits with tests and intervals, regions, and uploads in parts.
  Others race for quotas, ask for another's things, and have tokens revoked. Records 3 and 4 add backups. A seed fixes only the faults.
- **The faults** come one at a time, for up to 75 s: kills of one node or two, relapses, pauses, SIGTERM, `leave`, rolling upgrades and a loss of power on all. A zone is cut off or wiped.
  Disks are old, frozen, full, all full, or replaced in turn beside full ones, and bits flip in their files. Links are cut one way, closed, slow, or drop full packets. Clients' own links were never cut.
- **The judge objected five times, and none is counted as broken.** Three times an upload whose node was killed stayed charged to `storage` for up to 6 s, and once one byte was, for under 2 s.
  One fit's last digits changed with the upgrade from 555d46dc, which the manual allows.
- **Direct trials,** mostly without faults, cover what a record cannot. All finds are from those.

| Find | Script | Runs that showed it |
|---|---|---|
| *period* | `one_late_row_multiplies_a_periods_days_over_a_limit` | 2 of 2 |
| *code* | `a_code_for_a_gap_among_uploaded_new_sites_is_used` | 2 of 2 |
| *regions* | `regions_with_long_numbers_merge_over_http` | 2 of 2 |
| *variances* | `variances_outlast_a_dataset_whose_file_another_owner_has` | 2 of 2 |
| *pair* | `cholla_up_that_grows_a_pair_with_a_lost_folder_never_starts_again`, by another tester | 3 of 3, in this tester's own trials |

## Verdicts

| Promises | Verdict | Evidence |
|---|---|---|
| P99 | **broken** | *period*: ten days get 2,880 times. Eight even spacings, borders and overlaps were right |
| N59 | **broken** | *code*, over HTTP. The shell refused codes and two spellings |
| P26, N17 | **broken** | *regions*, with numbers of 18 digits. 828 files of regions under faults, and scores by groups, were right |
| P51 | **broken** | *variances*, against maps.md, which now promises their erasure. With one owner they were erased |
| N28 | **broken** | *pair*: a lost folder and a larger `--nodes` at once. Either alone held, and so did SIGINT |
| P45, P49, P39 | held | Broken at 7ef64d60. Both cases now pass. Nothing was lost in four replacements by readiness, two of them beside five full disks. Every node returned, and none panicked or answered `internal` |
| P38, P41 | held | Broken at 7ef64d60. The case now passes. Work went on after seven spells with all disks full; reads during them were not judged |
| B3, P31, P34, P37, N23, N25 | held | Broken at 7ef64d60. The case now passes. With links that dropped full packets one way for 75 s, no wait passed 39 s. N23's third failure was not reached |
| P58, N44 | held | Broken at 7ef64d60. The case now passes, and 3,434 lists of missing parts were exact. Codes across parts were not tried |
| B1, B10, B18, P1, P3, P4, P5, P6, P7, P101, P120, P122, N8, N9, N10 | held | 2,151 Matérn log-likelihoods under faults, within their bounds. Calmly: 30 smoothnesses, noise up to 1e100, merged rows, effects, replicates, `network` by both methods, eight nuggets, and units a billion apart |
| P2, P15, P17, P18, P102 | held | 728 fits had the dense value and, within a release, their twins' bits. 603 small ones were at SciPy's maximum. 125 were of 82,000 sites, with errands |
| P16, P19, P20, P21, P22, N13, N14, N15 | held | 603 tests and 1,011 ends of intervals, on three datasets, against dense profiles. One trial each of order and units, `max_evaluations`, observed errors, a kept centre, a missing end, `--start` and R's `anova` |
| P110, N4 | held | 1,323 points in batches ended, also after the first was cancelled; 987 took earlier predictors. The bits of batches were not compared |
| P111, N20, N69 | held | 453 of 629 maps took kept variances, through damage and upgrades, and never another owner's or another problem's. Calmly, a later map took about a tenth of the time. One large fit took six evaluations |
| P23, P24, P27, P28, N1 | held | 60 sites of each of those 629 maps, within their bounds and 1%. 802 deletions of new sites in use were refused |
| P25, P89, N12, N16, N18, N19, P29, P112, N11 | held | One calm trial each, the numbers against dense algebra. Screening met only two single faults, and N11 only 20 sites. A seed gave the same regions through faults |
| P8, P9, P13, N2, N3, N6, N7 | held | Singular at three sizes; double-double against 60 digits; 30 exact round trips; a likelihood of zero; 5,999 and 6,000 sites; units from 1e-30 to 1e12 |
| P11, P95 | held † | 360 flipped bits gave no wrong number, and the tests of the ledger's memory passed |
| B2, P14, P30, P36, N24, P91, N30 | held | The same bits after a kill and a pause in a gang of eight. Work moved after 0.2 s and 3.8 s, on crowded cores. Judged by the answers alone |
| B4, P32, P33, P35, N22 | held | 71 evaluations met a loss, and all were saved. A full queue lost no node. The count of losses in a relapse was not judged |
| B5, B6, P44, P46, P47, P48, P103, P105, N38, N39, N43 | held | 2,073 results and 662 files read again, over eight losses of power. No id came twice. 17 parts had four copies. Data with all copies damaged was refused, and mended both ways |
| P40, P107, N26, N27, N29 | held | The cluster went on by itself after every fault. It named an awaited voter, and an empty one ended the wait. Times were not judged |
| P42 | held | Eight `leave`s with the folder then wiped, and four SIGTERMs, all with status 0. Refused with two nodes |
| P92, N31, N32, N33, N34 | held | Five zones wiped under load. What `can_lose` allowed was destroyed eight more times: a zone, any two nodes, or three neighbours of nine. Zones were renamed in turn |
| P54, P108, N37 | held | A rolling upgrade from 555d46dc under load, and two to another build. No client that retried saw a failure. No older release was tried |
| P52, P53, P55, P96, N35, N36 | held | 21 of 21 backups under faults. Four were restored, and 706 checks of them were right. One growth, change of key and recovery |
| P50, N40, N41, N42 | held | 1,507 looks at an emptied account found no fit or dataset. The shell and Python left nothing |
| B7, P56, P57, P59, P79 | held | 1,470 lists in order, 331 paged lists complete, and one effect for each key. 2,048 evaluations were cancelled in 0.1 s |
| P60, P61, P62, N45 | held | 6,573 requests for another's things, 3,555 for an operator's and 5,169 with revoked tokens were refused. 2,370 lists and the page showed only one's own. Deleting another's upload answers 200, as for an unknown one, and does nothing |
| P63, P64, P65, N46, N47, N48 | held | Random bytes on both ports, a wrong key, folders' modes, TLS beside nodes without it, pickles and R's saved fits. Traffic between nodes was not looked at |
| P67, N21, N51, N53 | held | 679 races for three quotas, and 603 looks at `optimizers`, under faults. `seconds` calmly |
| P66, N50, N52, N54 | held | Beside a full queue and 400 connections, another's evaluation took 0.8 s. Downloads ended on deletion, on revocation, and 22 s after the quorum had gone |
| P77, P78 | held | The codes of 22,829 refusals. Eleven limits, most at their value and one beyond. Not those of 4 GiB, 100 million rows, 2,000 stations or 300 s |
| P68, P69, P70, P76, P109, N68 | held | At most 860 of 1,024 MiB, and no reservation left. `plan` and admission agreed within 2% of the sites, for three kinds of work. No node held over 73,728 of 100,000 sites. 800,000 were fitted in 4 GiB |
| B12, B16, B17, P71, P72 | held † | The audit's corners, and its fan-out on nine nodes with 16 MiB |
| B15, P75, P80, P81, P82, P100, N49 | held | Reports, a trace and metrics are there. A GeoTIFF's cells against dense algebra. Whole files † |
| P83, P84, P86, P97, P98, P106, N57, N58, N60, N61, N62, N63, N64 | held | Thirteen forms of one table gave the dense value in the shell and Python, and six doubtful ones were refused. One plain trial of each other row; R only with CSV and a frame |
| P87, P93, N65, N66 | held † | The tests of the tutorial, the manual, Slurm, the unit and the StatefulSet |
| B8, B9, B14, P74, N67 | not tried | They need more machines, or idle ones |
| B11, B13, B19, P10, P73 | not tried | The runtime's inner design |
| P12, P43, P85, P88, P90, P94, P104, P121 | not tried | They held at 7ef64d60, and these records have no rule for them |
| P113, N5, N55, N56 | not tried | No trial was set up. Of N56, only the warning about `--memory` was seen |

Of 204 promises, 6 were broken, 176 held (11 of them only by the project's own tests), and 22 were not tried. The known open cases were not run.
