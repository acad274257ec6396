//! Covers the matrix with pairs of clusters, and chooses how each is multiplied.

use super::basis::{Basis, MOST_DEGREES};
use super::block::FEW;
use super::staircase::Staircase;
use super::table::{Grade, Grid};
use super::{Kernel, Operator};
use crate::tree::Id;
use crate::tree::neighbours::{UNIONS_APART, longest};
use crate::{Frame, MAX_ORDER, Orders, Tree, lebesgue};

/// A frame is not taken at its nodes unless the gap is this many times its longest half side.
const NEAREST: f64 = 1.3;
/// The same for few vectors without tables, whose moments cost little beside the entries.
const NEAREST_FOR_FEW: f64 = 1.0;
/// Nor if that takes more than this many nodes for each site.
const MOST_NODES: f64 = 0.9;
/// Two frames have no table unless they have this [separation](Frame::separation).
const LEAST_SEPARATION: f64 = UNIONS_APART / 2.0;
/// The same for a coupling, whose high degrees cost less. Two boxes of two squares each may then be one square apart.
const LEAST_IN_COUPLINGS: f64 = 0.44;
/// And for a block with [turns](super::longitudes), which has no powers to magnify its rounding.
const LEAST_WITH_TURNS: f64 = 0.48;
/// Nor, with many vectors, if a cluster of fewer sites than the first of these would need more moments than the second for each.
/// They would outweigh the vectors, and save little.
const BULKY: (usize, f64) = (128, 1.5);
/// From this many sites on, a cluster keeps further from others, up to twice as far. All clusters within it need its orders.
const LARGE: f64 = 300.0;
/// The same where a pair takes long to make: as a coupling, or between nodes for few vectors.
const LARGE_WITHOUT_POWERS: f64 = 600.0;
/// The same for few vectors, whose moments cost little beside the tables.
const LARGE_FOR_FEW: f64 = 1_000.0;
/// And with turns, which cost far less than the entries of a large block.
const LARGE_WITH_TURNS: f64 = 3_000.0;
/// Interpolated frames with this separation gain nothing by being cut.
const WELL_APART: f64 = 0.7;
/// To plan a block takes longer than is saved, if it costs less than this many of the least tables.
const SELDOM_BEATEN: f64 = 3.3;
/// The same on a surface, unless a part of the block might be dropped. A smaller cluster would need moments of its own, beside those of the
/// cluster round it. The second is for few vectors.
const SELDOM_BEATEN_IF_DENSE: [f64; 2] = [12.0, 9.0];
/// A table aims at this share of the tolerance. It uses all of that, and nodes about as much, since their orders are whole.
const TABLE_SHARE: f64 = 0.4;
/// The shares of a table's error that may come of interpolation, and of its arithmetic.
const INTERPOLATION_SHARE: f64 = 0.3;
const ARITHMETIC_SHARE: f64 = 0.4;
/// A table has as many terms along a variable as would make the proved error there this many times its tolerance. The true error is
/// about a 25th of the proved.
const OVERSTATED: f64 = 2.0;
/// A form is charged the rounding of every entry at its worst. So no entry need be nearer than this share of that.
const LEAST_IN_FORMS: f64 = 0.25;
/// Below this tolerance, few tables could be made in double.
const FINEST_IN_DOUBLE: f64 = 1e-11;

/// A cluster, with the moments of these degrees or at the nodes of their box, or else at its sites.
pub(super) type Side = (Id, Option<Staircase>);

/// How many nodes, moments or sites that makes.
pub(super) fn points(tree: &Tree, (cluster, degrees): Side) -> usize {
    degrees.map_or_else(|| tree[cluster].sites.len(), Staircase::len)
}

/// The most by which interpolating from its nodes magnifies errors.
pub(super) fn magnification((_, degrees): Side) -> f64 {
    degrees.map_or(1.0, |degrees| lebesgue(degrees.orders()))
}

