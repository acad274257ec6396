//! Regressing a block on its predictors.

use geometry::SIBLINGS;
use tile::{BLANK, Bordered, Fingerprint, PANEL, Pivot, QUADS_IN_PANEL, QuadId, Square, TARGET_PANELS};

use super::nearby::{Member, Nearby};
use super::selection::select;
use super::workspace::Workspace;
use crate::faults::{self, Place};
use crate::methods::multiscale::matrix::Matrix;

/// The quads of a block.
pub(super) const TARGETS: usize = TARGET_PANELS * QUADS_IN_PANEL;
/// The method gives up if blocks that are as large as they may be leave this many times the whole matrix's budget.
pub(crate) const HOPELESS: f64 = 4.0;

/// A block's columns of the inverse factor.
pub(crate) struct Regression {
    /// The rows that they have, as numbers of quads in the level: the block's own, and then its predictors.
    pub quads: Vec<u32>,
    /// The columns, transposed, a panel after another.
    pub weights: Vec<Square>,
    /// The block's share of `tr F - 2 log det U`: the log-determinant, to first order.
    pub logdet: f64,
    /// The same but for rounding, from the pivots of its factor.
    pub log_pivots: f64,
    /// Of the entries behind each quad that the trace read, if nothing has gone wrong since they were generated.
    pub fingerprint: Fingerprint,
    /// A guess at its share of `|F|^2`.
    pub unexplained: f64,
}

/// Works on the blocks of one patch, one after another.
pub(crate) struct Regressor<'a> {
    pub(super) nearby: Nearby<'a>,
    pub(super) bordered: &'a mut Bordered,
    /// The targets, and then the predictors.
    pub(super) members: Vec<Member>,
    rows: Vec<Vec<QuadId>>,
}

impl<'a> Regressor<'a> {
    /// For a level of the matrix.
    pub fn new(matrix: &'a Matrix, level: usize, Workspace { quads, bordered }: &'a mut Workspace) -> Self {
        Self { nearby: Nearby::new(matrix, level, quads), bordered, members: Vec::new(), rows: Vec::new() }
    }

    /// Aims to add no more than `budget` to `|F|^2`.
    pub fn regress(&mut self, block: usize, budget: f64) -> Result<Regression, Pivot> {
        self.begin(block);
        let unexplained = select(self, block, budget)?;
        // Or `U` would not be triangular, and its diagonal would say nothing of its determinant.
        let is_earlier = |member: &Member| member.quad == 0 || (member.cell as usize) < block * SIBLINGS;
        assert!(self.members[TARGETS..].iter().all(is_earlier));
        let panels = self.members.len() / QUADS_IN_PANEL;
        let (mut weights, mut logdet) = (vec![BLANK; TARGET_PANELS * panels], 0.0);
        for (t, panel) in weights.chunks_mut(panels).enumerate() {
            (0..PANEL).for_each(|d| panel[t][d][d] = 1.0);
            self.bordered.express(panel);
            logdet -= (0..PANEL).map(|d| 2.0 * panel[t][d][d].ln() + 1.0).sum::<f64>();
        }
        // From the weights and the matrix alone, so that the factorization is not trusted.
        let (trace, mut fingerprint) = tile::trace_of_form(&weights, self.nearby.quads, &self.rows);
        for (nth, row) in self.rows.iter().enumerate() {
            let read = &row[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)];
            fingerprint += read.iter().map(|&id| self.nearby.balance(id)).sum::<Fingerprint>();
        }
        logdet += trace;
        faults::expose(Place::Trace, std::slice::from_mut(&mut logdet));
        Ok(Regression {
            quads: self.members.iter().map(Member::number).collect(),
            weights,
            logdet,
            log_pivots: self.bordered.logdet(),
            fingerprint,
            unexplained,
        })
    }

    /// Starts on a block, with no predictors.
    fn begin(&mut self, block: usize) {
        if self.nearby.quads.bytes() > Workspace::MOST_QUAD_BYTES {
            self.nearby.forget();
        }
        self.bordered.reset();
        let targets = itertools::iproduct!(block * SIBLINGS..(block + 1) * SIBLINGS, 1..QUADS_IN_PANEL as u8);
        self.members = targets.map(|(cell, quad)| self.nearby.member(cell as u32, quad)).collect();
        self.rows = vec![Vec::new(); TARGETS];
    }

    /// Adds a predictor, with as much of its row of the matrix as is at hand.
    pub(super) fn push(&mut self, member: Member, row: Vec<QuadId>) {
        self.members.push(member);
        self.rows.push(row);
    }

    /// Takes the new predictors into the factor. Returns the log-determinant of what they leave.
    pub(super) fn factor(&mut self) -> Result<f64, Pivot> {
        for (nth, (&member, row)) in self.members.iter().zip(&mut self.rows).enumerate() {
            self.nearby.extend(member, row, &self.members[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)]);
        }
        self.bordered.extend(self.nearby.quads, &self.rows)?;
        Ok(self.bordered.logdet())
    }
}
