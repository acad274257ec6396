//! The covariances between the variables of any two cells of a level.
//!
//! At the finest level they are entries from the generator, rotated. Above it, two cells that are [far](far) apart are
//! expanded from their [moments](moments), and two that are near are put together from the pairs of their children.
//! A cell has only so many near ones, so the work is linear in the number of sites.
//!
//! If the entries are [centred](covariance::Covariance::centred), so is all that is made here: it lacks the [sill](Matrix::sill)
//! times the product of the two variables' [totals](Matrix::totals). Rounding errors are in proportion to what is left.
//!
//! The check must know that what is made here is right. So each quad comes with a *balance*: its fingerprint plus
//! its balance is the fingerprint of its *sources*, the entries and expansions that it was made from. A reader takes
//! that sum after its last use of the quad, and in the end it is held against a second generation. See [`audit`].

pub(crate) mod audit;
pub(crate) mod band;
mod errors;
mod far;
mod mixed;
mod store;
mod table;

use std::num::Wrapping;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use covariance::{Accuracy, Precise};
use geometry::{Level, SIBLINGS};
use graph::faults::{self, Place};
use operator::Entries;
use tile::{Aligned, BLANK, Fingerprint, PANEL, QUAD, Quad, Square};

use self::audit::{Witness, Witnessed};
pub(crate) use self::errors::Errors;
use self::far::{DEAR, Far};
pub(crate) use self::mixed::transposed;
use self::store::Store;
use super::basis::Basis;
use super::shape::{FIRST_SHARED, FIRST_TOP, Shape};

/// A rotation is wrong if it misses its sums by more than this many times the [mass](Basis::mass) of its cells. In practice
/// rounding does under a quarter of that.
const ROTATION_SLACK: f64 = 64.0 * f64::EPSILON;
/// Added to the balance of what is known to be wrong.
const SPOILT: Fingerprint = Wrapping(0xd1b5_4a32_d192_ed03);

/// For variables that are rotated already, or never are.
static UNROTATED: Aligned<[Square; SIBLINGS]> = {
    let (mut identity, mut d) = (BLANK, 0);
    while d < PANEL {
        identity[d][d] = 1.0;
        d += 1;
    }
    Aligned([identity; SIBLINGS])
};

/// How many quads of a pair are wanted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Extent {
    /// The first, between the smooth variables.
    Smooth = 1,
    All = PANEL as isize,
}

/// What a pair is wanted for, which decides how accurate an expansion must be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// The regressions of its own level, or the coarse matrix.
    Own,
    NextLevel,
}

/// The covariances of two cells after each one's own rotation, and before any mixing.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Pair {
    /// Column after column.
    pub quads: [Quad; PANEL],
    pub balances: [Fingerprint; PANEL],
}

impl Pair {
    /// The fingerprint of a quad's sources, if the quad has not changed.
    fn sources(&self, quad: usize) -> Fingerprint {
        self.balances[quad] + tile::fingerprint(self.quads[quad].as_flattened())
    }
}

/// One node's view of the matrix, at every level. The coarse variables count as the level above the top.
pub(crate) struct Matrix {
    /// Tells it from every other matrix of this process.
    pub identity: u64,
    basis: Arc<Basis>,
    pub entries: Entries,
    accuracy: Accuracy,
    /// What was subtracted from the entries between real sites. Zero unless they are centred.
    pub sill: f64,
    /// Without it all cells are near.
    far: Option<Far>,
    store: Store,
    /// Near pairs before their rotation, where the level below is mixed.
    unrotated: Store,
    /// Nothing if it is not audited. Then nothing is reviewed either, and balances mean nothing.
    witnessed: Option<Witnessed>,
    /// Whether a rotation is made in double-double, and rounded once.
    rotates_exactly: bool,
    /// If given, entries are rounded from this.
    precise: Option<Arc<Precise>>,
}

