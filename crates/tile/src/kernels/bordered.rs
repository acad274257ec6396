//! A Cholesky factor that grows in the middle.
//!
//! Some *targets* are regressed on a growing list of *predictors*. The factor has the predictors first, so
//! another panel of them changes nothing that is done but the targets' own corner.
//!
//! The first panel of predictors is always eliminated in double. It should take up the large part that all the
//! variables share: what it leaves of the matrix can then usually be factored in single.

use std::array::from_fn;

use super::family::{Family, Job};
use super::named::{QuadId, gather_any, prefetch_any};
use super::prefetch::Ahead;
use super::quads::{QUADS_IN_PANEL, SKETCHES};
use super::real::{Real, SquareOf, dot};
use super::rows::{BAND, Rows, accumulate, squares_in};
use super::simd::{Isa, Solving, Vector};
use super::squares::multiply;
use super::triangular::{factor, substitute};
use crate::buffer::Scratch;
use crate::{Aligned, BLANK, PANEL, Pivot, Precision, Square};

/// The targets fill this many panels.
pub const TARGET_PANELS: usize = 3;

/// The matrix of a regression, `A + sill m m'`. Lists of its *variables* have the targets first, and then the predictors.
#[derive(Clone, Copy)]
pub struct Covariances<'a> {
    /// The rows of `A`, each long enough to reach past the diagonal square.
    pub rows: &'a [Vec<QuadId<'a>>],
    /// `m`, by variables.
    pub totals: &'a [f64],
    /// The factor on `m m'`.
    pub sill: f64,
}

impl Covariances<'_> {
    #[inline(always)]
    fn totals_of(&self, panel: usize) -> &[f64; PANEL] {
        &self.totals.as_chunks().0[panel]
    }

    #[inline(always)]
    fn add_sill(&self, [a, b]: [usize; 2], square: &mut Square) {
        let own = *self.totals_of(a);
        for (column, total) in square.iter_mut().zip(self.totals_of(b)) {
            let mut sums = *column;
            sums.iter_mut().zip(own).for_each(|(sum, own)| *sum += self.sill * total * own);
            *column = sums;
            // Or the compiler would take one entry of each column at a time.
            std::hint::black_box(());
        }
    }
}

/// The factor of a regression. Its memory grows with the largest that it has had.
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
    /// The sill, times each sum's total.
    pub sills: [f64; SKETCHES],
    /// About how much the rounding of a factor in single leaves unexplained: the order of magnitude only.
    pub rounding: f64,
}

