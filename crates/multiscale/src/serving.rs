//! Bringing a part's [sheets](crate::sheets) to hand. Those that the node lacks are fetched or made again.

use std::sync::Arc;

use geometry::SIBLINGS;
use graph::Failure;
use itertools::Itertools;
use problem::precedents::Sheet;
use tile::{BLANK, Intact, PANEL, QUAD, QUADS_IN_PANEL, Quad, Square};

use super::context::Context;
use super::matrix::{Maker, Readers};
use super::precedents::{Precedents, Sheets};
use super::regress::{Regressor, Workspace, copy_first_read, members};
use super::shape::FIRST_SHARED;
use super::sheets::{self, Index, Listed, Listing, Made, Numbers, Served};

/// Rounding to a step moves a trace by about this many steps, times the quad's weight.
const STEPS_IN_A_QUAD: f64 = 2.0;
/// Whatever its weight, a quad's step stays below about this share of what its variables add to their blocks' predictors.
const COARSEST: f64 = 1e-4;

/// What has sheets of its own. So a sheet does not depend on the gang.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Patch(usize),
    /// A tile of the coarse matrix.
    Coarse([usize; 2]),
}

/// The tasks' way to the precedents.
#[derive(Clone, Copy)]
pub(super) struct Server<'a> {
    context: &'a Context,
    precedents: &'a Precedents,
}

impl Context {
    /// If the attempt has precedents.
    pub fn server(&self) -> Option<Server<'_>> {
        Some(Server { context: self, precedents: self.precedents.as_ref()? })
    }
}

