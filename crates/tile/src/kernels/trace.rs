//! The trace of a quadratic form in a matrix of quads, in double.

use super::family::{Family, Job};
use super::fingerprint::{self, Fingerprint};
use super::prefetch::Ahead;
use super::quads::{QUADS_IN_PANEL, QuadId, Quads};
use super::real::folded;
use super::simd::Isa;
use super::squares::multiply;
use crate::buffer::Scratch;
use crate::{Aligned, BLANK, PANEL, Square};

/// The trace of `U A U'`, and what vouches for it.
pub struct Trace {
    /// The trace.
    pub value: f64,
    /// The same but for rounding, added up in another order. It also takes on whatever the products miss of their
    /// checksums, times the most that this could move the trace. So no one fault spoils both alike.
    pub again: f64,
    /// A bound on what the rounding of its sums did to the trace, if `A` is a covariance matrix.
    pub rounding: f64,
    /// Of the squares of `A` that were read, which are those on and below the diagonal.
    pub fingerprint: Fingerprint,
}

/// For the panels of `U` one after another, and an `A` given as for [`Bordered`](crate::Bordered).
pub fn trace_of_form(u: &[Square], quads: &Quads, rows: &[Vec<QuadId>]) -> Trace {
    Family::current().run(Form { u, quads, rows })
}

struct Form<'a> {
    u: &'a [Square],
    quads: &'a Quads,
    rows: &'a [Vec<QuadId>],
}

impl Job for Form<'_> {
    type Output = Trace;

    /// The lower half of `A`, with its diagonal squares halved, gives half of the trace. The checksums are those of
    /// Huang and Abraham: the rows of `U A` must add up to the sum of those of `U`, times `A`.
    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Trace {
        let Self { u, quads, rows } = self;
        let (panels, mut fingerprint) = (rows.len() / QUADS_IN_PANEL, Fingerprint::default());
        let (mut scratch, mut by_lane, mut again) = (Scratch::zeros::<Square>(panels), [0.0; PANEL], 0.0);
        let mut reaches = vec![[0.0; PANEL]; u.len() / panels];
        let mut totals = vec![[0.0; PANEL]; panels];
        for u in u.chunks(panels) {
            for (total, lanes) in totals.as_flattened_mut().iter_mut().zip(u.as_flattened()) {
                *total += folded(*lanes, |a, b| a + b);
            }
        }
        for i in 0..panels {
            let (lower, mut checksums) = (&mut scratch.entries_mut::<Square>()[..=i], [[0.0; PANEL]; 4]);
            for (j, square) in lower.iter_mut().enumerate() {
                quads.gather_any(isa, rows, [i, j], square);
                quads.prefetch_any(rows, [i + 1, j]);
                fingerprint += fingerprint::sum(square.as_flattened());
                let share = if j == i { 0.5 } else { 1.0 };
                for (columns, totals) in square.as_chunks::<4>().0.iter().zip(totals[j].as_chunks::<4>().0) {
                    for k in 0..4 {
                        add_scaled(&mut checksums[k], &columns[k], share * totals[k]);
                    }
                }
            }
            let deviations: [f64; PANEL] = std::array::from_fn(|v| lower[i][v][v].abs().sqrt());
            lower[i].as_flattened_mut().iter_mut().for_each(|entry| *entry /= 2.0);
            let Aligned([sums, dots, sizes]) = &mut Aligned([BLANK; 3]);
            let mut of_panel = [0.0; PANEL];
            for (u, reach) in u.chunks(panels).zip(&mut reaches) {
                let Aligned(product) = &mut Aligned(BLANK);
                multiply::<I, true>(isa, (product, 1.0), &u[..=i], (lower, 1), &mut Ahead::default());
                for (v, (product, u)) in product.iter().zip(&u[i]).enumerate() {
                    for lane in 0..PANEL {
                        of_panel[lane] += product[lane] * u[lane];
                        reach[lane] += deviations[v] * u[lane].abs();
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
            for v in 0..PANEL {
                let checksum = (checksums[0][v] + checksums[1][v]) + (checksums[2][v] + checksums[3][v]);
                let missed = (checksum - folded(sums[v], |a, b| a + b)).abs();
                again += folded(dots[v], |a, b| a + b) + 2.0 * missed * folded(sizes[v], larger);
            }
        }
        // No entry exceeds the product of two deviations, and no term goes through more roundings than this.
        let roundings = ((PANEL + 1) * panels + PANEL * (reaches.len() + 2)) as f64;
        let rounding =
            roundings * f64::EPSILON / 2.0 * crate::dot(reaches.as_flattened(), reaches.as_flattened());
        Trace { value: 2.0 * by_lane.iter().sum::<f64>(), again: 2.0 * again, rounding, fingerprint }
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
