# Less memory a site

> Weights in fixed point, and what else it took to fit 800,000 sites in 4 GiB.

**The problem.** A fit of 800,000 sites was to fit in 4 GiB, with its standard errors. With no limit, a node of four threads reached 6.3 GB.

I put a sampling allocator under the program, which noted the stack of one allocation in each 256 KiB and listed the live ones every second or two. It is not kept.
The data is `cholla simulate --case medium --sites 800000 --seed 1`, whose first point has 64 vectors. Each figure is one run on a busy machine.

| MB at 3b9f3e80 | | When |
|---|---|---|
| the patches: the factor's weights, and the probes | 1,822 | to the end |
| the patches' products with the probes | 1,081 | until the spans have added them up; in a gang, to the end |
| near pairs | 982 | while the upper levels are regressed |
| the far field's packages | 842, and then 512 for the derivatives | during each product; in a gang, to the end |
| the residuals | 575 | to the end, for a second pass |
| the cells' moments | 461 | between evaluations too |
| the vectors | 444 | to the end |
| the rotations and the kriging weights | 247 | between evaluations too |

At most 4,672 MB were live at once.

## What was changed

| Change | What it gains by itself |
|---|---|
| Weights in fixed point, and the probes drawn again by each reader | The patches take 729 MB. By a count, 400 of the gain is the probes'. The peak is 3,586 live and 4,798 resident |
| A gang frees what only its own node reads | On four nodes of 156,000 sites, 200 MB of a node's 217 of products by patch go before the far field begins. Its packages go too |
| A freed tile no longer counts against its attempt | No byte. Without it every point of the fit was stopped, for tiles that had gone |
| The allocator returns pieces of 64 KiB, and not only whole huge pages | Without it three points of four were stopped at the ceiling, with at most 3.5 GB live. With it 3.7 GB were live under that ceiling |
| A lone node is priced by the fuller of its two phases, and a cluster of one sets aside at most 128 MiB for received tiles | No byte. The fit is admitted |

With `--memory 4GiB` and eight threads the fit now converges in its usual two evaluations, with no retry, at 4,027 MiB. **There is little to spare.**
With ce8ef354 and four threads, `medium` and `cities --seed 2` converged without a retry. `strong --seed 2` converged with its standard errors, but three of its seven points were stopped for memory. 
**With 32 threads, confined to four cores, every point of `medium` was stopped,** and the fit was refused as `too_large`. Without huge pages, five of its first eight were. I did not profile that.

### Fixed point

An error in a weight adds twice its square, times its variable's variance, to `|F|^2`. So each variable has a step that it can bear, and most weights are small against 2^15 such steps.
The sixteen weights of a panel on one variable share a power of two, and take one to six bytes each. They are rounded before the trace is taken, so the factor *is* the rounded one, and the bound needs no new term.
This replaced the choice between one single and two.

On seven layouts of 40,000 sites, `bench/paths.py --seed 84621 --points 4` gave the same number of attempts, and 10 to 18% less resident in all but `stations`. The speed was 0.99 of the old one in the mean, and from 0.85 to 1.07 by layout.
The worst, a raster, gave 0.70 in a second run and 0.98 with both programs on one core. So **it costs about 2%,** for unpacking and for the second draw.

## What was not built

- **Probes in batches.** Each batch would make the far field's tables and near entries again, and those are most of the product's time.
- **No product by patch at all,** with each span reading the patches that reach it. That spares 1.1 GB in a phase that is no fuller than the product's, and by a count unpacks and draws each block 2.6 times.
- **Freed tiles made again on demand.** It would spare the exports and the bands too, but the engine would have to reopen a finished chain. Letting only the heirs keep such tiles took one line there.
- **No huge pages.** That fitted too, but every node would pay for it in page faults.

*Wrong guess:* that the first failures under 4 GiB were the allocator's. Two runs with other settings failed alike before I saw that `Allowance` had never given back a freed tile.

## What is left

- Three quarters of the moments are those of level 1, at 27 kB a cell.
- The residuals and the derivatives' packages are there together, though few points take a second pass.
- A gang is still priced as if it kept its products by patch and its packages. Its near pairs are the larger term.
