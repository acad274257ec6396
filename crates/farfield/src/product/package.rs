//! What other regions need of the vectors on one region: some of its sites' rows, and the moments of some clusters.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tile::Doubles;

use super::expansion::View;
use crate::{Orders, rank};

/// What a package has rows for, in their order. A row has a number for each vector.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// In the tree's order, and apart.
    pub(super) sites: Vec<Range<usize>>,
    /// By cluster.
    pub(super) moments: BTreeMap<usize, Orders>,
}

impl Contents {
    /// Sites that may overlap, and moments.
    pub(super) fn new(mut wanted: Vec<Range<usize>>, moments: BTreeMap<usize, Orders>) -> Self {
        wanted.sort_unstable_by_key(|sites| sites.start);
        let mut sites: Vec<Range<usize>> = Vec::new();
        for more in wanted {
            match sites.last_mut() {
                Some(last) if more.start <= last.end => last.end = last.end.max(more.end),
                _ => sites.push(more),
            }
        }
        Self { sites, moments }
    }

    /// How many rows that makes.
    pub fn rows(&self) -> usize {
        self.rows_before(usize::MAX)
    }

    fn rows_before(&self, cluster: usize) -> usize {
        let moments = self.moments.range(..cluster).map(|(_, &orders)| rank(orders));
        self.sites.iter().map(Range::len).chain(moments).sum()
    }
}

/// A package whose numbers are still in pieces.
pub struct Packing<'a> {
    /// What the rows are.
    pub contents: Contents,
    pub(super) sites: Vec<&'a [f64]>,
    pub(super) moments: Vec<Doubles>,
}

impl Packing<'_> {
    /// The pieces, in order.
    pub fn numbers(&self) -> impl Iterator<Item = &[f64]> {
        self.sites.iter().copied().chain(self.moments.iter().map(|moments| &moments[..]))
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
    /// The rows of some sites that it has.
    pub(super) fn sites(self, sites: &Range<usize>, width: usize) -> &'a [f64] {
        let before = self.contents.sites.iter().take_while(|own| own.start < sites.start);
        let first: usize = before.map(|own| own.end.min(sites.start) - own.start).sum();
        &self.numbers[first * width..][..sites.len() * width]
    }

    /// The moments of a cluster that it has.
    pub(super) fn moments(self, cluster: usize, width: usize) -> View<'a> {
        (self.contents.moments[&cluster], &self.numbers[self.contents.rows_before(cluster) * width..])
    }
}
