//! How a task collects the tiles that it reads. Its chain has a step for each tile that it may read, and one to finish.
//!
//! Which of them it does read depends on the tolerances, which are known only once the graph is running.

use std::collections::BTreeMap;
use std::sync::Arc;

use farfield::{Contents, Operator, Package, Vectors};
use tile::PANEL;

use super::{Matrix, numbers};
use crate::graph::class::{Inputs, Plan, Reads, Step, inputs, whole};
use crate::graph::{Class, Failure, Held, Summary, Tile};

/// A tile that a task may read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// Those of a part: its own if it lives on the task's node, and otherwise its export.
    Packages(usize),
    /// The vectors on a span of the task's node.
    Probes(usize),
    /// What its pairs give to a union.
    Distant(usize),
}

pub(super) enum Task {
    Keep(Source, Summary),
    /// With these tolerances.
    Finish(Arc<[f64]>),
}

/// The tiles that a chain has been given.
#[derive(Default)]
pub(super) struct Kept(BTreeMap<Source, (Summary, Held)>);

/// The chain of one tile.
pub(super) trait Chain {
    fn matrix(&self) -> &Matrix;

    /// Where it lives.
    fn node(&self) -> usize;

    /// How many tiles it may read.
    fn sources(&self) -> usize;

    /// One of those.
    fn source(&self, nth: usize) -> Source;

    /// Whether it does read one.
    fn needs(&self, operator: &Operator, source: Source) -> bool;

    /// Whether the tile has anything to hold.
    fn is_wanted(&self, operator: &Operator) -> bool;

    /// The first step only looks at the tolerances, so that a tile that is not wanted waits for nothing else.
    fn steps(&self) -> usize {
        self.sources() + 2
    }

    fn source_of(&self, step: usize) -> Option<Source> {
        (1..=self.sources()).contains(&step).then(|| self.source(step - 1))
    }

    fn tile(&self, source: Source) -> Tile {
        let Matrix { field, index, .. } = self.matrix();
        match source {
            Source::Packages(part) if field.home(part).node == self.node() => {
                Class::Package.at([*index, part])
            }
            Source::Packages(part) => Class::Export.at([*index, part, self.node()]),
            Source::Probes(span) => Class::Probes.at([span]),
            Source::Distant(union) => Class::Distant.at([*index, union]),
        }
    }

    fn inputs(&self, step: usize) -> Inputs {
        inputs([Class::Tolerances.at([])].into_iter().chain(self.source_of(step).map(|it| self.tile(it))))
    }

    fn plan(&self, step: usize, summaries: &[&Summary]) -> Plan<Task> {
        let (tolerances, is_first) = (numbers(summaries[0]), step == 0);
        let mut operators = self.matrix().operators(tolerances).iter();
        match self.source_of(step) {
            None if !is_first => Plan::RunOn(Task::Finish(tolerances.clone()), Reads::new()),
            None if !operators.any(|it| self.is_wanted(it)) => Plan::Conclude(Summary::Nothing),
            Some(source) if operators.any(|it| self.needs(it, source)) => {
                Plan::RunOn(Task::Keep(source, summaries[1].clone()), whole([self.tile(source)]))
            }
            _ => Plan::Skip,
        }
    }

    /// Keeps what the steps bring. Returns the operators once it is time to finish.
    fn collect(&self, kept: &mut Kept, steps: &[Step<Task>]) -> Result<Option<&[Operator; 2]>, Failure> {
        for step in steps {
            match step.task {
                Task::Keep(source, summary) => {
                    _ = kept.0.insert(*source, (summary.clone(), step.operands[0].clone()))
                }
                Task::Finish(tolerances) => {
                    let operators = self.matrix().operators(tolerances);
                    let is_missing = |source| {
                        !kept.0.contains_key(&source) && operators.iter().any(|it| self.needs(it, source))
                    };
                    return match (0..self.sources()).map(|nth| self.source(nth)).any(is_missing) {
                        true => Err(Failure::Damaged),
                        false => Ok(Some(operators)),
                    };
                }
            }
        }
        Ok(None)
    }
}

impl Kept {
    pub fn tile(&self, source: Source) -> &Held {
        &self.0[&source].1
    }

    /// The vectors of a matrix's rough operator, or of its fine one.
    pub fn vectors<'a>(&'a self, matrix: &'a Matrix, operator: usize) -> impl Vectors + 'a {
        OfOperator { kept: self, matrix, operator }
    }
}

/// What a tile of packages announces: the contents of the rough operator's, and then of the fine one's.
pub(super) fn listing(summary: &Summary) -> &[Contents; 2] {
    let Summary::Packages(listing) = summary else { unreachable!("this class announces packages") };
    listing
}

struct OfOperator<'a> {
    kept: &'a Kept,
    matrix: &'a Matrix,
    operator: usize,
}

impl Vectors for OfOperator<'_> {
    fn package(&self, part: usize) -> Package<'_> {
        let (summary, tile) = &self.kept.0[&Source::Packages(part)];
        let first = self.operator * listing(summary)[0].rows() * self.matrix.widths()[0];
        Package { contents: &listing(summary)[self.operator], numbers: &tile.numbers().carried()[first..] }
    }

    fn gather(&self, span: usize, sites: &[u32], rows: &mut [f64]) {
        let (x, count) = (self.kept.tile(Source::Probes(span)).numbers(), self.matrix.vectors[self.operator]);
        let panels: Vec<_> =
            (0..count.div_ceil(PANEL)).map(|panel| x.squares(panel).as_flattened()).collect();
        for (&site, row) in sites.iter().zip(rows.chunks_mut(self.matrix.widths()[self.operator])) {
            let (whole, rest) = row[..count].as_chunks_mut();
            whole.iter_mut().zip(&panels).for_each(|(lanes, panel)| *lanes = panel[site as usize]);
            rest.iter_mut().zip(&panels[panels.len() - 1][site as usize]).for_each(|(to, from)| *to = *from);
        }
    }
}
