//! The means of a map whose variances are known, by a checked solve and no factor (Lemma 65). See `journal/decisions/next-hour.md`.
//!
//! Kriging needs `x` and `b` with `Sigma x + F b = v` and `F'x = 0`, where `F` is the basis of the mean. Conjugate gradients find
//! them with a rough far field. A fresh and finer one then gives the residual, which alone bounds the error of every mean.
//! Both have the targets among their sites, with `x` zero there, so the same products give the means.

mod descent;
mod preconditioner;

use std::hint::black_box;
use std::sync::Arc;

use farfield::{Errors, Operator, Outline, Tree};
use geometry::{Hierarchy, Sites, in_parallel};
use graph::faults::{self, Place};
use itertools::izip;
use problem::Targets;
use problem::setup::Setup;
use tile::{CompensatedSum, Intact, Sealed, Twofold, checksum_of, dot};

use self::descent::{Descent, add_scaled};
use self::preconditioner::Preconditioner;

/// No mean may be off by more than this many of its standard errors.
const TOLERANCE: f64 = 1e-3;
/// The shares of that which the iterations aim at, and the fine far field at the data and at the targets.
const FOR_ITERATIONS: f64 = 0.55;
const FOR_FAR_FIELD: f64 = 0.1;
/// It is not tried if the entries' rounding is likely to take more than this share.
const FOR_ROUNDING: f64 = 0.3;
/// The errors of a product add up to about so many times the tolerance of one block.
const BLOCKS: f64 = 100.0;
/// The rough far field has this many times the tolerance of the fine one, whose bound is for the worst vector.
const ROUGHER: f64 = 1e4;
/// With more iterations a factor would be about as quick.
const MOST_STEPS: usize = 24;
/// A step is slow if it leaves more than this share of the residual.
const SLOW: f64 = 0.3;
const MOST_CHECKS: usize = 3;
/// The levels of the hierarchy whose top cells are the far field's regions.
const LEVELS: usize = 4;
/// About what it holds for each site or target, for each site besides, and for each of the data's vectors there.
pub const BYTES: [usize; 3] = [1_000, preconditioner::BYTES + 150, 24];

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
    entry_error: f64,
    /// The values, and then the basis.
    vectors: Sealed<Vec<Vec<f64>>>,
    noise: Sealed<Vec<f64>>,
    /// Operators on the one do not share their rounding with those on the other.
    trees: [Arc<Tree>; 2],
    /// The site at each place of the tree. The targets are numbered after the data.
    order: Sealed<Vec<u32>>,
}

/// An `x` that has been checked.
#[derive(serde::Serialize)]
struct Solution {
    /// `c'x` for each target, with a bound on its error.
    fields: Vec<[f64; 2]>,
    /// The combination of the data's vectors that `Sigma x` is near.
    weights: Vec<f64>,
    /// A bound on what that leaves in any prediction, in its standard errors.
    error: f64,
}

impl Means {
    /// At `targets` whose kriging variances are at most these. The data's rows must not be merged, nor have random effects.
    pub fn new(setup: &Setup, sites: &Sites, targets: &Targets, variances: &[f64]) -> Result<Self, Unsolved> {
        let system = System::new(setup, sites, &targets.sites);
        let solution = system
            .solve(sites, variances.iter().copied().fold(f64::INFINITY, f64::min) / setup.unit().powi(2))?;
        // Nothing else would show a fault in this, so it is done twice.
        let [first, second] = [(); 2].map(|()| black_box(&solution).means(setup, targets, variances));
        match checksum_of(&first) == checksum_of(&second) && solution.is_intact() && system.is_intact() {
            true => second.ok_or(Unsolved::Inaccurate),
            false => Err(Unsolved::Damaged),
        }
    }
}

impl Solution {
    /// Nothing unless every mean is within the tolerance.
    fn means(&self, setup: &Setup, targets: &Targets, variances: &[f64]) -> Option<Means> {
        let (Self { fields, weights, error }, unit) = (self, setup.unit());
        let (mut means, mut widest) = (Vec::with_capacity(fields.len()), 0.0_f64);
        for (target, [field, slip]) in fields.iter().enumerate() {
            let (trend, deviation) = (targets.trend(setup, target), variances[target].sqrt());
            let size = field.abs() + izip!(weights, &trend).map(|(a, b)| (a * b).abs()).sum::<f64>();
            let bound = error * deviation + unit * (slip + (trend.len() + 2) as f64 * f64::EPSILON * size);
            means.push((bound <= TOLERANCE * deviation).then(|| (field - dot(weights, &trend)) * unit)?);
            widest = widest.max(bound);
        }
        // The first weight is already in the data's units.
        let mut combination = Vec::from_iter(weights.iter().map(|weight| -weight * unit));
        combination[0] = -1.0;
        let coefficients = setup.design.coefficients(&combination);
        coefficients.iter().all(|it| it.is_finite()).then_some(Means {
            means,
            error: widest,
            coefficients,
            coefficient_error: *error,
        })
    }
}

