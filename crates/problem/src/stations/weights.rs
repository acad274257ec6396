//! The algebra of one station. Its rows have the noises `d`, and the precisions `p = 1 / d`.
//!
//! The first row has the least noise, which may be zero. So nothing here divides by that.

use tile::Twofold;

/// How the rows of one station count in their mean.
pub(super) struct Weights {
    /// The noise of the first row.
    least: f64,
    /// The precisions of the others. We take these doubles as exact, which changes each noise by two roundoffs.
    others: Vec<f64>,
    /// Their sum.
    rest: Twofold,
    /// The precision of the mean, as a multiple of the first row's.
    total: Twofold,
}

/// One vector on the rows of a station.
pub(super) struct Split<'a> {
    weights: &'a Weights,
    first: f64,
    /// The mean less the first row's entry.
    offset: Twofold,
    /// That times the first row's precision.
    weighted_offset: f64,
}

impl Weights {
    pub fn new(mut noises: impl Iterator<Item = f64>) -> Self {
        let least = noises.next().expect("a station has a row");
        let others: Vec<_> = noises.map(f64::recip).collect();
        let rest: Twofold = others.iter().copied().sum();
        Self { least, others, rest, total: rest * least + 1.0 }
    }

    /// The noise of the mean.
    pub fn noise(&self) -> f64 {
        (Twofold::from(self.least) / self.total).hi
    }

    /// The derivative of that by the nugget.
    pub fn slope(&self) -> f64 {
        (0..=self.others.len()).map(|row| self.share(row).powi(2)).sum()
    }

    /// The weight of a row in the mean.
    pub fn share(&self, row: usize) -> f64 {
        row.checked_sub(1).map_or(1.0, |other| self.least * self.others[other]) / self.total.hi
    }

    /// A row's diagonal entry of `Pi = diag(p) - p share'`, which is the precision matrix of the deviations.
    pub fn own_precision(&self, row: usize) -> f64 {
        match row.checked_sub(1) {
            None => self.rest.hi / self.total.hi,
            Some(other) => self.others[other] * (1.0 - self.share(row)),
        }
    }

    /// The terms of `sum log d - log noise`.
    pub fn logarithms(&self) -> impl Iterator<Item = f64> {
        self.others.iter().map(|&precision| -libm::log(precision)).chain([libm::log(self.total.hi)])
    }

    /// `tr Pi^2`.
    pub fn squared_norm(&self) -> f64 {
        let diagonal: f64 = (0..=self.others.len()).map(|row| self.own_precision(row).powi(2)).sum();
        let with_first: f64 = self.others.iter().map(|precision| (precision * self.share(0)).powi(2)).sum();
        let products = || self.others.iter().zip(1..).map(|(precision, row)| precision * self.share(row));
        diagonal + 2.0 * with_first + products().sum::<f64>().powi(2)
            - products().map(|it| it * it).sum::<f64>()
    }

    /// `share' Pi share`, which is zero if all rows have the same noise.
    pub fn coupling(&self) -> f64 {
        let split = self.split(|row| self.share(row));
        (0..=self.others.len()).map(|row| split.deviation(row, self.share(row))).map(|[a, b]| a * b).sum()
    }

    /// Splits a vector, which has this `entry` in each row, into its mean and its deviations.
    pub fn split(&self, entry: impl Fn(usize) -> f64) -> Split<'_> {
        let first = entry(0);
        let term = |(&precision, row): (&f64, usize)| Twofold::sum_of(entry(row), -first) * precision;
        let weighted = self.others.iter().zip(1..).map(term).sum::<Twofold>() / self.total;
        Split { weights: self, first, offset: weighted * self.least, weighted_offset: weighted.hi }
    }

    /// Suppose that each entry is off by at most one roundoff of its `size`. Returns bounds, in roundoffs, on the error of the
    /// mean, and on the squared length of the error of the deviations, in the norm of `Pi`.
    pub fn sizes(&self, size: impl Fn(usize) -> f64) -> [f64; 2] {
        let first = size(0);
        self.others.iter().zip(1..).fold(
            [self.share(0) * first, 0.0],
            |[in_mean, apart], (precision, row)| {
                let size = size(row);
                [in_mean + self.share(row) * size, apart + precision * (size + first).powi(2)]
            },
        )
    }
}

impl Split<'_> {
    /// The weighted mean, rounded once.
    pub fn mean(&self) -> f64 {
        (self.offset + self.first).hi
    }

    /// A row's `entry` less the mean, and that times the row's precision.
    pub fn deviation(&self, row: usize, entry: f64) -> [f64; 2] {
        let deviation = (Twofold::sum_of(entry, -self.first) - self.offset).hi;
        let of_other = |other: usize| self.weights.others[other] * deviation;
        [deviation, row.checked_sub(1).map_or(-self.weighted_offset, of_other)]
    }
}
