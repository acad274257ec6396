//! The gradient's traces `tr(U' D U)`, for the factor `U` as it is: the regressions are not differentiated.
//!
//! A patch's share takes the derivative `D` only where its blocks have rows. The coarse variables' share takes the
//! inverse of the coarse matrix. The padding is independent of all and has variance 1, so it is taken off the trace
//! against the covariance matrix. The trace against the identity holds only for an orthogonal basis, and is not used otherwise.

use std::sync::Arc;

use check::{DerivativeSums, Sums, Term};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, inputs, whole};
use graph::{Class, Held, Patch, Stage, Summary};
use ptg::{Form, Home};
use tile::{Cast, Dense, Original, PANEL, Precision, TARGET_PANELS, dot};
use tiled::inverse::Differentiable;

use super::band::{self, LAST_TURN};
use super::coarse::Coarse;
use super::columns::{Block, announced, blocks};
use super::patch;
use crate::adjoint;
use crate::context::Context;
use crate::matrix::Maker;
use crate::regress::{Tracer, Workspace};
use crate::shape::Shape;

/// Its indices are the matrix and the patch. The covariance matrix itself goes with the identity.
pub(super) struct PatchTraces(pub Arc<Context>);

/// At the finest level, the first derivative's tile has [all of them](adjoint).
pub(super) fn exists(shape: &Shape, [matrix, patch]: [usize; 2]) -> bool {
    matrix <= 1 || !patch::is_finest(shape, patch)
}

impl TaskClass<2> for PatchTraces {
    type Task = Arc<Patch>;
    type State = ();

    const CLASS: Class = Class::PatchTrace;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let shape = self.0.shape;
        let patches = (1..shape.levels).chain([0]).flat_map(move |level| shape.patches_of(level));
        let all = itertools::iproduct!(0..self.0.matrices(), patches).map(<[usize; 2]>::from);
        let all = all.filter(move |&at| exists(&shape, at));
        // The finest traces of all the derivatives rank after the upper ones of the last.
        let is_last = move |&[matrix, patch]: &[usize; 2]| matrix > 0 && patch::is_finest(&shape, patch);
        all.clone().filter(move |at| !is_last(at)).chain(all.filter(is_last))
    }

    fn home(&self, [_, patch]: [usize; 2]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    /// The derivatives come in turn, after the check's own tasks. So they fill the time that those spend waiting, and
    /// a node seldom has the pairs of two at once.
    fn rank(&self, [matrix, patch]: [usize; 2]) -> u64 {
        match (matrix, self.0.shape.level_of(patch).0) {
            (0, level) => Stage::Traces.rank(usize::from(level == 0), patch, 0),
            (_, 1) => band::rank(matrix, 0, patch, 0),
            (_, 0) => band::rank(self.0.derivatives.len(), LAST_TURN, patch, 0),
            _ => band::rank(matrix, LAST_TURN - 1, patch, 0),
        }
    }

    fn progress(&self, [matrix, patch]: [usize; 2]) -> f64 {
        let (shape, derivatives) = (&self.0.shape, self.0.derivatives.len());
        let done =
            matrix.checked_sub(1).map(|done| if patch::is_finest(shape, patch) { derivatives } else { done });
        done.map_or(0.0, |done| (done as f64 + patch::progress(shape, patch)) / (derivatives + 1) as f64)
    }

    fn may_lend(&self, [matrix, patch]: [usize; 2]) -> bool {
        matrix > 0 && patch::is_finest(&self.0.shape, patch)
    }

    fn steps(&self, _: [usize; 2]) -> usize {
        1
    }

    fn inputs(&self, at @ [matrix, patch]: [usize; 2], _: usize) -> Inputs {
        let pairs = band::gathered(matrix, self.0.shape.level_of(patch).0, self.home(at).node);
        inputs([Class::Patch.at([patch])].into_iter().chain(pairs))
    }

    fn plan(&self, [_, patch]: [usize; 2], _: usize, inputs: &[&Summary]) -> Plan<Arc<Patch>> {
        Plan::RunOn(announced(inputs[0]), whole([Class::Patch.at([patch])]))
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, [matrix, nth]: [usize; 2], (): &mut (), steps: &[Step<Arc<Patch>>]) -> Ran {
        let (context, patch) = (&*self.0, steps[0].task);
        context.is_worth_going_on()?;
        let (level, mut sums) = (context.shape.patch(nth).0, DerivativeSums::default());
        let blocks = patch.quads.iter().zip(blocks(patch, steps[0].operand(0), &context.setup)?);
        node.memory.workspaces().lend(|workspace: &mut Workspace| {
            if matrix > 0 && level == 0 {
                let (terms, matrices): (Vec<_>, Vec<_>) =
                    context.derivatives.iter().map(|(term, matrix)| (*term, matrix)).unzip();
                let traces = adjoint::traces(
                    &context.basis,
                    &matrices,
                    blocks.map(|(quads, it)| (&quads[..], it.weights)),
                );
                for (term, [trace, error]) in terms.into_iter().zip(traces) {
                    sums.add_trace(term, trace);
                    sums.add_trace_error(term, error);
                }
                return;
            }
            if let Some((term, _)) = matrix.checked_sub(1).map(|nth| &context.derivatives[nth]) {
                let maker = context.maker(matrix, nth);
                for (quads, block) in blocks {
                    let (trace, error) =
                        Tracer::new(&maker.view(level), workspace).trace(quads, &block.weights);
                    sums.add_trace(*term, trace);
                    sums.add_trace_error(*term, error);
                }
                maker.release_patch(level, nth);
                return context.note_done(matrix, nth);
            }
            // The patch's share of the log-determinant has its trace against the covariance matrix in it.
            sums.add_trace(Term::Covariance, patch.sums.by_weights);
            for (quads, Block { weights, .. }) in blocks {
                let panels = weights.chunks(weights.len() / TARGET_PANELS).enumerate();
                let pivots = panels.flat_map(|(t, panel)| (0..PANEL).map(move |d| panel[t][d][d]));
                let squares: f64 =
                    weights.iter().map(|square| dot(square.as_flattened(), square.as_flattened())).sum();
                let on_padding = context.on_padding(level, quads, &weights);
                let from_pivots: f64 = pivots.map(|pivot| 2.0 * pivot.ln() + 1.0).sum();
                sums.add_trace(Term::Covariance, from_pivots - on_padding);
                sums.add_trace(Term::Identity, squares - on_padding);
            }
        });
        announce(Summary::of_sums(Sums { derivatives: sums, ..Sums::default() }))
    }
}

