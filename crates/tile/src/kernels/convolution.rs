//! A table in three variables times vectors: `y[a] += sum over b of table[a + b] x[b]`.
//!
//! The table is zero outside a *staircase*, a set of indices that is closed downwards. With many vectors, the `b` with which each
//! tile of `y` reaches the staircase are listed first, so that the inner loop is long and has no branch.

use super::family::{Family, Job};
use super::prefetch::{into_l1, into_l2};
use super::simd::{AddTo, Isa, Solving, Vector};
use crate::Doubles;

/// The most indices along one variable.
pub const MOST_TERMS: usize = 40;
/// With fewer vectors than this, a register holds neighbouring terms of one vector. Otherwise they come in multiples of it.
const LANES: usize = 8;
/// With many vectors, a tile has this many terms along the first variable and along a second.
const TILE: usize = 2;

/// How the terms of `x` or of `y` lie in memory. Each term is a row, with a number for each vector.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// How many there are along each variable.
    pub counts: [usize; 3],
    /// The first row of each line along the first variable. A line has at least the terms that are in the table's staircase.
    pub starts: &'a [u32],
    /// The lines from one to the next, along the second variable and the third.
    pub strides: [usize; 2],
    /// A term of `x` is multiplied by one of these for each variable before the sum, and a term of `y` after it.
    pub scales: &'a [[f64; MOST_TERMS]; 3],
}

impl Terms<'_> {
    #[inline(always)]
    fn row(&self, [i, j, k]: [usize; 3]) -> usize {
        self.starts[j * self.strides[0] + k * self.strides[1]] as usize + i
    }

    #[inline(always)]
    fn scale(&self, [i, j, k]: [usize; 3]) -> f64 {
        self.scales[0][i] * (self.scales[1][j] * self.scales[2][k])
    }
}

/// A table, and the memory that it is multiplied in.
#[derive(Default)]
pub struct Convolution {
    extents: [usize; 3],
    /// A mask. The planes of the table whose indices have its bit are zero.
    odd: usize,
    /// For each line along the first variable, how much of it is in the staircase.
    lengths: Vec<u8>,
    /// With margins of zeros, into which a tile may reach.
    table: Vec<f64>,
    strides: [usize; 3],
    /// The terms of `x` that are in the staircase, with their scales, for one group of vectors after another.
    scaled: Doubles,
    /// For each line, its first term among those. Then their number.
    starts: Vec<u32>,
    /// The corner of each tile, and the end of its list.
    tiles: Vec<([usize; 3], usize)>,
    /// A term's place in the table, and that of its row among the `scaled` of one group.
    list: Vec<[u32; 2]>,
}

impl Convolution {
    /// Takes the staircase of a table, with the first variable running fastest. No line is longer than one before it in either other variable.
    /// If it `is_even`, it is taken as zero at odd indices of the third variable.
    pub fn set(&mut self, (extents, is_even): ([usize; 3], bool), lengths: &[u8], numbers: &[f64]) {
        self.odd = usize::from(is_even);
        assert!(extents.iter().all(|extent| (1..=MOST_TERMS).contains(extent)));
        assert!(
            lengths.len() == extents[1] * extents[2] && lengths.iter().all(|&it| it as usize <= extents[0])
        );
        assert!(lengths.chunks(extents[1]).all(|plane| plane.is_sorted_by(|a, b| a >= b)));
        assert!(lengths.iter().zip(&lengths[extents[1]..]).all(|(a, b)| a >= b));
        let line = extents[0] + LANES - 1;
        let [lines, planes] = [extents[1] + TILE - 1, extents[2] + if extents[2] > 1 { TILE - 1 } else { 0 }];
        (self.extents, self.strides) = (extents, [1, line, line * lines]);
        lengths.clone_into(&mut self.lengths);
        self.table.clear();
        self.table.resize(line * lines * planes, 0.0);
        let mut numbers = numbers;
        for (plane, lengths) in self.table.chunks_mut(line * lines).zip(lengths.chunks(extents[1])) {
            for (line, &length) in plane.chunks_mut(line).zip(lengths).take_while(|it| *it.1 > 0) {
                let own = numbers.split_off(..length.into()).expect("each line has its numbers");
                line[..own.len()].copy_from_slice(own);
            }
        }
    }

