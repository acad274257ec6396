//! The trace of a quadratic form in a matrix of quads, in double.

use super::family::{Family, Job};
use super::fingerprint::{self, Fingerprint};
use super::named::{QuadId, gather, prefetch_any};
use super::quads::QUADS_IN_PANEL;
use super::real::folded;
use super::rows::accumulate;
use super::simd::{Isa, Solving, Vector};
use crate::{Aligned, BLANK, PANEL, Square, TARGET_PANELS};

/// The panels of columns that are multiplied at once. Their part of `U` stays in the first cache for all the rows below.
const RUN: usize = 4;

/// The trace of `U A U'`, and what vouches for it.
pub struct Trace {
    /// The trace.
    pub value: f64,
    /// The same but for rounding, added up in another order. It also takes on whatever the products miss of their
    /// checksum, which is at least what a wrong one has moved the trace by. So no one fault spoils both alike.
    pub again: f64,
    /// The most roundings that a term of the trace has gone through.
    pub roundings: usize,
    /// Of the squares of `A` that were read, which are those on and below the diagonal.
    pub fingerprint: Fingerprint,
}

/// For the [`TARGET_PANELS`] of `U` one after another, and an `A` given as in [`Covariances`](crate::Covariances).
pub fn trace_of_form(u: &[Square], rows: &[Vec<QuadId>]) -> Trace {
    Family::current().run(Form::<true>::new(u, rows))
}

/// The [value](Trace::value) alone.
pub fn unchecked_trace_of_form(u: &[Square], rows: &[Vec<QuadId>]) -> f64 {
    Family::current().run(Form::<false>::new(u, rows)).value
}

type Lanes = [f64; PANEL];

/// The lower half of `A`, with its diagonal squares halved, gives half of the trace.
struct Form<'a, const CHECKED: bool> {
    /// For each panel, by variables.
    u: [&'a [Lanes]; TARGET_PANELS],
    rows: &'a [Vec<QuadId<'a>>],
}

/// Sums over some entries of `P = U A`, by lane. Let `z` have the largest weight of each variable, and `w` their sum.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Sums {
    /// Of their products with those of `U`.
    value: Lanes,
    again: Lanes,
    /// `1' P z`, and its checksum `w' A z`, after Huang and Abraham.
    weighed: Lanes,
    checksum: Lanes,
}

impl Sums {
    #[inline(always)]
    fn add(&mut self, other: &Self, share: f64) {
        add_scaled(&mut self.value, &other.value, share);
        add_scaled(&mut self.again, &other.again, share);
        add_scaled(&mut self.weighed, &other.weighed, share);
        add_scaled(&mut self.checksum, &other.checksum, share);
    }
}

impl<const CHECKED: bool> Job for Form<'_, CHECKED> {
    type Output = Trace;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Trace {
        let panels = self.u[0].len() / PANEL;
        let (mut totals, mut largest) = (vec![0.0; panels * PANEL], vec![0.0; panels * PANEL]);
        for (v, (total, largest)) in totals.iter_mut().zip(&mut largest).enumerate().filter(|_| CHECKED) {
            let [a, b, c] = [&self.u[0][v], &self.u[1][v], &self.u[2][v]];
            let Aligned([sums, sizes]) = &mut Aligned([[0.0; PANEL]; 2]);
            for lane in 0..PANEL {
                sums[lane] = a[lane] + b[lane] + c[lane];
                sizes[lane] = larger(larger(a[lane].abs(), b[lane].abs()), c[lane].abs());
            }
            // Or the compiler would take one lane of many variables at a time.
            let (sums, sizes) = std::hint::black_box((sums, sizes));
            (*total, *largest) = (folded(*sums, |a, b| a + b), folded(*sizes, larger));
        }
        let (mut all, mut fingerprint) = (Sums::default(), Fingerprint::default());
        let Aligned(squares) = &mut Aligned([BLANK; RUN]);
        for first in (0..panels).step_by(RUN) {
            let mut of_run = Sums::default();
            for i in first..panels {
                let (largest, end) = (&largest.as_chunks().0[i], (i + 1).min(first + RUN));
                let (below, start) = if i + 1 < panels { (i + 1, first) } else { (first + RUN, first + RUN) };
                for (square, j) in squares.iter_mut().zip(first..end) {
                    gather::<I, false>(isa, &self.rows[i * QUADS_IN_PANEL..], j, square);
                }
                for j in start..(below + 1).min(start + RUN) {
                    prefetch_any(self.rows, [below, j]);
                }
                let is_diagonal = i < first + RUN;
                let parts = [(first..i.min(first + RUN), 1.0), (i..i + usize::from(is_diagonal), 0.5)];
                for (run, share) in parts.into_iter().filter(|(run, _)| !run.is_empty()) {
                    let (start, columns) =
                        (run.start * PANEL, squares[run.start - first..run.end - first].as_flattened());
                    let mut sums = Sums::default();
                    if CHECKED {
                        fingerprint += fingerprint::sum(columns.as_flattened());
                        add_checksum(isa, columns, &totals[start..], largest, &mut sums.checksum);
                    }
                    self.multiply(
                        isa,
                        Run::<CHECKED> { columns, row: i * PANEL, column: start, largest },
                        &mut sums,
                    );
                    of_run.add(&sums, share);
                }
            }
            all.add(&of_run, 1.0);
        }
        let [value, again, weighed, checksum] =
            [all.value, all.again, all.weighed, all.checksum].map(|lanes| 2.0 * folded(lanes, |a, b| a + b));
        // A term is rounded in its run, within its panel of rows, among those panels, among the runs, and among the lanes.
        let roundings =
            RUN.min(panels) * PANEL + (PANEL + 4 * TARGET_PANELS) + (panels + RUN) + panels.div_ceil(RUN) + 4;
        Trace { value, again: again + 2.0 * (weighed - checksum).abs(), roundings, fingerprint }
    }
}

