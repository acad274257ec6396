//! Which precision each update gets, and in which each finished tile is kept.
//!
//! With `E = Sigma - L L'`, the check sees `F = inv(L) E inv(L)'`. Errors that are unrelated to each other add
//! in squares and are magnified by the diagonal of `inv(Sigma)`, so a tolerance on `|F|` becomes a budget for
//! each tile of `E`, and a share of that for each of its updates. The rule only predicts; the check decides.

use std::ops::Range;

use arrayvec::ArrayVec;
use tile::{Precision, STRIP};

use crate::graph::{BANDS, Norms};

// The shares below were set so that loosening any of them buys the same time for the same error; see
// `journal/precision-rule.md`. Each is the size of a thing, in budgets, up to which it may be neglected.

/// One band of an update, by the product of its two norms.
const SKIPPED: f64 = 0.6;
/// The same product times the unit roundoff. Rounding errors are far below this worst case.
const ROUNDED: f64 = 1.4;
/// Sums in single round too, not only their inputs.
const ROUNDED_IN_SINGLE: f64 = ROUNDED / 6.0;
/// A whole tile, which has one such error for its many bands.
const VANISHED: f64 = 4.5;
/// How much smaller than an update a finished tile's rounding counts, for the same reason.
const KEPT: f64 = 0.12;
/// An updated tile times the roundoff of single, if it is to be solved in single.
const SOLVED_IN_SINGLE: f64 = 0.1;
/// A scout only has to get the size right, so it is told of tiles this much smaller, and picks cheaper formats.
const SCOUTED: f32 = 0.5;
/// A sample is of a tile's loneliest sites, and overstates it by about this much.
pub(crate) const SAMPLE_BIAS: f64 = 2.0;

/// Adjacent strips of one update, and their precision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// The columns of the two inputs, in strips.
    pub strips: Range<usize>,
    /// The precision that both are read in.
    pub precision: Precision,
}

/// The parts of an update that are not skipped.
pub type Parts = Vec<Part>;

/// The precision rule of one attempt.
#[derive(Clone, Debug)]
pub struct Rule {
    strips: usize,
    /// The error allowed in one tile of `E`; zero for all double.
    budget: f64,
    /// A band whose two norms have a product below this is skipped.
    skip_below: f32,
    /// The formats below double, narrowest first, each with the largest such product that it may take.
    ladder: ArrayVec<(Precision, f32), 3>,
}

impl Rule {
    /// Keeps the error in each `tile` by `tile` block near `budget`. Only uses bfloat16 if it is `fast_bf16`.
    pub fn new(tile: usize, budget: f64, fast_bf16: bool) -> Self {
        let rung = |format: Precision, share: f64| (format, (share * budget / format.unit_roundoff()) as f32);
        let mut ladder = ArrayVec::new();
        ladder.extend(fast_bf16.then(|| rung(Precision::Bf16, ROUNDED)));
        ladder.extend([rung(Precision::F16, ROUNDED), rung(Precision::F32, ROUNDED_IN_SINGLE)]);
        Self { strips: tile.div_ceil(STRIP), budget, skip_below: (SKIPPED * budget) as f32, ladder }
    }

    /// Gives each band of `a b'` the cheapest precision that its size allows, or none.
    pub(crate) fn split(&self, a: &Norms, b: &Norms) -> Parts {
        let (mut parts, width) = (Parts::new(), self.band_width());
        for band in 0..self.strips.div_ceil(width) {
            let size = a.bands[band] * b.bands[band];
            if size < self.skip_below {
                continue;
            }
            let precision = self.cheapest(size).min(a.kept).min(b.kept);
            let strips = band * width..self.strips.min((band + 1) * width);
            match parts.last_mut() {
                Some(last) if last.precision == precision && last.strips.end == strips.start => {
                    last.strips.end = strips.end;
                }
                _ => parts.push(Part { strips, precision }),
            }
        }
        parts
    }

    /// Whether an updated tile of this norm is too small to be worth solving for.
    pub(crate) fn vanishes(&self, norm: f64) -> bool {
        norm < VANISHED * self.budget
    }

    /// Whether an updated tile of this norm is likely to be solved well enough in single.
    pub(crate) fn single_will_do(&self, norm: f64) -> bool {
        norm * Precision::F32.unit_roundoff() < SOLVED_IN_SINGLE * self.budget
    }

    /// Whether it was. Cancellation in the solve shows only in the norms of the result.
    pub(crate) fn single_has_done(&self, solved: &Norms, diagonal: &Norms) -> bool {
        solved.kept < Precision::F64 && self.single_will_do(exposure(solved, diagonal))
    }

    /// What a tile's sample announces.
    pub(crate) fn for_scouts(&self, tile: Norms) -> Norms {
        Norms { bands: tile.bands.map(|band| band * SCOUTED), ..tile }
    }

    /// The norms of a diagonal tile, which is always kept in double.
    pub(crate) fn measure(&self, strip_squares: &[f64]) -> Norms {
        let mut bands = [0.0; BANDS];
        for (band, squares) in bands.iter_mut().zip(strip_squares.chunks(self.band_width())) {
            *band = squares.iter().sum::<f64>().sqrt() as f32;
        }
        Norms { bands, kept: Precision::F64 }
    }

    /// The norms of a panel tile, and the format to keep it in.
    pub(crate) fn keep(&self, strip_squares: &[f64], diagonal: &Norms) -> Norms {
        let norms = self.measure(strip_squares);
        Norms { kept: self.cheapest(exposure(&norms, diagonal) as f32), ..norms }
    }

    /// The formats that a tile kept in `kept` may come to be narrowed to.
    pub(crate) fn narrowings(&self, kept: Precision) -> impl Iterator<Item = Precision> {
        self.ladder.iter().filter(move |rung| rung.0 < kept && rung.1 > 0.0).map(|rung| rung.0)
    }

    fn cheapest(&self, size: f32) -> Precision {
        self.ladder.iter().find(|(_, limit)| size < *limit).map_or(Precision::F64, |(format, _)| *format)
    }

    fn band_width(&self) -> usize {
        self.strips.div_ceil(BANDS)
    }
}

/// The size of what rounding a panel tile spoils: its product with the diagonal tile, which is about the
/// largest that any reader will multiply it by.
fn exposure(tile: &Norms, diagonal: &Norms) -> f64 {
    let squares = tile.bands.iter().zip(diagonal.bands).map(|(a, b)| f64::from(a * b).powi(2));
    KEPT * squares.sum::<f64>().sqrt()
}
