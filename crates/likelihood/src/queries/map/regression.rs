//! The best linear predictor of a group of targets from some [`Predictors`], and its exact mean squared error.

use covariance::Covariance;
use geometry::{Half, Sites};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{Dense, Original, PANEL};

use super::predictors::{Boxes, Predictors, Use};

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

pub(super) struct Regression {
    pub predictors: Predictors,
    /// A row for each target, and then for each trial. A column for each predictor.
    weights: Dense,
    /// For each target: `w'c`.
    pub explained: Vec<f64>,
    /// For each target: the 1-norm of its weights.
    pub absolute: Vec<f64>,
    /// For each target: the Euclidean norm of its weights on the sites.
    pub length: Vec<f64>,
}

impl Regression {
    /// Nothing if the predictors' covariance matrix has no Cholesky factor in double.
    pub fn new(covariance: &Covariance, data: &Boxes, predictors: Predictors, group: Group) -> Option<Self> {
        let (count, targets) = (predictors.0.len(), group.part.count());
        let sampled: Vec<_> = predictors.0.iter().flat_map(|it| it.sites()).map(|site| site as u32).collect();
        let sampled = data.sites.select(&sampled);
        let mut factor = among(covariance, &sampled, &predictors);
        factor.cholesky().ok()?;
        let factor = Original::from(factor);
        let mut weights = match group.new_sites {
            Some(new_sites) => {
                let fill =
                    covariance.panels_between((new_sites, group.part.range()), (&sampled, 0..sampled.len()));
                let mut entries = vec![[0.0; PANEL]; sampled.len()];
                Dense::from_panels(targets + TRIALS, count, |p, panel| {
                    if p * PANEL < targets {
                        fill(p, &mut entries);
                        panel.iter_mut().zip(means(&entries, &predictors)).for_each(|(to, mean)| *to = mean);
                    }
                })
            }
            None => {
                let first =
                    predictors.0.partition_point(|it| it.part.range().start < group.part.range().start);
                let mut units = Dense::zeros(targets + TRIALS, count);
                (0..targets).for_each(|target| units.set(target, first + target, 1.0));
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
        let squares = row_sums(&weights, targets, |c, entry| entry * entry / predictors.0[c].samples as f64);
        let length = squares.into_iter().map(f64::sqrt).collect();
        Some(Self { predictors, weights, explained, absolute, length })
    }

    /// A bound on the rounding of a target's explained variance, by the backward errors of the factor, the solves
    /// and the means.
    pub fn rounding(&self, target: usize, entry_error: f64, diagonal: f64) -> f64 {
        let longest = self.predictors.0.iter().map(|it| it.samples).max().unwrap_or(1);
        let roundings = (4 * self.predictors.0.len() + 2 * longest + 8) as f64 * f64::EPSILON / 2.0;
        (entry_error + roundings * diagonal.max(1.0)) * (1.0 + self.absolute[target]).powi(2)
    }

    /// The predictions from vectors on the data, which have a row of `width` for each site. Likewise for each target.
    pub fn predict(&self, vectors: &[impl Copy + Into<f64>], width: usize) -> Vec<f64> {
        let mut means = vec![0.0; self.predictors.0.len() * width];
        for (mean, predictor) in means.chunks_mut(width).zip(&self.predictors.0) {
            for row in predictor.sites().map(|site| &vectors[site * width..]) {
                mean.iter_mut().zip(row).for_each(|(sum, &entry)| *sum += entry.into());
            }
            mean.iter_mut().for_each(|sum| *sum /= predictor.samples as f64);
        }
        let mut predicted = vec![0.0; self.explained.len() * width];
        for (rows, panel) in predicted.chunks_mut(PANEL * width).zip(self.weights.panels()) {
            let weights = tile::Strided::by_rows(panel.as_flattened(), PANEL).transposed();
            tile::add_matrix_product(rows, weights, &means, width);
        }
        predicted
    }

    /// What each predictor does for the target that needs it most. Errors count as shares of the targets' `scales`.
    /// `error` gives the error variance of the measurement at a site.
    pub fn uses(&self, scales: &[f64], error: impl Fn(usize) -> f64) -> Vec<Use> {
        let (targets, count) = (scales.len(), self.predictors.0.len());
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
        let usage = |(column, [square, noise]): (usize, [f64; 2])| {
            // The trials' mean square estimates the diagonal of the inverse.
            let trials: f64 =
                (targets..targets + TRIALS).map(|row| self.weights.get(row, column).powi(2)).sum();
            let predictor = self.predictors.0[column];
            let error = predictor.sites().map(&error).sum::<f64>() / predictor.samples as f64;
            Use { importance: square * TRIALS as f64 / trials, samples: noise * error / UNSAMPLED }
        };
        largest.into_iter().enumerate().map(usage).collect()
    }
}

/// The lower half of the predictors' covariance matrix.
fn among(covariance: &Covariance, sampled: &Sites, predictors: &Predictors) -> Dense {
    let (count, all) = (predictors.0.len(), &predictors.0);
    let owners: Vec<_> =
        (0..count).flat_map(|owner| std::iter::repeat_n(owner, all[owner].samples)).collect();
    let (mut matrix, mut entries) = (Dense::zeros(count, count), vec![[0.0; PANEL]; owners.len()]);
    let mut panels: Vec<_> = matrix.panels_mut().collect();
    for (p, of_rows) in owners.chunks(PANEL).enumerate() {
        let columns = owners.partition_point(|owner| Some(owner) <= of_rows.last());
        let entries = &mut entries[..columns];
        covariance.panels(sampled, 0..owners.len(), 0..columns)(p, entries);
        let means: Vec<_> = means(entries, predictors).collect();
        for (lane, &row) in of_rows.iter().enumerate() {
            let share = (all[row].samples as f64).recip();
            for (sums, mean) in panels[row / PANEL].iter_mut().zip(&means[..=row]) {
                sums[row % PANEL] += share * mean[lane];
            }
        }
    }
    matrix
}

/// Averages the columns of each predictor's sites, as far as there are columns.
fn means<'a>(
    mut columns: &'a [[f64; PANEL]],
    predictors: &'a Predictors,
) -> impl Iterator<Item = [f64; PANEL]> {
    predictors.0.iter().map_while(move |predictor| {
        let (first, rest) = columns.split_off(..predictor.samples)?.split_first()?;
        let sums = rest.iter().fold(*first, |sums, more| std::array::from_fn(|lane| sums[lane] + more[lane]));
        let share = (predictor.samples as f64).recip();
        Some(sums.map(|sum| share * sum))
    })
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
