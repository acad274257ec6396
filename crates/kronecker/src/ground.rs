//! All that the tasks of one attempt share.

use std::sync::{Arc, Mutex, PoisonError};

use check::TOLERANCE;
use covariance::{Covariance, Model, Pattern};
use geometry::{MarkedSites, Panel, Sites};
use graph::Failure;
use itertools::Itertools;
use problem::setup::Setup;
use rustc_hash::FxHashMap;
use tile::rows::Rows;
use tile::{Dense, Intact, Original, Sealed};

use crate::cells::Cells;
use crate::entries::Entries;
use crate::grid::Grid;
use crate::modes::{Derivative, InSpace, Modes, lag};
use crate::product::{FarField, Product};

/// The pilot takes so many cells, and in each so many times of so many stations.
const PILOT: [usize; 3] = [12, 24, 40];
/// It is taken to overstate the log-likelihood of a row by this much, and that to be at least the second number.
const PILOT_ERROR: [f64; 2] = [0.03, 0.03];
/// The far field's error in the probes' matrix aims at this share of the allowed error, or of 0.05; and in a derivative, at this.
const ROUGH: [f64; 2] = [1e-3, 0.03];

/// The random streams of an attempt.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Stream {
    Sketch,
    Witness,
    Complete,
    Gaps,
    Traces,
    Information,
    MapComplete,
    MapGaps,
}

pub struct Ground {
    pub setup: Arc<Setup>,
    pub grid: Sealed<Grid>,
    pub sites: Arc<Sites>,
    pub cells: Arc<Cells>,
    pub modes: Sealed<Modes>,
    /// The cell that each region is.
    pub regions: Vec<usize>,
    /// The first station of each leaf that has an [outage](Grid::outages), with its time.
    pub outages: Vec<[usize; 2]>,
    /// The correlations are made twice, since the probes would see a fault in them only by its square.
    pub correlations: [Entries; 2],
    /// One for each parameter of the gradient.
    pub derivatives: Sealed<Vec<Derivative>>,
    /// The derivatives of the correlation that those have.
    pub slopes: Vec<(InSpace, Entries)>,
    pub far_field: FarField,
    /// The error in twice the log-likelihood that the attempt aims to stay within.
    pub allowed: f64,
    products: Mutex<FxHashMap<(InSpace, usize), Arc<Product>>>,
}

impl Intact for Ground {
    fn is_intact(&self) -> bool {
        let slopes = self.slopes.iter().map(|it| &it.1);
        self.correlations.iter().chain(slopes).all(|it| it.covariance.is_intact())
            && (self.grid.is_intact() && self.sites.is_intact() && self.cells.is_intact())
            && (self.modes.is_intact() && self.derivatives.is_intact() && self.far_field.tree.is_intact())
    }
}

impl Ground {
    /// The `panel` is of the `marked` rows. Its stations are cut into so many `regions`, which is a power of two. The
    /// attempt aims at the tolerance times its `budget`.
    pub fn new(
        setup: Arc<Setup>,
        (marked, panel): (&MarkedSites, &Panel),
        regions: usize,
        budget: f64,
    ) -> Result<Self, Failure> {
        let model = setup.covariance.model();
        let sites = marked.stations_of(panel).place(&model.metric()).expect("its rows could be placed");
        let order = geometry::curve_order(&sites);
        let (grid, sites) = (Grid::new(panel, &order), Arc::new(sites.select(&order)));
        let modes = Modes::new(model, &grid.moments, order.len()).ok_or(Failure::Crowded)?;
        let (cells, correlation) =
            (Arc::new(Cells::new(&sites)), Arc::new(Covariance::new(&model.in_space())));
        let halved = |all: Vec<usize>, _| {
            all.into_iter().flat_map(|it| cells[it].halves.expect("it is large")).collect()
        };
        let entries = |covariance| Entries::new(covariance, sites.clone(), cells.clone());
        let derivatives =
            setup.gradient.iter().map(|&it| modes.derivative(model, &grid.moments, it)).collect_vec();
        let slope = |in_space| match in_space {
            InSpace::Derivative(place) => {
                Some((in_space, entries(correlation.relative_derivative(place).into())))
            }
            _ => None,
        };
        let outages = |leaf: usize| {
            let stations = &cells[leaf].stations;
            grid.outages(stations.clone()).map(|time| [stations.start, time])
        };
        let mut ground = Self {
            outages: cells.within(cells.root(), 0).into_iter().flat_map(outages).collect(),
            regions: (0..regions.ilog2()).fold(vec![cells.root()], halved),
            correlations: [0, 1].map(|_| entries(correlation.clone())),
            slopes: derivatives.iter().flatten().map(|it| it.0).unique().filter_map(slope).collect(),
            derivatives: derivatives.into(),
            far_field: FarField::new(&sites),
            grid: grid.into(),
            modes: modes.into(),
            allowed: 0.0,
            products: Mutex::default(),
            setup,
            sites,
            cells,
        };
        let size =
            (ground.pilot().ok_or(Failure::Crowded)?.abs() - PILOT_ERROR[0]).clamp(PILOT_ERROR[1], 10.0);
        // It is rounded, so that nodes with unlike kernels agree on it.
        let allowed = libm::log2(2.0 * TOLERANCE * size * panel.rows.len() as f64);
        ground.allowed = budget * libm::exp2((4.0 * allowed).round() / 4.0);
        Ok(ground)
    }

