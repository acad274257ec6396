//! The trace of a quadratic form in a matrix of quads, in double.

use super::family::{Family, Job};
use super::fingerprint::{self, Fingerprint};
use super::quads::{QUAD, QUADS_IN_PANEL, QuadId, Quads};
use super::real::folded;
use super::simd::{AddTo, Isa, Solving, Vector};
use super::unroll;
use crate::{Aligned, BLANK, PANEL, Square, TARGET_PANELS};

/// The quads of a row that are multiplied at once. Their columns of `U` stay in the first cache for the next three rows.
const RUN: usize = 16;

/// The trace of `U A U'`, and what vouches for it.
pub struct Trace {
    /// The trace.
    pub value: f64,
    /// The same but for rounding, added up in another order. It also takes on whatever the products miss of their
    /// checksums, times the most that this could move the trace. So no one fault spoils both alike.
    pub again: f64,
    /// The most roundings that a term of the trace has gone through.
    pub roundings: usize,
    /// Of the squares of `A` that were read, which are those on and below the diagonal.
    pub fingerprint: Fingerprint,
}

/// For the [`TARGET_PANELS`] of `U` one after another, and an `A` given as for [`Bordered`](crate::Bordered).
pub fn trace_of_form(u: &[Square], quads: &Quads, rows: &[Vec<QuadId>]) -> Trace {
    Family::current().run(Checked(Form::new(u, quads, rows)))
}

/// The [value](Trace::value) alone, but for rounding.
pub fn unchecked_trace_of_form(u: &[Square], quads: &Quads, rows: &[Vec<QuadId>]) -> f64 {
    Family::current().run(Form::new(u, quads, rows))
}

type Lanes = [f64; PANEL];

/// The lower half of `A`, with its diagonal squares halved, gives half of the trace.
#[derive(Clone, Copy)]
struct Form<'a> {
    /// For each panel, by variables.
    u: [&'a [Lanes]; TARGET_PANELS],
    quads: &'a Quads,
    rows: &'a [Vec<QuadId>],
}

impl<'a> Form<'a> {
    fn new(u: &'a [Square], quads: &'a Quads, rows: &'a [Vec<QuadId>]) -> Self {
        let panels = rows.len() / QUADS_IN_PANEL;
        assert_eq!(u.len(), TARGET_PANELS * panels);
        Self { u: std::array::from_fn(|t| u[t * panels..][..panels].as_flattened()), quads, rows }
    }

    /// `U` times panel `i` of that half. Then shows `see` each run of quads that it has read, with the place of their
    /// row in the panel, their first column, and their share.
    #[inline(always)]
    fn product<I: Isa>(
        self,
        isa: I,
        i: usize,
        mut see: impl FnMut(&[QuadId], usize, usize, f64),
    ) -> Aligned<[Square; TARGET_PANELS]> {
        let (mut products, diagonal) = (Aligned([BLANK; TARGET_PANELS]), i * QUADS_IN_PANEL);
        let mut first = 0;
        while first <= diagonal {
            let (end, share) = match first < diagonal {
                true => (diagonal.min(first + RUN), 1.0),
                false => (diagonal + QUADS_IN_PANEL, 0.5),
            };
            for r in 0..QUADS_IN_PANEL {
                let run = &self.rows[diagonal + r][first..end];
                let next = self.rows.get(diagonal + QUADS_IN_PANEL + r).map_or(run, |next| &next[first..]);
                match I::Double::COLUMNS {
                    8 => self.add_run::<I, 2>(isa, [run, next], (r, first, share), &mut products.0),
                    _ => self.add_run::<I, 1>(isa, [run, next], (r, first, share), &mut products.0),
                }
                see(run, r, first, share);
            }
            first = end;
        }
        for next in self.rows.iter().skip(diagonal + QUADS_IN_PANEL).take(QUADS_IN_PANEL) {
            next[first..][..QUADS_IN_PANEL].iter().for_each(|&id| self.quads.prefetch(id));
        }
        products
    }

    /// Multiplies straight from the stored quads, with `N` vectors of each panel of `U` at a time. The same run of the
    /// `next` panel is fetched meanwhile.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    fn add_run<I: Isa, const N: usize>(
        self,
        _: I,
        [run, next]: [&[QuadId]; 2],
        (r, first, share): (usize, usize, f64),
        products: &mut [Square; TARGET_PANELS],
    ) {
        let (lanes, mut u) = (I::Double::LANES, [std::ptr::null::<f64>(); TARGET_PANELS]);
        for t in 0..TARGET_PANELS {
            u[t] = self.u[t][first * QUAD..][..run.len() * QUAD].as_ptr().cast();
        }
        for lane in (0..PANEL).step_by(N * lanes) {
            // SAFETY: the argument proves the features, and `N` vectors divide a panel. Each panel of `u` has four
            // columns for each quad of the run, and no entry of a quad is past the sixteenth.
            unsafe {
                let mut sums = [[[I::Double::zero(); N]; TARGET_PANELS]; QUAD];
                for (nth, (&id, &next)) in run.iter().zip(next).enumerate() {
                    if lane == 0 {
                        self.quads.prefetch(next);
                    }
                    let quad = self.quads.stored(id).as_flattened().as_ptr();
                    let (down, across) = id.strides();
                    unroll!(c in [0 1 2 3] {
                        let mut columns = [[I::Double::zero(); N]; TARGET_PANELS];
                        for t in 0..TARGET_PANELS {
                            for n in 0..N {
                                columns[t][n] = I::Double::load(u[t].add((nth * QUAD + c) * PANEL + lane + n * lanes));
                            }
                        }
                        for v in 0..QUAD {
                            let entry = I::Double::splat(*quad.add(v * down + c * across));
                            for t in 0..TARGET_PANELS {
                                for n in 0..N {
                                    sums[v][t][n] = columns[t][n].mul_add(entry, sums[v][t][n]);
                                }
                            }
                        }
                    });
                }
                for v in 0..QUAD {
                    for t in 0..TARGET_PANELS {
                        for n in 0..N {
                            sums[v][t][n]
                                .add_to(products[t][r * QUAD + v].as_mut_ptr().add(lane + n * lanes), share);
                        }
                    }
                }
            }
        }
    }
}

