//! Which precision each update gets, and in which each finished tile is kept.
//!
//! With `E = Sigma - L L'`, the check sees `F = inv(L) E inv(L)'`. Errors that are unrelated to each other add
//! in squares and are magnified by the diagonal of `inv(Sigma)`, so a tolerance on `|F|` becomes a budget for
//! each tile of `E`, and a share of that for each of its updates. The rule only predicts; the check decides.

use std::ops::Range;

use arrayvec::ArrayVec;
use graph::{BANDS, Norms};
use tile::{Dense, Factors, Original, Precision, STRIP};

// The shares below were set so that loosening any of them buys the same time for the same error; see
// `journal/decisions/precision-rule.md` and `journal/decisions/low-rank.md`. Each is the size of a thing, in budgets, up to which it may be neglected.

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
/// A tile of low rank times the roundoff of the diagonal tile that it is solved with. The solve itself is in double.
const SOLVED_WITH: f64 = 2.0;
/// What compressing a tile to low rank may leave out.
const COMPRESSED: f64 = 0.8;
/// What rounding the pairs of one width may lose, by the tile's [`exposure`].
const PAIRS_KEPT: f64 = 0.18;
/// A tile stays dense if it would need more pairs than this share of its side.
const MOST_RANK: f64 = 0.75;
/// What an update may lose by reading only the leading pairs of one tile, by the product of their norms.
const UNREAD: f64 = 1.2;
/// What an update may lose of its own smallest pairs. That is measured, and not a worst case.
const TRIMMED: f64 = 0.25;
/// The norm of one such pair, times the unit roundoff. Likewise.
const ROUNDED_PAIR: f64 = 0.2;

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

/// How much of one tile an update reads, if it or the other has low rank.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// The precision that it is read in.
    pub precision: Precision,
    /// How many of its pairs take part, if it has pairs.
    pub rank: usize,
}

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
    /// Whether panel tiles are kept in low rank where that pays.
    compresses: bool,
}

impl Rule {
    /// Keeps the error in each `tile` by `tile` block near `budget`. Only uses bfloat16 if it is `fast_bf16`.
    pub fn new(tile: usize, budget: f64, fast_bf16: bool) -> Self {
        let rung = |format: Precision, share: f64| (format, (share * budget / format.unit_roundoff()) as f32);
        let mut ladder = ArrayVec::new();
        ladder.extend(fast_bf16.then(|| rung(Precision::Bf16, ROUNDED)));
        ladder.extend([rung(Precision::F16, ROUNDED), rung(Precision::F32, ROUNDED_IN_SINGLE)]);
        Self {
            strips: tile.div_ceil(STRIP),
            budget,
            skip_below: (SKIPPED * budget) as f32,
            ladder,
            compresses: false,
        }
    }

    /// The same rule, with low rank as one more format.
    pub fn compressing(self) -> Self {
        Self { compresses: self.budget > 0.0, ..self }
    }

