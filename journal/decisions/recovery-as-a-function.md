# Recovery as one pure function

> The rules that choose a history are one step of state, event and time, with a small exhaustive model. They did not change.

## The problem

Every greeting was asked six questions, which read five separately locked fields and the clock. The rules were split between `context.rs` and `dissent.rs`, and neither had a unit test.
Four bugs in a row came from [one fix](../bugs/rival-recoveries.md), and each took real nodes to find.

## The design

`Recovery::step` in `ledger/src/recovery/mod.rs` takes the node's directory, a few facts about it, one of five events and the time. `Context::step` holds the locks, logs, and wakes whoever waits.
The two files had 672 lines. Their successors had 631 before the next fixes.

One enum for the state was the plan, and does not fit: a node can refuse one recovery while its own is blocked, and while it holds two leases on what it has overheard. So the state is four fields.
A list of actions as the result was dropped too. Every action is "this field has changed", which the caller can see.

Stored and sent names are as they were. In the code a *stopped* recovery is now *blocked*, and what a node overhears is a *lease*.

That nothing changed was shown by [the simulator](simulator.md): 24 seeds of its six scenes of recovery printed the same before and after, with a hash of every acknowledgement and its time.

## The model

Three results, and nodes that are empty, have some of them, or were recovered with some. It takes every order of calls, lost answers, restarts, unreadable files and lapsed leases.
After each step, the longest log must still exist, and no rightful objection may be forgotten. From each scene, once the faults end, just the recoveries that lack a result must be blocked, their advice must name
the longest log, and the other nodes must be on the side that can work.

| Nodes | Recoveries | Scenes | In CI |
|---|---|---|---|
| 3 | 1 | 193,586, in 17 s | yes |
| 2 | 2 | 1,332 | yes |
| 3 | 2 | 1,523,419, in 7 minutes | only without faults, after any three first calls |

The last found [a wrong piece of advice](../bugs/advice-names-a-rival.md). Six rules were disabled in turn, and the model caught each: refusing, storing objections, either lease, ranking objectors and outbidding.
It missed the ranking at first, because its longest log also had the address that wins a tie.

It ends where a recovery would elect a leader. So it has no recovery of a recovery, no node without a vote and no earlier release. Those are left to the simulator and to the tests on real nodes.

Cost: every greeting locks the file's contents for a moment, which only those about a recovery did.