impl Bordered {
    /// With room for this many panels of predictors.
    pub fn new(capacity: usize) -> Self {
        let side = capacity + TARGET_PANELS;
        let mut squares = Scratch::default();
        squares.reserve(squares_in(capacity, capacity) * size_of::<Square>() + 4_096);
        Self {
            squares,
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

    /// Takes in the rows that are new since the last call. There must be a panel of predictors in all.
    pub fn extend(&mut self, matrix: Covariances) -> Result<(), Pivot> {
        let panels = matrix.rows.len() / QUADS_IN_PANEL - TARGET_PANELS;
        assert!(self.panels.max(1) <= panels && panels <= self.capacity);
        if panels == self.panels {
            return Ok(());
        }
        self.squares.grow_to(squares_in(self.capacity, panels) * PANEL * PANEL * self.precision.bytes());
        self.run(Extend { matrix, panels })?;
        self.panels = panels;
        Ok(())
    }

    /// Writes the targets' rows of the inverse factor, a panel after another. Returns their [`Sketch::rounding`].
    pub fn weights(&mut self, weights: &mut [Square]) -> f64 {
        assert_eq!(weights.len(), TARGET_PANELS * (TARGET_PANELS + self.panels));
        self.run(Weights(weights))
    }

    /// Writes a sketch of the residuals, at a third of the arithmetic.
    pub fn sketch(&mut self, matrix: Covariances, sketch: &mut Sketch) {
        self.run(&mut *sketch);
        sketch.sills = [0.0; SKETCHES];
        for (Aligned(weights), total) in sketch.weights.iter().zip(matrix.totals) {
            sketch
                .sills
                .iter_mut()
                .zip(weights)
                .for_each(|(sum, weight)| *sum += matrix.sill * total * weight);
        }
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
        let l = Rows::new(squares.entries_mut(), *capacity);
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

    /// Makes the first square of a panel's row of the factor, but for the solve.
    #[inline(always)]
    fn load_first(&mut self, matrix: Covariances, panel: usize) {
        gather_any(self.isa, matrix.rows, [panel, TARGET_PANELS], &mut self.first[panel]);
        matrix.add_sill([panel, TARGET_PANELS], &mut self.first[panel]);
    }

    #[inline(always)]
    fn eliminate_first(&mut self, matrix: Covariances, panel: usize) {
        self.load_first(matrix, panel);
        let [square, pivot] = self.first.get_disjoint_mut([panel, TARGET_PANELS]).expect("they differ");
        substitute::<I, f64, true>(self.isa, square, pivot, &self.reciprocals[TARGET_PANELS]);
    }

    /// Puts what the first panel leaves of the covariance of two panels in a square of the factor.
    #[inline(always)]
    fn load(
        &mut self,
        matrix: Covariances,
        [a, b]: [usize; 2],
        [i, j]: [usize; 2],
        [given, left]: &mut [Square; 2],
    ) {
        gather_any(self.isa, matrix.rows, [a, b], given);
        let mut sills = *matrix.totals_of(b);
        sills.iter_mut().for_each(|total| *total *= -matrix.sill);
        let sides = [(&self.first[a], matrix.totals_of(a)), (&self.first[b], &sills)];
        match I::Double::COLUMNS {
            8 => subtract_product::<I, 8>(self.isa, given, sides, left),
            _ => subtract_product::<I, 4>(self.isa, given, sides, left),
        }
        if a == b {
            self.variances[a] = from_fn(|d| left[d][d]);
        }
        for (to, from) in self.l.at(i, j).as_flattened_mut().iter_mut().zip(left.as_flattened()) {
            *to = T::nearest(*from).flushed();
        }
    }

    /// Finishes column `j` of some rows, given the factor's columns from `from` on. If the first of them is row `j`,
    /// its diagonal square is factored.
    #[inline(always)]
    fn eliminate(&mut self, rows: &[usize], from: usize, j: usize) -> Result<(), Pivot> {
        let (panel, is_new) = (self.panel(j), rows[0] == j);
        if is_new {
            self.l.update::<I, true>(self.isa, &[j], j, from..j, None);
            let pivots =
                factor(self.l.at(j, j), PANEL).map_err(|row| Pivot { index: panel * PANEL + row })?;
            self.reciprocals[panel] = pivots.map(Into::into);
        }
        let reciprocals = narrowed(&self.reciprocals[panel]);
        self.l.update::<I, true>(self.isa, &rows[usize::from(is_new)..], j, from..j, Some(&reciprocals));
        Ok(())
    }

    /// Turns weights for the standardized residuals, which are in the targets' columns of these rows, into weights for
    /// the targets and all predictors but the first. Shows `see` each predictor's covariances with those sums.
    #[inline(always)]
    fn express(&mut self, rows: &[usize], mut see: impl FnMut(usize, &SquareOf<T>)) {
        let (isa, corner) = (self.isa, self.capacity..self.capacity + TARGET_PANELS);
        for j in corner.clone().rev().chain((1..self.panels).rev()) {
            let (panel, end) = (self.panel(j), if j < self.capacity { self.panels } else { corner.end });
            if j < self.capacity {
                rows.iter().for_each(|&row| *self.l.at(row, j) = [[T::ZERO; PANEL]; PANEL]);
                self.l.update::<I, false>(isa, rows, j, corner.clone(), None);
                see(panel, self.l.at(rows[0], j));
            }
            self.l.update::<I, false>(isa, rows, j, j + 1..end, Some(&narrowed(&self.reciprocals[panel])));
        }
    }

    /// Each covariance is off by about a roundoff of the two deviations. Some weights add up those errors, to this
    /// `spread`, and the inverse magnifies them.
    #[inline(always)]
    fn rounding_in_single(&self, spread: impl Fn(usize) -> f64) -> f64 {
        let (mut spread_of_all, mut magnified) = (0.0, 0.0);
        for panel in (0..TARGET_PANELS + self.panels).filter(|&panel| panel != TARGET_PANELS) {
            spread_of_all += spread(panel);
            let precisions = self.reciprocals[panel].map(|it| it * it);
            magnified += dot(&self.variances[panel], &precisions);
        }
        spread_of_all * magnified * f32::ROUNDOFF.powi(2)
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

/// `left = given - a b' - x y'`, for the `sides` `(a, x)` and `(b, y)`, `N` columns at a time.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
fn subtract_product<I: Isa, const N: usize>(
    _: I,
    given: &Square,
    [(a, x), (b, y)]: [(&Square, &[f64; PANEL]); 2],
    left: &mut Square,
) {
    let lanes = I::Double::LANES;
    for r in (0..PANEL).step_by(2 * lanes) {
        for c in (0..PANEL).step_by(N) {
            // SAFETY: the first argument proves the features, and both two vectors and `N` divide a panel.
            unsafe {
                let (mut sums, rows) = ([[I::Double::zero(); 2]; N], [r, r + lanes]);
                for n in 0..N {
                    for m in 0..2 {
                        sums[n][m] = I::Double::load(x.as_ptr().add(rows[m])).mul(I::Double::splat(y[c + n]));
                    }
                }
                let a = a.as_ptr().cast::<f64>().cast_mut();
                let (a, b) = ([a.add(r), a.add(r + lanes)], b.as_ptr().cast::<f64>().add(c));
                accumulate::<_, 2, N, true>(&mut sums, (a, 0), b, PANEL);
                for n in 0..N {
                    for m in 0..2 {
                        let given = I::Double::load(given[c + n].as_ptr().add(rows[m]));
                        sums[n][m]
                            .mul_add(I::Double::splat(-1.0), given)
                            .store(left[c + n].as_mut_ptr().add(rows[m]));
                    }
                }
            }
        }
    }
}

/// The sum of the squares of each column, times its factor.
#[inline(always)]
fn weighted_squares<I: Isa>(_: I, square: &Square, factors: &[f64; PANEL]) -> f64 {
    // SAFETY: the first argument proves the features, and a vector divides a panel.
    unsafe {
        let mut sum = I::Double::zero();
        for (column, &factor) in square.iter().zip(factors) {
            let mut squares = I::Double::zero();
            for lane in (0..PANEL).step_by(I::Double::LANES) {
                let entries = I::Double::load(column.as_ptr().add(lane));
                squares = entries.mul_add(entries, squares);
            }
            sum = squares.mul_add(I::Double::splat(factor), sum);
        }
        sum.sum()
    }
}

struct Extend<'a> {
    matrix: Covariances<'a>,
    panels: usize,
}

impl Step for Extend<'_> {
    type Output = Result<(), Pivot>;

    #[inline(always)]
    fn run<I: Isa, T: Real>(self, mut f: Factor<I, T>) -> Self::Output {
        let (Self { matrix, panels }, Aligned(spare)) = (self, &mut Aligned([BLANK; 2]));
        let (targets, remainder, done) = (f.targets(0), f.targets(1), f.panels.max(1));
        if f.panels == 0 {
            f.load_first(matrix, TARGET_PANELS);
            let failed = |row| Pivot { index: TARGET_PANELS * PANEL + row };
            f.reciprocals[TARGET_PANELS] = factor(&mut f.first[TARGET_PANELS], PANEL).map_err(failed)?;
            for (t, &row) in remainder.iter().enumerate() {
                f.eliminate_first(matrix, t);
                for (s, &column) in targets[..=t].iter().enumerate() {
                    f.load(matrix, [t, s], [row, column], spare);
                }
            }
        }
        // Bands of new predictors, the short one first, and last the targets in the new columns.
        let ends = (done + 1..=panels).filter(|end| (panels - end) % BAND == 0);
        for end in ends.map(Some).chain([None]) {
            let start = end.map_or(done, |end| end.saturating_sub(BAND).max(done));
            let (band, columns) = match end {
                Some(end) => (&from_fn::<_, BAND, _>(|nth| start + nth)[..end - start], 1..end),
                None => (&targets[..], done..panels),
            };
            for &i in band.iter().filter(|_| end.is_some()) {
                f.eliminate_first(matrix, TARGET_PANELS + i);
            }
            for j in columns {
                let band = &band[j.saturating_sub(band[0])..];
                for &i in band {
                    // The next square of this row, or else the first of the next band.
                    let next =
                        if j < i { [f.panel(i), f.panel(j + 1)] } else { [f.panel(i) + BAND, TARGET_PANELS] };
                    prefetch_any(matrix.rows, next);
                    f.load(matrix, [f.panel(i), f.panel(j)], [i, j], spare);
                }
                f.eliminate(band, 1, j)?;
            }
        }
        // The corner is factored afresh each time, from the remainder.
        for (s, &j) in targets.iter().enumerate() {
            for (&i, &kept) in targets[s..].iter().zip(&remainder[s..]) {
                *f.l.at(i, j) = *f.l.at(kept, j);
            }
            f.l.update::<I, true>(f.isa, &targets[s..], j, done..panels, None);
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
    type Output = f64;

    #[inline(always)]
    fn run<I: Isa, T: Real>(self, mut f: Factor<I, T>) -> f64 {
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
        f.rounding_in_single(
            #[inline(always)]
            |panel| {
                let mut sum = 0.0;
                for weights in self.0.chunks(TARGET_PANELS + f.panels) {
                    sum += weighted_squares(f.isa, &weights[panel], &f.variances[panel]);
                }
                sum
            },
        )
    }
}

impl Step for &mut Sketch {
    type Output = ();

    /// Each residual goes, with a scrambled sign, into one of the first [`SKETCHES`] lanes and one of the others.
    #[inline(always)]
    fn run<I: Isa, T: Real>(self, mut f: Factor<I, T>) {
        let (Sketch { weights, gains, rounding, .. }, row) = (self, f.targets(2)[0]);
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
        f.widen(
            row,
            #[inline(always)]
            |panel, square| {
                for (to, lanes) in weights[panel * PANEL..].iter_mut().zip(square) {
                    to.0 = lanes.as_chunks().0[0];
                }
            },
        );
        *rounding = f.rounding_in_single(
            #[inline(always)]
            |panel| {
                let mut sums = [0.0; SKETCHES];
                for (Aligned(lanes), variance) in weights[panel * PANEL..].iter().zip(&f.variances[panel]) {
                    sums.iter_mut().zip(lanes).for_each(|(sum, weight)| *sum += variance * weight * weight);
                }
                sums.iter().sum()
            },
        );
    }
}
