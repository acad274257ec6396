//! The passes up and down a region's clusters.
//!
//! A cluster's moments are made in one way only: from its sites if it is small, and otherwise from the moments of its
//! halves. A moment does not depend on how many others are made with it. So it has the same bits whether its reader is
//! sent it, or is sent the sites and makes it.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use tile::Doubles;

use super::Operator;
use super::expansion::{Expansion, Space, View, Way};
use super::narrowing::Narrowing;
use super::package::{Contents, Package, Runs, Vectors, Watched};
use super::plan::Side;
use super::staircase::Staircase;
use crate::Tree;
use crate::tree::Id;

/// A cluster of at most this many sites has about as many moments, so they are made from its sites.
const SMALL: usize = 384;

/// For each interpolated cluster, all the degrees that are read of it.
pub(super) type Needs = BTreeMap<Id, Staircase>;

/// The least degrees that have both.
pub(super) fn largest(a: Option<Staircase>, b: Option<Staircase>) -> Option<Staircase> {
    a.into_iter().chain(b).reduce(Staircase::union)
}

/// The halves whose moments give those of a cluster. Nothing if they come from its sites.
pub(super) fn made_from(tree: &Tree, id: Id) -> Option<[Id; 2]> {
    (tree.is_union(id) || tree[id].sites.len() > SMALL).then(|| tree.children(id))?
}

/// What some pairs read of one part.
#[derive(Default)]
pub(super) struct Wanted {
    pub moments: Needs,
    /// The clusters that are taken at their sites.
    pub sites: FxHashSet<Id>,
    /// Those within which something smaller is read.
    above: FxHashSet<Id>,
}

impl Wanted {
    pub fn new(tree: &Tree, sides: impl IntoIterator<Item = Side>) -> Self {
        let mut wanted = Self::default();
        for (id, degrees) in sides {
            match largest(degrees, degrees.and(wanted.degrees(id))) {
                Some(degrees) => _ = wanted.moments.insert(id, degrees),
                None => _ = wanted.sites.insert(id),
            }
            for outer in tree.path(id).skip(1).take_while(|outer| outer.part() == id.part()) {
                if !wanted.above.insert(outer) {
                    break;
                }
            }
        }
        wanted
    }

    pub fn degrees(&self, id: Id) -> Option<Staircase> {
        self.moments.get(&id).copied()
    }

    /// Those that have moments.
    pub fn sides(&self) -> impl Iterator<Item = Side> {
        self.moments.iter().map(|(&id, &degrees)| (id, Some(degrees)))
    }

    /// The halves of a cluster, if something within it is read.
    pub fn within(&self, tree: &Tree, id: Id) -> impl Iterator<Item = Id> + use<> {
        self.above.contains(&id).then(|| tree.children(id)).flatten().into_iter().flatten()
    }
}

/// All that one task reads of one part.
pub(super) struct Known<'a> {
    tree: &'a Tree,
    space: Space,
    narrowing: &'a Narrowing,
    package: Package<'a>,
    /// The sites that the package does not bring, or has only packed, and their rows.
    gathered: (Runs, Doubles),
    /// The moments that the package does not bring, or has only packed.
    made: FxHashMap<Id, Expansion>,
}

impl<'a> Known<'a> {
    pub fn new(
        operator: &'a Operator,
        (part, package): (usize, Package<'a>),
        wanted: &Wanted,
        vectors: &dyn Vectors,
    ) -> Self {
        let (tree, space, narrowing) = (&*operator.tree, operator.space(), &operator.narrowing);
        let mut known = Self {
            tree,
            space,
            narrowing,
            package,
            gathered: Default::default(),
            made: FxHashMap::default(),
        };
        let missing =
            wanted.moments.iter().filter(|&(&id, &it)| package.moments(id, it, space.width).is_none());
        let runs = Runs::new(
            missing.map(|(id, _)| id).chain(&wanted.sites).map(|&id| tree.within_region(id)).collect(),
        );
        if known.is_packed() {
            let (all, runs) = (&package.contents.sites, runs.within(&package.contents.sites));
            known.gathered.1 = narrowing.unpack_sites(package.numbers, [all, &runs]);
            known.gathered.0 = runs;
        } else if !package.contents.is_export {
            known.gathered.1 = gather(operator, (part, &runs), vectors);
            known.gathered.0 = runs;
        }
        known.climb(Id::of_part(part), None, wanted);
        known.made.values_mut().for_each(|made| vectors.watch(Watched::Weights, &mut made.numbers));
        known
    }

    fn is_packed(&self) -> bool {
        self.package.contents.is_export && !self.narrowing.keeps_all()
    }

    /// The rows of a cluster that was wanted at its sites.
    pub fn sites(&self, id: Id) -> &[f64] {
        let (runs, rows) = match self.package.contents {
            Contents { is_export: true, sites, .. } if !self.is_packed() => (sites, self.package.numbers),
            _ => (&self.gathered.0, &*self.gathered.1),
        };
        let place = runs.place(self.tree.within_region(id));
        &rows[place.start * self.space.width..place.end * self.space.width]
    }

    /// The moments of a cluster that was wanted to these degrees at least.
    pub fn moments(&self, id: Id, degrees: Staircase) -> View<'_> {
        let brought = || self.package.moments(id, degrees, self.space.width).expect("the rest were made");
        self.made.get(&id).map_or_else(brought, Expansion::view)
    }

