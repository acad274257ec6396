//! The sites in blocks, coarse to fine, and the earlier sites that each block is conditioned on.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use covariance::{Design, Model};
use geometry::{Bounds, DataError, MarkedSites};
use itertools::Itertools;
use rayon::prelude::*;
use tile::PANEL;
use tokio_util::sync::CancellationToken;

use super::crew::Chore;
use super::terms::{Rows, Term};

/// The sites in a block.
pub const BLOCK: usize = 32;
/// The sites that a block is conditioned on: the nearest of all earlier ones, then the nearest of ever coarser
/// ones. Those carry the long scales, which noise hides from close neighbours.
const GIVEN: [usize; 3] = [96, 32, 16];
/// With more blocks than this, it is fewer. More would hardly better the start there, and a whole gang waits for it.
const GIVEN_OF_MANY: (usize, [usize; 3]) = (8_192, [64, 32, 16]);
/// A first glance at a model takes a quarter of the time with these.
const GIVEN_AT_A_GLANCE: [usize; 3] = [32, 16, 16];
/// With at most this many blocks, each is conditioned on all earlier sites, and the likelihood is exact.
const EXACT_BLOCKS: usize = 10;
/// Up to this many rows are sorted first, so that the order of the file leaves no trace. That matters where the
/// likelihood has several peaks of like height, as it has only with few sites.
const SORTED_ROWS: usize = 1 << 14;
/// How much sparser each coarser set of sites is.
const COARSER: usize = 16;
/// Neighbours are sought in at most this many of the nearest blocks: in a plane, and in space, where far more touch.
const SEARCHED: [usize; 2] = [16, 64];
/// The information costs more than the gradient, and only sets the length of a step. It comes from one term in so many,
/// but from at least so many.
const INFORMING: (usize, usize) = (8, 1_024);
/// The neighbours of so many blocks take a thread about half a millisecond.
const SOUGHT_AT_ONCE: usize = 16;

/// The coordinates of a block's sites along one axis. A short block repeats its last site.
type Lanes = [f64; BLOCK];

/// A box along the first three axes, and along any fourth.
type Boxes = [Bounds; 2];

/// The sites in blocks, coarse to fine.
pub struct Blocks {
    rows: Arc<Rows>,
    /// For each axis that is used, as the sites were placed for one model.
    axes: Vec<Vec<Lanes>>,
    /// The box round each block, then round each two of those, and so on.
    tiers: Vec<Vec<Boxes>>,
    /// The neighbours of each block and then its own sites, once they have been sought.
    conditioned: Vec<OnceLock<Arc<[u32]>>>,
}

impl Blocks {
    /// Neighbours are those that are nearest under this model.
    pub fn new(marked: &MarkedSites, model: &Model, design: &Design) -> Result<Self, DataError> {
        let sites = marked.place(&model.metric())?;
        let order = if sites.len() <= SORTED_ROWS {
            let key =
                |row: u32| (sites.placed(row as usize).map(|it| it.hi), design.vectors()[0][row as usize]);
            let sorted = (0..sites.len() as u32)
                .sorted_by(|&a, &b| key(a).partial_cmp(&key(b)).unwrap_or(Ordering::Equal))
                .collect_vec();
            geometry::tile_order(&sites.select(&sorted), BLOCK)
                .iter()
                .map(|&nth| sorted[nth as usize])
                .collect()
        } else {
            geometry::tile_order(&sites, BLOCK)
        };
        let used = if sites.has_fourth() { 4 } else { sites.parts_used().min(3) };
        let (mut axes, mut bounds) = (vec![Vec::new(); used], Vec::new());
        for rows in order.chunks(BLOCK) {
            let placed: [_; BLOCK] =
                std::array::from_fn(|nth| sites.placed(rows[nth.min(rows.len() - 1)] as usize));
            axes.iter_mut().zip(0..).for_each(|(lanes, axis)| lanes.push(placed.map(|it| it[axis].hi)));
            bounds.push([
                Bounds::of(placed.iter().map(|it| [it[0].hi, it[1].hi, it[2].hi])),
                Bounds::of(placed.iter().map(|it| [it[3].hi, 0.0, 0.0])),
            ]);
        }
        let joined = |tier: &Vec<Boxes>| {
            let joined = |two: &[Boxes]| [0, 1].map(|nth| two[0][nth].joined(&two[two.len() - 1][nth]));
            (tier.len() > 1).then(|| tier.chunks(2).map(joined).collect())
        };
        Ok(Self {
            conditioned: vec![OnceLock::new(); bounds.len()],
            tiers: std::iter::successors(Some(bounds), joined).collect(),
            rows: Arc::new(Rows::new(marked, design, order, model.effect_variance().is_some())),
            axes,
        })
    }

