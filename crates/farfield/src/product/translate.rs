//! Multiplies by the blocks of the pairs that have a [table](super::table), from moments to polynomials.
//!
//! A variable of the table is `a u + b v`, for the places `u` and `v` of two sites in their frames. By the binomial theorem,
//! the block's coefficient of `(a u)^i / i!` times `(b v)^j / j!` is the table's derivative of order `i + j`. So the block times
//! the moments against the powers of `v` is a convolution. A coupled operator multiplies by a [matrix](super::coupling) instead.

use std::cell::OnceCell;

use rustc_hash::FxHashMap;
use tile::sparse_quads::{Four, Multiplied, Products};
use tile::{Convolution, Doubles, MOST_TERMS, Terms};

use super::basis::{Basis, flushed};
use super::coupling::Coupling;
use super::errors::Charges;
use super::moments::{Known, Polynomials, largest};
use super::plan::Pair;
use super::staircase::Staircase;
use super::table::{TableErrors, Tabulator};
use super::tails::Units;
use super::{Kernel, Operator, Vectors};
use crate::tree::Id;

/// The share of a coupling's tolerance that goes on dropping its table's smallest coefficients. Each is charged its own size, where its
/// entries in the coupling would be charged several times that.
const TRIMMED: f64 = 0.4;

/// One task's pass over its pairs with tables.
pub(super) struct Translation<'a> {
    pub operator: &'a Operator,
    pub kernel: &'a Kernel,
    pub part: usize,
    pub vectors: &'a dyn Vectors,
    /// By part.
    pub sources: &'a FxHashMap<usize, Known<'a>>,
}

/// The moments of a cluster that some pairs read.
struct Read<'a> {
    degrees: Staircase,
    starts: Vec<u32>,
    numbers: &'a [f64],
    /// For each vector, the largest size of one that is read. Empty unless the operator has weights.
    sizes: Vec<f64>,
    /// All that the pairs read.
    needed: Staircase,
    /// Those [in single](Units), and where their lines start. They are made when first read.
    singles: OnceCell<(Doubles, Vec<u32>)>,
}

impl Read<'_> {
    fn singles(&self, units: &Units) -> (&[f32], &[u32]) {
        let (singles, starts) = self.singles.get_or_init(|| {
            let (width, starts, mut singles) =
                (units.sizes.len(), self.needed.starts(), units.zeros(self.needed.len()));
            tile::vectorized(
                #[inline(always)]
                || {
                    let rows: &mut [f32] = bytemuck::cast_slice_mut(&mut singles);
                    for (ends, &first) in starts.windows(2).zip(&self.starts) {
                        let line = ends[0] as usize * units.stride()..ends[1] as usize * units.stride();
                        units.narrow(&self.numbers[first as usize * width..], &mut rows[line]);
                    }
                },
            );
            (singles, starts)
        });
        (bytemuck::cast_slice(singles), starts)
    }
}

/// What is kept from one pair to the next.
#[derive(Default)]
struct Workspace {
    tabulator: Tabulator,
    convolution: Convolution,
    coupling: Coupling,
    /// The rows that a coupling meets, of the polynomial and of the moments.
    fours: [Vec<Four>; 2],
    /// That of each vector's product with it.
    factors: Vec<f64>,
    /// Those of each polynomial's lines.
    starts: FxHashMap<Id, Vec<u32>>,
}

