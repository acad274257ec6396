//! A Cholesky factor that grows in the middle.
//!
//! Some *targets* are regressed on a growing list of *predictors*. The factor has the predictors first, so
//! another panel of them changes nothing that is done but the targets' own corner.
//!
//! The first panel of predictors is always eliminated in double. It should take up the large part that all the
//! variables share: what it leaves of the matrix can then usually be factored in single.

use std::array::from_fn;

use super::family::{Family, Job};
use super::prefetch::Ahead;
use super::quads::{QUADS_IN_PANEL, QuadId, Quads, SKETCHES};
use super::real::{Real, SquareOf, dot};
use super::rows::{MOST_ROWS, Rows};
use super::simd::Isa;
use super::squares::multiply;
use super::triangular::{factor, substitute};
use crate::buffer::Scratch;
use crate::{Aligned, BLANK, PANEL, Pivot, Precision, Square};

/// The targets fill this many panels.
pub const TARGET_PANELS: usize = 3;

/// The factor of a regression.
///
/// The matrix is given as rows of quads: the targets' and then the predictors', each with its columns in
/// that same order, and long enough to reach past the diagonal square. Lists of *variables* have that order too.
pub struct Bordered {
    /// In the working precision. A panel of predictors in each of the first `capacity` rows, of which the first is
    /// idle; then the targets; then what the predictors leave of the targets' covariance; then the weights being solved for.
    squares: Scratch,
    /// The factor's first panel of columns, by variables.
    first: Scratch,
    /// By variables: the reciprocals of the factor's diagonal, and the variances that the first panel leaves.
    reciprocals: Vec<[f64; PANEL]>,
    variances: Vec<[f64; PANEL]>,
    precision: Precision,
    capacity: usize,
    panels: usize,
}

/// A few random sums of the targets' standardized residuals, which stand for them all. The squares of anything that
/// is linear in a residual add up, over these sums, to about what they do over the residuals.
#[derive(Default)]
pub struct Sketch {
    /// Of each variable in each sum.
    pub weights: Vec<Aligned<[f64; SKETCHES]>>,
    /// For each variable, about how much it took off the targets' log-determinant when it came after those before it.
    /// It is an overestimate where that was much, and zero for the targets and the first panel.
    pub gains: Vec<f64>,
    /// About how much the factor's rounding leaves unexplained: the order of magnitude only.
    pub rounding: f64,
}

impl Bordered {
    /// With room for this many panels of predictors.
    pub fn new(capacity: usize) -> Self {
        let side = capacity + TARGET_PANELS;
        Self {
            squares: Scratch::zeros::<Square>((side + 2 * TARGET_PANELS) * side),
            first: Scratch::zeros::<Square>(side),
            reciprocals: vec![[0.0; PANEL]; side],
            variances: vec![[0.0; PANEL]; side],
            precision: Precision::F64,
            capacity,
            panels: 0,
        }
    }

    /// Starts again with no predictors, in double or in single.
    pub fn reset(&mut self, precision: Precision) {
        assert!(precision >= Precision::F32);
        (self.precision, self.panels) = (precision, 0);
    }

    /// That of all but the first panel.
    pub fn precision(&self) -> Precision {
        self.precision
    }

    /// The variance of a predictor's variable, given those before it.
    pub fn pivot(&self, variable: usize) -> f64 {
        self.reciprocals.as_flattened()[variable].powi(-2)
    }

    /// Takes in the rows that are new since the last call: at least one panel.
    pub fn extend(&mut self, quads: &Quads, rows: &[Vec<QuadId>]) -> Result<(), Pivot> {
        let panels = rows.len() / QUADS_IN_PANEL - TARGET_PANELS;
        assert!(self.panels < panels && panels <= self.capacity);
        self.run(Extend { quads, rows, panels })?;
        self.panels = panels;
        Ok(())
    }

    /// Writes the targets' rows of the inverse factor, a panel after another.
    pub fn weights(&mut self, weights: &mut [Square]) {
        assert_eq!(weights.len(), TARGET_PANELS * (TARGET_PANELS + self.panels));
        self.run(Weights(weights));
    }

