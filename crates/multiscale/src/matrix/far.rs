//! Which pairs of cells are far enough apart to be [expanded](farfield::Expander), and how accurately.
//!
//! Nothing here is trusted: each expansion bounds its own error, and the check weighs those bounds by the weights of
//! the regressions. The constants only aim to make that a small share of the tolerance.

use std::sync::Arc;

use farfield::{Aim, Expander, Plan};
use geometry::{Hierarchy, SIBLINGS};
use graph::faults::{self, Place};
use operator::Entries;
use tile::{PANEL, QUAD, Quad};

use crate::basis::Basis;
use crate::detail::detail_variance;
use crate::moments::order_within;

// An entry's tolerance is the variance of the two cells' details, times the error allowed for each site, times one of these.

/// For the regressions, between cells that are three sides apart. At most one of them is near the block, and has
/// much weight.
const REGRESSED: f64 = 1e-3;
/// The first level has three quarters of all expansions, so it is allowed this many times as much.
const FIRST_LEVEL: f64 = 20.0;
/// A mixed variable has weight all over its block, so its pairs are nearer than they look.
const MIXED: f64 = 0.4;
/// That tolerance grows with the fourth power of the distance, as the weights fall at least as fast, but only this much.
const MOST_GROWTH: f64 = 1e3;
/// For the next level, where both may be in the block itself.
const HANDED_UP: f64 = 2e-3;

/// The coarse matrix's inverse is at first known only by a loose bound on its norm, so all its entries have one tolerance: this
/// share of that error, over a guess at that norm.
const COARSE: f64 = 2e-4;
/// The pairs that a level hands up cover a quarter as much of the coarse matrix as those of the level above.
const COARSE_GROWTH: f64 = 2.0;

/// With an [influence](crate::influence) most variables of upper levels are slopes. Their variance is
/// taken to fall behind that of the field's details by this factor at each level.
const SLOPES: f64 = 0.4;

/// Whatever is allowed, errors stay below this share of the variance of a detail, or they would spoil the regressions.
const MOST_ERROR: f64 = 1e-4;
/// At the first level, making a pair from entries and keeping it is cheaper than any expansion of more products.
const MOST_AT_FIRST_LEVEL: usize = 4_200;

pub(super) struct Far {
    expander: Expander,
    basis: Arc<Basis>,
    /// The error that is allowed, for each site.
    allowed: f64,
    /// From level 1.
    levels: Vec<Cells>,
}

struct Cells {
    /// About the standard deviation of each one's details.
    deviations: Vec<f64>,
    /// What each one's tolerance in the regressions is multiplied by.
    allowances: Vec<f64>,
    /// The tolerance of an entry that ends in the coarse matrix.
    coarse: f64,
    /// For a pair that is not handed up, and for one that is.
    most_orders: [usize; 2],
}

