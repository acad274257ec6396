//! The covariances of two cells from a polynomial in the difference of their sites, and from the cells' moments.
//!
//! If `k(x, y) = sum g[e] (x - y)^e / e!` over some exponents `e`, then the binomial theorem gives the covariance of
//! two weighted sums of sites as `sum g[e + f] m[e] (-1)^f m'[f]`, where a *moment* `m[e]` is the weighted sum of
//! `x^e / e!`. This is the translation step of a Cartesian fast multipole method. The polynomial is a Chebyshev
//! interpolant that is cut off as early as its own coefficients allow.

use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

use super::family::{Family, Job};
use super::prefetch::into_l2;
use super::quads::{Mask, QUAD, QUADS_IN_PANEL, Quad};
use super::simd::{Isa, Solving, Vector};
use crate::{Aligned, BLANK, PANEL, Square, checksum};

/// The most nodes along an axis, and one more than the highest degree.
pub const MOST_ORDER: usize = PANEL;
/// Moments of the second cell that are taken together.
const GROUP: usize = 2 * QUAD;
/// Coefficients along each axis. A group reads past the highest degree by less than its size, and finds zeros there.
const STRIDE: usize = MOST_ORDER + GROUP;

/// The quads of a square but for the first of each column.
const ROWS_OF_DETAILS: Mask = 0xeeee;
/// Those in its last eight rows.
const LOWER_HALF: Mask = 0xcccc;
/// So many moments of each cell are fetched ahead. Most translations read about that many.
const USUAL_TERMS: usize = 80;

/// One moment of each of a cell's variables, or values at the nodes of the first axis.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Lanes(pub [f64; PANEL]);

const ZEROS: Lanes = Lanes([0.0; PANEL]);

/// The monomials of three coordinates, in order of degree.
pub struct Monomials {
    /// What one power of each coordinate counts for in the degree.
    costs: [usize; 3],
    exponents: Vec<[usize; 3]>,
    /// Where each one's coefficient is in a [`Polynomial`], and then a group of zeros.
    offsets: Vec<u32>,
    /// Each one's value at `(-1, -1, -1)`, padded likewise.
    signs: Vec<f64>,
    /// How many have a degree below each number.
    below: [usize; MOST_ORDER + 1],
    /// The most by which the degrees within a group differ.
    overrun: usize,
    /// See [`Self::products`].
    products: [usize; MOST_ORDER + 1],
}

impl Monomials {
    /// A power of the first coordinate counts for 1, and of the others for these: more along an axis where cells are
    /// thin, and [`MOST_ORDER`] where they are flat.
    pub fn new([second, third]: [usize; 2]) -> Self {
        let costs = [1, second.max(1), third.max(1)];
        let (mut exponents, mut below) = (Vec::new(), [0; MOST_ORDER + 1]);
        for degree in 0..MOST_ORDER {
            exponents.extend(lines(costs, degree + 1).map(|(j, k, length)| [length - 1, j, k]));
            below[degree + 1] = exponents.len();
        }
        let offsets = exponents.iter().map(|&[i, j, k]| (i + STRIDE * (j + STRIDE * k)) as u32);
        let signs = exponents.iter().map(|[i, j, k]| if (i + j + k) % 2 == 0 { 1.0 } else { -1.0 });
        let (offsets, signs) = (offsets.chain([0; GROUP]).collect(), signs.chain([0.0; GROUP]).collect());
        let products = std::array::from_fn(|order| {
            (0..order).map(|degree| (below[degree + 1] - below[degree]) * below[order - degree]).sum()
        });
        let degree = |&[i, j, k]: &[usize; 3]| i + j * costs[1] + k * costs[2];
        let spread = |group: &[[usize; 3]]| degree(&group[group.len() - 1]) - degree(&group[0]);
        let overrun = exponents.chunks(GROUP).map(spread).max().unwrap_or(0);
        Self { costs, exponents, offsets, signs, below, overrun, products }
    }

    /// A hash of all that a fit and a translation read.
    pub fn checksum(&self) -> u64 {
        let Self { costs, offsets, signs, below, overrun, .. } = self;
        checksum(&[checksum(costs), checksum(offsets), checksum(signs), checksum(below), *overrun as u64])
    }

