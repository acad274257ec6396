//! How vectors on all the sites are cut up and dealt over a gang.

use std::ops::Range;

use ptg::{Home, USUAL_STRANDS};
use tile::PANEL;

use super::partition::Partition;

/// Runs of consecutive sites. A span is to a product what a tile row is to a factor.
#[derive(Clone, Copy, Debug)]
pub struct Spans {
    /// In all, with any padding. A multiple of [`PANEL`].
    pub sites: usize,
    /// Sites in a span. Likewise.
    pub size: usize,
    /// Nodes in the gang.
    pub nodes: usize,
    partition: Partition,
}

impl Spans {
    /// In equal stretches.
    pub fn new(sites: usize, size: usize, nodes: usize) -> Self {
        Self { sites, size, nodes, partition: Partition::even(sites.div_ceil(size), nodes) }
    }

    /// In stretches whose `costs` are in proportion to the nodes' `shares`.
    pub fn weighed(self, shares: &[u16], costs: &[u16]) -> Self {
        Self { partition: self.partition.weighed(shares, costs), ..self }
    }

    /// How many spans there are.
    #[inline]
    pub fn count(&self) -> usize {
        self.sites.div_ceil(self.size)
    }

    /// The sites of a span.
    #[inline]
    pub fn range(&self, span: usize) -> Range<usize> {
        span * self.size..self.sites.min((span + 1) * self.size)
    }

    /// The same, in cells of [`PANEL`] sites.
    pub fn cells(&self, span: usize) -> Range<usize> {
        let sites = self.range(span);
        sites.start / PANEL..sites.end / PANEL
    }

    /// A node has a stretch of spans, so that most of their neighbours are its own. If it is lost, the stretch is cut into
    /// shorter ones for its heirs. Strand 0 is left for the tiles that belong to the node as a whole.
    #[inline]
    pub fn home(&self, span: usize) -> Home {
        let node = self.partition.node_of(span);
        let stretch = self.partition.stretch(node);
        Home {
            node,
            strand: 1 + (span - stretch.start) * (USUAL_STRANDS - 1) / stretch.len().max(USUAL_STRANDS - 1),
        }
    }

    /// The spans that live on a node. There may be none.
    pub fn of_node(&self, node: usize) -> Range<usize> {
        self.partition.stretch(node)
    }
}

/// Adds `more` to the first of `sums`.
pub fn add(sums: &mut [f64], more: &[f64]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}
