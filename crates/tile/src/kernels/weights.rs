//! A block's columns of the inverse factor: their products with vectors, and their norms.
//!
//! The *weights* are those columns transposed, as [`TARGET_PANELS`] one after another. Vectors lie along the lanes of their
//! panels, and the `places` say which of their quads each quad of the weights belongs to.

use super::family::{Family, Job};
use super::prefetch::into_l2;
use super::quads::{QUAD, QUADS_IN_PANEL};
use super::rows::accumulate;
use super::simd::{AddTo, Isa, Solving, Vector};
use crate::buffer::LINE;
use crate::{PANEL, Square, TARGET_PANELS};

type Lanes = [f64; PANEL];

/// A block's weights.
#[derive(Clone, Copy)]
pub struct Weights<'a>([&'a [[Lanes; QUAD]]; TARGET_PANELS]);

/// The sizes of the weights on some variables.
pub struct Norms {
    /// For each regression, the sum of their squares.
    pub columns: [Lanes; TARGET_PANELS],
    /// The sum of the squares of the inner products of each two variables' weights.
    pub gram: f64,
}

impl<'a> Weights<'a> {
    /// From their squares.
    pub fn new(squares: &'a [Square]) -> Self {
        let panels = squares.len() / TARGET_PANELS;
        Self(std::array::from_fn(|t| squares[t * panels..][..panels].as_flattened().as_chunks().0))
    }

    /// Adds `U g` to a panel of vectors, where `g` is on the targets.
    pub fn scatter(self, g: &[Square; TARGET_PANELS], places: &[usize], sums: &mut [Square]) {
        let sums = sums.as_flattened_mut().as_chunks_mut().0;
        assert!(places.len() == self.0[0].len() && places.iter().all(|&place| place < sums.len()));
        Family::current().run(Scatter { weights: self, g, places, sums });
    }

    /// Adds `U' x` to `sums`, for a panel of vectors `x`.
    pub fn gather(self, x: &[Square], places: &[usize], sums: &mut [Square; TARGET_PANELS]) {
        let x = x.as_flattened().as_chunks().0;
        assert!(places.len() == self.0[0].len() && places.iter().all(|&place| place < x.len()));
        Family::current().run(Gather { weights: self, x, places, sums });
    }

    /// On the variables of some of their quads.
    pub fn norms(self, quads: &[usize]) -> Norms {
        Family::current().run(Measure { weights: self, quads })
    }
}

#[inline(always)]
fn fetch(quad: &[Lanes; QUAD]) {
    (0..size_of_val(quad) / LINE).for_each(|line| into_l2(quad.as_ptr().wrapping_byte_add(line * LINE)));
}

struct Scatter<'a> {
    weights: Weights<'a>,
    g: &'a [Square; TARGET_PANELS],
    places: &'a [usize],
    sums: &'a mut [[Lanes; QUAD]],
}

impl Job for Scatter<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        match I::Double::COLUMNS {
            8 => self.by_variables::<I, 8>(isa),
            _ => self.by_variables::<I, 4>(isa),
        }
    }
}

impl Scatter<'_> {
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    fn by_variables<I: Isa, const N: usize>(self, _: I) {
        let (Self { weights: Weights(weights), g, places, sums }, lanes) = (self, I::Double::LANES);
        for first in (0..places.len()).step_by(N / QUAD) {
            places.iter().skip(first + QUADS_IN_PANEL).take(N / QUAD).for_each(|&place| fetch(&sums[place]));
            for lane in (0..PANEL).step_by(2 * lanes) {
                // SAFETY: the argument proves the features. Two vectors divide a panel, and so do `N` variables.
                unsafe {
                    let (mut products, g) =
                        ([[I::Double::zero(); 2]; N], g.as_ptr().cast::<f64>().cast_mut().add(lane));
                    for t in 0..TARGET_PANELS {
                        let b = weights[t][first..].as_ptr().cast();
                        accumulate::<_, 2, N, false>(&mut products, ([g, g.add(lanes)], t * PANEL), b, PANEL);
                    }
                    for n in 0..N {
                        let sums = sums[places[first + n / QUAD]][n % QUAD].as_mut_ptr().add(lane);
                        products[n][0].add_to(sums, 1.0);
                        products[n][1].add_to(sums.add(lanes), 1.0);
                    }
                }
            }
        }
    }
}