impl Matrix {
    /// The expansions aim to add about a tenth of the error that is `allowed` in the log-determinant, where a
    /// scaled site has this `noise`.
    pub fn new(basis: Arc<Basis>, entries: Entries, shape: &Shape, [allowed, noise]: [f64; 2]) -> Self {
        let far = Far::new(&basis, &entries, allowed, noise);
        Self {
            identity: new_identity(),
            basis,
            accuracy: entries.covariance.accuracy(&entries.order.sites),
            sill: entries.covariance.subtracted().hi,
            entries,
            far,
            store: Store::new(shape),
            unrotated: Store::new(shape),
            witnessed: Some(Witnessed::new(shape)),
            rotates_exactly: false,
            precise: None,
        }
    }

    /// The same expansions, with slower rotations that add far less error, and likewise entries if they can be had.
    pub(crate) fn made_exactly(self, precise: Option<Arc<Precise>>) -> Self {
        Self { identity: new_identity(), rotates_exactly: true, precise, ..self }
    }

    /// The same numbers, for a reader that takes them on trust.
    pub(crate) fn unaudited(self) -> Self {
        Self { witnessed: None, ..self }
    }

    /// Whether its quads come with balances, and its bands with witnesses.
    pub(crate) fn is_audited(&self) -> bool {
        self.witnessed.is_some()
    }

    /// About what is kept of some of its levels over a whole gang, and on each node besides.
    pub fn bytes(shape: &Shape, levels: RangeInclusive<usize>) -> [f64; 2] {
        Store::bytes(shape, levels)
    }

    /// Frees the pairs that are kept of one level. A pair that is wanted after all is made again.
    pub fn forget(&self, level: usize) {
        self.store.forget(level);
        self.unrotated.forget(level);
    }

    /// Frees some of the pairs that are cheapest to make again, and returns how many.
    pub(crate) fn evict(&self) -> usize {
        self.store.halve_window()
    }

    /// Whether it has been sent the smooth quad of a pair, and not the rest.
    pub(crate) fn has_only_smooth(&self, level: usize, cells: [usize; 2]) -> bool {
        level >= FIRST_SHARED && self.store.has_only_smooth(level, cells)
    }

    /// Whether far pairs are expanded from their moments.
    pub(crate) fn has_expansions(&self) -> bool {
        self.far.is_some()
    }

    pub fn levels(&self) -> &[Level] {
        &self.basis.levels
    }

    /// The sum of the weights of each variable of a cell, or of a cell of the coarse matrix. Zeros unless the matrix is centred.
    #[inline]
    pub fn totals(&self, level: usize, cell: usize) -> [f64; PANEL] {
        if self.sill == 0.0 {
            return [0.0; PANEL];
        } else if level == self.levels().len() {
            let totals = self.basis.rotations(level - 1, cell).smooth_totals().hi;
            self.note_use(level - 1, [cell * SIBLINGS]);
            return totals;
        }
        self.basis.rotations(level, cell / SIBLINGS).totals[cell % SIBLINGS].hi
    }

    /// Writes at least that much of the pair of cells `a >= b`. Its bits do not depend on what was asked before.
    #[inline]
    pub(crate) fn pair(&self, level: usize, cells: [usize; 2], extent: Extent, pair: &mut Pair) {
        self.make(level, cells, (extent, Purpose::Own), pair);
    }

    /// Writes the square of the coarse matrix between cells `a >= b`, and returns its balance.
    #[must_use]
    pub(crate) fn coarse(&self, cells: [usize; 2], square: &mut Square) -> Fingerprint {
        self.square(self.levels().len(), cells, Purpose::Own, square)
    }

