//! The means of a map whose variances are known, by a checked solve and no factor (Lemma 65). See `journal/next-hour.md`.
//!
//! Kriging needs `x` and `b` with `Sigma x + F b = v` and `F'x = 0`, where `F` is the basis of the mean. Conjugate gradients find
//! them with a rough far field. A fresh and finer one then gives the residual, which alone bounds the error of every mean.

mod descent;
mod preconditioner;

use std::sync::Arc;

use farfield::{Accuracy, Errors, Operator, Outline, Rows, Tree, Treecode};
use geometry::{Half, Hierarchy, Sites, halving_order, in_parallel};
use graph::faults::{self, Place};
use itertools::{Itertools, izip};
use problem::Targets;
use problem::setup::Setup;
use tile::{CompensatedSum, Intact, Sealed, Twofold, checksum_of, dot};

use self::descent::{Descent, add_scaled};
use self::preconditioner::Preconditioner;

/// No mean may be off by more than this many of its standard errors.
const TOLERANCE: f64 = 1e-3;
/// The shares of that which the iterations, the fine far field and the treecode aim at.
const FOR_ITERATIONS: f64 = 0.6;
const FOR_FAR_FIELD: f64 = 0.1;
const FOR_TREECODE: f64 = 0.1;
/// The errors of a product add up to about so many times the tolerance of one block, in the far field and in the treecode.
const BLOCKS: [f64; 2] = [100.0, 10.0];
/// The rough far field has this many times the tolerance of the fine one, whose bound is for the worst vector.
const ROUGHER: f64 = 1e3;
/// With more iterations a factor would be about as quick.
const MOST_STEPS: usize = 24;
const MOST_CHECKS: usize = 3;
/// The levels of the hierarchy whose top cells are the far field's regions.
const LEVELS: usize = 4;
/// A thread takes the treecode to about so many targets at a time.
const BATCH: usize = 8_192;
/// About what it holds for each site, and for each of the data's vectors there.
pub const BYTES: [usize; 2] = [preconditioner::BYTES + 900, 24];

/// In the data's units.
#[derive(serde::Serialize)]
pub struct Means {
    /// One for each target.
    pub means: Vec<f64>,
    /// A bound on the error of each.
    pub error: f64,
    /// Those of the mean's terms.
    pub coefficients: Vec<f64>,
    /// A bound on their errors, in standard errors.
    pub coefficient_error: f64,
}

/// Why there are none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unsolved {
    /// The iterations are too slow, or rounding keeps the bound too wide.
    Inaccurate,
    /// Numbers have changed in memory.
    Damaged,
}

/// The equations, in the order of the sites.
struct System<'a> {
    setup: &'a Setup,
    sites: &'a Sites,
    /// The values, and then the basis.
    vectors: Sealed<Vec<Vec<f64>>>,
    noise: Sealed<Vec<f64>>,
    tree: Arc<Tree>,
    /// The site at each place of the tree.
    order: Sealed<Vec<u32>>,
}

/// An `x` that has been checked.
#[derive(serde::Serialize)]
struct Solution {
    x: Vec<f64>,
    /// The combination of the data's vectors that `Sigma x` is near.
    weights: Vec<f64>,
    /// A bound on what that leaves in any prediction, in its standard errors.
    error: f64,
}

impl Means {
    /// At `targets` whose kriging variances are at most these. The data's rows must not be merged, nor have random effects.
    pub fn new(setup: &Setup, sites: &Sites, targets: &Targets, variances: &[f64]) -> Result<Self, Unsolved> {
        let system = System::new(setup, sites);
        let solution = system.solve()?;
        // Nothing else would show a fault in the treecode, so it is run twice.
        let both = in_parallel(0..2, |_| (halving_order(sites), halving_order(&targets.sites)));
        let both = both.iter().map(|orders| system.predict(&solution, (targets, variances), orders));
        let (first, second) = both.collect_tuple().expect("there are two");
        match checksum_of(&first) == checksum_of(&second) && solution.is_intact() && system.is_intact() {
            true => second.ok_or(Unsolved::Inaccurate),
            false => Err(Unsolved::Damaged),
        }
    }
}

