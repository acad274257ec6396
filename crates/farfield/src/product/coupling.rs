//! A pair's *coupling*: the matrix that takes one cluster's Chebyshev moments to the other's coefficients (Lemma 39).
//!
//! It is the pair's [table](super::table), with each variable [split](super::split) into the places in the two frames. That takes
//! longer than a table in powers, which many vectors repay. Unlike the coefficients of powers, its entries fall fast. So all but the
//! first few are single, and two clusters may be nearer.
//!
//! A *column* is a pair of degrees along the second axis of each frame. Its entries are a function of the first variable alone, and
//! it is cut by itself: in that variable's degree, and in the degree of each frame.

use std::array::from_fn;

use tile::sparse_quads::{Entries, Four, SparseQuads, TOGETHER, Triangle, place};
use tile::{Aligned, Doubles, Strided, add_matrix_product};

use super::split::{LANES, Lanes, PAIRS, Splitter, by_parity};
use super::staircase::Staircase;
use super::table::{Coefficients, ROUNDOFF, TableErrors, total};
use crate::MAX_ORDER;
use crate::interpolation::Differences;

/// In the plane, so many columns' coefficients are made at once.
const GROUP: usize = 4;

/// The cuts aim at this share of what they may lose.
const AIM: f64 = 0.95;
const SINGLE_ROUNDOFF: f64 = f32::EPSILON as f64 / 2.0;
/// In double, a coefficient is charged this many roundoffs of itself, times the sum of the cubes of its two orders.
const ROUNDINGS: f64 = 16.0;
/// About how many columns round by as much as they may.
const ROUNDING_COLUMNS: f64 = 4.0;

/// A column has a *ladder* of each of these kinds: what it loses if it is cut before each pair of degrees of the first variable, or of either
/// frame, and what it is rounded by if it is single from there on.
const KINDS: usize = 4;

/// The last coupling that was made, and the memory to make one in.
#[derive(Default)]
pub(super) struct Coupling {
    /// The quads with large entries.
    pub doubles: SparseQuads<f64>,
    pub singles: SparseQuads<f32>,
    /// The entries are in this unit, which is a power of two.
    pub unit: f64,
    /// For each side, the first four of each pair of lines, and then their number.
    starts: [[usize; PAIRS + 1]; 2],
    columns: Vec<[usize; 2]>,
    splitter: Splitter,
    /// The split of the first variable, as the quads' [patterns](Triangle::patterns).
    first: Vec<[f64; 4]>,
    /// That of the second, by [group](GROUP) of columns and by its degree.
    second: Doubles,
    /// The sums of the sizes of that split's terms, by degree and by column. Then the sizes of the table's coefficients.
    factors: [Doubles; 2],
    /// By degree of the first variable and by column, at least the sum of the sizes of the four coefficients.
    sizes: Doubles,
    /// What each of those counts for in each rung of each ladder.
    weights: Vec<f64>,
    /// By pair, by kind and by column.
    ladders: Doubles,
    /// For the first three kinds, the most pairs that the clusters' moments allow.
    limits: Vec<[Lanes; 3]>,
    /// For all four, the pairs that are kept, and what that loses.
    cuts: Vec<[[Lanes; KINDS]; 2]>,
    /// The first split in single.
    singles_of_first: Vec<[f32; 4]>,
}

/// A table, and the pairs of degrees that each of its variables has.
#[derive(Clone, Copy)]
struct Given<'a> {
    table: &'a Coefficients<'a>,
    differences: &'a Differences,
    pairs: [usize; 3],
}

