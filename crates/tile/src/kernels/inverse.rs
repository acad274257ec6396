//! The part of `U U'` that lies between two blocks, and its way back from their variables to their sites.

use super::family::{Family, Job};
use super::mixing::{BlockBasis, MIXED_QUADS};
use super::quads::{Mask, QUAD, QUADS_IN_PANEL, Quad, combine};
use super::simd::Isa;
use crate::{Aligned, BLANK, PANEL, Square, TARGET_PANELS};

/// In a block.
const CELLS: usize = QUADS_IN_PANEL;

type Lanes = [f64; PANEL];

/// A block's columns of `U`, with their variables along the lanes, in the order of their quads.
pub struct SortedWeights {
    /// Their numbers in the level.
    quads: Vec<u32>,
    /// For each four of those.
    panels: Vec<Aligned<[Square; TARGET_PANELS]>>,
}

/// Some regressions' `U U'` between a block and an earlier one, or itself.
pub struct InverseBlock {
    /// By the later block's [panel](super::mixing), which lies along the lanes, and by the earlier block's cell.
    squares: Aligned<[[Square; CELLS]; QUADS_IN_PANEL]>,
    /// For each quad of the later block, those of the earlier one that it has sums with.
    masks: [Mask; PANEL],
}

impl SortedWeights {
    /// From [weights](crate::Weights), which are on these `quads`.
    pub fn new(quads: &[u32], weights: &[Square]) -> Self {
        Family::current().run(Sorting { quads, weights })
    }

    /// The numbers of its quads, in order.
    pub fn quads(&self) -> &[u32] {
        &self.quads
    }

    /// Adds the products between the first of these `blocks` and each of them. `places` has the place of each quad's block
    /// among the `sums`.
    pub fn add_products(&self, [first, last]: [usize; 2], places: &[u16], sums: &mut [InverseBlock]) {
        let before = |block: usize| self.quads.partition_point(|&quad| (quad as usize) < block * PANEL);
        let bounds = [first, first + 1, last + 1].map(before);
        Family::current().run(Multiplying { weights: self, bounds, places, sums });
    }
}

impl Default for InverseBlock {
    fn default() -> Self {
        Self { squares: Aligned([[BLANK; CELLS]; QUADS_IN_PANEL]), masks: [0; PANEL] }
    }
}

impl InverseBlock {
    /// The sums between the two blocks' smooth variables, if there are no others. Those of the later block lie along the lanes.
    pub fn smooth(&self) -> Option<Square> {
        let is_smooth =
            |(quad, mask): (usize, &Mask)| mask & if quad % QUADS_IN_PANEL == 0 { !0x1111 } else { !0 } == 0;
        let column = |variable: usize| self.squares.0[0][variable / QUAD][variable % QUAD];
        self.masks.iter().enumerate().all(is_smooth).then(|| std::array::from_fn(column))
    }

    /// Leaves zeros in place of such sums.
    pub fn clear_smooth(&mut self) {
        self.squares.0[0].iter_mut().for_each(|cell| cell[..QUAD].fill([0.0; PANEL]));
        self.masks.iter_mut().step_by(QUADS_IN_PANEL).for_each(|mask| *mask &= !0x1111);
    }

    /// Rotates it back to the sites, given the bases of the later block and of the earlier, and leaves zeros. `each` is shown
    /// every square that may not be zero, with its cells in those blocks. The earlier block's sites lie along the lanes.
    pub fn drain(&mut self, bases: [BlockBasis; 2], each: &mut dyn FnMut([usize; 2], &Square)) {
        Family::current().run(Draining { block: self, bases, each });
    }
}

struct Sorting<'a> {
    quads: &'a [u32],
    weights: &'a [Square],
}

impl Job for Sorting<'_> {
    type Output = SortedWeights;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> SortedWeights {
        let (quads, weights) = (self.quads, self.weights.as_flattened().as_chunks::<QUAD>().0);
        let mut order = Vec::from_iter(0..quads.len());
        order.sort_unstable_by_key(|&nth| quads[nth]);
        let (mut panels, mut panel) =
            (Vec::with_capacity(quads.len() / QUADS_IN_PANEL), Aligned([BLANK; TARGET_PANELS]));
        for four in order.chunks(QUADS_IN_PANEL) {
            for (square, weights) in panel.0.iter_mut().zip(weights.chunks(quads.len())) {
                for (place, &nth) in four.iter().enumerate() {
                    for (targets, to) in square.as_chunks_mut().0.iter_mut().enumerate() {
                        put(to, place, isa.transposed_if(true, &get(&weights[nth], targets)));
                    }
                }
            }
            panels.push(panel);
        }
        SortedWeights { quads: order.iter().map(|&nth| quads[nth]).collect(), panels }
    }
}

struct Multiplying<'a> {
    weights: &'a SortedWeights,
    /// Where the first block's quads start and end, and where the last block's end.
    bounds: [usize; 3],
    places: &'a [u16],
    sums: &'a mut [InverseBlock],
}

impl Job for Multiplying<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Self { weights: SortedWeights { quads, panels }, bounds: [start, middle, end], places, sums } =
            self;
        for first in (start - start % QUADS_IN_PANEL..end).step_by(QUADS_IN_PANEL) {
            let lanes = panels[first / QUADS_IN_PANEL].0.as_flattened();
            for earlier in start..middle {
                let (own, bit) =
                    (panels[earlier / QUADS_IN_PANEL].0.as_flattened(), quads[earlier] as usize % PANEL);
                let Aligned(products) =
                    &combine(isa, lanes, |t, v| own[t][earlier % QUADS_IN_PANEL * QUAD + v]);
                for later in first.max(start)..end.min(first + QUADS_IN_PANEL) {
                    let (sum, quad) = (&mut sums[usize::from(places[later])], quads[later] as usize % PANEL);
                    sum.masks[quad] |= 1 << bit;
                    let square = &mut sum.squares.0[quad % QUADS_IN_PANEL][bit / QUADS_IN_PANEL];
                    let columns = &mut square.as_chunks_mut::<QUAD>().0[bit % QUADS_IN_PANEL];
                    for (column, products) in columns.iter_mut().zip(products) {
                        let four = &mut column.as_chunks_mut().0[quad / QUADS_IN_PANEL];
                        *four = isa.add_multiple(*four, products.as_chunks().0[later % QUADS_IN_PANEL], 1.0);
                    }
                }
            }
        }
    }
}

