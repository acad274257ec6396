# Draws had seams between groups of new sites

**How it showed.** Two new sites 1e-8 of a range apart differed by up to 1% of a standard error. Along a fine transect through noisy data, the
variance of one step was up to 127 times too large, and between close pairs up to 386 times. Nothing warned. Who found it was not recorded.

**Cause.** A draw is the mean plus `f - w'y`. Each group of new sites has its own regression `w`, whose error is within 1% of a variance. But that error jumps at a group's border,
and the difference of two close sites can be far smaller than it.

**Fix** (`queries/map/ties.rs`). The new sites are taken from coarse to fine. A group kriges each site's error from those at up to twelve close earlier sites, whichever groups they are in, and gives
only what is left. Both use that group's own regression, so its error all but cancels. The node with the verdict then adds the earlier sites' final errors back, in order. Within one group this changes nothing.
A site is close if the difference has less than half the variance. So an untied pair's variance is off by at most 8%, if both sites are at the limit of 1%.

Not built: an exact `w` needs a solve with the factor for every draw. Blending overlapping groups needs a width that is not known beforehand, and on a fine grid makes every group overlap all the others.

**Test.** `tests/bugs/numbers/draws_differ_at_sites_that_all_but_coincide.py`, and `test_close_sites_differ_as_they_should_across_the_borders_of_groups` in `tests/test_draws.py`. Five models on 5,000 sites, with
transects, fine grids, pairs and clusters of 6,000 to 12,000 new sites, gave neighbours' differences within the noise of 1,000 draws.

Cost: with draws, each group factors its predictors once more and solves for the sites that it is tied to. Each new site's row takes 200 bytes more, and 8 for each term of the mean. A seed gives
slightly other draws than before, and with a mean its doubt is drawn anew.
