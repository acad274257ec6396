//! Chooses the fewest bits from which another node can make all that it reads of a region.
//!
//! A reader wants the moments of clusters that lie one inside another. To make them from sites, or from the moments of
//! smaller clusters, takes far less time than to be sent them. So a cluster may travel in any of three ways.

use rustc_hash::FxHashMap;

use super::moments::{Needs, Wanted, largest, made_from};
use super::narrowing::Narrowing;
use super::package::{Package, Runs};
use super::staircase::Staircase;
use crate::Tree;
use crate::tree::Id;

#[derive(Clone, Copy)]
enum Choice {
    /// Its sites, which give everything in it.
    Sites,
    /// Its moments, if any are wanted, and whatever is read within it.
    Moments(Option<Staircase>),
    /// Its halves, which must then give these degrees.
    Halves([Id; 2], Staircase),
}

pub(super) struct Exporter<'a> {
    tree: &'a Tree,
    wanted: &'a Wanted,
    package: Package<'a>,
    narrowing: &'a Narrowing,
    /// By cluster, and by the degrees that its parent wants of it.
    best: FxHashMap<(Id, Option<Staircase>), (usize, Choice)>,
}

impl<'a> Exporter<'a> {
    /// The sites and the moments to send of a part, whose own package is given.
    pub fn choose(
        tree: &'a Tree,
        (part, package): (usize, Package<'a>),
        wanted: &'a Wanted,
        narrowing: &'a Narrowing,
    ) -> (Runs, Needs) {
        let (whole, mut moments) = (Id::of_part(part), Needs::new());
        if tree.is_union(whole) {
            return (Runs::default(), wanted.moments.clone());
        }
        let mut exporter = Self { tree, wanted, package, narrowing, best: FxHashMap::default() };
        let (mut sites, mut left) = (Vec::new(), vec![(whole, None)]);
        while let Some((id, outer)) = left.pop() {
            match exporter.best(id, outer).1 {
                Choice::Sites => sites.push(tree.within_region(id)),
                Choice::Moments(degrees) => {
                    moments.extend(degrees.map(|degrees| (id, degrees)));
                    left.extend(wanted.within(tree, id).map(|half| (half, None)));
                }
                Choice::Halves(halves, degrees) => left.extend(halves.map(|half| (half, Some(degrees)))),
            }
        }
        (Runs::new(sites), moments)
    }

    /// The way that takes the fewest bits, and their number.
    fn best(&mut self, id: Id, outer: Option<Staircase>) -> (usize, Choice) {
        if let Some(&known) = self.best.get(&(id, outer)) {
            return known;
        }
        let (tree, degrees) = (self.tree, largest(outer, self.wanted.degrees(id)));
        let narrowing = self.narrowing;
        let bits = |degrees| narrowing.guess_bits(&tree[id], degrees);
        let mut ways = vec![(bits(None), Choice::Sites)];
        if !self.wanted.sites.contains(&id) {
            let halves = degrees.and_then(|degrees| Some((made_from(tree, id)?, degrees)));
            // The owner makes a small cluster's moments for the occasion, but not a large one's.
            if halves.is_none_or(|(_, degrees)| self.package.moments(id, degrees, 0).is_some()) {
                let within: usize = self.wanted.within(tree, id).map(|half| self.best(half, None).0).sum();
                ways.push((degrees.map_or(0, |_| bits(degrees)) + within, Choice::Moments(degrees)));
            }
            if let Some((halves, degrees)) = halves {
                let both = halves.into_iter().map(|half| self.best(half, Some(degrees)).0).sum();
                ways.push((both, Choice::Halves(halves, degrees)));
            }
        }
        let best = ways.into_iter().min_by_key(|way| way.0).expect("the sites will always do");
        self.best.insert((id, outer), best);
        best
    }
}
