//! Predictions from a regression on nearby data, and bounds on their errors (Lemma 21).
//!
//! A target is a vector `c` on the data's sites, and the regression gives weights `w` that are near `Qc`, where
//! `Q = inv(Sigma)`. Then `c'Qc` is `2 w'c - w' Sigma w` plus the *excess* `(Qc - w)' Sigma (Qc - w)`, which the probes
//! measure. For a new site, `c` is its covariances. For a site that is left out, `c` is 1 there and 0 elsewhere.

use tile::dot;

use super::direction::Direction;
use super::{Checked, Defects, Member, ROUNDOFF};

/// The probes understate an excess by more than their margin with a chance below `exp(-CONFIDENCE)`, or 6e-16.
const CONFIDENCE: f64 = 35.0;

/// What is known of one target.
pub struct Regressed<'a> {
    /// `c'X - w'(Sigma X - [v 0])`: first for the data's vectors, then for the probes.
    pub gaps: &'a [f64],
    /// `2 w'c - w' Sigma w`.
    pub explained: f64,
    /// A bound on the error of that.
    pub rounding: f64,
    /// At least the root of `w' Sigma w`.
    pub deviation: f64,
    /// A bound on the Euclidean norm of the errors of `c` in `c'X`.
    pub slip: f64,
    /// At least the Euclidean norm of `w`.
    pub length: f64,
    /// At least its 1-norm.
    pub absolute: f64,
}

/// A prediction in the units of the scaled matrix. The variance is never below the true one.
#[derive(Clone, Copy)]
pub struct Estimate {
    /// The predicted value.
    pub mean: f64,
    /// The variance of its error.
    pub variance: f64,
    /// A bound on the numerical error of the mean.
    pub mean_error: f64,
    /// The same for the variance.
    pub variance_error: f64,
}

/// Turns regressions into estimates, for one checked factor.
pub struct Judge<'a> {
    checked: &'a Checked,
    /// The residual, and then the basis of the mean.
    directions: Vec<Bounded<'a>>,
    /// What the excess that the probes show is multiplied by, to bound it.
    pub margin: f64,
    /// What rounding can add to an entry of `Sigma X`, for any probe.
    noise: f64,
    /// Where sites have noise of their own, the rounding of its part of `w' Sigma x` is at most this times the roots of
    /// `w' Sigma w` and of `x' Sigma x` (Lemma 25).
    of_own_noise: f64,
}

/// A direction, with bounds on the error of its `z` and on the sizes of the terms of its `c'x`. Each vector has its own sum,
/// so nothing cancels in those.
struct Bounded<'a> {
    along: &'a Direction,
    slack: f64,
    absolute: f64,
}

#[derive(Clone, Copy)]
enum Target {
    New,
    /// With the [precision](Member::precision) that it has within its station, which is zero unless rows are merged.
    LeftOut {
        within: f64,
    },
}

/// `c'Qv` for a target and the residual `v`, with its error; and the variance that estimating the mean adds, the *doubt*.
struct Products {
    residual: f64,
    residual_error: f64,
    excess: f64,
    /// The least and the most.
    doubt: [f64; 2],
}

impl<'a> Judge<'a> {
    /// No probe's column of `X` has a 1-norm above `absolute`, and no entry of the matrix is above `diagonal`, but
    /// for sites with more than the usual noise.
    pub fn new(checked: &'a Checked, probes: usize, absolute: f64, diagonal: f64) -> Self {
        let defects = &checked.defects;
        let bounded =
            |along| Bounded { along, slack: defects.slack(along), absolute: diagonal * along.reach.solution };
        let directions = [&checked.residual].into_iter().chain(&checked.basis).map(bounded).collect();
        let of_own_noise =
            if defects.noise_error > 0.0 { defects.sum_error + defects.noise_error } else { 0.0 };
        Self {
            checked,
            directions,
            margin: margin(probes),
            noise: defects.sum_error * absolute * diagonal,
            of_own_noise,
        }
    }

