//! One field's distribution at a block of sites, given its values at as many earlier sites as that takes.

use geometry::Sites;
use rayon::prelude::*;
use tile::{Dense, Original, PANEL, Strided};

use super::blocks::Blocks;
use crate::{Covariance, Model};

/// The share of the variance that is added to the diagonal, so that smooth fields factor.
pub(super) const JITTER: f64 = 1e-12;
/// More neighbours would only average out the jitter, where a site has less than this share of the variance left.
const NEGLIGIBLE: f64 = 1e3 * JITTER;
/// Beside its landmarks, a block starts with this many neighbours. They are doubled until the further half matters little:
const FEWEST_NEIGHBOURS: usize = 192;
/// until it explains no more than this share of what is left of any member's variance,
const TOLERANCE: f64 = 0.01;
/// or until the limit. That is the larger of this number, and what the flops of a level pay for.
const MOST_NEIGHBOURS: usize = 768;
const FLOPS_A_LEVEL: f64 = 5e10;
/// A simulation that is more [unsettled](super::joint_draws) than this may have its spread wrong by a percent.
pub const UNSETTLED: f64 = 0.1;
/// So such a block is made again, with up to this many neighbours,
const UTMOST_NEIGHBOURS: usize = 3_072;
/// and with only so many others at once, since each takes 100 MB.
const UTMOST_BATCH: usize = 4;
/// So many blocks are prepared at once, which bounds the memory that their weights take.
const BATCH: usize = 32;

/// A field of variance one, at distinct sites.
pub(super) struct Field<'a> {
    blocks: &'a Blocks,
    sites: &'a Sites,
    covariance: Covariance,
    /// A variance below this need only be as accurate as this one.
    least_variance: f64,
}

/// The members' values are a linear map of their neighbours' values and of standard normals.
pub(super) struct Conditional {
    /// The neighbours, and then the members.
    pub sites: Vec<u32>,
    pub neighbours: usize,
    /// A row for each member. A column for each neighbour's value, and then for each member's normal.
    pub weights: Vec<f64>,
    /// The most that the further half of the neighbours explained, as for [`TOLERANCE`]. Zero if none is left out.
    pub unsettled: f64,
}

impl<'a> Field<'a> {
    /// Of a model with no extension. No variance that is below `least_variance`, in its units, will be asked about.
    pub fn new(blocks: &'a Blocks, sites: &'a Sites, model: Model, least_variance: f64) -> Self {
        let covariance = Covariance::new(&model.with("variance", 1.0).with("nugget", JITTER));
        let least_variance = (least_variance / model.variance()).max(NEGLIGIBLE);
        Self { blocks, sites, covariance, least_variance }
    }

    /// Of every block in turn.
    pub fn conditionals(&self) -> impl Iterator<Item = Conditional> {
        self.blocks.levels.iter().enumerate().flat_map(move |(nth, level)| {
            let paid = libm::cbrt(3.0 * FLOPS_A_LEVEL / level.len() as f64) as usize;
            let most = paid.max(MOST_NEIGHBOURS);
            level.chunks(BATCH).flat_map(move |batch| {
                geometry::checkpoint();
                let made = |members: &Vec<u32>| self.conditional(nth, members, most);
                let mut blocks: Vec<_> = batch.par_iter().map(made).collect();
                let is_short = |(block, _): &(&mut Conditional, _)| {
                    block.unsettled > UNSETTLED && most < UTMOST_NEIGHBOURS
                };
                for some in
                    Vec::from_iter(blocks.iter_mut().zip(batch).filter(is_short)).chunks_mut(UTMOST_BATCH)
                {
                    geometry::checkpoint();
                    some.par_iter_mut().for_each(|(block, members)| {
                        **block = self.conditional(nth, members, UTMOST_NEIGHBOURS);
                    });
                }
                blocks
            })
        })
    }

