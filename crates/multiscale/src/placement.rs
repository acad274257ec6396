//! Which node has which patch.
//!
//! A patch of the two finest levels lives with its sites. Above those a node's share is a few cells, and the cells that
//! it reads round them are many times as many. So an upper level is *agglomerated*, as in multigrid: it goes to fewer
//! nodes, which then have more of it. `journal/domains.md` has the measurements.

use std::cmp::Reverse;
use std::ops::Range;

use geometry::Hierarchy;
use ptg::Home;

use super::basis::Basis;
use super::shape::{FIRST_SHARED, FIRST_TOP, MOST_CHOSEN, Shape};

/// A host of an upper level has at least this many of its blocks.
const FEWEST_BLOCKS: usize = 16;
/// The top levels are about a twentieth of the work, which their hosts are spared in spans.
const SHARE_OF_TOP: f64 = 0.05;
/// The share of all work that grows with the number of near pairs: the bands, and the regressions of level 1.
const SHARE_OF_NEAR: f64 = 0.4;
/// A span takes its memory however little work it is, so none counts for less than this share of the mean.
const LEAST_COST: f64 = 0.8;
/// Near pairs are counted at the finest level that has at most this many cells.
const MOST_COUNTED: usize = 4_096;
/// With this many sites a node has about 100 MB of near pairs at level 1.
const MOST_FOR_EARLY_BANDS: usize = 50_000;

impl Shape {
    /// Gives each node spans in proportion to its share, or equally if there are no shares. The fastest node of each
    /// group becomes its host, and gets fewer.
    pub(super) fn weighed(mut self, shares: &[u16], basis: &Basis) -> Self {
        let mut shares = if shares.len() == self.nodes { shares.to_vec() } else { vec![1_000; self.nodes] };
        let groups = self.hosts_of(FIRST_TOP);
        if self.levels > FIRST_TOP && groups < self.nodes && groups <= MOST_CHOSEN {
            let spared =
                SHARE_OF_TOP * shares.iter().map(|&share| f64::from(share)).sum::<f64>() / groups as f64;
            for group in 0..groups {
                let members = &mut shares[group * self.nodes / groups..(group + 1) * self.nodes / groups];
                let fastest = members.iter_mut().zip(0..=u8::MAX).min_by_key(|(share, _)| Reverse(**share));
                let (share, place) = fastest.expect("a group has a node");
                (*share, self.hosts.0[group]) = (share.saturating_sub(spared as u16), place);
            }
        }
        Self { spans: self.spans.weighed(&shares, &self.costs(basis)), ..self }
    }

    /// Each node's part of the work, by the same estimate.
    pub(super) fn parts(&self, basis: &Basis) -> Vec<f64> {
        let sum = |costs: &[u16]| costs.iter().map(|&cost| f64::from(cost)).sum::<f64>();
        let costs = self.costs(basis);
        let of_node = |node| {
            let has_top = self.levels > FIRST_TOP && !self.patches_of_node(FIRST_TOP, node).is_empty();
            let top = if has_top { SHARE_OF_TOP / self.hosts_of(FIRST_TOP) as f64 } else { 0.0 };
            (1.0 - SHARE_OF_TOP) * sum(&costs[self.spans.of_node(node)]) / sum(&costs) + top
        };
        (0..self.nodes).map(of_node).collect()
    }

    /// About what each span costs, in thousandths of the mean. A wide cell between clusters is near very many others.
    fn costs(&self, basis: &Basis) -> Vec<u16> {
        let mut near = vec![0; self.spans.count()];
        let fits_in_span = |&level: &usize| Hierarchy::sites_in_cell(level) <= self.spans.size;
        let level = (FIRST_SHARED..self.levels).find(|&level| self.cells_in(level) <= MOST_COUNTED);
        if let Some(level) = level.filter(fits_in_span).filter(|_| self.nodes > 1) {
            for (cell, &count) in basis.levels[level].near_counts().iter().enumerate() {
                near[cell * Hierarchy::sites_in_cell(level) / self.spans.size] += count;
            }
        }
        let mean = (f64::from(near.iter().sum::<u32>()) / near.len() as f64).max(1.0);
        let cost =
            |&near: &u32| (1.0 - SHARE_OF_NEAR + SHARE_OF_NEAR * f64::from(near) / mean).max(LEAST_COST);
        near.iter().map(|near| (1_000.0 * cost(near)) as u16).collect()
    }

    /// How many nodes a top level is spread over.
    fn hosts_of(&self, level: usize) -> usize {
        (self.blocks_in(level) / FEWEST_BLOCKS).clamp(1, self.nodes)
    }

    pub fn home_of_patch(&self, patch: usize) -> Home {
        match (self.level_of(patch), self.start_of_patch(patch)) {
            ((level @ FIRST_TOP.., nth), _) => {
                let (hosts, groups) = (self.hosts_of(level), self.hosts_of(FIRST_TOP));
                let group = nth * hosts / self.patches_in(level) * groups / hosts;
                let place = self.hosts.0.get(group).copied().unwrap_or(0);
                Home { node: group * self.nodes / groups + usize::from(place), strand: 0 }
            }
            // One heir takes all of a lost node's upper patches, since they read the near pairs that were gathered for it.
            ((2, _), site) => {
                let is_agglomerated = self.blocks_in(2) < FEWEST_BLOCKS * self.nodes;
                let group = if is_agglomerated { FEWEST_BLOCKS * Hierarchy::sites_in_cell(3) } else { 1 };
                Home { strand: 0, ..self.home_of_site(site - site % group) }
            }
            (_, site) => self.home_of_site(site),
        }
    }

    /// Whether a node makes its near pairs of level 2 before any regression, which lets the upper levels start early.
    /// It must then keep all its pairs of level 1 at once.
    pub fn bands_go_first(&self) -> bool {
        self.nodes > 1 && self.n <= MOST_FOR_EARLY_BANDS * self.nodes
    }

    /// Where the span that has a site lives.
    pub fn home_of_site(&self, site: usize) -> Home {
        self.spans.home(site / self.spans.size)
    }

    /// The patches of a level that live on one node.
    pub fn patches_of_node(&self, level: usize, node: usize) -> Range<usize> {
        let all = self.patches_of(level);
        let first_of = |node: usize| {
            let (mut low, mut high) = (all.start, all.end);
            while low < high {
                let middle = low.midpoint(high);
                if self.home_of_patch(middle).node < node { low = middle + 1 } else { high = middle }
            }
            low
        };
        first_of(node)..first_of(node + 1)
    }

    /// Those of each of some levels in turn.
    pub fn patches_on(&self, node: usize, levels: impl Iterator<Item = usize>) -> std::vec::IntoIter<usize> {
        Vec::from_iter(levels.flat_map(|level| self.patches_of_node(level, node))).into_iter()
    }

    /// The blocks of a level that live on one node.
    pub fn blocks_of_node(&self, level: usize, node: usize) -> Range<usize> {
        let patches = self.patches_of_node(level, node);
        if patches.is_empty() {
            0..0
        } else {
            self.patch(patches.start).1.start..self.patch(patches.end - 1).1.end
        }
    }
}
