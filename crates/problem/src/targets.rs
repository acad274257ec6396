//! The new sites of a prediction.

use std::sync::Arc;

use covariance::Design;
use covariance::simulate::MOST_SIMULATED;
use geometry::{Columns, DataError, Dataset, Knot, MarkedSites, NearMisses, Panel, Sites};
use tile::{Intact, Sealed, Twofold};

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
    /// The [scale](covariance::Scale) of each, if the model has one. The trend has been divided by it.
    pub scales: Sealed<Vec<f64>>,
    /// Before they were placed, if the model has slopes.
    loaded: Option<MarkedSites>,
}

/// A random effect of a new site that no row of the data has. So it is independent of all the data.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unseen {
    /// A level, numbered after the data's.
    Level(u32),
    /// A knot that is too far from the data.
    Knot(Knot),
}

impl Intact for Targets {
    fn is_intact(&self) -> bool {
        self.sites.is_intact()
            && self.panel.is_intact()
            && self.trend.is_intact()
            && self.levels.is_intact()
            && self.loaded.is_intact()
            && self.scales.is_intact()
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

    /// The same for sites that are `marked` already, so that the `columns` only give their covariates and the terms of their scale.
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
        let has_levels = model.effect_variance().is_some() && !model.is_of_panels();
        let levels = if has_levels { dataset.levels_of(marked) } else { Vec::new() };
        // Effects without indicators are those of stations, and a map takes them as noise.
        if design.blocks().0[0] == 0
            && let Some(site) = levels.iter().position(|&level| (level as usize) < dataset.len())
        {
            return Err(DataError::LevelOfManyStations { row: site + 1, most: covariance::MAX_LEVELS });
        }
        let loaded = (model.slopes() > 0).then(|| marked.clone());
        let terms = model.scale_terms().map(|term| columns.column(term)).collect::<Result<Vec<_>, _>>()?;
        let (scale, mut trend) = (model.scale(), design.extend(columns)?);
        let of_site = |site: usize| scale.power(terms.iter().map(|term| term[site]), 1.0);
        let scales = Vec::from_iter((0..terms.first().map_or(0, |it| it.len())).map(of_site));
        for vector in &mut trend {
            vector.iter_mut().zip(&scales).for_each(|(entry, scale)| *entry /= scale);
        }
        let (trend, levels, scales) = (trend.into(), levels.into(), scales.into());
        Ok(Self { sites, panel, near_misses: NearMisses::default(), trend, levels, scales, loaded })
    }

    /// What the data's vectors would be at a new site whose value is zero.
    pub fn trend(&self, setup: &Setup, site: usize) -> Vec<f64> {
        let mut trend: Vec<f64> = self.trend.iter().map(|vector| vector[site]).collect();
        trend[0] /= setup.unit();
        let (levels, mut effects) = (setup.effects.blocks.0[0], vec![0.0; setup.effects.levels]);
        (0..levels).for_each(|level| effects[level] = f64::from(level == self.levels[site] as usize));
        for (knot, loading) in self.loadings(site) {
            setup
                .design
                .knots()
                .binary_search(&knot)
                .iter()
                .for_each(|place| effects[levels + place] = loading);
        }
        trend.splice(1..1, effects);
        trend
    }

    fn loadings(&self, site: usize) -> Vec<(Knot, f64)> {
        self.loaded.as_ref().map_or(Vec::new(), |sites| sites.loadings(site))
    }

    /// The effects of a new site that the data lacks, each with its variance and the site's loading on it.
    pub fn unseen(&self, setup: &Setup, site: usize) -> impl Iterator<Item = (Unseen, f64, f64)> {
        let check::Effects { blocks, variances, .. } = setup.effects;
        let level = self.levels.get(site).filter(|&&level| level as usize >= blocks.0[0]);
        let knots =
            self.loadings(site).into_iter().filter(|it| setup.design.knots().binary_search(&it.0).is_err());
        let of_knot = move |(knot, loading): (Knot, f64)| {
            (Unseen::Knot(knot), variances[1 + usize::from(knot.slope)], loading)
        };
        level.map(|&level| (Unseen::Level(level), variances[0], 1.0)).into_iter().chain(knots.map(of_knot))
    }

    /// The variance at a new site before any data, but for the effects that the data has: the doubt about the mean includes those.
    pub fn sill(&self, setup: &Setup, site: usize) -> f64 {
        let unseen = self
            .unseen(setup, site)
            .map(|(_, variance, loading)| Twofold::product_of(loading, loading) * variance);
        (unseen.sum::<Twofold>() + setup.covariance.at_squared_distance(0.0)).hi
    }

    /// For each new site, the first that is listed with the same place, covariates, slopes and level.
    pub fn first_copies(&self) -> Vec<usize> {
        let key = |site: usize| {
            let place = self.sites.placed(site).into_iter().flat_map(|x| [x.hi, x.lo]);
            let place = place.chain(self.levels.get(site).map(|&level| f64::from(level)));
            let place =
                place.chain(self.loaded.iter().flat_map(MarkedSites::slopes).map(move |all| all[site]));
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
