# Draws of a very smooth field in a volume could have a spread that was 1% off

**How it showed.** Found by a developer's measurements. On 20,000 sites in a cube, a draw's standard deviation was off by 1.2% at a smoothness of 4.5, and by 27% at a smoothness of 10 with a nugget of 1e-8.
A map warned of that, but said only "a percent or more". `cholla simulate` uses the same simulator, and did not warn.

**Cause.** Most blocks of sites were drawn given at most 768 neighbours. In three dimensions those do not screen off so smooth a field. A first fix allowed 3,072, which left up to 1.2%.

What is left follows how *unsettled* the worst block is, which is the share of a variance that the further half of its neighbours explained:

| Sites in a cube, with 3,072 neighbours | Smoothness | Nugget | Unsettled | Worst standard error, off by |
|---|---|---|---|---|
| 20,000 | 4.5 | 1e-6 | 0.10 | 0.36% |
| 7,000 | 10 | 1e-3 | 0.15 | 0.03% |
| 9,000 | 10 | 1e-6 | 0.25 | 0.51% |
| 13,000 | 10 | 1e-8 | 0.36 | 0.83% |
| 20,000 | 10 | 1e-8 | 0.50 | 1.19% |

**Fix.** A block above 0.25 is made again with 6,144 neighbours. No fixed limit is enough for every number of sites, so if it is still above, nothing is drawn: a map is refused as `inaccurate`, and `cholla simulate` ends with an error.
The warning is gone. The limit rests on those measurements, and is not proved.

**Test.** `so_has_one_with_more_sites_and_next_to_no_noise` in `crates/covariance/src/simulate/tests.rs`, which was expected to fail, and the test before it. `a_block_that_no_neighbours_settle_is_not_drawn` has the refusal.

Cost: such fields take several times as long to draw, and up to 350 MB [more memory](draws-outgrow-a-node.md) for a while. The smoothest, at very many sites, get no draws. Other fields keep their draws.