    /// Writes a sketch of the residuals, at a third of the arithmetic.
    pub fn sketch(&mut self, sketch: &mut Sketch) {
        self.run(sketch);
    }

    fn run<S: Step>(&mut self, step: S) -> S::Output {
        match self.precision {
            Precision::F64 => Family::current().run(Working::<S, f64>(self, step, 0.0)),
            _ => Family::current().run(Working::<S, f32>(self, step, 0.0)),
        }
    }
}

/// Work that is compiled for each working precision too.
trait Step {
    type Output;

    /// Must be `#[inline(always)]`, as for a [`Job`].
    fn run<I: Isa, T: Real>(self, factor: Factor<I, T>) -> Self::Output;
}

struct Working<'a, S, T>(&'a mut Bordered, S, T);

impl<S: Step, T: Real> Job for Working<'_, S, T> {
    type Output = S::Output;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> S::Output {
        let Self(Bordered { squares, first, reciprocals, variances, capacity, panels, .. }, step, _) = self;
        let l = Rows::new(squares.entries_mut(), *capacity + TARGET_PANELS);
        let (first, capacity, panels) = (first.entries_mut(), *capacity, *panels);
        step.run(Factor::<I, T> { isa, l, first, reciprocals, variances, capacity, panels })
    }
}

/// A [`Bordered`], as its steps see it.
struct Factor<'a, I, T> {
    isa: I,
    l: Rows<'a, T>,
    first: &'a mut [Square],
    reciprocals: &'a mut [[f64; PANEL]],
    variances: &'a mut [[f64; PANEL]],
    capacity: usize,
    panels: usize,
}

impl<I: Isa, T: Real> Factor<'_, I, T> {
    /// The panel of variables that a row of the factor is for.
    #[inline(always)]
    fn panel(&self, row: usize) -> usize {
        row.checked_sub(self.capacity).unwrap_or(TARGET_PANELS + row)
    }

    /// The rows of the targets, or of the `nth` three below them.
    #[inline(always)]
    fn targets(&self, nth: usize) -> [usize; TARGET_PANELS] {
        from_fn(|t| self.capacity + nth * TARGET_PANELS + t)
    }

    /// Makes the first square of a panel's row of the factor.
    #[inline(always)]
    fn eliminate_first(&mut self, quads: &Quads, rows: &[Vec<QuadId>], panel: usize) {
        let [square, pivot] = self.first.get_disjoint_mut([panel, TARGET_PANELS]).expect("they differ");
        quads.gather_any(self.isa, rows, [panel, TARGET_PANELS], square);
        substitute::<I, f64, true>(self.isa, square, pivot, &self.reciprocals[TARGET_PANELS]);
    }

    /// Puts what the first panel leaves of the covariance of two panels in a square of the factor.
    #[inline(always)]
    fn load(
        &mut self,
        (quads, rows): (&Quads, &[Vec<QuadId>]),
        [a, b]: [usize; 2],
        [i, j]: [usize; 2],
        square: &mut Square,
    ) {
        quads.gather_any(self.isa, rows, [a, b], square);
        let (left, right) = (&self.first[a..=a], &self.first[b..=b]);
        multiply::<I, true>(self.isa, (square, -1.0), left, (right, 1), &mut Ahead::default());
        if a == b {
            self.variances[a] = from_fn(|d| square[d][d]);
        }
        for (to, from) in self.l.at(i, j).as_flattened_mut().iter_mut().zip(square.as_flattened()) {
            *to = T::nearest(*from).flushed();
        }
    }

    /// Finishes column `j` of some rows, given the factor's columns from `from` on. If the first of them is row `j`,
    /// its diagonal square is factored.
    #[inline(always)]
    fn eliminate(&mut self, rows: &[usize], from: usize, j: usize) -> Result<(), Pivot> {
        self.l.subtract::<I, true>(self.isa, rows, (j, j), from..j);
        let (panel, is_new) = (self.panel(j), rows[0] == j);
        if is_new {
            let pivots =
                factor(self.l.at(j, j), PANEL).map_err(|row| Pivot { index: panel * PANEL + row })?;
            self.reciprocals[panel] = pivots.map(Into::into);
        }
        self.l.solve::<I, true>(
            self.isa,
            &rows[usize::from(is_new)..],
            j,
            &narrowed(&self.reciprocals[panel]),
        );
        Ok(())
    }

    /// Turns weights for the standardized residuals, which are in the targets' columns of these rows, into weights for
    /// the targets and all predictors but the first. Shows `see` each predictor's covariances with those sums.
    #[inline(always)]
    fn express(&mut self, rows: &[usize], mut see: impl FnMut(usize, &SquareOf<T>)) {
        let (isa, corner) = (self.isa, self.capacity..self.capacity + TARGET_PANELS);
        for j in corner.clone().rev().chain((1..self.panels).rev()) {
            let (panel, is_target) = (self.panel(j), j >= self.capacity);
            if !is_target {
                rows.iter().for_each(|&row| *self.l.at(row, j) = [[T::ZERO; PANEL]; PANEL]);
            }
            for (is_corner, terms) in
                [(true, corner.start.max(j + 1)..corner.end), (false, j + 1..self.panels)]
            {
                self.l.subtract::<I, false>(isa, rows, (j, j), terms);
                if is_corner && !is_target {
                    see(panel, self.l.at(rows[0], j));
                }
            }
            self.l.solve::<I, false>(isa, rows, j, &narrowed(&self.reciprocals[panel]));
        }
    }

    /// Shows `see` the weights in a row, in double, and last those that follow for the first panel.
    #[inline(always)]
    fn widen(&mut self, row: usize, mut see: impl FnMut(usize, &Square)) {
        let Aligned([own, wide]) = &mut Aligned([BLANK; 2]);
        for j in (1..self.panels).chain(self.targets(0)) {
            let panel = self.panel(j);
            for (to, from) in wide.as_flattened_mut().iter_mut().zip(self.l.at(row, j).as_flattened()) {
                *to = (*from).into();
            }
            let (left, right) = (std::slice::from_ref(&*wide), &self.first[panel..=panel]);
            multiply::<I, false>(self.isa, (own, -1.0), left, (right, 1), &mut Ahead::default());
            see(panel, wide);
        }
        substitute::<I, f64, false>(
            self.isa,
            own,
            &self.first[TARGET_PANELS],
            &self.reciprocals[TARGET_PANELS],
        );
        see(TARGET_PANELS, own);
    }
}