impl Intact for System<'_> {
    fn is_intact(&self) -> bool {
        self.vectors.is_intact() && self.noise.is_intact() && self.tree.is_intact() && self.order.is_intact()
    }
}

impl<'a> System<'a> {
    fn new(setup: &'a Setup, sites: &'a Sites) -> Self {
        let vector = |nth| Vec::from_iter((0..sites.len() as u32).map(|row| setup.value_in_row(nth, row)));
        let noise = (0..sites.len()).map(|site| setup.covariance.precise_noise(sites, site).hi);
        let order = Hierarchy::order(sites, LEVELS);
        let ordered = Arc::new(sites.select(&order));
        let outline = Outline::new(&ordered, sites.len(), Hierarchy::sites_in_cell(LEVELS));
        Self {
            setup,
            sites,
            vectors: Vec::from_iter((0..setup.data_vectors()).map(vector)).into(),
            noise: Vec::from_iter(noise).into(),
            tree: Tree::new(ordered, outline).into(),
            order: order.into(),
        }
    }

    fn solve(&self) -> Result<Sealed<Solution>, Unsolved> {
        let (basis, least) = (&self.vectors[1..], self.least_noise());
        if least <= 0.0 {
            return Err(Unsolved::Inaccurate);
        }
        let preconditioner = Preconditioner::new(self.sites, &self.setup.covariance, &self.noise);
        // Taking these off a direction in turn makes it orthogonal to the basis.
        let mut duals = in_parallel(basis.iter(), |term| preconditioner.apply(term));
        let constrained = |mut direction: Vec<f64>, duals: &[Vec<f64>]| {
            for (term, dual) in basis.iter().zip(duals).chain(basis.iter().zip(duals)) {
                let along = dot(term, &direction) / dot(term, dual);
                add_scaled(&mut direction, -along, dual);
            }
            direction
        };
        (0..duals.len()).for_each(|nth| duals[nth] = constrained(std::mem::take(&mut duals[nth]), &duals[..nth]));
        let direction = |residual: &[f64]| constrained(preconditioner.apply(residual), &duals);

        let mut descent = Descent::from(vec![0.0; self.noise.len()], self.vectors[0].clone());
        self.take_off_mean(&mut descent.residual);
        let mut next = Some(direction(&descent.residual));
        // The first direction is near the solution. If the model fits, that is no longer than noise alone would make it.
        let length = next.iter().map(|x| dot(x, x)).fold(least.recip(), f64::max).sqrt();
        let tolerance = FOR_FAR_FIELD * TOLERANCE * least.sqrt() / length / BLOCKS[0];
        let (rough, mut steps) = (self.operator((ROUGHER * tolerance).min(1e-5 * least))?.without_weights(), 0);
        for _ in 0..MOST_CHECKS {
            while self.against_noise(&descent.residual) > FOR_ITERATIONS * TOLERANCE {
                tracing::info!("outer {:.1e}", self.against_noise(&descent.residual)); // TEMP
                steps += 1;
                if steps > MOST_STEPS {
                    return Err(Unsolved::Inaccurate);
                }
                let direction = next.take().unwrap_or_else(|| direction(&descent.residual));
                descent.step(direction, |x| Some(self.times(&rough, x)?.0)).ok_or(Unsolved::Damaged)?;
                self.take_off_mean(&mut descent.residual);
            }
            if !descent.x.iter().all(|entry| entry.is_finite()) {
                break;
            }
            let (solution, residual) = self.check(descent.x.into(), tolerance)?;
            let left = self.against_noise(&residual);
            tracing::info!(steps, residual = left, bound = solution.error, "checked the solve for a map's means");
            if solution.error <= (1.0 - FOR_TREECODE) * TOLERANCE {
                return Ok(solution);
            } else if left <= FOR_ITERATIONS * TOLERANCE {
                break;
            }
            descent = Descent::from(solution.x.clone(), residual);
        }
        Err(Unsolved::Inaccurate)
    }

