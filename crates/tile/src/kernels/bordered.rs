//! A Cholesky factor that grows in the middle.
//!
//! Some *targets* are regressed on a growing list of *predictors*. The factor has the predictors first, so
//! another panel of them changes nothing that is done but the targets' own corner.

use super::family::{Family, Job};
use super::fingerprint::{self, Fingerprint};
use super::prefetch::Ahead;
use super::quads::{QUAD, QUADS_IN_PANEL, Quad, QuadId, Quads};
use super::simd::Isa;
use super::squares::multiply;
use super::triangular::{factor, substitute};
use crate::buffer::Scratch;
use crate::{Aligned, BLANK, PANEL, Pivot, Square};

/// The targets fill this many panels.
pub const TARGET_PANELS: usize = 3;

/// The factor of a regression.
///
/// The matrix is given as rows of quads: the targets' and then the predictors', each with its columns in
/// that same order, and long enough to reach past the diagonal square.
pub struct Bordered {
    /// A panel of predictors in each of the first `capacity` rows, and then the targets.
    squares: Scratch,
    reciprocals: Vec<[f64; PANEL]>,
    /// What the predictors leave of the targets' covariance.
    remainder: [[Square; TARGET_PANELS]; TARGET_PANELS],
    capacity: usize,
    panels: usize,
}

impl Bordered {
    /// With room for this many panels of predictors.
    pub fn new(capacity: usize) -> Self {
        let side = capacity + TARGET_PANELS;
        let (squares, reciprocals) = (Scratch::zeros::<Square>(side * side), vec![[0.0; PANEL]; side]);
        Self { squares, reciprocals, remainder: [[BLANK; _]; _], capacity, panels: 0 }
    }

    /// Starts again, with no predictors.
    pub fn reset(&mut self) {
        self.panels = 0;
    }

    /// Takes in the rows that are new since the last call: at least one panel.
    pub fn extend(&mut self, quads: &Quads, rows: &[Vec<QuadId>]) -> Result<(), Pivot> {
        let panels = rows.len() / QUADS_IN_PANEL - TARGET_PANELS;
        assert!(self.panels < panels && panels <= self.capacity);
        Family::current().run(Extend { factor: self, quads, rows, panels })
    }

    /// Of the targets' covariance given the predictors.
    pub fn logdet(&self) -> f64 {
        self.reciprocals[self.capacity..].as_flattened().iter().map(|reciprocal| -2.0 * reciprocal.ln()).sum()
    }

    /// Turns a panel of weights for the targets' standardized residuals, in the first squares of `panel`, into
    /// weights for the targets and predictors themselves. With the identity these are rows of the inverse factor.
    pub fn express(&mut self, panel: &mut [Square]) {
        assert_eq!(panel.len(), TARGET_PANELS + self.panels);
        Family::current().run(Express { factor: self, panel });
    }

    /// The same for just four sets of weights, at a quarter of the arithmetic.
    pub fn express_four(&mut self, weights: &mut [Quad]) {
        assert_eq!(weights.len(), (TARGET_PANELS + self.panels) * QUADS_IN_PANEL);
        Family::current()
            .run(ExpressFour { factor: self, weights: weights.as_flattened_mut().as_chunks_mut().0 });
    }
}

struct Extend<'a> {
    factor: &'a mut Bordered,
    quads: &'a Quads,
    rows: &'a [Vec<QuadId>],
    panels: usize,
}

