//! The rotated covariances that nearby blocks share, each made when it is first wanted.

use std::array::from_fn;

use geometry::{Level, SIBLINGS};
use graph::faults::{self, Place};
use graph::{note_freed, note_kept};
use rustc_hash::FxHashMap;
use tile::{BLOCK_QUADS, Fingerprint, PANEL, QUADS_IN_PANEL, Quad, QuadId, Quads};

use super::workspace::Workspace;
use crate::matrix::audit::mark;
use crate::matrix::{Extent, Matrix, Pair};

/// Four variables of a cell: its smooth ones, or a third of its details.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub cell: u32,
    pub quad: u8,
    /// The cell's place among those that have been met.
    slot: u32,
}

impl Member {
    /// Its place among all the quads of its level.
    pub fn number(&self) -> u32 {
        self.cell * QUADS_IN_PANEL as u32 + u32::from(self.quad)
    }
}

/// What is known of two cells, in one word, since reading these misses the cache about as often as the quads do.
#[derive(Clone, Copy)]
struct Known(u32);

impl Known {
    const NOTHING: Self = Self(0);
    /// Enough for cells that are far apart, at a sixth of the arithmetic and a sixteenth of the memory.
    const SMOOTH: u32 = 1;
    /// All, in the [hope](Foresight) that details will be wanted.
    const UNASKED: u32 = 2;
    const ALL: u32 = 3;

    fn new(first: QuadId, extent: u32) -> Self {
        Self((first.index() as u32) << 3 | u32::from(first.is_transposed()) << 2 | extent)
    }

    fn needed(a: Member, b: Member) -> u32 {
        if a.quad | b.quad == 0 { Self::SMOOTH } else { Self::ALL }
    }

    /// That between two members of these cells, if it is known.
    #[inline]
    fn quad(self, a: Member, b: Member) -> Option<QuadId> {
        let first = self.first(Self::needed(a, b))?;
        let (row, column) =
            std::hint::select_unpredictable(first.is_transposed(), (b.quad, a.quad), (a.quad, b.quad));
        Some(first.at(row.into(), column.into()))
    }

    /// The first quad, if at least this much is known.
    fn first(self, extent: u32) -> Option<QuadId> {
        (self.0 & 3 >= extent).then(|| QuadId::new(self.0 as usize >> 3, self.0 & 4 != 0))
    }
}

/// Learns how often the details of a pair come to be wanted, by the separation of its cells.
///
/// Most pairs are first wanted for their smooth quad, as distant predictors of another block. Making all of a pair
/// later would generate its entries again. This changes what is kept, and no bit of it.
#[derive(Default)]
struct Foresight([[u32; 2]; 32]);

impl Foresight {
    /// With a smaller chance, the details cost more to make and keep than they are likely to save. The second is
    /// for the levels above the finest, where half of an expansion's cost is the same for one quad as for all.
    const LIKELY: [f64; 2] = [0.6, 0.5];

    /// How many pairs as far apart as these have been made, and of how many the details were wanted.
    fn counts(&mut self, separation: f64) -> &mut [u32; 2] {
        &mut self.0[((2.0 * separation) as usize).min(31)]
    }
}

/// The part of one level's matrix that a worker has made. It outlasts a patch, since the next is usually beside it.
#[derive(Default)]
pub(super) struct Made {
    /// The [identity](Matrix::identity) of the matrix, and the level.
    owner: Option<(u64, usize)>,
    quads: Quads,
    /// For each quad of an audited matrix, with its [`mark`].
    balances: Vec<Fingerprint>,
    slots: FxHashMap<u32, u32>,
    /// By slot.
    totals: Vec<[f64; PANEL]>,
    /// By the slots of the row and of the column.
    known: Vec<Vec<Known>>,
    foresight: Foresight,
    /// The most bytes of quads that it has had, whose pages it keeps.
    most: usize,
}

impl Drop for Made {
    fn drop(&mut self) {
        note_freed(self.most);
    }
}

impl Made {
    /// More than is made for any one pair of blocks.
    const LARGEST_STEP: usize = 4 * BLOCK_QUADS * size_of::<Quad>();

    /// For quads of this many bytes.
    pub fn with_room(bytes: usize) -> Self {
        let mut made = Self::default();
        made.quads.reserve(bytes);
        made.balances.reserve_exact(bytes / size_of::<Quad>());
        made
    }

