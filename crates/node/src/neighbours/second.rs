//! Which point completes a second difference, as those of a client's Hessian do.
//!
//! Such a point is the last corner of a small parallelogram, or the last of three in an even row. Its answer is then made from
//! those at the other corners, so that their errors cancel, however they came about. What is added to them is the second
//! difference of the [observed curvature](likelihood::curvature), which the first such point finds.

use covariance::Model;
use itertools::{Itertools, iproduct, izip};
use likelihood::curvature::{is_logarithmic, offsets};

use super::choice::{Earlier, Point, Row, TINY_STEP, changed};

/// A parallelogram's sides are at least [`TINY_STEP`] long, and at most this. A curvature serves within that distance too.
const LONGEST_SIDE: f64 = 2e-2;
/// Over a larger one, the noise is small beside the second difference.
const LARGEST_AREA: f64 = 2e-6;
/// Steps that are even in a client's coordinates differ in ours by up to so many times the square of their length.
const UNEVEN: f64 = 3.0;
/// A parameter that a client works out from others may change by this share, though it is meant to stay.
const ROUNDING: f64 = 1e-13;

/// The other corners of a second difference, by their places in the fit.
#[derive(Clone, Debug, PartialEq)]
pub struct Corners {
    /// Those next to the point. In a row of three they are the same.
    pub beside: [u64; 2],
    pub opposite: u64,
    /// The places of the parameters that differ among the corners.
    pub changed: Vec<usize>,
    /// The evaluation that has the curvature. With none, the point finds it.
    pub source: Option<u64>,
}

/// An earlier point, with the step to it from a later one.
struct Step<'a> {
    to: &'a Earlier,
    shares: Vec<f64>,
    length: f64,
    /// Whether it is an outer end of a row. Those lie on diagonals of a Hessian's points, which are none of its differences.
    is_to_a_tip: bool,
}

/// The steps to the two corners beside a point, and to the opposite one.
type Found<'a> = [&'a Step<'a>; 3];

impl Point {
    /// Whether an `earlier` point could be a corner of a second difference that this one completes.
    pub fn may_share_a_difference(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && is_within(&earlier.model, &self.model, 2.0 * LONGEST_SIDE)
    }

    /// Whether the step from an `earlier` point could be the shorter side of one.
    pub fn may_share_a_side(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && is_within(&earlier.model, &self.model, LARGEST_AREA.sqrt())
    }

    /// Whether the curvature at an `earlier` point would serve it.
    pub fn is_near_for_curvature(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && is_within(&earlier.model, &self.model, LONGEST_SIDE)
    }

    /// The latest that it ends, small or not.
    pub fn row(&self, recent: &[Earlier]) -> Option<Row> {
        let near = self.steps_to(recent);
        let [middle, _, far] = rows(&near).max_by_key(lateness)?;
        let is_central =
            near.iter().filter(|it| it.to.seq > far.to.seq && it.shares == middle.shares).count() > 1;
        Some(Row { step: middle.shares.clone(), tip: is_central.then_some(far.to.seq) })
    }

    /// A second difference that it completes among the `recent` points of its fit, which are in order.
    pub fn corners(&self, recent: &[Earlier]) -> Option<Corners> {
        let near = self.steps_to(recent);
        if self.asks_for_gradient() || near.iter().any(|it| it.length == 0.0) || self.continues_a_scan(recent)
        {
            return None;
        }
        let plain = rows(&near).chain(rectangles(&near)).filter(is_small).max_by_key(lateness);
        let [a, b, opposite] = plain.or_else(|| parallelogram(&near))?.map(|it| it.to);
        let changed = [a, b, opposite].into_iter().flat_map(|it| changed(&it.point.model, &self.model));
        let changed = changed.sorted().dedup().collect_vec();
        let has_curvature = |it: &&Earlier| {
            self.is_near_for_curvature(&it.point) && changed.iter().all(|place| it.curvature.contains(place))
        };
        let source = recent.iter().rfind(has_curvature).map(|it| it.seq);
        Some(Corners { beside: [a.seq, b.seq], opposite: opposite.seq, changed, source })
    }

