//! Sequential conditional simulation.
//!
//! The first sites are drawn exactly and fix the large scales. Each later one is drawn given its
//! nearest predecessors, which screen off the rest. The sites must come in random order, and fill their space: on
//! a line, the nearest screen badly.

use std::ops::Range;

use geometry::Sites;
use rand::Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;
use rstar::RTree;
use rstar::primitives::GeomWithData;

use crate::small_factor::dot_by_fours;
use crate::{Covariance, Model, Role, SmallFactor};

const EXACT_SITES: usize = 1000;
const NEIGHBOURS: usize = 47;
/// Bounds the memory that weights take while they wait to be applied.
const BATCH: usize = 1 << 16;
/// The share of the variance that is moved from the nugget to the field, so that smooth fields factor.
const JITTER: f64 = 1e-11;

/// Whether the nearest sites screen off the rest. They do for one rough Matérn field that is alike in all directions. With
/// a smoothness of 1.5, the whitened values in a cube already have a mean square of 1.04.
pub(super) fn suits(model: &Model) -> bool {
    model.name() == "matern" && model.shape()[0] <= 1.0
}

/// Noisy neighbours screen badly, so the noise is added last.
pub(super) fn draw(sites: &Sites, model: &Model, random: &mut impl Rng) -> Vec<f64> {
    let deviation = (model.nugget() - JITTER * model.sill()).max(0.0).sqrt();
    let field = field(sites, model, random);
    field.into_iter().map(|value| value + deviation * random.sample::<f64, _>(StandardNormal)).collect()
}

fn field(sites: &Sites, model: &Model, random: &mut impl Rng) -> Vec<f64> {
    let (sill, mut values) = (model.sill(), model.values().to_vec());
    let variances = model.parameters().zip(&mut values).filter(|pair| pair.0.role == Role::Variance);
    variances.for_each(|(_, variance)| *variance /= sill);
    let covariance = Covariance::new(&model.with_values(&values).with("nugget", JITTER));
    let mut normal = || random.sample::<f64, _>(StandardNormal);

    let exact = sites.len().min(EXACT_SITES);
    let factor = cholesky(&covariance, sites, exact);
    let shocks: Vec<f64> = (0..exact).map(|_| normal()).collect();
    let mut field = Vec::from_iter((0..exact).map(|site| dot_by_fours(factor.row(site), &shocks)));
    while let done = field.len()
        && done < sites.len()
    {
        let batch = done..sites.len().min(done + done.min(BATCH));
        for Conditional { weights, deviation } in conditionals(&covariance, sites, batch) {
            let mean = weights.iter().fold(0.0, |sum, &(site, weight)| sum + weight * field[site as usize]);
            field.push(mean + deviation * normal());
        }
    }
    field.iter_mut().for_each(|value| *value *= sill.sqrt());
    field
}

/// A site's distribution, given the values at earlier sites.
struct Conditional {
    weights: Vec<(u32, f64)>,
    deviation: f64,
}

fn conditionals(covariance: &Covariance, sites: &Sites, batch: Range<usize>) -> Vec<Conditional> {
    let point = |site| sites.point(site);
    let points = (0..batch.end).map(&point).zip(0..batch.end as u32);
    let tree = RTree::bulk_load(points.map(|(point, site)| GeomWithData::new(point, site)).collect());
    let conditional = |site: usize| {
        let nearest = tree.nearest_neighbor_iter(point(site)).map(|found| found.data);
        let mut group: Vec<u32> = nearest.filter(|&other| other < site as u32).take(NEIGHBOURS).collect();
        group.push(site as u32);
        let factor = cholesky(covariance, &sites.select(&group), group.len());
        let mut weights = factor.row(group.len() - 1).to_vec();
        let deviation = weights.pop().expect("its pivot");
        for last in (0..weights.len()).rev() {
            let row = factor.row(last);
            weights[last] /= row[last];
            let solved = weights[last];
            weights[..last].iter_mut().zip(row).for_each(|(weight, entry)| *weight -= solved * entry);
        }
        Conditional { weights: group.into_iter().zip(weights).collect(), deviation }
    };
    batch.into_par_iter().map(conditional).collect()
}

/// Of the covariance of the first `count` sites.
fn cholesky(covariance: &Covariance, sites: &Sites, count: usize) -> SmallFactor {
    let covariance = covariance.tile(sites, 0..count, 0..count);
    SmallFactor::floored(count, count, JITTER, |r, c| covariance.get(r, c))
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
            let model = Model::matern(3.0, range, smoothness, nugget);
            let sample = Simulation { layout, model, sites: 2000, seed: 7 }.draw().unwrap();
            let mut white = Vec::new();
            let factor = cholesky(&Covariance::new(&model), &sample.sites(), 2000);
            for (row, value) in (0..2000).map(|site| factor.row(site)).zip(sample.values()) {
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
