//! The second-order check, for a factor whose `tr F` has been computed directly (Lemma 8).
//!
//! Up to terms of third order, `logdet(I + F) = tr F - |F|^2 / 2`. The mean of `|Fg|^2` over the probes estimates `|F|^2`.
//! The error of that estimate is bounded by how far the matrix of all products `Fg . Fh` is from a multiple of the identity,
//! in all and in its worst direction.

use serde::{Deserialize, Serialize};
use tile::{Aligned, BLANK, Dense, PANEL};

use super::{Grams, PROBES, Probes, TRACE_MARGIN, accumulate};

/// The root mean square error of the probes' images is at most this many times the overlap margin, times the root mean
/// square of their asymmetry (Lemma 5).
const DAMAGE_MARGIN: f64 = 1.05;

/// Products of the rows of `[w G]` and of `D = U' (Sigma X - [v 0]) - [0 G]`, which is `F [w G]`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moments {
    /// `[w G]' D`, row by row.
    pub(super) across: Vec<f64>,
    /// `D'D`.
    pub(super) squares: Vec<f64>,
    /// `[w G]' [w G]`, in a second pass.
    pub(super) inner: Vec<f64>,
    /// How many of the last rows of `G` are then no probes, but the first pass's images.
    pub(super) deflated: usize,
    /// `tr F`, as the regressions computed it.
    known_trace: f64,
}

/// What the probes say of `F`.
pub(super) struct SecondOrder {
    /// An estimate of `|F|^2`.
    pub squared_norm: f64,
    /// A bound on the error in `logdet(I + F) = tr F - squared_norm / 2`.
    pub error: f64,
    /// Lowering that estimate by up to this much lowers the bound alike.
    pub leeway: f64,
    /// A bound on the largest eigenvalue of `F`, in size.
    pub largest: f64,
    /// A bound on the root mean square error of the computed images.
    pub damage: f64,
    /// What a [test for faults](Moments::surplus) adds to the error. No second pass takes it away.
    pub surplus: f64,
    pub probes: Probes,
    /// An estimate of the effective rank of `F^2`. No bound relies on it.
    pub rank: f64,
}

impl SecondOrder {
    /// Lemma 8, from the `product` of each two images. Their root mean square error is at most `damage`, and that of the
    /// products' own sums at most `rounding`.
    pub fn new(probes: Probes, product: impl Fn(usize, usize) -> f64, damage: f64, rounding: f64) -> Self {
        let (count, own) = (probes.count as f64, || (0..probes.count).map(|probe| product(probe, probe)));
        let squared_norm = own().sum::<f64>() / count;
        let moved = damage * (2.0 * (squared_norm + rounding).sqrt() + damage) + rounding;
        let (overlap, overlap_moved) = (over_pairs(probes, &product), moved * (count / (count - 1.0)).sqrt());
        let scatter: f64 = own().map(|square| (square - squared_norm).powi(2)).sum();
        let spread = (overlap * overlap + scatter / (count * (count - 1.0))).sqrt();
        let peak =
            spectral_norm(probes.count, |a, b| product(a, b) - if a == b { squared_norm } else { 0.0 });
        let [of_trace, of_square] = probes.bounds(spread + overlap_moved, peak + count * moved);
        let second = moved + of_trace;
        // By Cauchy and Schwarz, the eigenvalues' cubes add up to at most `|F| |F^2|`.
        let largest = of_square.sqrt();
        let third = (squared_norm + second).sqrt() * of_square / (3.0 * (1.0 - largest));
        let leeway = probes.lopsidedness(spread + overlap_moved, of_trace) / 2.0;
        let rank = (squared_norm / spread).powi(2);
        Self {
            squared_norm,
            error: second / 2.0 + third,
            leeway,
            largest,
            damage,
            surplus: 0.0,
            probes,
            rank,
        }
    }

    /// Guesses by how many times a second pass would lower the error. It errs on the hopeful side, since the other choice is
    /// to start again.
    pub fn hoped_gain(&self) -> f64 {
        let by_deflating = (1.5 + 2.0 * self.probes.count as f64 / self.rank).powi(2);
        by_deflating * self.probes.second_order() / self.probes.in_second_pass().second_order()
    }
}

/// The root mean square over pairs of different probes.
fn over_pairs(probes: Probes, entry: impl Fn(usize, usize) -> f64) -> f64 {
    let pairs = (0..probes.count).flat_map(|a| (0..a).map(move |b| (a, b)));
    (pairs.map(|(a, b)| entry(a, b).powi(2)).sum::<f64>() / (probes.count * (probes.count - 1) / 2) as f64)
        .sqrt()
}

