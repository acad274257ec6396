//! The tasks on a tile of the factor.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ptg::{Outcome, Step, Stint};
use tile::{Accumulator, Cast, Dense, Original, PANEL, Precision, Term};

use super::{Held, Kernels, Work, failed};
use crate::graph::{self, Failure, Norms, Summary, Tile, cholesky::Task};

/// The diagonal is near 1, so a smaller pivot is a zero that rounding happened to leave positive.
const LEAST_PIVOT: f64 = 1e-14;

impl Kernels {
    pub(super) fn run_cholesky(&self, i: usize, j: usize, stint: Stint<Self>) -> Outcome<Self> {
        let open = if i == j { Accumulator::lower } else { Accumulator::new };
        let mut accumulator = match (stint.state, &stint.steps[0]) {
            (Some(Work::Factor(accumulator)), _) => accumulator,
            (_, Step { task: graph::Task::Cholesky(Task::Load(seal)), operands, .. }) => {
                match operands[0].numbers() {
                    tile if tile.checksum() == *seal => open(tile.to_dense()),
                    _ => return failed(Failure::Damaged),
                }
            }
            _ if matches!(stint.tile, Tile::Scout { .. }) => open(self.generate_sample(i, j)),
            _ => open(self.generate(i, j)),
        };
        let mut terms = Vec::new();
        for step in &stint.steps {
            if let graph::Task::Cholesky(Task::Update { parts, row_reads }) = &step.task {
                let (row, column) = step.operands.split_at(*row_reads);
                for part in parts {
                    if matches!(stint.tile, Tile::Factor { .. }) {
                        self.strips[part.precision as usize].fetch_add(part.strips.len() as u64, Relaxed);
                    }
                    let (a, b) = (operand(row, part.precision), operand(column, part.precision));
                    terms.push(Term { a, b, strips: part.strips.clone() });
                }
            }
        }
        accumulator.subtract(&terms);
        let last = stint.steps.last().expect("a stint has a step");
        match &last.task {
            graph::Task::Cholesky(Task::Potrf) => self.potrf(j, accumulator.finish()),
            graph::Task::Cholesky(Task::Trsm(norms)) => {
                self.trsm(accumulator.finish(), &last.operands, norms)
            }
            graph::Task::Cholesky(Task::Report) => self.report(&accumulator.finish()),
            _ => Outcome::Open(Work::Factor(accumulator)),
        }
    }

    /// A tile of the covariance matrix.
    fn generate(&self, i: usize, j: usize) -> Dense {
        let tiling = &self.evaluation.graph.tiling;
        self.evaluation.covariance.tile(&self.evaluation.data.sites, tiling.sites(i), tiling.sites(j))
    }

    /// The same tile, a panel at a time.
    pub(super) fn panels(&self, i: usize, j: usize) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let tiling = &self.evaluation.graph.tiling;
        self.evaluation.covariance.panels(&self.evaluation.data.sites, tiling.sites(i), tiling.sites(j))
    }

    fn potrf(&self, j: usize, mut tile: Dense) -> Outcome<Self> {
        let graph = &self.evaluation.graph;
        let failure = match tile.cholesky() {
            Ok(()) => (0..tile.rows()).find(|&index| tile.get(index, index).powi(2) < LEAST_PIVOT),
            Err(pivot) => Some(pivot.index),
        };
        match failure {
            None => self.keep(graph.rule.measure(&tile.strip_squares()), Original::new(tile, Precision::F64)),
            Some(index) => failed(Failure::Pivot { site: graph.tiling.sites(j).start + index }),
        }
    }

    fn trsm(&self, mut tile: Dense, diagonal: &[Held], diagonal_norms: &Norms) -> Outcome<Self> {
        let (rule, norm) = (&self.evaluation.graph.rule, norm(&tile));
        if rule.vanishes(norm) {
            return Outcome::Finished(Summary::Nothing, None);
        }
        // The solved tile times the diagonal one is this tile, unless there is cancellation.
        if rule.single_will_do(norm) {
            let solved = tile.solved_in_single(operand(diagonal, Precision::F32));
            let norms = rule.keep(&solved.strip_squares(), diagonal_norms);
            if rule.single_has_done(&norms, diagonal_norms) {
                return self.keep(norms, Original::from_singles(solved, norms.kept));
            }
        }
        tile.solve_transposed(operand(diagonal, Precision::F64));
        let norms = rule.keep(&tile.strip_squares(), diagonal_norms);
        self.keep(norms, Original::new(tile, norms.kept))
    }

    pub(super) fn keep(&self, norms: Norms, tile: Original) -> Outcome<Self> {
        let (rows, cols) = (tile.whole().rows(), tile.whole().cols());
        let formats = self.evaluation.graph.rule.narrowings(norms.kept).chain([norms.kept]);
        if let Err(failure) =
            self.memory.take(formats.map(|format| Cast::size(rows, cols, format) as u64).sum())
        {
            return failed(failure);
        }
        Outcome::Finished(Summary::Factor(norms), Some(Held::Whole(Arc::new(tile))))
    }
}

/// The Frobenius norm.
pub(super) fn norm(tile: &Dense) -> f64 {
    tile.strip_squares().iter().sum::<f64>().sqrt()
}

fn operand(forms: &[Held], precision: Precision) -> &Cast {
    forms.iter().find_map(|held| held.cast(precision)).expect("the plan reads each precision that it uses")
}
