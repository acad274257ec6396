# An independent review of admission, and of what lies between two points

> One fault was found and mended: a short evaluation could make a wide first point start again. No wrong answer, loss or hang was seen.

It covers the changes to `record`, `ledger` and `node` after b7944148 that [steady gangs](../decisions/steady-gangs.md), [measured widths](../decisions/measured-widths.md) and
[between points](../decisions/between-points.md) describe. All ran on four crowded cores, so the times say nothing about speed.

## What broke

A first point on twelve nodes or more was recalled, up to 4 s after its start, for anyone who found no idle node and whose work was over 50 ms. One second of work on one node thus cost 3 s of 32 nodes,
though it could have started beside them. Now the point is recalled only while it has run for less than the newcomers would stay. `a_wide_first_point_starts_again_for_its_like_but_not_for_a_short_evaluation` failed before that.

## What held

| Tried | Seen |
|---|---|
| The simulator, seeds 730000 to 730299 | All passed. A thousand were planned; the machine was needed for other work |
| Five nodes went from 2bd36ceb to 99dd6466 in turn, under four analysts with kept connections and repeated keys. The leader was killed six times, three of them among mixed builds | 2,181 evaluations, each with the next `seq`, all saved, and all the same when read again |
| A member was paused, and then the leader | Each left the members' list within 5 s |
| Fourteen nodes and 80,000 sites: three members killed together, then three new ones while another was paused | The same bits at all sixteen points. No row was read again after the first |
| Three nodes joined that gang | It took them at the sixth point after |
| That fit was cancelled, on a point that it had just begun | The nodes used a quarter of a core in the next second |
| Another was deleted during its head start, and then both datasets | No copy stayed in the data folders. The 17 nodes went from 4.6 GB to 1.7 GB in 85 s. They kept 19 unlinked files open, which were not identified |
| The five cases of `tests/bugs/sharing` | The first three passed three times each, and the other two once |

By reading:

- A recall counts no loss and keeps the attempt. Its window runs from the evaluation's first start, so recalls end.
- A slow or sick member is no survivor, so a steady gang drops it at the next point. Batches, forced widths and gangs under twelve have no trials.
- A member never makes a record that is only sought, so seeking cannot wait in a ring. The holder and the reader each check a copy.
- The changed questions between nodes carry the build's mark, so another build declines them.

## The tests

No older test of these crates was changed. The new bound of under six moves, in the ten seconds after an analyst leaves, is a choice of the design and no promise. It would still fail if all twelve gangs moved at once.

## Not tried

- No test is known to fail without the condition on the log in `leader/admitting.rs`. One could race a submission that awaits another against one that can start, and hold that the first stays queued.
- The authors' other new tests were not run against code that lacks their changes.
- A head start with a paused member, with little memory, or for twelve fits at once.
- Damaged copies, cut links, a member that turns slow, and trials of widths, on real nodes.
