//! The covariances of new sites with the data, times vectors on the data.
//!
//! Both sets of sites are in [halving order](geometry::halving_order), so a range of sites is a box and its halves are
//! smaller boxes. A pair of boxes is interpolated if the proved error is small enough, and is cut in two otherwise.
//!
//! The data may come as several *roots*, each in halving order. A root that is never cut is read only through its moments.
//! So is a distant group of roots, if they come in a [`Forest`] with groups.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use covariance::Covariance;
use geometry::{Half, Sites};
use serde::Serialize;
use tile::{Intact, PANEL, Sealed, Strided, add_matrix_product};

use crate::forest::MEMBERS;
use crate::{ErrorBound, Forest, Frame, Orders, Points, lebesgue, rank};

/// The nodes along the longest side of a box.
const ORDER: f64 = 17.0;
/// A box with at most this many sites is taken at its sites.
const LEAF: usize = 384;
/// Sums over sites are taken in runs of this length, which limits their rounding.
const RUN: usize = 512;

/// The sites of the data, with the moments of one set of vectors. These are made when they are first needed.
pub struct Treecode {
    sites: Arc<Sites>,
    covariance: Arc<Covariance>,
    bound: Option<ErrorBound>,
    /// By their numbers in the forest, if there is one. The groups follow the roots.
    roots: Vec<Half>,
    forest: Option<Arc<Sealed<Forest>>>,
    boxes: ByBox<Grid>,
    moments: ByBox<Vec<f64>>,
}

/// A slot for each [`Half::index`]. A node uses few of a large dataset's, so they are made a page at a time.
struct ByBox<T>(Vec<OnceLock<Page<T>>>);

type Page<T> = Arc<[OnceLock<Sealed<T>>]>;

impl<T> ByBox<T> {
    const PAGE: usize = 16;

    fn new(count: usize) -> Self {
        Self((0..count.div_ceil(Self::PAGE)).map(|_| OnceLock::new()).collect())
    }

    fn of(&self, Half { index, .. }: Half) -> &OnceLock<Sealed<T>> {
        let blank = || (0..Self::PAGE).map(|_| OnceLock::new()).collect();
        &self.0[index / Self::PAGE].get_or_init(blank)[index % Self::PAGE]
    }
}

/// What a product reads, by the numbers in the forest.
#[derive(Default)]
pub struct Opened {
    /// The roots whose rows it reads.
    pub rows: BTreeSet<usize>,
    /// The roots and groups whose moments it reads.
    pub moments: BTreeSet<usize>,
}

impl Intact for Treecode {
    fn is_intact(&self) -> bool {
        self.forest.is_intact() && self.boxes.0.is_intact() && self.moments.0.is_intact()
    }
}

/// The vectors on the data's sites. A treecode must always be given the same numbers.
pub trait Sources {
    /// The length of a row.
    fn width(&self) -> usize;

    /// A row for each of some sites of one root that is [opened](Treecode::opened).
    fn rows(&self, sites: Range<usize>) -> &[f64];

    /// [Those of a root or a group](Treecode::moments_of), if they are at hand.
    fn moments(&self, _root: usize) -> Option<&[f64]> {
        None
    }
}

/// The rows of the sites from the `first` on.
pub struct Rows<'a> {
    /// One after another.
    pub numbers: &'a [f64],
    /// The site of the first row.
    pub first: usize,
    /// The length of a row.
    pub width: usize,
}

impl Sources for Rows<'_> {
    fn width(&self) -> usize {
        self.width
    }

    fn rows(&self, sites: Range<usize>) -> &[f64] {
        &self.numbers[(sites.start - self.first) * self.width..][..sites.len() * self.width]
    }
}

/// What is wanted of a product.
#[derive(Clone, Copy)]
pub struct Accuracy {
    /// On the Euclidean norm of the errors of one new site's covariances with one box.
    pub tolerance: f64,
    /// The most by which a generated entry is off.
    pub entry_error: f64,
}

/// A frame with its nodes.
#[derive(Serialize)]
struct Grid {
    frame: Frame,
    /// Nothing if the frame has fewer sites than it would have nodes.
    orders: Option<Orders>,
}

impl Grid {
    /// Nothing is interpolated if these sites, or the `others` that they meet, have a fourth coordinate.
    fn new(sites: &Sites, range: Range<usize>, others: &Sites) -> Self {
        let may_interpolate = !sites.has_fourth() && !others.has_fourth();
        Self::framed(Frame::around(sites, range.clone()), if may_interpolate { range.len() } else { 0 })
    }

