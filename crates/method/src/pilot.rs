//! A few milliseconds' guess at the numbers that set the error budget.
//!
//! It is Vecchia's approximation on a sample. The sites are cut into cells along a space-filling curve, and a cell is
//! conditioned on the nearest earlier ones. The tolerance is relative to the log-likelihood, so the sample grows until
//! that is clearly not zero. A bad guess costs time, never accuracy: the check has the last word.

use std::f64::consts::TAU;
use std::sync::Arc;

use covariance::{SmallFactor, Vector};
use geometry::stored::{Reader, Writer};
use geometry::{Bounds, Dataset, Paged, Sites};
use problem::aims::Guess;
use problem::setup::Setup;
use problem::transformed::Given;
use problem::{Cached, Curve, Problem};
use serde::{Deserialize, Serialize};
use tile::{Dense, Original, Precision};
use tiled::kernels::{LEAST_PIVOT, factor};

/// Sites in a cell.
const CELL: usize = 16;
/// The cells that one is conditioned on.
const NEIGHBOURS: usize = 7;
/// Cells that share a box, which the search for neighbours can pass over.
const GROUP: usize = 64;
/// The sample starts with this many cells, and doubles.
const FEWEST_CELLS: usize = 64;
/// Every node of a gang runs the pilot, so it stops here, after about a tenth of a second.
const MOST_CELLS: usize = 4_096;
/// The sample is large enough once its mean is this many standard errors from zero.
const CLEAR: f64 = 8.0;
/// What the approximation itself may lose of the log-likelihood, for each site (`journal/policy.md`).
const BIAS: f64 = 0.003;
/// Stored samples are fetched this many at a time.
const SAMPLES_A_PAGE: usize = FEWEST_CELLS;

/// The sites of one cell, after those that it is conditioned on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    /// In the uploaded file.
    rows: Vec<u32>,
    sites: Sites,
    /// What is [given](Given::rows) of each row in turn.
    values: Vec<f64>,
}

/// All the samples that a pilot may look at, in its order.
pub enum Samples {
    /// They are taken from the dataset.
    Drawn(Cells),
    /// They were stored apart, because they lie all over the dataset.
    Stored {
        /// How many cells the dataset has.
        cells: usize,
        /// Each is fetched when it is first read.
        samples: Paged<Sample>,
    },
}

impl Cached for Samples {
    fn heap_bytes(&self) -> usize {
        match self {
            Self::Drawn(cells) => cells.heap_bytes(),
            Self::Stored { samples, .. } => samples
                .held()
                .flatten()
                .map(|it| it.sites.heap_bytes() + 4 * it.rows.len() + 8 * it.values.len())
                .sum(),
        }
    }
}

impl Samples {
    /// Those that are cached with the problem.
    pub fn of(problem: &Problem) -> Arc<Self> {
        problem.cached(|_| true, || Self::Drawn(Cells::new(problem.dataset(), Curve::of(problem))))
    }

    /// Writes them into a dataset's stored form.
    pub fn store<'a>(&'a self, dataset: &'a Dataset, given: Given<'a>, to: &mut Writer<'a>) {
        to.value(&self.cells());
        to.apart(self.cells().min(MOST_CELLS), SAMPLES_A_PAGE, move |nth| self.get(dataset, given, nth));
    }

    /// Reads them back.
    pub fn load(from: &mut Reader) -> Option<Self> {
        Some(Self::Stored { cells: from.value()?, samples: from.list()? })
    }

    /// How many cells the dataset has.
    fn cells(&self) -> usize {
        match self {
            Self::Drawn(cells) => cells.centres.len(),
            Self::Stored { cells, .. } => *cells,
        }
    }

    fn get(&self, dataset: &Dataset, given: Given, nth: usize) -> Sample {
        match self {
            Self::Stored { samples, .. } => samples[nth].clone(),
            Self::Drawn(cells) => {
                let rows = cells.with_neighbours(cells.spread[nth]);
                let values = given.rows(&rows);
                Sample { sites: dataset.sites().select(&rows), rows, values }
            }
        }
    }
}

/// The cells of a dataset.
pub struct Cells {
    curve: Arc<Curve>,
    centres: Vec<[f64; 3]>,
    groups: Vec<Bounds>,
    /// The cells that may be sampled, in an order whose beginnings are evenly spread.
    spread: Vec<usize>,
}

