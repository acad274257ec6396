//! The second-order check, for a factor whose `tr F` has been computed directly (Lemma 8).
//!
//! Up to terms of third order, `logdet(I + F) = tr F - |F|^2 / 2`. The mean of `|Fg|^2` over the probes estimates `|F|^2`.
//! The error of that estimate is bounded by how far the matrix of all products `Fg . Fh` is from a multiple of the identity.

use serde::{Deserialize, Serialize};
use tile::{Dense, PANEL};

use super::{Grams, PROBES, Probes, TRACE_MARGIN, accumulate};

/// The root mean square error of the probes' images is at most this many times the overlap margin, times the root mean
/// square of their asymmetry (Lemma 5).
const DAMAGE_MARGIN: f64 = 1.05;

/// Products of the rows of `[w G]` and of `D = U' (Sigma X - [v 0]) - [0 G]`, which is `F [w G]`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Moments {
    /// `[w G]' D`, row by row.
    across: Vec<f64>,
    /// `D'D`.
    squares: Vec<f64>,
    /// `tr F`, as the regressions computed it.
    known_trace: f64,
}

/// What the probes say of `F`.
pub(super) struct SecondOrder {
    /// An estimate of `|F|^2`.
    pub squared_norm: f64,
    /// A bound on the error in `logdet(I + F) = tr F - squared_norm / 2`.
    pub error: f64,
    /// A bound on the largest eigenvalue of `F`, in size.
    pub largest: f64,
    /// A bound on the root mean square error of the computed images.
    pub damage: f64,
    /// For any fixed `z`, `|Fz|` is at most this many times the root mean square of `z'Fg` (Lemma 16).
    pub margin: f64,
}

impl Moments {
    /// The sums over some variables, from `g = [w G]` and `z = U' (Sigma X - [v 0])`, whose first rows are the `data`.
    pub fn of(g: &Dense, mut z: Dense, data: usize) -> Self {
        let vectors = g.rows();
        for (panel, (z, g)) in z.panels_mut().zip(g.panels()).enumerate() {
            let probes = data.saturating_sub(panel * PANEL).min(PANEL);
            for (z, g) in z.iter_mut().zip(g) {
                z[probes..].iter_mut().zip(&g[probes..]).for_each(|(z, g)| *z -= g);
            }
        }
        let product = |left: &Dense| {
            let mut product = Dense::zeros(vectors, vectors);
            for p in 0..vectors.div_ceil(PANEL) {
                for (q, square) in product.squares_mut(p).iter_mut().enumerate() {
                    tile::add_products_transposed(square, left.squares(p), z.squares(q));
                }
            }
            itertools::iproduct!(0..vectors, 0..vectors).map(|(a, b)| product.get(a, b)).collect()
        };
        Self { across: product(g), squares: product(&z), known_trace: 0.0 }
    }

    pub fn add_known_trace(&mut self, trace: f64) {
        self.known_trace += trace;
    }

    pub fn add(&mut self, other: &Self) {
        self.add_known_trace(other.known_trace);
        for (sums, more) in [(&mut self.across, &other.across), (&mut self.squares, &other.squares)] {
            accumulate(sums, more);
        }
    }