    /// Adds the table's product with `x` to `y`. Both have rows of `width`, which is below 8 or a multiple of it. Meanwhile
    /// it fetches what will be read `next` from memory.
    pub fn add(
        &mut self,
        (y, of_y): (&mut [f64], Terms),
        (x, of_x): (&[f64], Terms),
        width: usize,
        next: &[f64],
    ) {
        assert!(width < LANES || width.is_multiple_of(LANES));
        let within = |terms: Terms| [0, 1, 2].map(|nth| terms.counts[nth].min(self.extents[nth]));
        let (of_y, of_x) = (Terms { counts: within(of_y), ..of_y }, Terms { counts: within(of_x), ..of_x });
        Family::current().run(Product { convolution: self, y, of_y, x, of_x, width, next });
    }

    #[inline(always)]
    fn length(&self, j: usize, k: usize) -> usize {
        self.lengths[k * self.extents[1] + j].into()
    }

    #[inline(always)]
    fn place(&self, [i, j, k]: [usize; 3]) -> usize {
        i + j * self.strides[1] + k * self.strides[2]
    }

    #[inline(always)]
    fn list_lines(&mut self, of_x: [usize; 3]) {
        let mut count = 0;
        self.starts.clear();
        for k in 0..of_x[2] {
            for j in 0..of_x[1] {
                self.starts.push(count);
                count += self.length(j, k).min(of_x[0]) as u32;
            }
        }
        self.starts.push(count);
    }

    #[inline(always)]
    fn sources(&self) -> usize {
        self.starts[self.starts.len() - 1] as usize
    }

    /// For tiles that take these `steps` along the variables, and groups of so many vectors.
    #[inline(always)]
    fn list_tiles(&mut self, [of_y, of_x]: [[usize; 3]; 2], steps: [usize; 3], group: u32) {
        let mut end = 0;
        self.tiles.clear();
        for k in (0..of_y[2]).step_by(steps[2]) {
            for j in (0..of_y[1]).step_by(steps[1]) {
                for i in (0..self.length(j, k).min(of_y[0])).step_by(steps[0]) {
                    if self.list.len() < end + self.sources() + MOST_TERMS {
                        self.list.resize(2 * (end + self.sources() + MOST_TERMS), [0; 2]);
                    }
                    end = self.list_terms([i, j, k], (of_x, group), end);
                    self.tiles.push(([i, j, k], end));
                }
            }
        }
    }

    /// Lists the terms of `x` that a tile's corner meets, from `end` on. Returns the new end.
    #[inline(always)]
    fn list_terms(
        &mut self,
        [i, j, k]: [usize; 3],
        (of_x, group): ([usize; 3], u32),
        mut end: usize,
    ) -> usize {
        let odd = self.odd;
        for plane in (0..of_x[2].min(self.extents[2] - k)).filter(|plane| (k + plane) & odd == 0) {
            for line in 0..of_x[1].min(self.extents[1] - j) {
                let length = self.length(j + line, k + plane).saturating_sub(i).min(of_x[0]);
                if length == 0 {
                    break;
                }
                let first =
                    [self.place([0, line, plane]) as u32, self.starts[plane * of_x[1] + line] * group];
                let [first, step]: [u64; 2] = bytemuck::cast([first, [1, group]]);
                // More are written than are wanted, which spares a branch that could not be foreseen.
                let mut fill = |terms: std::ops::Range<usize>| {
                    let items = self.list[end + terms.start..end + terms.end].iter_mut();
                    items
                        .zip(terms)
                        .for_each(|(item, nth)| *item = bytemuck::cast(first + nth as u64 * step));
                };
                fill(0..2 * LANES);
                if length > 2 * LANES {
                    fill(2 * LANES..MOST_TERMS);
                }
                end += length;
            }
        }
        end
    }
}

struct Product<'a> {
    convolution: &'a mut Convolution,
    y: &'a mut [f64],
    of_y: Terms<'a>,
    x: &'a [f64],
    of_x: Terms<'a>,
    width: usize,
    next: &'a [f64],
}