#[inline(always)]
fn narrowed<T: Real>(doubles: &[f64; PANEL]) -> [T; PANEL] {
    let mut narrowed = [T::ZERO; PANEL];
    narrowed.iter_mut().zip(doubles).for_each(|(to, from)| *to = T::nearest(*from));
    narrowed
}

struct Extend<'a> {
    quads: &'a Quads,
    rows: &'a [Vec<QuadId>],
    panels: usize,
}

impl Step for Extend<'_> {
    type Output = Result<(), Pivot>;

    #[inline(always)]
    fn run<I: Isa, T: Real>(self, mut f: Factor<I, T>) -> Self::Output {
        let (Self { quads, rows, panels }, Aligned(square)) = (self, &mut Aligned(BLANK));
        let (targets, remainder, done) = (f.targets(0), f.targets(1), f.panels.max(1));
        if f.panels == 0 {
            quads.gather_any(f.isa, rows, [TARGET_PANELS; 2], &mut f.first[TARGET_PANELS]);
            let failed = |row| Pivot { index: TARGET_PANELS * PANEL + row };
            f.reciprocals[TARGET_PANELS] = factor(&mut f.first[TARGET_PANELS], PANEL).map_err(failed)?;
            for (t, &row) in remainder.iter().enumerate() {
                f.eliminate_first(quads, rows, t);
                for (s, &column) in targets[..=t].iter().enumerate() {
                    f.load((quads, rows), [t, s], [row, column], square);
                }
            }
        }
        for start in (done..panels).step_by(MOST_ROWS - TARGET_PANELS) {
            let (end, mut band) = (panels.min(start + MOST_ROWS - TARGET_PANELS), [0; MOST_ROWS]);
            band.iter_mut().zip((start..end).chain(targets)).for_each(|(to, row)| *to = row);
            let band = &band[..end - start + TARGET_PANELS];
            for i in start..end {
                f.eliminate_first(quads, rows, TARGET_PANELS + i);
            }
            for j in 1..end {
                let band = j.checked_sub(start).map_or(&band[..end - start], |above| &band[above..]);
                for &i in band {
                    quads.prefetch_any(rows, [f.panel(i), f.panel(j + 1)]);
                    f.load((quads, rows), [f.panel(i), f.panel(j)], [i, j], square);
                }
                f.eliminate(band, 1, j)?;
            }
        }
        // The corner is factored afresh each time, from the remainder.
        for (s, &j) in targets.iter().enumerate() {
            for (&i, &kept) in targets[s..].iter().zip(&remainder[s..]) {
                *f.l.at(i, j) = *f.l.at(kept, j);
            }
            f.l.subtract::<I, true>(f.isa, &targets[s..], (j, j), done..panels);
            for (&i, &kept) in targets[s..].iter().zip(&remainder[s..]) {
                *f.l.at(kept, j) = *f.l.at(i, j);
            }
            f.eliminate(&targets[s..], targets[0], j)?;
        }
        Ok(())
    }
}