    /// Those of a degree below `order`.
    pub fn below(&self, order: usize) -> &[[usize; 3]] {
        &self.exponents[..self.below[order]]
    }

    /// How many products of a coefficient and a moment a translation takes at this order.
    pub fn products(&self, order: usize) -> usize {
        self.products[order]
    }

    /// What one power of each coordinate counts for in the degree.
    pub fn costs(&self) -> [usize; 3] {
        self.costs
    }
}

/// The powers of the last two coordinates that have a degree below `order`, and how many of the first go with each.
fn lines([_, second, third]: [usize; 3], order: usize) -> impl Iterator<Item = (usize, usize, usize)> {
    (0..order.div_ceil(third)).flat_map(move |k| {
        let left = order - k * third;
        (0..left.div_ceil(second)).map(move |j| (j, k, left - j * second))
    })
}

/// Chebyshev's polynomials in terms of `t^i / i!`, and the sum of the sizes of their coefficients in terms of `t^i`.
static POWERS: LazyLock<(Aligned<Square>, [f64; MOST_ORDER])> = LazyLock::new(|| {
    let mut powers = BLANK;
    (powers[0][0], powers[1][1]) = (1.0, 1.0);
    for (degree, i) in (2..MOST_ORDER).flat_map(|degree| (0..=degree).map(move |i| (degree, i))) {
        let raised = i.checked_sub(1).map_or(0.0, |i| 2.0 * powers[degree - 1][i]);
        powers[degree][i] = raised - powers[degree - 2][i];
    }
    let norms = powers.map(|polynomial| polynomial.iter().map(|power| power.abs()).sum());
    let factorial = |i: usize| (1..=i).map(|factor| factor as f64).product::<f64>();
    (Aligned(powers.map(|polynomial| std::array::from_fn(|i| polynomial[i] * factorial(i)))), norms)
});

/// The nodes along one axis of a box.
#[derive(Clone, Copy)]
pub struct Axis<'a> {
    /// How many: 1 or a multiple of 4, and on the first axis [`MOST_ORDER`].
    pub order: usize,
    /// Half the side of the box.
    pub half: f64,
    /// What the value at each node adds to each Chebyshev coefficient.
    pub transform: &'a Aligned<Square>,
}

/// How a [`Polynomial`] came out.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    /// Its degree is below this.
    pub order: usize,
    /// The sum of the sizes of the Chebyshev coefficients that were cut off. It bounds what they come to in the box.
    pub dropped: f64,
    /// The value near the middle of the box, which is kept apart.
    pub constant: f64,
    /// A bound on the sum of the sizes of all its other terms in the box. Rounding is in proportion to it.
    pub variation: f64,
}

/// A polynomial on a box about the origin, and the room to make and use one.
pub struct Polynomial {
    /// A line along the first axis for each node of the others: values at first, and then coefficients.
    lines: Vec<Lanes>,
    spare: Vec<Lanes>,
    /// Between zeros, the sizes of the coefficients of each degree in the last two coordinates.
    skewed: Vec<[Lanes; 3]>,
    /// `g`, and zeros as far beyond it as a translation reads. Every fit writes both, so no fault outlives one.
    coefficients: Vec<f64>,
    order: usize,
    constant: f64,
}

impl Default for Polynomial {
    fn default() -> Self {
        let (lines, spare) = (vec![ZEROS; MOST_ORDER.pow(2)], vec![ZEROS; MOST_ORDER.pow(2)]);
        Self {
            lines,
            spare,
            skewed: vec![[ZEROS; 3]; MOST_ORDER + 1],
            coefficients: vec![0.0; STRIDE.pow(3)],
            order: 0,
            constant: 0.0,
        }
    }
}

impl Polynomial {
    /// Where to write the values at the nodes before a [fit](Self::fit), if the last two axes have these orders. The
    /// second varies faster than the third.
    pub fn values(&mut self, [second, third]: [usize; 2]) -> &mut [[f64; PANEL]] {
        bytemuck::cast_slice_mut(&mut self.lines[..second * third])
    }

