# A gang changes only when that pays

> A lost rack changed every gang, and a changed gang ordered its dataset again. Members now keep their places and shares, and a new home takes its readers' copies.

## The problem

On 499 machines, at 2bd36ceb, a rack of 32 with the leader was cut off. Each fit's *next* point took 11 to 23 s against 3, with its usual tasks, and the next minute had 40% of the rate.
Twelve first points that came together waited up to 35 s.

## What such a point paid

Found by reading, and confirmed by counts on local nodes.

| Cost | Why |
|---|---|
| The whole ordering | A piece's home is `nth * width / count`, so nearly any change of the gang moves one. The buckets are forgotten once the sites are in order. So one missing chunk had all the parts read and shuffled again, between all members. A newcomer with the highest address did the same for the head |
| New places for all | A gang was sorted by id, so one newcomer shifted everyone behind it |
| New members for all | A new leader knew no gang. Its first rest also cut a fit's share to one node, so others took its nodes |
| New shares | at nearly every point, since rates are noisy |
| Kept predictors | one small fetch for each newcomer; not the cause |

On one host a move costs little: at 200,000 sites, going from 7 nodes to 6, 10 and 8 added 1.3, 6.4 and 2.4 processor seconds to about 22. So we take the rest of the 8 to 20 s to have been the
shuffle's first contacts and twelve readings at once. That is inferred, and not measured.

## What was chosen

**Copies before making** (`geometry/src/stored/records.rs`). Readers keep the chunks that they read. A home that lacks one asks the eight nearest members, and then up to 64. The maker of the head asks eight.
A first point pays one such round. On 14 local nodes at 200,000 sites, with four members killed between points:

| Point | Width | Members in their old place | Readings of the rows | Processor seconds |
|---|---|---|---|---|
| first | 12 | | 4 | 60.8 |
| second | 12 | 12 | 0 | 23.8 |
| one lost, and replaced | 12 | 11 | 0 | 24.4 |
| two more, one replaced | 11 | 5 | 0 | 25.6 |
| one more | 10 | 0 | 0 | 28.5 |

**Steady gangs** (`record/src/admission/moves.rs`), from twelve nodes:

- A fit within a quarter of its fair share keeps its survivors. If another lacks nodes, as few gangs as possible give some up, evenly spaced.
- A spare node takes a lost one's place and share at once. Any other gain `g` has its chance once in `1/g` points, as in renting skis. That needs no state.
- Shares followed the same rule, for the overload of the worst member beyond 1.2. They [now change sooner](idle-time.md).
- A new leader reads the gangs off the runs in the record.
- A wide first point is recalled for up to 4 s if others arrive who would share its nodes for longer than it has run. It was an eighth of its work on a node, or 0.15 s.

`admission/simulation.rs` runs the real admission for 499 members. A point takes 3.4 s on 42, a first one 6 s more, and a move 3 s more. **Those are assumed, and the same for both programs,** so the table leaves out
what the copies gain, and the repair of the runs under way. It gives the old program 32 s for the burst, where the machines took 35.

| | Before | Narrower forecast alone | Now |
|---|---|---|---|
| Twelve arrive within 1.1 s: the longest wait | 32.1 s | 18.0 | 10.6 |
| within 3.3 s | 31.5 | 15.9 | 12.8 |
| within 5.5 s | 29.9 | 13.9 | **21.9** |
| Moves in the minute after a loss of 31 or 32 with the leader | 18 | 22 | 9 to 11 |
| Answers in that minute, against 204 | 185 | 180 to 185 | 188 to 190 |
| Points with new shares, in a steady minute | 205 of 206 | 202 of 202 | 0 of 204 |

## What failed, and what is left

- With a window of 2 s for recalls, arrivals within 3.3 s waited 20 s. A latecomer takes the nodes that others are about to give up, and so slows all of them. That suits short points, and not first ones. Beyond the window it still happens.
- A band with no later chance to move would have left a returned rack idle for good.
- Without spare nodes, each gang that loses a member still moves once.
- If neighbouring members are lost together with the home of their piece, some chunk may have no reader left. The dataset is then ordered again, as before.
- A fit that is between two points when the leader changes has no run, so its places are forgotten.
