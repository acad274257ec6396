//! The best linear predictor of a group of targets from the [`Predictors`] of a cover, and its exact mean squared error.

use std::ops::Range;

use covariance::Covariance;
use geometry::{Half, Sites};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{Dense, Original, PANEL};

use super::cover::{Cover, MISSED, Piece, Use};
use super::predictors::Predictors;

/// Random vectors that are solved for beside the targets, to tell how much each predictor adds to the others.
const TRIALS: usize = PANEL;
/// The share of a target's variance that may come of leaving sites out of the predictors' means.
const UNSAMPLED: f64 = 5e-4;

/// A group of targets.
#[derive(Clone, Copy)]
pub(super) struct Group<'a> {
    /// The new sites. Without them, the targets are sites of the data that are left out in turn.
    pub new_sites: Option<&'a Sites>,
    pub part: Half,
}

pub(super) struct Regression<'a> {
    pub predictors: Predictors<'a>,
    /// A row for each target, and then for each trial. A column for each predictor.
    weights: Dense,
    /// For each target: `w'c`.
    pub explained: Vec<f64>,
    /// For each target: the 1-norm of its weights.
    pub absolute: Vec<f64>,
    /// For each target: the Euclidean norm of its weights on the sites.
    pub length: Vec<f64>,
    /// For each target: a bound on the error of its explained variance.
    pub error: Vec<f64>,
    /// For each target: a bound on the root of `w' Sigma w`.
    pub deviation: Vec<f64>,
}

impl<'a> Regression<'a> {
    /// Nothing if the predictors' covariance matrix has no Cholesky factor in double. No entry is above the `diagonal`.
    pub fn new(
        (covariance, entry_error): (&Covariance, f64),
        diagonal: f64,
        predictors: Predictors<'a>,
        group: Group,
    ) -> Option<Self> {
        let (count, targets) = (predictors.count(), group.part.count());
        let mut factor = predictors.among(covariance);
        factor.cholesky().ok()?;
        let factor = Original::from(factor);
        let mut weights = match group.new_sites {
            Some(new_sites) => predictors.with(covariance, (new_sites, group.part), targets + TRIALS),
            None => {
                let mut units = Dense::zeros(targets + TRIALS, count);
                for (target, site) in group.part.range().enumerate() {
                    units.set(target, predictors.of_station(predictors.stations.of_site(site)), 1.0);
                }
                units
            }
        };
        weights.solve_transposed(factor.whole());
        let explained = row_sums(&weights, targets, |_, entry| entry * entry);
        let mut random = ChaCha8Rng::seed_from_u64(count as u64);
        for (trial, column) in itertools::iproduct!(targets..targets + TRIALS, 0..count) {
            weights.set(trial, column, if random.random() { 1.0 } else { -1.0 });
        }
        weights.solve(factor.whole());
        let absolute = row_sums(&weights, targets, |_, entry| entry.abs());
        let (lengths, gains) = (predictors.squared_lengths(), predictors.gains());
        let squares = row_sums(&weights, targets, |c, entry| entry * entry * lengths[c]);
        let length = squares.into_iter().map(f64::sqrt).collect();
        // The backward errors of the factor, the solves and the predictors' sums.
        let roundings = (4 * count + 4 * predictors.longest() + 12) as f64 * f64::EPSILON / 2.0;
        let of_entry = entry_error + roundings * diagonal.max(1.0);
        let on_nodes = row_sums(&weights, targets, |c, entry| entry.abs() * gains[c]);
        let missed = row_sums(&weights, targets, |c, entry| entry.abs() * predictors.misses[c]);
        let sill = covariance.at_squared_distance(0.0);
        let bounds = |(&explained, on_nodes, missed): (&f64, f64, f64)| {
            let rounding = of_entry * (1.0 + on_nodes).powi(2);
            // The variance of the prediction's error, or of `w'y` if a site is left out. By the triangle inequality,
            // the quadratures change its root by no more than they miss.
            let variance = group.new_sites.map_or(explained, |_| sill - explained).max(0.0) + rounding;
            (rounding + missed * (2.0 * variance.sqrt() + missed), (explained + rounding).sqrt() + missed)
        };
        let (error, deviation) = itertools::izip!(&explained, on_nodes, missed).map(bounds).unzip();
        Some(Self { predictors, weights, explained, absolute, length, error, deviation })
    }