    /// Interpolates the values, and keeps the lowest order that drops at most `tolerance`, or else `most_order`.
    pub fn fit(&mut self, monomials: &Monomials, axes: [Axis; 3], tolerance: f64, most_order: usize) -> Fit {
        let (Monomials { costs, overrun, .. }, orders) = (monomials, [axes[1].order, axes[2].order]);
        Family::current().run(Fitting {
            polynomial: self,
            costs: *costs,
            overrun: *overrun,
            axes,
            orders,
            tolerance,
            most_order,
        })
    }

    /// Asks for the moments that a [translation](Self::translate) is likely to read, so that they arrive during the fit.
    pub fn prefetch(rows: &[Lanes], columns: &[Lanes], mask: Mask) {
        for (moments, has_second_half) in [(rows, mask & LOWER_HALF != 0), (columns, mask >> 8 != 0)] {
            for Lanes(moment) in moments.iter().take(USUAL_TERMS) {
                into_l2(&moment[0]);
                into_l2(&moment[if has_second_half { PANEL / 2 } else { 0 }]);
            }
        }
    }

    /// Adds a number that was subtracted from all the values before the last fit.
    pub fn add_constant(&mut self, constant: f64) {
        self.constant += constant;
    }

    /// Writes some covariances of two cells' variables, as [`rotate`](super::quads::rotate) does. The monomials are those of the fit.
    pub fn translate(
        &mut self,
        monomials: &Monomials,
        rows: &[Lanes],
        columns: &[Lanes],
        (quads, mask): (&mut [Quad; PANEL], Mask),
    ) {
        let terms = monomials.below[self.order];
        self.spare.resize(self.spare.len().max(terms + GROUP), ZEROS);
        let (rows, columns) = (&rows[..terms], &columns[..terms]);
        Family::current().run(Translating { polynomial: self, monomials, rows, columns, quads, mask });
    }
}

struct Fitting<'a> {
    polynomial: &'a mut Polynomial,
    costs: [usize; 3],
    overrun: usize,
    axes: [Axis<'a>; 3],
    /// Of the last two axes.
    orders: [usize; 2],
    tolerance: f64,
    most_order: usize,
}

impl Job for Fitting<'_> {
    type Output = Fit;

    #[inline(always)]
    fn run<I: Isa>(mut self, isa: I) -> Fit {
        let constant = self.interpolate(isa);
        let (order, dropped, variation) = self.cut_off(isa);
        self.convert(isa, order);
        (self.polynomial.order, self.polynomial.constant) = (order, constant);
        Fit { order, dropped, constant, variation }
    }
}

