# Two pollutants

> Two pollutants, as stations of the filter.

## The problem

A pollutant with 100 monitors was mapped with the help of one with 1,000, by kriging the second and taking that as a covariate. The 95% intervals covered 49%, since the covariate's own error counted for nothing. Cokriging by gstat covered 97%.

## Options

| Option | Verdict |
|---|---|
| **a pollutant is a station of the filter,** and every term is multiplied by one 2 × 2 matrix | any gaps, with times, effects, maps, draws and validation. Chosen |
| the pollutants as two times of a large panel | any number of sites, but at most a third unmeasured. The usual case has nine tenths of one missing |
| a correlation for each term | three more parameters in a network, for data that seldom show them |
| two fields with their own ranges | needs a new wavelet basis beyond the filter's reach |

All were decided by argument.

**The pollutant is the column `nugget_by`.** Each has a nugget anyway, so requests, saved fits and folds needed no new field. The clients stack the two columns, and give each pollutant its own terms in the mean.

**Units.** The bounds charge every entry with the error of the largest, which would refuse two pollutants whose units are far apart. We meant to divide the second one's rows by its scale, in a dozen places.
But a division by a power of two changes no digit of anything that the filter computes. So only the sums that go to the check are scaled.

On the same kind of data, the fit takes 2.4 s. At 300 new sites the RMSE falls from 0.75, for the first pollutant alone, to 0.51, and the intervals cover 94%.

## What failed

The node dropped the new sites' column of pollutants as unused. Since a site without one is of the first pollutant, every map was of that one, without an error. Dense algebra showed it.

**Units that were 1e9 apart were refused.** The mean's orthonormal basis spanned both pollutants, so under the model its Gram matrix had a condition number of 1e18. A constant for each would have needed all three clients to change, and likewise for each covariate.
The design could already make terms vanish on the sound rows, where others are flagged by a huge known noise. So each kind of row now has its values' variance for a noise there.

**A panel of 800,000 rows was refused,** with a bound of 8e-9. Lemma 53's bound for a lasting field had been switched off for two pollutants. It now holds for them too, with a factor of `4/(1 − |ρ|)`. We have not run that panel again.

## What is open

- More than two pollutants need a parametrization of their correlations that stays positive definite.
- Logarithms have one shift for both.
- Known noise is refused, since the check weighs it against the first pollutant's variance.
