//! The degrees that a cluster's moments have.
//!
//! Nodes need all degrees in a box. The coefficients of a table fall with the length of their vector of degrees, so it needs only
//! those in an *oval*. That is five sixths of the box in the plane, and under half of it in a layer.

use std::array::from_fn;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{MAX_ORDER, Orders};

/// By the order along the third axis and the degree along it, the square of the share of their orders that the other axes keep.
/// The degrees across a thin layer add to the others, as in a cone. With more of them the oval becomes an ellipsoid.
static SECTIONS: LazyLock<[[f64; MAX_ORDER]; MAX_ORDER + 1]> = LazyLock::new(|| {
    from_fn(|order| {
        let exponent = (0.85 + order as f64 / 10.0).clamp(1.0, 2.0);
        let left = |degree: usize| 1.0 - libm::pow(degree as f64 / order as f64, exponent);
        from_fn(|degree| if degree < order { libm::pow(left(degree), 2.0 / exponent) } else { 0.0 })
    })
});

/// [`in_oval`] for one plane, by the first two orders and the second degree.
static FLAT: LazyLock<Vec<[[u8; MAX_ORDER]; MAX_ORDER + 1]>> = LazyLock::new(|| {
    (0..=MAX_ORDER).map(|x| from_fn(|y| from_fn(|j| section([x, y, 1], [j, 0]) as u8))).collect()
});

/// How many degrees along the first axis the oval of some orders has, with these along the second and the third.
#[inline(always)]
pub(super) fn in_oval(orders @ [x, y, z]: Orders, degrees @ [j, k]: [usize; 2]) -> usize {
    match z {
        _ if k >= z => 0,
        1 => FLAT[x][y][j].into(),
        _ => section(orders, degrees),
    }
}

#[inline(always)]
fn section([x, y, z]: Orders, [j, k]: [usize; 2]) -> usize {
    let left = SECTIONS[z][k] - (f64::from(j as u8) / f64::from(y.max(1) as u8)).powi(2);
    if left > 0.0 { usize::from((0.999_999 * f64::from(x as u8) * left.sqrt()) as u8) + 1 } else { 0 }
}

/// The union of an oval and a box of degrees, either of which may be empty. It is closed downwards.
///
/// Its degrees are listed in *lines* along the first axis, with the third axis running slowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Staircase {
    oval: [u8; 3],
    /// Whether the oval is rounded up to whole [fours](Self::fours). An operator has ovals of only one kind.
    in_fours: bool,
    boxed: [u8; 3],
    len: u16,
}

impl Staircase {
    /// What a table with these orders reads.
    pub fn oval(orders: Orders) -> Self {
        Self::new((orders.map(|order| order as u8), false), [0; 3])
    }

    /// What a [coupling](super::coupling) with these orders reads.
    pub fn oval_of_fours(orders: Orders) -> Self {
        Self::new((orders.map(|order| order as u8), true), [0; 3])
    }

    /// A *four* has two neighbouring degrees along each of two axes. This counts the oval's in each pair of lines.
    #[inline(always)]
    pub fn fours(self) -> impl Iterator<Item = usize> {
        let oval = self.oval.map(usize::from);
        (0..oval[1]).step_by(2).map(move |line| in_oval(oval, [line, 0]).div_ceil(2))
    }

    /// All degrees below these orders.
    pub fn boxed(orders: Orders) -> Self {
        Self {
            oval: [0; 3],
            in_fours: false,
            boxed: orders.map(|order| order as u8),
            len: crate::rank(orders) as u16,
        }
    }

    fn new((oval, in_fours): ([u8; 3], bool), boxed: [u8; 3]) -> Self {
        let mut new = Self { oval, in_fours, boxed, len: 0 };
        new.len = new.lines().map(|(_, length)| length as u16).sum();
        new
    }

    /// One that [holds](Self::holds) both.
    pub fn union(self, other: Self) -> Self {
        let larger = |a: [u8; 3], b: [u8; 3]| from_fn(|axis| a[axis].max(b[axis]));
        match (self.holds(other), other.holds(self)) {
            (true, _) => self,
            (_, true) => other,
            _ => Self::new(
                (larger(self.oval, other.oval), self.in_fours || other.in_fours),
                larger(self.boxed, other.boxed),
            ),
        }
    }

    /// Whether its oval holds the other's oval, and its box the other's box.
    pub fn holds(self, other: Self) -> bool {
        (0..3).all(|axis| self.oval[axis] >= other.oval[axis] && self.boxed[axis] >= other.boxed[axis])
    }

