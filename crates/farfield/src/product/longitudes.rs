//! A block between two frames' nodes on the sphere, for few vectors (Lemma 14(f)).
//!
//! Between two circles of latitude, the covariance depends only on the difference of the longitudes. So it is generated at some dozens
//! of *turns*, which are Chebyshev nodes of that difference, where the block has hundreds of pairs of longitudes. The block's entries are
//! interpolated from those, but are never formed: the weights are first taken to the turns.

use std::array::from_fn;

use covariance::Covariance;
use tile::{Doubles, Strided, Twofold, add_matrix_product};

use super::split::{LANES, Lanes};
use super::transform::rule;
use super::{Vectors, Watched};
use crate::{Frame, MAX_ORDER, Orders};

/// The last such block, and the memory that it is multiplied in.
#[derive(Default)]
pub(super) struct Longitudes {
    /// For each side, its longitudes and its latitudes.
    orders: [[usize; 2]; 2],
    turns: usize,
    /// For each side, what the difference gains from its middle to its edge.
    shares: [Twofold; 2],
    /// By the second side's latitude, by the first's, and by turn.
    values: Doubles,
    /// The same, with the first side's latitude running slowest.
    transposed: Doubles,
    /// By the longitude that is read, by turn, and by the longitude that is written.
    lagrange: Doubles,
    /// By the latitude that is read, and then as those.
    weights: Doubles,
    products: Doubles,
}

impl Longitudes {
    /// Generates the values of the block between two frames with nodes of these orders.
    pub fn generate(
        &mut self,
        (covariance, vectors): (&Covariance, &dyn Vectors),
        [(a, own), (b, its)]: [(&Frame, Orders); 2],
        turns: usize,
    ) {
        let (differences, count) = (a.differences(b), turns * own[1] * its[1]);
        let whole = differences.frames[0].half_of_longitudes();
        self.shares =
            [a.half_of_longitudes(), -b.half_of_longitudes()].map(|half| Twofold::from(half) / whole);
        (self.orders, self.turns) = ([[own[0], own[1]], [its[0], its[1]]], turns);
        let values = self.values.reuse(count + MAX_ORDER);
        differences.covariances(
            covariance,
            [turns, own[1], its[1]].map(|order| &rule(order).nodes[..]),
            values,
        );
        vectors.watch(Watched::Entries, &mut values[..count]);
    }

    /// Adds to `y`, at the nodes of one `side`, the block's product with `x` at the other's. Both have rows of `width`.
    pub fn multiply(&mut self, side: usize, y: &mut [f64], (x, width): (&[f64], usize)) {
        self.interpolate(side);
        let Self { orders, turns, values, transposed, lagrange, weights, products, .. } = self;
        let ([[longitudes, latitudes], [its_longitudes, its_latitudes]], turns) =
            ([orders[side], orders[1 - side]], *turns);
        if side == 0 {
            let lines = transposed.reuse(values.len()).chunks_exact_mut(turns);
            for (line, (own, its)) in lines.zip(itertools::iproduct!(0..latitudes, 0..its_latitudes)) {
                line.copy_from_slice(&values[(its * latitudes + own) * turns..][..turns]);
            }
        }
        let values = Strided::by_rows(if side == 0 { transposed } else { values }, its_latitudes * turns);
        let (row, mut by_vector) = (turns * longitudes, [0.0; MAX_ORDER * MAX_ORDER]);
        for vector in 0..width {
            by_vector.iter_mut().zip(x[vector..].iter().step_by(width)).for_each(|(to, from)| *to = *from);
            let (weights, products) =
                (weights.reuse(its_latitudes * row), products.reuse(latitudes * longitudes));
            weights.fill(0.0);
            products.fill(0.0);
            let x = Strided::by_rows(&by_vector, its_latitudes).transposed();
            add_matrix_product(weights, x, &lagrange[..its_longitudes * row], row);
            add_matrix_product(products, values, weights, longitudes);
            for (latitude, products) in products.chunks_exact(longitudes).enumerate() {
                let y = y[latitude * width + vector..].iter_mut().step_by(latitudes * width);
                y.zip(products).for_each(|(y, more)| *y += more);
            }
        }
    }