impl Fitting<'_> {
    /// Turns the values, less the one that it returns, into Chebyshev coefficients.
    #[inline(always)]
    fn interpolate<I: Isa>(&mut self, isa: I) -> f64 {
        let (Polynomial { lines, spare, .. }, [second, third]) = (&mut *self.polynomial, self.orders);
        let count = second * third;
        let constant = lines[third / 2 * second + second / 2].0[PANEL / 2];
        for value in bytemuck::cast_slice_mut::<_, f64>(&mut lines[..count]) {
            *value -= constant;
        }
        let Aligned(weights) = self.axes[0].transform;
        for four in lines[..count.next_multiple_of(QUAD)].as_chunks_mut::<QUAD>().0 {
            *four = combine(isa, PANEL, |node| &weights[node], |node, nth| four[nth].0[node], [1.0; QUAD]);
        }
        // Each axis has some runs of nodes, which start `apart` and go in steps.
        for (axis, (runs, apart), step) in [(1, (third, second), 1), (2, (second, 1), second)] {
            let Axis { order, transform: Aligned(weights), .. } = self.axes[axis];
            if order == 1 {
                continue;
            }
            for run in 0..runs {
                for quad in 0..order / QUAD {
                    let line = |node: usize| &lines[run * apart + node * step].0;
                    let weight = |node: usize, nth: usize| weights[node % PANEL][quad % QUAD * QUAD + nth];
                    for (nth, sum) in combine(isa, order, line, weight, [1.0; QUAD]).into_iter().enumerate() {
                        spare[run * apart + (quad * QUAD + nth) * step] = sum;
                    }
                }
            }
            std::mem::swap(lines, spare);
        }
        constant
    }

    /// The order that will do, what it drops, and the variation.
    #[inline(always)]
    fn cut_off<I: Isa>(&mut self, isa: I) -> (usize, f64, f64) {
        let (Polynomial { lines, spare: sizes, skewed, .. }, [second, third]) =
            (&mut *self.polynomial, self.orders);
        let (count, norms, one) = (second * third, &POWERS.1, |_, _| 1.0);
        let values = bytemuck::cast_slice::<_, f64>(&lines[..count]);
        for (size, value) in bytemuck::cast_slice_mut::<_, f64>(&mut sizes[..count]).iter_mut().zip(values) {
            *size = value.abs();
        }
        let (mut variation, mut most) = (0.0, 0);
        for k in 0..third {
            let plane = &sizes[k * second..][..second];
            let [Lanes(weighted)] = combine(isa, second, |j| &plane[j].0, |j, _| norms[j], [norms[k]]);
            variation += sum(std::array::from_fn(|i| weighted[i] * norms[i]));
            for (j, Lanes(line)) in plane.iter().enumerate() {
                let degree = MOST_ORDER.min(j * self.costs[1] + k * self.costs[2]);
                let row = &mut skewed[degree][1];
                [*row] = combine(isa, 2, |nth| if nth == 0 { &row.0 } else { line }, one, [1.0]);
                most = most.max(degree);
            }
        }
        // Each row is read as far to the left as its degree, so that a lane adds up the terms of one whole degree.
        let rows = bytemuck::cast_slice::<_, [f64; 3 * PANEL]>(&skewed[..=most]);
        let from =
            |degree: usize, first: usize| rows[degree][first - degree..].first_chunk().expect("it is padded");
        let [Lanes(low)] = combine(isa, rows.len(), |degree| from(degree, PANEL), one, [1.0]);
        let [Lanes(high)] = combine(isa, rows.len(), |degree| from(degree, 2 * PANEL), one, [1.0]);
        for row in &mut skewed[..=most] {
            row[1] = ZEROS;
        }
        let (mut order, mut dropped) = (MOST_ORDER, sum(high));
        while order > self.most_order || (order > 1 && dropped + low[order - 1] <= self.tolerance) {
            order -= 1;
            dropped += low[order];
        }
        (order, dropped, variation)
    }

    /// Writes `g` from the Chebyshev coefficients of a degree below `order`.
    #[inline(always)]
    fn convert<I: Isa>(&mut self, isa: I, order: usize) {
        let Polynomial { lines: work, coefficients, .. } = &mut *self.polynomial;
        let ([second, third], [_, by_second, by_third], Aligned(powers)) =
            (self.orders, self.costs, &POWERS.0);
        let (mut scales, mut inverses) = ([[1.0; MOST_ORDER]; 3], [0.0; 3]);
        for (inverse, Axis { half, .. }) in inverses.iter_mut().zip(self.axes) {
            *inverse = if half > 0.0 { 1.0 / half } else { 0.0 };
        }
        for power in 1..MOST_ORDER {
            for (scales, inverse) in scales.iter_mut().zip(inverses) {
                scales[power] = scales[power - 1] * inverse;
            }
        }
        // How many lines of each plane are kept.
        let mut counts = [0; MOST_ORDER + 2];
        for k in 0..third {
            let (plane, count) = (&mut work[k * second..][..second], &mut counts[k]);
            while *count < second && *count * by_second + k * by_third < order {
                let (line, length) = (&mut plane[*count], order - *count * by_second - k * by_third);
                [*line] = combine(isa, length, |i| &powers[i % PANEL], |i, _| line.0[i % PANEL], [1.0]);
                *count += 1;
            }
            // A polynomial has only the powers of its own parity, and none above its degree.
            for j in 0..*count {
                let weight = |t: usize, _| powers[(j + 2 * t) % PANEL][j % PANEL];
                [plane[j]] = combine(isa, (*count - j).div_ceil(2), |t| &plane[j + 2 * t].0, weight, [1.0]);
            }
        }
        let mut k = 0;
        while k * by_third < order + self.overrun {
            let mut j = 0;
            while j * by_second + k * by_third < order + self.overrun {
                coefficients[STRIDE * (j + STRIDE * k)..][..STRIDE].copy_from_slice(&[0.0; STRIDE]);
                j += 1;
            }
            k += 1;
        }
        for k in 0..third {
            for j in 0..counts[k] {
                let mut terms = 1;
                while j < counts[k + 2 * terms] {
                    terms += 1;
                }
                let (line, at) = (|t: usize| &work[(k + 2 * t) * second + j].0, STRIDE * (j + STRIDE * k));
                let [Lanes(line)] =
                    combine(isa, terms, line, |t, _| powers[k + 2 * t][k], [scales[1][j] * scales[2][k]]);
                coefficients[at..][..PANEL].copy_from_slice(&product(isa, &line, &scales[0]));
            }
        }
    }
}