/// A block of the matrix and its mirror image.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pair {
    pub sides: [Side; 2],
    /// A bound on the error of each entry. With a table it is the tolerance, and any excess is charged later.
    pub error: f64,
    /// A bound on the rounding error of each generated entry. Without turns, it is filled in once the pair has been chosen.
    pub rounding: f64,
    /// Whether the entries are so small that they count as zero.
    pub is_dropped: bool,
    /// That of its table. Without one, its entries are generated.
    pub grid: Option<Grid>,
    /// The [turns](super::longitudes) from which its entries are interpolated, if they are.
    pub turns: Option<u8>,
}

impl Pair {
    fn at_sites(clusters: [Id; 2]) -> Self {
        Self {
            sides: clusters.map(|cluster| (cluster, None)),
            error: 0.0,
            rounding: 0.0,
            is_dropped: false,
            grid: None,
            turns: None,
        }
    }

    /// Its sides, with one that lies in this part first.
    pub fn seen_from(&self, part: usize) -> [Side; 2] {
        let [a, b] = self.sides;
        if a.0.part() == part { [a, b] } else { [b, a] }
    }
}

/// Powers, unless hardly a pair would have a table. On the sphere a table has three variables, and few vectors do not repay it.
pub(super) fn basis(tree: &Tree, kernels: &[Kernel], tolerance: f64, vectors: usize) -> Basis {
    let is_precise = kernels.iter().all(Kernel::is_precise);
    let is_repaid = (vectors > FEW || !tree.is_spherical()) && !tree.has_fourth();
    if is_repaid && (is_precise || tolerance > FINEST_IN_DOUBLE) { Basis::Powers } else { Basis::Chebyshev }
}

/// A pair, and its [cost](Operator::cost).
type Priced = (Pair, f64);

/// Plans for one operator.
#[derive(Clone, Copy)]
pub(super) struct Planner<'a> {
    pub operator: &'a Operator,
    pub tree: &'a Tree,
    /// On the Frobenius norm of the error of each block.
    pub tolerance: f64,
}

