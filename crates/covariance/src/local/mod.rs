//! The term `local(KM)` of a [scale](crate::Scale): how rough the values are near a site, beside all the others.
//!
//! Each row is kriged from its nearest neighbours under a power variogram. The term is half the logarithm of a local mean of the
//! squared standardized errors, without the row's own. It depends on no parameter, so that it is a column like any other, and every
//! node finds the same bits. See `journal/decisions/scale.md`.

mod layout;

use geometry::{Dataset, Paged, Sites, in_parallel};
use itertools::Itertools;
use rstar::RTree;
use rstar::primitives::GeomWithData;
use tile::{Intact, Sealed, dot};

use self::layout::{Layout, NEIGHBOURS};
use crate::{Design, Mean, MeanError, SmallFactor, trust};

/// The variogram is chosen on about so many rows,
const SAMPLE: usize = 1_000;
/// among these powers of the distance, in halves,
const HALF_POWERS: [i32; 2] = [1, 2];
/// and these nuggets, over the variogram at the usual distance of a neighbour.
const NUGGETS: [f64; 6] = [1e-3, 0.03, 0.2, 1.0, 5.0, 50.0];
/// Known noise does not go with the variogram's multiple, which then takes so many rounds to find.
const ROUNDS: usize = 6;
/// The Gaussian weights end at so many widths.
const REACH: f64 = 3.0;
/// Rows are pooled within this radius, in widths, so that a local mean takes about a hundred terms however dense they are. It is no
/// round number, lest the sites of a grid lie on its edge.
const POOL: f64 = 0.553_712_946_8;
/// A later variogram must lower the misfit by this much to be chosen. Some are equal but for rounding.
const BETTER: f64 = 1e-9;
/// Each local mean also has so many rows of the usual roughness. So the term fades to zero away from the data.
const PRIOR: f64 = 3.0;
const ROWS_A_TASK: usize = 1_024;

type Tree = RTree<GeomWithData<[f64; 3], u32>>;

/// The roughness of one dataset's values.
pub struct Local {
    width: f64,
    /// For each pool: the mean place of its rows, the sum of their weights, and that of their weighted squares.
    cells: Sealed<Vec<([f64; 3], [f64; 2])>>,
}

impl Intact for Local {
    fn is_intact(&self) -> bool {
        self.cells.is_intact()
    }
}

impl Local {
    /// The term is kept within so much of zero.
    pub const MOST: f64 = 5.0;

    /// Whether a term of a scale is meant as such a one.
    pub fn is_named(term: &str) -> bool {
        term.starts_with("local(")
    }

    /// The standard deviation of its weights, if that is valid.
    pub fn width(term: &str) -> Option<f64> {
        let width = term.strip_prefix("local(")?.strip_suffix(')')?.trim().parse().ok();
        width.filter(|width| (1e-50..=1e50).contains(width))
    }

    /// That of this valid `term`, and the dataset with the term as a column. It goes by the values less their `mean`, or by their logarithms.
    pub fn new(
        term: &str,
        dataset: &Dataset,
        (mean, noise): (&Mean, Option<&String>),
        is_of_logs: bool,
    ) -> Result<(Self, Dataset), MeanError> {
        let width = Self::width(term).expect("the model is valid");
        let make = || {
            let rows = Rows::new(dataset, (mean, noise), is_of_logs, width)?;
            let (local, column) = Self::of(&rows, dataset.sites(), width);
            Ok::<_, MeanError>((local.cells.to_vec(), column))
        };
        // No probe would see a fault in it. But no answer rests on a sample.
        let (cells, column) = if dataset.is_sample() { make() } else { tile::made_twice(make) }?;
        Ok((Self { width, cells: cells.into() }, dataset.with_column(term, column)))
    }

