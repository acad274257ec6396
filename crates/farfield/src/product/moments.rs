//! The passes up and down a region's clusters.
//!
//! A cluster's moments are made in one way only: from its sites if it is small, and otherwise from the moments of its
//! halves. A moment does not depend on how many others are made with it. So it has the same bits whether its reader is
//! sent it, or is sent the sites and makes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use rustc_hash::{FxHashMap, FxHashSet};
use tile::Doubles;

use super::Operator;
use super::expansion::{Expansion, Space, View, Way};
use super::handover::Remade;
use super::narrowing::Narrowing;
use super::package::{Contents, Package, Readers, Runs, Vectors, Watched};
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

/// Of some sides, each with the part that reads it, the moments that several read.
pub(super) fn shared(sides: impl IntoIterator<Item = (Side, usize)>) -> BTreeMap<Id, Readers> {
    let reads = sides.into_iter().filter_map(|((id, degrees), reader)| Some((id, (reader as u32, degrees?))));
    let readers = |(id, mut reads): (Id, Vec<(u32, Staircase)>)| {
        let degrees = reads.iter().map(|read| read.1).reduce(Staircase::union)?;
        reads.sort_unstable_by_key(|read| read.0);
        reads.dedup_by_key(|read| read.0);
        (reads.len() > 1).then_some((id, Readers { first: reads[0].0, count: reads.len() as u32, degrees }))
    };
    reads.into_group_map().into_iter().filter_map(readers).collect()
}

/// All that one task reads of one part.
pub(super) struct Known<'a> {
    tree: &'a Tree,
    space: Space,
    narrowing: &'a Narrowing,
    remade: &'a Remade,
    package: Package<'a>,
    /// The sites that the package does not bring, or has only packed, and their rows.
    gathered: (Runs, Doubles),
    /// The moments that the package does not bring, or has only packed.
    made: FxHashMap<Id, Arc<Expansion>>,
}

/// The numbers that one of those has gathered and made, without its package.
#[derive(Default)]
pub(super) struct Made((Runs, Doubles), FxHashMap<Id, Arc<Expansion>>);

impl Made {
    pub fn without_moments(self) -> Self {
        Self(self.0, FxHashMap::default())
    }

    /// The rows that were gathered.
    pub fn into_rows(self) -> Doubles {
        self.0.1
    }
}

impl<'a> Known<'a> {
    /// With what was `made` from this package before, and nothing more.
    pub fn with(operator: &'a Operator, package: Package<'a>, made: Made, vectors: &'a dyn Vectors) -> Self {
        let (Operator { tree, narrowing, .. }, Made(gathered, made)) = (operator, made);
        let remade = &operator.passing(vectors).remade;
        Self { tree, space: operator.space(), narrowing, remade, package, gathered, made }
    }

    pub fn new(
        operator: &'a Operator,
        (part, package): (usize, Package<'a>),
        wanted: &Wanted,
        vectors: &'a dyn Vectors,
    ) -> Self {
        let (Operator { tree, narrowing, .. }, space) = (operator, operator.space());
        let mut known = Self::with(operator, package, Made::default(), vectors);
        let is_missing = |&(&id, &degrees): &(&Id, &Staircase)| {
            package.moments(id, degrees, space.width).is_none() && !known.borrows(id, degrees)
        };
        let missing = wanted.moments.iter().filter(is_missing);
        let runs = Runs::new(
            missing.map(|(id, _)| id).chain(&wanted.sites).map(|&id| tree.within_region(id)).collect(),
        );
        if package.contents.is_export && narrowing.rounds_sites {
            let (all, runs) = (&package.contents.sites, runs.within(&package.contents.sites));
            known.gathered.1 = narrowing.unpack_sites(package.numbers, [all, &runs]);
            known.gathered.0 = runs;
        } else if !package.contents.is_export {
            known.gathered.1 = gather(operator, (part, &runs), vectors);
            known.gathered.0 = runs;
        }
        known.climb(Id::of_part(part), None, wanted);
        known
            .made
            .values_mut()
            .filter_map(Arc::get_mut)
            .for_each(|made| vectors.watch(Watched::Weights, &mut made.numbers));
        known
    }

    /// Leaves the moments that were `wanted` for their other readers.
    pub fn pass_on(&self, wanted: &Wanted) {
        for (id, readers) in
            self.package.contents.shared.iter().filter(|it| wanted.moments.contains_key(it.0))
        {
            self.made.get(id).inspect(|made| self.remade.pass_on((*id, readers.first), readers.count, made));
        }
    }

    /// Whether another reader has left a cluster's moments, to these degrees at least. They are then known.
    fn borrows(&mut self, id: Id, degrees: Staircase) -> bool {
        let left = || self.remade.get((id, self.package.contents.shared.get(&id)?.first));
        let will_do = |it: &Arc<Expansion>| it.degrees.holds(degrees);
        self.made.get(&id).is_some_and(will_do)
            || left().filter(will_do).map(|it| self.made.insert(id, it)).is_some()
    }

    /// The rows of a cluster that was wanted at its sites.
    pub fn sites(&self, id: Id) -> &[f64] {
        let (runs, rows) = match self.package.contents {
            Contents { is_export: true, sites, .. } if !self.narrowing.rounds_sites => {
                (sites, self.package.numbers)
            }
            _ => (&self.gathered.0, &*self.gathered.1),
        };
        let place = runs.place(self.tree.within_region(id));
        &rows[place.start * self.space.width..place.end * self.space.width]
    }

    /// The moments of a cluster that was wanted to these degrees at least.
    pub fn moments(&self, id: Id, degrees: Staircase) -> View<'_> {
        let brought = || self.package.moments(id, degrees, self.space.width).expect("the rest were made");
        self.made.get(&id).map_or_else(brought, |made| made.view())
    }

