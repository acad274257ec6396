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
use check::{Group, ORTHOGONALITY};
use geometry::SIBLINGS;
use graph::Failure;
use rustc_hash::FxHashMap;
use tile::{Aligned, BLANK, BlockBasis, Fingerprint, PANEL, QUADS_IN_PANEL, Quad, Square};

use super::errors::norm;
use super::store::tables;
use super::table::Table;
use super::{Errors, Extent, Matrix, Purpose};
use crate::scales::BLOCK;
use crate::shape::Shape;

/// What a second generation says of a pair of cells.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Witness {
    /// The fingerprint of the sources of its smooth quad, and of those of each other quad.
    sources: [Fingerprint; 2],
    pub errors: Errors,
}

impl Witness {
    /// From the fingerprints of its quads. The smooth one is its own source, as it can be made alone.
    pub(super) fn of_expansion(quads: &[Fingerprint; PANEL], errors: Errors) -> Self {
        Self { sources: [quads[0], quads.iter().sum()], errors }
    }

    fn of_all(sources: Fingerprint, errors: Errors) -> Self {
        Self { sources: [sources; 2], errors }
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

/// The fingerprint and the Frobenius norm of the entries between two cells. The norm is taken with the sites' scales.
type Generated = (Fingerprint, f64);

/// What a node has generated a second time, and what it has yet to check.
pub(super) struct Witnessed {
    /// By level from 1. The flag says that it does not rest on one first generation alone.
    pairs: Vec<Table<(Witness, bool)>>,
    /// For pairs of blocks of the finest level, the fingerprint and the norm of the entries between each two of their cells.
    entries: Table<Box<[Generated; PANEL]>>,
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
    /// What their [fingerprints](crate::regress::Regression::fingerprint) should add up to.
    pub sources: Fingerprint,
    /// The most by which the errors of expansions can have moved their traces.
    pub expansions: f64,
    /// Likewise for the rounding of entries and of rotations.
    pub rounding: f64,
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
            (witness.sources[1], witness.errors, *quads) =
                (details.of(1), witness.errors.beside(details.errors), PANEL);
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
            // Between two groups of variables, `|tr(V' E W)|` is at most `|E|` times the two groups' norms (Lemma 28).
            let groups: Vec<_> =
                groups.iter().map(|group| (places[group.first] / QUADS_IN_PANEL, group.norm)).collect();
            for (nth, &(a, of_a)) in groups.iter().enumerate() {
                for &(b, of_b) in &groups[..=nth] {
                    let (errors, weight) =
                        (witnesses.to([a, b], 0).errors, of_a * of_b * if a == b { 1.0 } else { 2.0 });
                    audit.expansions += weight * errors.expansions;
                    audit.rounding += weight * errors.rounding;
                }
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
            let (sources, size) = seen.unwrap_or_else(|| self.generated::<1>(a, b, 1)[0]);
            return Witness::of_all(sources, self.of_entries(cells, size));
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
            Witness::of_expansion(
                &tile::fingerprints(quads),
                Errors::of_expansion(&quads[..extent as usize], error),
            )
        } else {
            let below = self.of_blocks(level - 1, cells, Purpose::NextLevel);
            // The coarse variables are not rotated.
            if level == self.levels().len() {
                below
            } else {
                Witness { errors: below.errors.rotated(a == b), ..below }
            }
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
        Witness::of_all(above.whole(), above.errors.undone())
    }

    /// To all that is made of two blocks together: the next level's pair, or their own quads if they are mixed.
    fn of_blocks(&self, level: usize, blocks @ [a, b]: [usize; 2], purpose: Purpose) -> Witness {
        let extent = if self.is_mixed(level, blocks) { Extent::All } else { Extent::Smooth };
        let together = |child: &dyn Fn([usize; 2]) -> (Fingerprint, Errors)| {
            let pairs = itertools::iproduct!(0..SIBLINGS, 0..SIBLINGS).filter(|&(r, c)| a != b || r >= c);
            let mut sources = Wrapping(0);
            let children = pairs.map(|(r, c)| {
                let (more, errors) = child([r, c]);
                sources += more;
                ([r, c], errors)
            });
            let errors = Errors::of_block(children, a == b);
            Witness::of_all(sources, if extent == Extent::All { errors.mixed(a == b) } else { errors })
        };
        if level == 0 {
            let all = self.entries_between(blocks);
            return together(&|[r, c]| {
                let (sources, size) = all[r * SIBLINGS + c];
                (sources, self.of_entries([a * SIBLINGS + r, b * SIBLINGS + c], size))
            });
        }
        let kept = (extent == Extent::All && purpose == Purpose::NextLevel)
            .then(|| &self.witnessed().unrotated[level]);
        if let Some(witness) = kept.and_then(|kept| kept.with(blocks, |witness| *witness)) {
            return witness;
        }
        let witness = together(&|[r, c]| {
            let child = self.witness_for(level, [a * SIBLINGS + r, b * SIBLINGS + c], (extent, purpose));
            (if extent == Extent::All { child.whole() } else { child.of(0) }, child.errors)
        });
        kept.inspect(|kept| _ = kept.add(blocks, witness, |_, _| ()));
        witness
    }

    /// For each pair of cells of two blocks of the finest level, row after row.
    fn entries_between(&self, blocks @ [a, b]: [usize; 2]) -> [Generated; PANEL] {
        self.witnessed().entries.with(blocks, |all| **all).unwrap_or_else(|| {
            let row = |r: usize| {
                self.generated::<SIBLINGS>(
                    a * SIBLINGS + r,
                    b * SIBLINGS,
                    if a == b { r + 1 } else { SIBLINGS },
                )
            };
            let rows: [_; SIBLINGS] = std::array::from_fn(row);
            let all = *rows.as_flattened().first_chunk().expect("two blocks have a panel of pairs");
            self.witnessed().entries.add(blocks, Box::new(all), |_, _| ());
            all
        })
    }

    /// Of the entries between cell `a` and `count` cells from `first` on, and then zeros.
    fn generated<const MOST: usize>(&self, a: usize, first: usize, count: usize) -> [Generated; MOST] {
        let Aligned(squares) = &mut Aligned([BLANK; MOST]);
        self.entries.generate(a, first, &mut squares[..count]);
        let mut generated = [Generated::default(); MOST];
        for (b, generated, square) in itertools::izip!(first..first + count, &mut generated, squares) {
            generated.0 = tile::fingerprint(square.as_flattened());
            if self.basis.scales.is_some() {
                let [rows, columns] = [a, b].map(|cell| {
                    self.basis.scales_of(cell / SIBLINGS).as_chunks::<PANEL>().0[cell % SIBLINGS]
                });
                *square =
                    std::array::from_fn(|c| std::array::from_fn(|r| rows[r] * square[c][r] * columns[c]));
            }
            generated.1 = norm(square.as_flattened());
        }
        generated
    }

    /// The errors of a rotated pair of the finest level, whose scaled entries have this norm.
    fn of_entries(&self, cells @ [a, b]: [usize; 2], size: f64) -> Errors {
        Errors::of_entries(size, self.basis.mass(0, cells), self.accuracy).rotated(a == b)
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
            let scales =
                self.basis.scales.as_ref().filter(|_| level == 0).map(|_| self.basis.scales_of(block));
            let is_sound = (level == self.levels().len()
                || self
                    .basis
                    .rotations
                    .get(level, block)
                    .is_none_or(|it| is_orthogonal(it.basis(), scales) && it.has_sound_totals()))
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

/// Whether a block's basis is orthogonal, once any `scales` of its sites are divided out.
fn is_orthogonal(BlockBasis { rotations, mixing }: BlockBasis, scales: Option<&[f64; BLOCK]>) -> bool {
    let unscaled = scales.map(|scales| {
        let mut unscaled = Aligned(*rotations);
        let rows = unscaled.0.as_flattened_mut().iter_mut().zip(scales);
        rows.for_each(|(row, scale)| *row = row.map(|entry| entry / scale));
        unscaled
    });
    let rotations = unscaled.as_ref().map_or(rotations, |it| &it.0);
    let is_near = |a: &[Square], b: &[Square], diagonal: f64| {
        let Aligned(excess) = &mut Aligned(BLANK);
        (0..PANEL).for_each(|d| excess[d][d] = -diagonal);
        tile::add_products_transposed(excess, a, b);
        excess.as_flattened().iter().fold(true, |all, entry| all & (entry.abs() <= ORTHOGONALITY))
    };
    rotations.chunks(1).all(|rotation| is_near(rotation, rotation, 1.0))
        && mixing.is_none_or(|[a, b]| is_near(a, a, 1.0) && is_near(a, b, 0.0) && is_near(b, b, 1.0))
}
