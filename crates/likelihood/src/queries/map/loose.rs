//! How close a variance is meant to be, and the warning about those that may not be.

/// A variance is meant to be too large by at most this share of the exact one.
pub(super) const TOLERANCE: f64 = 0.01;
/// For that purpose no variance is less than this share of the field's.
pub(super) const LEAST_VARIANCE: f64 = 1e-7;

/// Counts the variances whose bounds are beyond the tolerance.
pub(super) struct Loose {
    least: f64,
    sites: usize,
    loose: usize,
    /// The largest bound, as a share of the least that the exact variance can be.
    worst: f64,
}

impl Loose {
    /// For a field with this variance.
    pub fn new(sill: f64) -> Self {
        Self { least: LEAST_VARIANCE * sill, sites: 0, loose: 0, worst: 0.0 }
    }

    /// A variance that is too large by at most its `bound`.
    pub fn add(&mut self, variance: f64, bound: f64) {
        let share = bound / (variance - bound).max(self.least);
        self.sites += 1;
        self.loose += usize::from(share > TOLERANCE);
        self.worst = self.worst.max(share);
    }

    /// The sites `are_new`, or else they were left out.
    pub fn warning(&self, are_new: bool) -> Option<String> {
        let Self { sites, loose, worst, .. } = self;
        let advice = match are_new {
            true => {
                "For closer variances predict at fewer sites at a time, which gives each more work; \
                 or at up to 4,096 without draws by the method `cholesky`"
            }
            false => "For closer variances validate by folds",
        };
        (*loose > 0).then(|| {
            format!(
                "the variances at {loose} of {sites} sites may be more than {}% too large, by {:.1}% at most. \
                 None is too small. {advice}",
                100.0 * TOLERANCE,
                (1e3 * worst).ceil() / 10.0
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
        assert!(warning.contains("at 2 of 5 sites") && warning.contains("by 50.0% at most"), "{warning}");
    }
}
