//! The trace of a finished regression against another matrix than the one that it was made for.

use check::Group;
use geometry::SIBLINGS;
use tile::{QUAD, QUADS_IN_PANEL, QuadId, Square};

use super::Workspace;
use super::nearby::{Member, Nearby};
use crate::matrix::View;

/// Works on one block.
pub(crate) struct Tracer<'a>(Nearby<'a>);

impl<'a> Tracer<'a> {
    /// For a level of the matrix `D`.
    pub fn new(view: &'a View<'a>, workspace: &'a mut Workspace) -> Self {
        Self(Nearby::new(view, &mut workspace.foresight))
    }

    /// `tr(U' D U)`, for the `quads` and `weights` of a [`Regression`](super::Regression). With it comes the most by which
    /// the expansions of `D` have moved it.
    pub fn trace(&mut self, quads: &[u32], weights: &[Square]) -> (f64, f64) {
        let (Self(nearby), each) = (self, QUADS_IN_PANEL as u32);
        let members: Vec<_> =
            quads.iter().map(|quad| nearby.member(quad / each, (quad % each) as u8)).collect();
        let mut rows = vec![Vec::new(); members.len()];
        let (zeros, block) =
            (nearby.is_diagonal().then(|| QuadId::new(&[[0.0; QUAD]; QUAD])), |it: Member| {
                it.cell as usize / SIBLINGS
            });
        for (nth, (&member, row)) in members.iter().zip(&mut rows).enumerate() {
            let columns = &members[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)];
            match zeros {
                None => nearby.extend(member, row, columns),
                Some(zeros) => row.extend(columns.iter().map(|&column| {
                    if block(column) == block(member) { nearby.between(member, column) } else { zeros }
                })),
            }
        }
        let errors = nearby.errors(&members, &rows, &Group::all(nearby.cells(), quads, weights));
        (tile::unchecked_trace_of_form(weights, &rows), errors.expansions)
    }
}
