//! The tasks of the multiscale method. All arithmetic here is in double.
//!
//! Vectors are laid out as in the sweeps: a vector to a row, the data first. So a square is a panel of vectors
//! on one cell.

mod patch;
mod product;
mod span;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use ptg::{Outcome, Stint};
use tile::{BLANK, Cast, Dense, Fingerprint, Original, PANEL, Precision, Square};

use super::{Held, Kernels, Work, failed};
use crate::Evaluation;
use crate::graph::multiscale::{Task, Tile};
use crate::graph::{self, Failure, Summary};
use crate::multiscale::{Matrix, Witnessed, are_orthogonal, wavelets};

/// What one node's tasks share.
pub(super) struct Shared {
    matrix: Matrix,
    witnessed: OnceLock<Witnessed>,
    /// By vector, then by level.
    data: OnceLock<Vec<Vec<Vec<f64>>>>,
    /// Set when a patch has failed, so that the others need not be tried.
    is_hopeless: AtomicBool,
}

impl Shared {
    pub fn new(evaluation: &Evaluation) -> Self {
        let witnessed_bytes = evaluation.graph.tiling.multiscale.as_ref().map_or(0, Witnessed::bytes);
        let matrix = Matrix::new(evaluation.data.clone(), evaluation.covariance.clone(), witnessed_bytes);
        Self { matrix, witnessed: OnceLock::new(), data: OnceLock::new(), is_hopeless: false.into() }
    }
}

/// A tile of this method that is being worked on.
pub enum Open {
    /// Vectors on some cells.
    Vectors(Dense),
    /// A product.
    Product(product::Product),
}

impl Kernels {
    pub(super) fn run_multiscale(&self, tile: Tile, stint: Stint<Self>) -> Outcome<Self> {
        let mut open = match stint.state {
            Some(Work::Multiscale(open)) => Some(open),
            _ => None,
        };
        for step in &stint.steps {
            let graph::Task::Multiscale(task) = &step.task else {
                unreachable!("a chain keeps to one class")
            };
            let operand = |index: usize| step.operands[index].numbers();
            match (tile, task) {
                (Tile::Patch { patch }, _) => return self.regress(patch.into()),
                (Tile::Coarse { i, j }, _) => return self.generate_coarse(i.into(), j.into()),
                (Tile::Reach { .. }, Task::Apply(patch)) => return self.reach(patch, operand(0)),
                (Tile::Defect { patch: nth }, Task::Apply(patch)) => {
                    return self.defect(nth.into(), patch, operand(0), &closed(open));
                }
                (Tile::Audit { patch: nth }, Task::Compare(patch)) => return self.audit(nth.into(), patch),
                (Tile::Probes { span }, Task::Spread { level, cells }) => {
                    self.spread(span.into(), *level, cells, operand(0), &mut open);
                }
                (Tile::Probes { span }, &Task::SpreadCoarse(t)) => {
                    self.spread_coarse(span.into(), t.into(), operand(0), &mut open);
                }
                (Tile::Probes { span }, _) => return self.synthesize(span.into(), &closed(open)),
                (_, &Task::Multiply(i, j)) => {
                    self.multiply([i, j].map(usize::from), [operand(0), operand(1)], &mut open)
                }
                (Tile::Product { row, column }, _) => {
                    return self.close_product(row.into(), column.into(), open);
                }
                (Tile::Share { span, .. }, Task::Take(spans)) => {
                    self.take(span.into(), spans, operand(0), &mut open)
                }
                (_, Task::Add) => self.vectors(&mut open, operand(0).cols() / PANEL).add(operand(0)),
                (Tile::Image { span }, _) => return self.analyse(span.into(), operand(0), closed(open)),
                (Tile::Top { t }, &Task::Copy(span, _)) => {
                    self.copy_coarse(t.into(), span.into(), operand(0), &mut open)
                }
                (Tile::Defect { patch }, Task::Copy(span, Some(cells))) => {
                    self.copy_cells(patch.into(), cells, (*span).into(), operand(0), &mut open);
                }
                _ if open.is_none() => return Outcome::Finished(Summary::Nothing, None),
                _ => return self.hold(Summary::Something, closed(open)),
            }
        }
        Outcome::Open(Work::Multiscale(open.expect("a step that does not finish a tile adds to it")))
    }

    /// A variable of one of the data's vectors, at a level or above the top.
    pub(super) fn wavelet_value(&self, vector: usize, level: usize, variable: usize) -> f64 {
        self.wavelet_data()[vector][level][variable]
    }