impl Job for Product<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(mut self, _: I) {
        let (counts, lanes) = ([self.of_y.counts, self.of_x.counts], I::Double::LANES);
        if self.width < LANES {
            for vector in 0..self.width {
                // SAFETY: the argument proves the features.
                unsafe {
                    match lanes {
                        8 => self.one_vector::<I::Double, 1, 8>(vector),
                        4 => self.one_vector::<I::Double, 2, 4>(vector),
                        _ => self.one_vector::<I::Double, 4, 2>(vector),
                    }
                }
            }
            return;
        }
        let second = if counts[0][2] > counts[0][1] && self.convolution.odd == 0 { 2 } else { 1 };
        let mut steps = [1; 3];
        [steps[0], steps[second]] = [TILE; 2];
        // As many registers of each row as leave room for a tile's sums.
        let group = match (self.width / lanes, I::Double::COLUMNS) {
            (registers, 8) => lanes * if registers <= 6 { registers } else { 4 },
            (_, 6) => 3 * lanes,
            _ => 2 * lanes,
        };
        self.convolution.list_lines(counts[1]);
        self.convolution.list_tiles(counts, steps, group as u32);
        // SAFETY: the argument proves the features, and the lists were made for these tiles.
        unsafe {
            self.scale::<I::Double>(group);
            for column in (0..self.width).step_by(group) {
                match (group.min(self.width - column) / lanes, I::Double::COLUMNS) {
                    (6, 8) => self.many_vectors::<I::Double, 6>(column, second),
                    (5, 8) => self.many_vectors::<I::Double, 5>(column, second),
                    (4, 8) => self.many_vectors::<I::Double, 4>(column, second),
                    (3, 6..) => self.many_vectors::<I::Double, 3>(column, second),
                    (2, _) => self.many_vectors::<I::Double, 2>(column, second),
                    _ => self.many_vectors::<I::Double, 1>(column, second),
                }
            }
        }
    }
}

/// The vectors are taken in groups, of which each starts at a `column`. The small terms are added first.
///
/// # Safety
/// The CPU has the features of `V`. The lists are for tiles along the first variable and the
/// `second`. A corner and a listed term then add up to a place in the staircase, and the rest of the tile is in its margins.
impl Product<'_> {
    #[inline(always)]
    unsafe fn scale<V: Solving<Word = f64>>(&mut self, group: usize) {
        let (sources, Terms { counts, scales, .. }, width) =
            (self.convolution.sources(), self.of_x, self.width);
        let Convolution { scaled, starts, .. } = &mut *self.convolution;
        let scaled = scaled.reuse(sources * width.next_multiple_of(group));
        for (k, j) in (0..counts[2]).flat_map(|k| (0..counts[1]).map(move |j| (k, j))) {
            let [start, end] = [0, 1].map(|next| starts[k * counts[1] + j + next] as usize);
            let line = &self.x[self.of_x.row([0, j, k]) * width..][..(end - start) * width];
            let others = scales[1][j] * scales[2][k];
            for (i, along) in scales[0][..end - start].iter().enumerate() {
                let (row, mut column) = (&line[i * width..][..width], 0);
                while column < width {
                    let count = group.min(width - column);
                    let to = &mut scaled[column * sources + (start + i) * group..][..count];
                    for lane in 0..count / V::LANES {
                        // SAFETY: the caller vouches for `V`, and both slices have these numbers.
                        unsafe {
                            let numbers = V::load(row.as_ptr().add(column + lane * V::LANES));
                            numbers.mul(V::splat(along * others)).store(to.as_mut_ptr().add(lane * V::LANES));
                        }
                    }
                    column += group;
                }
            }
        }
    }

    /// The rows of `y` in one line of a tile, from its corner on, that the table reaches.
    #[inline(always)]
    fn reached(&self, corner: [usize; 3], (second, line): (usize, usize)) -> std::ops::Range<usize> {
        let ([i, j, k], counts) = (corner, self.of_y.counts);
        let [j, k] = if second == 1 { [j + line, k] } else { [j, k + line] };
        if j >= counts[1] || k >= counts[2] {
            return 0..0;
        }
        let first = self.of_y.row([0, j, k]);
        first + i..first + self.convolution.length(j, k).min(counts[0])
    }

    #[inline(always)]
    unsafe fn many_vectors<V: Solving<Word = f64> + AddTo<f64>, const N: usize>(
        &mut self,
        column: usize,
        second: usize,
    ) {
        let (Convolution { table, strides, scaled, tiles, list, .. }, count) =
            (&*self.convolution, N * V::LANES);
        let scaled = &scaled[column * self.convolution.sources()..];
        let (mut start, mut next) = (0, self.next.as_ptr_range());
        self.next = &self.next[self.next.len()..];
        for &(corner, end) in tiles {
            let place: usize = (0..3).map(|variable| corner[variable] * strides[variable]).sum();
            let rows = [self.reached(corner, (second, 0)), self.reached(corner, (second, 1))];
            for row in [rows[0].start, rows[0].start + 1, rows[1].start, rows[1].start + 1] {
                let row = self.y.as_ptr().wrapping_add(row * self.width + column);
                (0..count).step_by(LANES).for_each(|lane| into_l1(row.wrapping_add(lane)));
            }
            // SAFETY: the caller vouches for `V` and for the places in the table. Each source has a row of `scaled`.
            unsafe {
                let mut sums = [[V::zero(); N]; 4];
                let lines = [table.as_ptr().add(place), table.as_ptr().add(place + strides[second])];
                for item in list[start..end].iter().rev() {
                    // With a branch here, the compiler would spill one of the twelve sums of AVX2.
                    next.start = next.start.wrapping_add(LANES).min(next.end);
                    into_l2(next.start);
                    let (at, row) = (item[0] as usize, scaled.as_ptr().add(item[1] as usize));
                    let mut vectors = [V::zero(); N];
                    for (nth, vector) in vectors.iter_mut().enumerate() {
                        *vector = V::load(row.add(nth * V::LANES));
                    }
                    for (term, sums) in sums.iter_mut().enumerate() {
                        let word = V::splat(*lines[term / 2].add(at + term % 2));
                        for (sum, vector) in sums.iter_mut().zip(vectors) {
                            *sum = vector.mul_add(word, *sum);
                        }
                    }
                }
                super::unroll!(term in [0 1 2 3] {
                    let step = [term % 2, if second == 1 { term / 2 } else { 0 }, if second == 2 { term / 2 } else { 0 }];
                    let index = [corner[0] + step[0], corner[1] + step[1], corner[2] + step[2]];
                    let row = rows[term / 2].start + term % 2;
                    if row < rows[term / 2].end {
                        let y = self.y[row * self.width + column..][..count].as_mut_ptr();
                        for (nth, sum) in sums[term].iter().enumerate() {
                            sum.add_to(y.add(nth * V::LANES), self.of_y.scale(index));
                        }
                    }
                });
            }
            start = end;
        }
    }
}