    /// With the term at each of the file's `sites`, which include those that are set aside.
    fn of(rows: &Rows, sites: &Sites, width: f64) -> (Self, Vec<f64>) {
        let (squares, Layout { in_file, points, .. }) = (rows.weighted_squares(), &rows.layout);
        let (mut cells, mut own) = (Vec::new(), vec![None; sites.len()]);
        for members in rows.layout.pools(POOL * width) {
            let sum = |term: &dyn Fn(usize) -> f64| members.iter().map(|&row| term(row)).sum::<f64>();
            let place = [0, 1, 2].map(|axis| sum(&|row| points[row][axis]) / members.len() as f64);
            members.iter().for_each(|&row| own[in_file[row]] = Some((cells.len() as u32, row as u32)));
            cells.push((place, [0, 1].map(|nth| sum(&|row| squares[row][nth]))));
        }
        let local = Self { width, cells: cells.into() };
        let tree = local.tree();
        let terms = each(sites.len(), |site| {
            local.term(&tree, sites.point(site), own[site].map(|(cell, row)| (cell, squares[row as usize])))
        });
        (local, terms)
    }

    /// The term at some new sites, which no model has placed.
    pub fn at(&self, sites: &Sites) -> Vec<f64> {
        let tree = self.tree();
        each(sites.len(), |site| self.term(&tree, sites.point(site), None))
    }

    /// The memory that it holds.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&**self.cells)
    }

    fn tree(&self) -> Tree {
        tree_of(self.cells.iter().map(|cell| cell.0))
    }

    /// At a point, without what its `own` row has added to a cell.
    fn term(&self, tree: &Tree, point: [f64; 3], own: Option<(u32, [f64; 2])>) -> f64 {
        let (mut sums, at_reach) = ([PRIOR; 2], libm::exp(-REACH * REACH / 2.0));
        for near in tree.locate_within_distance(point, (REACH * self.width).powi(2)) {
            let (place, totals) = self.cells[near.data as usize];
            let weight =
                (libm::exp(-(distance(place, point) / self.width).powi(2) / 2.0) - at_reach).max(0.0);
            let own = own.filter(|own| own.0 == near.data).map_or([0.0; 2], |own| own.1);
            (0..2).for_each(|nth| sums[nth] += weight * (totals[nth] - own[nth]).max(0.0));
        }
        (libm::log(sums[1] / sums[0]) / 2.0).clamp(-Self::MOST, Self::MOST)
    }
}

/// The rows of a dataset that are not set aside.
struct Rows {
    layout: Layout,
    residuals: Vec<f64>,
    noise: Option<Vec<f64>>,
    /// The term's.
    width: f64,
}

/// `size * ((distance / unit)^(half_power / 2) + nugget)`.
#[derive(Clone, Copy)]
struct Variogram {
    size: f64,
    unit: f64,
    half_power: i32,
    nugget: f64,
}

/// A row's squared error, and the variance of that without and with its known noise.
type Kriged = [f64; 3];

impl Rows {
    fn new(
        dataset: &Dataset,
        (mean, noise): (&Mean, Option<&String>),
        is_of_logs: bool,
        width: f64,
    ) -> Result<Self, MeanError> {
        mean.validate(dataset.len())?;
        let (values, covariates) = (dataset.values(), dataset.columns(&mean.covariates)?);
        let mut noise = dataset.columns(noise.map_or(&[], std::slice::from_ref))?.pop();
        noise.iter_mut().flatten().for_each(|it| *it = it.abs());
        let kept = match &noise {
            Some(noise) => not_set_aside(values, noise, is_of_logs),
            None => (0..values.len()).collect(),
        };
        let values = if is_of_logs { &logarithms(values, &kept) } else { values };
        let columns =
            noise.as_deref().into_iter().chain([values]).chain(covariates.iter().map(Vec::as_slice));
        let layout = Layout::new(dataset.sites(), kept, &columns.collect_vec());
        let in_order = |column: &[f64]| layout.in_file.iter().map(|&row| column[row]).collect_vec();
        let covariates = covariates.into_iter().map(|column| in_order(&column)).collect();
        let design = Design::of_some(mean, covariates, in_order(values))?;
        let (residuals, noise) = (design.vectors()[0].to_vec(), noise.map(|all| in_order(&all)));
        Ok(Self { layout, residuals, noise, width }.refitted(design.basis_vectors()))
    }

