# R's own tests and intervals of the covariance were wrong

**How it showed.** `anova` of an isotropic and an anisotropic fit rejected 4 of 8 isotropic surveys, after `test = c(ratio = 1)` had been [mended](chance-anisotropy.md). It also gave a p-value where a fit had not converged.
`confint` gave Wald's intervals in the logarithm. In about 25 datasets of each of 16 designs of about 100 sites, those missed the range in up to 44%, the nugget in up to 78% and the angle in up to 40%.
Found by the [checks on other designs](../runs/fits-checked.md).

**Cause.** R had its own copy of the null distributions, and two fits do not show a peak of chance. The likelihood is far from quadratic in these parameters.

**Fix.** For a hypothesis on the covariance alone, `anova` has the cluster run the larger fit again with that test, and takes the larger p-value. It spares that if its own is above 0.5 or below 1e-50.
A ratio or an angle that is tested together with the mean gets the bound for peaks of chance. `confint` gives the cluster's profile intervals.

**Tests.** The last five of R's `test-inference.R`. The comparison with nlme's Wald interval now takes ours from `vcov`.

Cost: speed. Both now need a cluster, and run a fit again from its estimates. That fit is deleted afterwards.
