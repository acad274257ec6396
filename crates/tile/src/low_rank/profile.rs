//! How many pairs of a low-rank tile an accuracy takes, and in which formats.

use serde::{Deserialize, Serialize};

use crate::Precision;
use crate::buffer::Shape;
use crate::pairs::{self, Formats};

/// Each grade is four times as accurate as the one before.
const GRADES: usize = 20;

/// What a reader must know of a low-rank tile to decide how much of it to fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// For each grade, how many leading pairs are needed so that the rest have at most a quarter of the tile's norm, a
    /// sixteenth, and so on.
    ranks: [u16; GRADES],
    formats: Formats,
}

impl Profile {
    /// The profile of pairs with these norms, kept in these formats.
    pub(super) fn new(sizes: &[f64], formats: Formats) -> Self {
        let tails = tails(sizes);
        let rank = |grade: usize| {
            let allowed = tails[0] / f64::from(2_u32.pow(grade as u32 + 1)).powi(2);
            tails.partition_point(|&tail| tail > allowed).max(1) as u16
        };
        Self { ranks: std::array::from_fn(rank), formats }
    }

    /// How many leading pairs are needed so that the rest have at most this `share` of the tile's norm.
    pub fn rank_within(&self, share: f64) -> usize {
        let shares = std::iter::successors(Some(0.25), |share| Some(share / 4.0));
        let enough = self.ranks.iter().zip(shares).find(|&(_, left_out)| left_out <= share);
        enough.map_or(self.formats.iter().sum::<u16>(), |(&rank, _)| rank).into()
    }

    /// The [size](crate::Cast::bytes) of the tile's cast to `precision`.
    pub fn bytes(&self, rows: usize, cols: usize, precision: Precision) -> usize {
        pairs::size(Shape { rows, cols }, self.formats_in(precision))
    }

    /// A narrowed tile is as accurate as its precision's roundoff, relative to its norm. So it leaves out the pairs below
    /// that, and its small pairs are narrower still.
    pub(super) fn formats_in(&self, precision: Precision) -> Formats {
        let ([doubles, singles, _], rank) =
            (self.formats, self.rank_within(precision.unit_roundoff()) as u16);
        match precision {
            Precision::F32 if doubles > 0 => {
                let finer = self.rank_within(precision.unit_roundoff() / Precision::F16.unit_roundoff());
                let singles = (finer as u16).min(doubles + singles).min(rank);
                [0, singles, rank - singles]
            }
            Precision::F16 if doubles + singles == 0 => self.formats,
            Precision::F16 | Precision::Bf16 => [0, 0, rank],
            Precision::F32 | Precision::F64 => self.formats,
        }
    }
}

/// For each pair, the norm of it and all after it.
pub(super) fn tails(sizes: &[f64]) -> Vec<f64> {
    let mut tails = sizes.to_vec();
    tails.iter_mut().rev().fold(0.0, |squares, tail| {
        let squares = squares + *tail * *tail;
        *tail = squares.sqrt();
        squares
    });
    tails
}