    /// Makes the Lagrange polynomials of the turns, at the difference of each two longitudes. Each is the product of the gaps to all
    /// other turns, times the barycentric weight of its own, and then they are scaled to add up to 1.
    fn interpolate(&mut self, side: usize) {
        let (Self { orders, turns, shares, .. }, mut places) = (&*self, [0.0; MAX_ORDER]);
        let ([longitudes, its_longitudes], turns) = ([orders[side][0], orders[1 - side][0]], rule(*turns));
        let (row, its_share) = (turns.nodes.len() * longitudes, shares[1 - side].hi);
        places
            .iter_mut()
            .zip(&rule(longitudes).nodes)
            .for_each(|(place, node)| *place = shares[side].hi * node.hi);
        let lagrange = self.lagrange.reuse(its_longitudes * row + LANES);
        let (mut terms, leading) = ([[0.0; LANES]; MAX_ORDER], turns.nodes.len() - 1);
        let terms = &mut terms[..turns.nodes.len()];
        tile::vectorized(
            #[inline(always)]
            || {
                for (nth, its) in rule(its_longitudes).nodes.iter().enumerate() {
                    // A line's last chunk reaches into the next line, which is written later.
                    for (chunk, places) in
                        places.as_chunks::<LANES>().0[..longitudes.div_ceil(LANES)].iter().enumerate().rev()
                    {
                        let differences: Lanes = from_fn(|lane| places[lane] + its_share * its.hi);
                        let (mut before, mut after, mut sums) = ([1.0; LANES], [1.0; LANES], [0.0; LANES]);
                        for ((terms, turn), weights) in
                            terms.iter_mut().zip(&turns.nodes).zip(turns.coefficients())
                        {
                            *terms = from_fn(|lane| before[lane] * weights[leading]);
                            before = from_fn(|lane| before[lane] * (differences[lane] - turn.hi));
                            std::hint::black_box(());
                        }
                        for (terms, turn) in terms.iter_mut().zip(&turns.nodes).rev() {
                            *terms = from_fn(|lane| terms[lane] * after[lane]);
                            sums = from_fn(|lane| sums[lane] + terms[lane]);
                            after = from_fn(|lane| after[lane] * (differences[lane] - turn.hi));
                            std::hint::black_box(());
                        }
                        let scales: Lanes = from_fn(|lane| sums[lane].recip());
                        for (turn, terms) in terms.iter().enumerate() {
                            let to =
                                lagrange[nth * row + turn * longitudes + chunk * LANES..].first_chunk_mut();
                            *to.expect("it has a margin") =
                                from_fn::<_, LANES, _>(|lane| terms[lane] * scales[lane]);
                            std::hint::black_box(());
                        }
                    }
                }
            },
        );
    }

