//! The covariances of two cells of a plane or a sphere, from a radial function's derivatives and the cells' moments.
//!
//! A site has a complex coordinate `z` about its cell's centre. A *term* `(m, k)` has the degree `m + 2k`. In the plane it is the
//! function `z^m |z|^2k / (k! (m + k)!)`, and on either surface the Laplacian takes it to the term `(m, k - 1)`. A radial function has
//! the same Laplacian by both of its points. So the coefficient of two terms depends only on their two `m`, and on the sum of their `k`.
//! Once each cell is turned to face the other, real parts meet only real parts. Lemma 37 of `docs/method.md` has the recurrences.

use super::family::{Family, Job};
use super::prefetch::into_l2;
use super::quads::{Mask, QUAD, QUADS_IN_PANEL, Quad, sides};
use super::simd::{Complexes, Isa, Solving, Vector};
use super::unroll;
use crate::{Aligned, PANEL};

/// One more than the highest degree.
const ORDER: usize = 20;
/// The powers of the Laplacian that there is room for, in whole vectors.
const POWERS: usize = 12;
/// The most terms of the second cell that are summed together: those below degree 8.
const GROUP: usize = 20;
const TERMS: usize = Radial::terms(ORDER);

/// One moment of each of four variables: its real part, and then its imaginary part.
type Four = [f64; 2 * QUAD];

/// The moments of a cell, by quad and then by term.
pub type RadialMoments = [[Four; TERMS]; QUADS_IN_PANEL];

/// The `[m, k]` of each term, in order of degree and then of `k`.
const EXPONENTS: [[usize; 2]; TERMS] = {
    let (mut all, mut nth, mut degree) = ([[0; 2]; TERMS], 0, 0);
    while nth < all.len() {
        degree += (nth == Radial::terms(degree + 1)) as usize;
        let k = nth - Radial::terms(degree);
        all[nth] = [degree - 2 * k, k];
        nth += 1;
    }
    all
};

/// Where the coefficients of each term of the first cell begin.
static OFFSETS: [u32; TERMS] = {
    let (mut offsets, mut nth) = ([0; TERMS], 0);
    while nth < TERMS {
        offsets[nth] = 2 * (EXPONENTS[nth][0] * ORDER * POWERS + EXPONENTS[nth][1]) as u32;
        nth += 1;
    }
    offsets
};

/// The numbers from zero, each twice over.
static COUNTING: Aligned<[[f64; 2]; ORDER]> = {
    let (mut pairs, mut nth) = ([[0.0; 2]; ORDER], 0);
    while nth < ORDER {
        pairs[nth] = [nth as f64; 2];
        nth += 1;
    }
    Aligned(pairs)
};

/// One pair of cells, and the function between them.
pub struct Facing {
    /// The degrees of two terms add up to less than this.
    pub order: usize,
    /// For the rows and for the columns, a term's own degree is less than this, which is at most the order.
    pub sides: [usize; 2],
    /// Each derivative by the squared distance, at the centres, times that power of the squared distance.
    pub derivatives: [f64; ORDER],
    /// The squared tangent of half the angle between the centres. Zero in the plane.
    pub curvature: f64,
    /// For the rows and for the columns, the complex factor that turns and scales the cell's coordinate.
    pub turns: [[f64; 2]; 2],
}

type Coefficients = Aligned<[[[f64; 2]; POWERS]; ORDER]>;
/// Likewise, with a spare row that the recurrence reads and does not use.
type Laplacians = Aligned<[[[f64; 2]; POWERS]; ORDER + 1]>;

/// The room to expand a radial function in. Each expansion writes all that it reads, so no fault outlives one.
pub struct Radial {
    /// By derivative and by power of the Laplacian, each twice over. The recurrence over `m` takes them into the second.
    laplacians: Box<[Laplacians; 2]>,
    /// By the two `m` and the sum of the `k`: that of the real parts, and minus that of the imaginary parts.
    coefficients: Vec<Coefficients>,
    /// The turned moments of up to two quads of rows, and their local expansion about the other cell.
    sums: Box<Aligned<[[[Four; 2]; TERMS]; 2]>>,
    turns: Box<[Turn; 2]>,
    /// For a [checksum](Self::checksum), the sum of each cell's quads of moments.
    summed: Vec<Aligned<[Four; TERMS]>>,
}