    /// For this many sites in a frame.
    fn framed(frame: Frame, count: usize) -> Self {
        let longest = frame.half_sides().into_iter().fold(0.0, f64::max);
        // The error falls by about this factor for each order, at a distance of one long side.
        let rate = |half: f64| libm::log(1.0 + 4.8 * longest / half);
        let order = |half| if half > 0.0 { (ORDER * rate(longest) / rate(half)).ceil() as usize } else { 1 };
        let orders = frame.half_sides().map(|half| order(half).max(1));
        Self { frame, orders: (count > LEAF.max(rank(orders))).then_some(orders) }
    }

    fn longest(&self) -> f64 {
        self.frame.half_sides().into_iter().fold(0.0, f64::max)
    }
}

/// The choice of pairs of boxes for one product.
struct Walk<'a> {
    treecode: &'a Treecode,
    bound: Option<&'a ErrorBound>,
    accuracy: Accuracy,
    targets: &'a Sites,
}

/// The same, with its vectors.
struct Product<'a> {
    walk: Walk<'a>,
    sources: &'a dyn Sources,
    /// Callers with different turns make the moments in different orders, and so seldom wait for each other.
    turn: usize,
}

/// How the boxes of the data are taken by one box of new sites.
#[derive(Default)]
struct Taken {
    /// With the orders of each, unless it is taken at its sites.
    boxes: Vec<(Half, Option<Orders>)>,
    /// Those that are left to the halves of the new sites.
    deferred: Vec<Half>,
    /// The sum of the squared errors of one new site's covariances with all that were not deferred.
    squares: f64,
}

impl Treecode {
    /// The `sites` must be in halving order. A family without an [`ErrorBound`] is multiplied by every entry.
    pub fn new(sites: Arc<Sites>, covariance: Arc<Covariance>) -> Self {
        Self::of(vec![Half::whole(sites.len())], None, sites, covariance)
    }

    /// For sites whose roots are the runs of a `forest`. It reads none of the sites yet.
    pub fn in_forest(sites: Arc<Sites>, covariance: Arc<Covariance>, forest: Arc<Sealed<Forest>>) -> Self {
        let root = |number: usize| {
            let ((tier, nth), count) = (forest.place(number), forest.tier(0).len().next_power_of_two());
            Half::root(forest.sites(number), nth, count / MEMBERS.pow(tier as u32))
        };
        let treecode =
            Self::of((0..forest.count()).map(root).collect(), Some(forest.clone()), sites, covariance);
        for (number, &root) in treecode.roots.iter().enumerate() {
            let count = if treecode.sites.has_fourth() { 0 } else { root.count() };
            _ = treecode.boxes.of(root).set(Grid::framed(*forest.frame(number), count).into());
        }
        treecode
    }

    fn of(
        roots: Vec<Half>,
        forest: Option<Arc<Sealed<Forest>>>,
        sites: Arc<Sites>,
        covariance: Arc<Covariance>,
    ) -> Self {
        let lowest = &roots[forest.as_ref().map_or(0..1, |forest| forest.tier(0))];
        let leaves = lowest.iter().map(|root| root.count().div_ceil(LEAF)).max().unwrap_or(0);
        let count = 4 * leaves.next_power_of_two() * lowest.len().next_power_of_two();
        let (boxes, moments) = (ByBox::new(count), ByBox::new(count));
        Self { roots, forest, bound: ErrorBound::new(&covariance), boxes, moments, sites, covariance }
    }

    /// A row of products for each of some new sites, and a bound on the Euclidean norm of the errors in any one site's
    /// covariances. That bound includes rounding. The `turn` changes no bit of the result. The
    /// `targets` must be the same in every call.
    pub fn multiply(
        &self,
        (sources, accuracy): (&dyn Sources, Accuracy),
        targets: &Sites,
        part: Half,
        turn: usize,
    ) -> (Vec<f64>, f64) {
        let mut y = vec![0.0; part.count() * sources.width()];
        let product = Product { walk: self.walk(accuracy, targets), sources, turn };
        let squares = product.descend(part, self.tops(), &mut y);
        (y, squares.sqrt())
    }

    /// What that product reads.
    pub fn opened(&self, accuracy: Accuracy, targets: &Sites, part: Half) -> Opened {
        let (walk, mut opened) = (self.walk(accuracy, targets), Opened::default());
        let lowest = &self.roots[self.forest.as_ref().map_or(0..1, |forest| forest.tier(0))];
        let mut left = vec![(part, self.tops())];
        while let Some((part, candidates)) = left.pop() {
            let Taken { boxes, deferred, .. } = walk.choose(part, candidates).1;
            for (source, orders) in boxes {
                match orders.and(self.as_root(source)) {
                    Some(root) => opened.moments.insert(root),
                    None => opened
                        .rows
                        .insert(lowest.partition_point(|it| it.range().end <= source.range().start)),
                };
            }
            left.extend(
                part.halves()
                    .into_iter()
                    .filter(|_| !deferred.is_empty())
                    .map(|half| (half, deferred.clone())),
            );
        }
        opened
    }

