//! The arithmetic of the factorization's tasks, each in the precisions that the [`Rule`] allows.

use graph::class::{Node, Plan, Ran, Reads, announce, finish};
use graph::{Failure, Held, Norms, Summary, Tile};
use ptg::Form;
use tile::{Accumulator, Cast, Dense, Factors, Leading, Original, Precision, STRIP, Term};

use super::rule::{Need, Parts, Rule};

/// The diagonal is near 1, so a smaller pivot is a zero that rounding happened to leave positive.
pub const LEAST_PIVOT: f64 = 1e-14;

/// One product `L_ik L_jk'` to subtract.
#[derive(Clone, Debug)]
pub enum Update {
    /// Of two dense tiles, each part of it in its own precision.
    Dense {
        /// Those that are not skipped.
        parts: Parts,
        /// The first this many operands are forms of `L_ik`, and the rest of `L_jk`.
        row_reads: usize,
    },
    /// Of two tiles of which at least one has low rank. Each is one operand.
    LowRank([Need; 2]),
}

impl Default for Update {
    /// Subtracts nothing.
    fn default() -> Self {
        Self::Dense { parts: Parts::new(), row_reads: 0 }
    }
}

impl Update {
    /// Plans the product of two tiles in the cheapest precisions that their norms allow, or not at all.
    pub fn plan<T>(
        rule: &Rule,
        [row, column]: [Tile; 2],
        inputs: &[&Summary],
        task: impl FnOnce(Self) -> T,
    ) -> Plan<T> {
        let [Summary::Factor(a), Summary::Factor(b)] = inputs else { return Plan::Skip };
        if a.low_rank.or(b.low_rank).is_some() {
            let Some(needs) = rule.needs(a, b) else { return Plan::Skip };
            let read = |((tile, kept), Need { precision, .. })| (tile, form(precision, kept));
            let reads = [(row, a.kept), (column, b.kept)].into_iter().zip(needs).map(read).collect();
            return Plan::RunOn(task(Self::LowRank(needs)), reads);
        }
        let parts = rule.split(a, b);
        if parts.is_empty() {
            return Plan::Skip;
        }
        let mut reads: Reads = forms(&parts, a).map(|form| (row, form)).collect();
        let row_reads = reads.len();
        reads.extend(forms(&parts, b).map(|form| (column, form)));
        Plan::RunOn(task(Self::Dense { parts, row_reads }), reads)
    }
}

/// Subtracts some updates from a tile, in order, given the copies that were planned for each.
pub(super) fn subtract<'a>(
    node: &Node,
    rule: &Rule,
    tile: &mut Accumulator,
    updates: impl Iterator<Item = (&'a Update, &'a [Held])>,
) {
    // Dense terms go faster in long lists.
    let mut terms = Vec::new();
    for (update, operands) in updates {
        match update {
            Update::Dense { parts, row_reads } => {
                parts.iter().for_each(|part| node.count_columns(part.precision, part.strips.len() * STRIP));
                terms.extend(dense_terms(parts, operands.split_at(*row_reads)));
            }
            Update::LowRank(needs) => {
                if !terms.is_empty() {
                    tile.subtract(&std::mem::take(&mut terms));
                }
                let leading = |nth: usize| Leading {
                    tile: operand(&operands[nth..=nth], needs[nth].precision),
                    rank: needs[nth].rank,
                };
                tile.subtract_low_rank([0, 1].map(leading), rule.trimmed(), |norm| {
                    let precision = rule.for_pair(norm);
                    node.count_columns(precision, 1);
                    precision
                });
            }
        }
    }
    tile.subtract(&terms);
}

fn dense_terms<'a>(
    parts: &'a Parts,
    (row, column): (&'a [Held], &'a [Held]),
) -> impl Iterator<Item = Term<'a>> {
    // The last column of tiles may be narrower than the rule's.
    let strips = row.first().map_or(0, |tile| tile.numbers().cols().div_ceil(STRIP));
    parts.iter().filter(move |part| part.strips.start < strips).map(move |part| Term {
        a: operand(row, part.precision),
        b: operand(column, part.precision),
        strips: part.strips.start..part.strips.end.min(strips),
    })
}

/// The form that gives just this precision of a tile.
#[inline]
pub(super) fn form(precision: Precision, kept: Precision) -> Form<Precision> {
    if precision == kept { Form::Whole } else { Form::Narrowed(precision) }
}

/// The forms in which an update needs a tile: just the precisions of its parts, or the whole tile if one of
/// those is the precision that it is kept in.
fn forms(parts: &Parts, tile: &Norms) -> impl Iterator<Item = Form<Precision>> {
    let uses = |precision| parts.iter().any(|part| part.precision == precision);
    let whole = uses(tile.kept);
    let narrowed = Precision::ALL.into_iter().filter(move |&precision| !whole && uses(precision));
    narrowed.map(Form::Narrowed).chain(whole.then_some(Form::Whole))
}

#[inline]
fn operand(forms: &[Held], precision: Precision) -> &Cast {
    forms.iter().find_map(|held| held.cast(precision)).expect("the plan reads each precision that it uses")
}

