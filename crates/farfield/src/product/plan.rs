//! Covers the matrix with pairs of clusters, and chooses the orders of each.

use tile::PANEL;

use crate::tree::Id;
use crate::{ErrorBound, MAX_ORDER, Orders, Tree, rank};

/// A frame is not interpolated unless the gap is this many times its longest half side.
const NEAREST: f64 = 1.3;
/// Nor if that takes more than this many nodes for each site.
const MOST_NODES: f64 = 0.9;
/// Frames whose gap is this many times the longest half side gain nothing by being cut.
const WELL_APART: f64 = 1.5;
/// What a pair costs besides its entries, in entries.
const OVERHEAD: f64 = 600.0;
/// What it costs to bring weights to one node and values back, for each order along each axis.
const TRANSFORM: f64 = 0.5;

/// A cluster, at the nodes of these orders or else at its sites.
pub(super) type Side = (Id, Option<Orders>);

/// How many nodes or sites that makes.
pub(super) fn points(tree: &Tree, (cluster, orders): Side) -> usize {
    orders.map_or(tree[cluster].sites.len(), rank)
}

/// A block of the matrix and its mirror image.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pair {
    pub sides: [Side; 2],
    /// A bound on the error of each entry.
    pub error: f64,
    /// A bound on the rounding error of each generated entry. It is filled in once the pair has been chosen.
    pub rounding: f64,
    /// Whether the entries are so small that they count as zero.
    pub is_dropped: bool,
}

impl Pair {
    /// Its sides, with one that lies in this part first.
    pub fn seen_from(&self, part: usize) -> [Side; 2] {
        let [a, b] = self.sides;
        if a.0.part() == part { [a, b] } else { [b, a] }
    }
}

/// Plans for one tolerance.
pub(super) struct Planner<'a> {
    pub tree: &'a Tree,
    pub bound: &'a ErrorBound,
    /// On the Frobenius norm of the error of each block.
    pub tolerance: f64,
    /// Whether small entries may be left out. Those of a centred covariance are not small where the correlation is.
    pub may_drop: bool,
}

