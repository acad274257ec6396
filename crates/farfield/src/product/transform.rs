//! Takes the values of a function of three variables to its Chebyshev coefficients, and those to powers.
//!
//! Every CPU gives the same bits, since both parts of a pair must cut its table alike.

use std::sync::{LazyLock, OnceLock};

use geometry::precise_sin_cos;
use tile::{Aligned, OVERRUN, Strided, Turn, Twofold, add_matrix_product};

use super::basis::CHEBYSHEV;
use crate::{MAX_ORDER, Orders, rank};

/// The nodes of one order, and the matrix that takes values there to coefficients, in double-double.
pub(super) struct Rule {
    pub nodes: Vec<Twofold>,
    matrix: [Turn; 2],
}

impl Rule {
    /// Row `j` has the coefficients of the Lagrange polynomial of node `j`, in double.
    pub fn coefficients(&self) -> &[[f64; MAX_ORDER]; MAX_ORDER] {
        &self.matrix[0].0
    }

    /// The polynomial that has these values at the nodes, at one place, in double-double.
    pub fn interpolate(&self, values: &[f64], place: Twofold) -> Twofold {
        let (last, [hi, lo]) = (self.nodes.len() - 1, &self.matrix);
        tile::vectorized(
            #[inline(always)]
            || {
                // The barycentric formula, with the gaps so far as the common denominator.
                let (mut above, mut below, mut gaps) = (Twofold::ZERO, Twofold::ZERO, Twofold::from(1.0));
                for (nth, (&node, &value)) in self.nodes.iter().zip(values).enumerate() {
                    let (term, gap) =
                        (gaps * Twofold { hi: hi.0[nth][last], lo: lo.0[nth][last] }, place - node);
                    (above, below, gaps) = (above * gap + term * value, below * gap + term, gaps * gap);
                }
                above / below
            },
        )
    }
}

pub(super) fn rule(order: usize) -> &'static Rule {
    static RULES: [OnceLock<Box<Rule>>; MAX_ORDER] = [const { OnceLock::new() }; MAX_ORDER];
    RULES[order - 1].get_or_init(|| {
        let angles =
            Vec::from_iter((0..4 * order).map(|step| Twofold::from(90.0 * step as f64) / order as f64));
        let cosines = Vec::from_iter(precise_sin_cos(&angles).into_iter().map(|[_, cosine]| cosine));
        let entry = |node: usize, k: usize| match node < order && k < order {
            true => cosines[(2 * node + 1) * k % (4 * order)] * if k == 0 { 1.0 } else { 2.0 } / order as f64,
            false => Twofold::ZERO,
        };
        Box::new(Rule {
            nodes: (0..order).map(|node| cosines[2 * node + 1]).collect(),
            matrix: [matrix(|node, k| entry(node, k).hi), matrix(|node, k| entry(node, k).lo)],
        })
    })
}

/// The monomials of the Chebyshev polynomials.
pub(super) struct Powers {
    /// Row `j` has the derivatives of `T_j` at zero.
    derivatives: Turn,
    /// For each polynomial, the sum of the sizes of its coefficients.
    pub sizes: [f64; MAX_ORDER],
}

pub(super) static POWERS: LazyLock<Powers> = LazyLock::new(|| {
    let rows = &*CHEBYSHEV;
    let derivative =
        |j: usize, k: usize| (1..=k).fold(Twofold::from(rows[j][k]), |it, more| it * more as f64).hi;
    Powers { derivatives: matrix(derivative), sizes: rows.map(|row| row.iter().map(|it| it.abs()).sum()) }
});

fn matrix(entry: impl Fn(usize, usize) -> f64) -> Turn {
    use std::array::from_fn;
    Aligned(from_fn(|row| from_fn(|column| entry(row, column))))
}

/// A number for each index below some orders, with the first variable running fastest.
#[derive(Default)]
pub(super) struct Cube {
    pub hi: Vec<f64>,
    /// The low parts, while it is in double-double.
    pub lo: Vec<f64>,
    spare: [Vec<f64>; 2],
}

impl Cube {
    /// The numbers are then arbitrary.
    pub fn reuse(&mut self, orders: Orders) {
        for numbers in [&mut self.hi, &mut self.lo].into_iter().chain(&mut self.spare) {
            numbers.resize(numbers.len().max(rank(orders) + OVERRUN), 0.0);
        }
    }

    /// From values to coefficients, in double.
    pub fn transform(&mut self, orders: Orders) {
        self.multiply(orders, |order| &rule(order).matrix[0], tile::turn_mirrored);
    }

    /// From coefficients to the polynomial's derivatives at zero.
    pub fn differentiate(&mut self, orders: Orders) {
        self.multiply(orders, |_| &POWERS.derivatives, tile::turn);
    }

    /// The same along the first variable alone.
    pub fn differentiate_lines(&mut self, orders @ [order, ..]: Orders) {
        let (count, [to, matrix]) = (rank(orders), &mut self.spare);
        matrix.resize(matrix.len().max(order * order), 0.0);
        for (row, whole) in matrix.chunks_mut(order).zip(&POWERS.derivatives.0[..order]) {
            row.copy_from_slice(&whole[..order]);
        }
        to[..count].fill(0.0);
        add_matrix_product(
            &mut to[..count],
            Strided::by_rows(&self.hi, order),
            &matrix[..order * order],
            order,
        );
        std::mem::swap(&mut self.hi, to);
    }

    fn multiply(
        &mut self,
        orders: Orders,
        matrix: impl Fn(usize) -> &'static Turn,
        turn: fn(&[f64], &mut [f64], &Turn, [usize; 2]),
    ) {
        for order in orders.into_iter().rev().filter(|&order| order > 1) {
            turn(&self.hi, &mut self.spare[0], matrix(order), [order, rank(orders) / order]);
            std::mem::swap(&mut self.hi, &mut self.spare[0]);
        }
    }

    /// From values in double-double, none above `largest` in size, to coefficients. Each is within `2^-84` of `largest` of
    /// the exact one, before it is rounded to double.
    pub fn transform_precisely(&mut self, orders: Orders, largest: f64) {
        for order in orders.into_iter().rev().filter(|&order| order > 1) {
            let (from, [hi, lo]) = ([&self.hi[..], &self.lo[..]], &mut self.spare);
            tile::turn_precisely(
                from,
                [hi, lo],
                &rule(order).matrix,
                [order, rank(orders) / order],
                16.0 * largest,
            );
            std::mem::swap(&mut self.hi, &mut self.spare[0]);
            std::mem::swap(&mut self.lo, &mut self.spare[1]);
        }
        super::add(&mut self.hi[..rank(orders)], &self.lo);
    }
}

/// What [`Cube::transform`] can add to the sum of the sizes of the coefficients, in roundoffs of that sum.
///
/// Along one variable the transform is orthogonal but for a factor of at most `sqrt(2 / p)`. So after `m` terms its partial sums
/// have a 1-norm of at most `sqrt(2m)`. Each is rounded once, and so is each sum of two mirrored values and each entry of the matrix. The
/// later variables magnify those errors by at most their Lebesgue constants.
pub(super) fn roundings(orders: Orders) -> f64 {
    orders.into_iter().rev().filter(|&order| order > 1).fold(1.0, |earlier, order| {
        let p = order as f64;
        earlier * crate::lebesgue([order, 1, 1]) + (2.0 * p).sqrt() * (2.0 * p / 3.0 + 1.0) + 2.9 * p
    })
}