    /// The predictions from vectors on the data, which have a row of `width` for each site. Likewise for each target.
    pub fn predict(&self, vectors: &[impl Copy + Into<f64>], width: usize) -> Vec<f64> {
        let values = self.predictors.of_vectors(vectors, width);
        let mut predicted = vec![0.0; self.explained.len() * width];
        for (rows, panel) in predicted.chunks_mut(PANEL * width).zip(self.weights.panels()) {
            let weights = tile::Strided::by_rows(panel.as_flattened(), PANEL).transposed();
            tile::add_matrix_product(rows, weights, &values, width);
        }
        predicted
    }

    /// The weights of a panel of mixtures of the targets, which have a row for each target.
    pub fn mixed(&self, mixtures: &[[f64; PANEL]]) -> Vec<[f64; PANEL]> {
        let mut mixed = vec![[0.0; PANEL]; self.predictors.count()];
        for (mixtures, panel) in mixtures.chunks(PANEL).zip(self.weights.panels()) {
            let weights = tile::Strided::by_rows(panel.as_flattened(), PANEL);
            tile::add_matrix_product(mixed.as_flattened_mut(), weights, mixtures.as_flattened(), PANEL);
        }
        mixed
    }

    /// What each piece of their `cover` does for the target that needs it most. Errors count as shares of the targets' `scales`.
    pub fn uses(&self, cover: &Cover, scales: &[f64], gains: &[f64], margin: f64) -> Vec<Use> {
        let (targets, count) = (scales.len(), self.predictors.count());
        let mut largest = vec![[0.0_f64; 2]; count];
        for (p, panel) in self.weights.panels().take(targets.div_ceil(PANEL)).enumerate() {
            let lanes = |of: &dyn Fn(usize) -> f64| -> [f64; PANEL] {
                std::array::from_fn(
                    |lane| if p * PANEL + lane < targets { of(p * PANEL + lane) } else { 0.0 },
                )
            };
            let (inverse, spread) = (lanes(&|t| scales[t].recip()), lanes(&|t| self.absolute[t] / scales[t]));
            for ([square, noise], weights) in largest.iter_mut().zip(panel) {
                for lane in 0..PANEL {
                    *square = square.max(weights[lane] * weights[lane] * inverse[lane]);
                    *noise = noise.max(weights[lane].abs() * spread[lane]);
                }
            }
        }
        let importance = |column: usize| {
            // The trials' mean square estimates the diagonal of the inverse.
            let trials = (targets..targets + TRIALS).map(|row| self.weights.get(row, column).powi(2));
            largest[column][0] * TRIALS as f64 / trials.sum::<f64>()
        };
        let beside = super::knob("BESIDE", 0.01);
        let unsampled = super::knob("UNSAMPLED", 2e-3) / margin;
        let (old, new) = (super::knob("OLD", 0.0), super::knob("NEW", 1.0));
        // Half of what quadratures may miss is spread evenly over the weights, and half over the pieces.
        let steepest =
            self.absolute.iter().zip(scales).map(|(sum, scale)| sum / scale.sqrt()).fold(0.0, f64::max);
        let missed = super::knob("MISSED", MISSED);
        let usage = |(piece, predictors, gain): (&Piece, Range<usize>, &f64)| {
            let lean: f64 = largest[predictors.clone()].iter().map(|it| it[0].sqrt()).sum();
            let slopes: f64 = predictors.clone().skip(1).map(importance).sum();
            let of_mean = if predictors.len() > 1 { beside } else { 1.0 };
            let weight: f64 = largest[predictors.clone()].iter().map(|it| it[1]).sum();
            let noise = piece.cell.count() as f64 / self.predictors.stations.total_precision(piece.cell);
            Use {
                importance: new * gain + old * (slopes + of_mean * importance(predictors.start)),
                samples: weight * noise / unsampled,
                tolerance: missed / 2.0 * (steepest.recip() + (lean * cover.0.len() as f64).recip()),
            }
        };
        itertools::izip!(&cover.0, self.predictors.by_piece(), gains).map(usage).collect()
    }
}

/// For each of the first `rows`, the sum of a term for each column and entry.
fn row_sums(matrix: &Dense, rows: usize, term: impl Fn(usize, f64) -> f64) -> Vec<f64> {
    let of_panel = |panel: &[[f64; PANEL]]| {
        let add = |sums: [f64; PANEL], (c, column): (usize, &[f64; PANEL])| {
            std::array::from_fn(|lane| sums[lane] + term(c, column[lane]))
        };
        panel.iter().enumerate().fold([0.0; PANEL], add)
    };
    matrix.panels().flat_map(of_panel).take(rows).collect()
}
