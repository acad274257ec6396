//! How close a variance is meant to be, and the warning about those that may not be.

/// A variance is meant to be too large by at most this share of the exact one.
pub(super) const TOLERANCE: f64 = 0.01;
/// For that purpose no variance is less than this share of the field's.
pub(super) const LEAST_VARIANCE: f64 = 1e-7;

/// By how much a `variance` may be off, in a field with the variance `sill`.
pub(crate) fn allowed_error(variance: f64, sill: f64) -> f64 {
    TOLERANCE * variance.max(LEAST_VARIANCE * sill)
}

/// The warning about `count` of the `rows` that were left out, whose variances are given as infinite. Unless the exact ones
/// `are_finite`, they cannot be told from those that are truly infinite.
pub(crate) fn unresolved(count: usize, rows: usize, are_finite: bool) -> Option<String> {
    let doubt = if are_finite { "" } else { ", unless such a row alone determines it" };
    (count > 0).then(|| {
        format!(
            "{count} of {rows} rows have no prediction, and an infinite variance in place of a very large one: what the \
             other rows say of a coefficient is lost in rounding beside them{doubt}. Drop such a row from the data and \
             predict at its site, or use fewer covariates"
        )
    })
}

/// Counts the variances whose bounds are beyond the tolerance.
pub struct Loose {
    least: f64,
    sites: usize,
    loose: usize,
    /// The largest bound, as a share of the least that the exact variance can be.
    worst: f64,
    /// The largest bound of a loose variance, in the data's units.
    largest: f64,
}

impl Loose {
    /// For a field with this variance.
    pub fn new(sill: f64) -> Self {
        Self { least: LEAST_VARIANCE * sill, sites: 0, loose: 0, worst: 0.0, largest: 0.0 }
    }

    /// A variance that is too large by at most its `bound`.
    pub fn add(&mut self, variance: f64, bound: f64) {
        let share = bound / (variance - bound).max(self.least);
        self.sites += 1;
        if share > TOLERANCE {
            self.loose += 1;
            (self.worst, self.largest) = (self.worst.max(share), self.largest.max(bound));
        }
    }

    /// The sites `are_new`, or else they were left out.
    pub fn warning(&self, are_new: bool) -> Option<String> {
        let Self { sites, loose, worst, largest, .. } = self;
        let advice = match are_new {
            true => {
                "For closer variances predict at up to 4,096 sites, without draws, with the precision `double`; or at \
                 fewer sites at a time, so that each gets more work. Neither helps with a variance that is next to zero"
            }
            false => "No setting lowers them, so take those sites' intervals as too wide",
        };
        (*loose > 0).then(|| {
            format!(
                "the variances at {loose} of {sites} sites may be more than {}% too large, by at most {:.1}% and by at \
                 most {:.1e}. None is too small. {advice}",
                100.0 * TOLERANCE,
                (1e3 * worst).ceil() / 10.0,
                // Rounding to two digits must not lower it.
                1.05 * largest,
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_count_as_shares_of_the_least_exact_variance() {
        let mut loose = Loose::new(4.0);
        // Within the tolerance, zero but for rounding, and undetermined.
        [(1.0, 0.009), (1e-12, 1e-12), (f64::INFINITY, 0.0)]
            .into_iter()
            .for_each(|(it, by)| loose.add(it, by));
        assert_eq!(loose.warning(true), None);
        [(1.0, 0.01), (0.75, 0.25)].into_iter().for_each(|(it, by)| loose.add(it, by));
        let warning = loose.warning(true).expect("two are loose");
        assert!(warning.contains("at 2 of 5 sites") && warning.contains("at most 50.0%"), "{warning}");
    }
}
