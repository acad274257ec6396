//! Seeds for the narrowest peaks in the angle, which no grid would meet. See `journal/bugs/narrow-peaks.md`.
//!
//! At a tiny ratio, only sites that line up along the angle are correlated. So the peaks lie in the directions of pairs
//! with like values, and the log-likelihood is about the sum of what each such pair gains by itself.

use covariance::Model;
use itertools::{Itertools, iproduct};
use libm::{exp, log};

use super::survey::Ground;
use super::vecchia::Row;
use crate::components::seeds::{Ladder, reaching, shaped};
use crate::space::Space;

/// The ratios that are tried. Each is raised to the least that the space has at the angle.
const RATIOS: [f64; 4] = [1e-2, 2.5e-3, 6e-4, 0.0];
/// The ranges, in diameters.
const RANGES: [f64; 3] = [0.15, 0.7, 4.0];
/// The field's shares of the mean square, of which the last is taken for the sums.
const SHARES: [f64; 2] = [0.7, 0.999];
/// Its shapes, as shares of their intervals.
const SHAPES: [f64; 2] = [0.45, 0.9];
/// The directions of so many pairs are summed over, and so many of the best become rungs.
const DIRECTIONS: (usize, usize) = (600, 8);
/// Sites that are so many ranges apart add nothing to a sum.
const APART: f64 = 4.0;

/// Two sites, with their distances in ranges.
struct Pair {
    east: f64,
    north: f64,
    /// The square of the distance, with any along further axes.
    square: f64,
    /// Of their values, in units of the mean square.
    squares: f64,
    product: f64,
}

impl Pair {
    /// The logarithm of its density at a squared distance under an exponential covariance, over that under noise alone.
    fn gain(&self, square: f64) -> f64 {
        let like = SHARES[1] * exp(-square.sqrt());
        let left = 1.0 - like * like;
        -(log(left) + like * (like * self.squares - 2.0 * self.product) / left) / 2.0
    }
}

/// For each of a few tiny ratios, a ladder of the most promising angles and ranges, with a choice of shapes and nuggets.
pub fn ladders(base: Model, space: &Space, ground: &Ground) -> Vec<Ladder> {
    let (total, mut ladders) = (ground.scales.mean_square, vec![Ladder::new(); RATIOS.len()]);
    for range in RANGES.map(|it| it * ground.scales.diameter) {
        let round = space.holding(&base.with("range", range)).with("ratio", 1.0).with("angle", 0.0);
        let pairs = pairs(&round, ground);
        let likest = pairs.iter().map(|pair| (pair.gain(pair.square), libm::atan2(pair.north, pair.east)));
        let angles = highest(likest, DIRECTIONS.0).map(|it| it.to_degrees().rem_euclid(180.0)).collect_vec();
        for (ladder, ratio) in ladders.iter_mut().zip(RATIOS) {
            let turned = |&angle: &f64| {
                let ratio = ratio.max(space.least_ratio(angle));
                (sum(&pairs, angle, ratio), (angle, ratio))
            };
            let rung = |(angle, ratio): (f64, f64)| {
                let turned = base.with("angle", angle).with("ratio", ratio);
                let choice = |(shape, share): (f64, f64)| {
                    let model = reaching(space.holding(&shaped(turned, "", shape)), "", range * ratio.sqrt());
                    model.with("variance", share * total).with("nugget", (1.0 - share) * total)
                };
                iproduct!(SHAPES, SHARES).map(choice).collect()
            };
            ladder.extend(highest(angles.iter().map(turned), DIRECTIONS.1).map(rung));
        }
    }
    ladders
}

/// Those that are correlated under a `round` model.
fn pairs(round: &Model, ground: &Ground) -> Vec<Pair> {
    let pair = |((a, value), (b, other)): (&Row, &Row)| {
        let lag: [f64; 4] = std::array::from_fn(|axis| (a[axis] - b[axis]) / round.range());
        let [squares, product] =
            [value * value + other * other, value * other].map(|it| it / ground.scales.mean_square);
        Pair { east: lag[0], north: lag[1], square: tile::dot(&lag, &lag), squares, product }
    };
    let rows = ground.likelihood.rows(&round.metric());
    rows.iter().tuple_combinations().map(pair).filter(|pair| pair.square < APART * APART).collect()
}

/// Of the gains of all the pairs.
fn sum(pairs: &[Pair], angle: f64, ratio: f64) -> f64 {
    let (sin, cos) = libm::sincos(angle.to_radians());
    let stretch = 1.0 / (ratio * ratio) - 1.0;
    let gain = |pair: &Pair| {
        let across = pair.north * cos - pair.east * sin;
        let square = pair.square + stretch * across * across;
        (square < APART * APART).then(|| pair.gain(square))
    };
    pairs.iter().filter_map(gain).sum()
}

/// The `count` items with the highest scores.
fn highest<T>(scored: impl Iterator<Item = (f64, T)>, count: usize) -> impl Iterator<Item = T> {
    scored.sorted_by(|a, b| b.0.total_cmp(&a.0)).take(count).map(|it| it.1)
}