impl Coupling {
    /// Makes one that is within the tolerance, unless the `sides` have too few degrees. It can be multiplied on the sides that are
    /// `wanted`, and rounding to single may take the share `in_singles` of the tolerance.
    pub fn make(
        &mut self,
        (table, differences): (&Coefficients, &Differences),
        (sides, wanted): ([Staircase; 2], [bool; 2]),
        [tolerance, in_singles]: [f64; 2],
    ) -> TableErrors {
        let given = Given { table, differences, pairs: table.nodes.map(|nodes| nodes.div_ceil(2)) };
        let tolerance = tolerance / table.factor;
        let rounding = in_singles * tolerance;
        self.unit = libm::scalbn(1.0, libm::ilogb(tolerance).clamp(-500, 500));
        self.list_columns(given, sides);
        self.split_first(given);
        match differences.is_spherical() {
            true => self.measure_on_the_sphere(given),
            false => self.measure_in_the_plane(given),
        }
        let budget = (0.99 * tolerance - table.error - rounding).max(tolerance / 4.0);
        let lost = self.cut(given, budget, rounding / ROUNDING_COLUMNS);
        let fours = self.starts.map(|starts| starts[PAIRS]);
        self.doubles.clear(fours, wanted);
        self.singles.clear(fours, wanted);
        self.fill(given);
        TableErrors {
            anywhere: 1.001 * table.factor * (table.error + lost),
            coefficients: 1.001 * table.factor * ROUNDOFF * roundoffs(given),
        }
    }

    /// Lists the rows that one side's fours have in an expansion, whose lines have these `starts`.
    pub fn list(&self, side: usize, fours: &mut Vec<Four>, starts: &[u32]) {
        fours.clear();
        for (ends, starts) in self.starts[side].windows(2).zip(starts.as_chunks::<2>().0) {
            fours.extend((0..(ends[1] - ends[0]) as u32).map(|nth| starts.map(|start| start + 2 * nth)));
        }
    }

    /// The columns, with padding.
    fn stride(&self) -> usize {
        self.columns.len().next_multiple_of(LANES)
    }

    fn list_columns(&mut self, Given { differences, pairs, .. }: Given, sides: [Staircase; 2]) {
        for (starts, side) in self.starts.iter_mut().zip(sides) {
            let mut counts = side.fours().fuse();
            (0..PAIRS).for_each(|line| starts[line + 1] = starts[line] + counts.next().unwrap_or(0));
        }
        self.columns.clear();
        match differences.is_spherical() {
            true => (0..pairs[2]).for_each(|b| self.columns.extend((0..pairs[1]).map(|a| [a, b]))),
            false => (0..pairs[1]).for_each(|sum| self.columns.extend((0..=sum).map(|a| [a, sum - a]))),
        }
        self.limits.clear();
        self.limits.resize(self.stride() / LANES, Default::default());
        for (nth, column) in self.columns.iter().enumerate() {
            let count = |side: usize| self.starts[side][column[side] + 1] - self.starts[side][column[side]];
            let most = [if count(0) * count(1) > 0 { pairs[0] } else { 0 }, count(0), count(1)];
            for (limits, most) in self.limits[nth / LANES].iter_mut().zip(most) {
                limits[nth % LANES] = f64::from(most as u8);
            }
        }
    }

    /// Also makes the weights.
    fn split_first(&mut self, Given { differences, pairs: [pairs, ..], .. }: Given) {
        let Self { splitter, first, weights, .. } = self;
        let places = place([0, pairs]) + TOGETHER;
        first.clear();
        first.resize(pairs * places, [0.0; 4]);
        weights.clear();
        weights.resize(pairs * KINDS * 2 * pairs, 0.0);
        let (first, weights) = (&mut first[..], weights.as_chunks_mut::<2>().0);
        let at = |rung: usize, kind: usize, pair: usize| (rung * KINDS + kind) * pairs + pair;
        tile::vectorized(
            #[inline(always)]
            || {
                // Of one pair of degrees so far: the sums of the sizes for each pair of the second frame.
                let mut sums = [[[0.0; LANES]; 2]; PAIRS.div_ceil(LANES)];
                splitter.split(
                    differences.shares.map(|shares| shares[0]),
                    pairs,
                    #[inline(always)]
                    |pair, [a, from], fours| {
                        let first = &mut first[pair * places..];
                        for lane in 0..LANES.min(pair + 1 - a - from) {
                            first[place([a, from + lane])] =
                                [fours[0][lane], fours[1][lane], fours[2][lane], fours[3][lane]];
                        }
                        let sizes = by_parity(fours);
                        let above = if from > 0 { a } else { a + 1 };
                        let above = if above <= pair { weights[at(above, 1, pair)] } else { [0.0; 2] };
                        weights[at(a, 1, pair)] = [above[0] + total(sizes[0]), above[1] + total(sizes[1])];
                        let own = &mut sums[from / LANES];
                        *own = from_fn(|parity| from_fn(|lane| own[parity][lane] + sizes[parity][lane]));
                        if a > 0 || from + LANES <= pair {
                            return;
                        }
                        let (all, mut above) = (weights[at(0, 1, pair)], [0.0; 2]);
                        for rung in (0..=pair).rev() {
                            let roundings = SINGLE_ROUNDOFF * f64::from((4 + pair - rung) as u8);
                            above =
                                from_fn(|parity| above[parity] + sums[rung / LANES][parity][rung % LANES]);
                            weights[at(rung, 0, pair)] = [1.0; 2];
                            weights[at(rung, 2, pair)] = above;
                            weights[at(rung, 3, pair)] = [roundings * all[0], roundings * all[1]];
                        }
                        sums = Default::default();
                    },
                );
            },
        );
    }