/// Some `columns` of a panel of `A`, whose first entry is in this `row` and `column`.
#[derive(Clone, Copy)]
struct Run<'a, const CHECKED: bool> {
    columns: &'a [Lanes],
    row: usize,
    column: usize,
    /// `z`, on those rows.
    largest: &'a Lanes,
}

impl<'a, const CHECKED: bool> Form<'a, CHECKED> {
    fn new(u: &'a [Square], rows: &'a [Vec<QuadId<'a>>]) -> Self {
        let panels = rows.len() / QUADS_IN_PANEL;
        assert_eq!(u.len(), TARGET_PANELS * panels);
        Self { u: std::array::from_fn(|t| u[t * panels..][..panels].as_flattened()), rows }
    }

    /// Adds the sums over a run.
    #[inline(always)]
    fn multiply<I: Isa>(&self, _: I, run: Run<CHECKED>, all: &mut Sums) {
        assert!((run.row + PANEL).max(run.column + run.columns.len()) <= self.u[0].len());
        let (lanes, at) = (I::Double::LANES, |t: usize, lane| {
            self.u[t].as_ptr().cast::<f64>().cast_mut().wrapping_add(lane)
        });
        // SAFETY: the argument proves the features, two vectors divide a panel, and the panels of `u` are equally long.
        unsafe {
            if I::Double::COLUMNS == 8 {
                for (lane, first) in [(0, 0), (0, 8), (lanes, 0), (lanes, 8)] {
                    run.multiply::<I::Double, 3, 8>(
                        [at(0, lane), at(1, lane), at(2, lane)],
                        (first, lane),
                        all,
                    );
                }
                return;
            }
            // With sixteen registers, three vectors by four rows would leave the compiler none to spare.
            for t in 0..TARGET_PANELS {
                for lane in (0..PANEL).step_by(2 * lanes) {
                    let u = [at(t, lane), at(t, lane + lanes)];
                    run.multiply::<I::Double, 2, 6>(u, (0, lane), all);
                    for first in [6, 11] {
                        run.multiply::<I::Double, 2, 5>(u, (first, lane), all);
                    }
                }
            }
        }
    }
}

impl<const CHECKED: bool> Run<'_, CHECKED> {
    /// Adds the sums over `N` rows from the `first` on, and over `M` vectors of `U`, into a vector of `all` from this `lane` on.
    ///
    /// # Safety
    /// The CPU has the features of `V`, and the vectors `u` have all the run's rows and columns for variables.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    unsafe fn multiply<V: Solving<Word = f64>, const M: usize, const N: usize>(
        self,
        u: [*mut f64; M],
        (first, lane): (usize, usize),
        all: &mut Sums,
    ) {
        let Self { columns, row, column, largest } = self;
        // SAFETY: as the caller vouches.
        unsafe {
            let (mut products, a) = ([[V::zero(); M]; N], columns.as_ptr().cast::<f64>().add(first));
            accumulate::<V, M, N, true>(&mut products, (u, column), a, columns.len());
            // The second sum's pointers are hidden from the compiler, or it would share their loads.
            for (sums, u, is_reversed) in
                [(&mut all.value, u, false), (&mut all.again, std::hint::black_box(u), true)]
            {
                let mut dots = [V::zero(); M];
                for step in 0..N {
                    let n = if is_reversed { N - 1 - step } else { step };
                    for m in 0..M {
                        dots[m] =
                            products[n][m].mul_add(V::load(u[m].add((row + first + n) * PANEL)), dots[m]);
                    }
                }
                add_all(&dots, sums.as_mut_ptr().add(lane));
                if !CHECKED {
                    return;
                }
            }
            let mut weighed = [V::zero(); M];
            for n in 0..N {
                for m in 0..M {
                    weighed[m] = products[n][m].mul_add(V::splat(largest[first + n]), weighed[m]);
                }
            }
            add_all(&weighed, all.weighed.as_mut_ptr().add(lane));
        }
    }
}

/// Adds some columns' part of the checksum.
#[inline(always)]
fn add_checksum<I: Isa>(_: I, columns: &[Lanes], totals: &[f64], largest: &Lanes, checksum: &mut Lanes) {
    for lane in (0..PANEL).step_by(I::Double::LANES) {
        // SAFETY: the first argument proves the features, and a vector divides a panel.
        unsafe {
            let mut sums = [I::Double::zero(); 4];
            for (columns, totals) in columns.as_chunks::<4>().0.iter().zip(totals.as_chunks::<4>().0) {
                for k in 0..4 {
                    sums[k] = I::Double::load(columns[k].as_ptr().add(lane))
                        .mul_add(I::Double::splat(totals[k]), sums[k]);
                }
            }
            for sum in &mut sums {
                *sum = sum.mul(I::Double::load(largest.as_ptr().add(lane)));
            }
            add_all(&sums, checksum.as_mut_ptr().add(lane));
        }
    }
}

/// # Safety
/// The CPU has the features of `V`, and there is a vector's room at `sums`.
#[inline(always)]
unsafe fn add_all<V: Solving<Word = f64>>(terms: &[V], sums: *mut f64) {
    // SAFETY: as the caller vouches.
    unsafe {
        let mut sum = V::load(sums);
        for term in terms {
            sum = term.mul_add(V::splat(1.0), sum);
        }
        sum.store(sums);
    }
}

#[inline(always)]
fn add_scaled(sums: &mut Lanes, lanes: &Lanes, factor: f64) {
    for lane in 0..PANEL {
        sums[lane] += lanes[lane] * factor;
    }
}

#[inline(always)]
fn larger(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}