impl Differentiable for Coarse {
    /// Those are measured on all the sites.
    fn measure_drawn(&self, _: usize, _: &Cast, _: &Cast, _: &mut DerivativeSums) {}

    fn inverse_inputs(&self, at: [usize; 2]) -> Inputs {
        let pairs = band::gathered(self.0.matrices() - 1, self.0.shape.levels, self.home(at).node);
        inputs([Class::Coarse.at(at)].into_iter().chain(pairs))
    }

    fn measure_inverse(
        &self,
        [i, j]: [usize; 2],
        weight: f64,
        q: Option<&Cast>,
        stored: &[Held],
        sums: &mut DerivativeSums,
    ) {
        let (Some(q), Context { shape, derivatives, .. }) = (q, &*self.0) else { return };
        let [rows, columns] = [i, j].map(|t| shape.coarse_cells(t));
        sums.add_trace(Term::Covariance, weight * q.inner_product(stored[0].numbers()));
        for (r, cell) in rows.clone().enumerate().filter(|_| i == j) {
            let square = &q.squares(r)[r];
            let whole: f64 = (0..PANEL).map(|d| square[d][d]).sum();
            let on_padding = dot(square.as_flattened(), self.0.coarse_padding(cell).as_flattened());
            sums.add_trace(Term::Covariance, -on_padding);
            sums.add_trace(Term::Identity, whole - on_padding);
        }
        for (term, matrix) in derivatives {
            let mut tile = Dense::zeros(q.rows(), q.cols());
            for (r, c) in
                itertools::iproduct!(0..rows.len(), 0..columns.len()).filter(|&(r, c)| i != j || r >= c)
            {
                let square = &mut tile.squares_mut(r)[c];
                let given =
                    Maker { matrix, readers: None }.coarse([rows.start + r, columns.start + c], square);
                // It may stand for its mirror image too.
                let (times, inverse) =
                    (if i == j && r > c { 2.0 } else { 1.0 }, q.squares(r)[c].as_flattened());
                square.as_flattened_mut().iter_mut().for_each(|entry| *entry *= times);
                sums.add_trace_error(
                    *term,
                    weight * times * dot(inverse, inverse).sqrt() * given.errors.expansions,
                );
            }
            sums.add_trace(*term, weight * q.inner_product(Original::from(tile).whole()));
        }
    }
}
