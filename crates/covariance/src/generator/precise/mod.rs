//! A model's covariance in double-double, for measuring what rounding did to the ordinary generator's.
//!
//! It comes in two grades. A table of short polynomials is good to 21 digits, at a few nanoseconds an entry. The
//! family's own Taylor series, which that table is cut from, are good to 26.

mod distance;
mod piece;
mod sample;

use std::convert::Infallible;
use std::ops::Range;
use std::sync::OnceLock;

use geometry::Sites;
use piece::Piece;
pub use sample::{Draw, Draws, Sample, Sampler, Sampling, Urn};
use serde::{Serialize, Serializer};
use tile::{Intact, PANEL, Sealed, Twofold, TwofoldColumn, vectorized};

use super::{OCTAVES, Profile};
use crate::Model;
use crate::expansions::{EXPANSIONS, Expansions, TERMS, expansion_middle};
use crate::family::Expand;
use crate::octave::{OCTAVE_SHIFT, PIECE_SHIFT, PIECES};

/// A product generates this many columns at a time, which stay in the nearest cache.
const BLOCK_COLUMNS: usize = 64;

/// Some consecutive sites.
type Points<'a> = (&'a Sites, Range<usize>);

/// One model's covariance between different measurements, so without the nugget. Distances are in double-double too.
///
/// An entry has the same bits on every CPU, and whichever of its two sites is the row.
pub struct Precise {
    /// One for each field.
    profiles: Sealed<Vec<Profile>>,
    expand: Expand,
    octaves: Box<[OnceLock<Sealed<Box<Tables>>>; OCTAVES]>,
}

/// Of one octave, with the variance multiplied in.
struct Tables {
    pieces: [Piece; PIECES],
    expansions: Expansions,
}

impl Serialize for Tables {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.pieces[..], &self.expansions).serialize(serializer)
    }
}

impl Intact for Precise {
    fn is_intact(&self) -> bool {
        self.profiles.is_intact() && self.octaves.is_intact()
    }
}

impl Precise {
    /// A bound on the error of an entry of a [panel](Self::panel), as a share of the variance. It leaves room for
    /// the rounding of sums of up to 2^24 such entries in double-double.
    pub const ACCURACY: f64 = 1.0 / (1_u128 << 68) as f64;
    /// The same for a [full panel](Self::full_panel), and sums of up to 2^14.
    pub const FULL_ACCURACY: f64 = 1.0 / (1_u128 << 85) as f64;

    /// Nothing if the model's family has no [expansions](crate::Family::expansions).
    pub fn new(model: &Model) -> Option<Self> {
        Self::of(model, model.fields().map(Profile::covariance).collect())
    }

    /// The sum of some of its fields' profiles, none of which is centred.
    pub(super) fn of(model: &Model, profiles: Vec<Profile>) -> Option<Self> {
        let octaves = || Box::new([const { OnceLock::new() }; OCTAVES]);
        model.family().expansions().map(|expand| Self {
            profiles: profiles.into(),
            expand,
            octaves: octaves(),
        })
    }

    /// The variance of the fields together, without any noise.
    pub fn sill(&self) -> Twofold {
        self.profiles.iter().map(|it| it.model.variance()).sum()
    }

    /// Writes the covariances of up to [`PANEL`] `rows` with each of `cols`. Rows beyond those repeat the last.
    pub fn panel(&self, rows: Points, cols: Points, panel: &mut [TwofoldColumn]) {
        geometry::checkpoint();
        distance::squared(rows, cols, panel);
        self.at_squared_distances(panel);
    }

    /// Replaces squared distances by their covariances, as accurately as [`Self::panel`] does.
    pub fn at_squared_distances(&self, panel: &mut [TwofoldColumn]) {
        vectorized(
            #[inline(always)]
            || {
                for column in panel {
                    let mut pieces = [&Piece::ZERO.0; PANEL];
                    for (piece, square) in pieces.iter_mut().zip(column.hi) {
                        *piece = &self.tables(square).pieces
                            [(square.to_bits() >> PIECE_SHIFT) as usize % PIECES]
                            .0;
                    }
                    piece::evaluate(&pieces, column);
                }
            },
        );
    }

    /// As [`Self::panel`], but to the last digits and several times slower.
    pub fn full_panel(&self, rows: Points, cols: Points, panel: &mut [TwofoldColumn]) {
        geometry::checkpoint();
        distance::squared(rows, cols, panel);
        self.fully_at_squared_distances(panel);
    }