/// A bound on the spectral norm of a symmetric matrix, from its lower half: the Frobenius norm of its 16th power, to the
/// power 1/16. That is a few percent too large. It has the same bits on every CPU.
fn spectral_norm(order: usize, entry: impl Fn(usize, usize) -> f64) -> f64 {
    let entries = itertools::iproduct!(0..order, 0..order).map(|(a, b)| entry(a.max(b), a.min(b)));
    let (mut matrix, mut bound) = (Vec::from_iter(entries), 1.0);
    for power in [1.0, 2.0, 4.0, 8.0, 16.0] {
        let size = matrix.iter().fold(f64::MIN_POSITIVE, |size, entry| entry.abs().max(size));
        matrix.iter_mut().for_each(|entry| *entry /= size);
        bound *= libm::pow(size, 1.0 / power);
        if power < 16.0 {
            matrix = square(&matrix, order);
        }
    }
    bound * libm::pow(tile::dot(&matrix, &matrix), 1.0 / 32.0)
}

/// Of a symmetric matrix.
fn square(matrix: &[f64], order: usize) -> Vec<f64> {
    let mut square = vec![0.0; matrix.len()];
    tile::vectorized(
        #[inline(always)]
        || {
            for (sums, row) in square.chunks_mut(order).zip(matrix.chunks(order)) {
                for (factor, other) in row.iter().zip(matrix.chunks(order)) {
                    sums.iter_mut().zip(other).for_each(|(sum, entry)| *sum += factor * entry);
                }
            }
        },
    );
    square
}

impl Moments {
    /// The sums over some variables, from `g = [w G]` and `z = U' (Sigma X - [v 0])`, whose first rows are the `data`
    /// and whose last are `deflated`.
    pub fn of(g: &Dense, mut z: Dense, data: usize, deflated: usize) -> Self {
        let vectors = g.rows();
        for (panel, (z, g)) in z.panels_mut().zip(g.panels()).enumerate() {
            let probes = data.saturating_sub(panel * PANEL).min(PANEL);
            for (z, g) in z.iter_mut().zip(g) {
                z[probes..].iter_mut().zip(&g[probes..]).for_each(|(z, g)| *z -= g);
            }
        }
        // Of a Gram matrix only the squares on and below the diagonal are made.
        let product = |left: &Dense, right: Option<&Dense>| {
            let (mut product, panels) = (vec![0.0; vectors * vectors], vectors.div_ceil(PANEL));
            for (p, q) in
                itertools::iproduct!(0..panels, 0..panels).filter(|(p, q)| right.is_some() || p >= q)
            {
                let Aligned(square) = &mut Aligned(BLANK);
                tile::add_products_transposed(square, left.squares(p), right.unwrap_or(left).squares(q));
                for (b, column) in (q * PANEL..vectors).zip(&*square) {
                    for (a, &entry) in (p * PANEL..vectors).zip(column) {
                        product[a * vectors + b] = entry;
                        if right.is_none() && p > q {
                            product[b * vectors + a] = entry;
                        }
                    }
                }
            }
            product
        };
        let inner = if deflated > 0 { product(g, None) } else { Vec::new() };
        Self { across: product(g, Some(&z)), squares: product(&z, None), inner, deflated, known_trace: 0.0 }
    }

    /// Adds a part of the trace that was computed, and not probed.
    pub fn add_known_trace(&mut self, trace: f64) {
        self.known_trace += trace;
    }

    /// Adds another task's moments.
    pub fn add(&mut self, other: &Self) {
        self.add_known_trace(other.known_trace);
        self.deflated = self.deflated.max(other.deflated);
        accumulate(&mut self.across, &other.across);
        accumulate(&mut self.squares, &other.squares);
        accumulate(&mut self.inner, &other.inner);
    }

    pub(super) fn vectors(&self) -> usize {
        self.squares.len().isqrt()
    }

    /// Turns `X' Sigma X`, for the first few vectors, into `[w G]' [w G]`. If the check is of first order, it stays as it is.
    pub fn take_defect_from(&self, gram: &mut [f64]) {
        let rows = gram.chunks_mut(gram.len().isqrt()).zip(self.across.chunks(self.vectors().max(1)));
        rows.flat_map(|(row, across)| row.iter_mut().zip(across))
            .for_each(|(entry, defect)| *entry -= defect);
    }

    /// A bound on the root mean square error of the probes' images, which follow the `data` (Lemma 5).
    pub(super) fn damage(&self, probes: Probes, data: usize) -> f64 {
        let vectors = self.vectors();
        let across = |a: usize, b: usize| self.across[(data + a) * vectors + data + b];
        DAMAGE_MARGIN * probes.overlap_margin * over_pairs(probes, |a, b| across(a, b) - across(b, a))
    }

    /// Applies Lemma 8, and adds the terms in `z` to `grams`. Returns `None` if the check is of first order.
    pub(super) fn judge(&self, grams: &mut Grams) -> Option<SecondOrder> {
        let vectors = Some(self.vectors()).filter(|&vectors| vectors > 0)?;
        let data = grams.residual.len().isqrt();
        let probes = Probes::with_count(vectors - data);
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
        let f = SecondOrder::new(probes, |a, b| squares(data + a, data + b), self.damage(probes, data), 0.0);
        let trace = (data..vectors).map(|probe| across(probe, probe)).sum::<f64>() / count;
        Some(SecondOrder { surplus: self.surplus(trace, f.squared_norm), ..f })
    }

