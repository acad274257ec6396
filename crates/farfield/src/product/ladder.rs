//! The passes up and down the tree, which touch each site once however many clusters round it are interpolated.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::expansion::{Expansion, Way};
use super::plan::Side;
use crate::{Frame, Orders, Tree};

/// For each interpolated cluster, the largest orders at which it is.
pub(super) type Needs = BTreeMap<usize, Orders>;

/// Those of some sides of pairs.
pub(super) fn needs(sides: impl IntoIterator<Item = Side>) -> Needs {
    let mut needs = Needs::new();
    for (cluster, orders) in sides.into_iter().filter_map(|(cluster, orders)| Some((cluster, orders?))) {
        needs.entry(cluster).and_modify(|most| *most = largest(*most, orders)).or_insert(orders);
    }
    needs
}

pub(super) fn largest(a: Orders, b: Orders) -> Orders {
    [0, 1, 2].map(|axis| a[axis].max(b[axis]))
}

/// A part of an interpolated cluster, which goes into the cluster's moments in one step.
enum Rung {
    /// Another interpolated cluster.
    Inner(usize),
    /// A cluster within one region, and with no interpolated cluster further in. It may be the cluster itself.
    Ground(usize),
}

/// An expansion for each interpolated cluster.
pub(super) struct Ladder<'a> {
    tree: &'a Tree,
    /// Each has the orders that its cluster and those round it need.
    expansions: FxHashMap<usize, Expansion>,
    /// With the cluster that each is a part of, inner before outer.
    rungs: Vec<(usize, Rung)>,
}

impl<'a> Ladder<'a> {
    /// All zeros, for this many vectors.
    pub fn new(tree: &'a Tree, needs: &Needs, width: usize) -> Self {
        let above = needs.keys().flat_map(|&cluster| tree.path(cluster).skip(1)).collect();
        let mut ladder = Self { tree, expansions: FxHashMap::default(), rungs: Vec::new() };
        ladder.descend(1, None, (needs, &above, width));
        ladder
    }

    fn descend(
        &mut self,
        index: usize,
        outer: Option<usize>,
        wanted @ (needs, above, width): (&Needs, &FxHashSet<usize>, usize),
    ) {
        let (cluster, need) = (&self.tree.clusters[index], needs.get(&index));
        if let Some(&need) = need {
            let orders = outer.map_or(need, |outer| largest(need, self.expansions[&outer].orders));
            self.expansions.insert(index, Expansion::zeros(orders, width));
        }
        let nearest = need.map(|_| index).or(outer);
        if above.contains(&index) || nearest.is_some() && cluster.regions.len() > 1 {
            cluster.children.into_iter().flatten().for_each(|child| self.descend(child, nearest, wanted));
        } else {
            self.rungs.extend(nearest.map(|nearest| (nearest, Rung::Ground(index))));
        }
        self.rungs.extend(need.and(outer).map(|outer| (outer, Rung::Inner(index))));
    }

    pub fn at(&self, cluster: usize) -> &Expansion {
        &self.expansions[&cluster]
    }

    pub fn at_mut(&mut self, cluster: usize) -> &mut Expansion {
        self.expansions.get_mut(&cluster).expect("it is interpolated")
    }

    fn both(&mut self, from: usize, to: usize) -> (&Expansion, &mut Expansion) {
        let [from, to] =
            self.expansions.get_disjoint_mut([&from, &to]).map(|it| it.expect("it is interpolated"));
        (from, to)
    }

    /// Makes all the moments. `ground` adds those of a cluster at the bottom to an expansion in some frame.
    pub fn up(mut self, ground: impl Fn(usize, &Frame, &mut Expansion)) -> Self {
        let clusters = &self.tree.clusters;
        let frame = |cluster: usize| &clusters[cluster].frame;
        for (outer, rung) in std::mem::take(&mut self.rungs) {
            match rung {
                Rung::Ground(part) => ground(part, frame(outer), self.at_mut(outer)),
                Rung::Inner(inner) => {
                    let (from, to) = self.both(inner, outer);
                    to.add_across(from.view(), [frame(outer), frame(inner)], Way::Up);
                }
            }
        }
        self
    }

    /// Hands the coefficients down. `ground` is given a cluster at the bottom, and a polynomial in some frame round it.
    pub fn down(mut self, mut ground: impl FnMut(usize, &Frame, &Expansion)) {
        let clusters = &self.tree.clusters;
        let frame = |cluster: usize| &clusters[cluster].frame;
        for (outer, rung) in std::mem::take(&mut self.rungs).into_iter().rev() {
            match rung {
                Rung::Ground(part) => ground(part, frame(outer), self.at(outer)),
                Rung::Inner(inner) => {
                    let (from, to) = self.both(outer, inner);
                    to.add_across(from.view(), [frame(outer), frame(inner)], Way::Down);
                }
            }
        }
    }
}
