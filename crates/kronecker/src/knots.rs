//! Interpolation between modes (Lemma 61). It has the same bits on every CPU.
//!
//! The inverse of `I + lambda K` is nearly a fixed combination of the inverses at a few other values, the *knots*, whatever
//! `K` is. So a window is factored only at those. Its regressions are as smooth in `lambda`, and take the same combinations.

use itertools::Itertools;
use serde::Serialize;
use tile::rows::Rows;

use crate::ROUNDOFF;

#[derive(Serialize)]
pub struct Knots {
    /// Those of some modes, in rising order.
    pub values: Vec<f64>,
    /// A row for each mode, with a weight for each knot.
    pub weights: Rows,
    /// A combination of inverses is within this share of its mode's own.
    pub error: f64,
}

impl Knots {
    /// As few of the `modes`' values as keep the error within about the `tolerance`.
    pub fn new(modes: &[f64], tolerance: f64) -> Self {
        let mut values = Vec::new();
        while values.is_empty() || 2.0 * largest(misses(modes, &values)) > tolerance {
            let worst = misses(modes, &values).position_max_by(f64::total_cmp).expect("there is a mode");
            values.push(modes[worst]);
            if 2.0 * largest(misses(modes, &values)) < WORTH_MOVING * tolerance {
                move_each(modes, &mut values);
            }
        }
        values.sort_by(f64::total_cmp);
        let weights = Rows::from_fn(modes.len(), values.len(), |r, c| weight(modes[r], values[c], &values));
        let mut knots = Self { error: 2.0 * largest(misses(modes, &values)), values, weights };
        let roundings = 32.0 * knots.count() as f64 * ROUNDOFF;
        knots.error += roundings * (knots.error + knots.share(modes, &vec![1.0; knots.count()]));
        knots
    }

    /// For a factor that has no modes.
    pub fn single() -> Self {
        Self::new(&[1.0], 0.0)
    }

    pub fn count(&self) -> usize {
        self.values.len()
    }

    /// Writes a `mode`'s combination of some numbers that each knot has.
    pub fn combine<T: Copy + Into<f64>>(&self, mode: usize, layers: &[impl AsRef<[T]>], sums: &mut [f64]) {
        const AT_ONCE: usize = 32;
        let terms = self.weights[mode].iter().zip(layers).filter(|it| *it.0 != 0.0);
        let terms =
            terms.map(|(&weight, layer)| (weight, layer.as_ref().as_chunks::<AT_ONCE>())).collect_vec();
        let (runs, rest) = sums.as_chunks_mut::<AT_ONCE>();
        tile::vectorized(
            #[inline(always)]
            || {
                for (nth, run) in runs.iter_mut().enumerate() {
                    let mut sums = [0.0; AT_ONCE];
                    for (weight, (layer, _)) in &terms {
                        sums.iter_mut().zip(&layer[nth]).for_each(|(sum, &it)| *sum += weight * it.into());
                    }
                    *run = sums;
                }
            },
        );
        for (nth, entry) in rest.iter_mut().enumerate() {
            *entry = terms.iter().map(|(weight, (_, layer))| weight * layer[nth].into()).sum();
        }
    }

    /// If each knot's inverse is off by these `shares` of itself, no mode's combination is off by more than this share.
    pub fn share(&self, modes: &[f64], shares: &[f64]) -> f64 {
        let of_mode = |(mode, value): (usize, &f64)| {
            let terms = itertools::izip!(&self.weights[mode], &self.values, shares).filter(|it| *it.0 != 0.0);
            terms.map(|(weight, knot, share)| weight.abs() * share * (value / knot).max(1.0)).sum::<f64>()
        };
        largest(modes.iter().enumerate().map(of_mode))
    }
}

/// Moving the knots seldom lowers the error by more than this factor.
const WORTH_MOVING: f64 = 1e3;

/// In size. It is not a number if one of them is not.
fn largest(all: impl Iterator<Item = f64>) -> f64 {
    all.map(f64::abs).max_by(f64::total_cmp).unwrap_or(0.0)
}

/// The difference of their roots over the sum of those.
fn contrast(a: f64, b: f64) -> f64 {
    let sum = a.sqrt() + b.sqrt();
    if a == b { 0.0 } else { (a - b) / sum / sum }
}

/// `b` of Lemma 61.
fn miss(value: f64, knots: &[f64]) -> f64 {
    knots.iter().map(|&knot| contrast(value, knot).abs()).product()
}

fn misses<'a>(modes: &'a [f64], knots: &'a [f64]) -> impl Iterator<Item = f64> + 'a {
    modes.iter().map(|&value| miss(value, knots))
}

/// Moves each knot in turn to the mode where it leaves the least error, twice over.
fn move_each(modes: &[f64], knots: &mut Vec<f64>) {
    for _ in 0..2 * knots.len() {
        let old = knots.remove(0);
        let left = modes.iter().copied().zip(misses(modes, knots)).filter(|it| it.1 > 0.0).collect_vec();
        let error = |knot: f64| largest(left.iter().map(|&(value, miss)| miss * contrast(value, knot)));
        let best = left.iter().map(|it| (error(it.0), it.0)).min_by(|a, b| a.0.total_cmp(&b.0));
        knots.push(best.map_or(old, |it| it.1));
    }
}

fn weight(value: f64, knot: f64, knots: &[f64]) -> f64 {
    if knots.contains(&value) {
        return f64::from(value == knot);
    }
    let others = knots.iter().filter(|&&it| it != knot).map(|&it| contrast(value, it) / contrast(knot, it));
    let (own, miss) = (2.0 * knot.sqrt() / (value.sqrt() + knot.sqrt()), miss(value, knots));
    own * own / (1.0 + miss * miss) * others.product::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_combination_is_within_its_error_at_every_eigenvalue() {
        let spread =
            |count: i32, ratio: f64| (0..count).map(move |it| ratio.powf(f64::from(it) / f64::from(count)));
        let with_zeros =
            [0.0, 0.0, 1e-300, 1e-17, 2.0, 2.0].into_iter().chain(spread(40, 30.0)).collect_vec();
        let cases =
            [(spread(400, 30.0).collect_vec(), 17), (spread(60, 1e9).collect(), 60), (with_zeros, 19)];
        for ((modes, most), tolerance) in itertools::iproduct!(&cases, [1e-2, 1e-5, 1e-9]) {
            let knots = Knots::new(modes, tolerance);
            let mut worst = 0.0_f64;
            for ((mode, value), power) in itertools::iproduct!(modes.iter().enumerate(), -150..150) {
                let inverse = |value: &f64| 1.0 / (1.0 + value * 1.3_f64.powi(power));
                let combined =
                    tile::dot(&knots.weights[mode], &knots.values.iter().map(inverse).collect_vec());
                worst = worst.max((combined / inverse(value) - 1.0).abs());
            }
            assert!(worst <= knots.error && knots.error < 1.01 * worst + 3e-11, "{worst} {}", knots.error);
            assert!(knots.error < 1.01 * tolerance && knots.count() <= *most, "{}", knots.count());
        }
    }
}
