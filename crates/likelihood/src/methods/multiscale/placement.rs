//! Which node has which patch.
//!
//! A patch of the two finest levels lives with its sites. Above those a node's share is a few cells, and the cells that
//! it reads round them are many times as many. So an upper level is *agglomerated*, as in multigrid: it goes to fewer
//! nodes, which then have more of it. `journal/domains.md` has the measurements.

use std::ops::Range;

use geometry::Hierarchy;
use ptg::Home;

use super::shape::Shape;

/// The first level that is nearly all within reach of each of its hosts.
pub(super) const FIRST_TOP: usize = 3;

/// The top levels get as much of the gang as one span for this many. They are about a thirtieth of the work, but can
/// start only when level 1 has handed up its pairs, and the product waits for them.
const SPANS_FOR_TOP: usize = 12;
/// A host of level 2 has at least this many of its blocks.
const FEWEST_BLOCKS: usize = 16;

/// With this many sites a node has about 100 MB of near pairs at level 1.
const MOST_FOR_EARLY_BANDS: usize = 50_000;

/// The share of the gang that the top levels get, counted in spans.
pub(super) fn work_of_top(spans: usize, levels: usize) -> usize {
    if levels > FIRST_TOP { spans.div_ceil(SPANS_FOR_TOP) } else { 0 }
}

impl Shape {
    pub fn home_of_patch(&self, patch: usize) -> Home {
        match (self.level_of(patch), self.start_of_patch(patch)) {
            ((level @ FIRST_TOP.., nth), _) => self.spans.home_of_other_work(nth, self.patches_in(level)),
            ((2, _), site) if self.blocks_in(2) < FEWEST_BLOCKS * self.nodes => {
                self.home_of_site(site - site % (FEWEST_BLOCKS * Hierarchy::sites_in_cell(3)))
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

    /// Their blocks.
    pub fn blocks_of_node(&self, level: usize, node: usize) -> Range<usize> {
        let patches = self.patches_of_node(level, node);
        if patches.is_empty() {
            0..0
        } else {
            self.patch(patches.start).1.start..self.patch(patches.end - 1).1.end
        }
    }
}
