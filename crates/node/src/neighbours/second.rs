//! Which point completes a second difference, as those of a client's Hessian do.
//!
//! Such a point is the last corner of a small rectangle, or the last of three in an even row. Its answer is then made from
//! those at the other corners, so that their errors cancel, however they came about. What is added to them is the second
//! difference of the [observed curvature](likelihood::curvature), which the first such point finds.

use covariance::Model;
use likelihood::curvature::{is_logarithmic, offsets};

use super::choice::{Earlier, Point, SHORT_STEP, changed};

/// A rectangle's sides are at least [`SHORT_STEP`] long, and at most this. A curvature serves within that distance too.
const LONGEST_SIDE: f64 = 2e-2;
/// Over a larger one, the noise is small beside the second difference.
const LARGEST_AREA: f64 = 2e-6;
/// Steps that are even in a client's coordinates differ in ours by up to so many times the square of their length.
const UNEVEN: f64 = 3.0;

/// The other corners of a second difference, by their places in the fit.
#[derive(Clone, Debug, PartialEq)]
pub struct Corners {
    /// Those next to the point. In a row of three they are the same.
    pub beside: [u64; 2],
    pub opposite: u64,
    /// The places of the parameters that differ from the opposite corner's.
    pub changed: Vec<usize>,
    /// The evaluation that has the curvature. With none, the point finds it.
    pub source: Option<u64>,
}

impl Point {
    /// Whether an `earlier` point could be a corner of a second difference that this one completes.
    pub fn may_share_a_difference(&self, earlier: &Self) -> bool {
        self.is_like(earlier)
            && changed(&earlier.model, &self.model).len() <= 2
            && is_within(&earlier.model, &self.model, 2.0 * LONGEST_SIDE)
    }

    /// Whether the curvature at an `earlier` point would serve it.
    pub fn is_near_for_curvature(&self, earlier: &Self) -> bool {
        self.is_like(earlier) && is_within(&earlier.model, &self.model, LONGEST_SIDE)
    }

    /// The latest second difference that it completes among the `recent` points of its fit, which are in order.
    pub fn corners(&self, recent: &[Earlier]) -> Option<Corners> {
        let near = Vec::from_iter(recent.iter().filter(|it| self.may_share_a_difference(&it.point)));
        let is_repeated = near.iter().any(|it| it.point.model == self.model);
        if self.asks_for_gradient() || is_repeated || self.continues_a_scan(recent) {
            return None;
        }
        let found = near.iter().enumerate().filter_map(|(nth, opposite)| {
            let changed = changed(&opposite.point.model, &self.model);
            let beside = match changed[..] {
                // Of a row, the middle comes later than the far end. So a central first difference is none.
                [place] => [self.middle(&opposite.point.model, place, &near[nth..])?; 2],
                [i, j] => [
                    self.beside(&opposite.point.model, [i, j], &near)?,
                    self.beside(&opposite.point.model, [j, i], &near)?,
                ],
                _ => return None,
            };
            Some(Corners { beside, opposite: opposite.seq, changed, source: None })
        });
        let corners =
            found.max_by_key(|it| (it.opposite.min(it.beside[0]).min(it.beside[1]), it.opposite))?;
        let has_curvature = |it: &&Earlier| {
            self.is_near_for_curvature(&it.point)
                && corners.changed.iter().all(|place| it.curvature.contains(place))
        };
        Some(Corners { source: recent.iter().rfind(has_curvature).map(|it| it.seq), ..corners })
    }

    /// The latest point that is halfway to one that differs from this at one `place`.
    fn middle(&self, far: &Model, place: usize, among: &[&Earlier]) -> Option<u64> {
        let whole = shares(&self.model, far)[place];
        let is_halfway = |it: &&&Earlier| {
            let half = shares(&self.model, &it.point.model)[place];
            changed(&it.point.model, &self.model) == [place]
                && (whole - 2.0 * half).abs() <= UNEVEN * half * half
        };
        among.iter().rfind(is_halfway).map(|it| it.seq).filter(|_| is_small([whole / 2.0; 2]))
    }

    /// The latest point that has the `opposite` corner's parameter at the first of two `places`, and is otherwise like this.
    fn beside(&self, opposite: &Model, [place, other]: [usize; 2], among: &[&Earlier]) -> Option<u64> {
        let sides = shares(&self.model, opposite);
        let is_it = |it: &&&Earlier| {
            let model = &it.point.model;
            changed(model, &self.model) == [place] && model.values()[place] == opposite.values()[place]
        };
        among.iter().rfind(is_it).map(|it| it.seq).filter(|_| is_small([sides[place], sides[other]]))
    }
}

fn is_small(sides: [f64; 2]) -> bool {
    sides.iter().all(|it| (SHORT_STEP..=LONGEST_SIDE).contains(&it.abs()))
        && (sides[0] * sides[1]).abs() <= LARGEST_AREA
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
        let (mut earlier, mut found) = (Vec::new(), Vec::new());
        for (seq, step) in (0..).zip(steps) {
            let [variance, range] = step.map(|it| (f64::from(it) * length).exp());
            let own = point([variance, range, 0.5, 0.1], false);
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
        for length in [2e-5, 1e-4, 1e-3] {
            assert_eq!(corners(&steps, length), [[None; 3], later].concat());
        }
        for length in [1e-6, 2e-3] {
            assert_eq!(corners(&steps, length), [None; 6]);
        }
    }

    #[test]
    fn a_central_second_difference_ends_with_its_own_corners() {
        let found = corners(&[[2, 0], [0, 0], [0, 0], [-2, 0], [1, 1], [1, -1], [-1, 1], [-1, -1]], 1e-4);
        assert_eq!((found[3], found[7]), (Some(([2, 2, 0], None)), Some(([5, 6, 4], Some(3)))));
    }

    #[test]
    fn central_first_differences_need_no_curvature() {
        assert_eq!(corners(&[[0, 0], [1, 0], [-1, 0], [0, 1], [0, -1]], 1e-4), [None; 5]);
    }
}