    fn steps_to<'a>(&self, recent: &'a [Earlier]) -> Vec<Step<'a>> {
        let tips = recent.iter().filter_map(|it| it.row.as_ref()?.tip).collect_vec();
        let step = |to: &'a Earlier| {
            let shares = shares(&self.model, &to.point.model);
            let length = shares.iter().fold(0.0, |most, it| it.abs().max(most));
            Step { to, shares, length, is_to_a_tip: to.row.is_some() || tips.contains(&to.seq) }
        };
        let alike = recent.iter().filter(|it| self.is_like(&it.point));
        alike.map(step).filter(|it| it.length <= 2.0 * LONGEST_SIDE).collect()
    }
}

impl Step<'_> {
    fn is_a_side(&self) -> bool {
        (TINY_STEP..=LONGEST_SIDE).contains(&self.length)
    }

    /// The place of the one parameter that it changes.
    fn axis(&self) -> Option<usize> {
        self.shares.iter().positions(|&share| share != 0.0).exactly_one().ok()
    }
}

/// The middle comes later than the far end. So a central first difference is no such row.
fn rows<'a>(near: &'a [Step]) -> impl Iterator<Item = Found<'a>> {
    let pairs = near.iter().array_combinations().filter(|[_, middle]| middle.is_a_side());
    let pairs = pairs.filter(|[far, middle]| !far.is_to_a_tip || middle.axis().is_some());
    pairs.map(|[far, middle]| [middle, middle, far]).filter(closes)
}

/// Those whose sides are each along one parameter.
fn rectangles<'a>(near: &'a [Step]) -> impl Iterator<Item = Found<'a>> {
    let sides = near.iter().filter(|it| it.is_a_side()).filter_map(|it| Some((it.axis()?, it))).collect_vec();
    let pairs = sides.into_iter().array_combinations().filter(|[a, b]| a.0 != b.0);
    let pairs = pairs.map(|[a, b]| if a.0 < b.0 { [a.1, b.1] } else { [b.1, a.1] });
    pairs.flat_map(move |[a, b]| near.iter().map(move |opposite| [a, b, opposite])).filter(closes)
}

/// One in other coordinates. Searches make such shapes too, but a Hessian has just taken an even row along one of the sides.
fn parallelogram<'a>(near: &'a [Step]) -> Option<Found<'a>> {
    let row = &near.iter().rev().find_map(|it| it.to.row.as_ref())?.step;
    let is_its_step = |side: &&Step| {
        let is_near =
            |own: f64, of_row: f64| (own - of_row).abs() <= 2.0 * UNEVEN * LONGEST_SIDE * side.length;
        [1.0, -1.0]
            .iter()
            .any(|sign| izip!(&side.shares, row).all(|(&own, of_row)| is_near(own, sign * of_row)))
    };
    let inner = || near.iter().filter(|it| !it.is_to_a_tip);
    let all = iproduct!(inner().filter(is_its_step), inner().filter(|it| !is_its_step(it)), inner());
    // Its points make several. Its own is of the last three, or else of the first, whose errors no other answer has passed on.
    let rank = |found: &Found| {
        let seqs = found.map(|it| it.to.seq);
        (!near.iter().rev().take(3).all(|it| seqs.contains(&it.to.seq)), seqs.into_iter().max())
    };
    all.map(Found::from).filter(|it| is_small(it) && closes(it)).min_by_key(rank)
}

/// Whether the step to the opposite corner is the sum of the others.
fn closes([a, b, opposite]: &Found) -> bool {
    izip!(&a.shares, &b.shares, &opposite.shares).all(|(&of_a, &of_b, whole)| {
        let uneven = if of_a.abs().min(of_b.abs()) > ROUNDING { UNEVEN * a.length * b.length } else { 0.0 };
        (whole - of_a - of_b).abs() <= uneven + ROUNDING
    })
}

fn is_small([a, b, _]: &Found) -> bool {
    a.is_a_side() && b.is_a_side() && a.length * b.length <= LARGEST_AREA
}

fn lateness(found: &Found) -> [u64; 3] {
    let [a, b, opposite] = found.map(|it| it.to.seq);
    [opposite.min(a).min(b), opposite, a + b]
}