    /// Splits the second variable, and makes the sizes.
    fn measure_in_the_plane(&mut self, Given { table, differences, pairs }: Given) {
        let (stride, [length, lines, _]) = (self.stride(), table.nodes);
        let Self { splitter, second, factors: [in_columns, in_table], sizes, .. } = self;
        let second = second.reuse(stride * 2 * pairs[1] * 4).as_chunks_mut::<4>().0;
        let (in_columns, in_table) =
            (in_columns.reuse(2 * pairs[1] * stride), in_table.reuse(length * lines));
        in_columns.fill(0.0);
        tile::vectorized(
            #[inline(always)]
            || {
                in_table.iter_mut().zip(table.numbers).for_each(|(size, number)| *size = number.abs());
                let at = |degree: usize, column: usize| {
                    (column / GROUP * 2 * pairs[1] + degree) * GROUP + column % GROUP
                };
                splitter.split(
                    differences.shares.map(|shares| shares[1]),
                    pairs[1],
                    #[inline(always)]
                    |pair, [a, from], fours| {
                        let sizes = std::hint::black_box(by_parity(fours));
                        for lane in 0..LANES.min(pair + 1 - a - from) {
                            let column = place([a, from + lane]);
                            let both = &mut second[at(2 * pair, column)..][..=GROUP];
                            (both[0], both[GROUP]) = (
                                [fours[0][lane], 0.0, 0.0, fours[3][lane]],
                                [0.0, fours[1][lane], fours[2][lane], 0.0],
                            );
                            let both = &mut in_columns[2 * pair * stride + column..][..=stride];
                            (both[0], both[stride]) = (sizes[0][lane], sizes[1][lane]);
                        }
                    },
                );
                // A group may reach over the end of a diagonal.
                for pair in 0..pairs[1] {
                    for column in place([0, pair + 1])..place([0, pair + 1]).next_multiple_of(GROUP) {
                        (second[at(2 * pair, column)], second[at(2 * pair + 1, column)]) = Default::default();
                    }
                }
            },
        );
        let sizes = sizes.reuse(2 * pairs[0] * stride);
        sizes.fill(0.0);
        let in_table = Strided::by_rows(in_table, length).transposed();
        add_matrix_product(&mut sizes[..length * stride], in_table, &in_columns[..lines * stride], stride);
    }

    /// Makes the sizes. Each latitude is a variable already.
    fn measure_on_the_sphere(&mut self, Given { table, pairs, .. }: Given) {
        let (stride, length) = (self.stride(), table.nodes[0]);
        let sizes = self.sizes.reuse((2 * pairs[0]).next_multiple_of(LANES) * stride);
        sizes.fill(0.0);
        tile::vectorized(
            #[inline(always)]
            || {
                for (nth, &column) in self.columns.iter().enumerate() {
                    let [a, b, c, d] = table.lines(column);
                    for first in (0..length).step_by(LANES) {
                        let lines: [&Lanes; 4] =
                            [chunk(a, first), chunk(b, first), chunk(c, first), chunk(d, first)];
                        let size = |line: usize, lane: usize| lines[line][lane].abs();
                        let sums: Lanes =
                            from_fn(|lane| (size(0, lane) + size(1, lane)) + (size(2, lane) + size(3, lane)));
                        // Or the compiler would add them one by one.
                        let (sums, sizes) = (
                            std::hint::black_box(sums),
                            &mut sizes[first * stride + nth..][..(LANES - 1) * stride + 1],
                        );
                        (0..LANES).for_each(|lane| sizes[lane * stride] = sums[lane]);
                    }
                }
            },
        );
        sizes[length * stride..].fill(0.0);
    }

