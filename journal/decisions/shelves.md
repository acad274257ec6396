# Where nodes keep precedents

> Sheets as a cache in the node's account; a gang that stays put while it has them; who decides that there is room.

**Problem.** [Precedents](precedents.md) leave up to a gigabyte on each member, which is of use only while that member keeps its sites. Shares used to change at every third point or so, and gangs grew as other fits ended.

## What was chosen

| Question | Answer | What lost |
|---|---|---|
| How the leader knows | A flag comes with each point's rates. A new leader has it after one point | A field of the demand would be stored, and so need a format |
| When shares change | At an overload of 1.5, not 1.12 | |
| When a gang grows | Once in `5/g` points for a gain of `g`. No other width is tried | |
| When it shrinks | As ever: at once, if a fit that is not near its share lacks nodes | To keep it would break the equal shares of analysts |
| How sheets are counted | As a cache, which any reservation evicts. So does a task at the node's ceiling, before any attempt is stopped | A reservation would keep other analysts' points waiting |
| What goes first | Copies and parts that the last two runs did not use. Then one fit loses all, and goes on without precedents | Taking a little from every fit would make every point many times dearer |
| When they are freed | Within 15 s of their fit's end, or after two minutes without use | |
| Who says that there is room | The node that takes the submission, by the members' memories alone, and at most 1.5 GiB on each. Each member may still object | The load of the moment would change bits |

The 5 and the 1.5 are estimates: a whole share of twenty precedents takes about 7 s to make again. In a model of the shares, with the costs of 11 real traces, a limit of 1.25 left 5 changes of 17 in a hundred points, and made the points 0.7% longer.

**Dear sheets,** those of the upper levels, go to a partner in another zone after each run. A node that lacks some asks the gang, and then the former members that those know of.
If under a third of a gang has any of the fit's sheets, as after a restart, the fit goes on without precedents. One node would take minutes to make the upper levels from the sites.

## A wrong guess

We had each member object if its own share of the sheets might not fit, with a margin. After a loss the shares were set anew, one member's grew, and the series ended. So one loss changed the later bits.
`tests/test_shelves.py` found that. A member now goes by the mean share, and otherwise objects only once it has had to drop sheets that it uses.

## What it costs

- A fit's last digits now depend on whether its cluster has the memory for precedents. They also change if a gang loses most of its sheets, or has to give them up.
- With precedents, a gang is slower to follow a machine that slows down, or to take nodes that fall idle.
- On four local nodes with eight precedents, a point in which a member was killed took 5.0 s against 1.9, and the next one 9 s. That is one run on crowded cores.