    /// Applies Lemma 8, and adds the terms in `z` to `grams`. Returns `None` if the check is of first order.
    pub(super) fn judge(&self, grams: &mut Grams) -> Option<SecondOrder> {
        let vectors = Some(self.squares.len().isqrt()).filter(|&vectors| vectors > 0)?;
        let data = grams.residual.len().isqrt();
        let probes = Probes::ALL.into_iter().find(|probes| data + probes.count == vectors);
        let probes = probes.expect("the margins are known for every count of probes");
        let count = probes.count as f64;
        let (across, squares) = (|a, b| self.across[a * vectors + b], |a, b| self.squares[a * vectors + b]);
        for (a, b) in itertools::iproduct!(0..data, 0..data) {
            // We add `z'z` to the quadratic form, as an estimate of `z' inv(I + F) z` (Lemma 16).
            grams.quadratic[a * data + b] += squares(a, b) - across(a, b);
            grams.residual[a * data + b] = squares(a, b);
        }
        for (a, probe) in itertools::iproduct!(0..data, 0..PROBES) {
            grams.asymmetry[a * PROBES + probe] = across(data + probe, a) - across(a, data + probe);
        }
        grams.probed = itertools::iproduct!(0..data, data..vectors).map(|(a, b)| squares(a, b)).collect();
        let over_pairs = |entry: &dyn Fn(usize, usize) -> f64| {
            let pairs = (data..vectors).flat_map(|a| (data..a).map(move |b| entry(a, b).powi(2)));
            (pairs.sum::<f64>() / (count * (count - 1.0) / 2.0)).sqrt()
        };
        let squared_norm = (data..vectors).map(|probe| squares(probe, probe)).sum::<f64>() / count;
        // The images `Fg` are themselves computed, with errors. Those move each of the three statistics below.
        let damage = DAMAGE_MARGIN * probes.overlap_margin * over_pairs(&|a, b| across(a, b) - across(b, a));
        let moved = damage * (2.0 * squared_norm.sqrt() + damage);
        let (overlap, overlap_moved) = (over_pairs(&squares), moved * (count / (count - 1.0)).sqrt());
        let of_square = probes.overlap_margin * (overlap + overlap_moved);
        let scatter: f64 = (data..vectors).map(|probe| (squares(probe, probe) - squared_norm).powi(2)).sum();
        let spread = (overlap * overlap + scatter / (count * (count - 1.0))).sqrt();
        let second = moved + probes.spread_margin * (spread + overlap_moved);
        // By Cauchy and Schwarz, the eigenvalues' cubes add up to at most `|F| |F^2|`.
        let largest = of_square.sqrt();
        let third = (squared_norm + second).sqrt() * of_square / (3.0 * (1.0 - largest));
        // A test for faults. If the probes' estimate of `tr F` contradicts the computed trace (Lemma 2), the regressions
        // were given a wrong matrix, and the whole difference counts as error.
        let trace = (data..vectors).map(|probe| across(probe, probe)).sum::<f64>() / count - self.known_trace;
        let surplus = if trace.abs() <= TRACE_MARGIN * squared_norm.sqrt() { 0.0 } else { trace.abs() };
        let (error, margin) = (second / 2.0 + third + surplus, probes.overlap_margin.sqrt());
        Some(SecondOrder { squared_norm, error, largest, damage, margin })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_distr::StandardNormal;

    use super::*;

    /// What the probes measure of a diagonal `F`, with one vector of data.
    fn measured(eigenvalues: &[f64], seed: u64) -> Moments {
        measured_by(Probes::FEWEST, eigenvalues, seed)
    }

    fn measured_by(probes: Probes, eigenvalues: &[f64], seed: u64) -> Moments {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let g = Dense::from_fn(1 + probes.count, eigenvalues.len(), |_, _| rng.sample(StandardNormal));
        let z = Dense::from_fn(g.rows(), g.cols(), |r, c| (f64::from(r > 0) + eigenvalues[c]) * g.get(r, c));
        Moments::of(&g, z, 1)
    }

    fn judged(moments: &Moments) -> SecondOrder {
        moments.judge(&mut Grams::zeros(1)).unwrap()
    }

    #[test]
    fn the_bounds_hold_whether_the_defect_is_spread_or_in_one_direction() {
        for (probes, rank, spike, seed) in
            itertools::iproduct!(Probes::ALL, [0, 1, 20, 1_000], [0.0, 1e-4, 0.03], 0..20)
        {
            let eigenvalues = [[1e-4, -1e-4].repeat(rank), vec![spike]].concat();
            let f = judged(&measured_by(probes, &eigenvalues, seed));
            let beyond_trace: f64 = eigenvalues.iter().map(|f| f.ln_1p() - f).sum();
            assert!((beyond_trace + f.squared_norm / 2.0).abs() <= f.error && f.largest >= spike);
        }
    }

    /// The worst damage is that which hides the factor's error: here it erases one probe's image.
    #[test]
    fn the_bounds_hold_when_an_image_is_erased() {
        for (probes, seed) in itertools::iproduct!(Probes::ALL, 0..20) {
            let mut moments = measured_by(probes, &[0.01, -0.01], seed);
            let vectors = 1 + probes.count;
            for other in 0..vectors {
                moments.across[other * vectors + 1] = 0.0;
                (moments.squares[other * vectors + 1], moments.squares[vectors + other]) = (0.0, 0.0);
            }
            let f = judged(&moments);
            assert!((f64::ln_1p(-1e-4) + f.squared_norm / 2.0).abs() <= f.error && f.largest >= 0.01);
        }
    }

    #[test]
    fn a_trace_that_the_probes_prove_counts_as_an_error() {
        assert!(judged(&measured(&[1e-5; 1_000], 1)).error > 0.9e-2);
    }

    #[test]
    fn what_is_not_a_number_leaves_no_bound() {
        for (bad, row, column) in itertools::iproduct!([f64::NAN, f64::INFINITY], [3, 9], [1, 3]) {
            let (mut across, mut squares) = (measured(&[1e-6, -1e-6], 1), measured(&[1e-6, -1e-6], 1));
            across.across[row * (1 + PROBES) + column] = bad;
            squares.squares[row * (1 + PROBES) + column] = bad;
            assert!(!judged(&across).error.is_finite() && !judged(&squares).error.is_finite());
        }
    }
}