impl Cached for Cells {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.centres) + size_of_val(&*self.groups)
    }
}

impl Cells {
    fn new(dataset: &Dataset, curve: Arc<Curve>) -> Self {
        let centre = |rows: &[u32]| {
            let points = || rows.iter().map(|&row| dataset.sites().charted(row as usize));
            std::array::from_fn(|axis| points().map(|point| point[axis] / rows.len() as f64).sum())
        };
        let centres: Vec<_> = curve.0.chunks(CELL).map(centre).collect();
        let groups = centres.chunks(GROUP).map(|group| Bounds::of(group.iter().copied())).collect();
        Self { spread: Self::spread(centres.len()).take(MOST_CELLS).collect(), curve, centres, groups }
    }

    /// The rows of the nearest earlier cells, and then the cell's own.
    fn with_neighbours(&self, cell: usize) -> Vec<u32> {
        let at = |cell: usize| Bounds::of([self.centres[cell]].into_iter());
        let (here, mut nearest) = (at(cell), Vec::<(f64, usize)>::new());
        for (group, bounds) in self.groups[..=cell / GROUP].iter().enumerate().rev() {
            if nearest.len() < NEIGHBOURS || bounds.squared_gap(&here) < nearest[NEIGHBOURS - 1].0 {
                let earlier = group * GROUP..cell.min((group + 1) * GROUP);
                for (gap, other) in earlier.map(|other| (at(other).squared_gap(&here), other)) {
                    if nearest.get(NEIGHBOURS - 1).is_none_or(|last| gap < last.0) {
                        nearest.truncate(NEIGHBOURS - 1);
                        nearest.insert(nearest.partition_point(|it| it.0 <= gap), (gap, other));
                    }
                }
            }
        }
        let cells = nearest.into_iter().map(|(_, other)| other).chain([cell]);
        cells.flat_map(|cell| self.curve.0[cell * CELL..].iter().take(CELL)).copied().collect()
    }

    /// Each of this many cells once.
    fn spread(count: usize) -> impl Iterator<Item = usize> {
        let bits = count.next_power_of_two().ilog2();
        let reversed =
            (0..1_usize << bits).map(move |nth| nth.reverse_bits().unbounded_shr(usize::BITS - bits));
        // The first cells have few earlier ones, and would be in every sample.
        reversed.filter(move |&cell| cell < count).map(move |cell| (cell + count / 3) % count)
    }
}

/// A few neighbouring sites whose matrix is not positive definite in double, so that the whole one is not either.
pub struct Singular {
    /// The dataset's row at which the pivot failed.
    pub row: usize,
}

/// Vecchia's approximation on a sample of one problem's sites, at one model.
pub struct Pilot<'a> {
    dataset: &'a Dataset,
    setup: &'a Setup,
    samples: Arc<Samples>,
}

impl<'a> Pilot<'a> {
    /// Cheap, once the problem has its samples.
    pub fn new(problem: &'a Problem, setup: &'a Setup) -> Self {
        Self { dataset: problem.dataset(), setup, samples: Samples::of(problem) }
    }

    /// The size of the log-likelihood, and how well the model fits.
    pub fn guess(&self) -> Result<Guess, Singular> {
        let (mut cells, all) = (0..self.samples.cells(), self.samples.cells());
        let (mut terms, mut squares) = (Vec::new(), 0.0);
        let within = self.setup.within.as_ref().map_or(0.0, |within| (within.constant() + within.gram[0]).hi);
        let constant = libm::log(TAU) + self.setup.log_scale() + within / self.dataset.len() as f64;
        loop {
            for cell in cells.by_ref().take(terms.len().max(FEWEST_CELLS)) {
                let [log_variance, square] = self.whiten(cell)?;
                terms.push(-0.5 * (constant + log_variance + square));
                squares += square;
            }
            let count = terms.len() as f64;
            let mean = terms.iter().sum::<f64>() / count;
            let variance =
                terms.iter().map(|term| (term - mean).powi(2)).sum::<f64>() / (count - 1.0).max(1.0);
            let error = (variance / count * (1.0 - count / all as f64)).sqrt();
            let (size, doubt) = ((mean + BIAS / 2.0).abs(), 2.0 * error + BIAS / 2.0);
            if size > CLEAR * error || terms.len() >= all.min(MOST_CELLS) {
                // Where it may be zero, this leaves a second attempt to about a third of the cases.
                return Ok(Guess {
                    size: (size - doubt).max(size / 2.0).max(doubt / 2.0),
                    misfit: squares / count,
                });
            }
        }
    }

