//! What cutting each box of a cover would gain.
//!
//! The error of the best predictor has a covariance `g` with the field at each station, and its weight there is `g` times
//! the station's precision. So a box is too large if `g` is far from what its mean and slopes can follow. We look at a few
//! of its stations, for random mixtures of the targets.

use covariance::Covariance;
use itertools::{Itertools, izip};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{PANEL, dot};

use super::cover::{Cover, Piece, roughness};
use super::predictors::{covariances, linear_functions};
use super::regression::{Group, Regression};

/// For each piece: about the sum over the targets of what it adds to their variances, as shares of their `scales`.
pub(super) fn gains(
    covariance: &Covariance,
    (regression, cover): (&Regression, &Cover),
    group: Group,
    scales: &[f64],
) -> Vec<f64> {
    let (predictors, stations) = (&regression.predictors, regression.predictors.stations);
    let mut random = ChaCha8Rng::seed_from_u64(predictors.count() as u64);
    let mut signed = |size: f64| std::array::from_fn(|_| if random.random() { size } else { -size });
    let mixtures: Vec<[f64; PANEL]> = scales.iter().map(|scale| signed(scale.sqrt().recip())).collect();
    let tested =
        Vec::from_iter(izip!(&cover.0, predictors.by_piece()).map(|(piece, own)| tested(piece, own.len())));
    let sites = stations.select(&tested.concat());
    let mut residuals = predictors.at(covariance, &regression.mixed(&mixtures), &sites);
    if let Some(new_sites) = group.new_sites {
        let of_targets = covariances(covariance, &sites, (new_sites, group.part.range()), &mixtures);
        izip!(residuals.as_flattened_mut(), of_targets.as_flattened()).for_each(|(it, own)| *it -= own);
    }
    let mut rest = &residuals[..];
    let gain = |(piece, own, tested): (&Piece, std::ops::Range<usize>, &Vec<usize>)| {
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
        let detail = roughness(covariance, stations.bounds(piece.cell).diagonal() * super::knob("STEP", 0.5));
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
