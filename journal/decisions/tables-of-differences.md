# Tables of differences

> One polynomial for each pair of boxes, in place of nodes in both; why not equal boxes; fixed neighbours.

**Problem.** The [far field](far-field.md) took 26 µs a site in a warm evaluation, and 33 more for a gradient. Two distant boxes were each interpolated at `p²` nodes,
so a pair took `p⁴` entries, and as many products for each vector. The proved error of that was about 600 times the true one.

## The options

**Equal boxes,** with one matrix for each level and offset, cut to a staircase of Chebyshev coefficients. A prototype in the plane took 11 µs. It was not built into the product:

- Boxes of a grid straddle the spans, which are the unit of ownership. In a span of 2,048 sites that makes 1.5 to 2.1 times as many targets, by a count of boxes.
- On the sphere it needs a set of matrices for each row of latitude, or else three axes.
- Every node makes all the matrices, in 0.15 to 0.3 s.

**One polynomial in the difference of the two points,** made for each pair. It has `p²` coefficients, and the block's are its derivatives, so the product is a convolution with the moments
against powers. It fits any two boxes, so the tree, the spans and the exports stay as they were. *Wrong guess:* that it would take 2.5 times the products of a staircase, as
the box of differences is twice as wide. These are the products for one vector, when the dropped coefficients add up to 3e-9 (boxes of a quarter of a range, smoothness 0.5):

| Offset, in boxes | (2, 0) | (2, 2) | (3, 0) | (3, 3) |
|---|---|---|---|---|
| staircase of coefficients in both boxes | 8,949 | 3,234 | 2,292 | 1,146 |
| **convolution** | 9,391 | 3,191 | 2,201 | 1,215 |
| moments that each reads | 123, 193 | 77, 113 | 69, 92 | 49, 70 |

So it has the staircase's arithmetic. It pays with half as many moments again, and with 3 µs to make each table.

## What it took

**The fine operator's tables are in double-double.** Its tolerance is 1e-15 to 1e-21 for an entry. In double, the noise in some hundred dropped coefficients adds up to more than that.
With precise values and a compensated transform, the dropped coefficients are the true ones. What is left is the rounding of the kept ones, which is in proportion to each, and is
charged on the largest moment (Lemma 33). In an evaluation that came to between 1/6 and 1/1,000 of the worst case of the near entries, before the
factors of the convolution were counted too, which makes it about five times as much. A table needs no sample.

**No table is shared,** so none needs a seal. Two regions each make their own, and the two operators are each other's witness as before. Every CPU must cut a table alike,
so the transforms round the same way in every family of kernels.

**The witness now sees the rough operator's error,** which is about 60 times nearer to its bound than before. With a nugget of 0.002 that cost a second attempt, until the forecast of the witness was raised.

**Moments are kept against powers.** At first they were against Chebyshev polynomials, and each task converted what it read. A task reads a cluster only 3.4 times, so that cost a third as much as the convolutions.
Pairs with nodes on one side now convert the other way, which is stable up to 44 degrees in all. An operator that can have few tables keeps Chebyshev moments.

**A large cluster keeps further away.** All clusters within it inherit its orders. With one separation for all, the passes took 1,790 multiply-adds for each site and vector, and with up to twice that for large clusters 1,160.

**Derivatives and nested fields got the bound by the branch cut** (Lemma 13). They had only the Gaussians' bound. The planned cost of the derivative by the range fell by 36%, and of that by the smoothness by 32%.

**Neighbours follow from the frames alone** (`farfield/src/tree/neighbours.rs`). A product's chain had a step for every part, and there was an export for every part and node. Now each lists a few dozen.
A package is freed after its last neighbour. A pair with a union can no longer be refused, so where no orders meet the tolerance it takes the error that it can get, and the check is told.

## What it costs

**The aim was a quarter of the time, and it is missed.** The fine operator takes a little over half, the rough one four fifths, and the sphere gains next to nothing. These are µs a site for one product,
before and now, with 49,152 sites and the medium model. They are the worse of two and of three runs on a quiet EPYC, which is about half as fast as the machine of the other figures.

| | 48 vectors, at 4e-7 | 1 vector, at 1e-12 | A derivative, both operators | Smoothness 1.5, at 1e-12 and 1e-15 |
|---|---|---|---|---|
| uniform | 22.2, 18.0 | 10.8, 6.3 | 16.7, 11.8 | 53.1, 37.6 |
| cities | 17.7, 19.0 | 8.3, 6.6 | 13.4, 11.4 | 38.9, 35.1 |
| roads | 12.4, 13.4 | 10.2, 4.9 | 10.7, 6.8 | 36.1, 23.4 |
| raster | 20.8, 16.7 | 10.0, 6.2 | 14.8, 11.1 | 50.5, 35.0 |
| the globe | 38.4, 37.2 | 27.9, 29.9 | 30.1, 32.3 | 130.6, 148.5 |
| part of the Pacific | 21.4, 23.2 | 13.5, 15.7 | 19.5, 20.4 | 58.5, 67.3 |
| a slab, 32,768 sites | 79.2, 46.9 | 39.4, 17.8 | 50.0, 27.7 | 181.2, 164.7 |