impl Far {
    /// Nothing if the covariance has no proved bound among these sites.
    pub fn new(
        basis: &Arc<Basis>,
        Entries { order, covariance }: &Entries,
        allowed: f64,
        noise: f64,
    ) -> Option<Self> {
        if order.sites.has_fourth() {
            return None;
        }
        let expander = Expander::new(covariance.clone(), covariance.accuracy(&order.sites))?;
        let moments = basis.moments();
        let (allowed, top) = (allowed / order.rows.len() as f64, basis.levels.len());
        let cells = |level: usize| 0..order.sites.len() / Hierarchy::sites_in_cell(level);
        let variance = |level: usize, cell: usize| {
            let side = 2.0 * moments.cuboid(level, cell).half.into_iter().fold(0.0, f64::max);
            let each = (Hierarchy::sites_in_cell(level) / PANEL) as f64;
            let of_slopes = basis.influence.as_ref().map_or(1.0, |_| SLOPES.powi(level as i32));
            of_slopes
                * (noise / basis.density(level, [cell; 2])
                    + each * detail_variance(covariance, side / QUAD as f64).abs())
        };
        // Each coarse variable of the padding has variance 1.
        let each = Hierarchy::sites_in_cell(top);
        let padding = ((order.sites.len() - order.rows.len()) * PANEL).div_ceil(each) as f64;
        let of_sites =
            (0..(order.rows.len() / each).max(1)).map(|cell| PANEL as f64 / variance(top, cell).powi(2));
        let inverse_norm = (of_sites.sum::<f64>() + padding).sqrt();
        let level = |level: usize| {
            let most = moments.most_order(level);
            let own = if level == 1 { order_within(moments.expansion(), MOST_AT_FIRST_LEVEL) } else { most };
            let allowance = |cell| {
                let is_mixed = basis.levels.get(level).is_some_and(|level| level.is_mixed(cell));
                (if level == 1 { FIRST_LEVEL } else { 1.0 }) * if is_mixed { MIXED } else { 1.0 }
            };
            Cells {
                deviations: cells(level).map(|cell| variance(level, cell).sqrt()).collect(),
                allowances: cells(level).map(allowance).collect(),
                coarse: COARSE * allowed / inverse_norm * COARSE_GROWTH.powi((top - level) as i32),
                most_orders: [own, most],
            }
        };
        let levels = (1..=top).map(level).collect();
        Some(Self { expander, basis: basis.clone(), allowed, levels })
    }

    /// Nothing if the cells are too near. A pair is *handed up* if its parents' pair is near, and so is made of it.
    pub fn plan(&self, level: usize, [a, b]: [usize; 2], is_handed_up: bool) -> Option<Plan> {
        if a == b {
            return None;
        }
        let Cells { deviations, allowances, coarse, most_orders } = &self.levels[level - 1];
        let moments = self.basis.moments();
        let cuboids = [a, b].map(|cell| moments.cuboid(level, cell));
        let most = MOST_ERROR / Hierarchy::sites_in_cell(level) as f64;
        let of_details = |share: f64| (share * self.allowed).min(most) * deviations[a] * deviations[b];
        let mut aim = Aim { wished: f64::INFINITY, needed: f64::INFINITY };
        if level < self.levels.len() {
            let growth = (self.remoteness(level, [a, b]) / 8.0).powi(2).min(MOST_GROWTH);
            let wished = of_details(REGRESSED * growth * allowances[a].min(allowances[b]));
            aim = Aim { wished, needed: wished };
        }
        if is_handed_up || level == self.levels.len() {
            let needed = aim.needed.min(of_details(HANDED_UP));
            aim = Aim { wished: needed.min(*coarse), needed };
        }
        self.expander.plan(
            moments.expansion(),
            cuboids,
            aim,
            most_orders[usize::from(is_handed_up || level == self.levels.len())],
        )
    }

    /// About how many cells lie as near to one as the other does: 8 for cells that are three sides apart. Two
    /// clusters may be far apart for their size and yet be neighbours, so their ancestors are asked too.
    fn remoteness(&self, level: usize, cells: [usize; 2]) -> f64 {
        let by_ancestors = |above: usize| {
            let size = SIBLINGS.pow((above - level) as u32);
            let [a, b] = cells.map(|cell| self.basis.moments().cuboid(above, cell >> size.ilog2()));
            size as f64 * a.squared_separation(b).max(1.0)
        };
        (level..=self.levels.len()).map(by_ancestors).fold(f64::INFINITY, f64::min)
    }

    /// Writes all sixteen quads, or the smooth one. Returns a bound on the Frobenius norm of their error.
    pub fn expand(&self, level: usize, cells: [usize; 2], plan: &Plan, quads: &mut [Quad]) -> f64 {
        let multipoles = cells.map(|cell| &self.basis.moments_of(level, cell).multipole);
        let (error, _) = self.expander.expand(self.basis.moments().expansion(), plan, multipoles, quads);
        faults::expose(Place::Expanded, quads.as_flattened_mut().as_flattened_mut());
        error * self.basis.mass(level, cells)
    }
}
