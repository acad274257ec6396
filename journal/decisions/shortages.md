# What follows a lack of memory

> `Attempt` in four parts, and one pure function for every shortage.

## The problem

`Attempt` had 30 fields, and nine functions in two crates decided what followed a lack of memory. A run first chose a retry
without knowing the cluster. The node then amended that choice in four steps, between calls to the ledger: it undid the
growth after a repair, cut it to the present members, cut it to all members, and looked for a substitute. Each step
guessed from the retry's last reason what had happened, and no test went through them all.

## The options

| | |
|---|---|
| Keep the two stages, and move the amendments into one function | Fewest edits. But that function would still undo a decision that it had to infer |
| Hand the cluster's memories to the run | Every evaluation would ask the ledger, though few lack memory |
| **The run says only what it lacked** | One more variant of `Verdict`, which the node must settle |

The last was chosen. `Verdict::Short` carries the attempt and its `Shortage`. `Verdict::settle` takes those, the attempt as
it was admitted, and a `Cluster` that says what fits. A table of ten courses tests it, each to its end.

`Attempt` now has `Accuracy`, `Memory`, `Size` and `Progress`. The node's `records.rs` keeps the stored records; the checks
of a request are in `requests.rs`, and the prices in `pricing.rs`.

## What behaves otherwise

Three corners differed between the nine functions for no reason, and now follow the usual rule:

- A preparation that outgrows four times the usual memory gives up its second pass, as a run does.
- A repair that outgrows thirty times the usual memory starts over, as any repair does, before it is refused.
- A screening or a hold-out whose preparation is refused for memory goes on without that round, as it does after a run.

## What is left

`retry.rs` still names the two methods for panels.