    /// How many degrees it has.
    pub fn len(self) -> usize {
        self.len.into()
    }

    /// Those of the box round it.
    pub fn orders(self) -> Orders {
        let odd = |axis: usize| self.oval[axis] & u8::from(self.in_fours && axis < 2);
        from_fn(|axis| (self.oval[axis] + odd(axis)).max(self.boxed[axis]).into())
    }

    /// That of the line with these degrees along the second axis and the third.
    #[inline(always)]
    pub fn length(self, [j, k]: [usize; 2]) -> usize {
        let [oval, boxed] = [self.oval, self.boxed].map(|orders| orders.map(usize::from));
        let odd = usize::from(self.in_fours);
        ((in_oval(oval, [j & !odd, k]) + odd) & !odd).max(if j < boxed[1] && k < boxed[2] {
            boxed[0]
        } else {
            0
        })
    }

    /// Each line within its [orders](Self::orders), and its length. Some may be empty.
    #[inline(always)]
    pub fn lines(self) -> impl Iterator<Item = ([usize; 2], usize)> {
        let [_, lines, planes] = self.orders();
        (0..planes).flat_map(move |k| (0..lines).map(move |j| ([j, k], self.length([j, k]))))
    }

    /// Where each of its [lines](Self::lines) starts, and then where the last one ends.
    pub fn starts(self) -> Vec<u32> {
        let ([_, lines, planes], mut end) = (self.orders(), 0);
        let mut starts = vec![0; lines * planes + 1];
        for (k, ends) in starts[1..].chunks_exact_mut(lines).enumerate() {
            for (j, own) in ends.iter_mut().enumerate() {
                end += self.length([j, k]) as u32;
                *own = end;
            }
        }
        starts
    }

    /// The places of its degrees in each of some staircases that hold it, line by line along any axis. Then where each of those lines ends.
    pub fn lines_along<const N: usize>(
        self,
        axis: usize,
        starts: &[u32],
        within: [(Self, &[u32]); N],
    ) -> ([Vec<u32>; N], Vec<u32>) {
        let ([_, lines, planes], mut ends) = (self.orders(), Vec::with_capacity(self.len()));
        let (within, mut places) = (
            within.map(|(it, starts)| (it.orders()[1], starts)),
            [(); N].map(|()| Vec::with_capacity(self.len())),
        );
        let length = |[j, k]: [usize; 2]| starts[k * lines + j + 1] - starts[k * lines + j];
        if axis == 0 {
            for (k, j) in itertools::iproduct!(0..planes, 0..lines) {
                for (places, (lines, starts)) in places.iter_mut().zip(within) {
                    let first = starts[k * lines + j];
                    places.extend(first..first + length([j, k]));
                }
            }
            return (places, starts[1..].to_vec());
        }
        for sheet in 0..if axis == 1 { planes } else { lines } {
            let (line, mut crossed) = (
                |nth: usize| if axis == 1 { [nth, sheet] } else { [sheet, nth] },
                if axis == 1 { lines } else { planes },
            );
            for i in 0..length(line(0)) {
                while i >= length(line(crossed - 1)) {
                    crossed -= 1;
                }
                for (places, (lines, starts)) in places.iter_mut().zip(within) {
                    places.extend((0..crossed).map(line).map(|[j, k]| starts[k * lines + j] + i));
                }
                ends.push(places[0].len() as u32);
            }
        }
        (places, ends)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_union_is_closed_downwards_and_has_the_degrees_of_both() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for case in 0..300 {
            let [a, b]: [Orders; 2] =
                from_fn(|_| from_fn(|_| rng.random_range(1..=[4, 12, MAX_ORDER][case % 3])));
            let both =
                [Staircase::oval(a), if case % 2 == 0 { Staircase::oval(b) } else { Staircase::boxed(b) }];
            let union = both[0].union(both[1]);
            assert_eq!(both[0].length([0, 0]), a[0]);
            assert!(both[0].length([a[1] - 1, 0]) > 0 && both[0].length([0, a[2] - 1]) > 0);
            assert!(both.iter().flat_map(|it| it.lines()).all(|(line, length)| length <= union.length(line)));
            for ([j, k], length) in union.lines() {
                let lower = [[j.saturating_sub(1), k], [j, k.saturating_sub(1)]];
                assert!(lower.iter().all(|&line| length <= union.length(line)));
            }
        }
    }
}
