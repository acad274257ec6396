//! Taking the quads that a block may read out of a precedent's matrix.

use std::num::Wrapping;

use problem::predictors::Ranked;
use tile::{PANEL, QUADS_IN_PANEL};

use super::nearby::Nearby;
use super::regression::own_quads;
use super::workspace::{MOST_PREDICTORS, Workspace};
use crate::matrix::pair::factor_of_mark;
use crate::matrix::{Errors, View};
use crate::sheets::{Index, Made, Numbers};

/// All the members that a block may take, in their order. Nothing if they are too many.
pub(crate) fn members(block: usize, ranked: &Ranked) -> Option<Vec<u32>> {
    let members = Vec::from_iter(own_quads(block).chain(ranked.quads.iter().copied()));
    (members.len() + QUADS_IN_PANEL <= PANEL + MOST_PREDICTORS[0]).then_some(members)
}

/// Copies the quads that the `nth` block of an index is the first to read.
pub(crate) fn copy_first_read<'a>(
    view: &'a View<'a>,
    workspace: &'a mut Workspace,
    (index, nth): (Index, usize),
    made: &mut Made,
) {
    let (mut nearby, each) = (Nearby::new(view, &mut workspace.foresight), QUADS_IN_PANEL as u32);
    let members =
        Vec::from_iter(index.members(nth).iter().map(|it| nearby.member(it / each, (it % each) as u8)));
    let (mut names, mut wanted, mut row) = (index.names(nth), index.first_read(nth), Vec::new());
    let (mut columns, mut new) = (Vec::new(), Vec::new());
    for (nth, &member) in members.iter().enumerate() {
        let all = &members[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)];
        columns.clear();
        new.clear();
        row.clear();
        for (&column, &name) in all.iter().zip(names.split_off(..all.len()).expect("each row is listed")) {
            if name as usize / 2 == wanted.start {
                wanted.start += 1;
                columns.push(column);
                new.push(name);
            }
        }
        nearby.find_tiles(member, all);
        nearby.lengthen(member, &mut row, &columns);
        row.iter().for_each(|id| id.prefetch());
        for ((column, &name), &id) in columns.iter().zip(&new).zip(&row) {
            let [of_row, of_column] =
                [member, *column].map(|it| factor_of_mark(it.cell as usize, it.quad.into()));
            // A fingerprint is blind to the order of the numbers.
            let is_turned = id.is_transposed() != (member.cell < column.cell);
            made.sealed += id.seal() - of_row * of_column + Wrapping(u64::from(is_turned));
            made.quads[name as usize / 2] = Numbers::of(id.transposed_if(name % 2 == 1).get());
            made.errors[name as usize / 2] = Errors::of(id);
        }
    }
    made.sealed += Wrapping((wanted.start ^ wanted.end) as u64);
}
