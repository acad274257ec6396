//! The covariance between two frames as one polynomial in the [differences](Differences) of their points (Lemma 33).
//!
//! It is interpolated at a few hundred nodes, where nodes in both frames would take the square of that. Its smallest
//! Chebyshev coefficients are then dropped, and the sum of their sizes is what that costs. What is left is a
//! staircase, with about a fifth of the products that nodes would have.

use covariance::{Covariance, Precise};
use tile::{PANEL, Twofold, TwofoldColumn};

use super::staircase::in_oval;
use super::transform::{Cube, POWERS, roundings, rule};
use super::{Kernel, Vectors, Watched};
use crate::interpolation::Differences;
use crate::{MAX_ORDER, Orders, rank};

pub(super) const ROUNDOFF: f64 = f64::EPSILON / 2.0;
/// A coefficient from the transform in double-double is off by this share of the largest value.
const PRECISE_TRANSFORM: f64 = 1.0 / (1_u128 << 84) as f64;
/// The threshold for dropping a coefficient is sought by bisection of its logarithm, with these steps up from far below the budget.
const SEARCH: [f64; 5] = [16.0, 4.0, 2.0, std::f64::consts::SQRT_2, 1.19];
const LANES: usize = 8;
/// Ones and then as many zeros, from which the mask of any line is cut.
static ONES: &[f64] = [[1.0; MAX_ORDER], [0.0; MAX_ORDER]].as_flattened();

/// The arithmetic of a table's values and of their transform.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Grade {
    Double,
    /// Double-double, from values that are good to [`Precise::ACCURACY`].
    Precise,
    /// The same, to [`Precise::FULL_ACCURACY`].
    Full,
}

/// How a pair's table is to be made.
#[derive(Clone, Copy, Debug)]
pub(super) struct Grid {
    /// The nodes along each variable.
    pub nodes: Orders,
    /// The most terms that may be kept along each. The pair's sides have the moments in their [oval](in_oval).
    pub terms: Orders,
    pub grade: Grade,
    /// Whether the table is [even](Differences::is_even).
    pub is_even: bool,
    /// The proved error of interpolating at these nodes, with what the errors of the values do.
    pub error: f64,
}

impl Grid {
    /// The nodes that have values. An even function of `w` is a function of `T_2(w)`, which takes the first half of
    /// an even number of nodes to those of half the order.
    pub fn sampled(&self) -> [&'static [Twofold]; 3] {
        let ([a, b, c], half) = (self.nodes.map(|order| &rule(order).nodes[..]), self.nodes[2].div_ceil(2));
        [a, b, if self.is_even { &rule(2 * half).nodes[..half] } else { c }]
    }
}

impl Grade {
    /// What the transform adds to the polynomial's error. In double the `magnitude` is the sum of the sizes of all coefficients,
    /// and otherwise the largest size of a value, both without the middle value.
    pub fn of_transform(self, nodes: Orders, magnitude: f64) -> f64 {
        magnitude
            * if self == Self::Double {
                ROUNDOFF * roundings(nodes)
            } else {
                PRECISE_TRANSFORM * rank(nodes) as f64
            }
    }
}

/// What a table's polynomial may be off by.
#[derive(Clone, Copy, Default)]
pub(super) struct TableErrors {
    /// At any two points of the frames, before its coefficients were rounded.
    pub anywhere: f64,
    /// The sum of what rounding did to the coefficients of its powers.
    pub coefficients: f64,
}

/// The Chebyshev coefficients of the polynomial that interpolates a covariance.
pub(super) struct Coefficients<'a> {
    pub nodes: Orders,
    /// With the first variable running fastest. Arbitrary numbers follow them.
    pub numbers: &'a [f64],
    /// It is to be added to the first of them.
    pub constant: Twofold,
    /// The most by which the polynomial is off.
    pub error: f64,
    /// That of the [`Kernel`].
    pub factor: f64,
}

/// The polynomial's derivatives at zero. Along a latitude, its Chebyshev coefficients take their place.
#[derive(Clone, Default)]
pub(super) struct Table {
    pub extents: Orders,
    /// Of each line along the first variable.
    pub lengths: Vec<u8>,
    /// Line after line.
    pub numbers: Vec<f64>,
    pub errors: TableErrors,
}

