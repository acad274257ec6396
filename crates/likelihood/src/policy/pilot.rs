//! A few milliseconds' guess at the numbers that set the error budget.
//!
//! It is Vecchia's approximation on a sample. The sites are cut into cells along a space-filling curve, and a cell is
//! conditioned on the nearest earlier ones. The tolerance is relative to the log-likelihood, so the sample grows until
//! that is clearly not zero. A bad guess costs time, never accuracy: the check has the last word.

use std::f64::consts::TAU;
use std::sync::Arc;

use geometry::{Bounds, Dataset};
use tile::{Dense, Original, Precision};

use crate::problem::{Cached, Ordered, Problem};
use crate::setup::Setup;
use crate::tiled::kernels::factor;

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

/// The cells of a dataset.
struct Cells {
    /// The dataset's rows along the curve.
    curve: Vec<u32>,
    centres: Vec<[f64; 3]>,
    groups: Vec<Bounds>,
}

impl Cached for Cells {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.curve) + size_of_val(&*self.centres) + size_of_val(&*self.groups)
    }
}

impl Cells {
    fn new(dataset: &Dataset) -> Self {
        let curve = geometry::curve_order(dataset.sites());
        let centre = |rows: &[u32]| {
            let points = || rows.iter().map(|&row| dataset.sites().point(row as usize));
            std::array::from_fn(|axis| points().map(|point| point[axis] / rows.len() as f64).sum())
        };
        let centres: Vec<_> = curve.chunks(CELL).map(centre).collect();
        let groups = centres.chunks(GROUP).map(|group| Bounds::of(group.iter().copied())).collect();
        Self { curve, centres, groups }
    }

    /// The rows of the nearest earlier cells, and then the cell's own.
    fn with_neighbours(&self, cell: usize) -> Vec<u32> {
        let at = |cell: usize| Bounds::of([self.centres[cell]].into_iter());
        let (here, mut nearest) = (at(cell), Vec::<(f64, usize)>::new());
        for (group, bounds) in self.groups[..=cell / GROUP].iter().enumerate().rev() {
            if nearest.len() < NEIGHBOURS || bounds.squared_gap(&here) < nearest[NEIGHBOURS - 1].0 {
                let earlier = group * GROUP..cell.min((group + 1) * GROUP);
                nearest.extend(earlier.map(|other| (at(other).squared_gap(&here), other)));
                nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
                nearest.truncate(NEIGHBOURS);
            }
        }
        let cells = nearest.into_iter().map(|(_, other)| other).chain([cell]);
        cells.flat_map(|cell| self.curve[cell * CELL..].iter().take(CELL)).copied().collect()
    }

    /// Every cell once, in an order whose beginnings are evenly spread.
    fn spread(&self) -> impl Iterator<Item = usize> {
        let count = self.centres.len();
        let bits = count.next_power_of_two().ilog2();
        let reversed =
            (0..1_usize << bits).map(move |nth| nth.reverse_bits().unbounded_shr(usize::BITS - bits));
        // The first cells have few earlier ones, and would be in every sample.
        reversed.filter(move |&cell| cell < count).map(move |cell| (cell + count / 3) % count)
    }
}

/// A few neighbouring sites whose matrix is not positive definite in double, so that the whole one is not either.
pub(super) struct Singular {
    /// The dataset's row at which the pivot failed.
    pub row: usize,
}

pub(super) struct Guess {
    /// Of the log-likelihood, for each site: a low estimate, and never zero.
    pub size: f64,
    /// The mean square of the whitened data, which is 1 if the model fits.
    pub misfit: f64,
}

pub(super) struct Pilot<'a> {
    dataset: &'a Dataset,
    setup: &'a Setup,
    cells: Arc<Cells>,
}

impl<'a> Pilot<'a> {
    pub fn new(problem: &'a Problem, setup: &'a Setup) -> Self {
        let dataset = problem.dataset();
        Self { dataset, setup, cells: problem.cached(|_| true, || Cells::new(dataset)) }
    }

    pub fn guess(&self) -> Result<Guess, Singular> {
        let (mut cells, all) = (self.cells.spread(), self.cells.centres.len());
        let (mut terms, mut squares) = (Vec::new(), 0.0);
        loop {
            for cell in cells.by_ref().take(terms.len().max(FEWEST_CELLS)) {
                let [log_variance, square] = self.whiten(cell)?;
                terms.push(-0.5 * (TAU.ln() + self.setup.log_scale() + log_variance + square));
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
        for cell in self.cells.spread().take(FEWEST_CELLS / 2) {
            let (order, factor) = self.factor(cell)?;
            let mut inverse = Dense::from_fn(order.rows.len(), order.rows.len(), |r, c| f64::from(r == c));
            inverse.solve_transposed(factor.whole());
            trace += inverse.strip_squares().iter().sum::<f64>();
            sites += order.rows.len();
        }
        Ok(trace / sites as f64)
    }

    /// The means over a cell's sites of their conditional variances' logarithms, and of their whitened values' squares.
    fn whiten(&self, cell: usize) -> Result<[f64; 2], Singular> {
        let (order, factor) = self.factor(cell)?;
        let mut whitened = Dense::from_fn(1, order.rows.len(), |_, site| self.setup.value(&order, 0, site));
        whitened.solve_transposed(factor.whole());
        let own = (order.rows.len() - 1) / CELL * CELL..order.rows.len();
        let mean = |term: &dyn Fn(usize) -> f64| own.clone().map(term).sum::<f64>() / own.len() as f64;
        Ok([
            mean(&|site| 2.0 * factor.whole().get(site, site).ln()),
            mean(&|site| whitened.get(0, site).powi(2)),
        ])
    }

    fn factor(&self, cell: usize) -> Result<(Ordered, Original), Singular> {
        let order = Ordered::new(self.dataset, self.cells.with_neighbours(cell));
        let mut tile = self.setup.covariance.tile(&order.sites, 0..order.rows.len(), 0..order.rows.len());
        factor(&mut tile).map_err(|site| Singular { row: order.rows[site] as usize })?;
        Ok((order, Original::new(tile, Precision::F64)))
    }
}