struct Translating<'a> {
    polynomial: &'a mut Polynomial,
    monomials: &'a Monomials,
    rows: &'a [Lanes],
    columns: &'a [Lanes],
    quads: &'a mut [Quad; PANEL],
    mask: Mask,
}

impl Job for Translating<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Self { polynomial, monomials, rows, columns, quads, mask } = self;
        let Polynomial { spare: local, coefficients, order, constant, .. } = polynomial;
        let (terms, is_whole) = (rows.len(), mask & LOWER_HALF != 0);
        // First the local expansion: for each moment of the columns, its coefficient in each row.
        let (mut degree, group) = (0, if is_whole { QUAD } else { GROUP });
        for first in (0..terms).step_by(group) {
            while monomials.below[degree + 1] <= first {
                degree += 1;
            }
            let offsets = &monomials.offsets[..monomials.below[*order - degree]];
            let rows = &rows[..offsets.len()];
            let starts: [u32; GROUP] = *monomials.offsets[first..].first_chunk().expect("they are padded");
            // SAFETY: every degree has a monomial, so the degrees of a group exceed its first by less than its size.
            // The two exponents then add up to less than `STRIDE` on each axis.
            let g = |e: usize, f: usize| unsafe {
                *coefficients.as_ptr().add(starts[f] as usize).add(*offsets.get_unchecked(e) as usize)
            };
            let signs: [f64; GROUP] = *monomials.signs[first..].first_chunk().expect("they are padded");
            if is_whole {
                let signs = signs.as_chunks::<QUAD>().0[0];
                local[first..][..QUAD].copy_from_slice(&combine(isa, rows.len(), |e| &rows[e].0, g, signs));
            } else if mask & ROWS_OF_DETAILS != 0 {
                combine_halves(isa, rows, g, signs, local[first..].first_chunk_mut().expect("it is padded"));
            } else {
                let sums: [_; GROUP] = combine_quads(isa, rows, g);
                for (nth, Lanes(local)) in local[first..][..GROUP].iter_mut().enumerate() {
                    local.as_chunks_mut().0[0] = isa.add_multiple([0.0; QUAD], sums[nth], signs[nth]);
                }
            }
        }
        // The constant is by far the largest term, so it comes last and is rounded least.
        let (local, columns) = (&local[..terms], &columns[..terms]);
        let flat = product(isa, &rows[0].0, &[*constant; PANEL]);
        for (c, quads) in quads.chunks_mut(QUADS_IN_PANEL).enumerate() {
            let weight = |f: usize, v: usize| columns[f].0.as_chunks::<QUAD>().0[c % QUADS_IN_PANEL][v];
            let wanted = mask >> (c * QUADS_IN_PANEL) & 0xf;
            if wanted == 0 {
                continue;
            } else if wanted > 1 {
                let four = combine(isa, terms, |f| &local[f].0, weight, [1.0; QUAD]);
                for (r, quad) in quads.iter_mut().enumerate() {
                    for v in 0..QUAD {
                        quad[v] = four[v].0.as_chunks().0[r];
                    }
                }
            } else {
                quads[0] = combine_quads(isa, local, weight);
            }
            for (quad, &flat) in quads.iter_mut().zip(flat.as_chunks().0) {
                for (v, column) in quad.iter_mut().enumerate() {
                    *column = isa.add_multiple(*column, flat, weight(0, v));
                }
            }
        }
    }
}

