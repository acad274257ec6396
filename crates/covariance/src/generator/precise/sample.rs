//! Measures `x'Ey` on a random sample of entries, where `E` is the rounding error of generated entries. This is
//! Lemma 24 of `docs/method.md`.
//!
//! The matrix is cut into blocks, which are sampled independently. An entry is drawn in proportion to the most that it
//! could add, so every draw stands for the same amount of the worst case: the *quantum*.

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tile::{PANEL, Twofold, TwofoldColumn, vectorized};

use super::Precise;

/// Each of the tails fails with a chance of at most `exp(-TAIL)`.
const TAIL: f64 = 39.0;
/// The bound is the least of this many, each with two tails. All together fail with a chance below 5e-16.
const TRIALS: i32 = 20;

/// A vector on the rows or on the columns of a block, ready to be drawn from.
pub struct Urn {
    weights: Vec<f64>,
    /// The sum of the absolute weights up to and including each.
    cumulative: Vec<f64>,
}

impl FromIterator<f64> for Urn {
    fn from_iter<I: IntoIterator<Item = f64>>(weights: I) -> Self {
        let weights: Vec<f64> = weights.into_iter().collect();
        let running = |sum: &mut f64, weight: &f64| {
            *sum += weight.abs();
            Some(*sum)
        };
        Self { cumulative: weights.iter().scan(0.0, running).collect(), weights }
    }
}

impl Urn {
    /// The 1-norm of the vector.
    pub fn total(&self) -> f64 {
        self.cumulative.last().copied().unwrap_or(0.0)
    }

    fn draw(&self, rng: &mut impl Rng) -> usize {
        let place = rng.random::<f64>() * self.total();
        self.cumulative.partition_point(|&sum| sum <= place).min(self.weights.len() - 1)
    }
}

/// What a sample is of, and how large it is. All its blocks must have the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// A block whose worst case is `k` times this gets `k` draws.
    pub quantum: f64,
    /// The weights with which some vectors are added up to make the one that is sampled.
    pub combination: Vec<f64>,
}

/// Draws entries of one matrix. Nothing that the matrix or the vectors depend on may use the same seed.
#[derive(Clone)]
pub struct Sampler {
    /// The matrix in double-double.
    pub precise: Arc<Precise>,
    /// What it draws for.
    pub sampling: Sampling,
    /// Of the random numbers.
    pub seed: [u8; 32],
}

/// One entry that was drawn.
#[derive(Clone, Copy, Debug)]
pub struct Draw {
    /// Its row and its column in the block.
    pub at: [usize; 2],
    /// The entry as it was generated, which the caller fills in.
    pub generated: f64,
    /// What its error is multiplied by.
    weight: f64,
}

/// The entries that were drawn from one block.
pub struct Draws {
    /// In any order.
    pub entries: Vec<Draw>,
    /// No entry of the block is off by more.
    error: f64,
    /// False if every entry was taken once.
    is_random: bool,
}

impl Sampler {
    /// Draws from a block whose entries are off by at most `error`, to estimate its `x'Ey`. Each block must have
    /// a `stream` of its own. A block that is due more draws than it has entries gives every entry once.
    pub fn draw(&self, stream: u64, [x, y]: [&Urn; 2], error: f64) -> Draws {
        let (rows, columns) = (x.weights.len(), y.weights.len());
        let due = error * x.total() * y.total() / self.sampling.quantum;
        let product = |[row, column]: [usize; 2]| x.weights[row] * y.weights[column];
        let entry = |at, weight| Draw { at, generated: f64::NAN, weight };
        if due >= (rows * columns) as f64 {
            let all = itertools::iproduct!(0..rows, 0..columns).map(<[usize; 2]>::from);
            return Draws {
                entries: all.map(|at| entry(at, product(at))).collect(),
                error,
                is_random: false,
            };
        }
        let mut rng = ChaCha8Rng::from_seed(self.seed);
        rng.set_stream(stream);
        // A fraction of a draw is made with that chance.
        let count = due as usize + usize::from(rng.random::<f64>() < due.fract());
        let random = |_| {
            let at = [x.draw(&mut rng), y.draw(&mut rng)];
            entry(at, (self.sampling.quantum / error).copysign(product(at)))
        };
        Draws { entries: (0..count).map(random).collect(), error, is_random: true }
    }

