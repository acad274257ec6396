//! The rotated covariances that the blocks of one patch share, each made when it is first wanted.

use geometry::{Level, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{Aligned, BLOCK_QUADS, Fingerprint, PANEL, QUADS_IN_PANEL, Quad, QuadId, Quads};

use crate::faults::{self, Place};
use crate::methods::multiscale::matrix::audit::mark;
use crate::methods::multiscale::matrix::{Extent, Matrix, Pair};

/// Four variables of a cell: its smooth ones, or a third of its details.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub cell: u32,
    pub quad: u8,
    /// The cell's place among those that the patch has met.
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
    const ALL: u32 = 2;

    fn new(first: QuadId, extent: u32) -> Self {
        Self((first.index() as u32) << 3 | u32::from(first.is_transposed()) << 2 | extent)
    }

    /// The first quad, if at least this much is known.
    fn first(self, extent: u32) -> Option<QuadId> {
        (self.0 & 3 >= extent).then(|| QuadId::new(self.0 as usize >> 3, self.0 & 4 != 0))
    }
}

/// The part of one level's matrix that a patch has needed so far.
pub(super) struct Nearby<'a> {
    matrix: &'a Matrix,
    level: usize,
    pub quads: &'a mut Quads,
    /// For each quad, with its [`mark`].
    balances: Vec<Fingerprint>,
    slots: FxHashMap<u32, u32>,
    /// By the slots of the row and of the column.
    known: Vec<Vec<Known>>,
    pair: Pair,
}

impl<'a> Nearby<'a> {
    pub fn new(matrix: &'a Matrix, level: usize, quads: &'a mut Quads) -> Self {
        quads.clear();
        let (balances, slots, known, pair) = Default::default();
        Self { matrix, level, quads, balances, slots, known, pair }
    }

    pub fn cells(&self) -> &'a Level {
        &self.matrix.levels()[self.level]
    }

    /// Starts afresh. No member outlives this.
    pub fn forget(&mut self) {
        self.quads.clear();
        self.balances.clear();
        self.slots.clear();
        self.known.clear();
    }

    pub fn member(&mut self, cell: u32, quad: u8) -> Member {
        let slot = *self.slots.entry(cell).or_insert_with(|| {
            self.known.push(Vec::new());
            self.known.len() as u32 - 1
        });
        Member { cell, quad, slot }
    }

    /// Lengthens a member's row of the matrix until it has all of these columns.
    pub fn extend(&mut self, of: Member, row: &mut Vec<QuadId>, columns: &[Member]) {
        let missing = columns.get(row.len()..).unwrap_or_default();
        row.reserve(missing.len());
        for &column in missing {
            let id = self.between(of, column);
            self.quads.prefetch(id);
            row.push(id);
        }
    }

    /// The covariance of two members. Its bits do not depend on what was asked before.
    #[inline]
    pub fn between(&mut self, a: Member, b: Member) -> QuadId {
        let extent = if a.quad | b.quad == 0 { Known::SMOOTH } else { Known::ALL };
        let first =
            match self.known[a.slot as usize].get(b.slot as usize).and_then(|known| known.first(extent)) {
                Some(first) => first,
                None if a.cell >= b.cell => self.make(a, b, extent),
                None => self.make(b, a, extent).transposed(),
            };
        let (row, column) = if a.cell >= b.cell { (a.quad, b.quad) } else { (b.quad, a.quad) };
        first.at(row.into(), column.into())
    }

    /// What a quad's fingerprint lacks of that of its entries and its [`mark`].
    #[inline]
    pub fn balance(&self, id: QuadId) -> Fingerprint {
        self.balances[id.index()] + mark([0; 2], 0, id.is_transposed())
    }

    #[inline(never)]
    fn make(&mut self, a: Member, b: Member, extent: u32) -> QuadId {
        if [a, b].iter().any(|member| self.cells().is_mixed(member.cell as usize)) {
            let blocks = [a, b].map(|member| member.cell as usize / SIBLINGS);
            match extent {
                Known::SMOOTH => self.make_mixed::<PANEL>(blocks, extent),
                _ => self.make_mixed::<BLOCK_QUADS>(blocks, extent),
            }
            return self.known[a.slot as usize][b.slot as usize].first(extent).expect("it was just made");
        }
        let cells = [a.cell as usize, b.cell as usize];
        let wanted = if extent == Known::SMOOTH { Extent::Smooth } else { Extent::All };
        self.matrix.pair(self.level, cells, wanted, &mut self.pair);
        let (quads, balances) = (&mut self.pair.quads[..wanted as usize], &self.pair.balances);
        self.balances.extend((0..quads.len()).map(|quad| balances[quad] + mark(cells, quad, false)));
        faults::expose(Place::Kept, quads.as_flattened_mut().as_flattened_mut());
        let first = self.quads.extend(quads);
        self.note(a, b, first, extent);
        first
    }

    /// A mixed variable has weight in all of its block, so the pairs of cells of two blocks are made together.
    fn make_mixed<const N: usize>(&mut self, blocks: [usize; 2], extent: u32) {
        let Aligned(quads) = &mut Aligned([Quad::default(); N]);
        let (balances, each) = (self.matrix.between_blocks(self.level, blocks, quads), N / PANEL);
        let members: [[_; SIBLINGS]; 2] =
            blocks.map(|block| std::array::from_fn(|nth| self.member((block * SIBLINGS + nth) as u32, 0)));
        for (nth, (quads, balances)) in quads.chunks_mut(each).zip(balances.chunks(each)).enumerate() {
            let (a, b) = (members[0][nth % SIBLINGS], members[1][nth / SIBLINGS]);
            if a.cell >= b.cell {
                let cells = [a.cell as usize, b.cell as usize];
                self.balances.extend((0..each).map(|quad| balances[quad] + mark(cells, quad, false)));
                faults::expose(Place::Kept, quads.as_flattened_mut().as_flattened_mut());
                let first = self.quads.extend(quads);
                self.note(a, b, first, extent);
            }
        }
    }

    fn note(&mut self, a: Member, b: Member, first: QuadId, extent: u32) {
        let slots = self.known.len();
        for (row, column, first) in [(b, a, first.transposed()), (a, b, first)] {
            let row = &mut self.known[row.slot as usize];
            row.resize(slots, Known::NOTHING);
            row[column.slot as usize] = Known::new(first, extent);
        }
    }
}
