# Turns on the sphere, and the far field's plateau

> The sphere's fine blocks through the difference of the longitudes; fewer small pairs; trimmed tables; smaller bundles; why the far field did not halve.

**Problem.** The far field is a third of a later point's tasks on a gang, and half on the sphere. The aim was to halve it. **That is missed.**
These say how many times less the modelled gang took than at 252daf64, for 204,800 sites on ten nodes. The two programs ran at once on one core. Each run has an anchor and two later points from the end of another path,
and the third has AVX2. All answers agree to 0.14 of their two bounds.

| | The far field: later points | the anchor | All tasks of the later points | Their bytes |
|---|---|---|---|---|
| `cities` | 1.09, 1.09, 1.06 | 1.10, 1.07, 1.08 | 1.03, 1.03, 1.02 | 1.05, 1.03, 1.01 |
| `medium` | 1.12, 1.15, 1.13 | 1.12, 1.13, 1.12 | 1.03, 1.04, 1.04 | 1.06, 1.05, 1.07 |
| rings, one run | 1.16 | 1.13 | 1.03 | 1.04 |
| `strong` | 1.28, 1.22, 1.37 | 1.43, 1.32, 1.34 | 1.05, 1.06, 1.06 | 1.04, 1.04, 1.10 |
| the sphere | 1.22, 1.20, 1.24 | 1.28, 1.34, 1.28 | 1.11, 1.09, 1.10 | **0.98, 0.98, 0.96** |

On a lone node with 24,000 sites, the far field of a plane took 1.1 times less, and that of a slab 1.02. Where the range is so short that nearly all blocks are dropped, the rough operator takes up to 2% more.

## Where the time went

These are ns a site for the rough operator of `medium`, with 32 vectors on four nodes and spans of 4,096, by timers inside the tasks at 252daf64. The Zen 5 was busy, so trust the shares.

| | Near entries | Their products | Making couplings, and plans | Their products | Moments and values | Shifts | Copies and packing | All |
|---|---|---|---|---|---|---|---|---|
| AVX-512 | 610 | 1,330 | 1,590 | 1,260 | 1,020 | 390 | 590 | 6,790 |
| AVX2 | 820 | 2,500 | 1,870 | 2,050 | 1,630 | 490 | 590 | 9,950 |

For each site and vector that is 1,640 multiply-adds in near blocks, 2,140 single and 240 double ones in couplings, and 1,450 between sites and moments, of which two thirds are single. In all they are worth 130,000 double ones a site.
A bare loop of the same shapes does 52 in a nanosecond, so the products could take 2,500 where they take 3,600. The fine operator took 2,400 to 3,000, in a dozen parts of which the entries were a quarter.

*Wrong guess:* that a leaf's 350 moments were inherited from the unions above it. Its own nearest pairs need them. Unions are further apart, and need about 200.

## What each change gains

Each cell has three runs, on three parts of 49,152 sites that nothing was tuned to. All builds ran at once on one core ([the output](../runs/results/far-field-turns.txt)). It says how many times less one operator took than before the change.

| Change | Where it counts | By itself |
|---|---|---|
| **Turns** (Lemma 14(f)). Between two circles of latitude the covariance depends only on the difference of the longitudes. A block of 130,000 entries between nodes takes 9,500 values and two matrix products. | the sphere's fine operator | 1.35, 1.21, 1.27; with AVX2 1.27, 1.27, 1.33 |
| **Fewer small pairs.** A block that costs under twelve of the least tables is neither cut nor interpolated, or under nine with few vectors. It was 3.3, and still is where a part might be dropped. | `medium`, rough | 1.10, 1.08, 1.07 |
| | `cities`, rough and fine | 1.06, 1.07, 1.08 and 1.07, 1.04, 1.04 |
| | `medium`, fine, while it also had twelve. Nine was timed only in the gang. | 1.04, 1.06, **0.94** |
| and with turns a separation of 0.48, and less caution for large clusters | the sphere's fine operator | 1.17, 1.23, 1.22 |
| and **couplings down to a tolerance of 1e-9,** where they stopped at 5e-9 | `strong`, 48 vectors | 1.24, 1.18, 1.08 |
| **A coupling's table is trimmed first,** and packed Chebyshev moments skip a prediction that was always zero | `medium` and `strong`, rough | 1.02, 1.06, 1.04 and 1.06, 1.03, 1.04 |
| A half that nearly fills its parent's side gets all of it, so its moments need one shift and not two. One vector's shifts are matrix products. | `medium`, rough and fine | 1.04, 1.02, 1.03 and 1.02, 1.06, 1.04; nothing on `cities`, rough |
| The cosine transform pairs its sums and differences in registers, and one vector's near products take two columns at a time | the sphere, rough; `medium`, fine | 1.06, 1.05, 1.05; 1.04, 1.05, 1.01 |
| **A bundle has only the moments that its span reads** | a loan's bytes | about half |