impl Default for Radial {
    fn default() -> Self {
        Self {
            laplacians: Box::new([Aligned([[[0.0; 2]; POWERS]; ORDER + 1]); 2]),
            coefficients: vec![Aligned([[[0.0; 2]; POWERS]; ORDER]); ORDER],
            sums: Box::new(Aligned([[[[0.0; 2 * QUAD]; 2]; TERMS]; 2])),
            turns: Box::default(),
            summed: Vec::new(),
        }
    }
}

impl Radial {
    /// The highest [order](Facing::order).
    pub const MOST_ORDER: usize = ORDER;

    /// How many terms have a degree below this.
    pub const fn terms(order: usize) -> usize {
        (order + 1) * (order + 1) / 4
    }

    /// The `[m, k]` of each term.
    pub fn exponents() -> &'static [[usize; 2]] {
        &EXPONENTS
    }

    /// Asks for the moments that an [expansion](Self::expand) will read first, so that they arrive while its coefficients are made.
    pub fn prefetch(degrees: [usize; 2], moments: [&RadialMoments; 2], mask: Mask) {
        for ((moments, wanted), degree) in moments.into_iter().zip(sides(mask)).zip(degrees) {
            if let Some((quad, _)) = moments.iter().zip(wanted).find(|it| it.1) {
                quad[..Self::terms(degree)].iter().for_each(|four| into_l2(four));
            }
        }
    }

    /// Writes the quads of a mask, as [`rotate`](super::quads::rotate) does. Their bits do not depend on the mask.
    pub fn expand(
        &mut self,
        facing: &Facing,
        moments: [&[[Four; TERMS]]; 2],
        to: (&mut [Quad; PANEL], Mask),
    ) {
        assert!(facing.order <= ORDER && facing.sides.iter().all(|side| (1..=facing.order).contains(side)));
        Family::current().run(Expanding { room: self, facing, moments, quads: to.0, mask: to.1 });
    }

    /// The sum of the quads in the [hull](super::quads::hull) of a mask, for the price of one.
    pub fn checksum(
        &mut self,
        facing: &Facing,
        moments: [&RadialMoments; 2],
        mask: Mask,
        room: &mut [Quad; PANEL],
    ) -> Quad {
        let mut summed = std::mem::take(&mut self.summed);
        summed.resize_with(2, || Aligned([[0.0; 2 * QUAD]; TERMS]));
        crate::vectorized(
            #[inline(always)]
            || {
                for (side, Aligned(sums)) in summed.iter_mut().enumerate() {
                    let ([a, b, c, d], wanted, terms) =
                        (moments[side], sides(mask)[side], Self::terms(facing.sides[side]));
                    // A quad that is not wanted is read as the first that is, so that it need not be fetched.
                    let (all, first) = ([a, b, c, d], wanted.iter().position(|&it| it).unwrap_or(0));
                    let quad = |nth: usize| {
                        (all[if wanted[nth] { nth } else { first }].as_flattened(), f64::from(wanted[nth]))
                    };
                    let [a, b, c, d] = [quad(0), quad(1), quad(2), quad(3)];
                    for (at, sum) in sums[..terms].as_flattened_mut().iter_mut().enumerate() {
                        *sum = (a.1 * a.0[at] + b.1 * b.0[at]) + (c.1 * c.0[at] + d.1 * d.0[at]);
                    }
                }
            },
        );
        self.expand(facing, [0, 1].map(|side| std::slice::from_ref(&summed[side].0)), (room, 1));
        self.summed = summed;
        room[0]
    }

    /// For derivatives and a curvature of at most these sizes. By the degree in the first cell and then that in the second, the sum of the
    /// sizes of all products that go into the coefficients, each times the size of its two terms where `|z| = 1`.
    pub fn sizes(derivatives: &[f64; ORDER], curvature: f64) -> [[f64; ORDER]; ORDER] {
        let (mut sums, mut weights, mut row) =
            ([[0.0; ORDER]; ORDER], [[1.0; ORDER / 2]; ORDER], *derivatives);
        for &[m, k] in &EXPONENTS[1..] {
            let (lower, by) = if k > 0 { (weights[m][k - 1], k * (m + k)) } else { (weights[m - 1][0], m) };
            weights[m][k] = lower / by as f64;
        }
        weights[0] = weights[0].map(|weight| weight / 2.0);
        for power in 0..ORDER / 2 {
            let (left, mut alike, mut opposed) = (ORDER - 2 * power, row, row);
            for (a, b) in (0..left).flat_map(|b| (b..left - b).map(move |a| (a, b))) {
                let size = (alike[a] + opposed[a]) * if a == b { 1.0 } else { 2.0 };
                for k in 0..=power {
                    let (own, other) = (a + 2 * k, b + 2 * (power - k));
                    let size = size * weights[a][k] * weights[b][power - k];
                    sums[own][other] += size;
                    sums[other][own] += size;
                }
                if a + 1 < left {
                    alike[a] = alike[a + 1] + curvature * (a - b) as f64 * alike[a];
                    opposed[a] = opposed[a + 1] + (a - b) as f64 * opposed[a];
                }
            }
            (0..left - 2)
                .for_each(|n| row[n] = row[n + 2] + crate::dot(&laplacian(n, -curvature), &row[n..]));
        }
        sums
    }
}

