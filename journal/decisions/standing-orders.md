# Standing orders

> Fewer parcels, packets and round trips between the nodes of a gang.

**Problem.** A later point of `cities`, 800,000 sites on 42 nodes, took 23,300 parcels. Each input from another node took a watch, an announcement, a pull and a copy.
On one-core machines a packet costs each end 120 to 170 µs, whatever it holds. A node there sent 550 packets a second, and far fewer than half of them were parcels.

The counts below are of the second point of `POINTS=2 cargo run --release --example gang -- cities.csv 42 0 0.05 0.8 0.1`. A parcel is all that an engine sends to one node at one time, and one that holds several things is shared
equally among them. The counts vary by a few percent with the tasks' times. The host was so busy that the modelled seconds show nothing. Every step gave the same bits.

## What the parcels were

By kind: 7,200 announcements, 4,700 pulls, 4,700 copies, 4,600 watches, 1,500 offers, and 600 for loans. Only 1,550 ordered pairs of nodes ever talk.

| Parcels about | b7944148 | Standing orders | and watches from the start | and fewer critical unions |
|---|---|---|---|---|
| anything, at the start | 1,340 | 1,460 | 1,460 | 1,470 |
| `Branch` | 2,320 | 1,050 | 980 | 1,020 |
| `Band` | 2,790 | 2,360 | 1,700 | 1,650 |
| `SentProbes` | 5,250 | 1,460 | 1,440 | 1,410 |
| `Export` | 5,290 | 1,940 | 1,940 | 1,270 |
| `Residual` | 3,940 | 1,330 | 1,370 | 1,100 |
| loans | 600 | 500 | 530 | 490 |
| the rest | 1,750 | 1,590 | 1,250 | 1,120 |
| **all** | **23,280** | **11,690** | **10,670** | **9,530** |
| all, at a first point | 28,280 | 15,130 | 13,520 | 12,580 |

The last column also has orders for the tiers above a span, and lets the news of the early probes wait for the finest patches. The bytes stayed at 0.87 to 0.91 GB. The traffic of a node fell from 0.41 s to 0.31 in the model.

## The design

A reader tells the owner early what it will read. The owner ships that with the announcement, and a stage's announcements to one node go together.

- **An order is a hint.** It is never answered by itself: only a watch is. So an order that crosses the news sends nothing twice, and none is ever repeated.
- **The announcement names the copies that follow.** The reader then treats them as pulled. So loss, duplicates and handovers needed no new rule.
- **Room is pooled by owner.** The sizes are not known in advance. Exports range from 24 KB to 1.2 MB, so the worst case for each would take most of the budget. Each order sets 256 KiB aside, up to half the budget in all. What does not fit is announced and pulled.
- **A slice may depend on the summary.** A span does not know which of its quads a patch has reached. It orders a run of quads, and the owner turns that into columns.
- **A first step no longer hides the later ones,** where it seldom ends the chain. That was a round trip at the bands, the tolerances, each level of the subtotals, and the choices.

| Option | Verdict |
|---|---|
| Repeat the last point's pulls as orders | Not built. It needs no help from the graph. But slices change with the predictors and the shares, and a stale slice may not fit its tile |
| Let the owner plan the reader's step | Not built. The reader's plan often reads what only the reader has |
| Pull as soon as any input is announced | Not built. It still takes three parcels for each pair and stage, or about 15,000 |
| Hold messages for a time | See [what a gang adds](what-a-gang-adds.md): it would add that time to each of a dozen hops |

Only the unions' tiles that go up the tree are still critical. The others now travel with the regions' exports. The time from the probes to the last product did not change, at 1.5 s, within a noise of 5%.

## Packets

On real nodes each parcel also drew an acknowledgement from the kernel, usually a sign of life from the transport, and an acknowledgement of that. Every link was also pinged once a second.
And an engine that had got nowhere for half a second, as at most barriers, asked all its peers again.

- A link for parcels is now pinged only while a run waits for that peer, or an answer is overdue.
- Its signs of life come once a second, and not four times. **That costs 0.75 s when a link falls silent,** and a link that breaks while it is idle is found only at its next use.
- For the first second, an engine asks again only the node that it has waited for longest.
- Every task read `/proc/self/statm` with six system calls, 4,500 for each node and point. It now takes one.

A later point of 200,000 sites on twelve local nodes, pinned three to a core:

| For each point | b7944148, three runs | Standing orders, one run | All of the above, three runs |
|---|---|---|---|
| parcels posted | 7,310 to 7,380 | 2,180 | 1,760 to 1,830 |
| TCP segments | 17,600 to 18,500 | 13,600 | 10,900 to 11,500 |
| of which only acknowledge | 7,700 to 8,100 | 5,900 | 4,800 to 5,100 |
| turns on a core, of the socket threads and the clerk | 22,900 to 24,900 | 18,500 | 9,100 to 9,800 |
| their processor time, ms, with the kernel's | 1,820 to 2,080 | 1,710 | 1,130 to 1,300 |
| that over the workers' time | 9.4 to 10.0% | 8.7% | 5.6 to 6.2% |

All moved 200 to 210 MB, which alone takes 3,100 segments. The last column also has the change that took the timers off quiet connections, which was made for the leader's sake and was not measured apart. The runs did not strictly take turns.
Here each copy counted as a parcel in the old program. The waits were 5.3 to 6.8 s in all of them, as the cores were full. On `strong` and eight nodes, one run each, the segments went from 11,100 to 7,400 and the threads' time from 1,310 to 760 ms.
Every log-likelihood had the same digits. **None of this has been timed on separate machines.**

**What lost.** Reading sockets 256 KiB at a time, and not 16, took the kernel's acknowledgements from 700 to 587 on bare sockets. On real nodes it saved about 3% of the segments and no time, so the commit
"Read sockets through a small buffer again" removed it. Switching quick acknowledgements off after each parcel gave 582 by itself on bare sockets, and 468 with large reads. It was not built.

*Wrong guess:* that copies, checksums and TLS would be worth trimming. In a profile of the socket threads, the cipher had 6% of the samples, the checksums 2% and the kernel's copies 3%. The rest was spread thinly over
wake-ups with cold caches, and those threads also prepare each run. A byte is passed over about eight times in all, which is little beside the 10 ns that the tunnels take for it.

## What is left

The target was 5,000 parcels, and **it is missed.** With one parcel for each pair of nodes and each stage in which they talk, this graph would still take about 6,500.

- Bands were still pulled, which took about 1,100 parcels and three round trips. They are [ordered now](idle-time.md).
- A node hears from some 24 others about branches at every point, though it needs little from them. It hears from as many about probes, and half of those have nothing for it.
- Kriging weights are pulled, and so is all that the other methods send.
- We did not try to give the socket threads precedence over a worker on the same core.
