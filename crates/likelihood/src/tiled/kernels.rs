//! The arithmetic of the factorization's tasks, each in the precisions that the [`Rule`] allows.

use ptg::Form;
use tile::{Cast, Dense, Original, Precision, Term};

use super::rule::{Parts, Rule};
use crate::graph::class::{Node, Plan, Ran, Reads, announce, finish};
use crate::graph::{Failure, Held, Norms, Summary, Tile};

/// The diagonal is near 1, so a smaller pivot is a zero that rounding happened to leave positive.
const LEAST_PIVOT: f64 = 1e-14;

/// One product `L_ik L_jk'` to subtract, each part of it in its own precision.
#[derive(Clone, Debug, Default)]
pub struct Update {
    parts: Parts,
    /// The first this many operands are forms of `L_ik`, and the rest of `L_jk`.
    row_reads: usize,
}

impl Update {
    /// Plans the product of two tiles in the cheapest precisions that their norms allow, or not at all.
    pub(crate) fn plan<T>(
        rule: &Rule,
        [row, column]: [Tile; 2],
        inputs: &[&Summary],
        task: impl FnOnce(Self) -> T,
    ) -> Plan<T> {
        let [Summary::Factor(a), Summary::Factor(b)] = inputs else { return Plan::Skip };
        let parts = rule.split(a, b);
        if parts.is_empty() {
            return Plan::Skip;
        }
        let mut reads: Reads = forms(&parts, a).map(|form| (row, form)).collect();
        let row_reads = reads.len();
        reads.extend(forms(&parts, b).map(|form| (column, form)));
        Plan::RunOn(task(Self { parts, row_reads }), reads)
    }

    /// What to subtract, given the copies that were planned.
    pub(crate) fn terms<'a>(&'a self, operands: &'a [Held]) -> impl Iterator<Item = Term<'a>> {
        let (row, column) = operands.split_at(self.row_reads);
        // The last column of tiles may be narrower than the rule's.
        let strips = row.first().map_or(0, |tile| tile.numbers().cols().div_ceil(tile::STRIP));
        self.parts.iter().filter(move |part| part.strips.start < strips).map(move |part| Term {
            a: operand(row, part.precision),
            b: operand(column, part.precision),
            strips: part.strips.start..part.strips.end.min(strips),
        })
    }

    pub(super) fn count(&self, node: &Node) {
        self.parts.iter().for_each(|part| node.count_strips(part.precision, part.strips.len()));
    }
}

/// The forms in which an update needs a tile: just the precisions of its parts, or the whole tile if one of
/// those is the precision that it is kept in.
fn forms(parts: &Parts, tile: &Norms) -> impl Iterator<Item = Form<Precision>> {
    let uses = |precision| parts.iter().any(|part| part.precision == precision);
    let whole = uses(tile.kept);
    let narrowed = Precision::ALL.into_iter().filter(move |&precision| !whole && uses(precision));
    narrowed.map(Form::Narrowed).chain(whole.then_some(Form::Whole))
}

fn operand(forms: &[Held], precision: Precision) -> &Cast {
    forms.iter().find_map(|held| held.cast(precision)).expect("the plan reads each precision that it uses")
}

/// Factors a diagonal tile that starts at `first_row` of the matrix.
pub(super) fn potrf(node: &Node, rule: &Rule, mut tile: Dense, first_row: usize) -> Ran {
    factor(&mut tile).map_err(|row| Failure::Pivot { site: first_row + row })?;
    keep(node, rule, rule.measure(&tile.strip_squares()), Original::new(tile, Precision::F64))
}

/// Replaces a tile by its Cholesky factor, or fails with the first row whose pivot is not clearly positive.
pub(crate) fn factor(tile: &mut Dense) -> Result<(), usize> {
    tile.cholesky().map_err(|pivot| pivot.index)?;
    (0..tile.rows()).find(|&row| tile.get(row, row).powi(2) < LEAST_PIVOT).map_or(Ok(()), Err)
}

pub(super) fn trsm(node: &Node, rule: &Rule, mut tile: Dense, diagonal: &[Held], its_norms: &Norms) -> Ran {
    let norm = norm(&tile);
    if rule.vanishes(norm) {
        return announce(Summary::Nothing);
    }
    // The solved tile times the diagonal one is this tile, unless there is cancellation.
    if rule.single_will_do(norm) {
        let solved = tile.solved_in_single(operand(diagonal, Precision::F32));
        let norms = rule.keep(&solved.strip_squares(), its_norms);
        if rule.single_has_done(&norms, its_norms) {
            return keep(node, rule, norms, Original::from_singles(solved, norms.kept));
        }
    }
    tile.solve_transposed(operand(diagonal, Precision::F64));
    let norms = rule.keep(&tile.strip_squares(), its_norms);
    keep(node, rule, norms, Original::new(tile, norms.kept))
}

/// Finishes a tile of the factor, and takes the memory for it and for its narrowings.
pub(crate) fn keep(node: &Node, rule: &Rule, norms: Norms, tile: Original) -> Ran {
    let (summary, size) = (Summary::Factor(norms), [tile.whole().rows(), tile.whole().cols()]);
    node.memory.take(copy_bytes(rule, size, Form::Whole, &summary))?;
    finish(summary, tile)
}

/// The most that a copy of a tile of the factor takes. A whole one keeps the narrowings that its readers make of it.
pub(crate) fn copy_bytes(
    rule: &Rule,
    [rows, cols]: [usize; 2],
    form: Form<Precision>,
    summary: &Summary,
) -> u64 {
    let size = |precision| Cast::size(rows, cols, precision) as u64;
    match (form, summary) {
        (Form::Narrowed(precision), _) => size(precision),
        (Form::Whole, Summary::Factor(norms)) => {
            rule.narrowings(norms.kept).chain([norms.kept]).map(size).sum()
        }
        (Form::Whole | Form::Sliced(_), _) => size(Precision::F64),
    }
}

/// The Frobenius norm.
pub(crate) fn norm(tile: &Dense) -> f64 {
    tile.strip_squares().iter().sum::<f64>().sqrt()
}