    /// Replaces squared distances by their covariances, as accurately as [`Self::full_panel`] does.
    pub fn fully_at_squared_distances(&self, panel: &mut [TwofoldColumn]) {
        vectorized(
            #[inline(always)]
            || {
                for column in panel {
                    let mut series = [&[Twofold::ZERO; TERMS]; PANEL];
                    for (series, square) in series.iter_mut().zip(column.hi) {
                        let index = (square.to_bits() >> (OCTAVE_SHIFT - EXPANSIONS.ilog2())) as usize;
                        *series = &self.tables(square).expansions[index % EXPANSIONS];
                    }
                    let argument = piece::arguments::<EXPANSIONS>(column);
                    *column = TwofoldColumn::default();
                    for power in (0..TERMS).rev() {
                        for (row, series) in series.iter().enumerate() {
                            column.set(row, column.get(row) * argument.get(row) + series[power]);
                        }
                    }
                }
            },
        );
    }

    /// `x' K y` for each of the vectors `x` on the `rows` and then each `y` on the `cols`, where `K` has their
    /// covariances. Each is within [`Self::ACCURACY`] times the variance and the 1-norms of its two vectors.
    pub fn forms(&self, rows: Points, cols: Points, x: &[&[Twofold]], y: &[&[Twofold]]) -> Vec<Twofold> {
        let mut forms = vec![Twofold::default(); x.len() * y.len()];
        let mut block = [TwofoldColumn::default(); BLOCK_COLUMNS];
        for top in rows.1.clone().step_by(PANEL) {
            let some_rows = top..rows.1.end.min(top + PANEL);
            let mut images = vec![TwofoldColumn::default(); y.len()];
            for left in cols.1.clone().step_by(BLOCK_COLUMNS) {
                let some_cols = left..cols.1.end.min(left + BLOCK_COLUMNS);
                let block = &mut block[..some_cols.len()];
                self.panel((rows.0, some_rows.clone()), (cols.0, some_cols), block);
                for (image, y) in images.iter_mut().zip(y) {
                    image.add_combination(block, |k| y[left - cols.1.start + k]);
                }
            }
            for (form, (x, image)) in forms.iter_mut().zip(itertools::iproduct!(x, &images)) {
                let x = &x[top - rows.1.start..][..some_rows.len()];
                *form += x.iter().enumerate().map(|(row, &x)| x * image.get(row)).sum::<Twofold>();
            }
        }
        forms
    }

    #[inline(always)]
    fn tables(&self, square: f64) -> &Tables {
        let exponent = (square.to_bits() >> OCTAVE_SHIFT) as usize % OCTAVES;
        self.octaves[exponent].get_or_init(|| {
            let Ok(tables) = tile::made_twice(|| Ok::<_, Infallible>(self.tabulate(exponent).into()));
            tables
        })
    }

    #[cold]
    fn tabulate(&self, exponent: usize) -> Box<Tables> {
        let mut expansions = [[Twofold::default(); TERMS]; EXPANSIONS];
        for profile in self.profiles.iter() {
            let (model, terms) = (&profile.model, expansions.as_flattened_mut());
            if exponent == 0 {
                terms.iter_mut().step_by(TERMS).for_each(|constant| *constant += profile.at_zero());
            } else if let Some(start) = profile.start_of_octave(exponent) {
                let given = (self.expand)(model.shape(), profile.curve, start);
                terms
                    .iter_mut()
                    .zip(given.as_flattened())
                    .for_each(|(sum, &term)| *sum += term * profile.factor);
            }
        }
        let index = |piece: usize| piece * EXPANSIONS / PIECES;
        let offset =
            |piece: usize| 1.0 + (piece as f64 + 0.5) / PIECES as f64 - expansion_middle(index(piece));
        let mut pieces = [Piece::ZERO; PIECES];
        for (some, first) in pieces.as_chunks_mut().0.iter_mut().zip((0..).step_by(PANEL)) {
            let own: [usize; PANEL] = std::array::from_fn(|nth| first + nth);
            *some = Piece::panel(own.map(|piece| &expansions[index(piece)]), own.map(offset));
        }
        Box::new(Tables { pieces, expansions })
    }
}