/// Added up by halves.
#[inline(always)]
fn sum(mut line: [f64; PANEL]) -> f64 {
    for half in [8, 4, 2, 1] {
        for lane in 0..half {
            line[lane] += line[lane + half];
        }
    }
    line[0]
}

/// Lane by lane.
#[inline(always)]
fn product<I: Isa>(_: I, a: &[f64; PANEL], b: &[f64; PANEL]) -> [f64; PANEL] {
    let mut product = [0.0; PANEL];
    for lane in (0..PANEL).step_by(I::Double::LANES) {
        // SAFETY: the first argument proves the features, and a vector divides a panel.
        unsafe {
            let [a, b] = [I::Double::load(a.as_ptr().add(lane)), I::Double::load(b.as_ptr().add(lane))];
            a.mul(b).store(product.as_mut_ptr().add(lane));
        }
    }
    product
}

/// `N` sums of `count` lines, each with its own weights, and then times its own factor.
#[inline(always)]
fn combine<'a, I: Isa, const N: usize>(
    _: I,
    count: usize,
    line: impl Fn(usize) -> &'a [f64; PANEL],
    weight: impl Fn(usize, usize) -> f64,
    factors: [f64; N],
) -> [Lanes; N] {
    let (mut combined, lanes) = ([ZEROS; N], I::Double::LANES);
    for lane in (0..PANEL).step_by(2 * lanes) {
        // SAFETY: the first argument proves the features, and two vectors divide a panel.
        unsafe {
            let mut sums = [[I::Double::zero(); 2]; N];
            for term in 0..count {
                let start = line(term).as_ptr().add(lane);
                let line = [I::Double::load(start), I::Double::load(start.add(lanes))];
                for (nth, sums) in sums.iter_mut().enumerate() {
                    let weight = I::Double::splat(weight(term, nth));
                    *sums = [line[0].mul_add(weight, sums[0]), line[1].mul_add(weight, sums[1])];
                }
            }
            for (nth, Lanes(line)) in combined.iter_mut().enumerate() {
                let factor = I::Double::splat(factors[nth]);
                sums[nth][0].mul(factor).store(line.as_mut_ptr().add(lane));
                sums[nth][1].mul(factor).store(line.as_mut_ptr().add(lane + lanes));
            }
        }
    }
    combined
}

/// Writes the first eight lanes of [`combine`], with the same bits.
#[inline(always)]
fn combine_halves<I: Isa>(
    _: I,
    lines: &[Lanes],
    weight: impl Fn(usize, usize) -> f64,
    factors: [f64; GROUP],
    combined: &mut [Lanes; GROUP],
) {
    for lane in (0..PANEL / 2).step_by(I::Double::LANES) {
        // SAFETY: the first argument proves the features, and a vector divides half a panel.
        unsafe {
            let mut sums = [I::Double::zero(); GROUP];
            for (term, Lanes(line)) in lines.iter().enumerate() {
                let line = I::Double::load(line.as_ptr().add(lane));
                for (nth, sum) in sums.iter_mut().enumerate() {
                    *sum = line.mul_add(I::Double::splat(weight(term, nth)), *sum);
                }
            }
            for (nth, Lanes(line)) in combined.iter_mut().enumerate() {
                sums[nth].mul(I::Double::splat(factors[nth])).store(line.as_mut_ptr().add(lane));
            }
        }
    }
}

/// The first four lanes of [`combine`], with the same bits.
#[inline(always)]
fn combine_quads<I: Isa, const N: usize>(
    isa: I,
    lines: &[Lanes],
    weight: impl Fn(usize, usize) -> f64,
) -> [[f64; QUAD]; N] {
    let mut sums = [[0.0; QUAD]; N];
    for (term, Lanes(line)) in lines.iter().enumerate() {
        for (nth, sum) in sums.iter_mut().enumerate() {
            *sum = isa.add_multiple(*sum, line.as_chunks().0[0], weight(term, nth));
        }
    }
    sums
}
