//! A proved bound on the error of interpolating a covariance between two frames. It is Lemma 13 of `docs/method.md`.
//!
//! The covariance is a mixture of Gaussians, so its error along one side is at most the sum of their weights times
//! [their errors](super::gaussians). Its [branch cut](super::cut) often gives less. The sides are interpolated one after another, and each magnifies the errors of
//! the later ones by at most its Lebesgue constant. Rounding is not included.

use std::f64::consts::E;
use std::sync::OnceLock;

use covariance::Covariance;

use super::chebyshev::{MAX_ORDER, rule};
use super::cut::Cut;
use super::frame::Side;
use super::gaussians::{ANGLES, CLASSES, Errors, FIRST_EDGE, FLOOR, RATIOS, Shape, largest};
use super::{Frame, Orders};

/// The rates are sorted into bins, two for each doubling, with `1 / range^2` in the middle.
const BINS: usize = 400;
/// Squared gaps are rounded down to this many bits after the leading one.
const GAP_BITS: u32 = 3;
/// Covers the rounding of the bound's own arithmetic.
const SLACK: f64 = 1.001;

/// The error bounds for one covariance, or for one of its derivatives.
pub struct ErrorBound {
    /// Bin `k` starts at a rate of two to the power `(first + k) / 2`. The first and the last have no outer end.
    first: i32,
    weights: Vec<f64>,
    /// For each bin, the weight of it and all before it, and of it and all after it.
    tails: Vec<[f64; 2]>,
    /// For each bin, the steepest slope that the Gaussians of all before it can have together.
    slopes: Vec<f64>,
    /// By squared gap, from the inverse of the last bin's rate on.
    largest: Box<[OnceLock<f64>]>,
    /// By the bin of the first class of Gaussians, and then by angle.
    decays: Box<[OnceLock<Decays>]>,
    cut: Option<Cut>,
    is_directed: bool,
}

/// The error along one side, for each order from 1.
struct Decay([f64; MAX_ORDER]);

/// For each ratio of a [`Shape`].
type Decays = Box<[OnceLock<Box<Decay>>]>;

impl ErrorBound {
    /// Nothing if the covariance's family does not say how it is made of Gaussians.
    pub fn new(covariance: &Covariance) -> Option<Self> {
        Self::for_each_of(&[(covariance, 1.0)])
    }

    /// Bounds that hold for each of some derivatives of one model, times its factor.
    pub(crate) fn for_each_of(all: &[(&Covariance, f64)]) -> Option<Self> {
        let first = -4 * libm::ilogb(all[0].0.model().range()) - BINS as i32 / 2;
        let weight = |bin| {
            let rates = [edge(first, bin), edge(first, bin + 1)];
            all.iter()
                .try_fold(FLOOR, |most, (it, factor)| Some(most.max(factor * it.gaussian_weight(rates)?)))
        };
        let weights: Vec<_> = (0..BINS).map(weight).collect::<Option<_>>()?;
        let mut tails = vec![[weights[0], weights[BINS - 1]]; BINS];
        for bin in 1..BINS {
            tails[bin][0] = tails[bin - 1][0] + weights[bin];
            tails[BINS - 1 - bin][1] = tails[BINS - bin][1] + weights[BINS - 1 - bin];
        }
        let steepest = |bin: usize| weights[bin] * (2.0 * edge(first, bin + 1) / E).sqrt();
        let slopes =
            (0..BINS).scan(0.0, |sum, bin| Some(std::mem::replace(sum, *sum + steepest(bin)))).collect();
        Some(Self {
            slopes,
            first,
            weights,
            tails,
            largest: unknown((BINS / 2) << GAP_BITS),
            decays: unknown(BINS * ANGLES),
            cut: Cut::new(all),
            is_directed: all.iter().any(|it| it.0.is_directed()),
        })
    }

    /// No covariance between points this far apart, or further, is larger in size. That is the error of dropping it.
    pub fn largest(&self, gap: f64) -> f64 {
        let shift = f64::MANTISSA_DIGITS - 1 - GAP_BITS;
        let start = libm::scalbn(1.0, -(self.first + BINS as i32) / 2).to_bits();
        let Some(beyond) = (gap * gap).to_bits().checked_sub(start) else { return SLACK * self.tails[0][1] };
        let index = (beyond >> shift).min(self.largest.len() as u64 - 1);
        *self.largest[index as usize].get_or_init(|| {
            let square = f64::from_bits(start + (index << shift));
            let term = |bin: usize| match self.weights[bin] {
                FLOOR => FLOOR,
                weight => weight * largest(edge(self.first, bin) * square, self.is_directed),
            };
            SLACK * (0..BINS).map(term).sum::<f64>()
        })
    }

