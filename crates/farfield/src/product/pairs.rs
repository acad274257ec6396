//! The pairs of each part, which are planned when they are first needed, and who reads what for them.

use std::sync::OnceLock;

use itertools::Itertools;

use super::Operator;
use super::moments::largest;
use super::plan::{Pair, Planner, Side};
use super::staircase::Staircase;
use crate::tree::Id;
use crate::tree::neighbours::Neighbours;

/// It is planned when either of its two regions first needs it.
pub(super) type Cover = OnceLock<Vec<Pair>>;

/// The blocks in the rows of one part, other than those that a union above it has taken.
pub(super) struct Plan {
    /// The pairs that it makes, whole, with another part.
    far: Vec<Pair>,
    /// The parts that it has a block with, unless that is dropped or left to its halves. In order.
    partners: Vec<usize>,
    /// The degrees that its far pairs, and those of the unions above, need of its moments.
    pub degrees: Option<Staircase>,
}

impl Operator {
    /// Whether the pairs of `reader` may read the vectors on `source`. A region reads its own.
    pub fn reads(&self, reader: usize, source: usize) -> bool {
        self.takes([reader, source].map(Id::of_part))
            && self.plan(reader).partners.binary_search(&source).is_ok()
    }

    /// Whether a part has a package. That of a union is made from those of its halves.
    pub fn has_package(&self, part: usize) -> bool {
        part < self.tree.regions() || self.plan(part).degrees.is_some()
    }

    /// Whether a union has any pair to multiply in [`Self::distant`].
    pub fn has_distant(&self, union: usize) -> bool {
        self.plan(union).partners.iter().any(|&source| self.takes([union, source].map(Id::of_part)))
    }

    /// The parts that may read the vectors on a part, for their pairs or for their own packages.
    pub fn readers(&self, part: usize) -> impl Iterator<Item = usize> {
        let partners = self.plan(part).partners.iter().copied();
        let parent = self.tree.above(part).next().filter(|&parent| self.has_package(parent));
        partners.filter(move |&reader| self.takes([reader, part].map(Id::of_part))).chain(parent)
    }

    pub(super) fn planner(&self) -> Planner<'_> {
        Planner { operator: self, tree: &self.tree, tolerance: self.tolerance }
    }

    fn with_rounding(&self, mut pairs: Vec<Pair>) -> Vec<Pair> {
        for Pair { sides, rounding, .. } in
            pairs.iter_mut().filter(|pair| pair.grid.is_none() && pair.turns.is_none())
        {
            let frames = sides.map(|side| &self.tree[side.0].frame);
            *rounding = self.entry_error(frames, sides.map(|side| side.1.is_some()), self.variogram(frames));
        }
        pairs
    }

    /// Both parts of a block plan it, and get the same pairs.
    pub(super) fn plan(&self, part: usize) -> &Plan {
        self.plans[part].get_or_init(|| {
            let (tree, parent) = (&self.tree, self.tree.above(part).next());
            let Neighbours { far, open, .. } = tree.neighbours(part);
            let whole =
                |&other: &usize| self.planner().whole([part.max(other), part.min(other)].map(Id::of_part));
            let far = far.iter().map(whole).collect_vec();
            let kept = far.iter().filter(|pair| !pair.is_dropped).map(|pair| pair.seen_from(part));
            let neighbours = open.iter().copied().filter(|_| part < tree.regions());
            let partners = kept.clone().map(|[_, other]| other.0.part()).chain(neighbours).sorted().collect();
            let inherited = parent.and_then(|parent| self.plan(parent).degrees);
            let degrees = kept.map(|[own, _]| own.1).fold(inherited, largest);
            Plan { far: self.with_rounding(far), partners, degrees }
        })
    }

    /// All that have a side in a part.
    pub(super) fn pairs(&self, part: usize) -> impl Iterator<Item = &Pair> {
        let open = self.tree.neighbours(part).open.iter().filter(move |_| part < self.tree.regions());
        open.flat_map(move |&other| self.cover([part.max(other), part.min(other)]))
            .chain(&self.plan(part).far)
    }

    /// The pairs between a region and one that is no later.
    fn cover(&self, regions @ [later, earlier]: [usize; 2]) -> &[Pair] {
        let partners = self.tree.partners(later);
        let covers = self.covers[later].get_or_init(|| partners.iter().map(|_| Cover::new()).collect());
        // A list of partners that has been damaged leaves entries uncovered, which the product reports.
        let Ok(nth) = partners.binary_search(&earlier) else { return &[] };
        covers[nth].get_or_init(|| {
            let mut pairs = Vec::new();
            self.planner().cover(regions.map(Id::of_part), &mut pairs);
            self.with_rounding(pairs)
        })
    }

    /// Whether the block with these rows and columns is multiplied.
    pub(super) fn takes(&self, [rows, columns]: [Id; 2]) -> bool {
        !self.is_lower_half || self.tree[rows].sites.start >= self.tree[columns].sites.start
    }

    /// Those that add to the product on a part, first those with tables. Those of one cluster come together, while its vectors are in the cache.
    pub(super) fn pairs_to_multiply(&self, part: usize) -> Vec<Pair> {
        let adds = |[own, other]: [Side; 2]| other.0.part() == part || self.takes([own.0, other.0]);
        let place = |pair: &Pair| {
            let sites = &self.tree[pair.seen_from(part)[0].0].sites;
            (pair.grid.is_none(), sites.end, sites.len())
        };
        let all = self.pairs(part).filter(|pair| !pair.is_dropped && adds(pair.seen_from(part)));
        all.copied().sorted_by_key(place).collect()
    }

    /// The sides in a part that are read by the pairs of some parts, each with its reader.
    pub(super) fn sides(
        &self,
        part: usize,
        is_reader: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (Side, usize)> {
        let ways = self.pairs(part).filter(|pair| !pair.is_dropped);
        let ways = ways.flat_map(|&Pair { sides: [a, b], .. }| [[a, b], [b, a]]);
        let is_read = move |[own, other]: &[Side; 2]| {
            own.0.part() == part && is_reader(other.0.part()) && self.takes([other.0, own.0])
        };
        ways.filter(is_read).map(|[own, other]| (own, other.0.part()))
    }

    pub(super) fn distant_degrees(&self, union: usize) -> Option<Staircase> {
        self.pairs_to_multiply(union).iter().map(|pair| pair.seen_from(union)[0].1).fold(None, largest)
    }

    /// The sides that some pairs of a part read.
    pub(super) fn sides_read(&self, part: usize, pairs: &[Pair]) -> impl Iterator<Item = Side> {
        let is_read = move |[rows, columns]: &[Side; 2]| {
            self.has_weights || rows.0.part() == part && self.takes([rows.0, columns.0])
        };
        let ways = pairs.iter().flat_map(|&Pair { sides: [a, b], .. }| [[a, b], [b, a]]);
        ways.filter(is_read).map(|[_, columns]| columns)
    }
}
