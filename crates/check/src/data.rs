//! The rounding of the data's vectors, where sites have noise of their own (Lemma 25).
//!
//! A very noisy site may have a wild value, whose rounding is large but matters as little as the value does. So it is
//! measured against that site's noise.

use serde::{Deserialize, Serialize};

use super::{Direction, ROUNDOFF};

/// For each of the data's vectors, the squared length of its error, in roundoffs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DataRounding {
    /// On the sites whose noise is at most `most_noise`.
    plain: Vec<f64>,
    /// On the others, each divided by the root of its noise.
    noisy: Vec<f64>,
    most_noise: f64,
}

impl DataRounding {
    /// With no error yet. Any `most_noise` gives a valid bound.
    pub fn new(vectors: usize, most_noise: f64) -> Self {
        Self { plain: vec![0.0; vectors], noisy: vec![0.0; vectors], most_noise }
    }

    /// Counts an entry that is off by so many `roundoffs`, at a site with this `noise`.
    #[inline]
    pub fn add(&mut self, vector: usize, roundoffs: f64, noise: f64) {
        match noise > self.most_noise {
            true => self.noisy[vector] += roundoffs * roundoffs / noise,
            false => self.plain[vector] += roundoffs * roundoffs,
        }
    }

    /// The errors of both, which must be of different sites.
    pub fn joined(mut self, other: Self) -> Self {
        let own = self.plain.iter_mut().chain(&mut self.noisy);
        own.zip(other.plain.into_iter().chain(other.noisy)).for_each(|(sum, its)| *sum += its);
        self
    }

    /// The same errors after each vector is multiplied by its `scale`, and the noises by `factor`.
    pub fn scaled(&self, scale: impl Fn(usize) -> f64, factor: f64) -> Self {
        let scaled = |squares: &[f64], divisor: f64| {
            squares
                .iter()
                .enumerate()
                .map(|(vector, square)| square * scale(vector).powi(2) / divisor)
                .collect()
        };
        Self {
            plain: scaled(&self.plain, 1.0),
            noisy: scaled(&self.noisy, factor),
            most_noise: self.most_noise * factor,
        }
    }

    /// Bounds on the length of a direction's error: on the plain sites, and on the noisy ones.
    pub(super) fn of(&self, along: &Direction) -> [f64; 2] {
        [&self.plain, &self.noisy].map(|squares| ROUNDOFF * along.reach_of(squares.iter().copied()))
    }
}