impl Translation<'_> {
    /// Adds to the polynomials of the part's clusters, and to their charges.
    pub fn multiply(
        &self,
        pairs: &[Pair],
        polynomials: &mut Polynomials,
        charges: &mut FxHashMap<Id, Charges>,
    ) {
        let (operator, mut workspace, read) = (self.operator, Workspace::default(), self.read(pairs));
        for (nth, pair) in pairs.iter().enumerate() {
            let next = pairs.get(nth + 1).and_then(|next| read.get(&next.seen_from(self.part)[1].0));
            let (ids, errors) = (
                pair.sides.map(|side| side.0),
                match operator.is_coupled {
                    true => self.couple(pair, (&read, next), polynomials, &mut workspace),
                    false => self.block(
                        pair,
                        (&read, next.map_or(&[][..], |it| it.numbers)),
                        polynomials,
                        &mut workspace,
                    ),
                },
            );
            for [own, other] in [ids, [ids[1], ids[0]]].into_iter().filter(|ids| ids[0].part() == self.part) {
                let sizes = [own, other].map(|id| read.get(&id).map_or(&[][..], |it| &it.sizes));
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

    fn read(&self, pairs: &[Pair]) -> FxHashMap<Id, Read<'_>> {
        let (operator, mut needs) = (self.operator, FxHashMap::<Id, Option<Staircase>>::default());
        for (id, degrees) in operator.sides_read(self.part, pairs) {
            let all = needs.entry(id).or_default();
            *all = largest(*all, degrees);
        }
        let read = |(id, needed): (Id, Option<Staircase>)| {
            let (needed, width) = (needed.expect("a table reads moments"), operator.width);
            let (degrees, numbers) = self.sources[&id.part()].moments(id, needed);
            let (starts, mut sizes) = (degrees.starts(), vec![0; operator.weighed()]);
            for ([j, k], length) in needed.lines().take_while(|_| operator.has_weights) {
                let line = &numbers[starts[k * degrees.orders()[1] + j] as usize * width..][..length * width];
                for (vector, size) in sizes.iter_mut().enumerate() {
                    *size =
                        line.chunks_exact(width).map(|row| row[vector].abs().to_bits()).fold(*size, u64::max);
                }
            }
            let sizes = sizes.into_iter().map(f64::from_bits).collect();
            (
                id,
                Read {
                    degrees,
                    starts,
                    numbers: &numbers[..degrees.len() * width],
                    sizes,
                    needed,
                    singles: OnceCell::new(),
                },
            )
        };
        needs.into_iter().map(read).collect()
    }

    fn couple(
        &self,
        pair: &Pair,
        (read, next): (&FxHashMap<Id, Read>, Option<&Read>),
        polynomials: &mut Polynomials,
        Workspace { tabulator, coupling, starts, fours, factors, .. }: &mut Workspace,
    ) -> TableErrors {
        let (operator, ids) = (self.operator, pair.sides.map(|side| side.0));
        let grid = pair.grid.as_ref().expect("these pairs have tables");
        let units @ Units { sizes, .. } = &operator.narrowing.units;
        let degrees = pair.sides.map(|side| side.1.expect("a table reads moments"));
        let differences = operator.tree[ids[0]].frame.differences(&operator.tree[ids[1]].frame);
        // A sphere's table has so many coefficients that to trim them would take longer than it saves.
        let table = match differences.is_spherical() {
            true => tabulator.interpolate(self.kernel, (&differences, grid), self.vectors),
            false => tabulator.trimmed(self.kernel, (&differences, grid), TRIMMED * pair.error, self.vectors),
        };
        let wanted =
            [0, 1].map(|own| ids[own].part() == self.part && operator.takes([ids[own], ids[1 - own]]));
        let errors = coupling.make(
            (&table, &differences),
            (degrees, wanted),
            [pair.error, operator.narrowing.in_singles],
        );
        for [own, other] in [[0, 1], [1, 0]].into_iter().filter(|sides| wanted[sides[0]]) {
            let (y, x, [of_y, of_x]) = (polynomials.at(ids[own]), &read[&ids[other]], &mut *fours);
            coupling.list(own, of_y, starts.entry(ids[own]).or_insert_with(|| y.degrees.starts()));
            if !coupling.singles.is_empty() {
                let (rows, starts) = x.singles(units);
                coupling.list(other, of_x, starts);
                factors.clear();
                factors.extend(sizes.iter().map(|size| size * coupling.unit));
                let next =
                    next.map_or(&[][..], |it| it.singles.get().map_or(it.numbers, |singles| &singles.0));
                let x = Multiplied { rows, fours: of_x, next: bytemuck::cast_slice(next) };
                coupling.singles.add(own, Products { rows: &mut y.numbers, fours: of_y, factors }, x);
            }
            coupling.list(other, of_x, &x.starts);
            factors.clear();
            factors.resize(operator.width, coupling.unit);
            let x = Multiplied { rows: x.numbers, fours: of_x, next: &[] };
            coupling.doubles.add(own, Products { rows: &mut y.numbers, fours: of_y, factors }, x);
        }
        errors
    }

    fn block(
        &self,
        pair: &Pair,
        (read, next): (&FxHashMap<Id, Read>, &[f64]),
        polynomials: &mut Polynomials,
        Workspace { tabulator, convolution, starts, .. }: &mut Workspace,
    ) -> TableErrors {
        let (operator, ids) = (self.operator, pair.sides.map(|side| side.0));
        let grid = pair.grid.as_ref().expect("these pairs have tables");
        let differences = operator.tree[ids[0]].frame.differences(&operator.tree[ids[1]].frame);
        let make = |it: &mut Tabulator| it.make(self.kernel, (&differences, grid), pair.error, self.vectors);
        let left = if operator.is_shared(ids, self.part, self.vectors) {
            operator.tables.take_or_leave(ids, self.part, || {
                make(tabulator);
                (tabulator.table.clone(), tabulator.table.bytes())
            })
        } else {
            make(tabulator);
            None
        };
        let table = left.as_ref().unwrap_or(&tabulator.table);
        convolution.set((table.extents, grid.is_even), &table.lengths, &table.numbers);
        let scale = |share: f64, nth: usize| match operator.space().bases[nth] {
            Basis::Powers => powers(share, grid.terms[nth]),
            Basis::Chebyshev => [1.0; MOST_TERMS],
        };
        let scales = differences.shares.map(|shares| [0, 1, 2].map(|nth| scale(shares[nth], nth)));
        let counts = [0, 1].map(|side| differences.of_side(side, grid.terms));
        for [own, other] in [[0, 1], [1, 0]] {
            if ids[own].part() == self.part && operator.takes([ids[own], ids[other]]) {
                let (y, x) = (polynomials.at(ids[own]), &read[&ids[other]]);
                let starts = &*starts.entry(ids[own]).or_insert_with(|| y.degrees.starts());
                let [of_y, of_x] = [(own, y.degrees, starts), (other, x.degrees, &x.starts)].map(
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
                convolution.add((&mut y.numbers, of_y), (x.numbers, of_x), operator.width, next);
            }
        }
        table.errors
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
        charges.round(errors.coefficients, sites[1]);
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
