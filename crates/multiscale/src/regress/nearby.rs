//! The covariances round one block, each found in the node's store, or made when it is first wanted.

use std::array::from_fn;
use std::hint::select_unpredictable;
use std::num::Wrapping;

use check::Group;
use geometry::{Level, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{Fingerprint, PANEL, QUADS_IN_PANEL, QuadId, Quads};

use super::foresight::Foresight;
use crate::matrix::pair::{ALL, SMOOTH, factor_of_mark};
use crate::matrix::slot::Kept;
use crate::matrix::{Block, Errors, Tile, View};

/// The quads that a usual regression names.
const USUAL_NAMES: usize = 8_192;

/// So many tiles are fetched together.
const AT_ONCE: usize = 64;

/// Four variables of a cell: its smooth ones, or a third of its details.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub cell: u32,
    pub quad: u8,
    /// Its block's place among those that have been met.
    place: u16,
}

impl Member {
    /// Its place among all the quads of its level.
    pub fn number(&self) -> u32 {
        self.cell * QUADS_IN_PANEL as u32 + u32::from(self.quad)
    }
}

/// What the audit of a block finds.
pub(crate) struct Audit {
    /// What the fingerprint of the quads in its rows must be.
    pub sealed: Fingerprint,
    /// The most by which the errors in those can have moved its trace.
    pub errors: Errors,
}

/// One level's matrix, by quads.
pub(super) struct Nearby<'a> {
    view: &'a View<'a>,
    foresight: &'a mut Foresight,
    quads: Quads<'a>,
    /// For each of those, its seal and its pair's errors. Few are ever read.
    sealed: Vec<(&'a Fingerprint, &'a Errors)>,
    /// Of the blocks that have been met.
    places: FxHashMap<u32, u16>,
    blocks: Vec<Block<'a>>,
    /// For each of those, how many of the members it has found its tiles with.
    found: Vec<usize>,
    /// For the lower half of the pairs of those, row after row.
    tiles: Vec<Option<&'a Tile>>,
}

impl<'a> Nearby<'a> {
    pub fn new(view: &'a View<'a>, foresight: &'a mut Foresight) -> Self {
        let (quads, sealed) = (Quads::with_capacity(USUAL_NAMES), Vec::with_capacity(USUAL_NAMES));
        Self {
            view,
            foresight,
            quads,
            sealed,
            places: FxHashMap::default(),
            blocks: Vec::new(),
            found: Vec::new(),
            tiles: Vec::new(),
        }
    }

