# Second differences give wrong standard errors

> A Hessian over steps of 1e-4 mixed Fisher's information with noise. Its last corners now get the observed curvature.

Known as K15 from [a review](../runs/review-of-own-optimizers.md), as errors of up to 30%. They were far larger. The table has the range of the four standard errors over the cluster's observed ones, on logarithms, in single runs.

| Sites | As `nlm`, at 5f7bdd7f | Now | As statsmodels, at 5f7bdd7f | Now |
|---|---|---|---|---|
| 400 | 0.28 to 0.78 | 0.997 to 0.998 | 0.27 to 0.77 | 1.001 to 1.002 |
| 1,200 | 0.49 to 0.68 | 0.999 to 1.001 | 0.75 to 1.08 | 1.000 to 1.001 |
| 8,000 | 0.08, or NaN | 0.998 to 1.001 | NaN | 1.000 to 1.001 |
| 30,000 | not run | 0.998 to 1.001 | not run | 1.001 to 1.002 |

**Cause.** Part of a stencil was smoothed by Fisher's information, and part was out of reach. Along the ridge of variance and range, a Hessian is the small difference of large entries, so any such mixture ruins it.

| Option | Why not, or why |
|---|---|
| Smooth the whole stencil by the observed information | Its first points cannot be told from first differences, so every optimizer would pay. Not built |
| A gradient at every point | The noise of its trace is as large as its change over such a step. Not built |
| All double for these points | It is the dense cost, and so only for a few thousand sites. Not built |
| **Make the last corner from the other three** | Their errors then cancel, whatever they are. Only a point that completes a second difference pays |

**Fix.** `node/src/neighbours/second.rs` finds the corners. The first such point finds its gradient, and if that shows it to be at the peak, takes central differences along axes that the information makes independent (`likelihood/src/policy/curvature.rs`).
The move is added to the bound as any other is, so nothing new is trusted.

Two first guesses failed. Steps of a tenth of a standard error, with the smoothness in its own units, left errors of 15% at 400 sites, where the ridge is long and bent. They are now a fiftieth where the bound allows, on logarithms.
And a corner that could use only a quarter of the promise stayed unmoved at 1,200 sites, which gave NaN. It inherits the moves of two others, so it may now fill the bound.

**Cost.** One point of a Hessian takes 21 more attempts for four parameters, and 111 for ten. Central first differences from a pool can look like such a row, and then pay that near the peak.
The points of a grid with steps under 1.4e-3 near the peak wait for each other.

## Other coordinates

The independent testing of the clients searched on the sill and the nugget's share, or on the practical range. `nlm` then gave 0.26 to 1.6 times the true standard errors, or NaN, in 8 runs of 18.
One step there moves two parameters, and only rectangles along single ones were found. A row may now have any direction, and a parallelogram counts if one side is the step of the latest row. Both forms now give 1.00.
To take any parallelogram lost, by reasoning: the central differences at two near iterates of `optim` make them, and so does a simplex in two parameters, and each would pay for a curvature.
It costs some microseconds for each of the 64 recent points. A line search that doubles a small step at the peak now pays for a curvature in any direction, and not only along one parameter.

## Shorter steps

That testing also suspected steps under 1e-5, where the manual promised Fisher's information. An even step of 1e-6 is 1e-5 of a nugget of 0.1, so one stencil had both kinds of curvature: its standard errors were 1.5 to 2.5 times those of double precision.
Sides may now be as short as 1e-7, below which the rounding of the log-likelihood swamps a second difference even in double precision. The cost is that central first differences of 6e-6 can look like a row, if their centre is sent between their ends. They then pay for a curvature at the peak.

**What stays.** Away from the peak, over steps under 1e-7, or without a gradient, second differences are still Fisher's or noise.

**Tests.** `fits/second_differences_give_wrong_standard_errors`, `fits/second_differences_in_other_coordinates_give_wrong_standard_errors`, `fits/short_second_differences_mix_two_curvatures`, and those in `second.rs`.
