# A verdict on each promise under faults, at f8a83122

> The same, for quotas, loans and shared files.

By an independent tester (a model), on four cores. The rows are those of [the list](../../tests/promise-list.md) as they stood at 555d46dc, and B stands for the brief.
*Held* means that nothing tried here broke the row, and covers only what the evidence names. Other testers' finds overrule it.
**This check is far thinner than [that of 1503f7b6](verdicts-1503f7b6.md):** five minutes of load and no direct trials, since the program came late and the tester was interrupted.

## Method

The load, the dense references and the judge were its own. Only the starting of nodes, the namespaces and the disks are those of `tests`.
The judge noticed a planted error of 3e-8, a changed file and a missing dataset. It had no objection to the true records.

| Record | Seed | Nodes of 1.5 GiB | Threads | Seconds | Faults | Exchanges | Saved evaluations and fits | Longest request |
|---|---|---|---|---|---|---|---|---|
| 1 | 1600 | 5 | 3 | 100 | 8 | 5,568 | 320 | 19 s |
| 2 | 1633 | 3 | 2 | 200 | 17 | 16,297 | 819 | 24 s |

- **The load:** thirteen analysts. Four send the same parts under changing quotas and loans, beside operators' fits on loan, and the judge foresees their lists and refusals. Others race for quotas, map, or run four fits at once.
- **The faults** come one at a time, for up to 18 s: kills of one node or two, pauses, SIGTERM, `leave`, replacements in turn and a loss of power on all. Disks are wiped, old, frozen or full. Links are cut, also one way, or drop full packets. Most kinds came once or twice.

## Verdicts

| Promises | Verdict | Evidence |
|---|---|---|
| B1, P1, P3, P4, P5, P6, P7, P88, P120 | held | 1,040 log-likelihoods within their bounds, 300 of them of 1,200 to 84,000 rows. Both methods, REML, noise, replicates, effects, logs and six covariances; only in the plane, at smoothness 0.5 and 1.5 |
| P2, P15, P17, P18 | held | 99 fits of 600 sites converged, with the dense value, their twins' bits and no higher point 2% away |
| P23, P24, P27 | held | 819 readings of maps, listed sites and leave-one-out, within their bounds and 1%. Whether a variance errs only upwards was not judged |
| B2, B3, P30, P31, P33, P34, P37 | held | 42 evaluations were saved after a loss. Only cancelled or unsound ones failed, and the longest took 44 s. Judged by the answers alone |
| B5, B6, P44, P45, P46, P47, P48, P103, N43 | held | 2,620 readings of ended work agreed, and 436 downloads were as sent. No id came twice |
| P50, P51, P58, P94, P104, N40 | held | 5,188 lists were exact, amid 79 operators' fits on loan. After the last deletion no dataset's file was on any disk. Kept variances were not looked for |
| P67, N21 | held | 851 requests were taken or refused as foreseen, listed sites with draws among them. 344 looks amid races were within the quotas. Not `optimizers` or `seconds` |
| B7, P56, P57 | held | 800 lists in order and complete. 867 requests were repeated, and none showed a second effect |
| P38, P39, P40, P42, N29 | held | Every request was answered, none as `internal`. Every node returned, and none panicked. Two `leave`s and a SIGTERM had status 0 |
| P52, P53 | held | 19 of 19 backups. Four were restored, and the fits and datasets that they listed were right. Those lists were not checked for omissions, nor were tokens |
| P60, P61, P62, N45 | held | 366 downloads served only one's own. 38 requests with a revoked token or for an operator's things were refused |
| P68, P70 | held | At most 987 of 1,536 MiB when looked at, and no reservation left |
| P66, N54 | not tried | Analysts shared nodes and all their work ended, but their shares were not measured |
| All others | not tried | These records have no rule for them. They had no zones, upgrades or recoveries, and the values of gradients and draws were not judged |

Of 204 promises, none was broken, 56 held, and 148 were not tried. The known open cases were not run.

## Again, at d63ff063

Another tester ran the same load and judge after the last fix, on five nodes.

| Seed | Seconds | Faults | Exchanges | Saved evaluations | Objections |
|---|---|---|---|---|---|
| 918273 | 300 | 19 | 12,158 | 774 | none |
| 564738 | 120 | 5, and an upgrade from 555d46dc | 5,180 | 298 | one, while all nodes still ran 555d46dc: a part within its quota was refused |

On that program, `audit.full_fit 660417 28 800000` converged with its leader killed, and was off by 1.1e-11. `scripts/test-upgrade` from 555d46dc kept all 24 rules (seed 8812).
