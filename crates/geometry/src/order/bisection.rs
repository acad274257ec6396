//! A balanced k-d order. Unlike a Hilbert curve it needs no grid, so no cluster is too tight for it.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tile::PANEL;

use crate::paged::CHUNK;
use crate::sites::{Bounds, Sites, Slab, Stack};

/// No node has fewer sites than this, so the order within such a part does not matter to a gang.
const SMALLEST_ON_PATH: usize = 1_024;
/// A piece takes one thread less than a tenth of a second.
const LARGEST_PIECE: usize = 65_536;
/// Where a path will leave a box is foreseen by this many rounds of cuts.
const FORESIGHT: u32 = 4;
/// A cut has made a strip if one half is this many times as long as it is wide.
const STRIP: f64 = 4.0;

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
type Ends = [Option<[f64; 3]>; 2];

/// What the cuts above a cell have settled for it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Course {
    ends: Ends,
    /// The axis to sort along in place of the longest. See [`turns`].
    turn: Option<usize>,
}

/// For each of the `halves` of a cell that was sorted along `axis`, the axis to sort it along in place of the longest.
///
/// One remote site keeps a box long however often it is cut. Parallel cuts would then shave ever thinner strips off the other
/// sites, and each site of the last would need predictors of its own. So once one half is a strip, the other is cut across it.
fn turns(axis: usize, halves: [Bounds; 2]) -> [Option<usize>; 2] {
    [[0, 1], [1, 0]].map(|[own, other]| {
        let (along, [own, other]) = (longest_axis(&halves[other]), [own, other].map(|it| halves[it].sides()));
        (other[along] > STRIP * other[axis] && 2.0 * own[along] > other[along]).then_some(along)
    })
}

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
    /// As a rule along the longest side, from the end that is nearer to where the path comes from, and further from where it
    /// goes to.
    fn of_path(bounds: &Bounds, Course { ends, turn }: Course) -> (usize, bool) {
        let axis = turn.unwrap_or(longest_axis(bounds));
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

    /// The courses of the two `halves` of a cell, if the second is not to wait for the first.
    pub fn foreseen(&self, course: Course, halves @ [first, second]: [Bounds; 2]) -> [Course; 2] {
        let Self::Along { axis, .. } = *self else { return Default::default() };
        let ([from, to], turns) = (course.ends, turns(axis, halves));
        let middle = exit(&first, [from, Some(second.centre())], FORESIGHT);
        let mut aim = middle;
        aim[axis] = second.centre()[axis];
        [
            Course { ends: [from, Some(aim)], turn: turns[0] },
            Course { ends: [Some(middle), to], turn: turns[1] },
        ]
    }
}

/// About where a path would leave a box that was evenly filled.
fn exit(bounds: &Bounds, ends @ [from, to]: Ends, rounds: u32) -> [f64; 3] {
    let Some(rounds) = rounds.checked_sub(1) else { return bounds.centre() };
    let (axis, is_reversed) = Direction::of_path(bounds, Course { ends, turn: None });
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
    /// The cuts take the few sites outside this to lie on it. One wrong height would otherwise have a layer cut into sheets.
    slab: Option<Slab>,
}

impl Bisection {
    pub fn new(sites: usize, unit: usize, stack: Option<Stack>, slab: Option<Slab>) -> Self {
        let piece = if unit < CHUNK { sites.next_power_of_two().max(CHUNK) } else { unit.min(LARGEST_PIECE) };
        Self { unit, piece, stack, slab: slab.filter(|_| stack.is_none()) }
    }

    /// A box as the cuts take it to be.
    pub fn flattened(&self, bounds: Bounds) -> Bounds {
        self.slab.map_or(bounds, |slab| slab.flattened(bounds))
    }

    /// The same for the cuts within a `cell`. If that is mostly outside the slab, its heights are no mistakes.
    fn within(&self, cell: &[Site]) -> Self {
        let has_most = |slab: &Slab| 2 * cell.iter().filter(|site| slab.has(site.point)).count() > cell.len();
        Self { slab: self.slab.filter(|slab| cell.len() > self.piece || has_most(slab)), ..*self }
    }

    pub fn first_half(&self, sites: usize) -> usize {
        if sites > self.unit {
            sites.div_ceil(self.unit) / 2 * self.unit
        } else {
            sites.next_power_of_two() / 2
        }
    }