/// Factors a diagonal tile that starts at `first_row` of the matrix.
pub(super) fn potrf(node: &Node, rule: &Rule, mut tile: Dense, first_row: usize) -> Ran {
    factor(&mut tile).map_err(|row| Failure::Pivot { site: first_row + row })?;
    keep(node, rule, rule.measure(&tile.strip_squares()), Original::lower(tile))
}

/// Replaces a tile by its Cholesky factor, or fails with the first row whose pivot is not clearly positive.
pub fn factor(tile: &mut Dense) -> Result<(), usize> {
    tile.cholesky().map_err(|pivot| pivot.index)?;
    (0..tile.rows()).find(|&row| tile.get(row, row).powi(2) < LEAST_PIVOT).map_or(Ok(()), Err)
}

/// Solves an updated tile with the whole diagonal tile, whose norms these are.
pub(super) fn trsm(node: &Node, rule: &Rule, tile: Dense, diagonal: &Held, its_norms: &Norms) -> Ran {
    let Some((tile, first)) = Unsolved::new(rule, tile) else { return announce(Summary::Nothing) };
    if first < Precision::F64
        && let Some(finished) = tile.solve(node, rule, (diagonal, its_norms), Precision::F32)?
    {
        return Ok(Some(finished));
    }
    tile.solve(node, rule, (diagonal, its_norms), Precision::F64)
}

/// A panel tile that has had all its updates.
pub enum Unsolved {
    /// With all its entries.
    Dense(Dense),
    /// Compressed.
    LowRank(Factors),
}

impl Unsolved {
    /// Also says in which precision the diagonal tile is likely to do. Nothing if the tile vanishes.
    pub(super) fn new(rule: &Rule, tile: Dense) -> Option<(Self, Precision)> {
        let norm = norm(&tile);
        if rule.vanishes(norm) {
            return None;
        }
        // The solved tile times the diagonal one is this tile, unless there is cancellation.
        Some(match rule.compress(&tile) {
            Some(factors) => (Self::LowRank(factors), rule.for_diagonal(norm)),
            None if rule.single_will_do(norm) => (Self::Dense(tile), Precision::F32),
            None => (Self::Dense(tile), Precision::F64),
        })
    }

    /// Finishes the tile, unless the result shows that this `precision` of the diagonal tile was too coarse.
    pub(super) fn solve(
        &self,
        node: &Node,
        rule: &Rule,
        (diagonal, its_norms): (&Held, &Norms),
        precision: Precision,
    ) -> Ran {
        let diagonal = operand(std::slice::from_ref(diagonal), precision);
        let (norms, tile) = match self {
            Self::LowRank(factors) => {
                let (norms, tile) = rule.keep_factors(&factors.solved_transposed(diagonal), its_norms);
                if !rule.diagonal_has_done(precision, &norms, its_norms) {
                    return Ok(None);
                }
                (norms, tile)
            }
            Self::Dense(tile) if precision == Precision::F32 => {
                let solved = tile.solved_in_single(diagonal);
                let norms = rule.keep(&solved.strip_squares(), its_norms);
                if !rule.single_has_done(&norms, its_norms) {
                    return Ok(None);
                }
                (norms, Original::from_singles(solved, norms.kept))
            }
            Self::Dense(tile) => {
                let mut solved = tile.clone();
                solved.solve_transposed(diagonal);
                let norms = rule.keep(&solved.strip_squares(), its_norms);
                (norms, Original::new(solved, norms.kept))
            }
        };
        keep(node, rule, norms, tile)
    }
}

/// Finishes a tile of the factor, and takes the memory for it and for its narrowings.
fn keep(node: &Node, rule: &Rule, norms: Norms, tile: Original) -> Ran {
    let (summary, size) = (Summary::Factor(norms), [tile.whole().rows(), tile.whole().cols()]);
    node.memory.take(copy_bytes(rule, size, Form::Whole, &summary))?;
    finish(summary, tile)
}

/// The most that a copy of a tile of the factor takes. A whole one keeps the narrowings that its readers make of it.
#[inline]
pub(crate) fn copy_bytes(
    rule: &Rule,
    [rows, cols]: [usize; 2],
    form: Form<Precision>,
    summary: &Summary,
) -> u64 {
    let size = |precision| match summary {
        // No reader asks for a low-rank tile in bfloat16.
        Summary::Factor(Norms { low_rank: Some(_), .. }) if precision == Precision::Bf16 => 0,
        Summary::Factor(Norms { low_rank: Some(profile), .. }) => profile.bytes(rows, cols, precision) as u64,
        _ => Cast::size(rows, cols, precision) as u64,
    };
    match (form, summary) {
        (Form::Narrowed(precision), _) => size(precision),
        (Form::Whole, Summary::Factor(norms)) => {
            rule.narrowings(norms.kept).chain([norms.kept]).map(size).sum()
        }
        (Form::Whole | Form::Sliced(_), _) => size(Precision::F64),
    }
}

/// The Frobenius norm.
fn norm(tile: &Dense) -> f64 {
    tile.strip_squares().iter().sum::<f64>().sqrt()
}
