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
/// The most terms of the second cell that are summed together.
const GROUP: usize = 8;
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

/// One pair of cells, and the function between them.
pub struct Facing {
    /// The degrees of two terms add up to less than this.
    pub order: usize,
    /// Each derivative by the squared distance, at the centres, times that power of the squared distance.
    pub derivatives: [f64; ORDER],
    /// The squared tangent of half the angle between the centres. Zero in the plane.
    pub curvature: f64,
    /// For the rows and for the columns, the complex factor that turns and scales the cell's coordinate.
    pub turns: [[f64; 2]; 2],
}

type Coefficients = Aligned<[[[f64; 2]; POWERS]; ORDER]>;

/// The room to expand a radial function in. Each expansion writes all that it reads, so no fault outlives one.
pub struct Radial {
    /// By derivative and by power of the Laplacian, each twice over. The recurrence over `m` takes them into the second.
    laplacians: Box<[Coefficients; 2]>,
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
        let zeros = Aligned([[[0.0; 2]; POWERS]; ORDER]);
        Self {
            laplacians: Box::new([zeros; 2]),
            coefficients: vec![zeros; ORDER],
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
    pub fn prefetch(order: usize, moments: [&RadialMoments; 2], mask: Mask) {
        for (moments, wanted) in moments.into_iter().zip(sides(mask)) {
            if let Some((quad, _)) = moments.iter().zip(wanted).find(|it| it.1) {
                quad[..Self::terms(order)].iter().for_each(|four| into_l2(four));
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
        assert!((1..=ORDER).contains(&facing.order));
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
        let (mut summed, terms) = (std::mem::take(&mut self.summed), Self::terms(facing.order));
        summed.resize_with(2, || Aligned([[0.0; 2 * QUAD]; TERMS]));
        crate::vectorized(
            #[inline(always)]
            || {
                for ((Aligned(sums), [a, b, c, d]), wanted) in summed.iter_mut().zip(moments).zip(sides(mask))
                {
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
struct Turn {
    /// By `m`: the real part twice, and then the imaginary part with both signs.
    powers: [[f64; 4]; ORDER],
    /// By `k`, those of its squared size.
    squares: [f64; ORDER / 2],
}

impl Turn {
    /// Times a `factor`. A term with `m = 0` is its own conjugate, so it counts half.
    #[inline(always)]
    fn set(&mut self, base @ [re, im]: [f64; 2], factor: f64) {
        let mut powers = [base; ORDER];
        unroll!(m in [2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19] {
            let ([a, b], [c, d]) = (powers[m / 2], powers[m - m / 2]);
            powers[m] = [a * c - b * d, a * d + b * c];
        });
        powers[0] = [0.5, 0.0];
        for (to, [re, im]) in self.powers.iter_mut().zip(powers) {
            *to = [factor * re, factor * re, -factor * im, factor * im];
        }
        (self.squares[0], self.squares[1]) = (1.0, re * re + im * im);
        unroll!(k in [2 3 4 5 6 7 8 9] {
            self.squares[k] = self.squares[k / 2] * self.squares[k - k / 2];
        });
    }

    /// # Safety
    /// The CPU has the features of `V`, and the term is below [`TERMS`].
    #[inline(always)]
    unsafe fn apply<V: Complexes, const W: usize>(&self, term: usize, mut to: [V; W]) -> [V; W] {
        // SAFETY: the caller vouches for both, and no exponent of such a term is beyond the powers.
        unsafe {
            let [m, k] = *EXPONENTS.get_unchecked(term);
            let (power, square) =
                (self.powers.get_unchecked(m).as_ptr(), V::splat(*self.squares.get_unchecked(k)));
            let (real, imaginary) = (V::splat_pair(power), V::splat_pair(power.add(2)));
            for to in &mut to {
                *to = to.mul_add(real, to.swapped().mul(imaginary)).mul(square);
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
        self.write_coefficients(isa);
        self.room.turns[0].set(self.facing.turns[0], 2.0);
        self.room.turns[1].set(self.facing.turns[1], 1.0);
        let (mask, lanes) = (self.mask, I::Double::LANES);
        let mut rows = (0..QUADS_IN_PANEL).filter(|r| mask >> r & 0x1111 != 0);
        // Two vectors at a time load each coefficient, and each moment of the columns, half as often.
        while let Some(r) = rows.next() {
            if lanes < 2 * QUAD {
                for lane in (0..2 * QUAD).step_by(2 * lanes) {
                    self.write_vectors::<I, 2, 6, 1>(isa, [(r, lane), (r, lane + lanes)]);
                }
            } else if let Some(next) = rows.next() {
                self.write_vectors::<I, 2, GROUP, 2>(isa, [(r, 0), (next, 0)]);
            } else {
                self.write_vectors::<I, 1, GROUP, 2>(isa, [(r, 0)]);
            }
        }
    }
}

impl Expanding<'_> {
    /// Writes the rows of `W` vectors, each given by its quad and its first lane. `G` terms are translated together, and the last
    /// sum has `S` strands. Every sum runs from the highest degree down, so that the largest terms are rounded least.
    #[inline(always)]
    fn write_vectors<I: Isa, const W: usize, const G: usize, const S: usize>(
        &mut self,
        _: I,
        vectors: [(usize, usize); W],
    ) {
        let (Radial { coefficients, sums, turns, .. }, order) = (&mut *self.room, self.facing.order);
        let (terms, [turned, local]) =
            (Radial::terms(order), sums.0.each_mut().map(|it| it.as_mut_ptr().cast::<[I::Double; W]>()));
        let (mut given, mut columns) = ([std::ptr::null::<f64>(); W], 0);
        for (given, (r, lane)) in given.iter_mut().zip(vectors) {
            (*given, columns) =
                (self.moments[0][r].as_flattened()[lane..].as_ptr(), columns | self.mask >> r);
        }
        // SAFETY: the argument proves the features, vectors divide a term, and the order was checked. The sums are aligned, and have room
        // for two vectors of each term.
        unsafe {
            for term in 0..terms {
                let mut moments = [I::Double::zero(); W];
                for (moment, given) in moments.iter_mut().zip(given) {
                    *moment = I::Double::load(given.add(2 * QUAD * term));
                }
                turned.add(term).write(turns[0].apply(term, moments));
            }
            let translation = Translation {
                order,
                table: coefficients.as_ptr().cast(),
                from: turned,
                to: local,
                turn: &turns[1],
            };
            macro_rules! groups {
                ($($nth:literal)*) => {'all: {$(if $nth * G < terms.min(TERMS) { translation.group::<G, $nth>() } else { break 'all })*}};
            }
            groups!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18);
            for c in (0..QUADS_IN_PANEL).filter(|c| columns >> (c * QUADS_IN_PANEL) & 1 != 0) {
                let products = evaluate::<_, W, S>(local, &self.moments[1][c][..terms]);
                for (products, (r, lane)) in products.iter().zip(vectors) {
                    for (column, product) in self.quads[c * QUADS_IN_PANEL + r].iter_mut().zip(products) {
                        let mut parts = [[0.0; 2]; QUAD];
                        product.store(parts.as_mut_ptr().cast());
                        for (entry, [re, im]) in
                            column[lane / 2..][..I::Double::LANES / 2].iter_mut().zip(parts)
                        {
                            *entry = re - im;
                        }
                    }
                }
            }
        }
    }

    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "the indices are those of the formula")]
    fn write_coefficients<I: Isa>(&mut self, _: I) {
        let (Radial { laplacians, coefficients, .. }, &Facing { order, curvature, .. }) =
            (&mut *self.room, self.facing);
        let (Aligned(table), Aligned([row, own, next])) =
            (&mut laplacians[0], &mut Aligned([[0.0; ORDER + 4]; 3]));
        for n in 0..ORDER {
            (row[n], [own[n], next[n]]) = (self.facing.derivatives[n], laplacian(n, curvature));
        }
        for power in 0..order.div_ceil(2).min(POWERS) {
            let [mut first, mut second] = [row[0], row[1]];
            for n in 0..(order - 2 * power).min(ORDER) {
                let third = row[n + 2];
                (table[n][power], row[n]) = ([first; 2], (third + next[n] * second) + own[n] * first);
                (first, second) = (second, third);
                // Or the compiler would gather and scatter.
                std::hint::black_box(());
            }
        }
        // The first lane of a pair is for two terms as they are, and the second for one of them with the other's conjugate.
        for first in (0..order).step_by(I::Double::LANES) {
            let (left, table) = (order - first, coefficients.as_mut_ptr().cast::<f64>());
            // SAFETY: the argument proves the features, vectors divide the powers, and no index reaches the order.
            unsafe {
                let [step, signs] = [[-curvature, 1.0], [1.0, -1.0]];
                let (step, signs) =
                    (I::Double::splat_pair(step.as_ptr()), I::Double::splat_pair(signs.as_ptr()));
                let (mut given, rows) = (
                    laplacians[0].0.as_ptr().cast::<f64>().add(first),
                    laplacians[1].0.as_mut_ptr().cast::<f64>(),
                );
                for b in 0..left.div_ceil(2) {
                    let (mut next, mut apart) = (I::Double::zero(), (left - 2 * b) as f64);
                    for a in (b..left - b).rev() {
                        let own = I::Double::load(given.add(2 * POWERS * a));
                        let both = own.mul_add(signs, own.swapped());
                        both.store(table.add(2 * POWERS * (a * ORDER + b) + first));
                        both.store(table.add(2 * POWERS * (b * ORDER + a) + first));
                        apart -= 1.0;
                        own.mul_add(step.mul(I::Double::splat(apart)), next).store(rows.add(2 * POWERS * a));
                        next = own;
                    }
                    given = rows;
                }
            }
        }
    }
}

/// From `W` vectors of each turned moment of the rows, to the same of their local expansion.
struct Translation<'a, V, const W: usize> {
    order: usize,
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
            let mut term = Radial::terms(left);
            // The rows' highest degree meets only the group's lowest, and each stage takes in one more.
            unroll!(stage in [0 1 2 3 4] {
                let last = degree(G - 1) - degree(0);
                let end = if stage < last { Radial::terms(left.saturating_sub(stage + 1)) } else { 0 };
                while stage <= last && term > end {
                    term -= 1;
                    let (moments, row) = (self.from.add(term).read(), self.table.add(*OFFSETS.get_unchecked(term) as usize));
                    unroll!(nth in [0 1 2 3 4 5 6 7] {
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
            unroll!(nth in [0 1 2 3 4 5 6 7] {
                if exists(nth) {
                    self.to.add(G * NTH + nth).write(self.turn.apply(G * NTH + nth, sums[nth]));
                }
            });
        }
    }
}

/// The products of a local expansion's terms with the `moments` of each of four variables, summed in `S` strands.
///
/// # Safety
/// The CPU has the features of `V`, and the expansion has as many terms.
#[inline(always)]
unsafe fn evaluate<V: Complexes, const W: usize, const S: usize>(
    local: *const [V; W],
    moments: &[Four],
) -> [[V; QUAD]; W] {
    // SAFETY: the caller vouches for both.
    unsafe {
        let ([mut even, mut odd], mut term) = ([[[V::zero(); QUAD]; W]; 2], moments.len());
        macro_rules! add_next {
            ($sums:ident) => {
                term -= 1;
                let (local, moments) = (local.add(term).read(), moments.as_ptr().add(term).cast::<f64>());
                unroll!(v in [0 1 2 3] {
                    let moment = V::splat_pair(moments.add(2 * v));
                    for (sums, local) in $sums.iter_mut().zip(&local) {
                        sums[v] = local.mul_add(moment, sums[v]);
                    }
                });
            };
        }
        if !term.is_multiple_of(S) {
            add_next!(even);
        }
        while term > 0 {
            if S == 2 {
                add_next!(odd);
            }
            add_next!(even);
        }
        for (even, odd) in even.as_flattened_mut().iter_mut().zip(odd.as_flattened()).filter(|_| S == 2) {
            *even = odd.mul_add(V::splat(1.0), *even);
        }
        even
    }
}