impl Job for Form<'_> {
    type Output = f64;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> f64 {
        let mut by_lane = [0.0; PANEL];
        for i in 0..self.rows.len() / QUADS_IN_PANEL {
            let Aligned(products) = &self.product(isa, i, |_, _, _, _| {});
            for (product, u) in products.iter().zip(self.u) {
                add_products_by_lane(isa, &mut by_lane, product, &u[i * PANEL..]);
            }
        }
        2.0 * by_lane.iter().sum::<f64>()
    }
}

struct Checked<'a>(Form<'a>);

impl Job for Checked<'_> {
    type Output = Trace;

    /// The checksums are those of Huang and Abraham: the rows of `U A` must add up to the sum of those of `U`, times `A`.
    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Trace {
        let Self(form @ Form { u, quads, rows }) = self;
        let (panels, mut fingerprints) = (rows.len() / QUADS_IN_PANEL, [Fingerprint::default(); PANEL]);
        let (mut by_lane, mut again) = ([0.0; PANEL], 0.0);
        let mut totals = vec![0.0; panels * PANEL];
        for (v, total) in totals.iter_mut().enumerate() {
            let mut lanes = [0.0; PANEL];
            for u in u {
                add_scaled(&mut lanes, &u[v], 1.0);
            }
            *total = folded(std::hint::black_box(lanes), |a, b| a + b);
        }
        for i in 0..panels {
            let mut checksums = [[0.0; QUAD]; QUADS_IN_PANEL];
            let Aligned(products) = &form.product(
                isa,
                i,
                #[inline(always)]
                |run, r, first, share| {
                    let mut sums = [[0.0; QUAD]; QUAD];
                    for (&id, totals) in run.iter().zip(&totals.as_chunks::<QUAD>().0[first..]) {
                        let stored = quads.stored(id);
                        fingerprint::add_by_lane(&mut fingerprints, stored);
                        let quad = isa.transposed_if(id.is_transposed(), stored);
                        for c in 0..QUAD {
                            sums[c] = isa.add_multiple(sums[c], quad[c], totals[c]);
                        }
                    }
                    for sum in sums {
                        checksums[r] = isa.add_multiple(checksums[r], sum, share);
                    }
                },
            );
            let Aligned([sums, dots, sizes]) = &mut Aligned([BLANK; 3]);
            let mut of_panel = [0.0; PANEL];
            for (product, u) in products.iter().zip(u) {
                for (v, (product, u)) in product.iter().zip(&u[i * PANEL..]).enumerate() {
                    for lane in 0..PANEL {
                        of_panel[lane] += product[lane] * u[lane];
                    }
                    // Or the compiler would share the loads and the products between the two sums.
                    let (product, u) = std::hint::black_box((product, u));
                    for lane in 0..PANEL {
                        sums[v][lane] += product[lane];
                        dots[v][lane] += product[lane] * u[lane];
                        sizes[v][lane] = larger(sizes[v][lane], u[lane].abs());
                    }
                }
            }
            add_scaled(&mut by_lane, &of_panel, 1.0);
            for (v, checksum) in checksums.as_flattened().iter().enumerate() {
                let missed = (checksum - folded(sums[v], |a, b| a + b)).abs();
                again += folded(dots[v], |a, b| a + b) + 2.0 * missed * folded(sizes[v], larger);
            }
        }
        // A term is rounded in its run, among the runs, among the panels of rows, and within one of those and among the lanes.
        let in_run = (RUN * QUAD).min(PANEL * panels);
        let runs = (panels * QUADS_IN_PANEL).div_ceil(RUN) + 1;
        let roundings = in_run + runs + panels + PANEL * (TARGET_PANELS + 2);
        let fingerprint = fingerprints.iter().sum();
        Trace { value: 2.0 * by_lane.iter().sum::<f64>(), again: 2.0 * again, roundings, fingerprint }
    }
}

/// Adds up the products of each column of a square with one of `columns`.
#[inline(always)]
fn add_products_by_lane<I: Isa>(_: I, sums: &mut Lanes, square: &Square, columns: &[Lanes]) {
    for lane in (0..PANEL).step_by(I::Double::LANES) {
        // SAFETY: the first argument proves the features, and a vector divides a panel.
        unsafe {
            let mut sum = I::Double::load(sums.as_ptr().add(lane));
            for (a, b) in square.iter().zip(columns) {
                sum =
                    I::Double::load(a.as_ptr().add(lane)).mul_add(I::Double::load(b.as_ptr().add(lane)), sum);
            }
            sum.store(sums.as_mut_ptr().add(lane));
        }
    }
}

#[inline(always)]
fn add_scaled(sums: &mut [f64; PANEL], lanes: &[f64; PANEL], factor: f64) {
    for lane in 0..PANEL {
        sums[lane] += lanes[lane] * factor;
    }
}

#[inline(always)]
fn larger(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}