    /// The bound of Lemma 65, and the residual. A fault in this product would not leave that small, since `x` was found without it.
    fn check(&self, x: Sealed<Vec<f64>>, tolerance: f64) -> Result<(Sealed<Solution>, Vec<f64>), Unsolved> {
        let (image, errors) = self.times(&self.operator(tolerance)?, &x).ok_or(Unsolved::Damaged)?;
        let mut residual = Vec::from_iter(izip!(&self.vectors[0], &image).map(|(value, image)| value - image));
        let weights = self.take_off_mean(&mut residual);
        // Once more from those weights, so that the residual vouches for them too.
        residual.iter_mut().zip(&image).for_each(|(entry, image)| *entry = -image);
        izip!(&weights, &*self.vectors).for_each(|(&weight, vector)| add_scaled(&mut residual, weight, vector));

        let Setup { design, covariance, .. } = self.setup;
        let (count, sill) = (x.len() as f64, covariance.at_squared_distance(0.0));
        let (length, absolute) = (dot(&x, &*x).sqrt(), x.iter().map(|entry| entry.abs()).sum::<f64>());
        let of_product = 2.0 * errors.moved[0] + covariance.entry_error(self.sites) * absolute;
        let rounding = |site: usize| {
            let sizes = weights.iter().enumerate().map(|(nth, weight)| {
                let size = design.size(nth, site) / if nth == 0 { self.setup.unit() } else { 1.0 };
                weight.abs() * (size + self.vectors[nth][site].abs())
            });
            let sizes = sizes.sum::<f64>() + image[site].abs() + self.noise[site] * x[site].abs();
            of_product + (weights.len() + 4) as f64 * f64::EPSILON * sizes
        };
        let of_residual = self.against_noise(&residual)
            + self.against_noise(&Vec::from_iter((0..x.len()).map(rounding)))
            + errors.norms * length / self.least_noise().sqrt();
        let largest = count * sill + self.noise.iter().copied().fold(0.0, f64::max);
        let error = (of_residual + self.off_the_basis(&x) * largest.sqrt()) * (1.0 + count * f64::EPSILON);
        tracing::info!("norms {:.1e} moved {:.1e} basis {:.1e}", errors.norms * length / self.least_noise().sqrt(), of_product * (count / self.least_noise()).sqrt(), self.off_the_basis(&x) * largest.sqrt()); // TEMP
        let solution = Sealed::from(Solution { x: x.to_vec(), weights, error });
        x.is_intact().then_some((solution, residual)).ok_or(Unsolved::Damaged)
    }

    /// A bound on the length of a vector's projection on the basis. It is infinite unless that is nearly orthonormal.
    fn off_the_basis(&self, x: &[f64]) -> f64 {
        let (basis, length) = (&self.vectors[1..], dot(x, x).sqrt());
        // Gershgorin's bound on the least eigenvalue of its Gram matrix.
        let disc = |a: &Vec<f64>| 2.0 * dot(a, a) - basis.iter().map(|b| dot(a, b).abs()).sum::<f64>() * 1.001;
        let least = basis.iter().map(disc).fold(1.0, f64::min).max(0.0);
        let square = |term: &Vec<f64>| {
            let sum = CompensatedSum::of_products(izip!(term, x).map(|(&term, &x)| (term, x)));
            (Twofold::from(sum).hi.abs() + 3.0 * f64::EPSILON * dot(term, term).sqrt() * length).powi(2)
        };
        (basis.iter().map(square).sum::<f64>() / least).sqrt()
    }

