//! The check's sums over the coarse variables: their residuals, solved with the coarse factor.

use std::ops::Range;
use std::sync::Arc;

use check::{Moments, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, finish, inputs, sliced};
use graph::{Class, Held, Stage, Summary, Tile};
use ptg::{Form, Home, Slice};
use tile::{Cast, Dense, Original, PANEL, Precision};
use tiled::Sweep;
use tiled::probing::with_probes;
use tiled::sweep::Block;

use crate::context::Context;

/// A step for each span that overlaps the block, and one to finish.
pub(super) struct CoarseResiduals(pub Arc<Context>);

impl TaskClass<1> for CoarseResiduals {
    /// The first cell to copy to, and the slice of a span that has those cells. The last step has none.
    type Task = Option<(usize, Slice)>;
    type State = Option<Dense>;

    const CLASS: Class = Class::CoarseResidual;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.shape.tiling.tiles()).map(|t| [t])
    }

    fn home(&self, [t]: [usize; 1]) -> Home {
        self.0.shape.tiling.home(t, t)
    }

    fn rank(&self, [t]: [usize; 1]) -> u64 {
        Stage::CoarseResidual.rank(t, 0, 0)
    }

    fn steps(&self, [t]: [usize; 1]) -> usize {
        self.spans(t).len() + 1
    }

    fn inputs(&self, [t]: [usize; 1], step: usize) -> Inputs {
        inputs(self.spans(t).nth(step).map(|span| Class::Residual.at([span])))
    }

    fn plan(&self, [t]: [usize; 1], step: usize, _: &[&Summary]) -> Plan<Self::Task> {
        let Some(span) = self.spans(t).nth(step) else { return Plan::Run(None) };
        let shape = &self.0.shape;
        let (own, its) = (shape.coarse_cells(t), shape.cells(shape.levels, span));
        let cells = own.start.max(its.start)..own.end.min(its.end);
        let first = shape.place(shape.levels, span, cells.start) * PANEL;
        let slice = Slice::new(std::iter::once(first..first + cells.len() * PANEL));
        Plan::RunOn(
            Some((cells.start - own.start, slice.clone())),
            sliced(Class::Residual.at([span]), &slice),
        )
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.0.setup.vectors(), self.0.shape.tiling.tile)
    }

    fn run(&self, node: &Node, [t]: [usize; 1], open: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran {
        let Context { setup, shape, .. } = &*self.0;
        let own = shape.coarse_cells(t);
        let mut copies = open.take().unwrap_or_else(|| setup.zeros(own.len()));
        for step in steps {
            let Some((first, slice)) = step.task else {
                return finish(Summary::Something, node.keep(copies)?);
            };
            for panel in 0..setup.panels() {
                let columns = copies.squares_mut(panel)[*first..].as_flattened_mut();
                columns
                    .iter_mut()
                    .zip(step.operands[0].columns(slice, panel))
                    .for_each(|(to, from)| *to = *from);
            }
        }
        *open = Some(copies);
        Ok(None)
    }
}

impl CoarseResiduals {
    fn spans(&self, t: usize) -> Range<usize> {
        self.0.shape.spans_over(self.0.shape.levels, self.0.shape.coarse_cells(t))
    }
}

/// Solves `L Z =` the coarse residuals.
pub(super) struct Defect(pub Arc<Context>);

impl Sweep for Defect {
    const PART: Class = Class::DefectPart;
    const BLOCK: Class = Class::Defect;

    fn width(&self, _: usize) -> usize {
        self.0.setup.vectors()
    }

    fn rank(&self, t: usize, _: usize, place: usize) -> u64 {
        Stage::Defect.rank(0, t, place)
    }

    fn last_reader(&self, _: usize) -> u64 {
        Stage::End.start()
    }

    fn right_hand_input(&self, t: usize) -> Option<Tile> {
        Some(Class::CoarseResidual.at([t]))
    }

    fn right_hand_side(&self, _: usize, _: usize, residuals: Option<&Cast>, vectors: &mut Dense) {
        vectors.add(residuals.expect("it has an input"));
    }

    fn measured_with(&self, t: usize) -> Option<Inputs> {
        Some(inputs([if self.0.setup.deflated > 0 { Class::CoarseImages } else { Class::Whiten }.at([t])]))
    }

    fn measure(&self, t: usize, Block { vectors, .. }: Block, operands: &[Held]) -> Ran {
        let (setup, given) = (&self.0.setup, operands[0].numbers());
        let g = if setup.deflated > 0 { given.to_dense() } else { with_probes(setup, t, given) };
        let moments = Moments::of(&g, vectors.clone(), setup.data_vectors(), setup.deflated);
        finish(Summary::of_sums(Sums { moments, ..Sums::default() }), Original::new(vectors, Precision::F64))
    }
}
