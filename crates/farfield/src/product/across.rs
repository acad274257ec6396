//! Multiplies by the blocks of some pairs, from weights at their points to values there.

use std::cell::OnceCell;

use covariance::{Covariance, Sample};
use itertools::iproduct;
use rustc_hash::FxHashMap;
use tile::{Doubles, PANEL};

use super::block::{FEW, Multiplier, Vectors};
use super::errors::{Charges, OfVector};
use super::longitudes::Longitudes;
use super::plan::{Pair, Side, magnification, points};
use super::sampling::{BlockSample, SampledSide};
use super::staircase::Staircase;
use super::{Operator, Watched, add, totals};
use crate::tree::Id;
use crate::{Orders, Points, Tree};

/// The vectors at the points of one side.
pub(super) enum Weights<'a> {
    AtSites(&'a [f64]),
    AtNodes(Doubles),
}

/// That in which blocks of entries are multiplied, and blocks with turns.
type Memory = (Multiplier, Longitudes);

/// The points of one side, from the first pair that needs them to the last.
struct Grid<'a> {
    cluster: Id,
    points: usize,
    /// Nothing if it is taken at its sites.
    orders: Option<Orders>,
    /// Made when a block first needs their places.
    nodes: OnceCell<Points>,
    /// Nothing until a block reads them.
    weights: Option<Weights<'a>>,
    /// Nothing until a block adds to them. It never does on a side whose products are another task's.
    values: Option<Doubles>,
    /// The 1-norm of each vector's weights.
    norms: Vec<f64>,
    /// For each vector, the most by which the rounding of its pairs so far moves one of its values.
    moved: Vec<f64>,
    /// For each vector, what its pairs so far add to [`Errors::weights`](super::Errors::weights).
    in_forms: Vec<f64>,
    /// Nothing unless entries are sampled.
    sampled: Option<SampledSide>,
    sample: Sample,
}

impl Grid<'_> {
    fn nodes(&self, tree: &Tree) -> Option<&Points> {
        self.orders.map(|orders| self.nodes.get_or_init(|| tree[self.cluster].frame.nodes(orders)))
    }

    fn weights(&self) -> &[f64] {
        match &self.weights {
            Some(Weights::AtSites(x)) => x,
            Some(Weights::AtNodes(x)) => x,
            None => &[],
        }
    }

    fn charges(&self, side: Side) -> Charges {
        let magnification = magnification(side);
        let of_vector =
            |(&weights, moved)| OfVector { weights, moved: magnification * moved, coefficients: 0.0 };
        let vectors = self.in_forms.iter().zip(&self.moved).map(of_vector).collect();
        Charges { vectors, sample: self.sample, ..Charges::default() }
    }
}

/// One task's pass over its pairs.
pub(super) struct Across<'a> {
    pub operator: &'a Operator,
    pub covariance: &'a Covariance,
    pub part: usize,
    pub vectors: &'a dyn super::Vectors,
}

