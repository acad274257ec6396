//! Sequential conditional simulation.
//!
//! The first sites are drawn exactly and fix the large scales. Each later one is drawn given its
//! nearest predecessors, which screen off the rest. The sites must come in random order.

use std::ops::Range;

use rand::Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;
use rstar::RTree;
use rstar::primitives::GeomWithData;

use crate::{Matern, Parameters, Sites};

const EXACT_SITES: usize = 1000;
const NEIGHBOURS: usize = 47;
/// Bounds the memory that weights take while they wait to be applied.
const BATCH: usize = 1 << 16;
/// The share of the variance that is moved from the nugget to the field, so that smooth fields factor.
const JITTER: f64 = 1e-11;

pub(super) fn draw(sites: &Sites, parameters: &Parameters, random: &mut impl Rng) -> Vec<f64> {
    // Noisy neighbours screen badly, so the noise is added last.
    let matern = Matern::new(&Parameters { variance: 1.0, nugget: JITTER, ..*parameters });
    let mut normal = || random.sample::<f64, _>(StandardNormal);

    let factor = cholesky(&matern, sites, sites.len().min(EXACT_SITES));
    let shocks: Vec<f64> = factor.iter().map(|_| normal()).collect();
    let mut field: Vec<f64> = factor.iter().map(|row| dot_by_fours(row, &shocks)).collect();
    while field.len() < sites.len() {
        let batch = field.len()..sites.len().min(field.len() + field.len().min(BATCH));
        for Conditional { weights, deviation } in conditionals(&matern, sites, batch) {
            let mean: f64 = weights.iter().map(|&(site, weight)| weight * field[site as usize]).sum();
            field.push(mean + deviation * normal());
        }
    }

    let noise = (parameters.nugget - JITTER * parameters.variance).max(0.0).sqrt();
    field.into_iter().map(|value| parameters.variance.sqrt() * value + noise * normal()).collect()
}

/// A site's distribution, given the values at earlier sites.
struct Conditional {
    weights: Vec<(u32, f64)>,
    deviation: f64,
}

fn conditionals(matern: &Matern, sites: &Sites, batch: Range<usize>) -> Vec<Conditional> {
    let points = sites.points().zip(0..batch.end as u32);
    let tree = RTree::bulk_load(points.map(|(point, site)| GeomWithData::new(point, site)).collect());
    let conditional = |site: usize| {
        let nearest = tree.nearest_neighbor_iter(sites.point(site)).map(|found| found.data);
        let mut group: Vec<u32> = nearest.filter(|&other| other < site as u32).take(NEIGHBOURS).collect();
        group.push(site as u32);
        let mut factor = cholesky(matern, &sites.select(&group), group.len());
        let mut weights = factor.pop().expect("the site's own row");
        let deviation = weights.pop().expect("its pivot");
        for (last, row) in factor.iter().enumerate().rev() {
            weights[last] /= row[last];
            let solved = weights[last];
            weights[..last].iter_mut().zip(row).for_each(|(weight, entry)| *weight -= solved * entry);
        }
        Conditional { weights: group.into_iter().zip(weights).collect(), deviation }
    };
    batch.into_par_iter().map(conditional).collect()
}

/// The rows of the lower factor for the first `count` sites. Unlike the tile kernels, it rounds
/// alike on every CPU, so that a seed names one data set.
fn cholesky(matern: &Matern, sites: &Sites, count: usize) -> Vec<Vec<f64>> {
    let covariance = matern.tile(sites, 0..count, 0..count);
    let mut factor: Vec<Vec<f64>> = Vec::with_capacity(count);
    for site in 0..count {
        let mut row = Vec::with_capacity(site + 1);
        for (earlier, above) in factor.iter().enumerate() {
            row.push((covariance.get(earlier, site) - dot_by_fours(&row, above)) / above[earlier]);
        }
        row.push((covariance.get(site, site) - dot_by_fours(&row, &row)).max(JITTER).sqrt());
        factor.push(row);
    }
    factor
}

/// Over the length of `short`, in four sums that the compiler can keep in one vector, unlike [`tile::dot`]'s one.
fn dot_by_fours(short: &[f64], long: &[f64]) -> f64 {
    let ((a, a_tail), (b, b_tail)) = (short.as_chunks::<4>(), long[..short.len()].as_chunks::<4>());
    let sums = a.iter().zip(b).fold([0.0; 4], |sums, (a, b)| std::array::from_fn(|i| sums[i] + a[i] * b[i]));
    sums.iter().sum::<f64>() + a_tail.iter().zip(b_tail).map(|(a, b)| a * b).sum::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulate::{Layout, Simulation};

    /// Whitened by the exact factor, a true draw is independent standard normals.
    #[test]
    fn samples_follow_the_model() {
        let cases = [
            (Layout::Uniform, 0.3, 0.5, 0.0),
            (Layout::Cities, 0.05, 0.8, 0.1),
            (Layout::Cube, 0.1, 1.5, 1e-3),
            (Layout::Sphere, 1000.0, 10.0, 0.01),
        ];
        for (layout, range, smoothness, nugget) in cases {
            let parameters = Parameters { variance: 3.0, range, smoothness, nugget };
            let sample = Simulation { layout, parameters, sites: 2000, seed: 7 }.draw().unwrap();
            let mut white = Vec::new();
            for (row, value) in
                cholesky(&Matern::new(&parameters), &sample.sites(), 2000).iter().zip(sample.values())
            {
                white.push((value - dot_by_fours(&white, row)) / row[white.len()]);
            }
            for part in white.chunks(EXACT_SITES) {
                let count = part.len() as f64;
                let score = (dot_by_fours(part, part) - count) / (2.0 * count).sqrt();
                assert!(score.abs() < 4.0, "{layout}: {score} standard deviations");
            }
        }
    }
}
