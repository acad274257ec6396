//! The Cholesky factorization `Sigma = L L'`, as one chain of tasks for each tile `(i, j)`, `i >= j`.
//!
//! | step    | class    | reads          | does                                            |
//! |---------|----------|----------------|-------------------------------------------------|
//! | 0       | GENERATE | its scout      | `A = Sigma_ij`, unless the scout saw nothing    |
//! | 0       | LOAD     | `Coarse_ij`    | `A =` that instead, in the multiscale method    |
//! | `1 + k` | UPDATE   | `L_ik`, `L_jk` | `A -= L_ik L_jk'` for `k < j`: SYRK or GEMM     |
//! | `1 + j` | POTRF    |                | `L_jj = chol(A)`, on the diagonal               |
//! | `1 + j` | TRSM     | `L_jj`         | `L_ij = A inv(L_jj)'`, below it                 |

use ptg::{Form, Inputs, Plan, Reads};

use super::multiscale::Tile::Coarse;
use super::{Index, LikelihoodGraph, Norms, Summary, Tile, scouting};
use crate::rule::Parts;
use crate::{Rule, Tiling};

/// A task on a tile of the factor.
#[derive(Clone, Debug)]
pub enum Task {
    /// Fill the tile from the covariance function.
    Generate,
    /// Copy a tile of the coarse matrix, which should have this checksum.
    Load(u64),
    /// Subtract one product, each part in its own precision. The first `row_reads` operands are forms of
    /// `L_ik`, and the rest of `L_jk`.
    #[expect(missing_docs, reason = "explained above")]
    Update { parts: Parts, row_reads: usize },
    /// Factor a diagonal tile.
    Potrf,
    /// Solve with the diagonal tile, whose norms these are.
    Trsm(Norms),
    /// Take the sample of a tile, whose norms these are.
    Sample(Norms),
    /// Say whether a scout has seen anything.
    Report,
}

enum Class {
    Generate,
    Update { k: Index },
    Potrf,
    Trsm,
}

fn class(i: Index, j: Index, step: u32) -> Class {
    match step as Index {
        0 => Class::Generate,
        step if step <= j => Class::Update { k: step - 1 },
        _ if i == j => Class::Potrf,
        _ => Class::Trsm,
    }
}

fn l(i: Index, j: Index) -> Tile {
    Tile::Factor { i, j }
}

pub(super) fn steps(j: Index) -> u32 {
    u32::from(j) + 2
}

pub(super) fn inputs(tiling: &Tiling, i: Index, j: Index, step: u32) -> Inputs<LikelihoodGraph> {
    match class(i, j, step) {
        Class::Generate if scouting::is_scouted(tiling, i, j) => [Tile::Scout { i, j }].into_iter().collect(),
        Class::Generate if tiling.multiscale.is_some() => [Coarse { i, j }.into()].into_iter().collect(),
        Class::Generate | Class::Potrf => Inputs::<LikelihoodGraph>::new(),
        Class::Update { k } => [l(i, k), l(j, k)].into(),
        Class::Trsm => [l(j, j)].into_iter().collect(),
    }
}

pub(super) fn plan(rule: &Rule, i: Index, j: Index, step: u32, inputs: &[&Summary]) -> Plan<LikelihoodGraph> {
    let (task, reads) = match (class(i, j, step), inputs) {
        (Class::Generate, [Summary::Nothing]) => {
            return Plan::Conclude(super::Task::Announce(Summary::Nothing));
        }
        (Class::Generate, &[&Summary::Coarse { seal, .. }]) => {
            (Task::Load(seal), Some((Coarse { i, j }.into(), Form::Whole)))
        }
        (Class::Generate, _) => (Task::Generate, None),
        (Class::Update { k }, _) => return update(rule, [l(i, k), l(j, k)], inputs),
        (Class::Potrf, _) => (Task::Potrf, None),
        (Class::Trsm, [Summary::Factor(diagonal)]) => (Task::Trsm(*diagonal), Some((l(j, j), Form::Whole))),
        (Class::Trsm, _) => unreachable!("a diagonal tile is a factor or a failure"),
    };
    Plan::Run(super::Task::Cholesky(task), reads.into_iter().collect())
}

/// Subtracts the product of two tiles in the cheapest precisions that their norms allow, or not at all.
pub(super) fn update(rule: &Rule, [row, column]: [Tile; 2], inputs: &[&Summary]) -> Plan<LikelihoodGraph> {
    let [Summary::Factor(a), Summary::Factor(b)] = inputs else { return Plan::Skip };
    let parts = rule.split(a, b);
    if parts.is_empty() {
        return Plan::Skip;
    }
    let mut reads: Reads<LikelihoodGraph> = forms(&parts, a).map(|form| (row, form)).collect();
    let row_reads = reads.len();
    reads.extend(forms(&parts, b).map(|form| (column, form)));
    Plan::Run(super::Task::Cholesky(Task::Update { parts, row_reads }), reads)
}

/// The forms in which an update needs a tile: just the precisions of its parts, or the whole tile if one of
/// those is the precision that it is kept in.
fn forms(parts: &Parts, tile: &Norms) -> impl Iterator<Item = Form<tile::Precision>> {
    let uses = |precision| parts.iter().any(|part| part.precision == precision);
    let whole = uses(tile.kept);
    let narrowed = tile::Precision::ALL.into_iter().filter(move |&precision| !whole && uses(precision));
    narrowed.map(Form::Narrowed).chain(whole.then_some(Form::Whole))
}