- *Wrong guess,* in [couplings](couplings.md#not-built): that Lemma 24 could not sample a block with turns. A drawn entry is interpolated in double-double. The worst case of the rounding of a *form* grew by only 1.3 times, since the turns' chords are as good as those between sites.
  *Wrong guess:* that this was the whole cost. The bounds on a product's rounding grow 6.5 and 9 times, which [hurt smooth spheres with little noise](../bugs/turns-on-smooth-spheres.md). So turns are now taken only where that is negligible.
  The derivatives' fine operator has turns too. On the sphere it took 1.4 times less, in one run.
- A coefficient that is dropped from the table is charged its own size. Its entries in the coupling were charged several times that, so more of them were kept. **The true error is two to four times larger** under the same bound, and the witness charges it.
  The fine operator's term, which has the witness, rose by up to 0.011 tolerances on `medium`. On `strong` it fell from 0.09 to 0.044, since convolutions err more still.
- *Wrong guess,* in [lent products](lent-products.md#not-built): that finding out what a span reads would take the owner as long as it saves. Its plan is there already.

## What lost

None of these was committed.

| Idea | Why |
|---|---|
| Cutting a coupling's table to the oval that a convolution would keep | It takes a further 5 to 7% off the rough operator. But the bound grows by half and the true error fivefold, which would take about 0.05 tolerances from the probes. |
| Trimming the sphere's tables | They have 4,600 coefficients. To trim them took 580 ns a site, and saved 360. |
| Near blocks in strips of 32 to 128 columns, to stay in the first cache | From 1% less to 6% more. |
| Two sets of sums in a coupling's kernel, and its rows' addresses made ahead | 0 to 2% of that kernel. |
| A separation of 0.48 for the fine operator in the plane | 0 to 4% less time, but the rounding of the tables' coefficients is charged three times as much. |
| Fewer terms or a smaller margin for a frame's orders | 2% less time for two to four times the bound. |
| Keeping more moments for other readers, or making them from the sites only up to 192 | Within 3% either way. |
| One vector's polynomials transposed in registers | 1% of the fine operator. |
| Winograd's inner product, to use the adders of a Zen | 49 multiply-adds a nanosecond, where the plain loop does 52. |

## What stands in the way

No part is above a quarter, and near and far work trade evenly: with twice or half the size of the least pair, the time is within a tenth. A tolerance thirty times looser gains a tenth. These are estimates:

| Option | Why not |
|---|---|
| Equal boxes | The first study's prototype took 4.5 µs and 2.1 for the two operators, where these now take about 5 and 2.3 on a quiet core. Shared matrices, compressed by an SVD, would halve the multiply-adds. But cells that straddle spans and each node's making of the matrices take back most of that. |
| A node's two regions share a coupling, by handing over its product | 2 to 3% on a gang, for up to 8 MB on each node. |
| Moments kept in single | 7% of the rough operator, for a second layout of every expansion. |
| A bound on a coupling's Frobenius norm, in place of its largest entry | It needs the norm of each cluster's polynomials at its sites. A cheap bound on that leaves a factor of two in the tolerance, which is worth 2%. |
| Sampling the fine operator's truncation | Its tables could be double, and it would take a third less. But a reader has only the other cluster's moments, and a draw needs its sites. |
| Work ahead of the probes | The last nodes wait 0.03 to 0.1 s, and [it has lost before](lent-products.md#what-lost). |