    pub fn cells(&self) -> &'a Level {
        &self.view.matrix().levels()[self.view.level]
    }

    pub fn level(&self) -> usize {
        self.view.level
    }

    /// Those that have been named so far.
    pub fn quads(&self) -> &Quads<'a> {
        &self.quads
    }

    pub fn member(&mut self, cell: u32, quad: u8) -> Member {
        let count = self.places.len();
        let place = *self.places.entry(cell / SIBLINGS as u32).or_insert_with(|| {
            self.tiles.resize(self.tiles.len() + count + 1, None);
            self.blocks.push(self.view.block(cell as usize / SIBLINGS));
            self.found.push(0);
            count as u16
        });
        Member { cell, quad, place }
    }

    /// Lengthens a member's row of the matrix until it has all of these columns.
    pub fn extend(&mut self, of: Member, row: &mut Vec<QuadId>, columns: &[Member]) {
        let missing = columns.get(row.len()..).unwrap_or_default();
        self.find_tiles(of.place.into(), columns);
        row.extend(missing.iter().map(|&column| self.between(of, column)));
    }

    /// Finds a block's tiles with the members that are new to it. Few are in the cache, so all are asked for before any is read.
    fn find_tiles(&mut self, place: usize, members: &[Member]) {
        let (own, new) = (self.blocks[place], members.get(self.found[place]..).unwrap_or_default());
        self.found[place] += new.len();
        for some in new.chunks(AT_ONCE) {
            let (mut lacking, mut count) = ([0; AT_ONCE], 0);
            for member in some {
                lacking[count % AT_ONCE] = member.place;
                count += usize::from(self.tiles[pair_of(place, member.place.into())].is_none());
            }
            let lacking = || lacking[..count].iter().map(|&other| usize::from(other));
            lacking().for_each(|other| own.prefetch(self.blocks[other]));
            for other in lacking() {
                self.tiles[pair_of(place, other)].get_or_insert_with(|| own.tile(self.blocks[other]));
            }
        }
    }

    /// The covariance of two members. Its bits do not depend on what was asked before.
    #[inline(always)]
    pub fn between(&mut self, a: Member, b: Member) -> QuadId {
        let is_transposed = a.cell < b.cell;
        let (a, b) = select_unpredictable(is_transposed, (b, a), (a, b));
        let (cells, bit) = ([a.cell as usize, b.cell as usize], usize::from(b.quad * 4 + a.quad) % PANEL);
        let at = pair_of(a.place.into(), b.place.into());
        let Kept { quad, seal, errors } = loop {
            match self.tiles[at].and_then(|tile| tile.slot(cells).get(bit)) {
                Some(kept) => break kept,
                None => self.learn(at, cells, bit),
            }
        };
        self.sealed.push((seal, errors));
        self.quads.name(quad, is_transposed)
    }

    /// Names a quad of zeros.
    pub fn zeros(&mut self) -> QuadId {
        self.sealed.push((&Wrapping(0), &Errors { expansions: 0.0, rounding: 0.0 }));
        self.quads.name(&[[0.0; tile::QUAD]; tile::QUAD], false)
    }

    /// Whether the matrix is zero between any two sites, and so between any two blocks.
    pub fn is_diagonal(&self) -> bool {
        self.view.matrix().entries.covariance.is_diagonal()
    }

    /// The diagonal of a quad.
    pub fn variances(&self, id: QuadId) -> [f64; tile::QUAD] {
        let quad = self.quads.get(id);
        from_fn(|v| quad[v][v])
    }

    /// The [totals](crate::matrix::Matrix::totals) of a member's variables, as the basis has them now.
    pub fn totals(&self, of: Member) -> [f64; tile::QUAD] {
        self.view.matrix().totals(self.view.level, of.cell as usize).as_chunks().0[usize::from(of.quad)]
    }

    pub fn sill(&self) -> f64 {
        self.view.matrix().sill
    }

    /// For the `rows` of a finished regression, each as far as the end of its square on the diagonal. The `groups` are those of
    /// its weights.
    pub fn audit(&self, members: &[Member], rows: &[Vec<QuadId>], groups: &[Group]) -> Audit {
        let factor = |member: &Member| factor_of_mark(member.cell as usize, member.quad.into());
        let (mut sealed, mut of_columns) = (Wrapping(0), Wrapping(0));
        for (first, panel) in (0..).step_by(QUADS_IN_PANEL).zip(members.chunks(QUADS_IN_PANEL)) {
            of_columns += panel.iter().map(factor).sum::<Fingerprint>();
            for (nth, (member, row)) in (first..).zip(panel.iter().zip(&rows[first..])) {
                rows.get(nth + 1)
                    .into_iter()
                    .flatten()
                    .for_each(|id| tile::prefetch(self.sealed[id.index()].0));
                sealed -= factor(member) * of_columns;
                for (column, id) in members.iter().zip(&row[..first + QUADS_IN_PANEL]) {
                    // A fingerprint is blind to the order of the numbers.
                    let is_turned = id.is_transposed() != (member.cell < column.cell);
                    sealed += self.sealed[id.index()].0 + Wrapping(u64::from(is_turned));
                }
            }
        }
        Audit { sealed, errors: self.errors(members, rows, groups) }
    }

    /// The [errors](Audit::errors) alone.
    pub fn errors(&self, members: &[Member], rows: &[Vec<QuadId>], groups: &[Group]) -> Errors {
        let mut errors = Errors::default();
        // Of two mixed blocks, the errors of the details include those of the smooth variables. So a detail stands for its group.
        let mut standing = Vec::from_iter(groups.iter().map(|group| (group.first, group.norm)));
        for (nth, member) in members.iter().enumerate().filter(|(_, member)| member.quad > 0) {
            standing[groups.partition_point(|group| group.cells.end <= member.cell as usize)].0 = nth;
        }
        standing.sort_unstable_by_key(|&(nth, _)| nth);
        // Between two groups of variables, `|tr(V' E W)|` is at most `|E|` times the two groups' norms (Lemma 28).
        for (count, &(a, of_a)) in standing.iter().enumerate() {
            let mut of_row = Errors::default();
            for &(b, of_b) in &standing[..=count] {
                let (own, weight) =
                    (self.sealed[rows[a][b].index()].1, if a == b { of_b } else { 2.0 * of_b });
                of_row.expansions += weight * own.expansions;
                of_row.rounding += weight * own.rounding;
            }
            errors.expansions += of_a * of_row.expansions;
            errors.rounding += of_a * of_row.rounding;
        }
        errors
    }

    /// Finds a tile if it is new, or else makes a quad of it.
    #[cold]
    fn learn(&mut self, at: usize, cells: [usize; 2], bit: usize) {
        let (view, level) = (self.view, self.cells());
        let Some(tile) = self.tiles[at] else {
            self.tiles[at] = Some(view.block(cells[0] / SIBLINGS).tile(view.block(cells[1] / SIBLINGS)));
            return;
        };
        let is_new = tile.slot(cells).mask() == 0;
        view.learn(tile, cells, bit, || {
            if self.foresight.expects_details((view.level, level), cells, is_new, bit > 0) {
                ALL
            } else {
                SMOOTH
            }
        });
    }
}

/// The place of two blocks' tile among [all](Nearby::tiles), from their own places.
#[inline(always)]
fn pair_of(a: usize, b: usize) -> usize {
    a.max(b) * (a.max(b) + 1) / 2 + a.min(b)
}