impl Table {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.lengths.len() + size_of_val(&self.numbers[..])
    }
}

/// The memory in which tables are made, and the last of them.
#[derive(Default)]
pub(super) struct Tabulator {
    pub table: Table,
    values: Cube,
    kept: Cube,
    panel: Vec<[f64; PANEL]>,
    columns: Vec<TwofoldColumn>,
}

impl Tabulator {
    /// A table before it is cut.
    pub fn interpolate(
        &mut self,
        &Kernel { ref covariance, factor, .. }: &Kernel,
        (differences, grid): (&Differences, &Grid),
        vectors: &dyn Vectors,
    ) -> Coefficients<'_> {
        let (nodes, sampled) = (grid.nodes, grid.sampled().map(<[_]>::len));
        let count = rank(sampled);
        self.values.reuse(nodes);
        let constant = match covariance.precise().filter(|_| grid.grade != Grade::Double) {
            Some(precise) => self.sample_precisely(precise, differences, grid) - covariance.subtracted(),
            None => self.sample(covariance, differences, grid).into(),
        };
        vectors.watch(Watched::Table, &mut self.values.hi[..count]);
        let magnitude = match grid.grade {
            Grade::Double => {
                self.values.transform(sampled);
                self.fold_sizes(count, |sum, size| sum + size)
            }
            _ => {
                let largest = self.fold_sizes(count, |most, size| if size > most { size } else { most });
                self.values.transform_precisely(sampled, largest);
                largest
            }
        };
        let plane = nodes[0] * nodes[1];
        for k in (1..nodes[2]).rev().filter(|_| grid.is_even) {
            match k % 2 {
                0 => self.values.hi.copy_within(k / 2 * plane..(k / 2 + 1) * plane, k * plane),
                _ => self.values.hi[k * plane..][..plane].fill(0.0),
            }
        }
        let error = grid.error / factor + grid.grade.of_transform(nodes, magnitude);
        Coefficients { nodes, numbers: &self.values.hi, constant, error, factor }
    }

    /// The same without its smallest coefficients, whose sizes add up to about the `budget`. That sum is added to its error.
    pub fn trimmed(
        &mut self,
        kernel: &Kernel,
        (differences, grid): (&Differences, &Grid),
        budget: f64,
        vectors: &dyn Vectors,
    ) -> Coefficients<'_> {
        let Coefficients { constant, error, factor, .. } =
            self.interpolate(kernel, (differences, grid), vectors);
        let (nodes, [dropped, _]) = tile::vectorized(
            #[inline(always)]
            || self.cut((differences, &Grid { terms: grid.nodes, ..*grid }), budget / factor),
        );
        Coefficients { nodes, numbers: &self.kept.hi, constant, error: error + dropped, factor }
    }

    /// Makes a table in powers that is within the tolerance, unless the grid allows too few terms.
    pub fn make(
        &mut self,
        kernel: &Kernel,
        (differences, grid): (&Differences, &Grid),
        tolerance: f64,
        vectors: &dyn Vectors,
    ) {
        let Coefficients { constant, error: known, factor, .. } =
            self.interpolate(kernel, (differences, grid), vectors);
        let tolerance = tolerance / factor;
        let (extents, [dropped, roundoffs]) = tile::vectorized(
            #[inline(always)]
            || self.cut((differences, grid), (0.99 * tolerance - known).max(tolerance / 4.0)),
        );
        match differences.is_spherical() {
            true => self.kept.differentiate_lines(extents),
            false => self.kept.differentiate(extents),
        }
        let constant = (constant + self.kept.hi[0]).hi;
        self.kept.hi[0] = constant;
        self.table.extents = extents;
        self.table.numbers.clear();
        for (line, &length) in self.kept.hi.chunks(extents[0]).zip(&self.table.lengths).filter(|it| *it.1 > 0)
        {
            self.table.numbers.extend_from_slice(&line[..length.into()]);
        }
        self.table.errors = TableErrors {
            anywhere: 1.001 * factor * (known + dropped),
            coefficients: 1.001 * factor * ROUNDOFF * (roundoffs + constant.abs()),
        };
    }

    /// The covariance at every node, less its value at a middle one, which is returned.
    fn sample(&mut self, covariance: &Covariance, differences: &Differences, grid: &Grid) -> f64 {
        let nodes = grid.sampled().map(<[_]>::len);
        let (count, values) = (rank(nodes), &mut self.values.hi);
        if differences.is_spherical() {
            differences.covariances(covariance, grid.sampled(), values);
        } else {
            let [a, b] = &differences.frames;
            let third = nodes[2] << usize::from(grid.is_even);
            let [rows, columns] = [a.nodes([nodes[0], 1, 1]), b.nodes([1, nodes[1], third])];
            let fill = rows.panels(&columns, covariance);
            self.panel.resize(nodes[1] * third, [0.0; PANEL]);
            // A line's last panel reaches into the next line, which is written later.
            for first in (0..nodes[0]).step_by(PANEL).rev() {
                fill(first / PANEL, &mut self.panel);
                // A frame lists its nodes with the last axis running fastest.
                for (k, j) in itertools::iproduct!(0..nodes[2], 0..nodes[1]) {
                    values[(k * nodes[1] + j) * nodes[0] + first..][..PANEL]
                        .copy_from_slice(&self.panel[j * third + k]);
                }
            }
        }
        let values = &mut values[..count];
        let middle = values[((nodes[2] / 2) * nodes[1] + nodes[1] / 2) * nodes[0] + nodes[0] / 2];
        tile::vectorized(
            #[inline(always)]
            || values.iter_mut().for_each(|value| *value -= middle),
        );
        middle
    }

    /// The same in double-double, for a covariance that is not centred.
    fn sample_precisely(&mut self, precise: &Precise, differences: &Differences, grid: &Grid) -> Twofold {
        let nodes = grid.sampled().map(<[_]>::len);
        let count = rank(nodes);
        let Self { values: Cube { hi, lo, .. }, columns, .. } = self;
        columns.resize(count.div_ceil(PANEL), TwofoldColumn::default());
        tile::vectorized(
            #[inline(always)]
            || {
                let (along, rest) = differences.precise_squares(grid.sampled());
                // A line's last chunk reaches into the next line, which is written later.
                let chunks: Vec<_> = along
                    .chunks(LANES)
                    .map(|it| {
                        [0, 1].map(|part| {
                            std::array::from_fn::<_, LANES, _>(|lane| {
                                let square = it[lane.min(it.len() - 1)];
                                [square.hi, square.lo][part]
                            })
                        })
                    })
                    .collect();
                for (line, &[sum, factor]) in rest.iter().enumerate() {
                    for (nth, chunk) in chunks.iter().enumerate() {
                        let (first, mut squares) = (line * nodes[0] + nth * LANES, [[0.0; LANES]; 2]);
                        for lane in 0..LANES {
                            // All the terms are positive, so this shorter sum loses nothing.
                            let term = Twofold { hi: chunk[0][lane], lo: chunk[1][lane] } * factor;
                            let most = Twofold::sum_of(term.hi, sum.hi);
                            let square = Twofold::ordered_sum_of(most.hi, most.lo + (term.lo + sum.lo));
                            (squares[0][lane], squares[1][lane]) = (square.hi, square.lo);
                        }
                        hi[first..][..LANES].copy_from_slice(&squares[0]);
                        lo[first..][..LANES].copy_from_slice(&squares[1]);
                    }
                }
                for part in [&mut *hi, &mut *lo] {
                    let last = part[count - 1];
                    part[count..][..PANEL].fill(last);
                }
                for (nth, column) in columns.iter_mut().enumerate() {
                    column.hi.copy_from_slice(&hi[nth * PANEL..][..PANEL]);
                    column.lo.copy_from_slice(&lo[nth * PANEL..][..PANEL]);
                }
            },
        );
        match grid.grade {
            Grade::Full => precise.fully_at_squared_distances(columns),
            _ => precise.at_squared_distances(columns),
        }
        let middle = ((nodes[2] / 2) * nodes[1] + nodes[1] / 2) * nodes[0] + nodes[0] / 2;
        let middle = columns[middle / PANEL].hi[middle % PANEL];
        tile::vectorized(
            #[inline(always)]
            || {
                let chunks = hi.as_chunks_mut::<PANEL>().0.iter_mut().zip(lo.as_chunks_mut::<PANEL>().0);
                for (column, (hi, lo)) in columns.iter().zip(chunks) {
                    for lane in 0..PANEL {
                        let most = Twofold::sum_of(column.hi[lane], -middle);
                        let value = Twofold::sum_of(most.hi, most.lo + column.lo[lane]);
                        (hi[lane], lo[lane]) = (value.hi, value.lo);
                    }
                }
            },
        );
        middle.into()
    }

    /// Folds the sizes of the first numbers, in the same order on every CPU.
    fn fold_sizes(&mut self, count: usize, fold: impl Fn(f64, f64) -> f64) -> f64 {
        self.values.hi[count..][..4 * LANES].fill(0.0);
        let chunks = self.values.hi[..count.next_multiple_of(4 * LANES)].as_chunks::<{ 4 * LANES }>().0;
        tile::vectorized(
            #[inline(always)]
            || {
                let mut lanes = [0.0; 4 * LANES];
                for chunk in chunks {
                    for (folded, number) in lanes.iter_mut().zip(chunk) {
                        *folded = fold(*folded, number.abs());
                    }
                }
                lanes.into_iter().fold(0.0, &fold)
            },
        )
    }

    /// About the largest size below which the coefficients add up to no more than the budget.
    #[inline(always)]
    fn threshold(&mut self, count: usize, budget: f64) -> f64 {
        let mut threshold = budget / (SEARCH[0] * SEARCH[0]);
        for factor in SEARCH {
            let trial = factor * threshold;
            let mut sums = [0.0; 4 * LANES];
            for chunk in self.values.hi[..count.next_multiple_of(4 * LANES)].as_chunks::<{ 4 * LANES }>().0 {
                for (sum, number) in sums.iter_mut().zip(chunk) {
                    *sum += if number.abs() <= trial { number.abs() } else { 0.0 };
                }
            }
            if total(std::array::from_fn(|lane| {
                (sums[lane] + sums[lane + 8]) + (sums[lane + 16] + sums[lane + 24])
            })) <= budget
            {
                threshold = trial;
            }
        }
        threshold
    }

    /// Keeps a staircase of the coefficients. Returns its extents, the sum of the sizes of the others, and the roundoffs that
    /// its terms will gather on their way to the moments.
    #[inline(always)]
    fn cut(
        &mut self,
        (differences, &Grid { nodes, terms, .. }): (&Differences, &Grid),
        budget: f64,
    ) -> (Orders, [f64; 2]) {
        let mut by_latitude = [[0; MAX_ORDER]; 2];
        for (lengths, order) in by_latitude.iter_mut().zip(&terms[1..]).filter(|_| differences.is_spherical())
        {
            (0..*order).for_each(|j| lengths[j] = in_oval([terms[0], *order, 1], [j, 0]));
        }
        let longest = |j: usize, k: usize| match differences.is_spherical() {
            true => by_latitude[0][j].min(by_latitude[1][k]),
            false => in_oval(terms, [j, k]),
        };
        self.values.hi[rank(nodes)..][..4 * LANES].fill(0.0);
        let threshold = self.threshold(rank(nodes), budget);
        let (values, lengths) = (&self.values.hi, &mut self.table.lengths);
        lengths.clear();
        lengths.resize(terms[1] * terms[2], 0);
        for k in (0..terms[2]).rev() {
            let mut length = 0;
            for j in (0..terms[1]).rev() {
                let (line, longest) = (&values[(k * nodes[1] + j) * nodes[0]..], longest(j, k));
                length = length.max(lengths.get((k + 1) * terms[1] + j).copied().unwrap_or(0).into());
                // A coefficient that is not a number is kept, so that it shows.
                let is_small = |number: &f64| number.abs() <= threshold;
                let mut large = 0_u64;
                for first in (length..longest).step_by(LANES) {
                    let bits = line[first..][..LANES]
                        .iter()
                        .enumerate()
                        .map(|(lane, it)| u8::from(!is_small(it)) << lane);
                    large |= u64::from(bits.fold(0, |all, bit| all | bit)) << first;
                }
                length = length.max((u64::BITS - (large & ((1 << longest) - 1)).leading_zeros()) as usize);
                lengths[k * terms[1] + j] = length as u8;
            }
        }
        lengths[0] = lengths[0].max(1);
        let extent = |variable: usize, step: usize| {
            (0..terms[variable]).take_while(|nth| lengths[nth * step] > 0).count()
        };
        let extents = [lengths[0].into(), extent(1, 1), extent(2, terms[1])];
        (extents, self.keep((differences, nodes), [terms, extents]))
    }

    /// Copies the staircase, whose lengths are listed by the `terms`, and lists them by its `extents`. Returns the sums for [`Self::cut`].
    #[inline(always)]
    fn keep(
        &mut self,
        (differences, nodes): (&Differences, Orders),
        [terms, extents]: [Orders; 2],
    ) -> [f64; 2] {
        self.kept.reuse(extents);
        let (values, lengths, sizes) = (&self.values.hi, &mut self.table.lengths, &POWERS.sizes);
        // The factors of the convolution may have the same bits in both operators, so their roundings are counted too.
        let (later, at_least, by_degree) = match differences.is_spherical() {
            true => (&[1.0; MAX_ORDER], (6 + extents[0].div_ceil(2)) as f64, [3.0, 0.0]),
            false => (sizes, 11.0, [3.5; 2]),
        };
        // By the degree along the first variable. The last counts the roundings that do not depend on that.
        let [mut dropped, mut kept, mut rounded] = [[0.0; MAX_ORDER]; 3];
        for k in 0..nodes[2] {
            for j in 0..nodes[1] {
                let is_kept = j < extents[1] && k < extents[2];
                let length = if is_kept { lengths[k * terms[1] + j] } else { 0 };
                let (weight, roundings) = (later[j] * later[k], at_least + by_degree[1] * (j + k) as f64);
                for first in (0..nodes[0]).step_by(LANES) {
                    let chunk =
                        |numbers: &[f64]| *numbers[first..].first_chunk::<LANES>().expect("it is padded");
                    let from = chunk(&values[(k * nodes[1] + j) * nodes[0]..]);
                    let (within, all) = (
                        chunk(&ONES[MAX_ORDER - usize::from(length)..]),
                        chunk(&ONES[MAX_ORDER - nodes[0]..]),
                    );
                    let sums = &mut dropped[first..][..LANES];
                    for lane in 0..LANES {
                        sums[lane] += from[lane].abs() * (all[lane] - within[lane]);
                    }
                    if is_kept && first < extents[0] {
                        let to = &mut self.kept.hi[(k * extents[1] + j) * extents[0] + first..][..LANES];
                        let (kept, rounded) = (&mut kept[first..][..LANES], &mut rounded[first..][..LANES]);
                        for lane in 0..LANES {
                            to[lane] = from[lane] * within[lane];
                        }
                        for lane in 0..LANES {
                            kept[lane] += to[lane].abs() * weight;
                        }
                        for lane in 0..LANES {
                            rounded[lane] += to[lane].abs() * (weight * roundings);
                        }
                    }
                }
                if is_kept {
                    lengths[k * extents[1] + j] = length;
                }
            }
        }
        lengths.truncate(extents[1] * extents[2]);
        let roundoffs = (0..extents[0]).map(|i| sizes[i] * (rounded[i] + by_degree[0] * i as f64 * kept[i]));
        [dropped[..nodes[0]].iter().sum(), roundoffs.sum()]
    }
}