    /// Gives each band of `a b'` the cheapest precision that its size allows, or none.
    pub fn split(&self, a: &Norms, b: &Norms) -> Parts {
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

    /// Whether a product is skipped for certain, if no band of its two tiles has a norm above these.
    pub(crate) fn rules_out(&self, [a, b]: [f32; 2]) -> bool {
        a == 0.0 || b == 0.0 || a * b < self.skip_below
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

    /// The factors of an updated tile, if it has a low enough rank to be kept as those.
    pub(crate) fn compress(&self, tile: &Dense) -> Option<Factors> {
        let most = (MOST_RANK * tile.rows().min(tile.cols()) as f64) as usize;
        self.compresses.then(|| Factors::of(tile, COMPRESSED * self.budget, most))?
    }

    /// The precision in which a low-rank tile of this norm needs the diagonal tile.
    pub(crate) fn for_diagonal(&self, norm: f64) -> Precision {
        narrowest_within(SOLVED_WITH * self.budget / norm)
    }

    /// Whether that was enough. Cancellation in the solve shows only in the norms of the result.
    pub(crate) fn diagonal_has_done(&self, precision: Precision, solved: &Norms, diagonal: &Norms) -> bool {
        precision >= self.for_diagonal(exposure(solved, diagonal))
    }

    /// What `a b'` needs of each tile, where one has low rank. Nothing if the product is skipped.
    ///
    /// `a` is in the row of the tile that is updated. Some other tile of that row nearly always needs all of it, so a
    /// narrowed copy would only be sent as well.
    pub(crate) fn needs(&self, a: &Norms, b: &Norms) -> Option<[Need; 2]> {
        let bands = a.bands.iter().zip(b.bands).filter(|&(a, b)| a * b >= self.skip_below);
        let [most_a, most_b] = bands.map(|(&a, b)| [a, b]).reduce(|x, y| [x[0].max(y[0]), x[1].max(y[1])])?;
        let need = |tile: &Norms, other: f32, may_narrow: bool| {
            let share = UNREAD * self.budget / (norm(tile) * f64::from(other));
            let precision = if may_narrow { narrowest_within(share).min(tile.kept) } else { tile.kept };
            // A narrowed tile has only the pairs above its roundoff.
            let share = if precision < tile.kept { share.max(precision.unit_roundoff()) } else { share };
            Need { precision, rank: tile.low_rank.map_or(0, |profile| profile.rank_within(share)) }
        };
        Some([need(a, most_b, false), need(b, most_a, true)])
    }

    /// What such a product may leave out, once its pairs are known.
    pub(crate) fn trimmed(&self) -> f64 {
        TRIMMED * self.budget
    }

    /// The precision in which one of those pairs is subtracted.
    pub(crate) fn for_pair(&self, norm: f64) -> Precision {
        self.cheapest((norm * ROUNDED / ROUNDED_PAIR) as f32)
    }

    /// Finishes a panel tile of low rank.
    pub(crate) fn keep_factors(&self, factors: &Factors, diagonal: &Norms) -> (Norms, Original) {
        let norms = self.measure(&factors.strip_squares());
        let weight = exposure(&norms, diagonal) / norm(&norms);
        let tile = Original::from_factors(factors, PAIRS_KEPT * self.budget / weight);
        (Norms { kept: tile.precision(), low_rank: tile.whole().profile(), ..norms }, tile)
    }

    /// The norms of a diagonal tile, which is always kept in double.
    pub fn measure(&self, strip_squares: &[f64]) -> Norms {
        let mut bands = [0.0; BANDS];
        for (band, squares) in bands.iter_mut().zip(strip_squares.chunks(self.band_width())) {
            *band = squares.iter().sum::<f64>().sqrt() as f32;
        }
        Norms { bands, kept: Precision::F64, low_rank: None }
    }

    /// The norms of a panel tile, and the format to keep it in.
    pub fn keep(&self, strip_squares: &[f64], diagonal: &Norms) -> Norms {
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

/// The narrowest precision, but for bfloat16, whose roundoff is at most `share`.
fn narrowest_within(share: f64) -> Precision {
    [Precision::F16, Precision::F32]
        .into_iter()
        .find(|it| it.unit_roundoff() <= share)
        .unwrap_or(Precision::F64)
}

/// The Frobenius norm of a tile.
fn norm(tile: &Norms) -> f64 {
    tile.bands.iter().map(|&band| f64::from(band).powi(2)).sum::<f64>().sqrt()
}

/// The size of what rounding a panel tile spoils: its product with the diagonal tile, which is about the
/// largest that any reader will multiply it by.
fn exposure(tile: &Norms, diagonal: &Norms) -> f64 {
    let squares = tile.bands.iter().zip(diagonal.bands).map(|(a, b)| f64::from(a * b).powi(2));
    KEPT * squares.sum::<f64>().sqrt()
}
