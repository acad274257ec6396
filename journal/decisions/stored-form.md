# A node fetches only the sites that it reads

> One node orders a large dataset, and the others fetch the chunks that they read; maps likewise.

The gang now [orders the dataset together](distributed-ordering.md). What this says of who stores and serves it is history.

**Problem.** After [domains](domains.md), every member of a gang still parsed the whole uploaded file and ordered all its sites. We listed what that took on one node, for sites in a plane:

| Piece | Bytes a site | When |
|---|---|---|
| the sites and their values, with four unused parts each | 56 | once a dataset |
| the mean's vectors | 8 each | once a mean |
| the sites again in the hierarchy's order, and their rows | 52 | once a dataset |
| the cells' neighbours, discs and boxes | 10 | once a dataset |
| the pilot's order, and the landmarks' | 6, and two more sorts | once a dataset |
| empty rows of the tables of pairs, five tables for each matrix | 4 a matrix | every evaluation |
| passes for the extent, the mean's volume and the count of the far field's entries | none | every evaluation |

That was 1.8 s on every node at 800,000 sites and 26 s at ten million. Admission set aside 266 bytes a site on each node, which is 2.7 GB at ten million. The search for a fit's start asked
for 490 bytes a site on one node. And every member fetched the whole file, which is 600 MB there.

## The choice

- **Map a file into memory.** The system would then page the sites in and out. But that takes `unsafe`, a damaged page would go unnoticed, and each node would still need the whole file on its disk.
- **Give each node its own small dataset,** of its spans and their halo. But the halo is known only as the regressions choose their predictors, and a node must be able to stand in for any other.
- **Send every node the ordered file, and read it in chunks from its own disk.** No task would then wait for the network. But the traffic is still the sites times the nodes: 20 GB at ten million on 64.
- **Fetch each chunk when it is first read.** This is the lazy basis carried one level down, and a wrong guess at the halo again costs only time.

We built the last, and none of the others. A dataset's *stored form* has a small *head*, and a *body* with a record for each *chunk* of 4,096 ordered sites. The long lists became `Paged`, which is indexed as a vector is, so that hardly any numerical code changed. The risk is that a new pass over all the sites
quietly fetches them all. So `/metrics` counts the sites that a node has held, and a test asserts that count.

Whatever needs all the sites is done once, by whoever stores the dataset, and goes into its head. Three things read sites from all over the dataset, and we found the second only by reading the code, as it runs in the verdict:

- The pilot's samples are stored apart, 64 to a page. Most evaluations read one or two pages.
- The gradient's *landmarks*, a few sites from all over, carry their own coordinates.
- The count that chooses between the far field and every entry cut about sixty regions. On a surface of 100,000 sites or more the far field is now taken without it.

The answers have the same bits as before.

## Who stores it

The obvious place is the upload. But the stored form depends on the mean, the upload would wait for it, and the ledger would have to record a second file that can be lost. So it belongs to a run, and two of its members are the *keepers*.
The one with the highest address makes the stored form unless it has it already, and the second copies it. With two copies, a gang that loses one node can still give the heir its chunks.

We first meant both keepers to make it, side by side. That can deadlock. The second keeper may wait for memory that another run holds, while that run waits for a keeper of its own. With one maker, no member
holds any memory of the run's until the form exists.

The first run at ten million sites, on 64 separate machines, **knocked out its own leader.** The keeper was then the member with the lowest address, which led the ledger too. While 63 members pulled records from it as fast
as they could, it missed its heartbeats and was declared lost. So keepers are now the members with the highest addresses, which seldom vote, and send records at 40 MB/s at most. That run also showed that we had priced the ordering by
adding up arrays that are never alive together, which refused a fit that had room.

Each record has its hash in the head, and the head's hash comes from the keeper. If no sound copy can be reached, the task unwinds and the attempt ends as damaged. The next one makes the form afresh.

A fit of more than two million rows checks its options and seeks its start on an evenly spread sample. On ten million sites on rings that took 421 MB, and came within 0.7% of all three true parameters.

