//! A balanced k-d order. Unlike a Hilbert curve it needs no grid, so no cluster is too tight for it.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::paged::CHUNK;
use crate::sites::{Bounds, Sites, Stack};

/// No node has fewer sites than this, so the order within such a part does not matter to a gang.
const SMALLEST_ON_PATH: usize = 1_024;
/// A piece takes one thread less than a tenth of a second.
const LARGEST_PIECE: usize = 65_536;
/// Where a path will leave a box is foreseen by this many rounds of cuts.
const FORESIGHT: u32 = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Site {
    pub point: [f64; 3],
    pub index: u32,
}

impl Site {
    pub fn all(sites: &Sites) -> Vec<Self> {
        (0..sites.len()).map(|index| Self { point: sites.charted(index), index: index as u32 }).collect()
    }
}

/// Where the path through a cell comes from, and where it goes to.
pub(crate) type Ends = [Option<[f64; 3]>; 2];

/// Which of a cell's sites come first.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Direction {
    Along {
        axis: usize,
        is_reversed: bool,
    },
    /// Those of the earlier replicates. A cut that must go through a replicate takes off a corner of it. Cutting across one axis
    /// would leave a sliver, whose few sites lie far apart. Each replicate begins at the corner where the one before it ends.
    Up(Stack),
}

impl Direction {
    /// Along the longest side, from the end that is nearer to where the path comes from, and further from where it goes to.
    fn of_path(bounds: &Bounds, ends: Ends) -> (usize, bool) {
        let axis = longest_axis(bounds);
        let [start, end] = ends.map(|point| point.unwrap_or(bounds.centre())[axis]);
        (axis, start > end)
    }

    /// A total order.
    #[inline(always)]
    pub fn compare(&self, a: &Site, b: &Site) -> Ordering {
        let diagonal = |site: &Site| {
            site.point.iter().sum::<f64>() * if self.key(&site.point) as i64 % 2 == 0 { 1.0 } else { -1.0 }
        };
        match *self {
            Self::Along { axis, is_reversed: false } => compare(a, b, axis),
            Self::Along { axis, is_reversed: true } => compare(b, a, axis),
            Self::Up(_) => (self.key(&a.point).total_cmp(&self.key(&b.point)))
                .then(diagonal(a).total_cmp(&diagonal(b)))
                .then(a.index.cmp(&b.index)),
        }
    }

    /// Of two points, the one with the lesser key comes first.
    #[inline]
    pub fn key(&self, point: &[f64; 3]) -> f64 {
        match *self {
            Self::Along { axis, is_reversed } => {
                if is_reversed {
                    -point[axis]
                } else {
                    point[axis]
                }
            }
            Self::Up(stack) => Stack::layer(Some(stack), point) as f64,
        }
    }

    /// The least and the greatest in a box.
    pub fn keys(&self, bounds: &Bounds) -> [f64; 2] {
        let [a, b] = bounds.corners().map(|corner| self.key(&corner));
        [a.min(b), a.max(b)]
    }

    /// The ends of the paths through the two `halves` of a cell, if the second is not to wait for the first.
    pub fn foreseen(&self, [from, to]: Ends, [first, second]: [Bounds; 2]) -> [Ends; 2] {
        let Self::Along { axis, .. } = *self else { return [[None; 2]; 2] };
        let middle = exit(&first, [from, Some(second.centre())], FORESIGHT);
        let mut aim = middle;
        aim[axis] = second.centre()[axis];
        [[from, Some(aim)], [Some(middle), to]]
    }
}

/// About where a path would leave a box that was evenly filled.
fn exit(bounds: &Bounds, ends @ [from, to]: Ends, rounds: u32) -> [f64; 3] {
    let Some(rounds) = rounds.checked_sub(1) else { return bounds.centre() };
    let (axis, is_reversed) = Direction::of_path(bounds, ends);
    let [first, second] = [!is_reversed, is_reversed].map(|is_low| {
        let mut corners = bounds.corners();
        corners[usize::from(is_low)][axis] = bounds.centre()[axis];
        Bounds::of(corners.into_iter())
    });
    exit(&second, [Some(exit(&first, [from, Some(second.centre())], rounds)), to], rounds)
}

/// As [`bisect`], but large parts come in an order like a Hilbert curve's, so that any run of them is compact.
///
/// Within a *piece*, each cut depends on where the path has got to. Above that it depends only on the cuts above it, so that a
/// gang can make those of one depth side by side, and then order each piece on another node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Bisection {
    /// The sites in a cell of the top level.
    unit: usize,
    /// Those in a piece. Only the last has fewer.
    pub piece: usize,
    stack: Option<Stack>,
}

