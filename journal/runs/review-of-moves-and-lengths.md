# A review of moved voters, the lengths of parts, and five small mends

> No wrong answer and no second vote was found. The simulator's new exception was wider than its reason, and a paused member held up the lengths of parts.

It covers [moves amid a start](../bugs/moves-amid-a-start.md), [the lengths of parts](../decisions/hundred-million.md), and [the leftovers](wrong-answers-and-the-simulator.md#the-leftovers). Figures are single runs on a crowded machine.

## The simulator's exception

The old demand was wrong. In the traces of all four seeds, the third node had been away for over 16 s and had lost its seat before the move. The node that moved was then one of two voters, whose folder [may be a copy](../decisions/small-clusters.md#where-waiting-is-the-only-safe-answer).
Three of them pass once the address is back. The fourth, 4017563, now gets the new scene, so only its trace at a30d9597 was read.

The replacement was less strict than it had to be. It excused any scene that ended with the old address among two voters, though only random faults can get there without a bug. It now holds in that scene alone, and until the next healing.
About one seed in 5,000 needs it, and none in CI is known to.

## A silent parent

A member waited its whole 10 s for the lengths from a paused parent, though the leader had taken that out of the gang after 4 s. All the members below it then ran out of patience together, and asked the leader.
The wait now ends when the parent leaves. On seven nodes with the first one paused, the parent's four children ask in place of all six, and the evaluation took 6.7 s in place of 19.3.
No test has this, since it would be a race between two timeouts.

## What held

| Change | What was tried |
|---|---|
| A voter goes back to the gate | By reading: it stops Raft first, and so is where a restart would put it. A moved folder still has no vote. 1,210 fresh seeds from 7100000 passed, and so did 900 from 7200000 in the three scenes that aim at a move. With the narrower exception, so did CI's 400 and 600 from 7300000 |
| The lengths of parts | On seven nodes and 90,000 rows, two uneven cuts, a paused member and a killed one all gave the bits of the single file. One damaged length changes the sum, and the ledger is then asked |
| A check that is left to the driver | At 9.9 million rows, three bad options each opened a fit after 3 s. It failed within 6 s, as `invalid_input` |
| Shortened differences | Three fresh fields of 2,600 sites, with nuggets of 0 to 2e-5 and steps of 1e-8 and 1e-5. Each answer was within its bound of the dense one, and each slope within 0.3% |
| The climb without a nugget | 42 faint tables, of five covariances, with various options and fixed parameters, ended as at a30d9597 |
| Reversed stretches | 36 fresh networks of three other scenes had the same counts as at a30d9597 |

The held-back limits, the words for detection limits and the series' tolerance were only read.

## What stays

- A change to three voters now needs all three to take an entry. So a voter that leaves while another still fetches a long log may be gone before its seat is handed on. Work then waits for that log. By reading.
- In seed 4017563 every node said only "no quorum" in the end, and none named the address that it awaited.
