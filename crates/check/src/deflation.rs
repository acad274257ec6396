//! The second pass of the second-order check, for a factor whose error lies in few directions (Lemma 8a).
//!
//! The first pass's images `Y = FG` nearly span those directions. The second pass applies `F` to `Y` and to fresh probes.
//! On the span of `Y` the determinant is then taken exactly, and the probes need measure only the Schur complement `S`.
//! The residuals `z` ride along, which gives the next two terms of the quadratic form.

use std::ops::Range;

use covariance::SmallFactor;
use itertools::{Itertools, iproduct};
use serde::{Deserialize, Serialize};
use tile::dot;

use super::grams::FEW_VECTORS;
use super::moments::{Moments, SecondOrder};
use super::{FarFieldSums, Probes, ROUNDOFF};

/// What the second pass shows of the `F` that it saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deflation {
    /// An estimate of `logdet(I + F) - tr F`.
    pub(super) beyond_trace: f64,
    /// A bound on its error, for a matrix that is within `perturbation` of `F` in the Frobenius norm.
    pub(super) error: f64,
    pub(super) perturbation: f64,
    /// An estimate of `tr F`, and the mean square of the images `Sg`, on which its error depends.
    pub(super) trace: [f64; 2],
    /// `z'Fz - |Fz|^2`, for the data's vectors two at a time.
    pub(super) forms: Vec<f64>,
    /// The computed `Fz` is off by at most this times the length of `z`.
    pub(super) form_error: f64,
    /// `None` if its product with `Sigma` took every entry.
    pub(super) far_field: Option<FarFieldSums>,
}