    /// Cuts the columns so that together they lose about the `budget`, and each is rounded by less than `rounding`. Returns the sum of both.
    fn cut(&mut self, Given { pairs: [pairs, ..], .. }: Given, budget: f64, rounding: f64) -> f64 {
        let stride = self.stride();
        let ladders = self.ladders.reuse(pairs * KINDS * stride);
        ladders.fill(0.0);
        // A rung has no weight for the degrees below it.
        for (nth, ladders) in ladders.chunks_mut(3 * KINDS * stride).enumerate() {
            let weights = Strided::by_rows(&self.weights[3 * nth * (KINDS * 2 * pairs + 2)..], 2 * pairs);
            add_matrix_product(ladders, weights, &self.sizes[6 * nth * stride..2 * pairs * stride], stride);
        }
        self.cuts.resize(stride / LANES, Default::default());
        let (ladders, limits, cuts) = (ladders.as_chunks::<LANES>().0, &self.limits, &mut self.cuts);
        tile::vectorized(
            #[inline(always)]
            || {
                let mut cut_at = {
                    #[inline(always)]
                    |threshold: f64, kinds: usize| {
                        let mut totals = [0.0; LANES];
                        for (nth, (limits, [kept, lost])) in limits.iter().zip(&mut *cuts).enumerate() {
                            for kind in 0..kinds {
                                let ladder = (0..pairs)
                                    .map(|rung| &ladders[(rung * KINDS + kind) * (stride / LANES) + nth]);
                                let (threshold, limits) = limits
                                    .get(kind)
                                    .map_or((rounding, &[PAIRS as f64; LANES]), |it| (threshold, it));
                                [kept[kind], lost[kind]] = cut(ladder, threshold, limits);
                                std::hint::black_box(());
                            }
                            // A column that is dropped whole loses nothing more.
                            let more = |lane: usize| {
                                lost[1][lane]
                                    + lost[2][lane]
                                    + if kinds == KINDS { lost[3][lane] } else { 0.0 }
                            };
                            totals = from_fn(|lane| {
                                totals[lane]
                                    + lost[0][lane]
                                    + if kept[0][lane] > 0.0 { more(lane) } else { 0.0 }
                            });
                        }
                        total(totals)
                    }
                };
                // The loss is nearly in proportion to the threshold.
                let mut threshold = budget / stride as f64;
                for _ in 0..2 {
                    threshold *= (AIM * budget / cut_at(threshold, KINDS - 1)).clamp(0.25, 4.0);
                }
                cut_at(threshold, KINDS)
            },
        )
    }

