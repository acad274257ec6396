//! An unchecked likelihood with narrow windows, on which a fit finds its start. It runs on one node, without a graph.

use std::sync::Arc;

use check::{Checked, Setting, Sums};
use covariance::{Design, Irregularity, Model};
use geometry::{Dataset, MarkedSites, Panel};
use itertools::Itertools;
use problem::Problem;
use problem::setup::Setup;
use queries::Rough;
use tile::Sealed;

use crate::aims::Effort;
use crate::algorithm::regions;
use crate::gradient::Parts;
use crate::program;
use crate::rounds::Run;

/// The stations that are taken together, if not all are.
const PATCH: usize = 256;
/// What it holds for each row, and for each thread.
const BYTES: [u64; 2] = [2_500, 160 << 20];
const MOST_THREADS: usize = 8;

/// All the rows of a panel, or those of some patches of its stations.
pub struct Draft {
    problem: Problem,
    panel: Arc<Sealed<Panel>>,
    restricted: bool,
}

impl Draft {
    /// With fewer stations, the filter's evaluations are too cheap for it to pay.
    pub const FEWEST_STATIONS: usize = 1_000;
    /// About the most rows that it takes.
    pub const MOST_ROWS: usize = 1 << 20;

    /// The most memory that it takes for a dataset of so many `rows`.
    pub fn bytes(rows: usize, threads: usize) -> u64 {
        let rows = rows.min(Self::MOST_ROWS) as u64;
        BYTES[0] * rows + (BYTES[1] * threads.min(MOST_THREADS) as u64).min(8 * BYTES[0] * rows)
    }

    /// With at most about so many of the `marked` `rows` of a dataset. Nothing if they are no panel for this method, or a small one.
    pub fn new(
        model: &Model,
        (dataset, marked): (&Dataset, MarkedSites),
        rows: usize,
        restricted: bool,
    ) -> Option<Self> {
        let mut panel = Panel::of(&marked);
        if panel.stations.len() < Self::FEWEST_STATIONS
            || Irregularity::of(&marked, &panel, model.kinds()).is_some()
        {
            return None;
        } else if panel.rows.len() > rows {
            panel = patches(&marked, &panel, rows as f64 / panel.rows.len() as f64);
        }
        let problem = Problem::new(dataset.placed(marked.into(), model.metric()).ok()?);
        Some(Self { problem, panel: Arc::new(panel.into()), restricted })
    }

    /// How many it has.
    pub fn rows(&self) -> usize {
        self.panel.rows.len()
    }

    /// With the gradient by these `parameters`. The `design` is of all the rows, at the model's shift, and with the slopes if
    /// that is among the parameters. The log-likelihood is off by about a tenth of the `defect`, and the gradient has the
    /// scatter of so many `probes`, which are a power of two.
    pub fn likelihood(
        &self,
        (model, design, parameters): (&Model, Arc<Design>, &[usize]),
        (defect, probes): (f64, usize),
        threads: usize,
    ) -> Option<Rough> {
        let (dataset, mut setup) = (self.problem.dataset(), Setup::new(*model, design, &self.problem, 0));
        dataset.marked().stations_of(&self.panel).place(&model.metric()).ok()?;
        setup.gradient = Some(parameters.to_vec()).filter(|it| !it.is_empty())?;
        let sizes = (regions(self.panel.stations.len()), Effort::Rough { defect, probes });
        let run = Arc::new(Run::new(setup.into(), self.problem.source().clone(), self.panel.clone(), sizes));
        let rounds = program::rough(&run, probes);
        let (parcel, sums) = geometry::with_threads(threads.min(MOST_THREADS), || rounds.run_here()).ok()?;
        let (ground, setup) = (run.ground().ok()?, &run.setup);
        let setting = Setting {
            sites: self.rows(),
            doublings: setup.doublings(),
            log_volume: setup.design.log_volume(),
            regressors: setup.design.regressors(),
            restricted: self.restricted,
            ..Setting::default()
        };
        let (fitted, mut parts) =
            (Checked::new(&Sums { modes: None, ..sums }, &setting), Parts::zeros(ground));
        parts.add(&parcel);
        let (loglik, quadratic) = (fitted.loglik, fitted.residual.quadratic.hi);
        Rough { loglik, quadratic, gradient: parts.gradient(ground, &fitted, &setting) }
            .times(dataset.len() as f64 / self.rows() as f64)
    }
}

/// This `share` of a panel's stations, in patches from all over the map. The rows keep their numbers.
fn patches(marked: &MarkedSites, whole: &Panel, share: f64) -> Panel {
    let (along_curve, mut is_taken) =
        (geometry::curve_order(marked.stations_of(whole).sites()), vec![false; whole.stations.len()]);
    let so_far = |patches: usize| (patches as f64 * share).ceil();
    for (_, patch) in along_curve.chunks(PATCH).enumerate().filter(|&(nth, _)| so_far(nth + 1) > so_far(nth))
    {
        patch.iter().for_each(|&station| is_taken[station as usize] = true);
    }
    let kept = whole.rows.iter().zip(&whole.station_of).filter(|it| is_taken[*it.1 as usize]);
    let rows = kept.map(|it| *it.0).collect_vec();
    let mut panel = Panel::of(&marked.select(&rows));
    let of_stations = panel.stations.iter_mut().map(|station| &mut station.row);
    panel.rows.iter_mut().chain(of_stations).for_each(|row| *row = rows[*row as usize]);
    panel
}