struct Draining<'a> {
    block: &'a mut InverseBlock,
    bases: [BlockBasis<'a>; 2],
    each: &'a mut dyn FnMut([usize; 2], &Square),
}

impl Job for Draining<'_> {
    type Output = ();

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    fn run<I: Isa>(self, isa: I) {
        let Self { block: InverseBlock { squares: Aligned(squares), masks }, bases: [later, earlier], each } =
            self;
        let masks = std::mem::take(masks);
        // By the earlier block's cell: the later block's quads that have sums with its sites.
        let mut reached = [0; CELLS];
        for (quad, &mask) in masks.iter().enumerate() {
            for c in 0..CELLS {
                reached[c] |= Mask::from(depth(unmixed(earlier, mask), c) > 0) << quad;
            }
        }
        let Aligned([cells, [square, spare @ ..]]) = &mut Aligned([[BLANK; CELLS]; 2]);
        let mut of_panels = [0; QUADS_IN_PANEL];
        for (k, panel) in squares.iter_mut().enumerate() {
            let mask = masks[k..].iter().step_by(QUADS_IN_PANEL).fold(0, |all, mask| all | mask);
            of_panels[k] = unmix(isa, earlier, mask, panel, spare);
        }
        for c in (0..CELLS).filter(|&c| reached[c] != 0) {
            for k in 0..most_depth(reached[c]) {
                let given = &mut squares[k][c][..depth(of_panels[k], c) * QUAD];
                unrotate(isa, &earlier.rotations[c], given, square);
                given.fill([0.0; PANEL]);
                for (sites, columns) in square.as_chunks().0.iter().enumerate() {
                    for r in 0..CELLS {
                        put(
                            &mut cells[r].as_chunks_mut().0[k],
                            sites,
                            isa.transposed_if(true, &get(columns, r)),
                        );
                    }
                }
            }
            let mask = unmix(isa, later, reached[c], cells, spare);
            for r in (0..CELLS).filter(|&r| depth(mask, r) > 0) {
                unrotate(isa, &later.rotations[r], &cells[r][..depth(mask, r) * QUAD], square);
                each([r, c], square);
            }
        }
    }
}

/// How many of a cell's quads it takes to have all that are in a mask of its block's.
#[inline(always)]
fn depth(mask: Mask, cell: usize) -> usize {
    (Mask::BITS - (mask >> (cell * QUADS_IN_PANEL) & 0xf).leading_zeros()) as usize
}

#[inline(always)]
fn most_depth(mask: Mask) -> usize {
    depth(mask | mask >> 4 | mask >> 8 | mask >> 12, 0)
}

/// The quads that those of a mask are mixed from.
#[inline(always)]
fn unmixed(basis: BlockBasis, mask: Mask) -> Mask {
    if basis.mixing.is_some() && mask != 0 { mask | 0x3333 } else { mask }
}

/// Undoes any mixing of a panel of vectors, which are zero in the block's panels beyond the mask. Returns their mask then.
#[inline(always)]
fn unmix<I: Isa>(
    isa: I,
    basis: BlockBasis,
    mask: Mask,
    cells: &mut [Square; CELLS],
    spare: &mut [Square],
) -> Mask {
    if let Some(mixing) = basis.mixing.filter(|_| mask != 0) {
        let given = &mut spare[..most_depth(mask).min(MIXED_QUADS)];
        for (k, panel) in given.iter_mut().enumerate() {
            for (quad, cell) in panel.as_chunks_mut::<QUAD>().0.iter_mut().zip(&*cells) {
                *quad = cell.as_chunks().0[k];
            }
        }
        for (c, cell) in cells.iter_mut().enumerate() {
            for (k, quad) in cell.as_chunks_mut().0[..MIXED_QUADS].iter_mut().enumerate() {
                let weight = |v: usize, r: usize| mixing[v / PANEL % MIXED_QUADS][k][c * QUAD + r][v % PANEL];
                *quad = combine(isa, given.as_flattened(), weight).0;
            }
        }
    }
    unmixed(basis, mask)
}

/// Takes a panel of vectors from a cell's first few variables to its sites.
#[inline(always)]
fn unrotate<I: Isa>(isa: I, rotation: &Square, given: &[Lanes], sites: &mut Square) {
    for (quad, weights) in sites.as_chunks_mut().0.iter_mut().zip(rotation.as_chunks::<QUAD>().0) {
        *quad = combine(isa, given, |v, r| weights[r][v % PANEL]).0;
    }
}

/// The `nth` quad along the lanes of four columns.
#[inline(always)]
fn get([a, b, c, d]: &[Lanes; QUAD], nth: usize) -> Quad {
    [a.as_chunks().0[nth], b.as_chunks().0[nth], c.as_chunks().0[nth], d.as_chunks().0[nth]]
}

#[inline(always)]
fn put(columns: &mut [Lanes; QUAD], nth: usize, quad: Quad) {
    for (column, four) in columns.iter_mut().zip(quad) {
        column.as_chunks_mut().0[nth] = four;
    }
}
