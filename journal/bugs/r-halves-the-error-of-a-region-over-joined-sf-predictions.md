# R halves the error of a region over joined sf predictions

**Found** by the independent testing of the fixes to labels and regions.

**How it showed.** Predictions at `sf` points were made in four parts and joined by `rbind()`. With `scale = "value"`, `cholla_regions()` gave a standard error of 0.031 for 0.058.

**Cause.** The parts' draws are independent. `sf` has its own `rbind`, which drops the marks that tell of that in a data frame.

**Fix** (`clients/r/R/signatures.R`). The last byte of each of a row's first eight draws holds four bits of its evaluation's signature, and then 0001. A region with two signatures is refused.
`rbind()` also keeps its table of first draws. The options that lost were reasoned out, and not built:

| Option | Why not |
|---|---|
| A class for `sf` predictions | `st_sf()` puts `sf` first again after any cut, and it does nothing for terra's points and tiles |
| A column that names the evaluation | `prediction[-(1:4)]` would take it for a draw, and choosing columns loses it |
| A list of this session's predictions | It grows, and lacks those of workers, which is where parts come from |

**Two faults of the first version** were found by the independent testing of the clients. It had dropped that table, so parts that were put in other units before `rbind()`, or saved by an earlier version, got half their error.
And its bytes were four bits and their complement, which are the multiples of 15. A shift turns one into another, so a single prediction to which 1 had been added was refused.

**A third** was found by that testing too. After `terra::aggregate()` by 2 or 4, one prediction was refused as several: a mean of signed draws often ends in 0001 again, with other high bits.
Four bits of each draw's second byte now depend on its third and fourth, so a computed number passes only by chance. To count a signature only if many rows share it lost: each of some joined single points has its own.

**Left.** Arithmetic on the draws, a CSV file or single precision wipes the signature. Such rows are refused only if the package's own `rbind()` has seen them joined. With under eight draws a signature is shorter: with one, a sixteenth of all pairs of parts share theirs.

**Cost.** Eight draws move by under 1e-12 of their size.

**Tests.** `tests/bugs/clients/r_halves_the_error_of_a_region_over_joined_sf_predictions.py`, `r_refuses_regions_of_one_prediction_on_a_coarser_raster.py`, `r_misjudges_regions_of_draws_that_were_computed_with.py` and `r_misjudges_regions_over_predictions_that_other_packages_have_joined.py`.