impl Planner<'_> {
    /// Takes the blocks between one part and some others. Returns the pairs in which the part is whole, and the parts whose
    /// blocks are left to its halves, or in a region to [`Self::cover`]. A union is never taken at its sites.
    pub fn cover_with_parts(&self, part: usize, mut others: Vec<usize>) -> (Vec<Pair>, Vec<usize>) {
        let (tree, mut far, mut open) = (self.tree, Vec::new(), Vec::new());
        while let Some(other) = others.pop() {
            let block = [part.max(other), part.min(other)].map(Id::of_part);
            let will_do =
                |pair: &Pair| pair.sides.iter().all(|side| side.1.is_some() || !tree.is_union(side.0));
            let may_interpolate = tree.is_union(block[0])
                && block.iter().all(|&id| tree[id].nests)
                && self.are_well_apart(block);
            let whole = if may_interpolate { Some(self.cheapest(block)) } else { self.dropped(block) };
            // Of two unions the larger is cut.
            let size = |part: usize| (part >= tree.regions(), self.longest(Id::of_part(part)), part);
            match (whole.filter(|pair| pair.is_dropped || will_do(pair)), tree.halves(other)) {
                (Some(pair), _) => far.push(pair),
                (None, Some(halves)) if size(other) > size(part) => others.extend(halves),
                _ => open.push(other),
            }
        }
        (far, open)
    }

    /// Covers the block between two clusters within regions as cheaply as it can, and returns the cost.
    pub fn cover(&self, clusters: [Id; 2], pairs: &mut Vec<Pair>) -> f64 {
        let (whole, first) = (self.cheapest(clusters), pairs.len());
        if let Some(halves) = self.worth_cutting(&whole) {
            let cost = halves.map(|half| self.cover(half, pairs)).sum();
            if cost < self.cost(&whole) {
                return cost;
            }
            pairs.truncate(first);
        }
        pairs.push(whole);
        self.cost(&whole)
    }

    /// About what one site's share is of the cost of the block between two clusters.
    pub fn share(&self, site: usize, clusters: [Id; 2]) -> f64 {
        let Some(&own) = clusters.iter().find(|&&cluster| self.tree[cluster].sites.contains(&site)) else {
            return 0.0;
        };
        let whole = self.cheapest(clusters);
        let share =
            self.cost(&whole) / self.size(own) as f64 / if clusters[0] == clusters[1] { 1.0 } else { 2.0 };
        self.worth_cutting(&whole)
            .map_or(share, |halves| share.min(halves.map(|half| self.share(site, half)).sum()))
    }

    /// In entries, each used both ways.
    pub fn cost(&self, pair: &Pair) -> f64 {
        let [a, b] = pair.sides.map(|side| self.points(side));
        let transform =
            |(_, orders): Side| orders.map_or(0, |orders| rank(orders) * orders.iter().sum::<usize>());
        let entries = match pair.sides {
            _ if pair.is_dropped => return 0.0,
            [first, second] if first == second => a * (a + PANEL) / 2,
            _ => (a.next_multiple_of(PANEL) * b).min(a * b.next_multiple_of(PANEL)),
        };
        entries as f64 + OVERHEAD + TRANSFORM * pair.sides.map(transform).iter().sum::<usize>() as f64
    }

    fn points(&self, side: Side) -> usize {
        points(self.tree, side)
    }

    fn size(&self, cluster: Id) -> usize {
        self.tree[cluster].sites.len()
    }

    /// The cheapest way to take a block whole.
    fn cheapest(&self, clusters: [Id; 2]) -> Pair {
        if let Some(pair) = self.dropped(clusters) {
            return pair;
        }
        let direct = Pair {
            sides: clusters.map(|cluster| (cluster, None)),
            error: 0.0,
            rounding: 0.0,
            is_dropped: false,
        };
        let mut wanted = self.may_interpolate(clusters);
        while let Some(pair) = self.interpolated(clusters, wanted) {
            // A side that has fewer sites than nodes is better taken at its sites, which lowers the other's orders.
            let excess = pair.sides.map(|side| self.points(side) as f64 / self.size(side.0) as f64);
            match (0..2).filter(|&side| wanted[side]).max_by(|&a, &b| excess[a].total_cmp(&excess[b])) {
                Some(side) if excess[side] > MOST_NODES => wanted[side] = false,
                _ if self.cost(&pair) < self.cost(&direct) => return pair,
                _ => break,
            }
        }
        direct
    }

    /// The sides that are far enough from the other frame for interpolation to converge at a useful rate.
    fn may_interpolate(&self, clusters: [Id; 2]) -> [bool; 2] {
        let gap = self.gap(clusters);
        let (tolerance, frame) =
            (self.entry_tolerance(clusters), |side: usize| &self.tree[clusters[side]].frame);
        [0, 1].map(|side| {
            gap > NEAREST * self.longest(clusters[side])
                && self.bound.guess_rank([frame(side), frame(1 - side)], gap, tolerance)
                    < self.size(clusters[side])
        })
    }

    fn are_well_apart(&self, clusters: [Id; 2]) -> bool {
        self.gap(clusters) > WELL_APART * self.longest(clusters[0]).max(self.longest(clusters[1]))
    }

    fn gap(&self, [a, b]: [Id; 2]) -> f64 {
        self.tree[a].frame.gap(&self.tree[b].frame)
    }

    fn longest(&self, cluster: Id) -> f64 {
        self.tree[cluster].frame.half_sides().into_iter().fold(0.0, f64::max)
    }

    fn entry_tolerance(&self, [a, b]: [Id; 2]) -> f64 {
        self.tolerance / (self.size(a) as f64 * self.size(b) as f64).sqrt()
    }

    /// Never a block on the diagonal, which has the nugget.
    fn dropped(&self, clusters: [Id; 2]) -> Option<Pair> {
        let error = self.bound.largest(self.gap(clusters));
        let pair =
            Pair { sides: clusters.map(|cluster| (cluster, None)), error, rounding: 0.0, is_dropped: true };
        (self.may_drop && clusters[0] != clusters[1] && error <= self.entry_tolerance(clusters))
            .then_some(pair)
    }

    fn interpolated(&self, clusters: [Id; 2], wanted: [bool; 2]) -> Option<Pair> {
        if wanted == [false; 2] {
            return None;
        }
        // The second frame's errors are magnified by the first's Lebesgue constants, so the larger goes first.
        let is_swapped = self.longest(clusters[0]) < self.longest(clusters[1]);
        let order = if is_swapped { [1, 0] } else { [0, 1] };
        let frames =
            order.map(|side| (&self.tree[clusters[side]].frame, wanted[side].then_some([MAX_ORDER; 3])));
        let (orders, error) = self.bound.choose(frames, self.entry_tolerance(clusters))?;
        let sides = [0, 1].map(|side| (clusters[side], orders[order[side]]));
        Some(Pair { sides, error, rounding: 0.0, is_dropped: false })
    }

    /// The halves of a block, unless they are unlikely to cost less.
    fn worth_cutting(&self, whole: &Pair) -> Option<impl Iterator<Item = [Id; 2]> + use<>> {
        let clusters = whole.sides.map(|side| side.0);
        let is_interpolated = whole.sides.iter().any(|side| side.1.is_some());
        if whole.is_dropped || is_interpolated && self.are_well_apart(clusters) {
            return None;
        }
        self.halves(clusters)
    }

    /// Cuts the larger of the clusters that may be cut.
    fn halves(&self, [a, b]: [Id; 2]) -> Option<impl Iterator<Item = [Id; 2]> + use<>> {
        let children = |cluster: Id| self.tree.children(cluster);
        let halves = match (children(a), children(b)) {
            (Some([low, high]), _) if a == b => [Some([low, low]), Some([high, low]), Some([high, high])],
            (Some([low, high]), other) if other.is_none() || self.longest(a) >= self.longest(b) => {
                [Some([low, b]), Some([high, b]), None]
            }
            (_, other) => other.map(|[low, high]| [Some([a, low]), Some([a, high]), None])?,
        };
        Some(halves.into_iter().flatten())
    }
}