## Figures

One process made the graph of an evaluation with its gradient, on uniform sites, and ran no task. [The raw lines](../runs/results/stored-form.txt) are of single runs on a busy machine.

| Sites | Each node before | Each node now | The keeper, once | Head | Body |
|---|---|---|---|---|---|
| 800,000 | 1.8 s, 90 MB | 0.09 s, 13 MB | 2.2 to 2.6 s, 89 MB | 1.2 MB | 46 MB |
| 10 million | 26 s, 795 MB | 0.3 s, 58 MB | 29 to 52 s, 1.0 GB | 15 MB | 429 MB |
| 100 million | not run | 3 s, 1.35 GB, before tables made their rows lazily | 6 minutes, 10.3 GB | 151 MB | 3.0 GB, before it had the file's rows and values |

"Before" is the path that loads everything, once unused parts of the sites had ceased to take memory. Making the tables' rows only as they are used took a node from 150 to 58 MB at ten million.

On 16 local nodes, a cold evaluation at 800,000 sites spent 26 core-seconds outside its tasks before. The keeper now spends 2.7. Each node keeps about 120 MB less, and holds 126,000 to 282,000 sites for a share of 50,000.
At two million sites it holds 258,000 to 434,000 for a share of 125,000. That answer was within 1e-11 of the exact one.

We expected far smaller halos. A chunk is fetched whole for any one cell in it, and a regression of level 2 reaches across several chunks. On 200,000 sites in a square, the host of a top level holds nearly all of them. So
the test asserts the largest count on a long strip, and the median on the square.

## Maps

Write `X` for the check's solutions, of the data and of the probes. Every node of a map collected `X` and `Sigma X` on all the sites, which is 820 MB at 800,000, and then made the treecode's moments of them all. On a stored dataset the spans are now the treecode's roots. A node collects the
spans round its targets. Of every other span it gets a *digest*: the moments of `X`, and `Sigma X` at 256 of its sites.

The bounds did not change. The treecode proves the error of each box, whichever boxes it takes. A regression may have any predictors, since the probes measure what they miss. Which sites a batch of targets may regress on depends on the batch alone, so the bits
do not depend on the gang.

We first offered all the sites within a quarter of a span of the batch, or further where noise dominates. **That failed on data with a large hole, mapped beyond its edges:** variances were up to 2.3% too large, 1,208 of 40,000 sites were warned of, and the
tasks took 234 s in place of about 60. A target in a gap of the data has large weights all round the gap's rim. A batch now also gets every site within four times its greatest distance from the data.

Against the old way, on 105,000 to 150,000 sites (that hole, towns, a nugget of 25 times the variance, 41 scattered targets, and real CO2 on the globe), variances then agreed within 0.2% and means within 0.005 standard errors. The noisy map had
warnings either way, of 309 sites before and 376 now. Towns and the scattered targets were compared only under the first rule.

At 800,000 sites on 16 local nodes:

| | GB moved | Most resident so far, MB |
|---|---|---|
| an evaluation | 2.5 | 967 |
| leave-one-out | 3.7 | 1,175 |
| a map of a million points | 5.1 | 1,196 |

By a count, the old way would have moved 12 GB more than the evaluation. The machine was too busy for times to mean anything. A map with wide gaps can still collect most spans, which the forecast does not expect.

## What is left

- The keeper holds every site while it orders them: 104 bytes a site in a plane. Admission allows for the sphere, so 100 million sites need one node with 20 GB for work. An ordering that works from the disk would mend that.
- Every node has the head, and some slots for each cell of level 1.
- These still load all the sites on every node: datasets below 80,000 rows or with over a tenth of them repeated; known noise, replicates, time and anisotropy; draws; the whole factor; the product by every entry.
- The pace of the keepers has been tried only on local nodes.
- A task waits while its chunk is fetched. Nothing is fetched ahead, and we have not measured this over a slow link.