#[inline(always)]
pub(super) fn total([a, b, c, d, e, f, g, h]: [f64; LANES]) -> f64 {
    ((a + e) + (c + g)) + ((b + f) + (d + h))
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::Arc;

    use covariance::Model;
    use geometry::Sites;
    use itertools::{Itertools, iproduct};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::interpolation::coordinates;
    use crate::tree::Id;
    use crate::{Operator, Outline, Package, Tree};

    pub const SITES: usize = 128;

    pub struct NoVectors;

    impl Vectors for NoVectors {
        fn package(&self, _: usize) -> Package<'_> {
            unreachable!("a table reads no vector")
        }

        fn gather(&self, _: usize, _: &[u32], _: &mut [f64]) {}

        fn watch(&self, _: Watched, _: &mut [f64]) {}
    }

    /// Two boxes of sites, with their corners first.
    pub fn draw(rng: &mut impl Rng, is_spherical: bool, is_thick: bool) -> Sites {
        let size = 10f64.powf(rng.random_range(-3.0..0.5));
        let halves: [[f64; 3]; 2] = [0; 2].map(|_| [0; 3].map(|_| size * rng.random_range(0.1..1.0)));
        let (angle, distance) = (rng.random_range(0.0..7.0_f64), size * rng.random_range(3.0..9.0));
        let first = [rng.random_range(-100.0..100.0), rng.random_range(-55.0..55.0), 0.0];
        let centres = [first, [first[0] + distance * angle.cos(), first[1] + distance * angle.sin(), 0.0]];
        let points = iproduct!(0..2, 0..SITES).map(|(side, site)| {
            [0, 1, 2].map(|axis| {
                let corner = (site >> axis & 1) as f64 * 2.0 - 1.0;
                let unit = if site < 8 { corner } else { rng.random_range(-1.0..1.0) };
                centres[side][axis] + halves[side][axis] * unit * [1.0, 1.0, 0.1 * f64::from(is_thick)][axis]
            })
        });
        if is_spherical {
            Sites::from_lon_lat(points.map(|[lon, lat, _]| [lon, lat]))
        } else {
            Sites::from_points(points)
        }
    }

    /// The table's polynomial.
    fn evaluate(tabulator: &Tabulator, variables: [Twofold; 3], is_spherical: bool) -> Twofold {
        let [a, b, c] = [0, 1, 2].map(|nth| {
            let (variable, mut terms) = (variables[nth], vec![1.0.into(), variables[nth]]);
            for k in 2..MAX_ORDER {
                terms.push(match is_spherical && nth > 0 {
                    true => variable * terms[k - 1] * 2.0 - terms[k - 2],
                    false => variable * terms[k - 1] / k as f64,
                });
            }
            terms.into_iter().take(tabulator.table.extents[nth])
        });
        iproduct!(c, b, a).zip(&tabulator.kept.hi).map(|((c, b, a), &number)| a * b * c * number).sum()
    }

    /// What parts (a) and (b) of Lemma 33 charge, term by term as the paper has them.
    fn charges_of_the_paper(tabulator: &Tabulator, grid: &Grid, is_spherical: bool) -> [f64; 2] {
        let (Table { extents, lengths, numbers, .. }, nodes) = (&tabulator.table, grid.nodes);
        let of_transform = if grid.grade == Grade::Double { ROUNDOFF * roundings(nodes) } else { 0.0 };
        let (mut anywhere, mut roundoffs) = (0.0, numbers[0].abs());
        for ((k, j, i), number) in iproduct!(0..nodes[2], 0..nodes[1], 0..nodes[0]).zip(&tabulator.values.hi)
        {
            anywhere += of_transform * number.abs();
            if j >= extents[1] || k >= extents[2] || i >= lengths[k * extents[1] + j].into() {
                anywhere += number.abs();
            } else if is_spherical {
                roundoffs += (6 + extents[0].div_ceil(2) + 3 * i) as f64 * number.abs() * POWERS.sizes[i];
            } else {
                let powers: f64 = [i, j, k].map(|degree| POWERS.sizes[degree]).iter().product();
                roundoffs += (11.0 + 3.5 * (i + j + k) as f64) * number.abs() * powers;
            }
        }
        [anywhere, ROUNDOFF * roundoffs]
    }

    /// Lemma 39.
    #[test]
    fn a_trimmed_table_is_charged_for_what_it_has_lost() {
        let (mut rng, mut tabulator, mut shorter) = (ChaCha8Rng::seed_from_u64(2), Tabulator::default(), 0);
        for case in 0..40 {
            let sites = Arc::new(draw(&mut rng, false, false));
            let tree = Arc::new(Tree::new(sites.clone(), Outline::new(&sites, 2 * SITES, SITES)));
            let covariance =
                Covariance::new(&Model::matern(1.0, tree.diameter(), rng.random_range(0.2..2.0), 0.1));
            let operator = Operator::new(tree.clone(), Arc::new(covariance), 1e-7, 8).unwrap().coupled();
            let (pair, kernel) = (operator.planner().whole([0, 1].map(Id::of_part)), &operator.kernels[0]);
            let given = (&tree.frame(0).differences(&tree.frame(1)), &pair.grid.unwrap());
            let Coefficients { nodes, numbers, error, .. } = tabulator.interpolate(kernel, given, &NoVectors);
            let (whole, trimmed) =
                (numbers.to_vec(), tabulator.trimmed(kernel, given, pair.error, &NoVectors));
            let [length, lines, _] = trimmed.nodes;
            let kept = |j: usize, i: usize| {
                if i < length && j < lines { trimmed.numbers[j * length + i] } else { 0.0 }
            };
            let lost: f64 = iproduct!(0..nodes[1], 0..nodes[0])
                .zip(whole)
                .map(|((j, i), it)| (it - kept(j, i)).abs())
                .sum();
            assert!(
                lost > 0.0 && 1.001 * trimmed.error >= error + lost && lost < 2.0 * pair.error,
                "case {case}"
            );
            shorter += usize::from(rank(trimmed.nodes) < rank(nodes));
        }
        assert!(shorter > 30, "{shorter}");
    }

    /// Lemma 33, against values in double-double at pairs of sites.
    #[test]
    fn a_table_is_within_its_errors_in_every_grade() {
        let (mut rng, mut tabulator, mut grades) =
            (ChaCha8Rng::seed_from_u64(1), Tabulator::default(), Vec::new());
        let mut even = 0;
        for case in 0..400 {
            let (is_spherical, is_thick) = (case % 3 == 0, case % 3 == 1);
            let sites = Arc::new(draw(&mut rng, is_spherical, is_thick));
            let tree = Arc::new(Tree::new(sites.clone(), Outline::new(&sites, 2 * SITES, SITES)));
            let mut power = |from: f64, to: f64| 10f64.powf(rng.random_range(from..to));
            let plain = Covariance::new(&Model::matern(
                1.0,
                tree.diameter() * power(-1.0, 1.5),
                power(-0.7, 0.6),
                0.1,
            ));
            let covariance = Arc::new(match case {
                300.. => plain.relative_derivative(1 + case % 2),
                _ if case % 2 == 0 => plain.centred().unwrap(),
                _ => plain,
            });
            let operator = Operator::new(tree.clone(), covariance.clone(), power(-19.0, -4.0), 8).unwrap();
            let pair = operator.planner().whole([0, 1].map(Id::of_part));
            let (Some(grid), differences) = (pair.grid, tree.frame(0).differences(&tree.frame(1))) else {
                continue;
            };
            tabulator.make(&operator.kernels[0], (&differences, &grid), pair.error, &NoVectors);
            let (errors, factor) = (tabulator.table.errors, operator.kernels[0].factor);
            // True errors are so far below the charges that they would not show a missing term.
            let [anywhere, coefficients] = charges_of_the_paper(&tabulator, &grid, is_spherical);
            assert!(errors.anywhere >= grid.error + factor * anywhere, "case {case} is short in (a)");
            assert!(errors.coefficients >= factor * coefficients, "case {case} is short in (b)");
            for (row, column) in iproduct!(0..10, SITES..SITES + 10) {
                let mut exact = [TwofoldColumn::default()];
                covariance.precise().unwrap().full_panel(
                    (&sites, row..row + 1),
                    (&sites, column..column + 1),
                    &mut exact,
                );
                if covariance.is_derivative() {
                    let in_double = covariance.at_squared_distance(sites.squared_distance(row, column));
                    assert!(
                        (exact[0].get(0) - in_double).hi.abs() <= covariance.derivative_error(&sites),
                        "case {case}"
                    );
                }
                let variables =
                    differences.precise_variables([row, column].map(|site| coordinates(&sites, site)));
                let error = (evaluate(&tabulator, variables, is_spherical) + covariance.subtracted()
                    - exact[0].get(0))
                .hi
                .abs();
                assert!(error <= errors.anywhere + errors.coefficients, "case {case}, {grid:?}: {error:e}");
            }
            assert!(
                errors.anywhere < 8.0 * pair.error,
                "case {case}, {grid:?}: {:e}",
                errors.anywhere / pair.error
            );
            grades.push(grid.grade as usize);
            even += usize::from(grid.is_even);
        }
        assert!(even >= 10, "{even}");
        let counts = grades.into_iter().counts();
        assert!(counts.len() == 3 && counts.values().all(|&count| count >= 10), "{counts:?}");
    }
}