    /// The entry between a node of the first side and one of the second, as exact arithmetic would interpolate it.
    pub fn entry(&self, nodes: [usize; 2]) -> Twofold {
        let [(own, own_latitude), (its, its_latitude)] = [0, 1].map(|side| {
            let [longitudes, latitudes] = self.orders[side];
            (self.shares[side] * rule(longitudes).nodes[nodes[side] / latitudes], nodes[side] % latitudes)
        });
        let values = &self.values[(its_latitude * self.orders[0][1] + own_latitude) * self.turns..];
        rule(self.turns).interpolate(values, own + its)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use covariance::Model;
    use geometry::Sites;
    use itertools::{Itertools, iproduct};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tile::TwofoldColumn;

    use super::super::table::tests::{NoVectors, SITES, draw};
    use super::*;
    use crate::tree::Id;
    use crate::{Operator, Outline, Tree, lebesgue, rank};

    #[test]
    fn the_entries_are_within_their_charge_and_are_those_that_are_multiplied() {
        try_blocks(120, 60, |rng| draw(rng, true, false));
    }

    /// The first box touches a pole. Both may span up to a whole turn, and cross the date line.
    #[test]
    fn so_are_those_of_wide_boxes_near_a_pole() {
        try_blocks(600, 60, |rng| {
            let (size, pole) = (10f64.powf(rng.random_range(-4.0..1.2)), [-1.0, 1.0][rng.random_range(0..2)]);
            let boxes = [0.0, rng.random_range(2.0..9.0)].map(|from: f64| {
                let half = 180.0 * 10f64.powf(rng.random_range(-1.5..0.0));
                (rng.random_range(90.0..270.0), half, from, rng.random_range(0.01..1.0))
            });
            let site = |((middle, half, from, height), _): ((f64, f64, f64, f64), usize)| {
                let lon = middle + half * rng.random_range(-1.0..1.0);
                let down = from + height * rng.random_range(-0.1..1.0_f64).max(0.0);
                [(lon + 180.0).rem_euclid(360.0) - 180.0, pole * (90.0 - size * down)]
            };
            Sites::from_lon_lat(iproduct!(boxes, 0..SITES).map(site))
        });
    }

    /// Lemma 14(f), against values in double-double at the nodes. At least the `fewest` of the cases must have turns.
    fn try_blocks(cases: usize, fewest: usize, draw: impl Fn(&mut ChaCha8Rng) -> Sites) {
        let (mut rng, mut block, mut tried) = (ChaCha8Rng::seed_from_u64(1), Longitudes::default(), 0);
        for case in 0..cases {
            let sites = Arc::new(draw(&mut rng));
            let tree = Arc::new(Tree::new(sites.clone(), Outline::new(&sites, 2 * SITES, SITES)));
            let mut power = |from: f64, to: f64| 10f64.powf(rng.random_range(from..to));
            let plain = Covariance::new(&Model::matern(
                1.0,
                tree.diameter() * power(-0.5, 1.5),
                power(-0.7, 0.6),
                0.1,
            ));
            let covariance = Arc::new(if case % 2 == 0 { plain.centred().unwrap() } else { plain });
            let operator =
                Operator::new(tree.clone(), covariance.clone(), power(-14.0, -4.0), 2).unwrap().with_turns();
            let pair = operator.planner().whole([0, 1].map(Id::of_part));
            let Some(turns) = pair.turns.map(usize::from) else { continue };
            let (frames, orders) =
                ([0, 1].map(|part| tree.frame(part)), pair.sides.map(|side| side.1.unwrap().orders()));
            block.generate(
                (&covariance, &NoVectors),
                [0, 1].map(|side| (&frames[side], orders[side])),
                turns,
            );

            // True errors are so far below the charge that they would not show a missing term.
            let ([a, b], differences) = (&frames, frames[0].differences(&frames[1]));
            let of_value = operator.entry_error([a, b], [false; 2], operator.variogram([a, b]));
            let along = operator.bound.by_first_order(differences.frames.each_ref()).nth(turns - 1).unwrap();
            assert!(pair.rounding >= along + lebesgue([turns, 1, 1]) * of_value, "case {case}");

            let (counts, nodes) =
                (orders.map(rank), [0, 1].map(|side| frames[side].precise_nodes(orders[side])));
            for at in
                iproduct!((0..counts[0]).step_by(7), (0..counts[1]).rev().step_by(11)).map(<[usize; 2]>::from)
            {
                let ([own, its], mut exact) =
                    ([0, 1].map(|side| nodes[side].get(at[side])), [TwofoldColumn::default()]);
                exact[0].set(0, (0..3).map(|axis| (own[axis] - its[axis]) * (own[axis] - its[axis])).sum());
                covariance.precise().unwrap().fully_at_squared_distances(&mut exact);
                let error = (block.entry(at) + covariance.subtracted() - exact[0].get(0)).hi.abs();
                assert!(error <= pair.rounding, "case {case}: {error:e} is charged {:e}", pair.rounding);
            }
            for side in 0..2 {
                let x = (0..2 * counts[1 - side]).map(|_| rng.random_range(-1.0..1.0)).collect_vec();
                let (mut y, row) = (vec![1.0; 2 * counts[side]], rng.random_range(0..counts[side]));
                block.multiply(side, &mut y, (&x, 2));
                let term = |nth: usize| block.entry([[row, nth], [nth, row]][side]) * x[2 * nth + 1];
                let exact = (0..counts[1 - side]).map(term).sum::<Twofold>() + 1.0;
                assert!((exact - y[2 * row + 1]).hi.abs() < 1e-13, "case {case}");
            }
            tried += 1;
        }
        assert!(tried >= fewest, "{tried}");
    }

    /// The plan fills in the rounding of other blocks later.
    #[test]
    fn a_plan_keeps_the_charge_for_turns() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        let site = |nth: usize| [f64::from(nth as u32) / 50.0, 40.0 + rng.random::<f64>()];
        let sites = Arc::new(Sites::from_lon_lat((0..4_096).map(site)));
        let tree = Arc::new(Tree::new(sites.clone(), Outline::new(&sites, 4_096, 512)));
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 2e3, 0.5, 0.1)));
        let (operator, mut tried) =
            (Operator::new(tree.clone(), covariance, 1e-9, 1).unwrap().with_turns(), 0);
        for pair in (0..tree.parts()).flat_map(|part| operator.pairs(part)) {
            let Some(turns) = pair.turns.map(usize::from) else { continue };
            let planned = operator.planner().whole(pair.sides.map(|side| side.0));
            assert!(pair.rounding >= (1.0 + lebesgue([turns, 1, 1])) * operator.accuracy.absolute);
            assert_eq!(pair.rounding, planned.rounding);
            tried += 1;
        }
        assert!(tried > 0);
    }
}
