//! A stand-in for the likelihood that one node evaluates in a fraction of a second: Vecchia's, by blocks.
//!
//! Each block of neighbouring sites is conditioned on the nearest earlier sites, in a coarse-to-fine order. It only
//! guides the search; nothing that a fit reports comes from it.

use std::f64::consts::{SQRT_2, TAU};
use std::ops::Range;
use std::sync::Arc;

use covariance::{Covariance, Design, Extension, Model, Role, SmallFactor};
use geometry::{Bounds, DataError, MarkedSites, Metric, Sites};
use itertools::{Itertools, iproduct};
use likelihood::Gradient;
use rayon::prelude::*;
use tile::{Dense, Original};
use tokio_util::sync::CancellationToken;

use crate::api::{Code, Error};
use crate::optimizer::Value;

/// The sites in a block.
pub const BLOCK: usize = 32;
/// The sites that a block is conditioned on: the nearest of all earlier ones, then the nearest of ever coarser
/// ones. Those carry the long scales, which noise hides from close neighbours.
const GIVEN: [usize; 3] = [64, 32, 16];
/// How much sparser each coarser set of sites is.
const COARSER: usize = 16;
/// Neighbours are sought in this many of the nearest blocks.
const SEARCHED: usize = 8;
/// Each term's sums grow with the square of the covariates, so only this many are held at once.
const TERMS_AT_ONCE: usize = 256;
/// And fewer, if theirs would take more numbers than this.
const NUMBERS_AT_ONCE: usize = 1 << 20;

/// The sites in blocks, coarse to fine.
pub struct Blocks {
    rows: Vec<u32>,
    marked: MarkedSites,
    /// As they were placed for one model.
    sites: Sites,
    bounds: Vec<Bounds>,
    design: Arc<Design>,
}

pub struct Vecchia {
    terms: Vec<Term>,
    design: Arc<Design>,
    /// Those that the gradient is by.
    parameters: Vec<usize>,
    restricted: bool,
    /// The number of sites, less that of coefficients if the likelihood is restricted.
    observations: f64,
    /// Once this is cancelled, every evaluation fails at once.
    stop: CancellationToken,
}

/// One block's density, given its neighbours.
struct Term {
    /// The neighbours, then the block.
    sites: MarkedSites,
    given: usize,
    /// Their rows in the dataset.
    rows: Vec<u32>,
    /// How many blocks it stands for.
    weight: f64,
}

impl Blocks {
    /// Neighbours are those that are nearest under this model.
    pub fn new(marked: &MarkedSites, model: &Model, design: &Arc<Design>) -> Result<Self, DataError> {
        let sites = marked.place(&model.metric())?;
        let rows = geometry::tile_order(&sites, BLOCK);
        let (marked, sites) = (marked.select(&rows), sites.select(&rows));
        let mut blocks = Self { rows, marked, sites, bounds: Vec::new(), design: design.clone() };
        let bounds = |block| Bounds::of(blocks.members(block).map(|site| blocks.sites.point(site)));
        blocks.bounds = (0..blocks.rows.len().div_ceil(BLOCK)).map(bounds).collect();
        Ok(blocks)
    }

    pub fn count(&self) -> usize {
        self.bounds.len()
    }

    /// The likelihood from about `most` blocks. Each level gets a like share, as each tells of its own scale.
    pub fn vecchia(
        &self,
        most: usize,
        restricted: bool,
        parameters: Vec<usize>,
        stop: &CancellationToken,
    ) -> Vecchia {
        let (mut sample, mut start) = (Vec::new(), 0);
        for coarseness in (0..4).rev() {
            let end = self.count() / COARSER.pow(coarseness);
            let share = if coarseness == 0 { most - sample.len() } else { most / 4 };
            let (blocks, taken) = (end - start, share.min(end - start));
            let term = |nth| (start + nth * blocks / taken, blocks as f64 / taken as f64);
            sample.extend((0..taken).map(term));
            start = end;
        }
        let sample = sample.par_iter().filter(|_| !stop.is_cancelled());
        let terms = sample.map(|&(block, weight)| self.term(block, weight)).collect();
        let width = self.design.vectors().len();
        let coefficients = if restricted { width - 1 } else { 0 };
        Vecchia {
            terms,
            design: self.design.clone(),
            parameters,
            restricted,
            observations: (self.rows.len() - coefficients) as f64,
            stop: stop.clone(),
        }
    }

    fn members(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.rows.len().min((block + 1) * BLOCK)
    }