    /// Those of a cluster that was wanted, to just these degrees.
    pub fn take(&mut self, id: Id, degrees: Staircase) -> Doubles {
        match self.made.get_mut(&id).and_then(Arc::get_mut).filter(|made| made.degrees == degrees) {
            Some(made) => std::mem::take(&mut made.numbers),
            None => Expansion::truncated(self.moments(id, degrees), degrees, self.space).numbers,
        }
    }

    /// Lets go of the package.
    pub fn into_made(self) -> Made {
        Made(self.gathered, self.made)
    }

    /// Makes the wanted moments in a cluster, and its own to the `outer` degrees at least.
    fn climb(&mut self, id: Id, outer: Option<Staircase>, wanted: &Wanted) {
        let (tree, frame) = (self.tree, &self.tree[id].frame);
        let degrees = largest(outer, wanted.degrees(id)).filter(|&it| !self.borrows(id, it));
        let (narrowing, cluster) = (self.narrowing, &tree[id]);
        let brought = degrees.and_then(|degrees| self.package.moments(id, degrees, self.space.width));
        if let Some(packed) =
            brought.filter(|_| self.package.contents.is_export && narrowing.rounds_moments(cluster))
        {
            let mut moments = Expansion::zeros(packed.0, self.space);
            narrowing.unpack_moments((packed, cluster), &mut moments.numbers, self.space);
            self.made.insert(id, moments.into());
        }
        let for_all =
            |own: Staircase| self.package.contents.shared.get(&id).map_or(own, |it| own.union(it.degrees));
        let degrees = degrees.filter(|_| brought.is_none()).map(for_all);
        let mut missing = degrees.map(|degrees| Expansion::zeros(degrees, self.space));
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
            if let Some(moments) = &mut missing {
                match narrowing.tail(moments.degrees, cluster) {
                    Some(tail) => {
                        tail.add_sites(moments, (frame, self.space), tree.sites_of(id), self.sites(id))
                    }
                    None => moments.add_sites(frame, tree.sites_of(id), self.sites(id)),
                }
            }
            wanted.within(tree, id).for_each(|half| self.climb(half, None, wanted));
        }
        if let Some(mut moments) = missing {
            narrowing.round_moments((moments.degrees, cluster), &mut moments.numbers);
            self.made.insert(id, moments.into());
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
    pub narrowing: &'a Narrowing,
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
            let y = &mut y[rows.start * self.space.width..rows.end * self.space.width];
            match self.narrowing.tail(own.degrees, &tree[id]) {
                Some(tail) => tail.evaluate(own, (frame, self.space), tree.sites_of(id), y),
                None => own.evaluate(frame, tree.sites_of(id), y),
            }
        }
        self.wanted.within(tree, id).for_each(|half| self.hand_down(half, None, y));
    }
}