impl Intact for System<'_> {
    fn is_intact(&self) -> bool {
        self.vectors.is_intact()
            && self.noise.is_intact()
            && self.trees.iter().all(Intact::is_intact)
            && self.order.is_intact()
    }
}

impl<'a> System<'a> {
    fn new(setup: &'a Setup, sites: &Sites, targets: &Sites) -> Self {
        let vector = |nth| Vec::from_iter((0..sites.len() as u32).map(|row| setup.value_in_row(nth, row)));
        let noise = (0..sites.len()).map(|site| setup.covariance.precise_noise(sites, site).hi);
        let all = sites.followed_by(targets);
        let order = Hierarchy::order(&all, LEVELS);
        let ordered = Arc::new(all.select(&order));
        let outline = Outline::new(&ordered, all.len(), Hierarchy::sites_in_cell(LEVELS));
        let tree = Tree::new(ordered, outline);
        Self {
            setup,
            entry_error: [sites, targets, &all]
                .map(|it| setup.covariance.entry_error(it))
                .into_iter()
                .fold(0.0, f64::max),
            vectors: Vec::from_iter((0..setup.data_vectors()).map(vector)).into(),
            noise: Vec::from_iter(noise).into(),
            trees: [tree.loosened().into(), tree.into()],
            order: order.into(),
        }
    }

    /// No target's variance is below the `surest`.
    fn solve(&self, sites: &Sites, surest: f64) -> Result<Sealed<Solution>, Unsolved> {
        let (basis, least) = (&self.vectors[1..], self.least_noise());
        let count = self.noise.len() as f64;
        let is_hopeless =
            |length: f64| self.entry_error * count * length >= FOR_ROUNDING * TOLERANCE * least.sqrt();
        if is_hopeless(count.sqrt()) {
            return Err(Unsolved::Inaccurate);
        }
        let mut preconditioner = Preconditioner::new(sites, &self.setup.covariance, &self.noise);
        let constrained = |mut direction: Vec<f64>, duals: &[Vec<f64>]| {
            for (term, dual) in basis.iter().zip(duals).chain(basis.iter().zip(duals)) {
                let along = dot(term, &direction) / dot(term, dual);
                add_scaled(&mut direction, -along, dual);
            }
            direction
        };
        // Taking these off a direction in turn makes it orthogonal to the basis.
        let duals_by = |by: &Preconditioner| {
            let mut duals = in_parallel(basis.iter(), |term| by.apply(term));
            (0..duals.len())
                .for_each(|nth| duals[nth] = constrained(std::mem::take(&mut duals[nth]), &duals[..nth]));
            duals
        };
        let mut duals = duals_by(&preconditioner);
        let direction = |by: &Preconditioner, duals: &[Vec<f64>], residual: &[f64]| {
            constrained(by.apply(&residual[..self.noise.len()]), duals)
        };

        let mut descent = Descent::from(vec![0.0; self.noise.len()], self.vectors[0].clone());
        // At the targets the residual is `-c'x`.
        descent.residual.resize(self.order.len(), 0.0);
        self.take_off_mean(&mut descent.residual);
        let mut next = Some(direction(&preconditioner, &duals, &descent.residual));
        // The first direction is near the solution, whose entries are at least about 1 if the model fits.
        let length = next.iter().map(|x| dot(x, x)).fold(count, f64::max).sqrt();
        if is_hopeless(length) {
            return Err(Unsolved::Inaccurate);
        }
        let tolerance = (FOR_FAR_FIELD * TOLERANCE * least.min(surest).sqrt() / length / BLOCKS)
            .max(count * f64::EPSILON / BLOCKS);
        let (rough, mut steps) = (self.operator(0, ROUGHER * tolerance)?.without_weights(), 0);
        for nth in 1..=MOST_CHECKS {
            let mut left = self.against_noise(&descent.residual);
            while left > FOR_ITERATIONS * TOLERANCE {
                steps += 1;
                if steps > MOST_STEPS {
                    return Err(Unsolved::Inaccurate);
                }
                let direction =
                    next.take().unwrap_or_else(|| direction(&preconditioner, &duals, &descent.residual));
                descent.step(direction, |x| Some(self.times(&rough, x)?.0)).ok_or(Unsolved::Damaged)?;
                self.take_off_mean(&mut descent.residual);
                let before = std::mem::replace(&mut left, self.against_noise(&descent.residual));
                if left > SLOW * before && preconditioner.tighten() {
                    duals = duals_by(&preconditioner);
                }
            }
            if !descent.x.iter().all(|entry| entry.is_finite()) {
                break;
            }
            let (solution, residual) = self.check(&descent, &self.operator(nth, tolerance)?)?;
            let slip = solution.fields.iter().map(|it| it[1]).fold(0.0, f64::max) / surest.sqrt();
            tracing::info!(
                steps,
                "a map's means are within {:.1e} + {slip:.1e} standard errors",
                solution.error
            );
            if solution.error + slip <= TOLERANCE {
                return Ok(solution);
            }
            descent = Descent::from(descent.x, residual);
        }
        Err(Unsolved::Inaccurate)
    }