/// The `n`th derivative of a function's Laplacian is its own derivative `n + 2`, plus these multiples of the two before that.
#[inline(always)]
fn laplacian(n: usize, curvature: f64) -> [f64; 2] {
    [-((n * (n + 1)) as f64) * curvature, (n + 1) as f64 * (1.0 - curvature)]
}

/// The powers of a complex factor.
#[derive(Default)]
#[repr(C, align(64))]
struct Turn {
    /// By `m`.
    powers: [[f64; 2]; ORDER],
    /// By `k`, the powers of its squared size.
    squares: [f64; ORDER / 2],
}

impl Turn {
    /// Times a `factor`. A term with `m = 0` is its own conjugate, so it counts half.
    #[inline(always)]
    fn set<I: Isa>(&mut self, _: I, base @ [a, b]: [f64; 2], factor: f64) {
        let times = |[a, b]: [f64; 2], [c, d]: [f64; 2]| [a * c - b * d, a * d + b * c];
        let second = times(base, base);
        let (fourth, lanes) = (times(second, second), I::Double::LANES);
        let eighth = times(fourth, fourth);
        let lowest = [[1.0, 0.0], base, second, times(second, base)];
        for first in (0..2 * QUAD).step_by(lanes) {
            // SAFETY: the first argument proves the features, and vectors divide four powers.
            unsafe {
                let low =
                    I::Double::load(lowest.as_ptr().cast::<f64>().add(first)).mul(I::Double::splat(factor));
                let next = low.times(fourth);
                let all =
                    [low, next, low.times(eighth), next.times(eighth), low.times(times(eighth, eighth))];
                for (nth, powers) in all.into_iter().enumerate() {
                    powers.store(self.powers.as_mut_ptr().cast::<f64>().add(2 * QUAD * nth + first));
                }
            }
        }
        self.powers[0][0] = factor / 2.0;
        (self.squares[0], self.squares[1]) = (1.0, a * a + b * b);
        unroll!(k in [2 3 4 5 6 7 8 9] {
            self.squares[k] = self.squares[k / 2] * self.squares[k - k / 2];
        });
    }

    /// To a term with these exponents.
    ///
    /// # Safety
    /// The CPU has the features of `V`.
    #[inline(always)]
    unsafe fn apply<V: Complexes, const W: usize>(&self, [m, k]: [usize; 2], mut to: [V; W]) -> [V; W] {
        // SAFETY: the caller vouches for the features.
        unsafe {
            for to in &mut to {
                *to = to.times(self.powers[m]);
                if k > 0 {
                    *to = to.mul(V::splat(self.squares[k]));
                }
            }
            to
        }
    }
}

struct Expanding<'a> {
    room: &'a mut Radial,
    facing: &'a Facing,
    moments: [&'a [[Four; TERMS]]; 2],
    quads: &'a mut [Quad; PANEL],
    mask: Mask,
}

impl Job for Expanding<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(mut self, isa: I) {
        self.write_laplacians(isa);
        self.room.turns[0].set(isa, self.facing.turns[0], 2.0);
        self.room.turns[1].set(isa, self.facing.turns[1], 1.0);
        self.write_coefficients(isa);
        let mask = self.mask;
        let mut rows = (0..QUADS_IN_PANEL).filter(|r| mask >> r & 0x1111 != 0);
        // The first quad of the columns has been asked for already.
        let columns = (mask | mask >> 1 | mask >> 2 | mask >> 3) & 0x1111;
        let mut later = columns & columns.wrapping_sub(1);
        while let Some(r) = rows.next() {
            // Two quads at a time load each coefficient half as often.
            let next = if I::Double::LANES == 2 * QUAD { rows.next() } else { None };
            match (I::Double::LANES, next) {
                (2, _) => self.translate::<I, 4, 6>(isa, [r; 2], later),
                (4, _) => self.translate::<I, 2, 6>(isa, [r; 2], later),
                (_, Some(next)) => self.translate::<I, 2, 8>(isa, [r, next], later),
                (_, None) => self.translate::<I, 1, GROUP>(isa, [r; 2], later),
            }
            later = 0;
            let count = 1 + usize::from(next.is_some());
            for (nth, r) in [r].into_iter().chain(next).enumerate() {
                self.write_row(isa, r, [nth, count]);
            }
        }
    }
}