    /// In a layer, one block can want several times what a workspace usually has. So the attempt is told of any growth, and
    /// may be stopped here.
    fn note_growth(&mut self) {
        if self.quads.bytes() > self.most {
            note_kept(self.quads.bytes() - self.most);
            self.most = self.quads.bytes();
            if self.most + Self::LARGEST_STEP > self.quads.room() {
                // They are copied as they move.
                note_kept(self.most);
                self.quads.reserve(2 * self.most);
                note_freed(self.most);
            }
        }
    }

    fn forget(&mut self) {
        self.quads.clear();
        self.balances.clear();
        self.slots.clear();
        self.totals.clear();
        self.known.clear();
    }
}

/// One level's centred matrix, by quads.
pub(super) struct Nearby<'a> {
    matrix: &'a Matrix,
    level: usize,
    made: &'a mut Made,
}

impl<'a> Nearby<'a> {
    pub fn new(matrix: &'a Matrix, level: usize, made: &'a mut Made) -> Self {
        let owner = Some((matrix.identity, level));
        if made.owner != owner {
            made.forget();
            (made.owner, made.foresight) = (owner, Foresight::default());
        }
        Self { matrix, level, made }
    }

    pub fn cells(&self) -> &'a Level {
        &self.matrix.levels()[self.level]
    }

    pub fn quads(&self) -> &Quads {
        &self.made.quads
    }

    /// Starts afresh if too much has been made. No member outlives this.
    pub fn make_room(&mut self) {
        if self.made.quads.bytes() > Workspace::MOST_QUAD_BYTES {
            self.made.forget();
        }
    }

    pub fn member(&mut self, cell: u32, quad: u8) -> Member {
        let Made { slots, known, totals, .. } = self.made;
        let slot = *slots.entry(cell).or_insert_with(|| {
            // This comes first, since it unwinds if a chunk of the sites cannot be had.
            totals.push(self.matrix.totals(self.level, cell as usize));
            known.push(Vec::new());
            known.len() as u32 - 1
        });
        Member { cell, quad, slot }
    }

    /// Lengthens a member's row of the matrix until it has all of these columns.
    pub fn extend(&mut self, of: Member, row: &mut Vec<QuadId>, columns: &[Member]) {
        row.reserve(columns.len().saturating_sub(row.len()));
        while let Some(missing @ [_, ..]) = columns.get(row.len()..) {
            let known = &self.made.known[of.slot as usize][..];
            for &column in missing {
                let Some(id) = known.get(column.slot as usize).and_then(|known| known.quad(of, column))
                else {
                    break;
                };
                row.push(id);
            }
            if let Some(&column) = columns.get(row.len()) {
                row.push(self.between(of, column));
            }
        }
    }

    /// The covariance of two members. Its bits do not depend on what was asked before.
    #[inline]
    pub fn between(&mut self, a: Member, b: Member) -> QuadId {
        self.known(a, b).quad(a, b).unwrap_or_else(|| {
            let (later, earlier) = if a.cell >= b.cell { (a, b) } else { (b, a) };
            self.learn(later, earlier);
            self.known(a, b).quad(a, b).expect("it was just made")
        })
    }

    /// The diagonal of a quad.
    pub fn variances(&self, id: QuadId) -> [f64; tile::QUAD] {
        let quad = self.made.quads.get(id);
        from_fn(|v| quad[v][v])
    }

    /// The [totals](Matrix::totals) of a member's variables.
    pub fn totals(&self, of: Member) -> [f64; tile::QUAD] {
        self.made.totals[of.slot as usize].as_chunks().0[usize::from(of.quad)]
    }

    /// The same, read from the basis again.
    pub fn fresh_totals(&self, of: Member) -> [f64; tile::QUAD] {
        self.matrix.totals(self.level, of.cell as usize).as_chunks().0[usize::from(of.quad)]
    }

    pub fn sill(&self) -> f64 {
        self.matrix.sill
    }

    /// What a quad's fingerprint lacks of that of its entries and its [`mark`].
    #[inline]
    pub fn balance(&self, id: QuadId) -> Fingerprint {
        self.made.balances[id.index()] + mark([0; 2], 0, id.is_transposed())
    }

    /// Makes the covariance of two members known, of which `a` is not in the earlier cell.
    #[inline(never)]
    fn learn(&mut self, a: Member, b: Member) {
        self.made.note_growth();
        let (cells, known, wanted) = (self.cells(), self.known(a, b), Known::needed(a, b));
        let is_mixed = [a, b].iter().any(|member| cells.is_mixed(member.cell as usize));
        // Above the finest level, the smooth quads of mixed blocks are far cheaper than all.
        let is_likely = (self.level == 0 || !is_mixed) && {
            let [made, detailed] =
                self.made.foresight.counts(cells.separation(a.cell as usize, b.cell as usize));
            *made += u32::from(known.first(Known::SMOOTH).is_none());
            *detailed += u32::from(wanted == Known::ALL);
            f64::from(*detailed) > Foresight::LIKELY[self.level.min(1)] * f64::from(*made)
                && self.made.quads.bytes() < Workspace::MOST_QUAD_BYTES
        };
        // A pair of which only the smooth quad was sent would have to be made again from the sites.
        let is_likely =
            is_likely && !self.matrix.has_only_smooth(self.level, [a.cell as usize, b.cell as usize]);
        let extent = if is_likely { wanted.max(Known::UNASKED) } else { wanted };
        let blocks = [a, b].map(|member| member.cell as usize / SIBLINGS);
        match (known.first(Known::UNASKED), is_mixed, extent) {
            (Some(first), false, _) => self.note(a, b, first, extent),
            (Some(_), true, _) => {
                for (a, b) in self.pairs(blocks).into_iter().filter(|(a, b)| a.cell >= b.cell) {
                    let first = self.known(a, b).first(Known::UNASKED).expect("they were made together");
                    self.note(a, b, first, extent);
                }
            }
            (None, false, _) => self.make(a, b, extent),
            (None, true, Known::SMOOTH) => self.make_mixed::<PANEL>(blocks, extent),
            (None, true, _) => self.make_mixed::<BLOCK_QUADS>(blocks, extent),
        }
    }

    #[inline]
    fn known(&self, a: Member, b: Member) -> Known {
        self.made.known[a.slot as usize].get(b.slot as usize).map_or(Known::NOTHING, |&known| known)
    }

    /// The pairs of cells of two blocks, column after column.
    fn pairs(&mut self, blocks: [usize; 2]) -> [(Member, Member); PANEL] {
        let mut cells = |block: usize| -> [_; SIBLINGS] {
            from_fn(|nth| self.member((block * SIBLINGS + nth) as u32, 0))
        };
        let (rows, columns) = (cells(blocks[0]), cells(blocks[1]));
        from_fn(|nth| (rows[nth % SIBLINGS], columns[nth / SIBLINGS]))
    }

    fn make(&mut self, a: Member, b: Member, extent: u32) {
        let (Made { quads, balances, .. }, cells) = (&mut *self.made, [a.cell as usize, b.cell as usize]);
        let wanted = if extent == Known::SMOOTH { Extent::Smooth } else { Extent::All };
        let (pair, count) = (quads.spare::<Pair>(), wanted as usize);
        self.matrix.pair(self.level, cells, wanted, pair);
        if self.matrix.is_audited() {
            balances.extend((0..count).map(|quad| pair.balances[quad] + mark(cells, quad, false)));
        }
        faults::expose(Place::Kept, pair.quads[..count].as_flattened_mut().as_flattened_mut());
        let first = self.made.quads.keep(count);
        self.note(a, b, first, extent);
    }

    /// A mixed variable has weight in all of its block, so the pairs of cells of two blocks are made together.
    fn make_mixed<const N: usize>(&mut self, blocks: [usize; 2], extent: u32) {
        let (pairs, each) = (self.pairs(blocks), N / PANEL);
        let Made { quads, balances, .. } = &mut *self.made;
        let made = quads.spare::<[Quad; N]>();
        let own = self.matrix.between_blocks(self.level, blocks, made);
        for ((made, own), (a, b)) in made.chunks_mut(each).zip(own.chunks(each)).zip(pairs) {
            let cells = [a.cell as usize, b.cell as usize];
            if self.matrix.is_audited() {
                balances.extend((0..each).map(|quad| own[quad] + mark(cells, quad, false)));
            }
            if a.cell >= b.cell {
                faults::expose(Place::Kept, made.as_flattened_mut().as_flattened_mut());
            }
        }
        let first = self.made.quads.keep(N).index();
        for (nth, (a, b)) in pairs.into_iter().enumerate().filter(|(_, (a, b))| a.cell >= b.cell) {
            self.note(a, b, QuadId::new(first + nth * each, false), extent);
        }
    }

    fn note(&mut self, a: Member, b: Member, first: QuadId, extent: u32) {
        for (row, column, first) in [(b, a, first.transposed()), (a, b, first)] {
            let row = &mut self.made.known[row.slot as usize];
            if row.len() <= column.slot as usize {
                row.resize((column.slot as usize + 1).next_multiple_of(64), Known::NOTHING);
            }
            row[column.slot as usize] = Known::new(first, extent);
        }
    }
}