    /// The mean diagonal entry of the inverse: how much an error in the matrix is magnified.
    pub fn precision(&self) -> Result<f64, Singular> {
        let (mut trace, mut sites) = (0.0, 0);
        for cell in 0..self.samples.cells().min(FEWEST_CELLS / 2) {
            let order = self.sample(cell);
            let mut inverse = Dense::from_fn(order.rows.len(), order.rows.len(), |r, c| f64::from(r == c));
            self.solve(&order, &mut inverse)?;
            trace += inverse.strip_squares().iter().sum::<f64>();
            sites += order.rows.len();
        }
        Ok(trace / sites as f64)
    }

    /// The means over a cell's sites of their conditional variances' logarithms, and of their whitened values' squares.
    /// The first includes what any Jacobian adds to `-2 loglik`.
    fn whiten(&self, cell: usize) -> Result<[f64; 2], Singular> {
        let order = self.sample(cell);
        let width = order.values.len() / order.rows.len();
        let given = |site: usize| &order.values[site * width..][..width];
        // A sample has the values of rows, and not the means of stations.
        let value = |site: usize| match (&self.setup.merged, self.setup.design.logs()) {
            (Some(merged), _) => merged.mean(0, order.rows[site] as usize),
            (None, Some(logs)) => {
                logs.residual(Vector::Log, given(site).iter().copied()).0 / self.setup.unit()
            }
            (None, None) => order.values[site] / self.setup.unit(),
        };
        let logarithm = |site: usize| match self.setup.merged.is_none() && self.setup.design.logs().is_some()
        {
            true => self.setup.covariance.model().to_gaussian(given(site)[0]),
            false => self.setup.jacobian(order.rows[site..=site].iter()).map_or(0.0, |sums| sums.logs.hi),
        };
        let mut whitened = Dense::from_fn(1, order.rows.len(), |_, site| value(site));
        let pivots = self.solve(&order, &mut whitened)?;
        let own = (order.rows.len() - 1) / CELL * CELL..order.rows.len();
        let mean = |term: &dyn Fn(usize) -> f64| own.clone().map(term).sum::<f64>() / own.len() as f64;
        let log_variance = mean(&|site| 2.0 * (libm::log(pivots[site]) + logarithm(site)));
        Ok([log_variance, mean(&|site| whitened.get(0, site).powi(2))])
    }

    fn sample(&self, cell: usize) -> Sample {
        self.samples.get(self.dataset, Given::of(&self.setup.design), cell)
    }

    /// Multiplies `sides` by the inverse of the transpose of a sample's factor, and returns that factor's diagonal.
    fn solve(&self, sample: &Sample, sides: &mut Dense) -> Result<Vec<f64>, Singular> {
        let (n, singular) = (sample.rows.len(), |site: usize| Singular { row: sample.rows[site] as usize });
        let mut tile = self.setup.covariance.tile(&sample.sites, 0..n, 0..n);
        if !self.setup.has_unlike_kernels {
            factor(&mut tile).map_err(singular)?;
            let factor = Original::new(tile, Precision::F64);
            sides.solve_transposed(factor.whole());
            return Ok((0..n).map(|site| factor.whole().get(site, site)).collect());
        }
        // Several times as slow, but with the same bits on every CPU.
        let entry = |r: usize, c| if r < n { tile.get(r, c) } else { sides.get(r - n, c) };
        let leading = |rows, order| {
            let is_sound =
                |it: &SmallFactor| (0..order).all(|site| it.row(site)[site].powi(2) >= LEAST_PIVOT);
            SmallFactor::new(rows, order, entry).filter(is_sound)
        };
        let failed = || (0..n).find(|&site| leading(site + 1, site + 1).is_none()).unwrap_or(n - 1);
        let factor = leading(n + sides.rows(), n).ok_or_else(|| singular(failed()))?;
        *sides = Dense::from_fn(sides.rows(), n, |r, c| factor.row(n + r)[c]);
        Ok((0..n).map(|site| factor.row(site)[site]).collect())
    }
}