    fn term(&self, block: usize, weight: f64) -> Term {
        let (mut chosen, mut among) = (Vec::new(), self.count());
        for count in GIVEN {
            chosen.extend(self.nearest(block, among.min(block), count, &chosen));
            among = (among / COARSER).max(1);
        }
        let given = chosen.len();
        chosen.extend(self.members(block).map(|site| site as u32));
        let rows = chosen.iter().map(|&site| self.rows[site as usize]).collect();
        Term { sites: self.marked.select(&chosen), given, rows, weight }
    }

    /// The `count` sites of the first `among` blocks that are nearest to `block`, and not `taken`.
    fn nearest(&self, block: usize, among: usize, count: usize, taken: &[u32]) -> Vec<u32> {
        let gap = |other: usize| (self.bounds[block].squared_gap(&self.bounds[other]), other);
        let distance = |site: usize| {
            let distances = self.members(block).map(|member| self.sites.squared_distance(site, member));
            (distances.fold(f64::INFINITY, f64::min), site)
        };
        let candidates = least(SEARCHED, (0..among).map(gap)).flat_map(|other| self.members(other));
        let candidates = candidates.filter(|&site| !taken.contains(&(site as u32)));
        least(count, candidates.map(distance)).map(|site| site as u32).collect()
    }
}

/// The indices with the least keys, in a total order.
fn least(count: usize, keyed: impl Iterator<Item = (f64, usize)>) -> impl Iterator<Item = usize> {
    let order = |a: &(f64, usize), b: &(f64, usize)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
    let mut keyed: Vec<_> = keyed.collect();
    if keyed.len() > count {
        keyed.select_nth_unstable_by(count, order);
        keyed.truncate(count);
    }
    keyed.sort_by(order);
    keyed.into_iter().map(|(_, index)| index)
}

/// What the terms add up to.
struct Sums {
    logdet: f64,
    /// The products of the whitened vectors, row by row.
    gram: Vec<f64>,
    /// For each parameter, the derivative of `logdet`, and minus that of `gram`.
    derivatives: Vec<(f64, Vec<f64>)>,
    /// Row by row.
    information: Vec<f64>,
}

impl Sums {
    fn add(&mut self, weight: f64, other: &Self) {
        let add = |sums: &mut [f64], more: &[f64]| {
            sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += weight * more)
        };
        self.logdet += weight * other.logdet;
        add(&mut self.gram, &other.gram);
        add(&mut self.information, &other.information);
        for (sums, more) in self.derivatives.iter_mut().zip(&other.derivatives) {
            sums.0 += weight * more.0;
            add(&mut sums.1, &more.1);
        }
    }
}

impl Term {
    /// The density of the block and its neighbours, less that of the neighbours. With `B = inv(L) D inv(L)'` for a
    /// derivative `D`, that leaves the block's rows of `B`, in which the neighbours' columns count twice.
    fn sums(
        &self,
        design: &Design,
        metric: &Metric,
        covariance: &Covariance,
        derivatives: &[(Role, Covariance)],
    ) -> Option<Sums> {
        let sites = self.sites.place(metric).ok()?;
        let (size, given, model) = (sites.len(), self.given, covariance.model());
        let has_more_terms = model.has(Extension::Nested) || sites.noise().is_some();
        let mut factor = covariance.tile(&sites, 0..size, 0..size);
        factor.cholesky().ok()?;
        let logdet = (given..size).map(|d| 2.0 * factor.get(d, d).ln()).sum();
        let (factor, all) = (Original::from(factor), design.vectors());
        // A vector to a row: the mean's basis, and then the residual.
        let mut whitened =
            Dense::from_fn(all.len(), size, |r, c| all[(r + 1) % all.len()][self.rows[c] as usize]);
        whitened.solve_transposed(factor.whole());
        let identity = Dense::from_fn(size - given, size, |r, c| f64::from(given + r == c));
        let mut inverse = identity.clone();
        inverse.solve(factor.whole());
        let mut by_nugget = inverse.clone();
        by_nugget.solve_transposed(factor.whole());
        let inverse = Original::from(inverse);
        let rows_of_b = |(role, derivative): &(Role, Covariance)| {
            let mut rows = by_nugget.clone();
            match role {
                Role::Nugget => {}
                Role::Variance if !has_more_terms => {
                    let entries =
                        rows.panels_mut().flatten().flatten().zip(identity.panels().flatten().flatten());
                    entries
                        .for_each(|(entry, one)| *entry = (one - model.nugget() * *entry) / model.variance());
                }
                _ => {
                    rows = Dense::product_transposed(
                        inverse.whole(),
                        Original::from(derivative.tile(&sites, 0..size, 0..size)).whole(),
                    );
                    rows.solve_transposed(factor.whole());
                }
            }
            self.doubled(rows)
        };
        let all: Vec<_> = derivatives.iter().map(rows_of_b).collect();
        let (width, weighted) = (whitened.rows(), self.doubled(whitened.clone()));
        let with_block = |other: &Dense, first: usize| -> Vec<f64> {
            let entry = |(a, b)| {
                (0..size - given).map(|c| whitened.get(a, given + c) * other.get(b, first + c)).sum()
            };
            iproduct!(0..width, 0..width).map(entry).collect()
        };
        let trace = |rows: &Original| (0..size - given).map(|r| rows.whole().get(r, given + r)).sum();
        Some(Sums {
            logdet,
            gram: with_block(&whitened, given),
            derivatives: all
                .iter()
                .map(|rows| {
                    (trace(rows), with_block(&Dense::product_transposed(weighted.whole(), rows.whole()), 0))
                })
                .collect(),
            information: iproduct!(&all, &all)
                .map(|(a, b)| a.whole().inner_product(b.whole()) / 2.0)
                .collect(),
        })
    }

