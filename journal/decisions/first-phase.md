# The first phase of a warm point, on a gang

> A profile with AVX2; why its arithmetic hardly fell; and borrowers that are sent kriging weights.

**Problem.** On 499 machines the pairs and regressions take 1.34 s of a node's 3.3. The aim was 1.25 times less. **It was missed: the tasks are about 1% cheaper, which is within the noise.**
The phase ends sooner where the basis has kriging weights, by about 0.05 s in the modelled gang. That was not timed on separate machines.

All times are with `CHOLLA_KERNELS=avx2` on a Zen 5 that had two runnable threads for each core, where the same work took 45 to 60 µs a site. Two programs on different cores differed by a tenth for no reason.
So two programs shared one core, and each repeated the first phase of one point three times. That point is the third of `examples/gang`, with 200,000 sites on ten nodes, and with all tasks on one thread. Each figure is one such run.

## The profile

In µs a site, by `perf`. The program still had the series' [looser orders](../runs/later-paths-against-2bd36ceb.md#the-roads). The last column is from [the roofline](rough-witnesses.md#the-new-profile) of one node, doubled for half the width of vector.

| | `cities` | `medium` | the sphere | At the peak |
|---|---|---|---|---|
| entries | 7.4 | 6.6 | 8.7 | 2 |
| rotations, mixings and norms | 11.2 | 5.5 | 5.6 | 1.4 |
| series and their plans | 11.3 | 10.4 | 10.0 | 1.8 |
| factors, weights and traces | 11.4 | 13.5 | 12.1 | 8.4 |
| the store and its lookups | 4.6 | 4.2 | 4.0 | 0.3 |
| allocation, copies and page faults | 3.1 | 2.7 | 2.4 | 0 |
| all else, with the patches' probes | 8.3 | 7.6 | 6.7 | 0 |
| **all** | **57** | **51** | **49** | **14** |

That roofline has no borders, and makes the nearest entries once for two levels. Counted for what a gang really does, the large kernels are near the peak: the trace's inner loop does about six multiply-adds of vectors in a nanosecond, and so do the factor's and the weights'.
An entry takes nine instructions, and we found none to spare. Page faults are 0.3%, and hashing 0.5%.

For each 64 sites of `medium`, the gang makes about 640 different pairs of the finest level, 36 near and 120 far pairs of level 1, and 50 far ones of level 2. One node makes 24 and 90 at level 1.
Above the finest level a node hardly ever makes a pair twice. By those counts the borders are an eighth of the phase.

## A borrower is sent the kriging weights

The traces of the [run on 499 machines](../runs/where-the-time-goes.md) showed what no profile of one node had. At a warm point a fifth of the finest patches are lent, and in two points of three the last regression is a borrowed one.
On `medium` that last patch took 156 ms in the mean, where a node's own take 39. A node that borrowed there for the first time made the kriging weights of the patch and its surroundings, at 27 µs a site.

A finest patch now has the `Weights` of up to four spans for inputs, and a node reads the slice that it lacks. So a task may have four inputs, where it had two. A node's first patch keeps to the node's own spans, since it fills the wait for the others.

This is `POINTS=5 examples/gang` with 400,000 sites of `medium` on 20 nodes, once each. A cell has the first point, and then the four later ones.

| | a30d9597 | With the weights |
|---|---|---|
| A borrowed patch's time, over that of an own one | 1.67; 1.52, 1.60, 1.78, 1.37 | 1.11; 1.23, 1.22, 1.17, 0.92 |
| From the median node's last regression to the gang's, ms | 205; 75, 127, 203, 110 | 361; 118, 62, 52, 69 |
| Parcels | 3,220; 2,800 in the mean | 3,580; 2,970 |

The model's machines stall at random, so the second row is noisy. Without kriging weights, as at most points of `cities`, nothing changes. There the last task that cannot be lent ends only 75 ms before the phase does.

## Three small steps

| | By itself |
|---|---|
| A series fetches its further columns of moments while it translates | Its last product fell from 4.8% of the phase to 3.5 on `medium` |
| A block's basis is tested once, and later tasks compare its fingerprint | Two tests in three go, of about 1% of the phase. "All else" fell by 0.3 to 0.6 µs. **Reverted in review:** a fingerprint is a sum, so it misses numbers that have changed places, and two opposite flips of one bit. The test of orthogonality sees both |
| A mixing for smooth quads rotates only the eight rows that it reads | By a count, 9% of its multiply-adds with AVX2, or 0.4% of the phase on `cities`. It was too small to time |

Together they about pay for the tighter orders of the series, which cost 5% of its time by an estimate.

## What lost

**Keeping the finest pairs from the bands' turn until their regressions** (the commit "Keep the finest pairs from a gang's first bands until their regressions"). A gang generates the nearest entries twice, each time with a witness: for level 1, and later for the finest patches.

| Core-seconds: without, with | `cities` | `medium` | the sphere |
|---|---|---|---|
| bands | 4.94, 5.90 | 2.40, 2.80 | 3.34, 3.82 |
| patches | 7.56, 6.37 | 6.06, 5.44 | 7.19, 6.02 |
| the phase | 13.1, 12.8 | 8.9, 8.7 | 11.0, 10.3 |

Entries fell by a fifth to a third, and the store rose. But bands cannot be lent, and a borrower makes its pairs afresh, so the slowest nodes would have had more to do. A node would also have held about 70 MB more.

| Also built | |
|---|---|
| Spreading the factor's and the trace's prefetches among their products, and gathering four columns at a time | Nothing. The stalls moved to the prefetches, which suggests misses of the page tables. |
| A series' checksum after its expansion, so that the moments are in the cache; copying into the store by wide vectors | Nothing that could be measured |

| Only counted | |
|---|---|
| Borrowing from four neighbours on either side, not two | 13 to 38 ms in a replay of the traces, for more of the basis on each node |
| Solving only for the last predictors' weights until they show that there are enough | A quarter of the blocks solve twice, so 1%. It would trust single before anything had shown that single will do. |
| The trace from the exact products of the weights, which are in fixed point, in 16-bit integers | About 2%, and a new lemma |
| Mixing only the smooth rows of the columns of details | 0.6% on `cities` |