impl<'a> Across<'a> {
    /// Each side in the part is handed to `close` after its last pair, with its values and its charges.
    pub fn multiply(
        &self,
        pairs: &[Pair],
        weights: impl Fn(Side) -> Weights<'a>,
        mut close: impl FnMut(Side, Doubles, &Charges),
    ) {
        let Operator { width, has_weights, is_lower_half, .. } = *self.operator;
        let (mut uses, mut grids) = (FxHashMap::<Side, usize>::default(), FxHashMap::default());
        pairs.iter().flat_map(|pair| pair.sides).for_each(|side| *uses.entry(side).or_default() += 1);
        let mut memory = (Multiplier::new(width), Longitudes::default());
        for pair @ &Pair { sides, rounding, .. } in pairs {
            // A block on the diagonal has two grids for one side.
            let is_diagonal = sides[0] == sides[1];
            let mut both = sides.map(|side| grids.remove(&side).unwrap_or_else(|| self.open(side)));
            let takes = [0, 1].map(|nth| self.operator.takes([sides[nth].0, sides[1 - nth].0]));
            let is_written = [0, 1].map(|nth| takes[nth] && sides[nth].0.part() == self.part);
            for (nth, grid) in both.iter_mut().enumerate() {
                if (has_weights || is_written[1 - nth]) && grid.weights.is_none() {
                    self.read(sides[nth], weights(sides[nth]), grid);
                }
                if is_written[nth] && grid.values.is_none() {
                    grid.values = Some(Doubles::zeros(grid.points * width));
                }
            }
            if has_weights
                && width <= FEW
                && self.operator.is_shared(sides.map(|side| side.0), self.part, self.vectors)
            {
                self.shared_block(&mut both, pair, &mut memory);
            } else {
                self.block(&mut both, is_written, pair, &mut memory);
            }
            // Of a derivative, the entries between sites are charged elsewhere (Lemma 34).
            let is_charged = !is_lower_half || sides.iter().any(|side| side.1.is_some());
            let error = rounding * if is_diagonal { 0.5 } else { 1.0 };
            for (own, vector) in iproduct!(0..2, 0..self.operator.weighed()).filter(|_| is_charged) {
                // `2 |a| |b| <= r |a|^2 + |b|^2 / r`, for any `r`. In the lower half, the side that is written pays for both.
                let (ratio, payer) = (
                    both[1 - own].points as f64 / both[own].points as f64,
                    if takes[own] { own } else { 1 - own },
                );
                both[payer].in_forms[vector] += error * ratio * both[own].norms[vector].powi(2);
                both[own].moved[vector] += error * both[1 - own].norms[vector];
            }
            for (side, mut grid) in sides.into_iter().zip(both) {
                let left = uses.get_mut(&side).expect("every side was counted");
                *left -= 1;
                if *left > 0 && !is_diagonal {
                    grids.insert(side, grid);
                } else if let Some(mut values) = grid.values.take() {
                    self.vectors.watch(Watched::Values, &mut values);
                    close(side, values, &grid.charges(side));
                }
            }
        }
    }