    /// Scaled.
    pub fn model(&self) -> &Model {
        self.setup.covariance.model()
    }

    /// Normal numbers for one purpose, in one cell.
    pub fn draw(&self, stream: Stream, cell: usize) -> impl FnMut() -> f64 + use<> {
        self.setup.draw((cell as u64) << 8 | stream as u64)
    }

    /// The product for probes, with at most so many `columns`.
    pub fn product(&self, in_space: InSpace, columns: usize) -> Arc<Product> {
        let mut all = self.products.lock().unwrap_or_else(PoisonError::into_inner);
        all.entry((in_space, columns))
            .or_insert_with(|| self.product_on(&self.far_field, in_space, columns).into())
            .clone()
    }

    /// The same on any sites.
    pub fn product_on(&self, far_field: &FarField, in_space: InSpace, columns: usize) -> Product {
        let slope = self.slopes.iter().find(|it| it.0 == in_space).map(|it| &it.1);
        let aim = if slope.is_some() { ROUGH[1] } else { ROUGH[0] * self.allowed.min(0.05) };
        let tolerance = aim / (self.modes.length() * (self.grid.stations() as f64).sqrt()).max(1.0);
        far_field.product(&slope.unwrap_or(&self.correlations[0]).covariance, tolerance, columns).for_probes()
    }

    /// Guesses the log-likelihood of a row, from a few stations at a time given their neighbours along the curve.
    fn pilot(&self) -> Option<f64> {
        let (Self { setup, grid, sites, .. }, model) = (self, self.model());
        let ([cells, times, stations], terms) = (PILOT, model.terms());
        let (times, stations) = (times.min(grid.times()), stations.min(grid.stations()));
        let (mut deviance, mut count) = (0.0, 0.0);
        for nth in 0..cells {
            let start = |spare: usize| (2 * nth + 1) * spare / (2 * cells);
            let (first, begin) = (start(grid.stations() - stations), start(grid.times() - times));
            let (own, moments) = (first..first + stations, &grid.moments[begin..begin + times]);
            let in_space = Rows::of_dense(&self.correlations[0].covariance.tile(sites, own.clone(), own));
            let [field, at_station] = [true, false].map(|is_field| {
                Rows::from_fn(times, times, |r, c| {
                    let some = terms.iter().filter(|term| (term.pattern == Pattern::Field) == is_field);
                    some.filter_map(|it| {
                        Some(
                            model.values()[it.variance] * libm::exp(-lag(model, it, moments[r], moments[c])?),
                        )
                    })
                    .sum()
                })
            });
            let of_station = |it| {
                grid.rows_of(first + it)
                    .skip(begin)
                    .zip(0..times)
                    .filter_map(move |(row, time)| Some((it, time, row?)))
            };
            let rows = (0..stations).flat_map(of_station).collect_vec();
            if rows.is_empty() {
                continue;
            }
            let mut factor = Dense::from_fn(rows.len(), rows.len(), |r, c| {
                let ((a, t, _), (b, u, _)) = (rows[r], rows[c]);
                field[t][u] * in_space[a][b] + f64::from(a == b) * at_station[t][u]
            });
            (0..rows.len()).for_each(|r| factor.set(r, r, factor.get(r, r) + model.nugget()));
            factor.cholesky().ok()?;
            let factor = Original::verbatim(factor);
            let mut whitened = Dense::from_fn(1, rows.len(), |_, c| setup.value_in_row(0, rows[c].2));
            whitened.solve_transposed(factor.whole());
            let later = rows.len() / 3..rows.len();
            let jacobian = setup.jacobian(rows[later.clone()].iter().map(|it| &it.2));
            deviance += jacobian.map_or(0.0, |it| 2.0 * it.logs.hi);
            count += later.len() as f64;
            later.for_each(|r| {
                deviance += 2.0 * libm::log(factor.whole().get(r, r)) + whitened.get(0, r).powi(2)
            });
        }
        Some(-(deviance / f64::max(count, 1.0) + libm::log(std::f64::consts::TAU) + setup.log_scale()) / 2.0)
    }
}