impl Server<'_> {
    /// A part of the point's matrix. If the attempt sets a precedent, each block is shown to `made` once its quads have been.
    pub fn open(
        self,
        part: Part,
        workspace: &mut Workspace,
        made: impl FnMut(usize),
    ) -> Result<Served, Failure> {
        let (Self { context, precedents }, number) = (self, self.number(part));
        let mut sheets = precedents.first_of(number, precedents.shelf.sheets(number));
        if count(&sheets) < precedents.earlier() {
            sheets = match part {
                Part::Patch(patch) if context.shape.level_of(patch).0 < FIRST_SHARED => {
                    self.restore_patch(patch, self.fetch(part), workspace)?
                }
                _ => self.restore_shared(part, workspace)?,
            };
        }
        if let Some(matrix) = precedents.newest().filter(|_| count(&sheets) == precedents.earlier()) {
            let maker = match part {
                Part::Patch(patch) => context.maker(0, patch),
                Part::Coarse(_) => Maker { matrix, readers: None },
            };
            let quads = self.extend((part, &mut sheets), maker, workspace, made)?;
            return Ok(Served::new(sheets, precedents.mixture(), quads, precedents.takes_only_the_last()));
        }
        let room = precedents.rooms().pop().unwrap_or_default();
        Ok(Served::new(sheets, precedents.mixture(), room, false))
    }

    /// After the last use of a part. Fails if anything that it was combined from has changed.
    pub fn close(self, part: Part, served: Served) -> Result<(), Failure> {
        let precedents = self.precedents;
        let is_intact = precedents.valid(self.number(part), &served.sheets) == served.sheets.len()
            && served.mixture == precedents.mixture();
        let room = served.finish().filter(|_| is_intact).ok_or_else(|| self.discard(part))?;
        precedents.rooms().push(room);
        Ok(())
    }

    /// For a part whose witness has disagreed. Returns the failure to announce.
    pub fn discard(self, part: Part) -> Failure {
        self.precedents.shelf.keep(self.number(part), Vec::new(), self.is_dear(part));
        Failure::Damaged
    }

    fn number(self, part: Part) -> usize {
        match part {
            Part::Patch(patch) => patch,
            Part::Coarse([i, j]) => self.context.shape.patches() + i * (i + 1) / 2 + j,
        }
    }

    /// Level 1 has a quarter of the bytes, but takes over twice as long to make again as the finest. Those above may take minutes.
    fn is_dear(self, part: Part) -> bool {
        !matches!(part, Part::Patch(patch) if self.context.shape.level_of(patch).0 == 0)
    }

    fn home(self, part: Part) -> usize {
        match part {
            Part::Patch(patch) => self.context.shape.home_of_patch(patch).node,
            Part::Coarse([i, j]) => self.context.shape.tiling.home(i, j).node,
        }
    }

    /// Adds the earlier precedents that a patch lacks.
    fn restore_patch(
        self,
        patch: usize,
        mut sheets: Sheets,
        workspace: &mut Workspace,
    ) -> Result<Sheets, Failure> {
        let (Self { context, precedents }, readers) = (self, Readers::new(self.context.shape));
        let level = context.shape.level_of(patch).0;
        readers.add(patch, |block| self.members(level, block).unwrap_or_default());
        for nth in count(&sheets)..precedents.earlier() {
            let maker = Maker { matrix: precedents.matrix(nth), readers: Some(&readers) };
            let room = self.extend((Part::Patch(patch), &mut sheets), maker, workspace, drop)?;
            precedents.rooms().push(room);
            (0..=level + 1).for_each(|level| maker.matrix.forget(level));
        }
        Ok(sheets)
    }

    /// The same for a part of a shared level, which is first asked for. All those of its node stand on much the same pairs, so they
    /// are restored together.
    fn restore_shared(self, part: Part, workspace: &mut Workspace) -> Result<Sheets, Failure> {
        let (Self { context, precedents }, node) = (self, self.home(part));
        let (shape, mut restored) = (&context.shape, precedents.restored());
        if let Some(sheets) = restored.remove(&self.number(part)) {
            return Ok(sheets);
        }
        let patches = shape.patches_on(node, FIRST_SHARED..shape.levels).map(Part::Patch);
        let tiles = (0..shape.tiling.tiles()).flat_map(|i| (0..=i).map(move |j| Part::Coarse([i, j])));
        let parts = patches.chain(tiles.filter(|&tile| self.home(tile) == node));
        let mut all = Vec::from_iter(parts.map(|part| (part, self.fetch(part))));
        for nth in 0..precedents.earlier() {
            if all.iter().any(|(_, sheets)| count(sheets) == nth) {
                context.fetch_predictors(node, FIRST_SHARED..shape.levels)?;
                let maker = Maker { matrix: precedents.matrix(nth), readers: context.shared_readers(node) };
                for (part, sheets) in all.iter_mut().filter(|(_, sheets)| count(sheets) == nth) {
                    let room = self.extend((*part, sheets), maker, workspace, drop)?;
                    precedents.rooms().push(room);
                }
                (0..=shape.levels).for_each(|level| maker.matrix.forget(level));
            }
        }
        restored.extend(all.into_iter().map(|(part, sheets)| (self.number(part), sheets)));
        Ok(restored.remove(&self.number(part)).expect("it is one of its node's"))
    }

    /// The node's sheets of a part, or else another node's if that has more of the earlier ones.
    fn fetch(self, part: Part) -> Sheets {
        let (precedents, number) = (self.precedents, self.number(part));
        let own = precedents.first_of(number, precedents.shelf.sheets(number));
        if count(&own) >= precedents.earlier() {
            return own;
        }
        let fetched = precedents.shelf.fetch(
            number,
            &precedents.names(number)[..=precedents.earlier()],
            self.is_dear(part),
        );
        let fetched =
            precedents.first_of(number, fetched.into_iter().take_while(|it| sheets::is_whole(it)).collect());
        if fetched.len() <= own.len() {
            return own;
        }
        precedents.shelf.keep(number, fetched.clone(), self.is_dear(part));
        fetched
    }

    /// Adds the sheet of the next precedent, whose matrix the `maker` has. The first comes with the index. Returns its quads, as
    /// [`sheets::remainder`] leaves them.
    fn extend(
        self,
        (part, sheets): (Part, &mut Sheets),
        maker: Maker,
        workspace: &mut Workspace,
        after: impl FnMut(usize),
    ) -> Result<Vec<Numbers>, Failure> {
        let (precedents, nth, number) = (self.precedents, count(sheets), self.number(part));
        let (names, room) = (precedents.names(number), precedents.rooms().pop().unwrap_or_default());
        let mut made = match sheets.first().map(|index| Index::of(index)) {
            Some(index) => {
                self.make((part, index), maker, workspace, Made::new(index.count(), room), after)?
            }
            None => {
                let (listing, made) = (self.list(part)?, Made::new);
                let mut made =
                    self.make((part, listing.index()), maker, workspace, made(listing.count(), room), after)?;
                let steps = self.steps((part, &listing), maker, workspace, &mut made)?;
                sheets.push(Arc::new(listing.sheet(names[0], steps.into_iter())));
                // No seal covers a list while it is being made.
                (self.list(part)? == listing).then_some(made).ok_or(Failure::Damaged)?
            }
        };
        let before = Vec::from_iter(sheets.iter().map(|sheet| &**sheet));
        let factors = &precedents.combination.precedents[nth].factors;
        let sheet: Sheet =
            sheets::remainder(names[nth + 1], &before, factors, &mut made).map_err(|_| self.discard(part))?;
        sheets.push(Arc::new(sheet));
        maker.matrix.check_what_was_used()?;
        let is_intact = maker.matrix.entries.covariance.is_intact() && precedents.combination.is_intact();
        if !is_intact || precedents.valid(number, sheets) < sheets.len() {
            return Err(self.discard(part));
        }
        precedents.shelf.keep(number, sheets.clone(), self.is_dear(part));
        Ok(made.quads)
    }

    /// All that a block may take: its own quads, and its kept predictors.
    fn members(self, level: usize, block: usize) -> Option<Vec<u32>> {
        let (kept, spare) = self.context.setup.predictors.kept(level, block)?;
        members(block, &kept.ranked(spare, block, self.context.shape.cells_in(level))?)
    }

    fn list(self, part: Part) -> Result<Listing, Failure> {
        let (context, shape) = (self.context, &self.context.shape);
        match part {
            Part::Patch(patch) => {
                let (level, blocks) = shape.patch(patch);
                let members = blocks.map(|block| self.members(level, block)).collect::<Option<Vec<_>>>();
                let members = members.ok_or_else(|| context.give_up())?;
                let listing = Listing::of_blocks(members.iter().map(Vec::as_slice), |quads| {
                    context.padding_between(level, quads)
                });
                Ok(listing.in_basis(
                    &context.basis,
                    level,
                    members.iter().flatten().map(|quad| quad / PANEL as u32),
                ))
            }
            Part::Coarse(tile) => {
                let mut listing = Listing::default();
                for [a, b] in shape.coarse_pairs(tile) {
                    let padding =
                        (a == b && shape.has_padding(shape.levels, a)).then(|| context.coarse_padding(a));
                    for bit in 0..PANEL {
                        let is_diagonal = a == b && bit % QUADS_IN_PANEL == bit / QUADS_IN_PANEL;
                        listing.push(is_diagonal, padding.map(|square| quad_of(&square, bit)));
                    }
                }
                let cells = shape.coarse_pairs(tile).flatten().map(|cell| cell as u32);
                Ok(listing.in_basis(&context.basis, shape.levels - 1, cells))
            }
        }
    }

    /// Writes a precedent's quads of a part.
    fn make(
        self,
        (part, index): (Part, Index),
        maker: Maker,
        workspace: &mut Workspace,
        mut made: Made,
        mut after: impl FnMut(usize),
    ) -> Result<Made, Failure> {
        let shape = &self.context.shape;
        match part {
            Part::Patch(patch) => {
                let (level, blocks) = shape.patch(patch);
                for (nth, block) in blocks.enumerate() {
                    copy_first_read(&maker.view(level), workspace, (index, nth), &mut made);
                    self.context.is_worth_going_on()?;
                    after(block);
                }
            }
            Part::Coarse(tile) => {
                let mut square = BLANK;
                for (nth, cells) in shape.coarse_pairs(tile).enumerate() {
                    let given = maker.coarse(cells, &mut square);
                    made.sealed += given.fingerprint;
                    made.errors[nth * PANEL..][..PANEL].fill(given.errors);
                    (0..PANEL)
                        .for_each(|bit| made.quads[nth * PANEL + bit] = Numbers::of(quad_of(&square, bit)));
                }
            }
        }
        Ok(made)
    }

    /// For each quad, the step that is wanted and the size of its entries, from the first precedent's. The rounding of each quad of
    /// a patch moves the trace about as much. The coarse matrix is small, and keeps all its digits.
    fn steps(
        self,
        (part, listing): (Part, &Listing),
        maker: Maker,
        workspace: &mut Workspace,
        made: &mut Made,
    ) -> Result<Vec<[f64; 2]>, Failure> {
        let (Self { context, precedents }, index) = (self, listing.index());
        let Part::Patch(patch) = part else { return Ok(made.sizes(PANEL).map(|size| [0.0, size]).collect()) };
        let (level, blocks) = context.shape.patch(patch);
        let share = blocks.len() as f64 / context.shape.blocks() as f64 / listing.count() as f64;
        let each = share * precedents.combination.rounding / STEPS_IN_A_QUAD;
        let mut weights = vec![0.0; listing.count()];
        index.with_noise(&mut made.quads, precedents.noise(0), |quads| {
            for (nth, block) in blocks.enumerate() {
                let (view, listed) = (maker.view(level), Listed::new(index, nth, quads));
                let norms = Regressor::weigh(&view, workspace, listed, block, each / COARSEST);
                index.add_weights(nth, &norms.map_err(|_| context.give_up())?, &mut weights);
            }
            Ok(())
        })?;
        Ok(weights.iter().zip(made.sizes(1)).map(|(weight, size)| [each / weight, size]).collect_vec())
    }
}

/// How many precedents some sheets are for.
fn count(sheets: &Sheets) -> usize {
    sheets.len().saturating_sub(1)
}

/// One quad of a square, by its place among the sixteen.
fn quad_of(square: &Square, bit: usize) -> Quad {
    std::array::from_fn(|c| square[bit / SIBLINGS * QUAD + c].as_chunks().0[bit % SIBLINGS])
}