impl Product<'_> {
    /// A tile of `y` has `M` registers in each of `N` lines. One load from the table serves all those lines, each of which takes
    /// its factor from another line of `x`. The small terms are added first.
    ///
    /// # Safety
    /// The CPU has the features of `V`, and `M` registers have [`LANES`] numbers.
    #[inline(always)]
    unsafe fn one_vector<V: Solving<Word = f64>, const M: usize, const N: usize>(&mut self, vector: usize) {
        let (of_y, of_x, width) = (self.of_y, self.of_x, self.width);
        let Convolution { extents, odd, lengths, table, strides, scaled, .. } = &mut *self.convolution;
        let lengths = |k: usize| &lengths[k * extents[1]..][..extents[1]];
        // Before and after each plane of `x` there are lines of zeros.
        let apart = of_x.counts[1] + N - 1;
        let x = scaled.reuse((of_x.counts[2] * apart + N - 1) * MOST_TERMS).as_chunks_mut::<MOST_TERMS>().0;
        for (k, plane) in x.chunks_mut(apart).enumerate() {
            plane[..N - 1].fill([0.0; MOST_TERMS]);
            for (j, line) in plane[N - 1..].iter_mut().enumerate() {
                let (length, others) =
                    (of_x.counts[0].min(lengths(k)[j].into()), of_x.scales[1][j] * of_x.scales[2][k]);
                let terms = self.x[of_x.row([0, j, k]) * width..][..length * width].chunks_exact(width);
                for ((to, row), along) in line.iter_mut().zip(terms).zip(&of_x.scales[0]) {
                    *to = row[vector] * (along * others);
                }
            }
        }
        for (k, j) in (0..of_y.counts[2]).flat_map(|k| (0..of_y.counts[1]).step_by(N).map(move |j| (k, j))) {
            for i in (0..of_y.counts[0].min(lengths(k)[j].into())).step_by(LANES) {
                let mut tile = [[0.0; LANES]; N];
                // SAFETY: the caller vouches for `V`. A load starts in the staircase, and so ends in the margin of its line.
                unsafe {
                    let mut sums = [[V::zero(); M]; N];
                    for plane in
                        (0..of_x.counts[2].min(extents[2] - k)).rev().filter(|plane| (k + plane) & *odd == 0)
                    {
                        let lengths = &lengths(k + plane)[j..];
                        let reached = lengths.iter().take(apart).filter(|&&it| usize::from(it) > i).count();
                        for line in (0..reached).rev() {
                            let first =
                                table.as_ptr().add(i + (j + line) * strides[1] + (k + plane) * strides[2]);
                            let x: &[_; N] = x[plane * apart + line..].first_chunk().expect("it has margins");
                            for term in (0..(usize::from(lengths[line]) - i).min(of_x.counts[0])).rev() {
                                let mut vectors = [V::zero(); M];
                                for (nth, vector) in vectors.iter_mut().enumerate() {
                                    *vector = V::load(first.add(term + nth * V::LANES));
                                }
                                for (nth, sums) in sums.iter_mut().enumerate() {
                                    let word = V::splat(*x[N - 1 - nth].get_unchecked(term));
                                    for (sum, vector) in sums.iter_mut().zip(vectors) {
                                        *sum = vector.mul_add(word, *sum);
                                    }
                                }
                            }
                        }
                    }
                    for (line, sums) in tile.iter_mut().zip(sums) {
                        for (nth, sum) in sums.into_iter().enumerate() {
                            sum.store(line.as_mut_ptr().add(nth * V::LANES));
                        }
                    }
                }
                for (j, sums) in (j..of_y.counts[1]).zip(&tile) {
                    let (end, others) =
                        (of_y.counts[0].min(lengths(k)[j].into()), of_y.scales[1][j] * of_y.scales[2][k]);
                    let line = &mut self.y[of_y.row([0, j, k]) * width..];
                    for (i, sum) in (i..end).zip(sums) {
                        line[i * width + vector] += of_y.scales[0][i] * others * sum;
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::super::family::UNDER_TEST;
    use super::*;

    #[test]
    fn every_family_agrees_with_the_definition() {
        let shapes = [
            ([21, 18, 1], [[21, 18, 1]; 2]),
            ([9, 7, 5], [[9, 7, 5], [9, 1, 5]]),
            ([6, 5, 7], [[6, 1, 7], [6, 5, 1]]),
            ([40, 1, 1], [[1, 1, 1], [40, 1, 1]]),
            ([1, 3, 1], [[4, 4, 4]; 2]),
        ];
        let scales = [0, 1, 2].map(|variable| std::array::from_fn(|nth| (1 + (nth + variable) % 3) as f64));
        for (family, (extents, counts), width, is_even) in
            iproduct!(Family::available(), shapes, [1, 3, 8, 40, 48, 56], [false, true])
        {
            UNDER_TEST.set(Some(family));
            let length = |j: usize, k: usize| usize::saturating_sub(extents[0], j * j / 9 + k);
            let entry = |[i, j, k]: [usize; 3]| match j < extents[1] && k < extents[2] && i < length(j, k) {
                true if is_even && k % 2 == 1 => 0.0,
                true => ((i * 7 + j * 3 + k) % 11) as f64 - 5.0,
                false => 0.0,
            };
            let all = |[a, b, c]: [usize; 3]| iproduct!(0..c, 0..b, 0..a).map(|(k, j, i)| [i, j, k]);
            let lengths: Vec<_> =
                all([1, extents[1], extents[2]]).map(|[_, j, k]| length(j, k) as u8).collect();
            let starts = counts.map(|[a, b, c]| Vec::from_iter((0..b * c).map(|line| (line * a) as u32)));
            let [of_y, of_x] = [0, 1].map(|nth| Terms {
                counts: counts[nth],
                starts: &starts[nth],
                strides: [1, counts[nth][1]],
                scales: &scales,
            });
            let x: Vec<_> = (0..all(of_x.counts).count() * width).map(|nth| (nth % 13) as f64).collect();
            let (mut y, mut convolution) =
                (vec![1.0; all(of_y.counts).count() * width], Convolution::default());
            let staircase = all(extents).filter(|&[i, j, k]| i < length(j, k));
            convolution.set((extents, is_even), &lengths, &staircase.map(entry).collect::<Vec<_>>());
            convolution.add((&mut y, of_y), (&x, of_x), width, &x);
            for (a, vector) in iproduct!(all(of_y.counts), [0, width / 2, width - 1]) {
                let term = |b: [usize; 3]| {
                    entry([0, 1, 2].map(|nth| a[nth] + b[nth]))
                        * of_x.scale(b)
                        * x[of_x.row(b) * width + vector]
                };
                let sum: f64 = all(of_x.counts).map(term).sum();
                assert_eq!(
                    y[of_y.row(a) * width + vector],
                    1.0 + of_y.scale(a) * sum,
                    "{extents:?} at {a:?}"
                );
            }
        }
    }
}