    /// The most that rounding the places of the nodes adds to the error of an entry, if these frames have nodes.
    /// The `variogram` is at least its value between any two of their points, or infinite.
    pub fn misplacement<'a>(&self, frames: impl Iterator<Item = &'a Frame>, gap: f64, variogram: f64) -> f64 {
        // A Gaussian's slope is at most `sqrt(2 rate / e)`, and at most `2 / e` over the distance.
        let bin = (-2 * libm::ilogb(gap * gap).clamp(f64::MIN_EXP, f64::MAX_EXP) - self.first)
            .clamp(0, BINS as i32 - 1) as usize;
        // It is also at most twice what the Gaussian lacks of 1, over the distance.
        let slope = (self.slopes[bin] + self.tails[bin][1] * 2.0 / E / gap).min(2.0 * variogram / gap);
        // One side's points are moved to the other's centre, which rounds numbers as large as their distance plus
        // both half diagonals.
        let (mut moves, mut lengths) = (0.0, 0.0);
        for frame in frames {
            let (of_move, of_node) = frame.roundings();
            let half_diagonal = frame.half_sides().iter().map(|half| half * half).sum::<f64>().sqrt();
            (moves, lengths) = (of_move, lengths + (of_move + of_node) * half_diagonal);
        }
        let of_lengths = if lengths == 0.0 { 0.0 } else { lengths * slope };
        self.steepness() * f64::EPSILON / 2.0
            * (moves * 2.0 * (self.tails[0][1] / E).min(variogram) + of_lengths)
    }

    /// Whether any of its covariances is [directed](Covariance::is_directed).
    pub(crate) fn is_directed(&self) -> bool {
        self.is_directed
    }

    /// Its Gaussians are at most this many times as steep as plain ones. A directed one has a slope of at most
    /// `2 x (1 + x) exp(-x)` over the distance, for `x = rate * distance^2`.
    pub(crate) fn steepness(&self) -> f64 {
        if self.is_directed { 2.3 } else { 1.0 }
    }

    /// The most by which a covariance between two frames is off, when each is interpolated with these orders or,
    /// without any, taken at its sites.
    pub fn error(&self, [(a, of_a), (b, of_b)]: [(&Frame, Option<Orders>); 2]) -> f64 {
        let (gap, mut magnified, mut total) = (a.gap(b), 1.0, 0.0);
        for (frames, orders) in [([a, b], of_a), ([b, a], of_b)] {
            for ((axis, side), order) in
                frames[0].sides(frames[1]).into_iter().enumerate().zip(orders.into_iter().flatten())
            {
                if side.half > 0.0 {
                    total += magnified
                        * self.by_order(frames, (axis, side), gap).nth(order - 1).unwrap_or(f64::INFINITY);
                    magnified *= rule(order).lebesgue;
                }
            }
        }
        total
    }

    /// Low orders whose [error](Self::error) is within the tolerance, and that error. A frame is given the most
    /// orders that it may have, or none if it is to be taken at its sites. Nothing if those are too few.
    pub fn choose(
        &self,
        frames: [(&Frame, Option<Orders>); 2],
        tolerance: f64,
    ) -> Option<([Option<Orders>; 2], f64)> {
        self.search(frames, tolerance, |_, _| ())
    }

    /// The orders that [`Self::choose`] gives both frames for the first tolerance, and their error. With them come lower orders, at
    /// which the error along each side by itself is within the second.
    pub(crate) fn for_table(
        &self,
        frames: [&Frame; 2],
        tolerances: [f64; 2],
    ) -> Option<([[Orders; 2]; 2], f64)> {
        let mut lower = [[1; 3]; 2];
        let note =
            |[frame, axis]: [usize; 2], error: f64| lower[frame][axis] += usize::from(error > tolerances[1]);
        let ([a, b], error) =
            self.search(frames.map(|it| (it, Some([MAX_ORDER; 3]))), tolerances[0], note)?;
        Some(([[a?, b?], lower], error))
    }

    /// As [`Self::choose`]. It `notes` the error of each order that is too low, with its frame and its axis.
    #[inline(always)]
    fn search(
        &self,
        [(a, of_a), (b, of_b)]: [(&Frame, Option<Orders>); 2],
        tolerance: f64,
        mut note: impl FnMut([usize; 2], f64),
    ) -> Option<([Option<Orders>; 2], f64)> {
        let (gap, sides, mut orders) = (a.gap(b), [a.sides(b), b.sides(a)], [of_a, of_b]);
        let with_length = |frame: usize| sides[frame].iter().filter(|side| side.half > 0.0).count();
        let mut left: usize = (0..2).filter(|&frame| orders[frame].is_some()).map(with_length).sum();
        let (mut magnified, mut total) = (1.0, 0.0);
        for (nth, frames, sides, orders) in itertools::izip!(0..2, [[a, b], [b, a]], sides, &mut orders) {
            for ((axis, side), order) in sides.into_iter().enumerate().zip(orders.iter_mut().flatten()) {
                if side.half == 0.0 {
                    *order = 1;
                    continue;
                }
                let share = (tolerance - total) / left as f64 / magnified;
                let error;
                (*order, error) =
                    (1..=*order).zip(self.by_order(frames, (axis, side), gap)).find(|&(_, error)| {
                        error <= share || {
                            note([nth, axis], error);
                            false
                        }
                    })?;
                total += magnified * error;
                (magnified, left) = (magnified * rule(*order).lebesgue, left - 1);
            }
        }
        Some((orders, total))
    }

    /// The error along the first side of the first frame by itself, for each order from 1.
    pub(crate) fn by_first_order(&self, frames @ [a, b]: [&Frame; 2]) -> impl Iterator<Item = f64> {
        self.by_order(frames, (0, a.sides(b)[0]), a.gap(b))
    }

    /// The error of interpolating along one straight side that is this far from the other point, by its order.
    pub(crate) fn along(&self, half: f64, gap: f64) -> Option<impl Fn(usize) -> f64> {
        self.decay(Side { half, angle: 0.0 }, gap).map(|decay| move |order: usize| decay.0[order - 1])
    }

    /// A quick and rather low guess at the nodes that [`Self::choose`] would give the first frame.
    pub(crate) fn guess_rank(&self, [a, b]: [&Frame; 2], gap: f64, tolerance: f64) -> usize {
        let order = |side: Side| {
            let decay = self.decay(side, gap).map_or(&[][..], |decay| &decay.0);
            1 + decay.partition_point(|&error| error > 10.0 * tolerance)
        };
        a.sides(b).into_iter().filter(|side| side.half > 0.0).map(order).product()
    }

    /// The error along one side, for each order from 1.
    fn by_order(
        &self,
        [own, other]: [&Frame; 2],
        (axis, side): (usize, Side),
        gap: f64,
    ) -> impl Iterator<Item = f64> {
        let by_gaussians = self.decay(side, gap).map_or(&[f64::INFINITY; MAX_ORDER], |decay| &decay.0);
        let mut by_cut = self.cut.as_ref().and_then(|cut| cut.errors(side, own.singularity(other, axis)));
        let lesser = move |error: &f64| {
            by_cut.as_mut().and_then(Iterator::next).map_or(*error, |it| error.min(SLACK * it))
        };
        by_gaussians.iter().map(lesser)
    }

    /// Nothing if the side is so many ranges long, or so few, that its Gaussians are not among the bins.
    fn decay(&self, side: Side, gap: f64) -> Option<&Decay> {
        let reach = gap + side.half;
        // A bin's rates, times the square of the reach, lie within one class.
        let steps =
            ((reach * reach).powi(2).to_bits() >> (f64::MANTISSA_DIGITS - 1)) as i32 - (f64::MAX_EXP - 1);
        let start = usize::try_from(FIRST_EDGE - steps - self.first).ok().filter(|_| steps.abs() < 1_000)?;
        let weights = self.weights.get(start..)?.first_chunk::<CLASSES>()?;
        let shape = Shape::new(reach / side.half, side.angle, self.is_directed);
        let by_ratio = self.decays[start * ANGLES + shape.angle].get_or_init(|| unknown(RATIOS));
        Some(by_ratio[shape.ratio].get_or_init(|| {
            let mut weights = *weights;
            (weights[0], weights[CLASSES - 1]) = (self.tails[start][0], self.tails[start + CLASSES - 1][1]);
            Box::new(Decay::new(&weights, shape.errors()))
        }))
    }
}

impl Decay {
    fn new(weights: &[f64; CLASSES], errors: &Errors) -> Self {
        let mut sums = [0.0; MAX_ORDER];
        // No product is fused, so the bits are the same on every CPU.
        tile::vectorized(
            #[inline(always)]
            || {
                for (weight, errors) in weights.iter().zip(errors) {
                    sums.iter_mut().zip(errors).for_each(|(sum, error)| *sum += SLACK * weight * error);
                }
            },
        );
        Self(sums)
    }
}

fn unknown<T>(count: usize) -> Box<[OnceLock<T>]> {
    (0..count).map(|_| OnceLock::new()).collect()
}

/// The rate at which a bin starts.
fn edge(first: i32, bin: usize) -> f64 {
    match bin {
        0 => 0.0,
        BINS => f64::INFINITY,
        _ => libm::exp2(f64::from(first + bin as i32) / 2.0),
    }
}