The first of the three runs was the slowest. In the other two, the rough product on roads took 9.3 and in cities 17.5. After these runs the price of a table was doubled, which took an eighth off the fine operator on a busy
machine, and on the sphere a pair now takes nodes where they are cheaper. That has not been timed on a quiet one.

These are multiply-adds for each site and vector, counted on 65,536 uniform sites with 64 vectors. The nodes took 9,200.

| Convolutions | Near entries | Moments and polynomials | Tables, for each site | Generated entries, for each site |
|---|---|---|---|---|
| 1,400 | 1,750 | 1,500 to 2,100 | 0.16 | 1,200 |

The dense products run at the pace of the matrix kernel. A convolution runs at half of it: a third of its time goes on fetching the moments, 13 kB for each site.
The planner's constants (`farfield/src/product/cost.rs`) come from these profiles.

**It moves more, and in a layer it keeps more.** These are rows for each site, at a tolerance of 4e-7:

| | Sent before, and now | Kept before, and now |
|---|---|---|
| 98,304 uniform sites on 16 nodes | 2.6, 4.0 | 2.7, 2.2 |
| 393,216 uniform sites on 21 | 1.6, 2.5 | 1.5, 2.2 |
| the same in cities | 1.8, 2.6 | 1.1, 2.3 |
| 49,152 sites on roads, on 8 | 1.9, 2.5 | 2.4, 1.9 |
| on the globe | 4.3, 5.2 | 2.7, 2.4 |
| in a layer | 5.1, 6.3 | 4.9, 12 |

A lone node now frees the packages as it makes the product, which is one row. No separation from 0.55 to 1.6 changed the rows sent by more than 5%. Three fifths of them are moments.

## Where nodes stay

| Pairs | Why |
|---|---|
| a small dense cluster against a wide sparse one | Only one side can be interpolated. |
| few vectors on the sphere | A table there has three variables: the difference of the longitudes, and both latitudes. At the fine tolerance that is 6,000 precise values at 8 ns, against 50,000 entries at 0.5 ns. |
| a derivative below a tolerance of 1e-11 | It has no values in double-double. |

## What failed

- *Leaving the compensated transform to the compiler.* It was not vectorized, and took 4.4 µs a site where the kernel takes 0.7.
- *Fetching the next pair's moments during a convolution.* No gain could be measured.
- *Planning with the proved bound twice for each candidate, and trying nodes beside every table.* It took 1.4 µs a site for each operator, and now takes 0.5.
- *No table where a cluster has more moments than 1.5 times its sites.* Layers and fine tolerances went back to plain entries, and the planner searched down to the leaves, for 7 µs a site.
  The limit now holds only below 128 sites.
- *Taking the pairs of one source together,* in place of those of one target. No gain could be measured.
- *Fewer terms than the proved bound suggests.* With the orders for 300 times the tolerance, the bound grew ninefold for 15% less work. Along one side, the sum of the dropped coefficients is nearly as large as that bound.

## Not built

The figures here are estimates.

- *Moments in a staircase.* They are kept and sent as whole boxes of orders, of which a table reads 78% in the plane and under half in a layer. That would take back a third of the new bytes, and most of a layer's new memory. This was [built later](far-field-moments.md).
- *Moments of lower degree.* Against Chebyshev polynomials, a third of them hardly count. A reader could take those as zero, which needs one more term in Lemma 33.
- *On the sphere, the mean latitude as the third variable.* It would need 4 nodes, where a latitude needs 11. Lemma 13 does not cover it.
- *A rougher operator for the probes, by a sharper Lemma 14(b).* Cutting by measured coefficients already brought the true error from 1/600 of its bound to 1/15. What is left is the inequality of Cauchy and Schwarz
  between `F` and `U'RU`. Random signs would gain 14 times, but a truncation cannot be made unbiased. And the witness now charges the true error, so it would be the limit: at a nugget of 0.002 it already is.
- *Weighing each box by its own part of `U`.* For a rough field with no nugget it would gain 2.4 times in the tolerance, which is 5% of the work. A smooth field needs the vanishing moments of `U` too.
- *Tolerances without a barrier.* They come from the size of `x` on all sites. A forecast in their place would need a margin of about ten, which is an eighth more work. And every product still waits for the moments of
  the top unions, and for the sill's sums. So only the packages, about a seventh of the work, could begin sooner.