    /// Makes the quads that the cuts leave.
    fn fill(&mut self, Given { table, differences, pairs }: Given) {
        let Self { doubles, singles, starts, columns, first, second, cuts, singles_of_first, unit, .. } =
            self;
        // The constant term needs a quad in double.
        cuts[0][0].iter_mut().for_each(|kept| kept[0] = kept[0].max(1.0));
        let kept = |column: usize| {
            cuts[column / LANES][0].each_ref().map(|kept| usize::from(kept[column % LANES] as u8))
        };
        let mut terms = Aligned([[[0.0; 4]; GROUP]; MAX_ORDER]);
        let mut factors = ([Aligned([0.0; 16]); PAIRS], [Aligned([0.0; 16]); PAIRS]);
        let ([length, lines, _], stride, scale) =
            (table.nodes, place([0, pairs[0]]) + TOGETHER, unit.recip());
        singles_of_first.resize(first.len(), [0.0; 4]);
        tile::vectorized(
            #[inline(always)]
            || {
                singles_of_first
                    .as_flattened_mut()
                    .iter_mut()
                    .zip(first.as_flattened())
                    .for_each(|(single, &double)| *single = double as f32);
                for (group, columns) in columns.chunks(GROUP).enumerate() {
                    let count =
                        (0..columns.len()).map(|nth| 2 * kept(group * GROUP + nth)[0]).max().unwrap_or(0);
                    let terms = &mut terms.0[..count];
                    terms.as_flattened_mut().as_flattened_mut().fill(0.0);
                    if !differences.is_spherical() {
                        let from = 2 * (columns[0][0] + columns[0][1]);
                        add_matrix_product(
                            terms[..count.min(length)].as_flattened_mut().as_flattened_mut(),
                            Strided::by_rows(&table.numbers[from * length..], length).transposed(),
                            &second[group * 2 * pairs[1] * 4 * GROUP..][from * 4 * GROUP..lines * 4 * GROUP],
                            4 * GROUP,
                        );
                    }
                    for (nth, &column) in columns.iter().enumerate() {
                        let [top, own, its, head] = kept(group * GROUP + nth);
                        if top * own * its == 0 {
                            continue;
                        } else if differences.is_spherical() {
                            let lines = table.lines(column);
                            for (degree, terms) in terms[..length.min(2 * top)].iter_mut().enumerate() {
                                terms[nth] = from_fn(|line| lines[line][degree]);
                                std::hint::black_box(());
                            }
                        }
                        let (terms, head) = (&terms.as_chunks::<2>().0[..top], head.min(top));
                        let (corner, lengths) = ([starts[0][column[0]], starts[1][column[1]]], [own, its]);
                        if head > 0 {
                            let factors = by_pairs((terms, nth), &mut factors.0, |number| scale * number);
                            let (diagonals, patterns) = (0..head, &first[..]);
                            doubles.push(Triangle { corner, lengths, diagonals, factors, patterns, stride });
                        }
                        let factors =
                            by_pairs((terms, nth), &mut factors.1, |number| (scale * number) as f32);
                        let (diagonals, patterns) = (head..top.min(own + its - 1), &singles_of_first[..]);
                        singles.push(Triangle { corner, lengths, diagonals, factors, patterns, stride });
                    }
                }
            },
        );
        let first = &mut doubles.first_mut()[0];
        *first = (table.constant * scale + *first).hi;
    }
}

/// How many rungs of their ladders some columns keep, and what they lose. A size that is not a number is kept, so that it shows.
#[inline(always)]
fn cut<'a>(
    ladder: impl DoubleEndedIterator<Item = &'a Lanes> + ExactSizeIterator,
    threshold: f64,
    limits: &Lanes,
) -> [Lanes; 2] {
    let (mut rung, mut lost) = (ladder.len() as f64, [0.0; LANES]);
    let mut kept = [rung; LANES];
    for losses in ladder.rev() {
        rung -= 1.0;
        for lane in 0..LANES {
            let is_cut = (losses[lane] < threshold) | (limits[lane] <= rung);
            (kept[lane], lost[lane]) = if is_cut { (rung, losses[lane]) } else { (kept[lane], lost[lane]) };
        }
    }
    [kept, lost]
}

/// Writes the terms of one column of a group as the factors of its quads.
#[inline(always)]
fn by_pairs<'a, T: Copy>(
    (terms, column): (&[[[[f64; 4]; GROUP]; 2]], usize),
    factors: &'a mut [Entries<T>],
    round: impl Fn(f64) -> T,
) -> &'a [Entries<T>] {
    for (factor, [even, odd]) in factors.iter_mut().zip(terms) {
        let both: [T; 8] =
            from_fn(|nth| round(if nth < 4 { even[column][nth] } else { odd[column][nth - 4] }));
        factor.0 = from_fn(|nth| both[[0, 4, 4, 0][nth % 4] + nth / 4]);
        std::hint::black_box(());
    }
    &factors[..terms.len()]
}

impl Coefficients<'_> {
    /// On the sphere, the lines along the first variable that a column has. Others follow each.
    #[inline(always)]
    fn lines(&self, [a, b]: [usize; 2]) -> [&[f64]; 4] {
        let line = |j: usize, k: usize| match j < self.nodes[1] && k < self.nodes[2] {
            true => &self.numbers[(k * self.nodes[1] + j) * self.nodes[0]..],
            false => &[0.0; MAX_ORDER],
        };
        [line(2 * a, 2 * b), line(2 * a, 2 * b + 1), line(2 * a + 1, 2 * b), line(2 * a + 1, 2 * b + 1)]
    }
}

