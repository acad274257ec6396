//! The second witness to what the regressions and the coarse matrix were given.
//!
//! The check of second order sees a symmetric error only by its square, though it moves the answer in full. But an
//! entry has the same bits wherever it is generated, and so has an expansion. So two generations can be compared
//! exactly, by fingerprint. What both read from the dataset's cache is checked after its use. The argument is in
//! `journal/upper-levels.md`.

use std::num::Wrapping;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

use bytemuck::{Pod, Zeroable};
use geometry::{Hierarchy, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{Aligned, BLANK, BlockBasis, Fingerprint, PANEL, QUADS_IN_PANEL, Quad, Square};

use super::mixed::UNDOING_ERROR;
use super::store::tables;
use super::table::Table;
use super::{Extent, Matrix, Purpose};
use crate::check::{Group, ORTHOGONALITY};
use crate::graph::Failure;
use crate::methods::multiscale::shape::Shape;

/// What a second generation says of a pair of cells.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Witness {
    /// The fingerprint of the sources of its smooth quad, and of those of each other quad.
    sources: [Fingerprint; 2],
    /// A bound on the Frobenius norm of the error of all expansions in it.
    pub error: f64,
}

impl Witness {
    /// From the fingerprints of its quads. The smooth one is its own source, as it can be made alone.
    pub(super) fn of_expansion(quads: &[Fingerprint; PANEL], error: f64) -> Self {
        Self { sources: [quads[0], quads.iter().sum()], error }
    }

    fn of_all(sources: Fingerprint, error: f64) -> Self {
        Self { sources: [sources; 2], error }
    }

    /// The fingerprint of one quad's sources.
    pub(super) fn of(&self, quad: usize) -> Fingerprint {
        self.sources[quad.min(1)]
    }

    /// The sum of those over all quads, with the second counted twice.
    pub fn whole(&self) -> Fingerprint {
        self.sources[0] + Wrapping(PANEL as u64) * self.sources[1]
    }
}

/// What a node has generated a second time, and what it has yet to check.
pub(super) struct Witnessed {
    /// By level from 1. The flag says that it does not rest on one first generation alone.
    pairs: Vec<Table<(Witness, bool)>>,
    /// For pairs of blocks of the finest level, the fingerprint of the entries between each two of their cells.
    entries: Table<Box<[Fingerprint; PANEL]>>,
    /// By level from 1, for near pairs of mixed blocks below it. A band's may be from a node that rounds otherwise.
    unrotated: Vec<Table<Witness>>,
    /// By level and block: whether its basis or its moments were used since they were last checked.
    is_used: Vec<Vec<AtomicBool>>,
    used: Mutex<Vec<(usize, usize)>>,
    is_damaged: AtomicBool,
}

impl Witnessed {
    pub fn new(shape: &Shape) -> Self {
        let flags = |level| (0..shape.cells_in(level).div_ceil(SIBLINGS)).map(|_| false.into()).collect();
        let (pairs, entries) = (tables(shape), tables(shape).swap_remove(0));
        Self {
            pairs,
            entries,
            unrotated: tables(shape),
            is_used: (0..=shape.levels).map(flags).collect(),
            used: Mutex::default(),
            is_damaged: false.into(),
        }
    }

    /// Takes note of an expansion that was made for a patch. Most are made for several, and two that agree are witness enough.
    pub fn note(&self, level: usize, cells: [usize; 2], witness: Witness) {
        self.pairs[level - 1].add(cells, (witness, false), |old, new| old.1 |= old.0 == new.0);
    }

    /// Takes note of a second generation.
    pub fn confirm(&self, level: usize, cells: [usize; 2], witness: Witness) {
        self.pairs[level - 1].add(cells, (witness, true), |old, new| *old = new);
    }
}

/// What the audit of some blocks finds.
#[derive(Default)]
pub(crate) struct Audit {
    /// What their [fingerprints](crate::methods::multiscale::regress::Regression::fingerprint) should add up to.
    pub sources: Fingerprint,
    /// The most by which the errors of expansions can have moved their traces.
    pub error: f64,
}

