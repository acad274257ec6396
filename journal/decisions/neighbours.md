# When a point's neighbours are chosen, and how extras are given up

> Neighbours are chosen when the answer is saved. Admission hands back an attempt whose extras it cannot hold.

**Problem.** At 5f7bdd7f a point's neighbours were fixed before it had its `seq`, so [pools and cancellations](../bugs/differences-sent-at-once.md) left slopes noisy.
And [extras](../bugs/extras-cost-a-point.md) could be given up in only one of the four places where an evaluation can fail. The options below that lost were reasoned out, and not built.

## The neighbours

| Option | Why not, or why |
|---|---|
| Submit on condition that the fit has not moved | A pool of `n` makes about `n²/2` writes, and every fit's threads pay, though most points have no neighbour. It needs a new rule of the record, and does nothing for a cancellation |
| A lock for each fit on the node | It fails for clients of two nodes |
| Choose in the record | The ledger does not read requests, and must replay alike in every release |
| **Choose when the answer is saved** | All earlier requests are then known. It needs no new stored form, so it works amid an upgrade as soon as the gangs are of the new build |

One function makes the choice, and is called three times. At the submission it is a forecast, so that the point waits for its base and finds its gradient at the first attempt.
At the start of the run one member looks again, and sends the point back if the forecast was wrong. At the end it is final. An evaluation that has not ended counts as what it will be if all goes well.

A point whose submitter saw no neighbour, and which got the expected `seq`, is not looked at again. So the main job's path has no new read or write.

## The extras

| Option | Why not, or why |
|---|---|
| Count the predictors from the first point on | It mends 12 bytes a site, but not a learnt detour, memory factor or gradient |
| Ask admission at the submission | A round trip between the points of every large fit, and nodes can leave while the point is queued |
| Store the plain attempt beside the other | A new stored form, and twice the bytes |
| **Start it with no memory** | Admission's decisions are logged, so its policy may change freely. The node has the request, and works out what to ask for next |

`Demand::is_raised` now means that the attempt has extras. The first design fell back whenever admission could not hold them. But members come back one by one after a restart of the whole cluster,
so every queued point would have lost its lesson, and its bits. So if the members cannot hold the plain attempt either, it is put *on hold* with the plain demand, and judged again once that is met.