impl Deflation {
    /// From the second pass's sums over the rows `[w G z Y]`, each of which is off by at most `sum_error` times the lengths
    /// of its two vectors. `None` if `Y` has no orthonormal basis in double, or `I + F` is not positive definite on it.
    pub(super) fn new(
        moments: &Moments,
        data: usize,
        sum_error: f64,
        far_field: Option<FarFieldSums>,
    ) -> Option<Self> {
        let vectors = moments.vectors();
        let first_image = vectors - moments.deflated;
        let (g, z, y) = (data..first_image, first_image..first_image + data, first_image + data..vectors);
        let (probes, k) = (Probes::with_count(g.len()), y.len());
        let part = |all: &[f64], rows: &Range<usize>, columns: &Range<usize>| {
            Small::from_fn(rows.len(), columns.len(), |r, c| {
                all[(rows.start + r) * vectors + columns.start + c]
            })
        };
        let [inner, across, squares] = [&moments.inner, &moments.across, &moments.squares];
        let rms = |columns: &Small| columns.norm() / (probes.count as f64).sqrt();

        // `Q = Y C` is orthonormal, and `C'` is the inverse of the Cholesky factor of `Y'Y`.
        let of_images = part(inner, &y, &y);
        let basis = Small::identity(k).solved(&of_images.factor()?, SmallFactor::forward).transposed();
        let on_left = |matrix: Small| basis.transposed_times(&matrix);
        let on_both = |matrix: Small| on_left(on_left(matrix).transposed()).transposed();
        let (projected, image_gram) = (on_both(part(across, &y, &y)), on_both(part(squares, &y, &y)));
        let symmetric = Small::from_fn(k, k, |r, c| projected.get(r, c).midpoint(projected.get(c, r)));
        let block = symmetric.plus(1.0, &Small::identity(k)).factor()?;
        let coupling = image_gram.plus(-1.0, &projected.transposed_times(&projected));
        let known_trace = symmetric.trace() + coupling.solved(&block, SmallFactor::solve).trace();
        let exact = (0..k).map(|r| 2.0 * block.row(r)[r].ln()).sum::<f64>() - known_trace;

        // `Sg` is `Fg - FQ c`, less its part `Q e` in the span.
        let (along, by_images) = (on_left(part(inner, &y, &g)), on_left(part(across, &g, &y).transposed()));
        let of_probes = on_left(part(across, &y, &g));
        let beyond =
            by_images.plus(-1.0, &projected.transposed_times(&along)).solved(&block, SmallFactor::solve);
        let c = along.plus(1.0, &beyond);
        let e = of_probes.plus(-1.0, &projected.transposed().transposed_times(&c));
        let mixed = c.transposed_times(&on_left(part(squares, &y, &g)));
        let products = (part(squares, &g, &g).plus(-1.0, &mixed).plus(-1.0, &mixed.transposed()))
            .plus(1.0, &c.transposed_times(&image_gram.transposed_times(&c)))
            .plus(-1.0, &e.transposed_times(&e));

        let probed_trace = part(across, &g, &g).trace()
            - dot(&by_images.entries, &c.entries)
            - dot(&along.entries, &e.entries);

        // The errors of the sums and of the algebra above, with the names of the lemma.
        let gamma = sum_error + 8.0 * vectors as f64 * ROUNDOFF;
        let reach = |gram: &[f64]| {
            let lengths = y.clone().map(|row| gram[row * (vectors + 1)].sqrt()).collect_vec();
            let column =
                |a: usize| basis.column(a).iter().zip(&lengths).map(|(c, y)| c.abs() * y).sum::<f64>();
            (0..k).map(|a| column(a).powi(2)).sum::<f64>().sqrt()
        };
        let (kappa_f, size) = (reach(squares), image_gram.trace().sqrt());
        let kappa = reach(inner).max(kappa_f);
        let eta = on_both(of_images).plus(-1.0, &Small::identity(k)).norm() + gamma * kappa * kappa;
        let length = |gram: &[f64]| (part(gram, &g, &g).trace() / probes.count as f64).sqrt();
        let (h, combined) = (rms(&along) + rms(&beyond), length(squares) + kappa_f * rms(&c));
        let c_error = 16.0 * (gamma * kappa * length(inner) + eta * h);
        let e_error = gamma * kappa * combined + eta * (length(squares) + 2.0 * size * h);
        let block_error = gamma * kappa * kappa_f + 2.0 * eta * size;
        let exact_error = 2.0 * gamma * kappa_f * kappa_f
            + 16.0 * size * (1.0 + size) * block_error
            + 8.0 * (k * k) as f64 * ROUNDOFF;

        let margin = probes.vector_margin();
        let image_error = margin * rms(&by_images.plus(-1.0, &of_probes)) + block_error;
        let damage = moments.damage(probes, data) + image_error * rms(&along) + size * c_error;
        let rounding = gamma * combined * combined + e_error * (2.0 * rms(&e) + e_error);
        let complement = SecondOrder::new(probes, |a, b| products.get(a, b), damage, rounding);

        // The asymmetry shows the error of `Fz`. And the first rows have made `z` again, which shows whether it has changed.
        let skews = part(across, &g, &z).plus(-1.0, &part(across, &z, &g).transposed());
        let forms = part(across, &z, &z).plus(-1.0, &part(squares, &z, &z));
        let form_error = |a: usize| {
            let [given, again] = [inner[(z.start + a) * (vectors + 1)], squares[a * (vectors + 1)]];
            let apart = (given + again - 2.0 * across[(z.start + a) * vectors + a]).abs();
            let slip = margin * (dot(skews.column(a), skews.column(a)) / probes.count as f64).sqrt();
            (slip + (apart + 4.0 * gamma * given).sqrt()) / given.sqrt().max(f64::MIN_POSITIVE)
        };
        // The worst of them would do, as a combination is bounded by its reach. Their sum also keeps a NaN.
        let (sum, worst) =
            (0..data).map(form_error).fold((0.0, 0.0), |(sum, worst), it| (sum + it, it.max(worst)));
        let form_error = gamma + if data > FEW_VECTORS && sum >= worst { worst } else { sum };
        let error = complement.error + exact_error;
        (eta < 1e-3 && complement.largest < 0.5 && (error + form_error).is_finite()).then(|| Self {
            beyond_trace: exact - complement.squared_norm / 2.0,
            error,
            perturbation: std::f64::consts::SQRT_2 * image_error,
            trace: [known_trace + probed_trace / probes.count as f64, complement.squared_norm],
            forms: iproduct!(0..data, 0..data).map(|(a, b)| forms.get(a, b)).collect(),
            form_error,
            far_field,
        })
    }
}

/// A matrix with a row or a column for each vector, column after column.
struct Small {
    rows: usize,
    entries: Vec<f64>,
}

impl Small {
    fn from_fn(rows: usize, columns: usize, entry: impl Fn(usize, usize) -> f64) -> Self {
        Self { rows, entries: iproduct!(0..columns, 0..rows).map(|(c, r)| entry(r, c)).collect() }
    }

    fn identity(order: usize) -> Self {
        Self::from_fn(order, order, |r, c| f64::from(r == c))
    }

    fn columns(&self) -> usize {
        self.entries.len() / self.rows
    }

    fn get(&self, r: usize, c: usize) -> f64 {
        self.column(c)[r]
    }

    fn column(&self, c: usize) -> &[f64] {
        &self.entries[c * self.rows..][..self.rows]
    }

    fn transposed(&self) -> Self {
        Self::from_fn(self.columns(), self.rows, |r, c| self.get(c, r))
    }