    /// With the mean that best explains the kriging errors. Least squares would go by the broad pattern, and so put a covariate's own
    /// roughness into the residuals. The `basis` is orthonormal.
    fn refitted(mut self, basis: &[Paged<f64>]) -> Self {
        let Some(variogram) = self.variogram() else { return self };
        let errors = |(row, near): (usize, Vec<usize>)| {
            let (weights, [_, variance]) = self.weights(row, &near, variogram)?;
            let of = |entry: &dyn Fn(usize) -> f64| error(row, &near, &weights, entry) / variance.sqrt();
            let of_basis = basis.iter().map(|vector| of(&|row| vector[row]));
            Some(of_basis.chain([of(&|row| self.residuals[row])]).collect_vec())
        };
        let (errors, terms) = (self.sample().into_iter().filter_map(errors).collect_vec(), basis.len());
        let product = |a: usize, b: usize| errors.iter().map(|row| row[a] * row[b]).sum::<f64>();
        // Kriging all but removes a smooth term. The ridge keeps its change within about the size of the residuals.
        let ridge = dot(&self.residuals, &self.residuals).recip();
        let factor = SmallFactor::new(terms, terms, |a, b| product(a, b) + ridge * f64::from(a == b));
        let changes = factor.map(|it| it.solve((0..terms).map(|term| product(term, terms)).collect()));
        for (vector, change) in basis.iter().zip(changes.unwrap_or_default()) {
            self.residuals.iter_mut().enumerate().for_each(|(row, it)| *it -= change * vector[row]);
        }
        self
    }

    /// Some rows, each with its neighbours.
    fn sample(&self) -> Vec<(usize, Vec<usize>)> {
        let count = self.residuals.len();
        (0..count).step_by(count.div_ceil(SAMPLE)).map(|row| (row, self.layout.neighbours(row))).collect()
    }

    fn distance(&self, a: usize, b: usize) -> f64 {
        distance(self.layout.points[a], self.layout.points[b])
    }

    fn kriged(&self, row: usize, near: &[usize], variogram: Variogram) -> Option<Kriged> {
        let (weights, [own, variance]) = self.weights(row, near, variogram)?;
        Some([error(row, near, &weights, &|row| self.residuals[row]).powi(2), own, variance])
            .filter(|it| it[0].is_finite())
    }

    /// Those of ordinary kriging, and its variance without and with the row's known noise. Nothing if the row has no neighbours, or if
    /// rounding has spoilt their matrix.
    fn weights(&self, row: usize, near: &[usize], variogram: Variogram) -> Option<(Vec<f64>, [f64; 2])> {
        let Variogram { size, unit, half_power, nugget } = variogram;
        let between = |a: usize, b: usize| (self.distance(a, b) / unit).sqrt().powi(half_power);
        let known = |row: usize| self.noise.as_ref().map_or(0.0, |all| all[row]);
        let to_row = near.iter().map(|&other| between(row, other)).collect_vec();
        // The covariances of the neighbours' differences from the field at the row.
        let factor = SmallFactor::new(near.len(), near.len(), |a, b| match a == b {
            true => 2.0 * to_row[a] + nugget + known(near[a]) / size,
            false => to_row[a] + to_row[b] - between(near[a], near[b]),
        })?;
        let solved = factor.solve(vec![1.0; near.len()]);
        let precision: f64 = solved.iter().sum();
        let variance = size * (precision.recip() + nugget);
        (variance.is_normal() && variance > 0.0)
            .then(|| (solved.iter().map(|it| it / precision).collect(), [variance, variance + known(row)]))
    }

    /// The one under which a sample of the rows is likeliest. Nothing if the rows show no roughness.
    fn variogram(&self) -> Option<Variogram> {
        let sample = self.sample();
        let gaps = sample.iter().flat_map(|(row, near)| near.iter().map(|&it| self.distance(*row, it)));
        let gaps = gaps.filter(|&gap| gap > 0.0).sorted_by(f64::total_cmp).collect_vec();
        let unit = gaps.get(gaps.len() / 2).copied().unwrap_or(self.width);
        let size = Some(dot(&self.residuals, &self.residuals) / self.residuals.len() as f64)
            .filter(|&it| it > 0.0)?;
        let fitted = |(half_power, nugget)| {
            let mut variogram = Variogram { size, unit, half_power, nugget };
            let all = |it| sample.iter().filter_map(|(row, near)| self.kriged(*row, near, it)).collect_vec();
            for _ in 0..if self.noise.is_some() { ROUNDS } else { 1 } {
                variogram.size *= usual_square(&all(variogram).into_iter().map(weighted).collect_vec())?;
            }
            let all = all(variogram);
            let misfit: f64 =
                all.iter().map(|[square, _, variance]| square / variance + libm::log(*variance)).sum();
            Some((misfit / all.len() as f64, variogram)).filter(|it| it.0.is_finite())
        };
        let all = in_parallel(HALF_POWERS.into_iter().cartesian_product(NUGGETS), fitted);
        Some(
            all.into_iter()
                .flatten()
                .reduce(|best, next| if next.0 < best.0 - BETTER { next } else { best })?
                .1,
        )
    }

