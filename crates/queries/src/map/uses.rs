//! What a regression says of each box that it used: whether to cut it, how many stations to take, and how exactly.

use std::ops::Range;

use covariance::Covariance;
use itertools::{Itertools, izip};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{PANEL, Strided, add_matrix_product, dot};

use super::cover::{Cover, MISSED, Piece, Use, roughness};
use super::predictors::{covariances, linear_functions};
use super::regression::{Group, Regression};
use crate::loose::TOLERANCE;

/// The share of the tolerance that may come of leaving stations out of the predictors.
const UNSAMPLED: f64 = 0.2;

/// One for each piece of the cover. Errors count as shares of the targets' `scales`, and an excess counts `margin` times.
pub(super) fn uses(
    covariance: &Covariance,
    (regression, cover): (&Regression, &Cover),
    group: Group,
    scales: &[f64],
    margin: f64,
) -> Vec<Use> {
    let per_deviation = Vec::from_iter(scales.iter().map(|scale| scale.sqrt().recip()));
    let per_variance = Vec::from_iter(izip!(&regression.absolute, scales).map(|(sum, scale)| sum / scale));
    let [for_nodes, for_samples] = [&per_deviation, &per_variance].map(|it| largest_weights(regression, it));
    let largest_sum = izip!(&regression.absolute, &per_deviation).map(|(a, b)| a * b).fold(0.0, f64::max);
    let usage = |(own, noise, gain): (Range<usize>, f64, f64)| {
        let [of_nodes, of_samples] = [&for_nodes, &for_samples].map(|it| it[own.clone()].iter().sum::<f64>());
        Use {
            gain,
            // A weight `w` on `s` stations adds `w^2 noise / s`. The total is least if `s` is in proportion to `w`.
            samples: of_samples * noise * margin / (UNSAMPLED * TOLERANCE),
            // Half of what may be missed is spread evenly over the weights, and half over the pieces.
            tolerance: MISSED / 2.0 * (largest_sum.recip() + (of_nodes * cover.0.len() as f64).recip()),
        }
    };
    let gains = gains(covariance, (regression, cover), group, &per_deviation);
    izip!(regression.predictors.by_piece(), regression.predictors.noises(), gains).map(usage).collect()
}

/// For each predictor: the largest size of a target's weight times that target's factor.
fn largest_weights(regression: &Regression, factors: &[f64]) -> Vec<f64> {
    let mut largest = vec![0.0; regression.predictors.count()];
    for (panel, factors) in regression.weights.panels().zip(factors.chunks(PANEL)) {
        for (largest, weights) in izip!(&mut largest, panel) {
            *largest = izip!(weights, factors).map(|(w, factor)| w.abs() * factor).fold(*largest, f64::max);
        }
    }
    largest
}

/// The [gain](Use::gain) of each piece.
///
/// The best predictor's error has a covariance `g` with the field at each station, and the best weight there is `g` times
/// the station's precision. So a box is too coarse if `g` is far from what its mean and slopes can follow. We look at a few
/// of its stations, for random mixtures of the targets.
fn gains(
    covariance: &Covariance,
    (regression, cover): (&Regression, &Cover),
    group: Group,
    per_deviation: &[f64],
) -> Vec<f64> {
    let (predictors, stations) = (&regression.predictors, regression.predictors.stations);
    let mut random = ChaCha8Rng::seed_from_u64(predictors.count() as u64);
    let mut signed = |size: f64| std::array::from_fn(|_| if random.random() { size } else { -size });
    let mixtures: Vec<[f64; PANEL]> = per_deviation.iter().map(|&size| signed(size)).collect();
    let mut mixed = vec![[0.0; PANEL]; predictors.count()];
    for (mixtures, panel) in mixtures.chunks(PANEL).zip(regression.weights.panels()) {
        let weights = Strided::by_rows(panel.as_flattened(), PANEL);
        add_matrix_product(mixed.as_flattened_mut(), weights, mixtures.as_flattened(), PANEL);
    }
    let tested =
        Vec::from_iter(izip!(&cover.0, predictors.by_piece()).map(|(piece, own)| tested(piece, own.len())));
    let sites = stations.select(&tested.concat());
    let mut residuals = predictors.at(covariance, &mixed, &sites);
    if let Some(new_sites) = group.new_sites {
        let of_targets = covariances(covariance, &sites, (new_sites, group.part.range()), &mixtures);
        izip!(residuals.as_flattened_mut(), of_targets.as_flattened()).for_each(|(it, own)| *it -= own);
    }
    let mut rest = &residuals[..];
    let gain = |(piece, own, tested): (&Piece, Range<usize>, &Vec<usize>)| {
        let Some(residuals) = rest.split_off(..tested.len()).filter(|it| !it.is_empty()) else { return 0.0 };
        let mut followed = linear_functions(stations, piece, tested, &vec![1.0; tested.len()]);
        followed.truncate(own.len());
        let of_mixture = |lane: usize| {
            let values = Vec::from_iter(residuals.iter().map(|it| it[lane]));
            let along = followed.iter().map(|it| dot(it, &values).powi(2) / dot(it, it));
            dot(&values, &values) - along.sum::<f64>()
        };
        let square = (0..PANEL).map(of_mixture).sum::<f64>().max(0.0)
            / (PANEL * (tested.len() - followed.len())) as f64;
        // The variance of a new predictor given the others: its noise, and the field's detail within the box.
        let detail = roughness(covariance, stations.bounds(piece.cell).diagonal() / 2.0);
        square / (stations.total_precision(piece.cell).recip() + detail)
    };
    izip!(&cover.0, predictors.by_piece(), &tested).map(gain).collect()
}

/// More stations of a box than it has `predictors`, from its first to its last. None if it has no more.
fn tested(piece: &Piece, predictors: usize) -> Vec<usize> {
    let (first, count) = (piece.cell.range().start, piece.cell.count());
    let steps = if count > predictors { 0..predictors + 3 } else { 0..0 };
    steps.map(|nth| first + nth * (count - 1) / (predictors + 2)).dedup().collect()
}
