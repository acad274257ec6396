//! How many pairs of a low-rank tile an accuracy takes, and in which formats.

use serde::{Deserialize, Serialize};

use crate::Precision;
use crate::buffer::Shape;
use crate::pairs::{self, Formats, WIDEST};

/// Each grade is four times as accurate as the one before.
const GRADES: usize = 20;
/// Fixed point loses about this many of its bits to the sign, and to a vector's largest entry being above its usual one.
const BITS_LOST: usize = 3;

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
        if precision == Precision::F64 {
            return self.formats;
        }
        // Each width takes the pairs that the next would round too coarsely, as far as the whole tile has them so wide.
        let (mut formats, mut kept, mut taken) = (Formats::default(), 0, 0);
        for (nth, narrower) in (0..WIDEST).rev().enumerate() {
            let gain = (1_u64 << (8 * narrower).saturating_sub(BITS_LOST)) as f64;
            let share = precision.unit_roundoff() * gain;
            kept += self.formats[nth];
            let end = if share < 1.0 { kept.min(self.rank_within(share) as u16) } else { 0 };
            (formats[nth], taken) = (end - taken, end);
        }
        formats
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