    /// Nothing unless every mean is within the tolerance. The sites and the targets have these halving orders.
    fn predict(
        &self,
        Solution { x, weights, error }: &Solution,
        (targets, variances): (&Targets, &[f64]),
        (of_sites, of_targets): &(Vec<u32>, Vec<u32>),
    ) -> Option<Means> {
        let (setup @ Setup { covariance, design, .. }, unit) = (self.setup, self.setup.unit());
        let (sites, new) = (Arc::new(self.sites.select(of_sites)), targets.sites.select(of_targets));
        let (length, x) = (dot(x, x).sqrt(), Vec::from_iter(of_sites.iter().map(|&site| x[site as usize])));
        let least = variances.iter().copied().fold(f64::INFINITY, f64::min).sqrt() / unit;
        let accuracy = Accuracy {
            tolerance: FOR_TREECODE * TOLERANCE * least / length.max(1.0) / BLOCKS[1],
            entry_error: covariance.entry_error(&sites).max(covariance.entry_error(&new)),
        };
        let (treecode, batches) = (Treecode::new(sites, covariance.clone()), new.len().div_ceil(BATCH).ilog2());
        let mut products = in_parallel(0..1 << batches, |nth| {
            geometry::checkpoint();
            let part = Half::whole(new.len()).part(batches, nth);
            treecode.multiply((&Rows { numbers: &x, first: 0, width: 1 }, accuracy), &new, part, nth)
        });
        products.iter_mut().for_each(|(products, _)| faults::expose(Place::Gaps, products));
        let products = products.iter().flat_map(|(all, slip)| all.iter().map(move |product| (product, slip)));
        let (mut means, mut widest) = (vec![0.0; new.len()], 0.0_f64);
        for (target, (product, slip)) in of_targets.iter().map(|&target| target as usize).zip(products) {
            let (trend, deviation) = (targets.trend(setup, target), variances[target].sqrt());
            let size = product.abs() + izip!(weights, &trend).map(|(a, b)| (a * b).abs()).sum::<f64>();
            let bound = error * deviation + unit * (slip * length + (trend.len() + 2) as f64 * f64::EPSILON * size);
            (means[target], widest) = ((product - dot(weights, &trend)) * unit, widest.max(bound));
            (bound <= TOLERANCE * deviation).then_some(())?;
        }
        let mut combination = Vec::from_iter(weights.iter().map(|weight| -weight * unit));
        combination[0] = -1.0;
        Some(Means { means, error: widest, coefficients: design.coefficients(&combination), coefficient_error: *error })
    }

    fn operator(&self, tolerance: f64) -> Result<Operator, Unsolved> {
        Operator::new(self.tree.clone(), self.setup.covariance.clone(), tolerance, 1).ok_or(Unsolved::Inaccurate)
    }

    fn times(&self, operator: &Operator, x: &[f64]) -> Option<(Vec<f64>, Errors)> {
        let mut image = vec![0.0; x.len()];
        let errors = operator.times(&self.order, x, &mut image)?;
        faults::expose(Place::Values, &mut image);
        Some((image, errors))
    }

    /// Takes a vector's least squares off it. Returns what it now has of each of the data's vectors, if it had the first once.
    fn take_off_mean(&self, vector: &mut [f64]) -> Vec<f64> {
        let weight = |term: &Vec<f64>| {
            let weight = -dot(term, &*vector);
            add_scaled(vector, weight, term);
            weight
        };
        std::iter::once(1.0).chain(self.vectors[1..].iter().map(weight)).collect()
    }

    /// The length of a vector, each of whose entries is counted in standard deviations of its site's noise.
    fn against_noise(&self, vector: &[f64]) -> f64 {
        izip!(vector, &*self.noise).map(|(entry, noise)| entry * entry / noise).sum::<f64>().sqrt()
    }

    fn least_noise(&self) -> f64 {
        self.noise.iter().copied().fold(f64::INFINITY, f64::min)
    }
}