    /// Compares the generated entries with precise ones. `points` gives the two points of a row and a column, and `noise`
    /// what the matrix has there besides their covariance.
    pub fn measure(
        &self,
        draws: &Draws,
        points: impl Fn([usize; 2]) -> [[Twofold; 4]; 2],
        noise: impl Fn([usize; 2]) -> Twofold,
    ) -> Sample {
        let mut sample = Sample::default();
        for batch in draws.entries.chunks(PANEL) {
            let mut exact = [TwofoldColumn::default()];
            vectorized(
                #[inline(always)]
                || {
                    for (lane, draw) in batch.iter().enumerate() {
                        let ([a, b], mut square) = (points(draw.at), Twofold::ZERO);
                        for axis in 0..a.len() {
                            let gap = a[axis] - b[axis];
                            square += gap * gap;
                        }
                        exact[0].set(lane, square);
                    }
                },
            );
            self.precise.at_squared_distances(&mut exact);
            for (lane, draw) in batch.iter().enumerate() {
                let error = (exact[0].get(lane) + noise(draw.at) - draw.generated).hi;
                // The true error is within these limits, so clamping can only bring the measured one nearer to it.
                let term = draw.weight * error.clamp(-draws.error, draws.error);
                sample.sum += term;
                sample.squares += if draws.is_random { term * term } else { 0.0 };
            }
        }
        sample
    }
}

/// What the draws from some blocks add up to.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    /// An estimate of `x'Ey`, without bias.
    pub sum: f64,
    /// The sum of the squares of its random terms.
    pub squares: f64,
}

impl Sample {
    /// A share of the worst case that covers the rounding of the combination, the chances and the sums, in blocks of fewer
    /// than 2^26 rows and columns.
    pub const ROUNDING: f64 = 1.0 / (1 << 20) as f64;
    /// That holds if the worst case is less than this many quanta.
    pub const MOST_DRAWS: f64 = (1 << 29) as f64;

    /// Takes in the draws from other blocks.
    pub fn add(&mut self, other: &Self) {
        self.sum += other.sum;
        self.squares += other.squares;
    }

    /// A bound on the size of what [`Self::sum`] estimates, if the draws had this quantum.
    pub fn bound(&self, quantum: f64) -> f64 {
        let deviation = |trial: i32| {
            let rate = 0.5_f64.powi(trial);
            TAIL * quantum / rate + rate / (2.0 * (1.0 - rate)) * self.squares / quantum
        };
        self.sum.abs() + (1..=TRIALS).map(deviation).fold(f64::INFINITY, f64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Model;

    #[test]
    fn the_bound_has_the_stated_confidence() {
        assert!(f64::from(2 * TRIALS) * f64::exp(-TAIL) < 5e-16);
    }

    /// All points coincide, so that every precise entry is 1. The errors are planted, and so large that none is rounded.
    #[test]
    fn errors_are_found_however_they_line_up() {
        const ERROR: f64 = 1.0 / 1_024.0;
        let precise = Arc::new(Precise::new(&Model::matern(1.0, 1.0, 0.5, 0.0)).unwrap());
        let weight = |index: usize| (index as f64 * 1.7).sin() * if index == 3 { 40.0 } else { 1.0 };
        let aligned = |[i, j]: [usize; 2]| (weight(i) * weight(j)).signum();
        let patterns: [&dyn Fn([usize; 2]) -> f64; 4] = [
            &aligned,
            &|at| if at == [3, 3] { -1.0 } else { 0.0 },
            &|at| if at[0] == 77 { aligned(at) } else { 0.0 },
            &|[i, j]| ((i * j) % 3) as f64 - 1.0,
        ];
        let urn: Urn = (0..100).map(weight).collect();
        // Forty equal blocks, each of which is due a fraction of a draw, or many, or every entry.
        let worst = 40.0 * ERROR * urn.total().powi(2);
        for (pattern, count) in itertools::iproduct!(patterns, [30.0, 1e5, 1e6]) {
            let sampling = Sampling { quantum: worst / count, combination: vec![1.0] };
            let sampler = Sampler { precise: precise.clone(), sampling, seed: [7; 32] };
            let mut sample = Sample::default();
            for block in 0..40 {
                let mut draws = sampler.draw(block, [&urn; 2], ERROR);
                draws.entries.iter_mut().for_each(|draw| draw.generated = 1.0 - ERROR * pattern(draw.at));
                sample.add(&sampler.measure(&draws, |_| [[Twofold::ZERO; 4]; 2], |_| Twofold::ZERO));
            }
            let terms =
                itertools::iproduct!(0..100, 0..100).map(|(i, j)| weight(i) * weight(j) * pattern([i, j]));
            let (truth, bound) = (40.0 * ERROR * terms.sum::<f64>(), sample.bound(sampler.sampling.quantum));
            assert!((sample.sum - truth).abs() <= bound - sample.sum.abs(), "{truth} against {sample:?}");
            assert!(bound <= truth.abs() + worst * 20.0 / count.sqrt());
        }
    }
}
