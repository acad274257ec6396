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

/// How many nodes a level with so many blocks is worth spreading over.
fn most_hosts(level: usize, blocks: usize) -> usize {
    match level {
        0 | 1 => usize::MAX,
        2 => (blocks / 16).max(1),
        FIRST_TOP.. => (blocks / 48).max(1),
    }
}

/// The nodes that have the top levels and no span. They are taken only where spans do not divide evenly, so that the
/// busiest of the other nodes has no more for it.
pub(super) fn spare_nodes(sites: usize, span: usize, levels: usize, nodes: usize) -> usize {
    let (spans, wanted) =
        (sites.div_ceil(span), most_hosts(FIRST_TOP, sites / Hierarchy::sites_in_cell(FIRST_TOP + 1)));
    let spare = wanted.min(nodes - spans.div_ceil(spans.div_ceil(nodes)));
    if levels > FIRST_TOP && 2 * spare >= wanted { spare } else { 0 }
}

impl Shape {
    pub fn home_of_patch(&self, patch: usize) -> Home {
        let ((level, nth), spare) = (self.level_of(patch), self.spans.spare);
        let nodes = if level >= FIRST_TOP && spare > 0 { 0..spare } else { spare..self.nodes };
        let hosts = most_hosts(level, self.blocks_in(level)).min(nodes.len());
        if nodes.start == spare && hosts == nodes.len() {
            return self.home_of_site(self.start_of_patch(patch));
        }
        Home { node: nodes.start + nth * hosts / self.patches_in(level) * nodes.len() / hosts, strand: 0 }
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
