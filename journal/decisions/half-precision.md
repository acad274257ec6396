# Half precision

> Rounding once. It concerns the whole tile factor.

A 16-bit copy must be the correctly rounded value of the tile it came from: one rounding, to nearest, ties to even.

## The trap

CPUs convert double to single and single to binary16. Doing both rounds twice: 1 + 2^-11 + 2^-30 is above a binary16
midpoint, but its single is the midpoint itself, which then goes down to even. The design study found that the `half`
crate (2.7.1) gets this number wrong.

## The choice

| Option | For | Against |
|---|---|---|
| Round to odd into single, then convert in hardware | right in the study, at 16-41 GB/s | needs its own code for each instruction set |
| **Round the double itself** | one function of plain arithmetic, the same bits on every CPU | relies on the compiler to vectorize |

Only the second was built. For binary16, adding 2^42 times the number's binade makes the double's own addition do the
rounding, subnormals included. For bfloat16 it is an integer addition and a mask. A 256 x 256 tile takes 31 us to binary16
(17 GB/s, with the pass that finds its scale) and 20 us to bfloat16 with AVX-512; 66 and 27 with AVX2; 145 and 50 on the
portable path (`rates --only pass`, Xeon VM). That is a fifth of the tile's triangular solve at most, so we stopped there.

## Range

- **Binary16** has a power-of-two scale for each tile, which puts the largest entry in [2^14, 2^15). Scaling is exact.
- **bfloat16 and single** need no scale. Magnitudes below 2^-60 become zero, so no product is subnormal: the study saw
  those slow a kernel 200 times. The binary16 scale stops at 2^-36 for the same reason. Doubles are cut at 2^-300, also
  inside the solves, where far entries keep decaying. Flushing is done in software, and leaves the CPU's modes alone.
- Products of 16-bit numbers are exact in single, and are summed in single.

## The proof

Rounding is monotone, so it is enough to test every value, every midpoint and the two doubles beside each midpoint, with
both signs, and overflow. That is 253,964 cases for binary16, subnormals included, and 261,132 for bfloat16, where those
below the floor must give zero. The expected values are built from the definition of each format. They run one at a time,
and through the vector loops of every kernel family that the CPU has (`crates/tile/src/tests/rounding.rs`).

To see that the tests can fail, we put a rounding to single in front of both casts. All four of them failed; the fifteen
other tests of the crate did not notice.

## No second rounding

Only an `Original` can be narrowed. A `Cast` has no such method and is not accepted in its place, which two
`compile_fail` examples show. The wire header says which of the two was sent, so a relayed copy cannot come back as an
original. `Cast::to_dense` does give the values back as a new work tile: the types stop a mistake, not a determined caller.
