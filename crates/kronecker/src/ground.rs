//! All that the tasks of one attempt share.

use std::sync::{Arc, Mutex, PoisonError};

use covariance::{Covariance, Model};
use geometry::{MarkedSites, Panel, Sites};
use graph::Failure;
use itertools::Itertools;
use problem::setup::Setup;
use rustc_hash::FxHashMap;
use tile::{Intact, Sealed};

use crate::aims::{Aims, Effort};
use crate::cells::Cells;
use crate::entries::Entries;
use crate::grid::Grid;
use crate::knots::Knots;
use crate::modes::{Derivative, InSpace, Modes};
use crate::pilot::pilot;
use crate::product::{FarField, Product};

/// `H` needs more than `U`, since its error is of first order.
pub struct BothKnots {
    pub complete: Arc<Sealed<Knots>>,
    pub gaps: Sealed<Knots>,
}

/// The random streams of an attempt.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Stream {
    Sketch,
    Witness,
    Complete,
    Gaps,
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
    pub knots: BothKnots,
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
    pub aims: Aims,
    products: Mutex<FxHashMap<(InSpace, usize), Arc<Product>>>,
}

impl Intact for Ground {
    fn is_intact(&self) -> bool {
        let slopes = self.slopes.iter().map(|it| &it.1);
        self.correlations.iter().chain(slopes).all(|it| it.covariance.is_intact())
            && (self.grid.is_intact() && self.sites.is_intact() && self.cells.is_intact())
            && self.knots.gaps.is_intact()
            && (self.modes.is_intact() && self.derivatives.is_intact() && self.far_field.tree.is_intact())
    }
}

impl Ground {
    /// The `panel` is of the `marked` rows. Its stations are cut into so many `regions`, which is a power of two.
    pub fn new(
        setup: Arc<Setup>,
        (marked, panel): (&MarkedSites, &Panel),
        regions: usize,
        effort: Effort,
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
        let entries = |covariance| Entries::new(covariance, cells.clone());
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
        let aims = match effort {
            Effort::Checked { budget } => Aims::checked(
                budget,
                pilot(&setup, &grid, (&correlation, &sites)).ok_or(Failure::Crowded)?,
                &grid,
            ),
            Effort::Rough { defect, probes } => Aims::rough(defect, probes, &grid),
        };
        let knots = |tolerance| Sealed::from(Knots::new(&modes.values, tolerance));
        let knots = BothKnots { complete: knots(aims.complete_knots).into(), gaps: knots(aims.gaps_knots) };
        tracing::debug!(complete = knots.complete.count(), gaps = knots.gaps.count(), "knots");
        Ok(Self {
            knots,
            outages: cells.within(cells.root(), 0).into_iter().flat_map(outages).collect(),
            regions: (0..regions.ilog2()).fold(vec![cells.root()], halved),
            correlations: [0, 1].map(|_| entries(correlation.clone())),
            slopes: derivatives.iter().flatten().map(|it| it.0).unique().filter_map(slope).collect(),
            derivatives: derivatives.into(),
            far_field: FarField::new(&sites),
            grid: grid.into(),
            modes: modes.into(),
            aims,
            products: Mutex::default(),
            setup,
            sites,
            cells,
        })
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
        let aim = if slope.is_some() { self.aims.derivatives } else { self.aims.far_field };
        let tolerance = aim / (self.modes.length() * (self.grid.stations() as f64).sqrt()).max(1.0);
        far_field.product(&slope.unwrap_or(&self.correlations[0]).covariance, tolerance, columns).for_probes()
    }
}