    fn make(&self, level: usize, cells: [usize; 2], (extent, purpose): (Extent, Purpose), pair: &mut Pair) {
        if level == 0 {
            let Aligned(square) = &mut Aligned([BLANK]);
            self.generate(cells[0], cells[1], square);
            return self.rotate(level, cells, (&square[0], Wrapping(0)), extent, pair);
        }
        if self.store.copy(level, cells, (extent, purpose), pair) {
            return;
        }
        let (plan, is_near) = self.plan(level, cells, purpose);
        if let (Some(far), Some(plan)) = (&self.far, plan) {
            let (error, cost) = far.expand(level, cells, &plan, &mut pair.quads[..extent as usize]);
            self.note_use(level, cells);
            pair.balances[0] = Wrapping(0);
            if extent == Extent::All {
                if let Some(witnessed) = &self.witnessed {
                    let own = tile::fingerprints(&pair.quads);
                    let witness = Witness::of_expansion(&own, Errors::of_expansion(&pair.quads, error));
                    (1..PANEL).for_each(|quad| pair.balances[quad] = witness.of(quad) - own[quad]);
                    if purpose == Purpose::Own {
                        witnessed.note(level, cells, witness);
                    }
                }
                if purpose == Purpose::Own && cost > DEAR && level < self.levels().len() {
                    self.store.keep(level, cells, pair, false);
                }
            }
            return;
        }
        let Aligned(square) = &mut Aligned(BLANK);
        let balance = self.assemble(level - 1, cells, square);
        // Without expansions the next level asks for every pair of the first, and for each only once.
        let is_kept = is_near && (purpose == Purpose::Own || level > 1 || self.far.is_some());
        self.rotate(level, cells, (square, balance), if is_kept { Extent::All } else { extent }, pair);
        if is_kept {
            self.store.keep(level, cells, pair, true);
        }
    }

    /// How to expand a pair above the finest level, if at all; and whether it is too near for any purpose.
    fn plan(&self, level: usize, cells: [usize; 2], purpose: Purpose) -> (Option<farfield::Plan>, bool) {
        let plan = |purpose| self.far.as_ref()?.plan(level, cells, purpose);
        match (plan(Purpose::Own), purpose) {
            (None, _) => (None, true),
            _ if self.is_too_near_to_hand_up(level, cells) => (None, true),
            (own, Purpose::Own) => (own, false),
            (_, Purpose::NextLevel) => (plan(purpose), false),
        }
    }

    /// Whether a pair of a top level is needed for a near pair above it, and cannot be expanded accurately enough for
    /// that. It then counts as near, so that it is made where the level below is, and comes in a band.
    fn is_too_near_to_hand_up(&self, level: usize, cells: [usize; 2]) -> bool {
        (FIRST_TOP..self.levels().len()).contains(&level)
            && self.far.as_ref().is_some_and(|far| far.plan(level, cells, Purpose::NextLevel).is_none())
            && self.is_near(level + 1, cells.map(|cell| cell / SIBLINGS))
    }

    fn is_near(&self, level: usize, cells: [usize; 2]) -> bool {
        self.plan(level, cells, Purpose::Own).1
    }

    /// All of a pair, as one square. Returns its balance, for the [whole](Witness::whole) of its sources.
    fn square(&self, level: usize, cells: [usize; 2], purpose: Purpose, square: &mut Square) -> Fingerprint {
        let mut pair = Pair::default();
        self.make(level, cells, (Extent::All, purpose), &mut pair);
        place_all(square, &pair.quads);
        // Sixteen times a fingerprint, level after level, would shift a fault out of it. So one quad counts twice.
        pair.balances.iter().sum::<Fingerprint>() + pair.sources(1)
    }

    /// The smooth part of the covariance of two blocks, which is that of two cells of the next level, and its balance.
    fn assemble(&self, level: usize, blocks @ [a, b]: [usize; 2], square: &mut Square) -> Fingerprint {
        let (mut balance, mut pair) = (Wrapping(0), Pair::default());
        if self.is_mixed(level, blocks) {
            self.smooth_between(level, blocks, Purpose::NextLevel, &mut pair);
            place_all(square, &pair.quads);
            // Each quad's balance is for all the sources, which the square must count once.
            balance =
                pair.balances.iter().sum::<Fingerprint>() - Wrapping(PANEL as u64 - 1) * pair.sources(0);
        } else {
            let Aligned(entries) = &mut Aligned([BLANK; SIBLINGS]);
            for r in 0..SIBLINGS {
                let count = if a == b { r + 1 } else { SIBLINGS };
                if level == 0 {
                    self.generate(a * SIBLINGS + r, b * SIBLINGS, &mut entries[..count]);
                }
                for (c, entries) in entries[..count].iter().enumerate() {
                    let cells = [a * SIBLINGS + r, b * SIBLINGS + c];
                    match level {
                        0 => self.rotate(level, cells, (entries, Wrapping(0)), Extent::Smooth, &mut pair),
                        _ => self.make(level, cells, (Extent::Smooth, Purpose::NextLevel), &mut pair),
                    }
                    balance += pair.balances[0];
                    place(square, [r, c], &pair.quads[0]);
                }
            }
        }
        if a == b { balance + mirror(square) } else { balance }
    }