    /// How many rows of moments a box of the [forest](Self::in_forest) has.
    pub fn nodes_of(&self, root: usize) -> usize {
        self.boxes.of(self.roots[root]).get().and_then(|grid| grid.orders).map_or(0, rank)
    }

    /// What some of its `sites` add to those rows.
    pub fn moments_of(&self, root: usize, sites: Range<usize>, sources: &dyn Sources) -> Vec<f64> {
        let grid = self.boxes.of(self.roots[root]).get().expect("the root was given with its frame");
        grid.orders.map_or(Vec::new(), |orders| self.make_moments(sites, (&grid.frame, orders), sources))
    }

    /// The vectors on some sites of a box, brought to its nodes.
    fn make_moments(
        &self,
        sites: Range<usize>,
        (frame, orders): (&Frame, Orders),
        sources: &dyn Sources,
    ) -> Vec<f64> {
        let mut moments = vec![0.0; rank(orders) * sources.width()];
        let mut of_run = moments.clone();
        for first in sites.clone().step_by(RUN) {
            let run = first..sites.end.min(first + RUN);
            let lagrange = frame.lagrange(&self.sites, run.clone(), orders);
            let weights = Strided::by_rows(&lagrange, rank(orders)).transposed();
            add_matrix_product(&mut of_run, weights, sources.rows(run), sources.width());
            moments.iter_mut().zip(&mut of_run).for_each(|(sum, more)| *sum += std::mem::take(more));
        }
        moments
    }

    /// Which root or group a box is, if any.
    fn as_root(&self, source: Half) -> Option<usize> {
        let cuts = self.roots[0].index.ilog2().checked_sub(source.index.ilog2())?;
        let tier = (cuts / MEMBERS.ilog2()) as usize;
        let first = self.forest.as_ref().map_or(0, |forest| forest.tier(tier).start);
        Some(first + source.index - self.roots[first].index)
    }

    /// Those of a group. Any other box has none.
    fn members(&self, source: Half) -> &[Half] {
        let group = self.forest.as_ref().zip(self.as_root(source));
        &self.roots[group.map_or(0..0, |(forest, number)| forest.members(number))]
    }

    /// The boxes from which every walk starts.
    fn tops(&self) -> Vec<Half> {
        self.roots[self.forest.as_ref().map_or(0..1, |forest| forest.tops())].to_vec()
    }

    fn walk<'a>(&'a self, accuracy: Accuracy, targets: &'a Sites) -> Walk<'a> {
        Walk { treecode: self, bound: self.bound.as_ref(), accuracy, targets }
    }
}

impl Walk<'_> {
    fn grid(&self, source: Half) -> &Grid {
        let Treecode { sites, boxes, .. } = self.treecode;
        boxes.of(source).get_or_init(|| Grid::new(sites, source.range(), self.targets).into())
    }

    /// The grid of some new sites, and how it takes these boxes of the data.
    fn choose(&self, part: Half, candidates: Vec<Half>) -> (Grid, Taken) {
        let (grid, mut taken) =
            (Grid::new(self.targets, part.range(), &self.treecode.sites), Taken::default());
        match grid.orders {
            None if part.count() > LEAF => taken.deferred = candidates,
            _ => candidates.into_iter().for_each(|source| self.take(&grid, source, &mut taken)),
        }
        (grid, taken)
    }

    fn take(&self, target: &Grid, source: Half, taken: &mut Taken) {
        let (Treecode { sites, covariance, .. }, bound, count) =
            (self.treecode, self.bound, source.count() as f64);
        let (grid, tolerance) = (self.grid(source), self.accuracy.tolerance / count.sqrt());
        let gap = grid.frame.gap(&target.frame);
        let largest = bound.map_or(f64::INFINITY, |bound| bound.largest(gap));
        if largest <= tolerance {
            taken.squares += count * largest * largest;
            return;
        }
        let members = self.treecode.members(source);
        // Only its roots have rows.
        if !members.is_empty() && grid.orders.is_none() {
            return members.iter().for_each(|&member| self.take(target, member, taken));
        }
        let is_direct = grid.orders.or(target.orders).is_none();
        let error = match bound {
            _ if is_direct && source.count() <= LEAF => 0.0,
            // A root has nodes along three axes, whatever new sites it meets.
            Some(bound) if !is_direct && gap > 0.0 && !self.targets.has_fourth() => {
                bound.error([(&grid.frame, grid.orders), (&target.frame, target.orders)])
            }
            _ => f64::INFINITY,
        };
        if error <= tolerance {
            // The longest chain of additions: within a run, over the runs, over the boxes, and within both grids.
            let terms =
                RUN + 4 * (sites.len() / LEAF) + [grid, target].iter().map(|it| rounds(it)).sum::<usize>();
            let sums = terms as f64 * f64::EPSILON / 2.0 * covariance.at_squared_distance(0.0);
            let gain: f64 = [grid, target].iter().map(|it| it.orders.map_or(1.0, lebesgue)).product();
            let with_nodes = [grid, target].into_iter().filter(|it| it.orders.is_some()).map(|it| &it.frame);
            let misplaced = bound
                .filter(|_| !is_direct)
                .map_or(0.0, |it| it.misplacement(with_nodes, gap, f64::INFINITY));
            taken.squares += count * (error + gain * (self.accuracy.entry_error + misplaced + sums)).powi(2);
            taken.boxes.push((source, grid.orders));
        } else if source.count() > LEAF && (target.orders.is_none() || grid.longest() > target.longest()) {
            let halves = source.halves();
            let parts = if members.is_empty() { &halves } else { members };
            parts.iter().for_each(|&part| self.take(target, part, taken));
        } else {
            taken.deferred.push(source);
        }
    }
}

