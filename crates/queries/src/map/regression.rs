//! The best linear predictor of a group of targets from some [`Predictors`], and its mean squared error.

use check::Setting;
use covariance::Covariance;
use geometry::{Half, Sites};
use tile::{Dense, Original, PANEL};

use super::predictors::Predictors;

/// The weights of a site with a standard deviation below this are far above what a solve drops.
const VERY_NOISY: f64 = 1e20;

/// A group of targets.
#[derive(Clone, Copy)]
pub(super) struct Group<'a> {
    /// The new sites. Without them, the targets are sites of the data that are left out in turn.
    pub new_sites: Option<&'a Sites>,
    pub part: Half,
}

pub(super) struct Regression<'a> {
    pub predictors: Predictors<'a>,
    /// A row for each target, and a column for each predictor.
    pub weights: Dense,
    /// For each target: `w'c`.
    pub explained: Vec<f64>,
    /// For each target: at least the 1-norm of its weights on the sites.
    pub absolute: Vec<f64>,
    /// For each target: at least their Euclidean norm.
    pub length: Vec<f64>,
    pub errors: Vec<Errors>,
}

/// Bounds for one target.
#[derive(Clone, Copy)]
pub(super) struct Errors {
    /// On what rounding has done to its explained variance,
    pub rounding: f64,
    /// and on what the quadratures have.
    pub quadrature: f64,
    /// On the root of `w' Sigma w`.
    pub deviation: f64,
}

impl<'a> Regression<'a> {
    /// What making one takes: the predictors' factor, and the weights.
    pub fn bytes(predictors: &Predictors, group: Group) -> u64 {
        (size_of::<f64>() * predictors.count() * (predictors.count() + group.part.count())) as u64
    }

    /// Nothing if the predictors' covariance matrix has no Cholesky factor in double. No entry is above the `diagonal`, but for
    /// sites with more than the usual noise.
    pub fn new(
        (covariance, entry_error): (&Covariance, f64),
        &Setting { diagonal, noise_error, .. }: &Setting,
        predictors: Predictors<'a>,
        group: Group,
    ) -> Option<Self> {
        let (count, targets) = (predictors.count(), group.part.count());
        let mut factor = predictors.among(covariance);
        let deviations = Vec::from_iter((0..count).map(|c| factor.get(c, c).sqrt()));
        factor.cholesky().ok()?;
        let factor = Original::from(factor);
        // A solve drops tiny numbers, as the weights of a very noisy site are. So its unit vector is scaled up, and they back.
        let mut gains = vec![1.0; targets];
        let mut weights = match group.new_sites {
            Some(new_sites) => predictors.with(covariance, (new_sites, group.part)),
            None => {
                let mut units = Dense::zeros(targets, count);
                for (target, site) in group.part.range().enumerate() {
                    let own = predictors.of_station(predictors.stations.of_site(site));
                    if deviations[own] > VERY_NOISY {
                        gains[target] = libm::scalbn(1.0, libm::ilogb(deviations[own]));
                    }
                    units.set(target, own, gains[target]);
                }
                units
            }
        };
        weights.solve_transposed(factor.whole());
        let mut explained = row_sums(&weights, |_, entry| entry * entry);
        weights.solve(factor.whole());
        for (target, &gain) in gains.iter().enumerate().filter(|it| *it.1 > 1.0) {
            explained[target] /= gain * gain;
            (0..count).for_each(|c| weights.set(target, c, weights.get(target, c) / gain));
        }
        let absolute = row_sums(&weights, |_, entry| entry.abs());
        let (lengths, norms) = (predictors.squared_lengths(), predictors.node_norms());
        let squares = row_sums(&weights, |c, entry| entry * entry * lengths[c]);
        let length = squares.into_iter().map(f64::sqrt).collect();
        // The backward errors of the factor, the solves and the predictors' sums.
        let roundings = (4 * count + 4 * predictors.longest() + 12) as f64 * f64::EPSILON / 2.0 + noise_error;
        // They are in proportion to the two predictors' sizes, so a very noisy one counts only with its own small weight.
        let (root, of_target) = (diagonal.max(1.0).sqrt(), f64::from(group.new_sites.is_some()));
        let sizes = row_sums(&weights, |c, entry| entry.abs() * deviations[c].max(root * norms[c]));
        let on_nodes = row_sums(&weights, |c, entry| entry.abs() * norms[c]);
        let missed = row_sums(&weights, |c, entry| entry.abs() * predictors.misses[c]);
        let sill = covariance.at_squared_distance(0.0);
        let bounds = |(&explained, on_nodes, size, missed): (&f64, f64, f64, f64)| {
            let rounding =
                entry_error * (of_target + on_nodes).powi(2) + roundings * (of_target * root + size).powi(2);
            // The variance of the prediction's error, or of `w'y` if a site is left out. By the triangle inequality,
            // the quadratures change its root by no more than they miss.
            let variance = group.new_sites.map_or(explained, |_| sill - explained).max(0.0) + rounding;
            let quadrature = missed * (2.0 * variance.sqrt() + missed);
            Errors { rounding, quadrature, deviation: (explained + rounding).sqrt() + missed }
        };
        let errors = itertools::izip!(&explained, on_nodes, sizes, missed).map(bounds).collect();
        Some(Self { predictors, weights, explained, absolute, length, errors })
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
}

/// For each row, the sum of a term for each column and entry.
fn row_sums(matrix: &Dense, term: impl Fn(usize, f64) -> f64) -> Vec<f64> {
    let of_panel = |panel: &[[f64; PANEL]]| {
        let add = |sums: [f64; PANEL], (c, column): (usize, &[f64; PANEL])| {
            std::array::from_fn(|lane| sums[lane] + term(c, column[lane]))
        };
        panel.iter().enumerate().fold([0.0; PANEL], add)
    };
    matrix.panels().flat_map(of_panel).take(matrix.rows()).collect()
}
