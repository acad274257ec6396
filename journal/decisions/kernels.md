# Kernels

> The products, alone and in an evaluation. It concerns the whole tile factor.

Rates are Gflop/s on one core, for tiles of 256, from `cargo run --release -p cholla-tile --example rates`. The machine
was a 32-vCPU Xeon VM with AVX-512 and AMX, busy with other work: a rate halves at times, probably when the core's other
thread is in use. Figures are median calls, gathered from several runs. *Cold* operands come from a pool of 1 GiB.

[real-mix.md](real-mix.md) has the later work, on whole evaluations.

## Why not a BLAS

A BLAS repacks both operands on every call. Here a finished tile is read hundreds of times, often only a strip or two of
it, and often in a format that no BLAS multiplies. So a tile is stored once, in panels of 16 rows, and that layout serves
as either operand and as the wire format. One micro-kernel (two vectors by eight columns; by six or five with AVX2) is written
against a small trait and does the updates, the products, and nearly all of the solves and the factor.

| | Hot | Cold | Cold, one strip | AVX2, hot | Portable, hot | OpenBLAS, hot |
|---|---|---|---|---|---|---|
| update, double | 86 | 76 | 62 | 48 | 15 | 62 |
| update, single | 164 | 151 | 107 | 98 | 17 | 135 |
| update, binary16 | 155 | 146 | 116 | 96 | 16 | |
| update, bfloat16 (AMX) | 1,214 | 496 | 342 | 96 | 16 | |
| 64 rows by a bfloat16 tile, in double | 83 | 82 | | 52 | 15 | |
| triangular solve | 83 | | | 48 | 15 | 25 |
| Cholesky | 59 | | | 42 | 13 | 28 |

OpenBLAS is 0.3.30 (SkylakeX kernels), called through `scipy.linalg.blas` on one thread; its `dgemm` reached 70 at order
2,048. In the worst run, at a load average of 20, our cold double update fell to 49. Casts take 10 us (to single), 20
(bfloat16) and 31 (binary16); norms 9, the checksum 12. The solve that comes before them takes 200.

**Not measured here: any AMD CPU** (Zen 3 is below). The `vdpbf16ps` kernel is tested here for correctness, and its loop has no spills. On
this Xeon it runs at 103, slower than widening to single, so it is chosen only on AMD.

## Bits that do not depend on timing

How many terms arrive in one call depends on the network, so it must not affect the result. A term is cut every 128
columns from its own start; each piece is summed from zero in registers and then subtracted from the double tile, in
order. Short pieces share one visit to a block of the tile, which changes no rounding. Pieces of one strip cost 8%
(double) to 13% (single) more than long ones. Terms on a bfloat16 unit go to a second tile, of singles: they are tiny,
and AMX cannot add to doubles.

## What was tried

- **Prefetch.** The inner loop asks for one line of a later operand every four steps. Without it the cold rates were
  62 (double) and 117 (single); with it, 76 and 156. Half the pace, or the hints T0 and T2, made no difference.
  Prefetching into the first level as well gained nothing for B, and cost 8% hot for A.
- **Depth of a batch**, cold double and single: 64 columns 75 and 145, **128** 76 and 156, 256 71 and 155.
- **Binary16 with the bfloat16 terms**, in the tile of singles, was the first design. The precision rule alternates
  formats every few strips, so each change cut an AMX batch short and lost the prefetch. Binary16 now goes with the
  singles, and prefetch crosses formats. Long lists of binary16 alone lost 4-14%, but the mixed case went from 105 to 126.
- **Cold AMX is bound by memory**, at 4-6 GB/s of operands where a plain read gets 12.8. We expected prefetch to hide
  that. It did not: with batches of 8 strips, all of the lines, a quarter and none gave 827, 721 and 745, and runs of one
  variant spread from 435 to 827. Batches of 8 strips beat 16 on cold one-strip terms (463 to 360) and lose hot (1,214 to 1,352).
- **Inverting the diagonal squares** for the solve was not tried: substitution is backward stable, and is within 3% of
  the product's rate already.

## The double product on Zen 3

**Problem.** On 16 cores of a Zen 3 VM, `rates --threads 16` gave 441 to 626 Gflop/s, and OpenBLAS up to 709.

I took that for a slow kernel. Much of it is the host: with 16 threads some run at half speed, probably two to a core. A loop of nothing but
multiply-adds gave 51 alone and a mean of 41 to 46 with 16. NumPy's `dgemm` of order 2,048, in 16 processes, gave 22 to 43 each, with means of 36 to 40.

So variants were timed in turn, 15 ms at a time, in a C++ copy of the kernel. Mean Gflop/s a thread for a tile of 256, in each of three runs:

| Columns of a square | One thread | 16 threads | 16, with B in slices of 64 columns |
|---|---|---|---|
| 6, 6, 4; upper rows, then lower (as it was) | 43.1, 43.0, 41.0 | 30.9, 31.0, 34.7 | 34.7, 35.6, 37.7 |
| **6, 5, 5; all rows for each** | 44.7, 43.4, 42.3 | 32.6, 32.6, 36.5 | **33.9, 36.2, 38.8** |
| the same, prefetching the next panel of B into the first level | 45.6, 45.5, 43.0 | 34.4, 34.4, 38.2 | 33.9, 36.0, 39.0 |

Eight sums only just cover the latency of two multiply-add units, so four columns stall at any delay. And a batch of B is 256 KiB, half of Zen 3's
second-level cache, which the result streams through as well. Slices cure that, and the prefetch then adds nothing, so it was left out. No sum changed its order.
Blocks of 16 rows by 3 columns were no better than 6, 5, 5, and 8% worse on runs of 16 squares. Huge pages helped without slices, and little with them.

`rates`, alternating in one VM: one thread went from 41.9, 42.4, 43.5 to 43.0, 44.1, 44.7. Sixteen went from 539, 639, 523, 578, 531, 593
to 583, 623, 564, 549, 588, 640: 4% in the mean, and within the noise. OpenBLAS gave 701 and 660 in other VMs, so a gap of perhaps a tenth remains.

## Memory

A tile is a power of two plus a 64-byte header. From mimalloc, tiles of 32 to 512 KiB took 1.25 to 1.34 times their size
in resident memory, which admission knew nothing of. Dropping the header did not help (the same at exact powers of two);
version 2 of mimalloc is exact there, but took up to 2.07 with the header. So tiles are cut from slabs: with 8 MiB slabs,
1.00 to 1.11 from 64 KiB up; with 4 MiB, up to 1.16. A whole evaluation of the medium case at 30,000 sites went from 6.6
to 5.3 resident bytes for each entry of the triangle. It may have cost a little time: side by side, 19 runs gave a lower
CPU time to the old way 13 times, and `perf` counted about 1% more samples in the update with slabs.

Memory that mimalloc hands back to the system between evaluations must be zeroed again. Over six such evaluations the
system's page clearing took 12.4% of all samples, and 6.7% with `MIMALLOC_PURGE_DELAY=60000`: 153 CPU seconds against 135,
for 7% more resident memory.

## Not yet tried

- The portable single-precision kernel is barely faster than the double one; we have not looked into why.
- Nothing has been built or run on a CPU other than x86-64.