    fn wavelet_data(&self) -> &[Vec<Vec<f64>>] {
        self.shared.data.get_or_init(|| {
            let (evaluation, tiling) = (&self.evaluation, &self.evaluation.graph.tiling);
            let sites =
                |vector| (0..tiling.shape().filled()).map(|site| evaluation.value(vector, site)).collect();
            (0..tiling.data_vectors)
                .map(|vector| wavelets::analyse_vector(&evaluation.data.levels, sites(vector)))
                .collect()
        })
    }

    /// A tile of the coarse matrix. One on the diagonal has both halves.
    fn generate_coarse(&self, i: usize, j: usize) -> Outcome<Self> {
        let tiling = &self.evaluation.graph.tiling;
        if self.is_hopeless() {
            return failed(Failure::Crowded);
        }
        let [rows, columns] = [i, j].map(|t| tiling.sites(t).start / PANEL..tiling.sites(t).end / PANEL);
        let places = itertools::iproduct!(0..rows.len(), 0..columns.len()).filter(|&(r, c)| i != j || r >= c);
        let mut tile = Dense::zeros(rows.len() * PANEL, columns.len() * PANEL);
        let (matrix, level, mut square) = (&self.shared.matrix, tiling.shape().levels, BLANK);
        let mut entries = Fingerprint::default();
        for (r, c) in places.clone() {
            entries += matrix.between(level, rows.start + r, columns.start + c, &mut square);
            tile.squares_mut(r)[c] = square;
            if i == j {
                tile.squares_mut(c)[r] = transposed(&square);
            }
        }
        if ![rows, columns].into_iter().all(|cells| are_orthogonal(matrix.levels(), level, cells)) {
            return failed(Failure::Damaged);
        }
        self.hold_sealed(tile, |tile, seal| {
            let of = |r: usize, c: usize| tile::fingerprint(tile.squares(r)[c].as_flattened());
            for (r, c) in places {
                // A square's mirror image counts for nothing, unless it differs.
                entries += if i == j { of(r, c) + of(r, c) - of(c, r) } else { of(r, c) };
            }
            Summary::Coarse { seal, entries }
        })
    }

    fn witnessed(&self) -> &Witnessed {
        self.shared.witnessed.get_or_init(|| Witnessed::new(self.evaluation.graph.tiling.shape()))
    }

    /// How many panels the vectors take.
    fn panels_of_vectors(&self) -> usize {
        self.evaluation.graph.tiling.vectors().div_ceil(PANEL)
    }

    /// The open tile, which starts as zeros on this many cells.
    fn vectors<'a>(&self, open: &'a mut Option<Open>, cells: usize) -> &'a mut Dense {
        match open.get_or_insert_with(|| Open::Vectors(self.zeros(cells))) {
            Open::Vectors(vectors) => vectors,
            Open::Product(_) => unreachable!("a product takes only pairs of spans"),
        }
    }

    fn zeros(&self, cells: usize) -> Dense {
        Dense::zeros(self.evaluation.graph.tiling.vectors(), cells * PANEL)
    }

    fn hold(&self, summary: Summary, tile: Dense) -> Outcome<Self> {
        let tile = Original::new(tile, Precision::F64);
        if let Err(failure) = self.memory.take(tile.bytes() as u64) {
            return failed(failure);
        }
        Outcome::Finished(summary, Some(Held::Whole(Arc::new(tile))))
    }

    /// As [`Self::hold`], with a summary that is made from the tile as it is held, and its checksum.
    fn hold_sealed(&self, tile: Dense, summary: impl FnOnce(&Cast, u64) -> Summary) -> Outcome<Self> {
        match self.hold(Summary::Nothing, tile) {
            Outcome::Finished(_, Some(held)) => {
                Outcome::Finished(summary(held.numbers(), held.numbers().checksum()), Some(held))
            }
            failure => failure,
        }
    }
}

fn closed(open: Option<Open>) -> Dense {
    let Some(Open::Vectors(vectors)) = open else { unreachable!("an earlier step has added to it") };
    vectors
}

fn transposed(square: &Square) -> Square {
    std::array::from_fn(|c| std::array::from_fn(|r| square[r][c]))
}

fn add(sums: &mut [Square], more: &[Square]) {
    wavelets::add(sums.as_flattened_mut().as_flattened_mut(), more.as_flattened().as_flattened());
}