fn is_within(from: &Model, to: &Model, most: f64) -> bool {
    shares(from, to).iter().all(|it| it.abs() <= most)
}

/// The change of each parameter between two models, as a share of its size.
fn shares(from: &Model, to: &Model) -> Vec<f64> {
    let mut offsets = offsets(from, to);
    for (place, offset) in offsets.iter_mut().enumerate().filter(|(place, _)| !is_logarithmic(from, *place)) {
        *offset /= from.unit(place).max(from.values()[place].abs());
    }
    offsets
}

#[cfg(test)]
mod tests {
    use super::super::choice::tests::point;
    use super::*;

    /// The corners and the source of each point, which is given by its steps on the logarithms.
    fn corners(steps: &[[i32; 2]], length: f64) -> Vec<Option<([u64; 3], Option<u64>)>> {
        corners_in(steps, length, |[variance, range]| [variance.exp(), range.exp(), 0.5, 0.1])
    }

    /// The same in a client's own `coordinates`.
    fn corners_in(
        steps: &[[i32; 2]],
        length: f64,
        coordinates: fn([f64; 2]) -> [f64; 4],
    ) -> Vec<Option<([u64; 3], Option<u64>)>> {
        let (mut earlier, mut found) = (Vec::new(), Vec::new());
        for (seq, step) in (0..).zip(steps) {
            let own = point(coordinates(step.map(|it| f64::from(it) * length)), false);
            found
                .push(own.corners(&earlier).map(|it| ([it.beside[0], it.beside[1], it.opposite], it.source)));
            earlier.push(Earlier::expected(seq, own, &earlier));
        }
        found
    }

    #[test]
    fn forward_second_differences_share_one_curvature() {
        let steps = [[0, 0], [1, 0], [0, 1], [2, 0], [1, 1], [0, 2]];
        let later = [Some(([1, 1, 0], None)), Some(([2, 1, 0], Some(3))), Some(([2, 2, 0], Some(3)))];
        for length in [1e-6, 2e-5, 1e-4, 1e-3] {
            assert_eq!(corners(&steps, length), [[None; 3], later].concat());
        }
        for length in [1e-8, 2e-3] {
            assert_eq!(corners(&steps, length), [None; 6]);
        }
    }

    #[test]
    fn a_central_second_difference_ends_with_its_own_corners() {
        let found = corners(&[[2, 0], [0, 0], [0, 0], [-2, 0], [1, 1], [1, -1], [-1, 1], [-1, -1]], 1e-4);
        assert_eq!((found[3], found[7]), (Some(([2, 2, 0], None)), Some(([5, 6, 4], Some(3)))));
    }

    fn by_sill_and_share([sill, share]: [f64; 2]) -> [f64; 4] {
        [(1.0 + sill) * (0.8 - share), 1.0, 0.5, (1.0 + sill) * (0.2 + share)]
    }

    #[test]
    fn second_differences_are_found_in_other_coordinates() {
        let found = corners_in(&[[0, 0], [1, 0], [0, 1], [2, 0], [1, 1], [0, 2]], 1e-4, by_sill_and_share);
        assert_eq!(
            found[3..],
            [Some(([1, 1, 0], None)), Some(([2, 1, 0], Some(3))), Some(([2, 2, 0], Some(3)))]
        );
        let central = [[2, 0], [0, 0], [0, 0], [-2, 0], [1, 1], [1, -1], [-1, 1], [-1, -1]];
        assert_eq!(corners_in(&central, 1e-4, by_sill_and_share)[7], Some(([5, 6, 4], Some(3))));
    }

    #[test]
    fn the_first_differences_of_two_near_points_need_no_curvature() {
        let steps = [[0, 0], [9, 0], [-9, 0], [0, 9], [0, -9], [2, 3], [11, 3], [-7, 3], [2, 12], [2, -6]];
        assert_eq!(corners(&steps, 1e-4), [None; 10]);
    }

    #[test]
    fn central_first_differences_need_no_curvature() {
        assert_eq!(corners(&[[0, 0], [1, 0], [-1, 0], [0, 1], [0, -1]], 1e-4), [None; 5]);
    }
}