/// Every sum runs from the highest degree down, so that the largest terms are rounded least. The loops are a dozen steps long,
/// and would spend half their instructions on indices. So they are unrolled, and left at the order.
impl Expanding<'_> {
    /// Writes the local expansion of the quads of `rows` that fill `W` vectors. `G` terms are translated together.
    /// Meanwhile it fetches the moments of the columns that have a quad in the mask `later`, in the order in which they will be read.
    #[inline(always)]
    fn translate<I: Isa, const W: usize, const G: usize>(&mut self, _: I, rows: [usize; 2], later: Mask) {
        let (Radial { coefficients, sums, turns, .. }, &Facing { order, sides, .. }) =
            (&mut *self.room, self.facing);
        let (terms, [turned, local]) =
            (Radial::terms(sides[1]), sums.0.each_mut().map(|it| it.as_mut_ptr().cast::<[I::Double; W]>()));
        let mut given = [std::ptr::null::<f64>(); W];
        for (nth, given) in given.iter_mut().enumerate() {
            let lane = nth * I::Double::LANES;
            *given = self.moments[0][rows[lane / (2 * QUAD)]].as_flattened()[lane % (2 * QUAD)..].as_ptr();
        }
        // SAFETY: the argument proves the features, vectors divide a term, and the order was checked. The sums are aligned, and have room
        // for two quads of each term.
        unsafe {
            'all: {
                unroll!(degree in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19] {
                    if degree >= sides[0] {
                        break 'all;
                    }
                    for k in 0..degree / 2 + 1 {
                        let (term, mut moments) = (Radial::terms(degree) + k, [I::Double::zero(); W]);
                        for (moment, given) in moments.iter_mut().zip(given) {
                            *moment = I::Double::load(given.add(2 * QUAD * term));
                        }
                        turned.add(term).write(turns[0].apply([degree - 2 * k, k], moments));
                    }
                });
            }
            let translation = Translation {
                order,
                side: sides[0],
                table: coefficients.as_ptr().cast(),
                from: turned,
                to: local,
                turn: &turns[1],
            };
            let columns = self.moments[1].as_ptr().cast::<Four>().wrapping_add(terms);
            macro_rules! groups {
                ($($nth:literal)*) => {'all: {$(
                    if $nth * G >= terms.min(TERMS) {
                        break 'all;
                    }
                    prefetch_terms::<G>(columns.wrapping_sub(($nth + 1) * G), later);
                    translation.group::<G, $nth>();
                )*}};
            }
            groups!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18);
        }
    }

    /// Writes the wanted quads of row `r`, which is the `nth` of the `count` in the local expansion.
    #[inline(always)]
    fn write_row<I: Isa>(&mut self, isa: I, r: usize, place: [usize; 2]) {
        let (mut wanted, mut columns, mut count) = (self.mask >> r & 0x1111, [0; QUADS_IN_PANEL], 0);
        while wanted != 0 {
            columns[count % QUADS_IN_PANEL] = wanted.trailing_zeros() as usize / QUADS_IN_PANEL;
            (wanted, count) = (wanted & (wanted - 1), count + 1);
        }
        let ([a, b, c, d], lanes) = (columns, I::Double::LANES);
        if lanes < 2 * QUAD {
            for &c in &columns[..count] {
                for lane in (0..2 * QUAD).step_by(2 * lanes) {
                    self.evaluate(isa, r, place, [(c, lane), (c, lane + lanes)]);
                }
            }
            return;
        }
        match count {
            1 => self.evaluate(isa, r, place, [(a, 0)]),
            2 => self.evaluate(isa, r, place, [(a, 0), (b, 0)]),
            3 => self.evaluate(isa, r, place, [(a, 0), (b, 0), (c, 0)]),
            _ => self.evaluate(isa, r, place, [(a, 0), (b, 0), (c, 0), (d, 0)]),
        }
    }

    /// The same for some vectors of the columns' moments, each given by its quad and its first lane.
    #[inline(always)]
    fn evaluate<I: Isa, const C: usize>(
        &mut self,
        _: I,
        r: usize,
        [nth, count]: [usize; 2],
        columns: [(usize, usize); C],
    ) {
        let (mut term, mut given) = (Radial::terms(self.facing.sides[1]), [std::ptr::null::<f64>(); C]);
        for (given, (c, lane)) in given.iter_mut().zip(columns) {
            *given = self.moments[1][c].as_flattened()[lane..].as_ptr();
        }
        // SAFETY: the argument proves the features. The order was checked, and each term has `count` quads in the local expansion.
        unsafe {
            let mut local = self.room.sums.0[1].as_ptr().cast::<Four>().add(term * count + nth);
            let mut sums = [[I::Double::zero(); QUAD]; C];
            while term > 0 {
                (term, local) = (term - 1, local.sub(count));
                let mut moments = [I::Double::zero(); C];
                for (moment, given) in moments.iter_mut().zip(given) {
                    *moment = I::Double::load(given.add(2 * QUAD * term));
                }
                unroll!(v in [0 1 2 3] {
                    let factor = I::Double::splat_pair(local.cast::<f64>().add(2 * v));
                    for (sums, moment) in sums.iter_mut().zip(&moments) {
                        sums[v] = moment.mul_add(factor, sums[v]);
                    }
                });
            }
            for (sums, (c, lane)) in sums.iter().zip(columns) {
                let mut halves = [[[0.0; 2]; QUAD]; 2];
                sums[0].differences(sums[1]).store(halves[0].as_mut_ptr().cast());
                sums[2].differences(sums[3]).store(halves[1].as_mut_ptr().cast());
                let quad = &mut self.quads[c * QUADS_IN_PANEL + r][lane / 2..];
                for v in 0..I::Double::LANES / 2 {
                    quad[v] = bytemuck::cast([halves[0][v], halves[1][v]]);
                }
            }
        }
    }

    /// Writes the derivatives of each power of the Laplacian.
    #[inline(always)]
    fn write_laplacians<I: Isa>(&mut self, _: I) {
        let (Aligned(table), &Facing { order, curvature, ref derivatives, .. }) =
            (&mut self.room.laplacians[0], self.facing);
        let Aligned([own, next]) = &mut Aligned([[0.0; ORDER + 4]; 2]);
        for n in 0..own.len() {
            [own[n], next[n]] = laplacian(n, curvature);
        }
        unroll!(n in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19] {
            table[n][0] = [derivatives[n]; 2];
        });
        // Or the compiler would keep the factors in registers, and spill them.
        let (own, next) = std::hint::black_box((&*own, &*next));
        'powers: for power in 1..order.div_ceil(2).min(POWERS) {
            // SAFETY: the argument proves the features.
            unsafe {
                let lane = |number| I::Lane::splat(number);
                let [mut first, mut second] = [lane(table[0][power - 1][0]), lane(table[1][power - 1][0])];
                unroll!(n in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17] {
                    if n >= order - 2 * power {
                        continue 'powers;
                    }
                    let third = lane(table[n + 2][power - 1][0]);
                    table[n][power] = [first.mul_add(lane(own[n]), second.mul_add(lane(next[n]), third)).sum(); 2];
                    (first, second) = (second, third);
                });
                let _ = (first, second);
            }
        }
    }

    /// The first lane of a pair is for two terms as they are, and the second for one of them with the other's conjugate.
    #[inline(always)]
    fn write_coefficients<I: Isa>(&mut self, _: I) {
        let (Radial { laplacians, coefficients, .. }, &Facing { order, curvature, .. }) =
            (&mut *self.room, self.facing);
        // By the difference of the two `m`.
        let Aligned(factors) = &mut Aligned([[0.0; 2]; ORDER]);
        for lane in (0..2 * ORDER).step_by(I::Double::LANES) {
            // SAFETY: the argument proves the features, and vectors divide the pairs.
            unsafe {
                let apart = I::Double::load(COUNTING.0.as_ptr().cast::<f64>().add(lane));
                apart
                    .mul(I::Double::splat_pair([-curvature, 1.0].as_ptr()))
                    .store(factors.as_mut_ptr().cast::<f64>().add(lane));
            }
        }
        let (factors, table) = (std::hint::black_box(&*factors), coefficients.as_mut_ptr().cast::<f64>());
        for first in (0..order).step_by(I::Double::LANES) {
            // SAFETY: the argument proves the features, and vectors divide the powers. No index is above the order, and only one of
            // the Laplacians reaches it.
            unsafe {
                let (signs, left) = (I::Double::splat_pair([1.0, -1.0].as_ptr()), order - first);
                let mut given = laplacians[0].0.as_ptr().cast::<f64>().add(first);
                let mut rows = laplacians[1].0.as_mut_ptr().cast::<f64>();
                for b in 0..left.div_ceil(2) {
                    let (corner, mut own) =
                        (table.add(2 * POWERS * (ORDER + 1) * b + first), I::Double::load(given));
                    'row: {
                        unroll!(apart in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19] {
                            if apart >= left - 2 * b {
                                break 'row;
                            }
                            let next = I::Double::load(given.add(2 * POWERS * (apart + 1)));
                            let both = own.mul_add(signs, own.swapped());
                            both.store(corner.add(2 * POWERS * apart));
                            if apart > 0 {
                                both.store(corner.add(2 * POWERS * ORDER * apart));
                                let factors = I::Double::splat_pair(factors[apart].as_ptr());
                                own.mul_add(factors, next).store(rows.add(2 * POWERS * apart));
                            }
                            own = next;
                        });
                        let _ = own;
                    }
                    rows = rows.add(2 * POWERS);
                    given = rows;
                }
            }
        }
    }
}

