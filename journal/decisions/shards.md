# A gang shares out the ordered dataset

> A gang shares out the ordered dataset; why one node still orders it, and how that can end.

The gang now [orders the dataset together](distributed-ordering.md). What this says of who stores and serves it is history.

**The problem.** On 42 separate machines, over 5 s passed between the upload of 800,000 sites and a gang that had its sites. One keeper parsed and ordered them, in 1.5 s on one thread.
Then two keepers served every chunk, at 40 MB/s each, and a gang of 42 reads each site 9.4 times.

## Who serves the chunks

| Option | Verdict |
|---|---|
| More keepers, each with the whole body | The orderer's link carries the body once for each. Not built |
| Put the body on the dataset's team | Three servers in place of two, and they may be busy with other gangs. Not built |
| Members pull their shards when they hear of them | Sixty-three pulls at once is what once [knocked out a leader](stored-form.md#who-stores-it). Not built |
| **The orderer has each home take its shard, six at a time, and then tells the gang** | Chosen. The body crosses its link once, and each member serves about as much as it reads |

There are still two copies: the orderer's, and the homes' together. After any one loss the run goes on from the other, and the second copy is restored. If the orderer and a home go together,
as in the loss of a zone, the next orderer makes the form again while the run waits. Two keepers in two zones did not need that, so this case now costs one more ordering.
A third copy would spare it, at twice the bytes in every calm run.

Homes stay from one evaluation to the next, unless the gang changes. A reader asks the home, and after a quarter of a second the orderer too.
Kept predictors had a transfer protocol of their own, by which every member fetched them from one of three nodes. They now go down the gang's tree, as any other file does.

## Ordering on one node

A profile of the 1.45 s had no peak: a fifth was the text, a fifth the cells' neighbours, a quarter two sorts, and the rest in six pieces.

- The text is [gone](parts.md).
- The pilot and the landmarks had a sort of their own. From 80,000 plain sites they now take the hierarchy's order. That changes the last digits of those answers, and nothing else.
- Sixteen cells share one search of the tree for the cells around them. A cell that finds all its directions within that reach needs no heap. The lists are the same.
- The closest pairs are sought by rounded points first, and repeated sites by a sort of bare hashes. Both give the same results.
- Cells below 1,024 sites, neighbours, grains, pairs and the encoding of records go to all the node's threads. No result depends on their number.

A fit's driver has the dataset ordered while it seeks the start, by the node that the leader expects to be the orderer. If the gang turns out otherwise, that work is wasted. What this gains was not timed.

## Figures

`bench/startup.py` on 800,000 sites, with `quick` builds in turn on a quiet machine of 32 EPYC cores, and new data each time. Seconds in three runs. "Prepare" is from a submission to its first progress.
Other changes lie between the two commits, and they are most of the gain in opening a fit. The changes above were timed only together.

| | 9ca1d6ed | ac19b3fc |
|---|---|---|
| 28 nodes of one thread: prepare | 3.17, 2.15, 2.25 | 1.53, 1.56, 1.71 |
| of which ordering | 2.18, 1.50, 1.50 | 0.83, 0.84, 0.97 |
| upload, as one request | 0.91, 0.65, 0.59 | 0.69, 0.65, 0.76 |
| opening a fit | 1.69, 1.20, 0.77 | 0.10, 0.04, 0.16 |
| one node of 32 threads: prepare | 1.91, 1.68, 1.57 | 0.68, 0.64, 0.73 |
| of which ordering | 1.75, 1.51, 1.44 | 0.58, 0.56, 0.63 |
| upload | 0.49, 0.40, 0.41 | 0.44, 0.43, 0.43 |

The aim was about a second, and it was missed. Nothing was run on separate machines, where the keepers' pace cost most. "Prepare" ends before most chunks are read, so it does not show that cost.

Ten million uniform sites on two nodes of one thread, on a busy machine: 18.5 s of ordering before (one run), and 14.7 and 12.5 s now. I had expected 8. The profile is as flat as at 800,000.
Thirty-two threads gain only a third, since the top cuts, the mean's basis, the repeats, the cuboids and the writing are still on one.

## Why the ordering is not distributed yet

The plan was: exact top cuts by distributed selection, one shuffle, and each member finishes its own part, with the order unchanged. **The order cannot stay unchanged.** A cut's direction
depends on where the path left the previous cell of 1,024 sites (`bisect_along_path`). Unless the halves are equal, the direction also decides which sites go to which half.
So every cut above that size waits for all that lie before it. Threads get round this by doing only the small cells side by side. Members could not.

One node therefore still holds every site while it orders them, at about 100 bytes a site. That is 1 GB for ten million and 10 GB for a hundred million. What it takes to end that:

1. **A path whose top does not wait.** Above a fixed size, say 65,536 sites, take `from` to be the centre of the previous part of that size's *box*, which the cuts above give. Measure the halo first.
2. **Top cuts.** Each member reads some typed parts. A cut is three small rounds: the bounds, a sample that brackets the rank, and the few sites within the bracket. The comparison is total, so the cut is exact.
3. **One shuffle,** of sites, values, covariates and marks, into pieces of that fixed size. A piece is then a shard, and its maker its first home. Pieces must not depend on the gang, or the bits would.
4. **Neighbours** need the boxes of adjoining pieces' cells, and one message back for symmetry.
5. **What is global** must become sums over pieces, in a fixed tree: the mean's Gram-Schmidt, which works on weights already; the outline and the cuboids, which are boxes; the closest pairs;
   and the groups of a log model, which need quantiles. Equal sites can lie in two pieces only if they equal a cut's pivot.
6. **A loss** then costs one piece, which its heir makes again from the typed parts and the list of cuts. That list belongs in the head.

Models by chunk fit the same shuffle. Store the noise, time and labels beside the sites; order under a reference metric; place a chunk when it is read; and order again when the metric has drifted twofold.
Stations merge within a piece, except at pivots.

Nothing is fetched ahead of its first reading. Only the multiscale method knows a member's spans, so that belongs with its lists of neighbours.
