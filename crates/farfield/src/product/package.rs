//! What other parts need of the vectors on one part: some of its sites' rows, and the moments of some clusters.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tile::Doubles;

use super::expansion::View;
use super::staircase::Staircase;
use crate::tree::Id;

/// What a package has rows for, in their order. A row has a number for each vector.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// Whether it is for another node, which has no other way to the part's vectors. Its rows may then be packed.
    pub(super) is_export: bool,
    pub(super) sites: Runs,
    /// In all. Those of the sites come first.
    pub(super) rows: usize,
    /// Each with its first row.
    pub(super) moments: BTreeMap<Id, (Staircase, usize)>,
    /// The moments that several parts will have to make or to unpack.
    pub(super) shared: BTreeMap<Id, Readers>,
}

/// The parts that read one cluster's moments from a package.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Readers {
    pub first: u32,
    pub count: u32,
    /// All that any of them reads.
    pub degrees: Staircase,
}

impl Contents {
    /// How many rows that makes.
    pub fn rows(&self) -> usize {
        self.rows
    }
}

/// Ranges of one region's sites, in order and apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Runs(Vec<Range<usize>>);

impl Runs {
    /// From ranges that may overlap.
    pub fn new(mut wanted: Vec<Range<usize>>) -> Self {
        wanted.sort_unstable_by_key(|sites| sites.start);
        let mut runs: Vec<Range<usize>> = Vec::new();
        for more in wanted {
            match runs.last_mut() {
                Some(last) if more.start <= last.end => last.end = last.end.max(more.end),
                _ => runs.push(more),
            }
        }
        Self(runs)
    }

    /// How many sites they have.
    pub fn len(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<usize>> {
        self.0.iter().cloned()
    }

    /// The sites that both have.
    pub fn within(&self, others: &Self) -> Self {
        let both =
            itertools::iproduct!(&self.0, &others.0).map(|(a, b)| a.start.max(b.start)..a.end.min(b.end));
        Self(both.filter(|run| !run.is_empty()).collect())
    }

    /// Where some of their sites are among all of them.
    pub fn place(&self, sites: Range<usize>) -> Range<usize> {
        let nth = self.0.iter().position(|run| run.start <= sites.start && sites.end <= run.end);
        let nth = nth.expect("a package has the sites that its readers need");
        let first = self.0[..nth].iter().map(Range::len).sum::<usize>() + sites.start - self.0[nth].start;
        first..first + sites.len()
    }
}

/// A package whose numbers are still in pieces.
#[derive(Default)]
pub struct Packing {
    /// What the rows are.
    pub contents: Contents,
    /// The pieces, in order.
    pub numbers: Vec<Doubles>,
}

impl Packing {
    /// Adds the moments of a cluster that comes after all that it has.
    pub(super) fn push(&mut self, (cluster, degrees): (Id, Staircase), numbers: Doubles, width: usize) {
        self.contents.moments.insert(cluster, (degrees, self.contents.rows));
        self.contents.rows += numbers.len() / width;
        self.numbers.push(numbers);
    }
}

/// Contents, and the numbers of their rows.
#[derive(Clone, Copy)]
pub struct Package<'a> {
    /// What the rows are.
    pub contents: &'a Contents,
    /// There may be more after the last row.
    pub numbers: &'a [f64],
}

impl<'a> Package<'a> {
    /// The moments of a cluster, if it has them to these degrees at least.
    pub(super) fn moments(self, cluster: Id, degrees: Staircase, width: usize) -> Option<View<'a>> {
        let &(own, first) = self.contents.moments.get(&cluster).filter(|(own, _)| own.holds(degrees))?;
        Some((own, &self.numbers[first * width..]))
    }
}

/// The vectors, as one task can get at them.
pub trait Vectors {
    /// A part's own package if the part lives on this node, and otherwise its export to this node.
    fn package(&self, part: usize) -> Package<'_>;

    /// Copies the vectors at some sites of a region of this node, a row for each. The sites are given by their places
    /// in the region's [run](crate::Tree::run).
    fn gather(&self, region: usize, sites: &[u32], rows: &mut [f64]);

    /// Their own store, if the operator multiplies other vectors too.
    fn passing(&self) -> Option<&super::Passing> {
        None
    }

    /// Is shown numbers before they are used, so that a test can spoil them.
    fn watch(&self, watched: Watched, numbers: &mut [f64]);
}

/// What [`Vectors::watch`] is shown.
#[derive(Clone, Copy, Debug)]
pub enum Watched {
    /// A panel of entries.
    Entries,
    /// The values that a table is made from.
    Table,
    /// The vectors at the nodes of a cluster, or their moments.
    Weights,
    /// Their products at its nodes or its sites, or as a polynomial.
    Values,
}