    /// The bounds of Lemma 65, and the residual. The products that found `x` are the witness to this one's rounding, and to any fault in it.
    fn check(&self, descent: &Descent, fine: &Operator) -> Result<(Sealed<Solution>, Vec<f64>), Unsolved> {
        let x = Sealed::from(descent.x.clone());
        let (image, errors) = self.times(fine, &x).ok_or(Unsolved::Damaged)?;
        let mut residual =
            Vec::from_iter(izip!(&self.vectors[0], &image).map(|(value, image)| value - image));
        let weights = self.take_off_mean(&mut residual);
        // Once more from those weights, so that the residual vouches for them too.
        let mut residual = Vec::from_iter(image.iter().map(|image| -image));
        izip!(&weights, &*self.vectors)
            .for_each(|(&weight, vector)| add_scaled(&mut residual, weight, vector));

        let Setup { design, covariance, .. } = self.setup;
        let (count, sill) = (x.len() as f64, covariance.at_squared_distance(0.0));
        let (length, absolute) = (dot(&x, &*x).sqrt(), x.iter().map(|entry| entry.abs()).sum::<f64>());
        let of_product = 2.0 * errors.moved[0] + self.entry_error * absolute;
        let rounding = |site: usize| {
            let sizes = weights.iter().enumerate().map(|(nth, weight)| {
                let size = design.size(nth, site) / if nth == 0 { self.setup.unit() } else { 1.0 };
                weight.abs() * (size + self.vectors[nth][site].abs())
            });
            let sizes = sizes.sum::<f64>() + image[site].abs() + self.noise[site] * x[site].abs();
            of_product + (weights.len() + 4) as f64 * f64::EPSILON * sizes
        };
        let apart = Vec::from_iter(izip!(&residual, &descent.residual).map(|(own, witness)| own - witness));
        let of_residual = self.against_noise(&residual)
            + self.against_noise(&apart)
            + self.against_noise(&Vec::from_iter((0..x.len()).map(rounding)))
            + errors.norms * length / self.least_noise().sqrt();
        let largest = count * sill + self.noise.iter().copied().fold(0.0, f64::max);
        let error = (of_residual + self.off_the_basis(&x) * largest.sqrt()) * (1.0 + count * f64::EPSILON);
        let field = |(&image, apart): (&f64, &f64)| [image, errors.norms * length + of_product + apart.abs()];
        let fields = image.iter().zip(&apart).skip(x.len()).map(field).collect();
        let solution = Sealed::from(Solution { fields, weights, error });
        x.is_intact().then_some((solution, residual)).ok_or(Unsolved::Damaged)
    }

    /// A bound on the length of a vector's projection on the basis. It is infinite unless that is nearly orthonormal.
    fn off_the_basis(&self, x: &[f64]) -> f64 {
        let (basis, length) = (&self.vectors[1..], dot(x, x).sqrt());
        // Gershgorin's bound on the least eigenvalue of its Gram matrix.
        let disc =
            |a: &Vec<f64>| 2.0 * dot(a, a) - basis.iter().map(|b| dot(a, b).abs()).sum::<f64>() * 1.001;
        let least = basis.iter().map(disc).fold(1.0, f64::min).max(0.0);
        let square = |term: &Vec<f64>| {
            let sum = CompensatedSum::of_products(izip!(term, x).map(|(&term, &x)| (term, x)));
            (Twofold::from(sum).hi.abs() + 3.0 * f64::EPSILON * dot(term, term).sqrt() * length).powi(2)
        };
        (basis.iter().map(square).sum::<f64>() / least).sqrt()
    }

    fn operator(&self, nth: usize, tolerance: f64) -> Result<Operator, Unsolved> {
        Operator::new(self.trees[nth % 2].clone(), self.setup.covariance.clone(), tolerance, 1)
            .ok_or(Unsolved::Inaccurate)
    }

    fn times(&self, operator: &Operator, x: &[f64]) -> Option<(Vec<f64>, Errors)> {
        let (mut x, mut image) = (x.to_vec(), vec![0.0; self.order.len()]);
        x.resize(image.len(), 0.0);
        let errors = operator.times(&self.order, &x, &mut image)?;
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