struct Weights<'a>(&'a mut [Square]);

impl Step for Weights<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa, T: Real>(self, mut f: Factor<I, T>) {
        let (targets, rows) = (f.targets(0), f.targets(2));
        for (t, &row) in rows.iter().enumerate() {
            for (s, &column) in targets.iter().enumerate() {
                *f.l.at(row, column) = [[T::ZERO; PANEL]; PANEL];
                (0..if s == t { PANEL } else { 0 }).for_each(|d| f.l.at(row, column)[d][d] = T::ONE);
            }
        }
        f.express(&rows, |_, _| {});
        for (row, weights) in rows.into_iter().zip(self.0.chunks_mut(TARGET_PANELS + f.panels)) {
            f.widen(
                row,
                #[inline(always)]
                |panel, square| weights[panel] = *square,
            );
        }
    }
}

impl Step for &mut Sketch {
    type Output = ();

    /// Each residual goes, with a scrambled sign, into one of the first [`SKETCHES`] lanes and one of the others.
    #[inline(always)]
    fn run<I: Isa, T: Real>(self, mut f: Factor<I, T>) {
        let (Sketch { weights, gains, rounding }, row) = (self, f.targets(2)[0]);
        let variables = (TARGET_PANELS + f.panels) * PANEL;
        weights.resize(variables, Aligned([0.0; SKETCHES]));
        gains.clear();
        gains.resize(variables, 0.0);
        for (t, column) in f.targets(0).into_iter().enumerate() {
            *f.l.at(row, column) = [[T::ZERO; PANEL]; PANEL];
            for (v, lanes) in (t * PANEL..).zip(f.l.at(row, column)) {
                let sign = |bits: u64| if bits >> v & 1 == 0 { T::ONE } else { -T::ONE };
                lanes[(v + v / SKETCHES) % SKETCHES] = sign(0x9e37_79b9_7f4a_7c15);
                lanes[SKETCHES + (v + 3 * (v / SKETCHES)) % SKETCHES] = sign(0xd1b5_4a32_d192_ed03);
            }
        }
        f.express(
            &[row],
            #[inline(always)]
            |panel, square| {
                for (gain, lanes) in gains[panel * PANEL..].iter_mut().zip(square) {
                    *gain = dot(lanes, lanes).into() / 2.0;
                }
            },
        );
        // Each covariance is off by about a roundoff of the two deviations. The weights add up those errors, and
        // the inverse magnifies them.
        let (mut spread, mut magnified) = (0.0, 0.0);
        let (variances, reciprocals) = (std::mem::take(&mut f.variances), f.reciprocals.to_vec());
        f.widen(
            row,
            #[inline(always)]
            |panel, square| {
                for (v, (to, lanes)) in weights[panel * PANEL..].iter_mut().zip(square).enumerate() {
                    to.0 = lanes.as_chunks().0[0];
                    if panel != TARGET_PANELS {
                        spread += variances[panel][v] * dot(lanes, lanes) / 2.0;
                        magnified += variances[panel][v] * reciprocals[panel][v].powi(2);
                    }
                }
            },
        );
        *rounding = spread * magnified * T::ROUNDOFF.powi(2);
    }
}