struct Gather<'a> {
    weights: Weights<'a>,
    x: &'a [[Lanes; QUAD]],
    places: &'a [usize],
    sums: &'a mut [Square; TARGET_PANELS],
}

impl Job for Gather<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        match I::Double::COLUMNS {
            8 => self.by_targets::<I, 8>(isa),
            _ => self.by_targets::<I, 4>(isa),
        }
    }
}

impl Gather<'_> {
    /// The quads that are multiplied at once. Their vectors stay in the first cache for all the targets.
    const RUN: usize = 24;

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    fn by_targets<I: Isa, const N: usize>(self, _: I) {
        let (Self { weights: Weights(weights), x, places, sums }, lanes) = (self, I::Double::LANES);
        for start in (0..places.len()).step_by(Self::RUN) {
            let (run, next) = places[start..].split_at(Self::RUN.min(places.len() - start));
            let mut next = next.iter().take(Self::RUN);
            for (t, first) in
                (0..TARGET_PANELS * PANEL).step_by(N).map(|target| (target / PANEL, target % PANEL))
            {
                next.by_ref().take(N / 2).for_each(|&place| fetch(&x[place]));
                for lane in (0..PANEL).step_by(2 * lanes) {
                    // SAFETY: the argument proves the features. Two vectors divide a panel, and so do `N` targets.
                    unsafe {
                        let mut products = [[I::Double::zero(); 2]; N];
                        for (&place, quad) in run.iter().zip(&weights[t][start..]) {
                            let (a, b) = (
                                x[place].as_ptr().cast::<f64>().cast_mut().add(lane),
                                quad.as_ptr().cast::<f64>(),
                            );
                            accumulate::<_, 2, N, true>(
                                &mut products,
                                ([a, a.add(lanes)], 0),
                                b.add(first),
                                QUAD,
                            );
                        }
                        for n in 0..N {
                            let sums = sums[t][first + n].as_mut_ptr().add(lane);
                            products[n][0].add_to(sums, 1.0);
                            products[n][1].add_to(sums.add(lanes), 1.0);
                        }
                    }
                }
            }
        }
    }
}

struct Measure<'a> {
    weights: Weights<'a>,
    quads: &'a [usize],
}

impl Job for Measure<'_> {
    type Output = Norms;

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    fn run<I: Isa>(self, _: I) -> Norms {
        let (Self { weights: Weights(weights), quads }, lanes) = (self, I::Double::LANES);
        let mut norms = Norms { columns: [[0.0; PANEL]; TARGET_PANELS], gram: 0.0 };
        // SAFETY: the argument proves the features, and a vector divides a panel.
        unsafe {
            for (weights, columns) in weights.iter().zip(&mut norms.columns) {
                for lane in (0..PANEL).step_by(lanes) {
                    let mut sum = I::Double::zero();
                    for &quad in quads {
                        for row in &weights[quad] {
                            let row = I::Double::load(row.as_ptr().add(lane));
                            sum = row.mul_add(row, sum);
                        }
                    }
                    sum.store(columns.as_mut_ptr().add(lane));
                }
            }
            for (nth, &a) in quads.iter().enumerate() {
                for &b in &quads[..=nth] {
                    for first in [0, 2] {
                        let mut products = [[I::Double::zero(); QUAD]; 2];
                        for weights in weights {
                            for lane in (0..PANEL).step_by(lanes) {
                                for r in 0..2 {
                                    let row = I::Double::load(weights[a][first + r].as_ptr().add(lane));
                                    for c in 0..QUAD {
                                        let other = I::Double::load(weights[b][c].as_ptr().add(lane));
                                        products[r][c] = row.mul_add(other, products[r][c]);
                                    }
                                }
                            }
                        }
                        let mut squares = [0.0; 2];
                        for r in 0..2 {
                            for c in 0..QUAD {
                                squares[r] += products[r][c].sum().powi(2);
                            }
                        }
                        norms.gram += (squares[0] + squares[1]) * if a == b { 1.0 } else { 2.0 };
                    }
                }
            }
        }
        norms
    }
}