/// Asks for `G` terms of each column of quads that a mask has. Those of the first column would begin at `first`.
#[inline(always)]
fn prefetch_terms<const G: usize>(first: *const Four, mut mask: Mask) {
    while mask != 0 {
        let terms = first.wrapping_add(mask.trailing_zeros() as usize / QUADS_IN_PANEL * TERMS);
        (0..G).for_each(|nth| into_l2(terms.wrapping_add(nth)));
        mask &= mask - 1;
    }
}

/// From `W` vectors of each turned moment of the rows, to the same of their local expansion.
struct Translation<'a, V, const W: usize> {
    order: usize,
    /// That of the rows.
    side: usize,
    table: *const f64,
    from: *const [V; W],
    to: *mut [V; W],
    turn: &'a Turn,
}

impl<V: Complexes, const W: usize> Translation<'_, V, W> {
    /// Writes the `NTH` group of `G` terms. Those beyond the order are zero.
    ///
    /// # Safety
    /// The CPU has the features of `V`, the first term is within the order, and the pointers are those of a [`Radial`].
    #[inline(always)]
    unsafe fn group<const G: usize, const NTH: usize>(&self) {
        let exponents = |nth: usize| EXPONENTS[(G * NTH + nth).min(TERMS - 1)];
        let degree = |nth: usize| exponents(nth)[0] + 2 * exponents(nth)[1];
        let exists = |nth: usize| nth < G && G * NTH + nth < TERMS;
        // SAFETY: the caller vouches for all of it.
        unsafe {
            let (mut sums, left) = ([[V::zero(); W]; GROUP], self.order - degree(0));
            let mut term = Radial::terms(left.min(self.side));
            // The rows' highest degree meets only the group's lowest, and each stage takes in one more.
            unroll!(stage in [0 1 2 3 4 5 6 7] {
                let last = degree(G - 1) - degree(0);
                let end = if stage < last { Radial::terms(left.saturating_sub(stage + 1).min(self.side)) } else { 0 };
                while stage <= last && term > end {
                    term -= 1;
                    let (moments, row) = (self.from.add(term).read(), self.table.add(*OFFSETS.get_unchecked(term) as usize));
                    unroll!(nth in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19] {
                        if exists(nth) && degree(nth) <= degree(0) + stage {
                            let [m, k] = exponents(nth);
                            let coefficient = V::splat_pair(row.add(2 * (m * POWERS + k)));
                            for (sum, moment) in sums[nth].iter_mut().zip(&moments) {
                                *sum = moment.mul_add(coefficient, *sum);
                            }
                        }
                    });
                }
            });
            unroll!(nth in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19] {
                if exists(nth) {
                    self.to.add(G * NTH + nth).write(self.turn.apply(exponents(nth), sums[nth]));
                }
            });
        }
    }
}
