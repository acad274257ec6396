# What stays twice

> The two timers of disks are one. The watchdog, the three caches of files and the requests' common fields stay apart, and why.

A review counted three timers of hung calls, three caches of files and 18 runs of repeated fields, and put the saving at 420 lines. We merged one pair. The rest was read and left, so none of the designs below was built.

| What | Decision |
|---|---|
| The timers of the ledger's disk and of the datasets' | One `Pulse` (c917c549) |
| The watchdog | It stays. A call to a disk hangs if it lasts. A job may rightly last an hour, and hangs if neither it nor any job that it may wait for uses the processor. They share only a loop that counts ticks |
| Predictors, variances and traces | They stay. Predictors and traces already use the datasets' files, and each adds only its rule of eviction: by analyst, or by age. Variances must outlive the process and sometimes the dataset, so they are named files that are found by a hash. One cache would need all three rules as options |
| The nine fields that name columns, in `NewEvaluation`, `Optimize` and `Fit` | They stay. One struct would need `#[serde(flatten)]`, which serde does not support beside `deny_unknown_fields`. It also buffers the fields, so an error could no longer name the one at fault. A macro would hide the descriptions that the API's schema is made from |