/// The witnesses to the pairs among a patch's cells, each found when it is first wanted.
struct OfPatch<'a> {
    matrix: &'a Matrix,
    level: usize,
    cells: &'a [u32],
    /// For the lower half of the pairs, row after row, a place among those found.
    places: Vec<u32>,
    /// Each with how many of the pair's quads it vouches for. The first is for pairs that have none yet.
    found: Vec<(Witness, usize)>,
    /// All the cells of two mixed blocks share one.
    mixed: FxHashMap<[usize; 2], u32>,
}

impl<'a> OfPatch<'a> {
    fn new(matrix: &'a Matrix, level: usize, cells: &'a [u32]) -> Self {
        let places = vec![0; cells.len() * (cells.len() + 1) / 2];
        Self { matrix, level, cells, places, found: vec![Default::default()], mixed: FxHashMap::default() }
    }

    /// By the places of two cells, the later first, and for one of their quads.
    #[inline(always)]
    fn to(&mut self, [a, b]: [usize; 2], quad: usize) -> &Witness {
        let at = a * (a + 1) / 2 + b;
        while self.found[self.places[at] as usize].1 <= quad {
            self.find_more(at, [a, b].map(|place| self.cells[place] as usize));
        }
        &self.found[self.places[at] as usize].0
    }

    /// Above the finest level, mixed blocks have one witness to their smooth quads and another to the rest.
    #[cold]
    fn find_more(&mut self, at: usize, pair: [usize; 2]) {
        let Self { matrix, level, ref mut places, ref mut found, ref mut mixed, .. } = *self;
        let blocks = pair.map(|cell| cell / SIBLINGS);
        if places[at] > 0 {
            let details = matrix.of_blocks(level, blocks, Purpose::Own);
            let (witness, quads) = &mut found[places[at] as usize];
            (witness.sources[1], witness.error, *quads) =
                (details.of(1), witness.error + details.error, PANEL);
            return;
        }
        let mut add = |witness, quads| {
            found.push((witness, quads));
            found.len() as u32 - 1
        };
        places[at] = if matrix.is_mixed(level, blocks) {
            let quads = if level == 0 { PANEL } else { 1 };
            *mixed.entry(blocks).or_insert_with(|| add(matrix.of_smooth(level, blocks), quads))
        } else {
            add(matrix.witness(level, pair), PANEL)
        };
    }
}