    pub fn direction(&self, bounds: &Bounds, course: Course) -> Direction {
        let (axis, is_reversed) = Direction::of_path(bounds, course);
        let up = self
            .stack
            .map(Direction::Up)
            .filter(|up| matches!(up.keys(bounds), [first, last] if first < last));
        up.unwrap_or(Direction::Along { axis, is_reversed })
    }

    pub fn sort(&self, cell: &mut [Site], course: Course) {
        let (bounds, mut small) = (self.flattened(bounds_of(cell)), Vec::new());
        self.follow((cell, bounds), course, &mut small);
        crate::in_parallel(small.into_iter(), |(cell, axis)| self.sort_small(cell, axis));
    }

    /// With no regard for the path, and first along this `axis`.
    fn sort_small(&self, cell: &mut [Site], axis: usize) {
        if cell.len() <= PANEL {
            return bisect(cell, &|sites| self.first_half(sites));
        }
        let halves = self.halves(cell, Direction::Along { axis, is_reversed: false });
        for (turn, (half, bounds)) in turns(axis, [halves[0].1, halves[1].1]).into_iter().zip(halves) {
            self.sort_small(half, turn.unwrap_or(longest_axis(&bounds)));
        }
    }

    #[inline(always)]
    fn halves<'a>(&self, cell: &'a mut [Site], direction: Direction) -> [(&'a mut [Site], Bounds); 2] {
        if cell.len() > SMALLEST_ON_PATH / 4 {
            crate::checkpoint();
        }
        let (cut, within) = (self.first_half(cell.len()), self.within(cell));
        cell.select_nth_unstable_by(cut, |a, b| direction.compare(a, b));
        <[_; 2]>::from(cell.split_at_mut(cut)).map(|half| {
            let bounds = within.flattened(bounds_of(half));
            (half, bounds)
        })
    }

    /// Returns where the path has got to. The `small` parts that are left do not depend on it, and are only listed.
    fn follow<'a>(
        &self,
        (cell, bounds): (&'a mut [Site], Bounds),
        course: Course,
        small: &mut Vec<(&'a mut [Site], usize)>,
    ) -> [f64; 3] {
        let (direction, sites) = (self.direction(&bounds, course), cell.len());
        if let (Direction::Along { axis, .. }, ..=SMALLEST_ON_PATH) = (direction, sites) {
            small.push((cell, axis));
            return bounds.centre();
        }
        let [first, second] = self.halves(cell, direction);
        let ([from, to], courses) = (course.ends, direction.foreseen(course, [first.1, second.1]));
        if sites <= self.piece && matches!(direction, Direction::Along { .. }) {
            let middle =
                self.follow(first, Course { ends: [from, Some(second.1.centre())], ..courses[0] }, small);
            return self.follow(second, Course { ends: [Some(middle), to], ..courses[1] }, small);
        }
        self.follow(first, courses[0], small);
        self.follow(second, courses[1], small)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hierarchy;

    #[test]
    fn a_remote_site_leaves_no_strips_among_the_others() {
        const SIDE: u32 = 256;
        let spread = |nth: u32| [0.754_877_7, 0.569_840_3, 0.0].map(|by| (f64::from(nth) * by).fract());
        for remote in [[30.0, 0.5, 0.0], [0.5, -3.0, 0.0]] {
            let sites =
                Sites::from_points((0..SIDE * SIDE).map(|nth| if nth == 0 { remote } else { spread(nth) }));
            for cell in Hierarchy::order(&sites, 4).chunks(PANEL) {
                let others = cell.iter().filter(|&&site| site > 0).map(|&site| spread(site));
                assert!(Bounds::of(others).diagonal() < 32.0 / f64::from(SIDE), "{cell:?}");
            }
        }
    }

    #[test]
    fn nor_does_a_wrong_height_get_a_layer_cut_into_sheets() {
        let spread =
            |nth: u32| [0.819_172_5, 0.671_043_6, 0.549_700_5].map(|by| (f64::from(nth) * by).fract());
        let [sound, mistyped] = [1e-3, 1e3].map(|first| {
            let height = |nth| if nth == 0 { first } else { 1e-3 * spread(nth)[2] };
            let points = (0..50_000).map(|nth| [spread(nth)[0], spread(nth)[1], height(nth)]);
            let mut order = Hierarchy::order(&Sites::from_points(points), 4);
            order.chunks_mut(PANEL).for_each(<[u32]>::sort);
            order
        });
        assert!(sound == mistyped);
    }
}