    pub fn count(&self) -> usize {
        self.conditioned.len()
    }

    /// Whether their likelihood is the exact one, but for rounding.
    pub fn are_exact(&self) -> bool {
        self.count() <= EXACT_BLOCKS
    }

    pub fn rows(&self) -> &Arc<Rows> {
        &self.rows
    }

    /// Those of about `most` blocks.
    pub fn terms(&self, most: usize, stop: &CancellationToken) -> Vec<Term> {
        self.terms_with(most, stop, |block| self.conditioned(block).clone())
    }

    /// Seeks the neighbours that those terms will want, a few blocks at each call.
    pub fn seeking(self: Arc<Self>, most: usize) -> Chore {
        let (sample, next) = (self.sample(most), AtomicUsize::new(0));
        Arc::new(move || {
            let count = SOUGHT_AT_ONCE * rayon::current_num_threads();
            let left = sample.get(next.fetch_add(count, Relaxed)..).unwrap_or_default();
            tile::watch::glance();
            left.par_iter().take(count).for_each(|&(block, _)| _ = self.conditioned(block));
            !left.is_empty()
        })
    }

    fn conditioned(&self, block: usize) -> &Arc<[u32]> {
        let given = if self.count() > GIVEN_OF_MANY.0 { GIVEN_OF_MANY.1 } else { GIVEN };
        self.conditioned[block].get_or_init(|| self.condition(block, given))
    }

    /// Those of the same blocks, with far fewer neighbours.
    pub fn glancing_terms(&self, most: usize, stop: &CancellationToken) -> Vec<Term> {
        self.terms_with(most, stop, |block| self.condition(block, GIVEN_AT_A_GLANCE))
    }

    fn terms_with(
        &self,
        most: usize,
        stop: &CancellationToken,
        sites: impl Fn(usize) -> Arc<[u32]> + Sync,
    ) -> Vec<Term> {
        if self.are_exact() {
            return vec![Term { sites: (0..self.rows.len() as u32).collect(), given: 0, weights: [1.0; 2] }];
        }
        let term = |&(block, weights): &(usize, [f64; 2])| {
            tile::watch::glance();
            let sites = sites(block);
            Term { given: sites.len() - self.members(block).len(), sites, weights }
        };
        self.sample(most).par_iter().filter(|_| !stop.is_cancelled()).map(term).collect()
    }

    /// About `most` blocks, each with its [weights](Term::weights). Each level gets a like share, as each tells of its own scale.
    fn sample(&self, most: usize) -> Vec<(usize, [f64; 2])> {
        let most_informing = (most.min(self.count()) / INFORMING.0).max(INFORMING.1);
        let (mut sample, mut start) = (Vec::new(), 0);
        for coarseness in (0..4).rev() {
            let end = self.count() / COARSER.pow(coarseness);
            let share =
                |most: usize| if coarseness == 0 { most - sample.len().min(most / 2) } else { most / 4 };
            let blocks = end - start;
            let taken = blocks.min(if coarseness == 0 { most - sample.len() } else { most / 4 });
            let informing = if most <= most_informing { taken } else { taken.min(share(most_informing)) };
            let term = |nth: usize| {
                let informs = nth * informing % taken < informing;
                let weights =
                    [blocks as f64 / taken as f64, f64::from(informs) * blocks as f64 / informing as f64];
                (start + nth * blocks / taken, weights)
            };
            sample.extend((0..taken).map(term));
            start = end;
        }
        // The first block has no neighbours, so it stands only for itself.
        sample[0].1 = [1.0; 2];
        sample
    }

