//! The new sites of a prediction.

use std::sync::Arc;

use covariance::Design;
use covariance::simulate::MOST_SIMULATED;
use geometry::{Columns, DataError, Dataset, MarkedSites, NearMisses, Panel, Sites};
use tile::{Intact, Sealed};

use crate::request::Request;
use crate::setup::Setup;

/// All the draws of a panel together may take this many times what its simulation keeps at once.
const MOST_BATCHES: usize = 64;

/// New sites, ready to predict at.
pub struct Targets {
    /// Placed as the dataset's are. For a model of panels, there is one for each station of the `panel`.
    pub sites: Sites,
    /// Only for a model of panels.
    pub panel: Option<Arc<Sealed<Panel>>>,
    /// Those that are all but at a station.
    pub near_misses: NearMisses,
    /// See [`Design::extend`].
    trend: Sealed<Vec<Vec<f64>>>,
    /// The [level](Dataset::levels_of) of each, if the model has random effects.
    levels: Sealed<Vec<u32>>,
}

impl Intact for Targets {
    fn is_intact(&self) -> bool {
        self.sites.is_intact() && self.panel.is_intact() && self.trend.is_intact() && self.levels.is_intact()
    }
}

impl Targets {
    /// Reads the new sites' columns, and checks them against the dataset and its mean.
    pub fn new(
        dataset: &Dataset,
        design: &Design,
        columns: &Columns,
        request: &Request,
    ) -> Result<Self, DataError> {
        let mut marked = dataset.mark(columns)?;
        if request.model.has(covariance::Extension::Bivariate) {
            marked = marked.with_pollutants(columns)?;
        }
        let (marked, near_misses) = match has_effects_of_sites(request) {
            true => marked.matched_to(&dataset.marked()),
            false => (marked, NearMisses::default()),
        };
        Ok(Self { near_misses, ..Self::of_marked(dataset, design, (&marked, columns), request)? })
    }

    /// The same for sites that are `marked` already, so that the `columns` only give their covariates.
    pub fn of_marked(
        dataset: &Dataset,
        design: &Design,
        (marked, columns): (&MarkedSites, &Columns),
        Request { model, draws, .. }: &Request,
    ) -> Result<Self, DataError> {
        let (sites, panel) = if model.is_of_panels() {
            let panel = model.stations_in(Panel::of_new_sites(&dataset.marked(), marked), marked);
            let (sites, times, draws) = (panel.stations.len(), panel.visits.len(), draws.count);
            let numbers = (sites + dataset.sites().estimate_distinct()) * times;
            if draws > 0 && (numbers > MOST_SIMULATED || numbers * draws > MOST_BATCHES * MOST_SIMULATED) {
                return Err(DataError::TooScatteredToDraw { sites, times, draws });
            }
            (marked.stations_of(&panel).place(&model.metric())?, Some(Arc::new(panel.into())))
        } else {
            (dataset.place_alike(marked)?, None)
        };
        if draws.count > 0 && sites.is_torn() {
            return Err(DataError::TooLongToDraw);
        }
        let levels = if design.levels() > 0 { dataset.levels_of(marked) } else { Vec::new() };
        let (trend, levels) = (design.extend(columns)?.into(), levels.into());
        Ok(Self { sites, panel, near_misses: NearMisses::default(), trend, levels })
    }

    /// What the data's vectors would be at a new site whose value is zero.
    pub fn trend(&self, setup: &Setup, site: usize) -> Vec<f64> {
        let mut trend: Vec<f64> = self.trend.iter().map(|vector| vector[site]).collect();
        trend[0] /= setup.unit();
        let indicators = (0..setup.effects.levels as u32).map(|level| f64::from(level == self.levels[site]));
        trend.splice(1..1, indicators);
        trend
    }

    /// The level of a new site, if that is not among the data's. Its effect is then independent of all the data.
    pub fn unseen_level(&self, setup: &Setup, site: usize) -> Option<u32> {
        self.levels.get(site).copied().filter(|&level| level as usize >= setup.effects.levels)
    }

    /// The variance at a new site before any data, but for a level that the data has: the doubt about the mean includes that.
    pub fn sill(&self, setup: &Setup, site: usize) -> f64 {
        setup.covariance.at_squared_distance(0.0)
            + self.unseen_level(setup, site).map_or(0.0, |_| setup.effects.variance)
    }

    /// For each new site, the first that is listed with the same place, covariates and level.
    pub fn first_copies(&self) -> Vec<usize> {
        let key = |site: usize| {
            let place = self.sites.placed(site).into_iter().flat_map(|x| [x.hi, x.lo]);
            let place = place.chain(self.levels.get(site).map(|&level| f64::from(level)));
            // Adding zero turns -0 into 0.
            place.chain(self.trend.iter().map(move |vector| vector[site])).map(|x| (x + 0.0).to_bits())
        };
        let mut firsts = Vec::from_iter(0..self.sites.len());
        let mut sorted = firsts.clone();
        sorted.sort_by(|&a, &b| key(a).cmp(key(b)));
        for copies in sorted.chunk_by(|&a, &b| key(a).eq(key(b))) {
            copies.iter().for_each(|&site| firsts[site] = copies[0]);
        }
        firsts
    }
}

/// Whether a site of the data has something that a site beside it lacks. Otherwise a prediction is continuous in the coordinates,
/// and the new sites stay exactly as they were given.
fn has_effects_of_sites(Request { model, marks, .. }: &Request) -> bool {
    let has = |name| model.value(name).is_some_and(|variance| variance > 0.0);
    has("drift_variance") || has("effect_variance") && marks.effects.is_none()
}