    /// The entries between cell `a` of the finest level and the cells from `first` on.
    fn generate(&self, a: usize, first: usize, squares: &mut [Square]) {
        self.entries.generate(a, first, squares);
        if let Some(precise) = &self.precise {
            self.entries.sharpen(precise, a, first, squares);
        }
        faults::expose(Place::Generated, squares.as_flattened_mut().as_flattened_mut());
    }

    /// That of a cell. The coarse variables have none.
    fn rotation(&self, level: usize, cell: usize) -> &Square {
        match level < self.levels().len() {
            true => &self.basis.rotations(level, cell / SIBLINGS).cells[cell % SIBLINGS],
            false => &UNROTATED.0[0],
        }
    }

    /// Rotates the square between two cells, which is given with its balance.
    #[inline]
    fn rotate(
        &self,
        level: usize,
        cells: [usize; 2],
        square: (&Square, Fingerprint),
        extent: Extent,
        pair: &mut Pair,
    ) {
        self.rotate_by(cells.map(|cell| self.rotation(level, cell)), (level, cells), square, extent, pair);
    }

    /// The balances are spoilt unless the quads are the square's rotation.
    #[inline]
    fn rotate_by(
        &self,
        [rows, columns]: [&Square; 2],
        (level, cells): (usize, [usize; 2]),
        (square, balance): (&Square, Fingerprint),
        extent: Extent,
        Pair { quads, balances }: &mut Pair,
    ) {
        let mut settle = |gap: f64, source: Fingerprint, own: &[Fingerprint]| {
            let is_right = gap <= ROTATION_SLACK * self.basis.mass(level, cells);
            let sources = balance + source + if is_right { Wrapping(0) } else { SPOILT };
            balances.iter_mut().zip(own).for_each(|(balance, own)| *balance = sources - own);
        };
        if extent == Extent::Smooth {
            let smooth: &mut [Quad; 1] = quads.first_chunk_mut().expect("a pair has a quad");
            match self.rotates_exactly {
                true => tile::rotate_exactly(smooth, square, rows, columns),
                false => *smooth = [tile::project(square, rows, columns)],
            }
            faults::expose(Place::Projected, smooth[0].as_flattened_mut());
            if self.is_audited() {
                let review = tile::review(smooth, square, rows, columns);
                settle(review.gap, review.square, &review.quads);
            }
        } else {
            match self.rotates_exactly {
                true => tile::rotate_exactly(quads, square, rows, columns),
                false => tile::rotate(quads, square, rows, columns),
            }
            faults::expose(Place::Rotated, quads.as_flattened_mut().as_flattened_mut());
            if self.is_audited() {
                let review = tile::review(quads, square, rows, columns);
                settle(review.gap, review.square, &review.quads);
            }
        }
        self.note_use(level, cells);
    }
}

fn new_identity() -> u64 {
    static MADE: AtomicU64 = AtomicU64::new(0);
    MADE.fetch_add(1, Relaxed)
}

fn place_all(square: &mut Square, quads: &[Quad; PANEL]) {
    quads.iter().enumerate().for_each(|(nth, quad)| place(square, [nth % SIBLINGS, nth / SIBLINGS], quad));
}

fn place(square: &mut Square, [r, c]: [usize; 2], quad: &Quad) {
    square[c * QUAD..].iter_mut().zip(quad).for_each(|(column, part)| column.as_chunks_mut().0[r] = *part);
}

/// Copies the lower half of a square to the upper, and returns how much larger that makes its balance.
fn mirror(square: &mut Square) -> Fingerprint {
    let mut change = Wrapping(0);
    for (c, r) in (0..PANEL).flat_map(|c| (0..c).map(move |r| (c, r))) {
        change += tile::fingerprint(&[square[c][r]]) - tile::fingerprint(&[square[r][c]]);
        square[c][r] = square[r][c];
    }
    change
}