impl Bisection {
    pub fn new(sites: usize, unit: usize, stack: Option<Stack>) -> Self {
        let piece = if unit < CHUNK { sites.next_power_of_two().max(CHUNK) } else { unit.min(LARGEST_PIECE) };
        Self { unit, piece, stack }
    }

    pub fn first_half(&self, sites: usize) -> usize {
        if sites > self.unit {
            sites.div_ceil(self.unit) / 2 * self.unit
        } else {
            sites.next_power_of_two() / 2
        }
    }

    pub fn direction(&self, bounds: &Bounds, ends: Ends) -> Direction {
        let (axis, is_reversed) = Direction::of_path(bounds, ends);
        let up = self
            .stack
            .map(Direction::Up)
            .filter(|up| matches!(up.keys(bounds), [first, last] if first < last));
        up.unwrap_or(Direction::Along { axis, is_reversed })
    }

    pub fn sort(&self, cell: &mut [Site], ends: Ends) {
        let (bounds, mut small) = (bounds_of(cell), Vec::new());
        self.follow((cell, bounds), ends, &mut small);
        crate::in_parallel(small.into_iter(), |cell| bisect(cell, &|sites| self.first_half(sites)));
    }

    /// Returns where the path has got to. The `small` parts that are left do not depend on it, and are only listed.
    fn follow<'a>(
        &self,
        (cell, bounds): (&'a mut [Site], Bounds),
        ends @ [from, to]: Ends,
        small: &mut Vec<&'a mut [Site]>,
    ) -> [f64; 3] {
        let (direction, sites) = (self.direction(&bounds, ends), cell.len());
        let is_one_replicate = matches!(direction, Direction::Along { .. });
        if sites <= SMALLEST_ON_PATH && is_one_replicate {
            small.push(cell);
            return bounds.centre();
        }
        crate::checkpoint();
        let cut = self.first_half(sites);
        cell.select_nth_unstable_by(cut, |a, b| direction.compare(a, b));
        let [first, second] = <[_; 2]>::from(cell.split_at_mut(cut)).map(|half| {
            let bounds = bounds_of(half);
            (half, bounds)
        });
        if sites <= self.piece && is_one_replicate {
            let middle = self.follow(first, [from, Some(second.1.centre())], small);
            return self.follow(second, [Some(middle), to], small);
        }
        let ends = direction.foreseen(ends, [first.1, second.1]);
        self.follow(first, ends[0], small);
        self.follow(second, ends[1], small)
    }
}

/// Cuts across the longest side, where `first_half` says.
pub(super) fn bisect(cell: &mut [Site], first_half: &impl Fn(usize) -> usize) {
    if cell.len() < 2 {
        return;
    }
    if cell.len() > SMALLEST_ON_PATH / 4 {
        crate::checkpoint();
    }
    let (axis, cut) = (longest_axis(&bounds_of(cell)), first_half(cell.len()));
    cell.select_nth_unstable_by(cut, |a, b| compare(a, b, axis));
    let (low, high) = cell.split_at_mut(cut);
    bisect(low, first_half);
    bisect(high, first_half);
}

fn bounds_of(cell: &[Site]) -> Bounds {
    Bounds::of(cell.iter().map(|site| site.point))
}

fn longest_axis(bounds: &Bounds) -> usize {
    let sides = bounds.sides();
    (0..3).fold(0, |longest, axis| if sides[axis] > sides[longest] { axis } else { longest })
}

/// A total order, so that the halves do not depend on how a selection breaks ties.
#[inline]
fn compare(a: &Site, b: &Site, axis: usize) -> Ordering {
    let (x, y) = (a.point[axis], b.point[axis]);
    if x != y {
        return std::hint::select_unpredictable(x < y, Ordering::Less, Ordering::Greater);
    }
    let along = |turn: usize| a.point[(axis + turn) % 3].total_cmp(&b.point[(axis + turn) % 3]);
    along(0).then_with(|| along(1)).then_with(|| along(2)).then(a.index.cmp(&b.index))
}

/// How many of a cell's sites go to its first half: about half, in whole tiles, strips or panels.
pub(super) fn cut(sites: usize, tile: usize) -> usize {
    let unit = [tile, tile::STRIP, tile::PANEL].into_iter().find(|&unit| unit < sites).unwrap_or(1);
    sites.div_ceil(unit) / 2 * unit
}