    /// Makes the neighbours' columns count twice in a product of two such tiles.
    fn doubled(&self, mut tile: Dense) -> Original {
        tile.panels_mut()
            .flat_map(|panel| &mut panel[..self.given])
            .flatten()
            .for_each(|entry| *entry *= SQRT_2);
        Original::from(tile)
    }
}

impl Vecchia {
    /// Under REML the information is still that of the whole likelihood, which is larger.
    pub fn evaluate(&self, model: Model) -> Result<Value, Error> {
        let singular = || Error::new(Code::NotPositiveDefinite, "a block is singular");
        let Sums { mut logdet, gram, derivatives, information } = self.sums(model).ok_or_else(singular)?;
        // The residual comes last, so what is orthogonal to the others is what generalized least squares leaves of it.
        let width = gram.len().isqrt();
        let gram = SmallFactor::new(width, width, |a, b| gram[a * width + b]).ok_or_else(singular)?;
        let pivot = |r: usize| gram.row(r)[r] * gram.row(r)[r];
        let along = |r: usize, form: &[f64]| {
            let weights = gram.backward((0..width).map(|other| f64::from(other == r)).collect());
            form.chunks(width)
                .zip(&weights)
                .map(|(row, weight)| weight * tile::dot(row, &weights))
                .sum::<f64>()
        };
        let (removed, quadratic) = (0..if self.restricted { width - 1 } else { 0 }, pivot(width - 1));
        logdet += removed.clone().map(|r| pivot(r).ln()).sum::<f64>();
        let of_logdet =
            |(trace, form): &(f64, Vec<f64>)| trace - removed.clone().map(|r| along(r, form)).sum::<f64>();
        let gradient = Gradient {
            parameters: self.parameters.clone(),
            of_logdet: derivatives.iter().map(of_logdet).collect(),
            of_quadratic: derivatives.iter().map(|(_, form)| -quadratic * along(width - 1, form)).collect(),
            information: information.chunks(derivatives.len().max(1)).map(<[f64]>::to_vec).collect(),
            error_bound: None,
        };
        let loglik = -0.5 * (self.observations * TAU.ln() + logdet + quadratic);
        let value = Value { model, loglik, quadratic, error: 0.0, gradient, coefficients: None };
        (loglik.is_finite() && value.gradient.is_finite()).then_some(value).ok_or_else(singular)
    }

    /// Nothing if a block is singular, or if the fit has been cancelled.
    fn sums(&self, model: Model) -> Option<Sums> {
        let (covariance, roles) =
            (Covariance::new(&model), model.parameters().map(|it| it.role).collect_vec());
        let derivatives =
            self.parameters.iter().map(|&index| (roles[index], covariance.derivative(index))).collect_vec();
        let metric = model.metric();
        let of_term = |term: &Term| {
            if self.stop.is_cancelled() {
                None
            } else {
                term.sums(&self.design, &metric, &covariance, &derivatives)
            }
        };
        let numbers = self.design.vectors().len().pow(2) * (1 + derivatives.len());
        let mut total: Option<Sums> = None;
        for terms in self.terms.chunks((NUMBERS_AT_ONCE / numbers).clamp(1, TERMS_AT_ONCE)) {
            let each: Vec<_> = terms.par_iter().map(of_term).collect::<Option<_>>()?;
            // In the terms' order, so that the threads leave no trace in the rounding. The first stands only for itself.
            for (term, sums) in terms.iter().zip(each) {
                match &mut total {
                    Some(total) => total.add(term.weight, &sums),
                    None => total = Some(sums),
                }
            }
        }
        total
    }
}
