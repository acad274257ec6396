//! A stand-in for the likelihood that one node evaluates in a fraction of a second: Vecchia's, by blocks.
//!
//! Each block of neighbouring sites is conditioned on the nearest earlier sites, in a coarse-to-fine order. It only
//! guides the search; nothing that a fit reports comes from it.

use std::ops::Range;

use covariance::{Covariance, Design, Model, SmallFactor};
use geometry::{Bounds, Sites};
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

use super::Value;
use super::curvature::pairs;
use crate::api::{Code, Error};

const BLOCK: usize = 32;
/// The sites that a block is conditioned on: the nearest of all earlier ones, then the nearest of ever coarser
/// ones. Those carry the long scales, which noise hides from close neighbours.
const GIVEN: [usize; 3] = [64, 32, 16];
/// How much sparser each coarser set of sites is.
const COARSER: usize = 16;
/// Neighbours are sought in this many of the nearest blocks.
const SEARCHED: usize = 8;

/// The sites in blocks, coarse to fine.
pub struct Blocks<'a> {
    rows: Vec<u32>,
    sites: Sites,
    bounds: Vec<Bounds>,
    design: &'a Design,
}

pub struct Vecchia {
    terms: Vec<Term>,
    /// One more than the mean has terms.
    width: usize,
    restricted: bool,
    /// The number of sites, less that of coefficients if the likelihood is restricted.
    observations: f64,
    /// Once this is cancelled, every evaluation fails at once.
    stop: CancellationToken,
}

/// One block's density, given its neighbours.
struct Term {
    /// The neighbours, then the block.
    sites: Sites,
    given: usize,
    /// Site by site: the mean's basis, and then the residual.
    vectors: Vec<f64>,
    /// How many blocks it stands for.
    weight: f64,
}

impl<'a> Blocks<'a> {
    pub fn new(sites: &Sites, design: &'a Design) -> Self {
        let rows = geometry::tile_order(sites, BLOCK);
        let sites = sites.select(&rows);
        let mut blocks = Self { rows, sites, bounds: Vec::new(), design };
        let bounds = |block| Bounds::of(blocks.members(block).map(|site| blocks.sites.point(site)));
        blocks.bounds = (0..blocks.rows.len().div_ceil(BLOCK)).map(bounds).collect();
        blocks
    }

    pub fn count(&self) -> usize {
        self.bounds.len()
    }

    /// The likelihood from about `most` blocks. Each level gets a like share, as each tells of its own scale.
    pub fn vecchia(&self, most: usize, restricted: bool, stop: &CancellationToken) -> Vecchia {
        let (mut sample, mut start) = (Vec::new(), 0);
        for coarseness in (0..4).rev() {
            let end = self.count() / COARSER.pow(coarseness);
            let share = if coarseness == 0 { most - sample.len() } else { most / 4 };
            let (blocks, taken) = (end - start, share.min(end - start));
            let term = |nth| (start + nth * blocks / taken, blocks as f64 / taken as f64);
            sample.extend((0..taken).map(term));
            start = end;
        }
        let terms = sample.par_iter().map(|&(block, weight)| self.term(block, weight)).collect();
        let width = self.design.vectors().len();
        let coefficients = if restricted { width - 1 } else { 0 };
        Vecchia {
            terms,
            width,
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
        let all = self.design.vectors();
        let at = |row: usize| all[1..].iter().chain(&all[..1]).map(move |vector| vector[row]);
        let vectors = chosen.iter().flat_map(|&site| at(self.rows[site as usize] as usize)).collect();
        Term { sites: self.sites.select(&chosen), given, vectors, weight }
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

impl Term {
    /// Its share of the log-determinant, and of the whitened vectors' products, pair by pair.
    fn sums(&self, covariance: &Covariance, width: usize) -> Option<(f64, Vec<f64>)> {
        let size = self.sites.len();
        let matrix = covariance.tile(&self.sites, 0..size, 0..size);
        let entry = |r, c| if r < size { matrix.get(r, c) } else { self.vectors[c * width + r - size] };
        let factor = SmallFactor::new(size + width, size, entry)?;
        let sum = |of: &dyn Fn(usize) -> f64| self.weight * (self.given..size).map(of).sum::<f64>();
        let products = pairs(width).map(|(a, b)| sum(&|c| factor.row(size + a)[c] * factor.row(size + b)[c]));
        Some((2.0 * sum(&|c| libm::log(factor.row(c)[c])), products.collect()))
    }
}

impl Vecchia {
    pub fn evaluate(&self, model: Model) -> Result<Value, Error> {
        if self.stop.is_cancelled() {
            return Err(Error::new(Code::Cancelled, "the fit was cancelled"));
        }
        let singular = || Error::new(Code::NotPositiveDefinite, "a block is singular");
        model.validate().map_err(|_| singular())?;
        let (covariance, width) = (Covariance::new(&model), self.width);
        let (mut logdet, mut gram) = (0.0, vec![0.0; width * width]);
        let each: Vec<_> = self.terms.par_iter().map(|term| term.sums(&covariance, width)).collect();
        // In the terms' order, so that the threads leave no trace in the rounding.
        for sums in each {
            let (its_logdet, its_gram) = sums.ok_or_else(singular)?;
            logdet += its_logdet;
            pairs(width).zip(its_gram).for_each(|((a, b), its)| gram[a * width + b] += its);
        }
        // The residual comes last, so its pivot is what generalized least squares leaves of it.
        let gram = SmallFactor::new(width, width, |a, b| gram[a * width + b]).ok_or_else(singular)?;
        let pivot = |r: usize| gram.row(r)[r] * gram.row(r)[r];
        if self.restricted {
            logdet += (0..width - 1).map(|r| libm::log(pivot(r))).sum::<f64>();
        }
        let quadratic = pivot(width - 1);
        let loglik = -0.5 * (self.observations * libm::log(std::f64::consts::TAU) + logdet + quadratic);
        loglik
            .is_finite()
            .then_some(Value { loglik, logdet, quadratic, coefficients: None })
            .ok_or_else(singular)
    }
}