    fn members(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.rows.len().min((block + 1) * BLOCK)
    }

    /// Its neighbours, which fill whole panels, and then its own sites.
    fn condition(&self, block: usize, given: [usize; 3]) -> Arc<[u32]> {
        let (mut chosen, mut among) = (Vec::new(), self.count());
        for count in given {
            self.add_nearest(block, among.min(block), count, &mut chosen);
            among = (among / COARSER).max(1);
        }
        self.add_nearest(block, block, chosen.len().next_multiple_of(PANEL) - chosen.len(), &mut chosen);
        chosen.into_iter().chain(self.members(block).map(|site| site as u32)).collect()
    }

    /// Adds the `count` sites of the first `among` blocks that are nearest to `block`, and not `chosen` yet.
    fn add_nearest(&self, block: usize, among: usize, count: usize, chosen: &mut Vec<u32>) {
        // No site beyond this is needed. It is the key of the furthest of the nearest so far.
        let (mut candidates, mut limit) = (Vec::with_capacity(4 * BLOCK + count), u64::MAX);
        let searched = if count > 0 { SEARCHED[usize::from(self.axes.len() > 2)] } else { 0 };
        for (gap, other) in self.by_distance(block, among).take(searched) {
            if key(gap, 0) > limit {
                break;
            }
            let is_here = |&site: &u32| u32::from(site as usize / BLOCK == other) << (site as usize % BLOCK);
            let taken = chosen.iter().map(is_here).fold(0, |all, one| all | one);
            let keys = self.nearest_squares(other, block).into_iter().zip(self.members(other));
            let free = keys.filter(|(_, site)| taken >> (site % BLOCK) & 1 == 0);
            candidates.extend(free.map(|(square, site)| key(square, site)).filter(|&key| key < limit));
            if candidates.len() >= count + BLOCK {
                limit = *candidates.select_nth_unstable(count - 1).1;
                candidates.truncate(count);
            }
        }
        if candidates.len() > count {
            candidates.select_nth_unstable(count);
        }
        chosen.extend(candidates.iter().take(count).map(|&key| key as u32));
    }

    /// The first `among` blocks with their squared gaps to `block`, the nearest first.
    fn by_distance(&self, block: usize, among: usize) -> impl Iterator<Item = (f64, usize)> {
        let [own, fourth] = &self.tiers[0][block];
        let gap_to = |other: &Boxes| own.squared_gap(&other[0]) + fourth.squared_gap(&other[1]);
        let mut heap = BinaryHeap::with_capacity(4 * SEARCHED[0]);
        heap.extend((among > 0).then_some(Reverse((0, self.tiers.len() - 1, 0))));
        std::iter::from_fn(move || {
            loop {
                let Reverse((gap, tier, index)) = heap.pop()?;
                let Some(tier) = tier.checked_sub(1) else { return Some((f64::from_bits(gap), index)) };
                let halves = [2 * index, 2 * index + 1].into_iter().filter(|half| half << tier < among);
                heap.extend(
                    halves.map(|half| Reverse((gap_to(&self.tiers[tier][half]).to_bits(), tier, half))),
                );
            }
        })
    }

    /// For each site of a `block`, the squared distance to the nearest site of an `other`.
    fn nearest_squares(&self, block: usize, other: usize) -> Lanes {
        tile::vectorized(
            #[inline(always)]
            || {
                let mut least = [f64::INFINITY; BLOCK];
                for site in 0..BLOCK {
                    let mut squares = [0.0; BLOCK];
                    for axis in &self.axes {
                        let (lanes, at) = (&axis[block], axis[other][site]);
                        for nth in 0..BLOCK {
                            squares[nth] += (lanes[nth] - at) * (lanes[nth] - at);
                        }
                    }
                    for (least, square) in least.iter_mut().zip(squares) {
                        *least = if square < *least { square } else { *least };
                    }
                }
                least
            },
        )
    }
}

/// Sorts by the leading half of a square, and then by the site, which is its other half.
fn key(square: f64, site: usize) -> u64 {
    square.to_bits() >> 32 << 32 | site as u64
}