    /// Those of a cluster that was wanted, to just these degrees.
    pub fn take(&mut self, id: Id, degrees: Staircase) -> Doubles {
        match self.made.get_mut(&id).filter(|made| made.degrees == degrees) {
            Some(made) => std::mem::take(&mut made.numbers),
            None => Expansion::truncated(self.moments(id, degrees), degrees, self.space).numbers,
        }
    }

    /// The rows that were gathered.
    pub fn into_rows(self) -> Doubles {
        self.gathered.1
    }

    /// Makes the wanted moments in a cluster, and its own to the `outer` degrees at least.
    fn climb(&mut self, id: Id, outer: Option<Staircase>, wanted: &Wanted) {
        let (tree, frame) = (self.tree, &self.tree[id].frame);
        let degrees = largest(outer, wanted.degrees(id));
        let (narrowing, sites) = (self.narrowing, tree[id].sites.len());
        let brought = degrees.and_then(|degrees| self.package.moments(id, degrees, self.space.width));
        if let Some(packed) = brought.filter(|_| self.is_packed()) {
            let moments = self.made.entry(id).or_insert(Expansion::zeros(packed.0, self.space));
            narrowing.unpack_moments((packed, sites), &mut moments.numbers, self.space);
        }
        let mut missing =
            degrees.filter(|_| brought.is_none()).map(|degrees| Expansion::zeros(degrees, self.space));
        if let Some(moments) = &mut missing
            && let Some(halves) = made_from(tree, id)
        {
            for half in halves {
                self.climb(half, degrees, wanted);
                moments.add_across(self.moments(half, moments.degrees), [frame, &tree[half].frame], Way::Up);
                if wanted.degrees(half).is_none() {
                    self.made.remove(&half);
                }
            }
        } else {
            missing
                .iter_mut()
                .for_each(|moments| moments.add_sites(frame, tree.sites_of(id), self.sites(id)));
            wanted.within(tree, id).for_each(|half| self.climb(half, None, wanted));
        }
        if let Some(mut moments) = missing {
            narrowing.round_moments((moments.degrees, sites), &mut moments.numbers);
            self.made.insert(id, moments);
        }
    }
}

/// The rows of some sites of a region on this node.
pub(super) fn gather(operator: &Operator, (region, runs): (usize, &Runs), from: &dyn Vectors) -> Doubles {
    let sites = Vec::from_iter(runs.iter().map(|run| &operator.tree.rows(region)[run])).concat();
    let mut rows = Doubles::zeros(sites.len() * operator.width);
    if !sites.is_empty() {
        from.gather(region, &sites, &mut rows);
        operator.narrowing.round_sites(&mut rows);
    }
    rows
}

/// The polynomials that pairs have given to the clusters of one region.
pub(super) struct Polynomials<'a> {
    pub tree: &'a Tree,
    pub space: Space,
    pub wanted: &'a Wanted,
    pub by_cluster: FxHashMap<Id, Expansion>,
}

impl Polynomials<'_> {
    /// That of a cluster that is wanted.
    pub fn at(&mut self, id: Id) -> &mut Expansion {
        self.by_cluster.entry(id).or_insert_with(|| Expansion::zeros(self.wanted.moments[&id], self.space))
    }

    /// Adds to `y` the values of those in a cluster, and of its parent's.
    pub fn hand_down(&mut self, id: Id, outer: Option<(Id, &Expansion)>, y: &mut [f64]) {
        let (tree, frame, mut own) = (self.tree, &self.tree[id].frame, self.by_cluster.remove(&id));
        if let Some((parent, outer)) = outer {
            let degrees = largest(Some(outer.degrees), own.as_ref().map(|own| own.degrees));
            let mut sum = Expansion::zeros(degrees.expect("the parent's has some"), self.space);
            own.inspect(|own| sum.add(own.view()));
            sum.add_across(outer.view(), [&tree[parent].frame, frame], Way::Down);
            own = Some(sum);
        }
        if let Some(own) = &own {
            if let Some(halves) = made_from(tree, id) {
                return halves.into_iter().for_each(|half| self.hand_down(half, Some((id, own)), y));
            }
            let rows = tree.within_region(id);
            own.evaluate(
                frame,
                tree.sites_of(id),
                &mut y[rows.start * self.space.width..rows.end * self.space.width],
            );
        }
        self.wanted.within(tree, id).for_each(|half| self.hand_down(half, None, y));
    }
}
