# Rows with a noise of 1e100 lost their predictions in leave-one-out

**Found by** the independent testing of the core.

**How it showed.** With a third of 1,200 rows set aside by a noise of 1e100, leave-one-out took 202 attempts, and 200 rows had no prediction. On 10,000 rows it stalled. With 1e90 all was well.

**Cause.** A triangular solve drops numbers below 5e-91, and such a row's weights in its own regression are about 1e-100. With weights of zero, no refinement could satisfy the probes, and the row was given up to a hold-out.

**Fix** (`queries/src/map/regression.rs`). The unit vector of a very noisy row is multiplied by a power of two near its standard deviation, and the weights are divided by it again. Other rows keep their bits, and it costs nothing.

**Left.** Under the multiscale method such a row's own mean is right only to about 1e-29 of its standard error, as its bound says. So it means nothing beyond a noise of about 1e50. The other rows and the scores are not touched.

**Test.** `numbers/rows_set_aside_by_1e100_lose_their_predictions_and_stall_a_validation`.