    /// The part of the bound on the excess that the probes show. More predictors would lower it.
    pub fn reducible_excess(&self, gaps: &[f64]) -> f64 {
        self.measured_excess(gaps) / (1.0 - self.checked.defects.norm)
    }

    /// The excess that the probes show, times their margin.
    fn measured_excess(&self, gaps: &[f64]) -> f64 {
        let probes = &gaps[self.checked.residual.weights.len()..];
        self.margin * dot(probes, probes) / probes.len() as f64
    }

    /// Lemma 21 for a new site. `sill` is the field's variance there. `trend` holds the entries that the data's vectors
    /// would have there, if its value were 0.
    pub fn new_site(&self, site: &Regressed, trend: &[f64], sill: f64) -> Estimate {
        let Products { residual, residual_error, excess, doubt: [least, most] } =
            self.products(site, trend, Target::New);
        let rounding = site.rounding + 4.0 * ROUNDOFF * (sill + most);
        let unexplained = (sill - site.explained + rounding).max(0.0);
        Estimate {
            mean: residual,
            variance: unexplained + most,
            mean_error: residual_error,
            variance_error: (excess + 2.0 * rounding).min(unexplained) + (most - least),
        }
    }

    /// Lemma 21 for a site that is left out. The estimate's mean is the prediction less the site's own value, and its variance
    /// includes the nugget. `None` if the other sites may not determine the mean's coefficients.
    pub fn left_out(&self, site: &Regressed) -> Option<Estimate> {
        self.left_out_with(site, &vec![0.0; self.checked.residual.weights.len()], 0.0)
    }

    /// The same for one row of a `station`. Its unit vector is a share of the station's, plus a deviation, whose products
    /// with the inverse are known (Lemma 26).
    pub fn row_left_out(&self, station: &Regressed, row: &Member) -> Option<Estimate> {
        let (gaps, square) =
            (Vec::from_iter(station.gaps.iter().map(|gap| row.share * gap)), row.share * row.share);
        let explained = row.precision + square * station.explained;
        let site = Regressed {
            gaps: &gaps,
            explained,
            rounding: square * station.rounding + 2.0 * self.checked.defects.noise_error * explained,
            deviation: row.share * station.deviation,
            slip: row.share * station.slip,
            length: row.share * station.length,
            absolute: row.share * station.absolute,
        };
        self.left_out_with(&site, &Vec::from_iter(row.weighted.iter().map(|entry| -entry)), row.precision)
    }

    fn left_out_with(&self, site: &Regressed, trend: &[f64], within: f64) -> Option<Estimate> {
        let Products { residual, residual_error, excess, doubt: [least, most] } =
            self.products(site, trend, Target::LeftOut { within });
        let rounding = site.rounding + 4.0 * ROUNDOFF * site.explained;
        let precisions = [site.explained - rounding - most, site.explained + rounding + excess - least];
        let (variance, variance_error) =
            (precisions[0].recip(), precisions[0].recip() - precisions[1].recip());
        // The variance errs on the safe side, but a mean has none. So it takes a precision from within the range.
        let likely = site.explained - (least + most) / 2.0;
        (precisions[0] > 0.0).then_some(Estimate {
            mean: -residual / likely,
            variance,
            mean_error: residual_error * variance + residual.abs() * variance_error,
            variance_error,
        })
    }

    /// How far each of the basis's terms is from its own kriging. Their squares add up to the doubt about the mean.
    pub fn doubts(&self, gaps: &[f64], trend: &[f64]) -> impl Iterator<Item = f64> {
        self.checked.basis.iter().map(move |along| dot(&along.weights, gaps) - dot(&along.weights, trend))
    }