    /// Each row's weight, and that times its squared standardized error. The weighted mean of those is 1.
    fn weighted_squares(&self) -> Vec<[f64; 2]> {
        let variogram = self.variogram();
        let of_row = |row| variogram.and_then(|it| self.kriged(row, &self.layout.neighbours(row), it));
        let all = each(self.residuals.len(), |row| of_row(row).map_or([0.0; 2], weighted));
        let usual = usual_square(&all).unwrap_or(1.0);
        all.into_iter().map(|[weight, square]| [weight, square / usual]).collect()
    }
}

/// The rows whose known `noise` does not [flag](trust) them. The others may have any value, so they take no part.
fn not_set_aside(values: &[f64], noise: &[f64], is_of_logs: bool) -> Vec<usize> {
    let rows = 0..values.len();
    let most = noise.iter().copied().k_smallest_by(NEIGHBOURS, f64::total_cmp).fold(0.0, f64::max);
    let quietest = || rows.clone().filter(|&row| noise[row] <= most).collect_vec();
    let values = if is_of_logs { &logarithms(values, &quietest()) } else { values };
    let weights = trust(values, noise, NEIGHBOURS);
    rows.filter(|&row| weights.as_ref().is_none_or(|weights| weights[row] == 1.0)).collect()
}

/// The model's shift is a parameter. This one puts the least value of `some` rows at half of their median, and no other counts as lower.
fn logarithms(values: &[f64], some: &[usize]) -> Vec<f64> {
    let sorted = some.iter().map(|&row| values[row]).sorted_by(f64::total_cmp).collect_vec();
    let gap = sorted[sorted.len() / 2..].iter().map(|it| it - sorted[0]).find(|&it| it > 0.0);
    let gap = gap.unwrap_or(1.0 + sorted[0].abs());
    values.iter().map(|value| libm::log((value - sorted[0]).max(0.0) + gap)).collect()
}

/// That of kriging some vector's `entry` in a row from those `near` it.
fn error(row: usize, near: &[usize], weights: &[f64], entry: &dyn Fn(usize) -> f64) -> f64 {
    near.iter().zip(weights).map(|(&other, weight)| weight * (entry(other) - entry(row))).sum()
}

/// A row tells the less of the scale, the more of its variance is known noise.
fn weighted([square, own, variance]: Kriged) -> [f64; 2] {
    let weight = (own / variance).powi(2);
    [weight, weight * square / variance]
}

fn usual_square(all: &[[f64; 2]]) -> Option<f64> {
    let [weights, squares] = [0, 1].map(|nth| all.iter().map(|it| it[nth]).sum::<f64>());
    Some(squares / weights).filter(|it| it.is_normal())
}

fn tree_of(points: impl Iterator<Item = [f64; 3]>) -> Tree {
    RTree::bulk_load(points.zip(0..).map(|(point, nth)| GeomWithData::new(point, nth)).collect())
}

fn distance(a: [f64; 3], b: [f64; 3]) -> f64 {
    ((a[0] - b[0]).powi(2) + (a[1] - b[1]).powi(2) + (a[2] - b[2]).powi(2)).sqrt()
}

fn each<T: Send>(count: usize, of: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let of_some = |first: usize| {
        geometry::checkpoint();
        (first..count.min(first + ROWS_A_TASK)).map(&of).collect_vec()
    };
    in_parallel((0..count).step_by(ROWS_A_TASK), of_some).into_iter().flatten().collect()
}
