//! Multiplies by the blocks of the pairs that have a [table](super::table), from moments to polynomials.
//!
//! A variable of the table is `a u + b v`, for the places `u` and `v` of two sites in their frames. By the binomial theorem,
//! the block's coefficient of `(a u)^i / i!` times `(b v)^j / j!` is the table's derivative of order `i + j`. So the block times
//! the moments against the powers of `v` is a convolution.

use rustc_hash::FxHashMap;
use tile::{MOST_TERMS, Terms};

use super::basis::{Basis, flushed};
use super::errors::Charges;
use super::expansion::View;
use super::moments::{Known, Polynomials, Wanted};
use super::plan::Pair;
use super::staircase::Staircase;
use super::table::{Grid, TableErrors, Tabulator};
use super::{Kernel, Operator, Vectors};
use crate::tree::Id;

/// One task's pass over its pairs with tables.
pub(super) struct Translation<'a> {
    pub operator: &'a Operator,
    pub kernel: &'a Kernel,
    pub part: usize,
    pub vectors: &'a dyn Vectors,
    /// By part.
    pub sources: &'a FxHashMap<usize, Known<'a>>,
}

impl Translation<'_> {
    /// Adds to the polynomials of the part's clusters, and to their charges.
    pub fn multiply(
        &self,
        pairs: &[Pair],
        polynomials: &mut Polynomials,
        charges: &mut FxHashMap<Id, Charges>,
    ) {
        let (operator, mut tabulator, sizes) = (self.operator, Tabulator::default(), self.sizes(pairs));
        for (nth, pair) in pairs.iter().enumerate() {
            let next = pairs.get(nth + 1).and_then(|next| {
                let [_, (id, degrees)] = next.seen_from(self.part);
                let (held, numbers) = operator
                    .takes([next.seen_from(self.part)[0].0, id])
                    .then(|| Some(self.moments(id, degrees?)))??;
                Some(&numbers[..held.len() * operator.width])
            });
            let (ids, grid) =
                (pair.sides.map(|side| side.0), pair.grid.as_ref().expect("these pairs have tables"));
            let errors = self.block((pair, grid), next.unwrap_or_default(), polynomials, &mut tabulator);
            for [own, other] in [ids, [ids[1], ids[0]]].into_iter().filter(|ids| ids[0].part() == self.part) {
                let sizes = [own, other].map(|id| sizes.get(&id).map_or(&[][..], Vec::as_slice));
                let sites = [own, other].map(|id| operator.tree[id].sites.len() as f64);
                self.charge(
                    (pair, other.part() != self.part),
                    &errors,
                    (sites, sizes),
                    charges.entry(own).or_insert_with(|| operator.no_charges()),
                );
            }
        }
    }

    fn moments(&self, id: Id, degrees: Staircase) -> View<'_> {
        self.sources[&id.part()].moments(id, degrees)
    }

    /// For each cluster and vector, the largest size of a moment that these pairs read. Nothing unless the operator has weights.
    fn sizes(&self, pairs: &[Pair]) -> FxHashMap<Id, Vec<f64>> {
        let sides = pairs.iter().flat_map(|pair| pair.sides).filter(|_| self.operator.has_weights);
        let (read, width) = (Wanted::new(&self.operator.tree, sides), self.operator.width);
        let largest = |(&id, &degrees): (&Id, &Staircase)| {
            let ((held, numbers), mut sizes) = (self.moments(id, degrees), vec![0.0_f64; width]);
            let starts = held.starts();
            for ([j, k], length) in degrees.lines().filter(|line| line.1 > 0) {
                let line = &numbers[starts[k * held.orders()[1] + j] as usize * width..][..length * width];
                for (vector, size) in sizes.iter_mut().enumerate() {
                    let larger = |most: f64, it: &f64| if it.abs() > most { it.abs() } else { most };
                    *size = line[vector..].iter().step_by(width).fold(*size, larger);
                }
            }
            (id, sizes)
        };
        read.moments.iter().map(largest).collect()
    }

    fn block(
        &self,
        (pair, grid): (&Pair, &Grid),
        next: &[f64],
        polynomials: &mut Polynomials,
        tabulator: &mut Tabulator,
    ) -> TableErrors {
        let (operator, ids) = (self.operator, pair.sides.map(|side| side.0));
        let differences = operator.tree[ids[0]].frame.differences(&operator.tree[ids[1]].frame);
        let make = |it: &mut Tabulator| it.make(self.kernel, (&differences, grid), pair.error, self.vectors);
        if operator.is_shared(ids, self.part, self.vectors) {
            let left = operator.tables.take_or_leave(ids, self.part, || {
                make(tabulator);
                tabulator.copy()
            });
            left.inspect(|table| tabulator.adopt(table));
        } else {
            make(tabulator);
        }
        let scale = |share: f64, nth: usize| match operator.space().bases[nth] {
            Basis::Powers => powers(share, grid.terms[nth]),
            Basis::Chebyshev => [1.0; MOST_TERMS],
        };
        let scales = differences.shares.map(|shares| [0, 1, 2].map(|nth| scale(shares[nth], nth)));
        let counts = [0, 1].map(|side| differences.of_side(side, grid.terms));
        for [own, other] in [[0, 1], [1, 0]] {
            if ids[own].part() == self.part && operator.takes([ids[own], ids[other]]) {
                let read = pair.sides[other].1.expect("a table reads moments");
                let (y, (held, x)) = (polynomials.at(ids[own]), self.moments(ids[other], read));
                let starts = [y.degrees, held].map(Staircase::starts);
                let [of_y, of_x] = [(own, y.degrees, &starts[0]), (other, held, &starts[1])].map(
                    |(side, degrees, starts)| {
                        let (axes, strides) = (differences.axes(side), [0, 1, degrees.orders()[1]]);
                        Terms {
                            counts: axes.map(|axis| counts[side][axis]),
                            starts,
                            strides: [strides[axes[1]], strides[axes[2]]],
                            scales: &scales[side],
                        }
                    },
                );
                tabulator.convolution.add((&mut y.numbers, of_y), (x, of_x), operator.width, next);
            }
        }
        tabulator.errors
    }

    /// The plan has charged the pair's tolerance. This adds any excess over that, and the rounding of the coefficients, for
    /// the first of two clusters with these numbers of sites and [sizes](Self::sizes).
    fn charge(
        &self,
        (pair, is_across): (&Pair, bool),
        errors: &TableErrors,
        (sites, sizes): ([f64; 2], [&[f64]; 2]),
        charges: &mut Charges,
    ) {
        let excess = if errors.anywhere <= pair.error { 0.0 } else { errors.anywhere - pair.error };
        // In the lower half, the side that is not written never hears of the excess. The other pays for both, as
        // `2 e |x| |y| <= (e^2 / t) |x|^2 + t |y|^2`.
        let is_alone = self.operator.is_lower_half && is_across;
        let for_both = if is_alone { 2.0 + excess / pair.error } else { 1.0 };
        charges.norms += for_both * excess * (sites[0] * sites[1]).sqrt();
        charges.squares += excess * (errors.anywhere + pair.error) * sites[1];
        charges.magnified = charges.magnified.max(errors.coefficients);
        // A moment is about the root of the sites in size, and at most that times the vector's length.
        let error = errors.coefficients * (sites[1] / sites[0]).sqrt();
        charges.gain += error * sites[0];
        for ((vector, own), other) in charges.vectors.iter_mut().zip(sizes[0]).zip(sizes[1]) {
            vector.coefficients += error * own * own;
            if is_alone {
                vector.coefficients += error * sites[0] / sites[1] * other * other;
            }
            vector.moved += errors.coefficients * other;
        }
    }
}

/// The first terms of the series of `exp(share)`.
fn powers(share: f64, count: usize) -> [f64; MOST_TERMS] {
    let mut powers = [1.0; MOST_TERMS];
    for nth in 1..count {
        powers[nth] = flushed(powers[nth - 1] * (share / nth as f64));
    }
    powers
}