impl Product<'_> {
    /// Adds to `y` the product with these boxes of the data. Returns the squared error.
    fn descend(&self, part: Half, candidates: Vec<Half>, y: &mut [f64]) -> f64 {
        let ((grid, taken), width) = (self.walk.choose(part, candidates), self.sources.width());
        let first = self.turn.wrapping_mul(7_919) % taken.boxes.len().max(1);
        for &(source, orders) in taken.boxes[first..].iter().chain(&taken.boxes[..first]) {
            orders.inspect(|&orders| _ = self.moments(source, orders));
        }
        if let Some(orders) = grid.orders {
            let (nodes, mut values) = (grid.frame.nodes(orders), vec![0.0; rank(orders) * width]);
            taken.boxes.iter().for_each(|&source| self.add_at_points(&nodes, source, &mut values));
            let lagrange = grid.frame.lagrange(self.walk.targets, part.range(), orders);
            add_matrix_product(y, Strided::by_rows(&lagrange, rank(orders)), &values, width);
        } else {
            let points = Points::of_sites(self.walk.targets, part.range());
            for &source in &taken.boxes {
                match source {
                    (source, None) => self.add_between_sites(part, source, y),
                    _ => self.add_at_points(&points, source, y),
                }
            }
        }
        if taken.deferred.is_empty() {
            return taken.squares;
        }
        let [low, high] = part.halves();
        let (first, second) = y.split_at_mut(low.count() * width);
        let of_low = self.descend(low, taken.deferred.clone(), first);
        taken.squares + of_low.max(self.descend(high, taken.deferred, second))
    }

    fn moments(&self, source: Half, orders: Orders) -> &[f64] {
        let (treecode, grid) = (self.walk.treecode, (&self.walk.grid(source).frame, orders));
        let make = || treecode.make_moments(source.range(), grid, self.sources).into();
        let given = treecode.as_root(source).and_then(|root| self.sources.moments(root));
        given.unwrap_or_else(|| treecode.moments.of(source).get_or_init(make))
    }

    fn add_at_points(&self, points: &Points, (source, orders): (Half, Option<Orders>), y: &mut [f64]) {
        let (columns, x) = match orders {
            Some(orders) => (self.walk.grid(source).frame.nodes(orders), self.moments(source, orders)),
            None => (
                Points::of_sites(&self.walk.treecode.sites, source.range()),
                self.sources.rows(source.range()),
            ),
        };
        self.add_product(points.panels(&columns, &self.walk.treecode.covariance), x, y);
    }

    /// From the sites' own coordinates, since a new site may be very near one of the data.
    fn add_between_sites(&self, part: Half, source: Half, y: &mut [f64]) {
        let Treecode { sites, covariance, .. } = self.walk.treecode;
        let panels = covariance.panels_between((self.walk.targets, part.range()), (sites, source.range()));
        self.add_product(panels, self.sources.rows(source.range()), y);
    }

    fn add_product(&self, fill: impl Fn(usize, &mut [[f64; PANEL]]), x: &[f64], y: &mut [f64]) {
        let width = self.sources.width();
        let (mut panel, mut product) = (vec![[0.0; PANEL]; x.len() / width], vec![0.0; PANEL * width]);
        for (index, y) in y.chunks_mut(PANEL * width).enumerate() {
            fill(index, &mut panel);
            let entries = Strided::by_rows(panel.as_flattened(), PANEL).transposed();
            add_matrix_product(&mut product[..y.len()], entries, x, width);
            y.iter_mut().zip(&mut product).for_each(|(sum, more)| *sum += std::mem::take(more));
        }
    }
}

/// The roundings that a box adds to a term: those of a sum over its nodes or sites, and of its Lagrange weights.
fn rounds(grid: &Grid) -> usize {
    grid.orders.map_or(LEAF, |orders| rank(orders) + 8 * orders.iter().sum::<usize>())
}
