//! The Cholesky factorization `Sigma = L L'`, as one chain of tasks for each tile `(i, j)`, `i >= j`.
//!
//! | step      | class    | reads            | does                                  |
//! |-----------|----------|------------------|---------------------------------------|
//! | 0         | GENERATE |                  | `A = Sigma_ij`                        |
//! | 1 + k < j + 1 | UPDATE | `L_ik`, `L_jk` | `A -= L_ik L_jk'` (SYRK if `i == j`, else GEMM) |
//! | j + 1     | POTRF    |                  | `L_jj = chol(A)`, if `i == j`         |
//! | j + 1     | TRSM     | `L_jj`           | `L_ij = A inv(L_jj)'`, if `i > j`     |

use ptg::{Form, Inputs, Plan, Reads};

use super::{Index, LikelihoodGraph, Norms, Summary, Tile};
use crate::Rule;
use crate::rule::Parts;

/// A task on a tile of the factor.
#[derive(Clone, Debug)]
pub enum Task {
    /// Fill the tile from the covariance function.
    Generate,
    /// Subtract one product, each part in its own precision. The first `row_reads` operands are forms of
    /// `L_ik`, and the rest of `L_jk`.
    #[expect(missing_docs, reason = "explained above")]
    Update { parts: Parts, row_reads: usize },
    /// Factor a diagonal tile.
    Potrf,
    /// Solve with the diagonal tile, whose norms these are.
    Trsm(Norms),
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

pub(super) fn inputs(i: Index, j: Index, step: u32) -> Inputs<LikelihoodGraph> {
    match class(i, j, step) {
        Class::Generate | Class::Potrf => Inputs::<LikelihoodGraph>::new(),
        Class::Update { k } => [l(i, k), l(j, k)].into(),
        Class::Trsm => [l(j, j)].into_iter().collect(),
    }
}

pub(super) fn plan(rule: &Rule, i: Index, j: Index, step: u32, inputs: &[&Summary]) -> Plan<LikelihoodGraph> {
    let mut reads = Reads::<LikelihoodGraph>::new();
    let task = match (class(i, j, step), inputs) {
        (Class::Generate, _) => Task::Generate,
        (Class::Update { k }, [Summary::Factor(a), Summary::Factor(b)]) => {
            let parts = rule.split(a, b);
            if parts.is_empty() {
                return Plan::Skip;
            }
            reads.extend(forms(&parts, a).map(|form| (l(i, k), form)));
            let row_reads = reads.len();
            reads.extend(forms(&parts, b).map(|form| (l(j, k), form)));
            Task::Update { parts, row_reads }
        }
        (Class::Update { .. }, _) => return Plan::Skip,
        (Class::Potrf, _) => Task::Potrf,
        (Class::Trsm, [Summary::Factor(diagonal)]) => {
            reads.push((l(j, j), Form::Whole));
            Task::Trsm(*diagonal)
        }
        (Class::Trsm, _) => unreachable!("a diagonal tile is a factor or a failure"),
    };
    Plan::Run(super::Task::Cholesky(task), reads)
}

/// The forms in which an update needs a tile: just the precisions of its parts, or the whole tile if one of
/// those is the precision that it is kept in.
fn forms(parts: &Parts, tile: &Norms) -> impl Iterator<Item = Form<tile::Precision>> {
    let uses = |precision| parts.iter().any(|part| part.precision == precision);
    let whole = uses(tile.kept);
    let narrowed = tile::Precision::ALL.into_iter().filter(move |&precision| !whole && uses(precision));
    narrowed.map(Form::Narrowed).chain(whole.then_some(Form::Whole))
}