    fn transposed_times(&self, other: &Self) -> Self {
        Self::from_fn(self.columns(), other.columns(), |r, c| dot(self.column(r), other.column(c)))
    }

    fn plus(&self, times: f64, other: &Self) -> Self {
        Self::from_fn(self.rows, self.columns(), |r, c| self.get(r, c) + times * other.get(r, c))
    }

    fn factor(&self) -> Option<SmallFactor> {
        SmallFactor::new(self.rows, self.rows, |r, c| self.get(r, c))
    }

    fn solved(&self, factor: &SmallFactor, solve: fn(&SmallFactor, Vec<f64>) -> Vec<f64>) -> Self {
        let columns = self.entries.chunks(self.rows).flat_map(|column| solve(factor, column.to_vec()));
        Self { rows: self.rows, entries: columns.collect() }
    }

    fn trace(&self) -> f64 {
        self.entries.iter().step_by(self.rows + 1).sum()
    }

    fn norm(&self) -> f64 {
        dot(&self.entries, &self.entries).sqrt()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_distr::StandardNormal;
    use tile::Dense;

    use super::*;

    const PROBES: Probes = Probes::USUAL;
    const IMAGES: usize = 1 + PROBES.count;

    /// The second pass on a diagonal `F`, with one vector of data. `spoil` may change the computed `(I + F) [w G z Y]`.
    fn deflated(eigenvalues: &[f64], seed: u64, spoil: impl Fn(&mut Dense)) -> Option<Deflation> {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut g = Dense::from_fn(2 * IMAGES, eigenvalues.len(), |_, _| rng.sample(StandardNormal));
        for (r, (c, f)) in iproduct!(0..IMAGES, eigenvalues.iter().enumerate()) {
            g.set(IMAGES + r, c, f * g.get(if r == 0 { 0 } else { IMAGES + r }, c));
        }
        let mut z =
            Dense::from_fn(g.rows(), g.cols(), |r, c| (f64::from(r > 0) + eigenvalues[c]) * g.get(r, c));
        spoil(&mut z);
        Deflation::new(&Moments::of(&g, z, 1, IMAGES), 1, 1e-13, None)
    }

    fn error_and_bound(eigenvalues: &[f64], found: &Deflation) -> [f64; 2] {
        let (truth, size) =
            (eigenvalues.iter().map(|f| f.ln_1p() - f).sum::<f64>(), dot(eigenvalues, eigenvalues).sqrt());
        [
            (found.beyond_trace - truth).abs(),
            found.error + 2.0 * found.perturbation * (size + found.perturbation),
        ]
    }

    /// The first pass alone would bound ten of them by about 0.1.
    #[test]
    fn a_few_large_eigenvalues_cost_little_and_many_are_bounded() {
        for (spikes, seed) in iproduct!([0, 1, 10, 100], 0..4) {
            let large = (0..spikes).map(|nth| (-0.98_f64).powi(nth) * 0.1);
            let eigenvalues = large.chain([1e-4, -1e-4].repeat(300)).collect_vec();
            let found = deflated(&eigenvalues, seed, |_| ()).unwrap();
            let ([error, bound], [trace, mean_square]) = (error_and_bound(&eigenvalues, &found), found.trace);
            assert!((trace - eigenvalues.iter().sum::<f64>()).abs() <= mean_square.sqrt());
            assert!(error <= bound && (spikes > 10 || bound < 1e-4), "{spikes}: {error:e}, {bound:e}");
        }
    }

    #[test]
    fn the_bound_holds_when_any_kind_of_image_is_damaged() {
        let eigenvalues = [vec![0.05, -0.03], [1e-4, -1e-4].repeat(100)].concat();
        for (row, column, by) in iproduct!([3, IMAGES + 3], [0, 50], [1e-9, 1e-6, 1e-4]) {
            let found = deflated(&eigenvalues, 1, |z| z.set(row, column, z.get(row, column) + by));
            let [error, bound] =
                found.map_or([0.0, f64::INFINITY], |found| error_and_bound(&eigenvalues, &found));
            assert!(
                error <= bound && (by > 1e-9 || bound.is_finite()),
                "{row}, {column}, {by}: {error:e}, {bound:e}"
            );
        }
        let spoilt = deflated(&eigenvalues, 1, |z| z.set(IMAGES, 0, z.get(IMAGES, 0) + 1e-3));
        assert!(
            spoilt.unwrap().form_error > 1e-3 && deflated(&eigenvalues, 1, |_| ()).unwrap().form_error < 1e-5
        );
    }
}