impl Job for Extend<'_> {
    type Output = Result<(), Pivot>;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Self::Output {
        let Self {
            factor: Bordered { squares, reciprocals, remainder, capacity, panels: done },
            quads,
            rows,
            panels,
        } = self;
        let (side, capacity, idle) = (*capacity + TARGET_PANELS, *capacity, &mut Ahead::default());
        let (predictors, targets) = squares.entries_mut::<Square>().split_at_mut(capacity * side);
        for i in *done..panels {
            let rows = &rows[(TARGET_PANELS + i) * QUADS_IN_PANEL..];
            let (earlier, panel) = predictors.split_at_mut(i * side);
            for j in 0..i {
                quads.gather::<I, false>(isa, rows, TARGET_PANELS + j, &mut panel[j]);
                eliminate(isa, panel, j, &earlier[j * side..], &reciprocals[j]);
            }
            quads.gather::<I, false>(isa, rows, TARGET_PANELS + i, &mut panel[i]);
            let (before, rest) = panel.split_at_mut(i);
            multiply::<I, true>(isa, (&mut rest[0], -1.0), before, (before, 1), idle);
            reciprocals[i] = factor(&mut rest[0], PANEL).map_err(|row| Pivot { index: i * PANEL + row })?;
            for (t, target) in targets.chunks_mut(side).enumerate() {
                quads.gather::<I, true>(isa, rows, t, &mut target[i]);
                eliminate(isa, target, i, panel, &reciprocals[i]);
            }
        }
        for t in 0..TARGET_PANELS {
            for s in 0..=t {
                if *done == 0 {
                    quads.gather::<I, false>(isa, &rows[t * QUADS_IN_PANEL..], s, &mut remainder[t][s]);
                }
                let (a, b) = (&targets[t * side..][*done..panels], &targets[s * side + *done..]);
                multiply::<I, true>(isa, (&mut remainder[t][s], -1.0), a, (b, 1), idle);
            }
            let (earlier, panel) = targets.split_at_mut(t * side);
            let corner = &mut panel[capacity..side];
            corner.copy_from_slice(&remainder[t]);
            for s in 0..t {
                eliminate(isa, corner, s, &earlier[s * side + capacity..], &reciprocals[capacity + s]);
            }
            let (before, rest) = corner.split_at_mut(t);
            multiply::<I, true>(isa, (&mut rest[0], -1.0), before, (before, 1), idle);
            let failed = |row| Pivot { index: (panels + t) * PANEL + row };
            reciprocals[capacity + t] = factor(&mut rest[0], PANEL).map_err(failed)?;
        }
        *done = panels;
        Ok(())
    }
}

/// Finishes square `j` of a panel, given the factor's panel `j`.
#[inline(always)]
fn eliminate<I: Isa>(isa: I, panel: &mut [Square], j: usize, pivot: &[Square], reciprocals: &[f64; PANEL]) {
    let (before, rest) = panel.split_at_mut(j);
    multiply::<I, true>(isa, (&mut rest[0], -1.0), before, (pivot, 1), &mut Ahead::default());
    substitute::<I, true>(isa, &mut rest[0], &pivot[j], reciprocals);
}

struct Express<'a> {
    factor: &'a mut Bordered,
    panel: &'a mut [Square],
}

impl Job for Express<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Bordered { squares, reciprocals, capacity, .. } = self.factor;
        let (side, l, idle) = (*capacity + TARGET_PANELS, &*squares.entries_mut(), &mut Ahead::default());
        let (targets, predictors) = self.panel.split_at_mut(TARGET_PANELS);
        predictors.fill(BLANK);
        for (first, is_corner) in [(*capacity, true), (0, false)] {
            for j in (0..if is_corner { TARGET_PANELS } else { predictors.len() }).rev() {
                if !is_corner {
                    let column = (&l[*capacity * side + j..], side);
                    multiply::<I, false>(isa, (&mut predictors[j], -1.0), targets, column, idle);
                }
                let (square, after) =
                    if is_corner { &mut *targets } else { &mut *predictors }.split_at_mut(j + 1);
                let diagonal = (first + j) * (side + 1);
                let below = (l.get(diagonal + side..).unwrap_or_default(), side);
                multiply::<I, false>(isa, (&mut square[j], -1.0), after, below, idle);
                substitute::<I, false>(isa, &mut square[j], &l[diagonal], &reciprocals[first + j]);
            }
        }
    }
}

/// Four weights for each variable of a panel.
type Fours = [[f64; QUAD]; PANEL];

struct ExpressFour<'a> {
    factor: &'a mut Bordered,
    weights: &'a mut [Fours],
}