/// What rounding in double does to a coupling's entries in all (Lemma 39(b)).
#[inline(always)]
fn roundoffs(Given { table, differences, .. }: Given) -> f64 {
    let ([length, lines, planes], cube) = (table.nodes, |degree: usize| ((degree + 1) as f64).powi(3));
    let mut sums = [0.0; LANES];
    tile::vectorized(
        #[inline(always)]
        || {
            for first in (0..length).step_by(LANES) {
                let [mut plain, mut weighed] = [[0.0; LANES]; 2];
                for line in 0..lines * planes {
                    let numbers: &Lanes = chunk(table.numbers, line * length + first);
                    let weight = if differences.is_spherical() { 1.0 } else { cube(line) };
                    plain = from_fn(|lane| plain[lane] + numbers[lane].abs());
                    weighed = from_fn(|lane| weighed[lane] + weight * numbers[lane].abs());
                }
                let more = |lane: usize| {
                    if first + lane < length { cube(first + lane) * plain[lane] + weighed[lane] } else { 0.0 }
                };
                sums = from_fn(|lane| sums[lane] + more(lane));
            }
        },
    );
    ROUNDINGS * total(sums) + table.constant.hi.abs()
}

#[inline(always)]
fn chunk<const N: usize>(numbers: &[f64], first: usize) -> &[f64; N] {
    numbers[first..].first_chunk().expect("they are padded")
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tile::Twofold;
    use tile::sparse_quads::{Multiplied, Products};

    use super::*;
    use crate::{Frame, Orders, rank};

    fn chebyshev(place: Twofold) -> Vec<Twofold> {
        let step = |&(last, next): &(Twofold, Twofold)| Some((next, place * next * 2.0 - last));
        std::iter::successors(Some((1.0.into(), place)), step).map(|it| it.0).take(MAX_ORDER).collect()
    }

    /// Row by row, with a row for each moment of the first side.
    fn entries(coupling: &Coupling, sides: [Staircase; 2]) -> (Vec<f64>, usize) {
        let ([mut own, mut its], width) = (<[Vec<Four>; 2]>::default(), sides[1].len().next_multiple_of(16));
        coupling.list(0, &mut own, &sides[0].starts());
        coupling.list(1, &mut its, &sides[1].starts());
        let identity =
            iproduct!(0..width, 0..width).map(|(row, column)| f32::from(row == column)).collect_vec();
        let (mut rows, factors) = (vec![0.0; sides[0].len() * width], &vec![coupling.unit; width]);
        let x = Multiplied { rows: &identity, fours: &its, next: &[] };
        coupling.singles.add(0, Products { rows: &mut rows, fours: &own, factors }, x);
        let identity = identity.into_iter().map(f64::from).collect_vec();
        let x = Multiplied { rows: &identity, fours: &its, next: &[] };
        coupling.doubles.add(0, Products { rows: &mut rows, fours: &own, factors }, x);
        (rows, width)
    }

    /// The largest error of a table's coupling, at the corners of two drawn frames and at some other places, and what it is charged.
    fn error_and_charge(
        (coupling, rng, is_spherical): (&mut Coupling, &mut ChaCha8Rng, bool),
        (nodes, coefficient): (Orders, &dyn Fn([usize; 3]) -> f64),
        orders: [usize; 2],
        accuracy: [f64; 2],
    ) -> [f64; 2] {
        let [a, b] = [0.0, 9.0].map(|x| {
            Frame::of(
                [[x, 0.0, 0.0], [x + rng.random_range(0.5..2.0), rng.random_range(0.5..2.0), 0.0]]
                    .into_iter(),
                is_spherical,
            )
        });
        let degrees =
            iproduct!(0..nodes[2], 0..nodes[1], 0..nodes[0]).map(|(k, j, i)| [i, j, k]).collect_vec();
        let numbers = degrees
            .iter()
            .map(|&it| coefficient(it))
            .pad_using(rank(nodes) + MAX_ORDER, |_| f64::NAN)
            .collect_vec();
        let table = Coefficients { nodes, numbers: &numbers, constant: 0.0.into(), error: 0.0, factor: 1.0 };
        let (differences, sides) =
            (a.differences(&b), orders.map(|order| Staircase::oval_of_fours([order, order, 1])));
        let charge = coupling.make((&table, &differences), (sides, [true; 2]), accuracy);
        let (entries, width) = entries(coupling, sides);
        let error = |nth: usize| {
            let places: [[f64; 2]; 2] = from_fn(|side| {
                from_fn(|axis| {
                    if nth < 16 {
                        (nth >> (2 * side + axis) & 1) as f64 * 2.0 - 1.0
                    } else {
                        rng.random_range(-1.0..1.0)
                    }
                })
            });
            let [x, y, z] = [0, 1, 2].map(|variable| {
                let term = |side: usize| {
                    Twofold::from(places[side][variable.min(1)]) * differences.shares[side][variable]
                };
                chebyshev(term(0) + term(1))
            });
            let exact: Twofold =
                degrees.iter().zip(&numbers).map(|(&[i, j, k], &it)| x[i] * y[j] * z[k] * it).sum();
            let [own, its] = [0, 1].map(|side| {
                let [x, y] = places[side].map(|place| chebyshev(place.into()));
                sides[side]
                    .lines()
                    .flat_map(|([j, _], length)| x[..length].iter().map(|&x| x * y[j]).collect_vec())
                    .collect_vec()
            });
            let of_row = |(own, row): (&Twofold, &[f64])| {
                *own * its.iter().zip(row).map(|(&its, &entry)| its * entry).sum::<Twofold>()
            };
            (own.iter().zip(entries.chunks(width)).map(of_row).sum::<Twofold>() - exact).hi.abs()
        };
        [(0..24).map(error).max_by(f64::total_cmp).unwrap(), charge.anywhere + charge.coefficients]
    }

    /// Lemma 39. In each case all but one term of the charge is zero or far below the error.
    #[test]
    fn each_term_of_the_charge_covers_an_error_of_its_own() {
        let (mut coupling, mut rng) = (Coupling::default(), ChaCha8Rng::seed_from_u64(1));
        for (is_spherical, nodes) in [(false, [10, 3, 1]), (true, [10, 3, 2])] {
            for (case, size, orders, accuracy) in [
                ("a cut by the variable's degree", 1e-3, [14, 14], [1.0, 0.0]),
                ("too few moments on the first side", 0.7, [4, 14], [1e-20, 0.0]),
                ("too few on the second", 0.7, [14, 4], [1e-20, 0.0]),
                ("rounding to single", 0.7, [14, 14], [1e-3, 0.1]),
                ("rounding in double", 0.7, [14, 14], [1e-20, 0.0]),
            ] {
                // Of a high degree, some quads would be small enough to be dropped.
                let degree = if accuracy[1] > 0.0 { 2 } else { 9 };
                let coefficient = |at: [usize; 3]| if at == [degree, 1, 0] { size } else { 0.0 };
                let [error, charge] = error_and_charge(
                    (&mut coupling, &mut rng, is_spherical),
                    (nodes, &coefficient),
                    orders,
                    accuracy,
                );
                assert!(error <= charge && charge < 1e5 * error, "{case}: {error:e} is charged {charge:e}");
                assert_eq!(coupling.singles.is_empty(), accuracy[1] == 0.0, "{case}");
            }
        }
    }

    #[test]
    fn a_coupling_of_any_orders_is_within_its_charge_and_uses_its_tolerance() {
        let (mut coupling, mut rng) = (Coupling::default(), ChaCha8Rng::seed_from_u64(2));
        for case in 0..60 {
            let (is_spherical, most) = (case % 2 == 0, [3, 16, MAX_ORDER][case % 3]);
            let nodes = [most, most, if is_spherical { most.min(9) } else { 1 }]
                .map(|most| rng.random_range(1..=most));
            let (rate, tolerance) =
                (rng.random_range(0.05..0.3_f64), 10f64.powf(rng.random_range(-12.0..-4.0)));
            let coefficient =
                |[i, j, k]: [usize; 3]| rate.powi((i + j + k) as i32) * ((7 * i + 3 * j + k) as f64).cos();
            let [error, charge] = error_and_charge(
                (&mut coupling, &mut rng, is_spherical),
                (nodes, &coefficient),
                [30, 29],
                [tolerance, [0.0, 0.002, 0.1, 0.01][case % 4]],
            );
            assert!(
                error <= charge && charge < 2.0 * tolerance,
                "case {case}: {error:e} is charged {charge:e} of {tolerance:e}"
            );
            assert!(
                charge > 0.1 * tolerance || nodes.iter().sum::<usize>() < 30,
                "case {case}: {charge:e} of {tolerance:e}"
            );
        }
    }
}