    fn conditional(&self, level: usize, members: &[u32], most: usize) -> Conditional {
        let landmarks = self.blocks.landmarks(level, members);
        let mut earlier =
            self.blocks.nearest(members).filter(|site| landmarks.binary_search(site).is_err()).peekable();
        let (mut sites, mut nearest) = (landmarks.clone(), FEWEST_NEIGHBOURS);
        loop {
            sites.extend(earlier.by_ref().take(landmarks.len() + nearest - sites.len()));
            let neighbours = sites.len();
            sites.extend(members);
            let rows = Vec::from_iter(sites.iter().map(|&site| self.blocks.row(site)));
            let factor = self.factor(&self.sites.select(&rows));
            let unsettled =
                earlier.peek().map_or(0.0, |_| self.further_half(&factor, neighbours, nearest / 2));
            if unsettled <= TOLERANCE || 2 * nearest > most {
                return Conditional {
                    weights: weights(factor, neighbours),
                    sites: rows,
                    neighbours,
                    unsettled,
                };
            }
            sites.truncate(neighbours);
            nearest *= 2;
        }
    }

    /// The Cholesky factor of their covariance matrix. More jitter is added if rounding demands it.
    fn factor(&self, sites: &Sites) -> Dense {
        let (count, more) = (sites.len(), std::iter::successors(Some(JITTER), |jitter| Some(4.0 * jitter)));
        let attempt = |jitter: f64| {
            let mut matrix = Dense::from_panels(count, count, |p, panel| {
                let (lower, upper) = panel.split_at_mut(count.min((p + 1) * PANEL));
                self.covariance.panels_between((sites, 0..count), (sites, 0..lower.len()))(p, lower);
                upper.fill([0.0; PANEL]);
            });
            (0..count).for_each(|site| matrix.set(site, site, 1.0 + jitter));
            matrix.cholesky().is_ok().then_some(matrix)
        };
        more.take_while(|jitter| jitter.is_finite()).find_map(attempt).expect("correlations are at most one")
    }

    /// See [`Conditional::unsettled`]. What is left of a member's variance is taken given the members before it too.
    fn further_half(&self, factor: &Dense, neighbours: usize, half: usize) -> f64 {
        let members = factor.rows() - neighbours;
        let own = Dense::from_fn(members, members, |r, c| factor.get(neighbours + r, neighbours + c));
        let mut explained =
            Dense::from_fn(half, members, |r, c| factor.get(neighbours + c, neighbours - 1 - r));
        explained.solve_transposed(Original::from(own).whole());
        let share = |member: usize| {
            let left = factor.get(neighbours + member, neighbours + member).powi(2);
            let squares = explained.panels().flat_map(|panel| panel[member]).map(|entry| entry * entry);
            squares.sum::<f64>() * left / left.max(self.least_variance)
        };
        (0..members).map(share).fold(0.0, f64::max)
    }
}

/// See [`Conditional::weights`].
fn weights(mut factor: Dense, neighbours: usize) -> Vec<f64> {
    let (count, members) = (factor.rows(), factor.rows() - neighbours);
    // With the identity in the members' corner, one solve turns their rows into weights and leaves that corner alone.
    let mut rows = Dense::from_fn(members, count, |r, c| factor.get(neighbours + r, c));
    for (r, c) in itertools::iproduct!(neighbours..count, 0..count) {
        factor.set(r, c, f64::from(r == c));
    }
    rows.solve(Original::from(factor).whole());
    itertools::iproduct!(0..members, 0..count).map(|(r, c)| rows.get(r, c)).collect()
}

impl Conditional {
    pub fn members(&self) -> &[u32] {
        &self.sites[self.neighbours..]
    }

    /// A row of `count` values for each member, from such a row for each column of the weights.
    pub fn apply(&self, inputs: &[f64], count: usize) -> Vec<f64> {
        let mut values = vec![0.0; self.members().len() * count];
        tile::add_matrix_product(
            &mut values,
            Strided::by_rows(&self.weights, self.sites.len()),
            inputs,
            count,
        );
        values
    }
}