impl Job for ExpressFour<'_> {
    type Output = ();

    /// Goes up the factor a row at a time, which is how it lies in memory.
    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Bordered { squares, reciprocals, capacity, .. } = self.factor;
        let (side, l) = (*capacity + TARGET_PANELS, &*squares.entries_mut::<Square>());
        let (targets, predictors) = self.weights.split_at_mut(TARGET_PANELS);
        predictors.fill(Fours::default());
        for t in (0..TARGET_PANELS).rev() {
            let (row, (before, own)) = (&l[(*capacity + t) * side..], targets.split_at_mut(t));
            substitute_fours(isa, &mut own[0], &row[*capacity + t], &reciprocals[*capacity + t]);
            subtract_fours(isa, before, &row[*capacity..], &own[0]);
            subtract_fours(isa, predictors, row, &own[0]);
        }
        for i in (0..predictors.len()).rev() {
            let (row, (before, own)) = (&l[i * side..], predictors.split_at_mut(i));
            substitute_fours(isa, &mut own[0], &row[i], &reciprocals[i]);
            subtract_fours(isa, before, row, &own[0]);
        }
    }
}

/// Solves against a diagonal square, given the reciprocals of its diagonal.
#[inline(always)]
fn substitute_fours<I: Isa>(isa: I, x: &mut Fours, l: &Square, reciprocals: &[f64; PANEL]) {
    for k in (0..PANEL).rev() {
        x[k] = isa.add_multiple([0.0; QUAD], x[k], reciprocals[k]);
        for j in 0..k {
            x[j] = isa.add_multiple(x[j], x[k], -l[j][k]);
        }
    }
}

/// Takes `solved` times each square of a row off the `earlier` weights.
#[inline(always)]
fn subtract_fours<I: Isa>(isa: I, earlier: &mut [Fours], row: &[Square], solved: &Fours) {
    const AT_ONCE: usize = 8;
    let mut negated = Fours::default();
    for (negated, &solved) in negated.iter_mut().zip(solved) {
        *negated = isa.add_multiple(*negated, solved, -1.0);
    }
    let (earlier, row) = (earlier.as_flattened_mut(), row.as_flattened());
    for (weights, columns) in
        earlier.as_chunks_mut::<AT_ONCE>().0.iter_mut().zip(row.as_chunks::<AT_ONCE>().0)
    {
        let mut sums = *weights;
        for (r, &negated) in negated.iter().enumerate() {
            for (sum, column) in sums.iter_mut().zip(columns) {
                *sum = isa.add_multiple(*sum, negated, column[r]);
            }
        }
        *weights = sums;
    }
}

/// The trace of `U A U'`, for the panels of `U` one after another and an `A` given as for [`Bordered`]; and
/// the fingerprint of the squares of `A` that it read, which are those on and below the diagonal.
pub fn trace_of_form(u: &[Square], quads: &Quads, rows: &[Vec<QuadId>]) -> (f64, Fingerprint) {
    Family::current().run(Trace { u, quads, rows })
}

struct Trace<'a> {
    u: &'a [Square],
    quads: &'a Quads,
    rows: &'a [Vec<QuadId>],
}

impl Job for Trace<'_> {
    type Output = (f64, Fingerprint);

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Self::Output {
        let (panels, mut read) = (self.rows.len() / QUADS_IN_PANEL, Fingerprint::default());
        let (mut scratch, mut sums) = (Scratch::zeros::<Square>(panels), [0.0; PANEL]);
        for (i, rows) in self.rows.chunks(QUADS_IN_PANEL).enumerate() {
            // The lower half of A with its diagonal halved gives half of the trace.
            let lower = &mut scratch.entries_mut::<Square>()[..=i];
            for (j, square) in lower.iter_mut().enumerate() {
                self.quads.gather::<I, false>(isa, rows, j, square);
                self.quads.prefetch_square(&self.rows[(i + 1) * QUADS_IN_PANEL..], j);
                read += fingerprint::sum(square.as_flattened());
            }
            lower[i].as_flattened_mut().iter_mut().for_each(|entry| *entry /= 2.0);
            for u in self.u.chunks(panels) {
                let Aligned(product) = &mut Aligned(BLANK);
                multiply::<I, true>(isa, (product, 1.0), &u[..=i], (lower, 1), &mut Ahead::default());
                for (product, u) in product.iter().zip(&u[i]) {
                    for lane in 0..PANEL {
                        sums[lane] += product[lane] * u[lane];
                    }
                }
            }
        }
        (2.0 * sums.iter().sum::<f64>(), read)
    }
}