    fn products(&self, site: &Regressed, trend: &[f64], target: Target) -> Products {
        // The `c'x` of a site that is left out is an entry of `x`, and no sum.
        let (is_summed, within) = match target {
            Target::New => (1.0, 0.0),
            Target::LeftOut { within } => (0.0, within.sqrt()),
        };
        let (Checked { basis_error, coefficient_error, .. }, defects) = (self.checked, &self.checked.defects);
        let (root_excess, shrink) = (self.root_excess(site), (1.0 - defects.norm).sqrt());
        let whitened = site.deviation / shrink;
        let error = |&Bounded { along, slack, absolute }: &Bounded| {
            let terms = itertools::izip!(&along.weights, trend, site.gaps);
            let size: f64 = terms.map(|(weight, term, gap)| weight.abs() * (term.abs() + gap.abs())).sum();
            root_excess * (along.residual + slack) / shrink
                + whitened * slack
                + site.slip * along.solution
                + defects.sum_error * (is_summed + site.absolute) * absolute
                + self.of_own_noise * site.deviation * defects.energy(along)
                + within * defects.within.as_ref().map_or(0.0, |it| it.deviation_error(along))
                + within * defects.noise_error * defects.energy(along)
                + (trend.len() + 8) as f64 * ROUNDOFF * size
        };
        let norm = |squares: f64| squares.sqrt();
        let doubt = norm(self.doubts(site.gaps, trend).map(|gap| gap * gap).sum());
        let doubt_error = norm(self.directions[1..].iter().map(|along| error(along).powi(2)).sum());
        let weights = &self.checked.residual.weights;
        Products {
            residual: dot(weights, site.gaps) - dot(weights, trend),
            residual_error: error(&self.directions[0]) + (doubt + doubt_error) * coefficient_error,
            excess: root_excess * root_excess,
            doubt: [
                (doubt - doubt_error).max(0.0).powi(2) / (1.0 + basis_error),
                (doubt + doubt_error).powi(2) / (1.0 - basis_error),
            ],
        }
    }

    /// A bound on the square root of the excess (Lemma 21). A probe's gap is `g'U'(c - Sigma w + d)`, where `d` is the
    /// errors of the two products.
    fn root_excess(&self, site: &Regressed) -> f64 {
        let Defects { norm, unseen, entry_error, far_field, padded, .. } = &self.checked.defects;
        // This bounds `|U'd|` if no entry of `d` is above 1, and so too if its length is not.
        let gain = unseen.whitened / entry_error;
        let (factor, interpolated, rounded) = far_field
            .as_ref()
            .map_or((gain, 0.0, 0.0), |far| (gain.min(far.factor), far.rough_norm, far.rough_entry));
        let errors = factor * (site.slip + interpolated * site.length)
            + gain * (entry_error + rounded) * site.absolute;
        // A probe's `x' Sigma x` is at most `1.5 |g|^2`, and `|g|^2` exceeds `2 N + 105` with a chance below `exp(-35)`.
        let of_own_noise = self.of_own_noise * site.deviation * (3.0 * padded + 160.0).sqrt();
        let measured = self.measured_excess(site.gaps).sqrt()
            + self.margin.sqrt() * (self.noise * site.absolute + of_own_noise);
        (measured + errors) / (1.0 - norm).sqrt()
    }
}

/// By Chernoff's bound, the mean of `k` squared normals is below `r` with a chance of `exp(-k (r - 1 - ln r) / 2)` at most.
fn margin(probes: usize) -> f64 {
    let exponent = 2.0 * CONFIDENCE / probes as f64;
    // This rises to the root from below, so stopping early only widens the margin.
    (0..40).fold(0.0, |r, _| f64::exp(r - 1.0 - exponent)).recip()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Probes;

    #[test]
    fn the_margin_has_the_stated_confidence() {
        for Probes { count, .. } in Probes::ALL {
            let r = margin(count).recip();
            assert!((count as f64 * (r - 1.0 - r.ln()) / 2.0 - CONFIDENCE).abs() < 1e-9);
        }
    }
}
