//! A lower bound on the distance between different points, from a few sorts.

use tile::Twofold;

/// Infinite if all the points are the same.
pub(super) fn separation<const N: usize>(mut points: Vec<[Twofold; N]>) -> f64 {
    let side = |axis: usize| {
        let along = || points.iter().map(|point| point[axis].hi);
        along().fold(f64::MIN, f64::max) - along().fold(f64::MAX, f64::min)
    };
    // Most neighbours along an axis are further apart than this, so few points are left to compare.
    let wide = (0..N).map(side).fold(0.0, f64::max) / (16 * points.len()) as f64;
    among(&mut points, 0, wide)
}

/// The furthest that any is from the origin.
pub(super) fn largest<const N: usize>(points: impl Iterator<Item = [Twofold; N]>) -> f64 {
    points.map(|point| point.iter().map(|it| it.hi * it.hi).sum()).fold(0.0, f64::max).sqrt()
}

/// A lower bound on the distance between two different points, over that of the further one from the origin.
pub(super) fn relative_separation<const N: usize>(mut points: Vec<[Twofold; N]>) -> f64 {
    // The points are taken in shells that overlap. A pair that shares none is half as far apart as it is far out.
    const INNER: f64 = 1e-3;
    let (length, mut least) = (|point: &[Twofold; N]| largest([*point].into_iter()), 0.5_f64);
    while let size @ f64::MIN_POSITIVE..=f64::MAX = largest(points.iter().copied()) {
        let shell = points.iter().copied().filter(|point| 2.0 * length(point) > INNER * size);
        least = least.min(separation(shell.collect()) / size);
        points.retain(|point| length(point) <= INNER * size);
    }
    least
}

/// Cuts the points at every gap along one axis that is `wide`, and then each run along the next axes. Two points that
/// are never parted differ along some axis by at least the least gap of their run.
fn among<const N: usize>(points: &mut [[Twofold; N]], axis: usize, wide: f64) -> f64 {
    if points.len() < 2 {
        return f64::INFINITY;
    }
    let sort = |points: &mut [[Twofold; N]], axis: usize| {
        points.sort_unstable_by(|a, b| {
            let [a, b] = [a[axis], b[axis]].map(|it| (it.hi + 0.0, it.lo));
            a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1))
        });
    };
    let gap = |a: &[Twofold; N], b: &[Twofold; N], axis: usize| (b[axis] - a[axis]).hi;
    let least_gap = |points: &[[Twofold; N]], axis: usize, above: f64| {
        let gaps = points.windows(2).map(|pair| gap(&pair[0], &pair[1], axis));
        gaps.filter(|&gap| gap > above).fold(f64::INFINITY, f64::min)
    };
    if axis == N {
        let along = |axis| {
            sort(points, axis);
            least_gap(points, axis, 0.0)
        };
        return (0..N).map(along).fold(f64::INFINITY, f64::min);
    }
    sort(points, axis);
    let between = least_gap(points, axis, wide);
    let runs = points.chunk_by_mut(|a, b| gap(a, b, axis) <= wide);
    runs.map(|run| among(run, axis + 1, wide)).fold(between, f64::min)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_two_different_points_are_nearer(
            points in prop::collection::vec(prop::array::uniform2((0..5u8, -20..0i32)), 1..60),
        ) {
            let points = points.iter().map(|point| point.map(|(whole, power)| f64::from(whole) + 10f64.powi(power)));
            let points: Vec<_> = points.collect();
            let distances = points.iter().tuple_combinations().map(|(a, b)| (a[0] - b[0]).hypot(a[1] - b[1]));
            let least = distances.filter(|&distance| distance > 0.0).fold(f64::INFINITY, f64::min);
            let bound = separation(points.iter().map(|point| point.map(Twofold::from)).collect());
            prop_assert!(0.0 < bound && bound <= least);
        }
    }
}