impl Planner<'_> {
    /// The pair of two parts that are [far](crate::tree::neighbours) from each other. A union is never taken at its sites, so if the
    /// tolerance cannot be met, the pair has the least error that can.
    pub fn whole(&self, clusters: [Id; 2]) -> Pair {
        let tolerances = std::iter::successors(Some(self.tolerance), |tolerance| Some(8.0 * tolerance));
        let mut planners = tolerances.take(40).map(|tolerance| Self { tolerance, ..*self });
        let within = |planner: Self| {
            planner
                .dropped(clusters)
                .or_else(|| planner.tabulated(clusters))
                .or_else(|| planner.by_turns(clusters))
                .or_else(|| planner.at_nodes(clusters))
        };
        planners.find_map(within).unwrap_or_else(|| Pair {
            sides: clusters.map(|cluster| (cluster, Some(Staircase::boxed([1; 3])))),
            error: 2.0 * self.operator.bound.largest(0.0),
            ..Pair::at_sites(clusters)
        })
    }

    /// Covers the block between two clusters within regions as cheaply as it can, and returns the cost.
    pub fn cover(&self, clusters: [Id; 2], pairs: &mut Vec<Pair>) -> f64 {
        let ((whole, cost), first) = (self.cheapest(clusters), pairs.len());
        if let Some(halves) = self.worth_cutting(&whole, cost) {
            let of_halves = halves.map(|half| self.cover(half, pairs)).sum();
            if of_halves < cost {
                return of_halves;
            }
            pairs.truncate(first);
        }
        pairs.push(whole);
        cost
    }

    /// About what one site's share is of the cost of the block between two clusters.
    pub fn share(&self, site: usize, clusters: [Id; 2]) -> f64 {
        let Some(&own) = clusters.iter().find(|&&cluster| self.tree[cluster].sites.contains(&site)) else {
            return 0.0;
        };
        let (whole, cost) = self.cheapest(clusters);
        let share = cost / self.size(own) as f64 * if clusters[0] == clusters[1] { 2.0 } else { 1.0 };
        self.worth_cutting(&whole, cost)
            .map_or(share, |halves| share.min(halves.map(|half| self.share(site, half)).sum()))
    }

    /// The cheapest way to take a block whole.
    fn cheapest(&self, clusters: [Id; 2]) -> Priced {
        let priced = |pair: Pair| (pair, self.operator.cost(&pair));
        let plain = priced(self.dropped(clusters).unwrap_or(Pair::at_sites(clusters)));
        if plain.1 < self.trifle(clusters) || clusters[0] == clusters[1] {
            return plain;
        }
        let tabulated = self.tabulated(clusters).or_else(|| self.by_turns(clusters)).map(priced);
        let is_beatable = tabulated.is_none_or(|(pair, cost)| self.operator.least_by_nodes(&pair) < cost);
        let at_nodes = is_beatable.then(|| self.at_nodes(clusters)).flatten().map(priced);
        tabulated.into_iter().chain(at_nodes).fold(plain, |best, it| if it.1 < best.1 { it } else { best })
    }

    /// Never a block on the diagonal, which has the nugget. Nor one of a centred covariance, whose entries are not small where
    /// the correlation is.
    fn dropped(&self, clusters: [Id; 2]) -> Option<Pair> {
        if self.operator.is_centred() || clusters[0] == clusters[1] {
            return None;
        }
        let error = self.operator.bound.largest(self.gap(clusters));
        (error <= self.entry_tolerance(clusters)).then(|| Pair {
            error,
            is_dropped: true,
            ..Pair::at_sites(clusters)
        })
    }

    /// Nothing if the frames are too near, or if no arithmetic is fine enough for the tolerance.
    fn tabulated(&self, clusters: [Id; 2]) -> Option<Pair> {
        let (operator, [a, b]) = (self.operator, self.frames(clusters));
        if !operator.has_tables() || !self.are_apart(clusters) {
            return None;
        }
        let (differences, gap, tolerance) =
            (a.differences(b), a.gap(b), TABLE_SHARE * self.entry_tolerance(clusters));
        let frames = differences.frames.each_ref();
        let ([nodes, terms], interpolation) = operator
            .bound
            .for_table(frames, [INTERPOLATION_SHARE, OVERSTATED].map(|share| share * tolerance))?;
        let [nodes, terms] = [nodes, terms].map(|orders| differences.of_variables(orders));
        let degrees = match operator.is_coupled {
            true => differences.in_chebyshev(terms).map(Staircase::oval_of_fours),
            false => {
                let [own, its] = [0, 1].map(|side| differences.of_side(side, terms));
                let first = Staircase::oval(own);
                [first, if its == own { first } else { Staircase::oval(its) }]
            }
        };
        let sides = [0, 1].map(|side| (clusters[side], Some(degrees[side])));
        let is_bulky = |side @ &(id, _): &Side| {
            self.size(id) < BULKY.0 && points(self.tree, *side) as f64 > BULKY.1 * self.size(id) as f64
        };
        if operator.width > FEW && sides.iter().any(is_bulky) {
            return None;
        }
        let variogram = operator.variogram([a, b]);
        let size = variogram.unwrap_or_else(|| operator.bound.largest(gap));
        let with_arithmetic = |grade: Grade| {
            let of_value = match grade {
                Grade::Double => operator.entry_error(frames, [true; 2], variogram),
                _ => operator.precise_error(grade, gap)?,
            };
            let of_values = lebesgue(nodes) * of_value;
            let grid = Grid {
                nodes,
                terms,
                grade,
                is_even: differences.is_even(),
                error: interpolation + of_values,
            };
            let error = (1.0 - ARITHMETIC_SHARE) * tolerance + of_values + grade.of_transform(nodes, size);
            Some(Pair { sides, error: error.max(tolerance), grid: Some(grid), ..Pair::at_sites(clusters) })
        };
        // A derivative has no better values. Even magnified by interpolation, their errors are about those of an entry in double.
        let is_best = |grade| grade == Grade::Precise && operator.is_lower_half;
        [Grade::Double, Grade::Precise, Grade::Full]
            .into_iter()
            .find_map(|grade| with_arithmetic(grade).filter(|pair| pair.error <= tolerance || is_best(grade)))
    }

    /// With nodes in both frames, and entries that are interpolated in the difference of their longitudes.
    fn by_turns(&self, clusters: [Id; 2]) -> Option<Pair> {
        let (operator, [a, b]) = (self.operator, self.frames(clusters));
        if !operator.has_turns
            || !self.are_apart(clusters)
            || a.half_of_longitudes() * b.half_of_longitudes() == 0.0
        {
            return None;
        }
        let (pair, differences) = (self.interpolated(clusters, [true; 2])?, a.differences(b));
        let frames = differences.frames.each_ref();
        let of_value = operator.entry_error(frames, [false; 2], operator.variogram([a, b]))
            + operator.precise_misplacement(a.gap(b));
        let turns = 1 + operator.bound.by_first_order(frames).position(|error| error <= of_value)?;
        Some(Pair { turns: Some(turns as u8), rounding: (1.0 + lebesgue([turns, 1, 1])) * of_value, ..pair })
    }

    /// With nodes in one frame or in both, and in that of any union.
    fn at_nodes(&self, clusters: [Id; 2]) -> Option<Pair> {
        let is_union = clusters.map(|cluster| self.tree.is_union(cluster));
        let mut wanted =
            [0, 1].map(|side| is_union[side] || self.may_have_nodes([clusters[side], clusters[1 - side]]));
        loop {
            let pair = self.interpolated(clusters, wanted);
            // A side that has fewer sites than nodes is better taken at its sites, which lowers the other's orders.
            let excess = |side: usize| {
                pair.map_or(f64::INFINITY, |pair| {
                    points(self.tree, pair.sides[side]) as f64 / self.size(clusters[side]) as f64
                })
            };
            let free = (0..2).filter(|&side| wanted[side] && !is_union[side]);
            match free.max_by(|&a, &b| excess(a).total_cmp(&excess(b))) {
                Some(side) if excess(side) > MOST_NODES => wanted[side] = false,
                _ => return pair,
            }
        }
    }

    /// Whether the first is far enough from the second for interpolation to converge at a useful rate. Two clusters that
    /// are alike are better cut until they can have tables.
    fn may_have_nodes(&self, clusters @ [own, other]: [Id; 2]) -> bool {
        let (frames, size) = (self.frames(clusters), self.size(own));
        let is_suited = !self.operator.has_tables()
            || 2.0 * longest(frames[0]) < longest(frames[1])
            || size > 3 * self.size(other)
            || self.are_apart(clusters);
        is_suited && !self.tree.has_fourth() && {
            let gap = self.gap(clusters);
            let nearest = if self.operator.has_tables() || self.operator.width > FEW {
                NEAREST
            } else {
                NEAREST_FOR_FEW
            };
            gap > nearest * self.caution(own) * longest(frames[0])
                && self.operator.bound.guess_rank(frames, gap, self.entry_tolerance(clusters)) < size
        }
    }

    fn interpolated(&self, clusters: [Id; 2], wanted: [bool; 2]) -> Option<Pair> {
        if wanted == [false; 2] {
            return None;
        }
        // The second frame's errors are magnified by the first's Lebesgue constants, so the larger goes first.
        let frames = self.frames(clusters);
        let order = if longest(frames[0]) < longest(frames[1]) { [1, 0] } else { [0, 1] };
        let frames = order.map(|side| (frames[side], wanted[side].then_some([MAX_ORDER; 3])));
        let (orders, error) = self.operator.bound.choose(frames, self.entry_tolerance(clusters))?;
        let sides = [0, 1].map(|side| (clusters[side], orders[order[side]].map(Staircase::boxed)));
        let is_low = |orders: &Orders| orders.iter().map(|order| order - 1).sum::<usize>() <= MOST_DEGREES;
        (self.operator.basis == Basis::Chebyshev || orders.iter().flatten().all(is_low)).then(|| Pair {
            sides,
            error,
            ..Pair::at_sites(clusters)
        })
    }

    /// The halves of a block, unless they are unlikely to cost less.
    fn worth_cutting(&self, whole: &Pair, cost: f64) -> Option<impl Iterator<Item = [Id; 2]> + use<>> {
        let clusters = whole.sides.map(|side| side.0);
        let ([a, b], is_interpolated) =
            (self.frames(clusters), whole.sides.iter().all(|side| side.1.is_some()));
        if cost < self.trifle(clusters) || is_interpolated && a.separation(b) > WELL_APART {
            return None;
        }
        self.halves(clusters)
    }

    /// A block that costs less than this gains nothing by interpolation, or by being cut.
    fn trifle(&self, clusters: [Id; 2]) -> f64 {
        let (operator, frames) = (self.operator, self.frames(clusters));
        let may_drop = || {
            let reach = self.gap(clusters) + frames.map(longest).iter().sum::<f64>();
            !operator.is_centred() && operator.bound.largest(reach) <= self.entry_tolerance(clusters)
        };
        let factor = match self.tree.is_level() && !may_drop() {
            true => SELDOM_BEATEN_IF_DENSE[usize::from(operator.width <= FEW)],
            false => SELDOM_BEATEN,
        };
        factor * operator.least_cost(clusters)
    }

    /// Cuts the larger of the clusters that may be cut.
    fn halves(&self, [a, b]: [Id; 2]) -> Option<impl Iterator<Item = [Id; 2]> + use<>> {
        let (children, [own, its]) =
            (|cluster: Id| self.tree.children(cluster), self.frames([a, b]).map(longest));
        // Looking into a region fetches its sites. One that spans a gap between replicates meets all the regions of both.
        let halves = match (own >= its).then(|| children(a)).flatten() {
            Some([low, high]) if a == b => [Some([low, low]), Some([high, low]), Some([high, high])],
            Some([low, high]) => [Some([low, b]), Some([high, b]), None],
            None => match children(b) {
                Some([low, high]) => [Some([a, low]), Some([a, high]), None],
                None => children(a).map(|[low, high]| [Some([low, b]), Some([high, b]), None])?,
            },
        };
        Some(halves.into_iter().flatten())
    }

    /// Whether they are far enough apart for a table, or for turns.
    fn are_apart(&self, clusters: [Id; 2]) -> bool {
        let [a, b] = self.frames(clusters);
        let least = match self.operator {
            operator if operator.is_coupled => LEAST_IN_COUPLINGS,
            operator if operator.has_turns => LEAST_WITH_TURNS,
            _ => LEAST_SEPARATION,
        };
        a.separation(b) >= least * self.caution(clusters[0]).max(self.caution(clusters[1]))
    }

    /// How many times as far from others a cluster keeps as a [small](LARGE) one does.
    fn caution(&self, cluster: Id) -> f64 {
        let large = match self.operator {
            Operator { is_coupled: true, .. } => LARGE_WITHOUT_POWERS,
            operator if operator.has_turns => LARGE_WITH_TURNS,
            Operator { width: ..=FEW, basis: Basis::Powers, .. } => LARGE_FOR_FEW,
            Operator { width: ..=FEW, .. } => LARGE_WITHOUT_POWERS,
            _ => LARGE,
        };
        (self.size(cluster) as f64 / large).sqrt().clamp(1.0, 2.0)
    }

    fn size(&self, cluster: Id) -> usize {
        self.tree[cluster].sites.len()
    }

    fn frames(&self, clusters: [Id; 2]) -> [&Frame; 2] {
        clusters.map(|cluster| &self.tree[cluster].frame)
    }

    fn gap(&self, [a, b]: [Id; 2]) -> f64 {
        self.tree[a].frame.gap(&self.tree[b].frame)
    }

    fn entry_tolerance(&self, [a, b]: [Id; 2]) -> f64 {
        let least =
            if self.operator.is_lower_half { LEAST_IN_FORMS * self.operator.accuracy.absolute } else { 0.0 };
        least.max(self.tolerance / (self.size(a) as f64 * self.size(b) as f64).sqrt())
    }
}
