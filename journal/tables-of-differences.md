# Tables of differences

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
charged on the largest moment (Lemma 33). In an evaluation that came to between 1/6 and 1/1,000 of the worst case of the near entries. A table needs no sample.

**No table is shared,** so none needs a seal. Two regions each make their own, and the two operators are each other's witness as before. Every CPU must cut a table alike,
so the transforms round the same way in every family of kernels.

**The witness now sees the rough operator's error,** which is about 60 times nearer to its bound than before. With a nugget of 0.002 that cost a second attempt, until the forecast of the witness was raised.

**Moments are kept against powers.** At first they were against Chebyshev polynomials, and each task converted what it read. A task reads a cluster only 3.4 times, so that cost a third as much as the convolutions.
Pairs with nodes on one side now convert the other way, which is stable up to 44 degrees in all. An operator that can have few tables keeps Chebyshev moments.

**A large cluster keeps further away.** All clusters within it inherit its orders. With one separation for all, the passes took 1,790 multiply-adds for each site and vector, and with up to twice that for large clusters 1,160.

**Derivatives and nested fields got the bound by the branch cut** (Lemma 13). They had only the Gaussians' bound. The planned cost of the derivative by the range fell by 36%, and of that by the smoothness by 32%.

**Neighbours follow from the frames alone** (`farfield/src/tree/neighbours.rs`). A product's chain had a step for every part, and there was an export for every part and node. Now each lists a few dozen.
A package is freed after its last neighbour. A pair with a union can no longer be refused, so where no orders meet the tolerance it takes the error that it can get, and the check is told.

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
- *Fewer terms than the proved bound suggests.* With the orders for 300 times the tolerance, the bound grew ninefold for 15% less work. Along one side, the sum of the dropped coefficients is nearly as large as that bound.