impl Matrix {
    /// Each block is given by the places of its quads among those of the `cells`, and its groups.
    pub(crate) fn audit(
        &self,
        level: usize,
        cells: &[u32],
        blocks: impl Iterator<Item = (Vec<usize>, Vec<Group>)>,
    ) -> Audit {
        let (mut audit, mut witnesses) = (Audit::default(), OfPatch::new(self, level, cells));
        for (places, groups) in blocks {
            for (nth, &row) in places.iter().enumerate() {
                for &column in &places[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)] {
                    let is_transposed = row / QUADS_IN_PANEL < column / QUADS_IN_PANEL;
                    let (row, column) =
                        std::hint::select_unpredictable(is_transposed, (column, row), (row, column));
                    let pair = [row / QUADS_IN_PANEL, column / QUADS_IN_PANEL];
                    let quad = column % QUADS_IN_PANEL * QUADS_IN_PANEL + row % QUADS_IN_PANEL;
                    audit.sources += witnesses.to(pair, quad).of(quad)
                        + mark(pair.map(|at| cells[at] as usize), quad, is_transposed);
                }
            }
            // Between two groups of variables, `|tr(V' E W)|` is at most `|E|` times the two groups' norms (Lemma 15).
            let groups: Vec<_> =
                groups.iter().map(|group| (places[group.first] / QUADS_IN_PANEL, group.norm)).collect();
            for (nth, &(a, norm)) in groups.iter().enumerate() {
                let earlier: f64 =
                    groups[..nth].iter().map(|&(b, norm)| witnesses.to([a, b], 0).error * norm).sum();
                audit.error += norm * (2.0 * earlier + witnesses.to([a, a], 0).error * norm);
            }
        }
        audit
    }

    fn witnessed(&self) -> &Witnessed {
        self.witnessed.as_ref().expect("only an audited matrix is asked for a witness")
    }

    /// To a [pair](Self::pair), or to a square of the [coarse](Self::coarse) matrix.
    pub(crate) fn witness(&self, level: usize, cells: [usize; 2]) -> Witness {
        self.witness_for(level, cells, (Extent::All, Purpose::Own))
    }

    fn witness_for(
        &self,
        level: usize,
        cells @ [a, b]: [usize; 2],
        (extent, purpose): (Extent, Purpose),
    ) -> Witness {
        if level == 0 {
            let seen = self
                .witnessed()
                .entries
                .with(cells.map(|cell| cell / SIBLINGS), |all| all[a % SIBLINGS * SIBLINGS + b % SIBLINGS]);
            return Witness::of_all(seen.unwrap_or_else(|| self.generated::<1>(a, b, 1)[0]), 0.0);
        }
        let known = || {
            self.witnessed().pairs[level - 1]
                .with(cells, |&mut (witness, is_sure)| is_sure.then_some(witness))
                .flatten()
        };
        if let Some(witness) = (purpose == Purpose::Own).then(known).flatten() {
            return witness;
        }
        let (plan, is_near) = self.plan(level, cells, purpose);
        if let Some(witness) = is_near.then(known).flatten() {
            return witness;
        }
        let witness = if let (Some(far), Some(plan)) = (&self.far, plan) {
            let Aligned(quads) = &mut Aligned([Quad::default(); PANEL]);
            let (error, _) = far.expand(level, cells, &plan, &mut quads[..extent as usize]);
            self.note_use(level, cells);
            Witness::of_expansion(&tile::fingerprints(quads), error)
        } else {
            self.of_blocks(level - 1, cells, Purpose::NextLevel)
        };
        if is_near || purpose == Purpose::Own {
            self.witnessed().confirm(level, cells, witness);
        }
        witness
    }

    /// To the [smooth quads](Self::smooth_between) of two mixed blocks. At the finest level it is to all their quads.
    fn of_smooth(&self, level: usize, blocks: [usize; 2]) -> Witness {
        if level == 0 || self.is_near(level + 1, blocks) {
            return self.of_blocks(level, blocks, Purpose::NextLevel);
        }
        let above = self.witness(level + 1, blocks);
        Witness::of_all(
            above.whole(),
            above.error + UNDOING_ERROR * Hierarchy::sites_in_cell(level + 1) as f64,
        )
    }

    /// To all that is made of two blocks together: the next level's pair, or their own quads if they are mixed.
    fn of_blocks(&self, level: usize, blocks @ [a, b]: [usize; 2], purpose: Purpose) -> Witness {
        if level == 0 {
            return Witness::of_all(self.entries_between(blocks), 0.0);
        }
        let extent = if self.is_mixed(level, blocks) { Extent::All } else { Extent::Smooth };
        let kept = (extent == Extent::All && purpose == Purpose::NextLevel)
            .then(|| &self.witnessed().unrotated[level]);
        if let Some(witness) = kept.and_then(|kept| kept.with(blocks, |witness| *witness)) {
            return witness;
        }
        let (mut sources, mut squares) = (Wrapping(0), 0.0);
        for (r, c) in itertools::iproduct!(0..SIBLINGS, 0..SIBLINGS).filter(|&(r, c)| a != b || r >= c) {
            let child = self.witness_for(level, [a * SIBLINGS + r, b * SIBLINGS + c], (extent, purpose));
            sources += if extent == Extent::All { child.whole() } else { child.of(0) };
            // On the diagonal a child stands for its mirror image too. One on the diagonal is itself made symmetric.
            squares += child.error * child.error * if a == b { 2.0 } else { 1.0 };
        }
        let witness = Witness::of_all(sources, squares.sqrt());
        kept.inspect(|kept| _ = kept.add(blocks, witness, |_, _| ()));
        witness
    }

    /// The fingerprint of the entries between two blocks of the finest level.
    fn entries_between(&self, blocks @ [a, b]: [usize; 2]) -> Fingerprint {
        self.witnessed().entries.with(blocks, |all| all.iter().sum()).unwrap_or_else(|| {
            let row = |r: usize| {
                self.generated(a * SIBLINGS + r, b * SIBLINGS, if a == b { r + 1 } else { SIBLINGS })
            };
            let all: [Fingerprint; PANEL] =
                bytemuck::cast::<[[_; SIBLINGS]; SIBLINGS], _>(std::array::from_fn(row));
            self.witnessed().entries.add(blocks, Box::new(all), |_, _| ());
            all.iter().sum()
        })
    }

    /// The fingerprints of the entries between cell `a` and `count` cells from `first` on, and then zeros.
    fn generated<const MOST: usize>(&self, a: usize, first: usize, count: usize) -> [Fingerprint; MOST] {
        let Aligned(squares) = &mut Aligned([BLANK; MOST]);
        self.entries.generate(a, first, &mut squares[..count]);
        squares.each_ref().map(|square| tile::fingerprint(square.as_flattened()))
    }

    /// Must follow every use of the rotations, the mixings or the moments of these cells.
    #[inline]
    pub(crate) fn note_use<const N: usize>(&self, level: usize, cells: [usize; N]) {
        let Some(witnessed) = &self.witnessed else { return };
        for block in cells.map(|cell| cell / SIBLINGS) {
            let flag = &witnessed.is_used[level][block];
            if !flag.load(SeqCst) && !flag.swap(true, SeqCst) {
                witnessed.used.lock().unwrap_or_else(PoisonError::into_inner).push((level, block));
            }
        }
    }

    /// Fails unless all that this node has used of the dataset's cache is still sound. The log-determinant counts on
    /// the basis being orthogonal, and both generations of an expansion read the same moments.
    pub(crate) fn check_what_was_used(&self) -> Result<(), Failure> {
        let used = std::mem::take(&mut *self.witnessed().used.lock().unwrap_or_else(PoisonError::into_inner));
        for (level, block) in used {
            self.witnessed().is_used[level][block].store(false, SeqCst);
            let is_sound = (level == self.levels().len()
                || self.basis.rotations.get(level, block).is_none_or(|block| is_orthogonal(block.basis())))
                && (level == 0 || self.far.is_none() || self.basis.moments().are_intact(level, block));
            self.witnessed().is_damaged.fetch_or(!is_sound, SeqCst);
        }
        if self.witnessed().is_damaged.load(SeqCst) { Err(Failure::Damaged) } else { Ok(()) }
    }
}

/// Tells apart the quads between two blocks and their transposes, which may all come of the same entries.
#[inline]
pub(crate) fn mark([a, b]: [usize; 2], quad: usize, is_transposed: bool) -> Fingerprint {
    let quad = (b % SIBLINGS * SIBLINGS + a % SIBLINGS) * PANEL + quad;
    Wrapping(2 * quad as u64 + u64::from(is_transposed)) * Wrapping(0x9e37_79b9_7f4a_7c15)
}

fn is_orthogonal(BlockBasis { rotations, mixing }: BlockBasis) -> bool {
    let is_near = |a: &[Square], b: &[Square], diagonal: f64| {
        let Aligned(excess) = &mut Aligned(BLANK);
        (0..PANEL).for_each(|d| excess[d][d] = -diagonal);
        tile::add_products_transposed(excess, a, b);
        excess.as_flattened().iter().fold(true, |all, entry| all & (entry.abs() <= ORTHOGONALITY))
    };
    rotations.chunks(1).all(|rotation| is_near(rotation, rotation, 1.0))
        && mixing.is_none_or(|[a, b]| is_near(a, a, 1.0) && is_near(a, b, 0.0) && is_near(b, b, 1.0))
}
