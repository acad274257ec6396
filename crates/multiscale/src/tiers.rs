//! How vectors in the wavelet basis are cut up.
//!
//! A *tier* is two levels. A span of the first tier is a span of sites, and hands the smooth variables of its second
//! level to a span of the next tier. So a patch of a high level, which lies over very many sites, reads only a few
//! small tiles. Spans are numbered through all tiers, from the first.

use std::ops::Range;

use geometry::{Hierarchy, SIBLINGS};
use itertools::Itertools;
use ptg::Home;
use tile::PANEL;

use super::shape::Shape;

/// The levels of a tier.
const HEIGHT: usize = 2;
/// A span has at least this many cells of its first level.
const FEWEST_CELLS: usize = 32;

/// One tier's spans.
#[derive(Clone)]
struct Tier {
    levels: Range<usize>,
    /// The sites under each.
    size: usize,
    spans: Range<usize>,
}

impl Shape {
    fn tiers(&self) -> impl Iterator<Item = Tier> {
        let tier = |level: usize, size: usize, first: usize| {
            let (levels, size) = (
                level..self.levels.min(level + HEIGHT),
                size.max(FEWEST_CELLS * Hierarchy::sites_in_cell(level)),
            );
            Tier { levels, size, spans: first..first + self.padded().div_ceil(size) }
        };
        std::iter::successors(Some(tier(0, self.spans.size, 0)), move |below| {
            (below.levels.end < self.levels).then(|| tier(below.levels.end, below.size, below.spans.end))
        })
    }

    fn tier_of(&self, span: usize) -> Tier {
        self.tiers().find(|tier| span < tier.spans.end).expect("there is such a span")
    }

    /// The coarse variables are in the last.
    fn tier_with(&self, level: usize) -> Tier {
        self.tiers().nth(level.min(self.levels - 1) / HEIGHT).expect("every level is in a tier")
    }

    /// How many spans there are, in all tiers.
    pub fn all_spans(&self) -> usize {
        self.spans_with(self.levels).end
    }

    /// The spans that have the rotated variables of a level, or the coarse ones.
    pub fn spans_with(&self, level: usize) -> Range<usize> {
        self.tier_with(level).spans
    }

    /// Those of them that have some of these cells.
    pub fn spans_over(&self, level: usize, cells: Range<usize>) -> Range<usize> {
        self.tier_with(level).over(level, cells)
    }

    /// The same for a sorted list of cells.
    pub fn spans_of_cells(&self, level: usize, cells: &[u32]) -> impl Iterator<Item = usize> {
        let tier = self.tier_with(level);
        cells.iter().map(move |&cell| tier.over(level, cell as usize..cell as usize + 1).start).dedup()
    }

    /// Those of them that live on a node.
    pub fn spans_of_node(&self, level: usize, node: usize) -> Range<usize> {
        let (Tier { size, spans, .. }, own) = (self.tier_with(level), self.spans.of_node(node));
        let from = |span: usize| spans.start + self.padded().min(span * self.spans.size).div_ceil(size);
        from(own.start)..from(own.end)
    }

    /// The levels that a span rotates. It also has the variables of the next, which are not yet rotated.
    pub fn levels_of(&self, span: usize) -> Range<usize> {
        self.tier_of(span).levels
    }

    /// The first level of each tier.
    pub fn first_levels(&self) -> impl DoubleEndedIterator<Item = usize> + Clone + use<> {
        (0..self.levels).step_by(HEIGHT)
    }

    /// The spans of the tier below that hand their smooth variables to this one.
    pub fn spans_under(&self, span: usize) -> Range<usize> {
        let level = self.levels_of(span).start;
        level.checked_sub(1).map_or(0..0, |below| self.tier_with(below).over(level, self.cells(level, span)))
    }

    /// A span lives with the first of its sites. One of an upper tier stays with its node's halo, which has its part of the
    /// basis. Any other heir would make that again from all the sites under it.
    pub fn home_of_span(&self, span: usize) -> Home {
        let home = self.home_of_site(self.sites_of(span).start);
        if self.levels_of(span).start == 0 { home } else { Home { strand: 0, ..home } }
    }

    fn sites_of(&self, span: usize) -> Range<usize> {
        let Tier { size, spans, .. } = self.tier_of(span);
        (span - spans.start) * size..self.padded().min((span - spans.start + 1) * size)
    }

    /// The cells of a level that lie in a span. Those above the top level are the coarse matrix's panels.
    pub fn cells(&self, level: usize, span: usize) -> Range<usize> {
        let (sites, size) = (self.sites_of(span), Hierarchy::sites_in_cell(level));
        sites.start / size..sites.end / size
    }

    /// Where a level's cells are among a span's squares, which have each of its levels in turn.
    pub fn places(&self, level: usize, span: usize) -> Range<usize> {
        let (count, depth) = (self.cells(level, span).len(), level - self.levels_of(span).start);
        let first = (1..=depth as u32).map(|below| count * SIBLINGS.pow(below)).sum();
        first..first + count
    }

    /// Where one of them is.
    pub fn place(&self, level: usize, span: usize, cell: usize) -> usize {
        self.places(level, span).start + cell - self.cells(level, span).start
    }

    /// How many squares a span has in all.
    pub fn squares_of(&self, span: usize) -> usize {
        self.places(self.levels_of(span).end, span).end
    }

    /// The tile rows of the coarse matrix that overlap a span of the last tier.
    pub fn coarse_rows_of(&self, span: usize) -> Range<usize> {
        let (cells, size) = (self.cells(self.levels, span), self.tiling.tile / PANEL);
        cells.start / size..cells.end.div_ceil(size)
    }
}

impl Tier {
    fn over(&self, level: usize, cells: Range<usize>) -> Range<usize> {
        let each = self.size / Hierarchy::sites_in_cell(level);
        self.spans.start + cells.start / each..self.spans.start + cells.end.div_ceil(each)
    }
}