    /// A test for faults. If the probes' estimate of `tr F` contradicts the computed trace (Lemma 2), the regressions were
    /// given a wrong matrix, and the whole difference counts as error. Their images had this mean square.
    pub(super) fn surplus(&self, estimate: f64, mean_square: f64) -> f64 {
        let difference = (estimate - self.known_trace).abs();
        if difference <= TRACE_MARGIN * mean_square.sqrt() { 0.0 } else { difference }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::{Rng, SeedableRng};
    use rand_distr::StandardNormal;

    use super::*;
    use crate::fixtures::PLAIN;
    use crate::{Checked, Sums};

    /// What the probes measure of a diagonal `F`, with one vector of data.
    fn measured(eigenvalues: &[f64], seed: u64) -> Moments {
        measured_by(Probes::FEWEST, eigenvalues, seed)
    }

    fn measured_by(probes: Probes, eigenvalues: &[f64], seed: u64) -> Moments {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let g = Dense::from_fn(1 + probes.count, eigenvalues.len(), |_, _| rng.sample(StandardNormal));
        let z = Dense::from_fn(g.rows(), g.cols(), |r, c| (f64::from(r > 0) + eigenvalues[c]) * g.get(r, c));
        Moments::of(&g, z, 1, 0)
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
            assert!((beyond_trace + f.squared_norm / 2.0 + f.leeway).abs() <= f.error - f.leeway);
        }
    }

    #[test]
    fn the_peak_is_a_little_above_the_largest_eigenvalue_in_size_at_any_scale() {
        for (scale, sign) in itertools::iproduct!([1e-200, 1.0, 1e200], [-1.0, 1.0]) {
            // The eigenvalues are 30 once, and -10.
            let peak = spectral_norm(40, |a, b| sign * scale * if a == b { -9.0 } else { 1.0 });
            assert!((30.0..30.1).contains(&(peak / scale)), "{peak}");
        }
        assert!(spectral_norm(40, |_, _| 0.0) == 0.0);
    }

    /// The probes are made to miss the largest eigenvector as nearly as they do once in a million million times.
    #[test]
    fn the_bounds_hold_for_a_hidden_spike_of_any_size() {
        let sizes = (0..12).map(|doublings| 1e-5 * 2_f64.powi(doublings));
        for ((probes, least), spike) in
            itertools::iproduct!(Probes::ALL.into_iter().zip([0.069, 0.138, 0.195, 0.35, 0.49]), sizes)
        {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(probes.count as u64);
            let g = Dense::from_fn(probes.count, 400, |_, _| rng.sample(StandardNormal));
            let length =
                (0..probes.count).map(|probe| g.get(probe, 0).powi(2)).sum::<f64>() / probes.count as f64;
            let weight = |c| if c == 0 { spike * spike * least / length } else { 1e-8 };
            let product = |a, b| (0..g.cols()).map(|c| weight(c) * g.get(a, c) * g.get(b, c)).sum::<f64>();
            let f = SecondOrder::new(probes, product, 0.0, 0.0);
            assert!((spike * spike + 399e-8 - f.squared_norm).abs() <= 2.0 * f.error, "{probes:?} {spike}");
            assert!(f.largest.powi(4) >= spike.powi(4) + 399e-16, "{probes:?} {spike}");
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
            assert!(
                (f64::ln_1p(-1e-4) + f.squared_norm / 2.0).abs() <= f.error + f.surplus && f.largest >= 0.01
            );
        }
    }

    /// The quadratic form sets the tolerance, from too small to ample.
    #[test]
    fn an_answer_is_moved_only_if_that_lets_it_pass_and_stays_within_its_bound() {
        let (moments, truth) = (measured(&[1e-4, -1e-4].repeat(300), 1), 300.0 * f64::ln_1p(-1e-8));
        let estimate = -judged(&moments).squared_norm / 2.0;
        let outcome = |step: i32| {
            let grams = Grams { quadratic: vec![(20.0 * f64::from(step) - 160.0).into()], ..Grams::zeros(1) };
            let checked = Checked::new(&Sums { grams, moments: moments.clone(), ..Sums::default() }, &PLAIN);
            assert!((checked.logdet - truth).abs() <= 2.0 * checked.error());
            (checked.passes(), checked.logdet != estimate)
        };
        assert_eq!((0..30).map(outcome).dedup().collect_vec(), [(false, false), (true, true), (true, false)]);
    }

    #[test]
    fn a_trace_that_the_probes_prove_counts_as_an_error() {
        assert!(judged(&measured(&[1e-5; 1_000], 1)).surplus > 0.9e-2);
    }

    #[test]
    fn what_is_not_a_number_leaves_no_bound() {
        for (bad, row, column) in itertools::iproduct!([f64::NAN, f64::INFINITY], [3, 9], [1, 3]) {
            let (mut across, mut squares) = (measured(&[1e-6, -1e-6], 1), measured(&[1e-6, -1e-6], 1));
            across.across[row * (1 + PROBES) + column] = bad;
            squares.squares[row * (1 + PROBES) + column] = bad;
            assert!([across, squares].iter().map(judged).all(|f| !(f.error + f.surplus).is_finite()));
        }
    }
}