    fn open(&self, side @ (cluster, degrees): Side) -> Grid<'a> {
        let tree = &*self.operator.tree;
        let (nodes, weights, values, norms, sampled, sample) = Default::default();
        let moved = vec![0.0; self.operator.weighed()];
        Grid {
            cluster,
            points: points(tree, side),
            orders: degrees.map(Staircase::orders),
            nodes,
            weights,
            values,
            norms,
            in_forms: moved.clone(),
            moved,
            sampled,
            sample,
        }
    }

    fn read(&self, side: Side, mut weights: Weights<'a>, grid: &mut Grid<'a>) {
        if let Weights::AtNodes(weights) = &mut weights {
            self.vectors.watch(Watched::Weights, weights);
        }
        grid.weights = Some(weights);
        if !self.operator.has_weights {
            return;
        }
        grid.norms = totals(grid.weights(), self.operator.width, f64::abs);
        grid.sampled = self.operator.sampler.as_ref().map(|sampler| {
            let rows = grid.weights().chunks(self.operator.width);
            SampledSide::new(side, rows.map(|row| tile::dot(&sampler.sampling.combination, row)))
        });
    }

    /// With few vectors, nearly all the work is to generate the entries. So the first of two parts multiplies both ways.
    fn shared_block(&self, both: &mut [Grid; 2], pair: &Pair, memory: &mut Memory) {
        let ids = [both[0].cluster, both[1].cluster];
        let [own, other] = if ids[0].part() == self.part { [0, 1] } else { [1, 0] };
        let left = self.operator.passing(self.vectors).values.take_or_leave(ids, self.part, || {
            both[other].values = Some(Doubles::zeros(both[other].points * self.operator.width));
            self.block(both, [true; 2], pair, memory);
            let values = both[other].values.take().expect("the block leaves them");
            let bytes = size_of_val(&values[..]);
            ((values, std::mem::take(&mut both[other].sample)), bytes)
        });
        if let Some((values, sample)) = left {
            add(both[own].values.as_mut().expect("a part's own side is written"), &values);
            both[own].sample.add(&sample);
        }
    }

    fn block(&self, both: &mut [Grid; 2], is_written: [bool; 2], pair: &Pair, memory: &mut Memory) {
        let is_diagonal = pair.sides[0] == pair.sides[1];
        match pair.turns {
            _ if self.covariance.is_diagonal() && !is_diagonal => {}
            Some(turns) => self.by_turns(both, is_written, (turns.into(), pair.rounding), &mut memory.1),
            None => self.by_entries(both, is_written, (is_diagonal, pair.rounding), &mut memory.0),
        }
    }

    fn by_turns(
        &self,
        both: &mut [Grid; 2],
        is_written: [bool; 2],
        (turns, error): (usize, f64),
        block: &mut Longitudes,
    ) {
        let Operator { tree, sampler, width, .. } = self.operator;
        let sides = both.each_ref().map(|it| (&tree[it.cluster].frame, it.orders.expect("both have nodes")));
        block.generate((self.covariance, self.vectors), sides, turns);
        for side in (0..2).filter(|&side| is_written[side]) {
            let mut values = both[side].values.take().expect("a side that is written has them");
            block.multiply(side, &mut values, (both[1 - side].weights(), *width));
            both[side].values = Some(values);
        }
        if let (Some(sampler), [Some(own), Some(its)]) =
            (sampler, both.each_ref().map(|it| it.sampled.as_ref()))
        {
            let sample = BlockSample::new((sampler, tree), [own, its], is_written, error);
            let measured = sample.measure_by(tree, self.covariance, |nodes| block.entry(nodes));
            both.iter_mut().zip(&measured).for_each(|(grid, more)| grid.sample.add(more));
        }
    }

    fn by_entries(
        &self,
        both: &mut [Grid; 2],
        is_written: [bool; 2],
        (is_diagonal, error): (bool, f64),
        multiplier: &mut Multiplier,
    ) {
        let (Operator { tree, is_lower_half, sampler, .. }, covariance) = (self.operator, self.covariance);
        let [a, b] = [both[0].points, both[1].points];
        // Rows are padded to whole panels, and columns are not.
        let order =
            if a.next_multiple_of(PANEL) * b > a * b.next_multiple_of(PANEL) { [1, 0] } else { [0, 1] };
        let mut values = order.map(|nth| both[nth].values.take_if(|_| is_written[nth]));
        let [rows, columns] = order.map(|nth| &both[nth]);
        let mut sample = sampler.as_ref().and_then(|sampler| {
            let sides = [rows.sampled.as_ref()?, columns.sampled.as_ref()?];
            Some(BlockSample::new((sampler, tree), sides, order.map(|nth| is_written[nth]), error))
        });
        let mut multiply = |fill: &dyn Fn(usize, &mut [[f64; PANEL]])| {
            let watched = |index, panel: &mut [[f64; PANEL]]| {
                fill(index, panel);
                if is_diagonal && *is_lower_half {
                    panel.as_flattened_mut().iter_mut().for_each(|entry| *entry /= 2.0);
                }
                self.vectors.watch(Watched::Entries, panel.as_flattened_mut());
                sample.iter_mut().for_each(|sample| sample.read(index, panel));
            };
            let [of_rows, of_columns] = values.each_mut().map(Option::as_deref_mut);
            let vectors = [(rows, of_rows), (columns, of_columns)].map(|(grid, y)| Vectors {
                points: grid.points,
                x: grid.weights(),
                y,
            });
            multiplier.multiply(watched, vectors, is_diagonal);
        };
        let sites = |grid: &Grid| tree.sites_of(grid.cluster);
        let at_sites = |grid: &Grid| Points::of_sites(sites(grid).0, sites(grid).1);
        match (rows.nodes(tree), columns.nodes(tree)) {
            (None, None) if is_diagonal => {
                multiply(&covariance.panels(sites(rows).0, sites(rows).1, sites(rows).1))
            }
            (None, None) => multiply(&covariance.panels_between(sites(rows), sites(columns))),
            (None, Some(nodes)) => multiply(&at_sites(rows).panels(nodes, covariance)),
            (Some(nodes), None) => multiply(&nodes.panels(&at_sites(columns), covariance)),
            (Some(nodes), Some(others)) => multiply(&nodes.panels(others, covariance)),
        }
        let measured = sample.map(|sample| sample.measure(tree, covariance));
        order.into_iter().zip(measured.iter().flatten()).for_each(|(nth, more)| both[nth].sample.add(more));
        for (nth, values) in order.into_iter().zip(values).filter(|(nth, _)| is_written[*nth]) {
            both[nth].values = values;
        }
    }
}
