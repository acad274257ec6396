//! How large a problem is, which can differ from its number of rows, and the attempts that only count that.

use covariance::{FEW_LEVELS, MAX_LEVELS, MAX_STATIONS};
use geometry::{Census, Marks};
use method::{Budget, PanelSize};
use problem::Problem;
use problem::request::{Method, Places, Request};
use problem::stations::Stations;
use serde::{Deserialize, Serialize};

use super::{Attempt, Refusal};

/// What an attempt's forecast goes by, beside the number of rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Size {
    /// How many stations the rows make, if they are known to be merged.
    pub stations: Option<usize>,
    /// The fewest that they may make, if that depends on their times or labels and is not known.
    pub fewest_stations: Option<usize>,
    /// How many levels and knots its random effects have, once they are counted.
    pub levels: usize,
    /// Whether the levels are left out of those, since each is a station and its effect joins that station's noise.
    pub joins_effects: bool,
    /// Its rows as a panel, once they are counted.
    pub panel: PanelSize,
    /// Whether it is priced by the fewest stations, or without its levels or its panel, and so may only [count](Attempt::counted) them.
    pub only_counts: bool,
    /// Whether it is [priced as if its sites had no times](Attempt::priced_as_in_space).
    pub is_priced_as_in_space: bool,
}

impl Size {
    pub fn of_rows(rows: usize) -> Self {
        let panel = PanelSize::guess(Census { rows, repeats: 0, checks_labels: true });
        Self {
            stations: None,
            fewest_stations: None,
            levels: 0,
            joins_effects: false,
            panel,
            only_counts: false,
            is_priced_as_in_space: false,
        }
    }
}

impl Attempt {
    /// The first try on a dataset. If its rows are sure to be merged, the method and the forecast go by their stations.
    pub fn first_on(request: Request, census @ Census { rows, repeats, .. }: Census) -> Self {
        if request.model.is_of_panels() {
            let first = Self::first(request, rows);
            let counting = |panel| first.with(|it| (it.size.panel, it.size.only_counts) = (panel, true));
            // The filter would ask one node for all the memory. Until they are counted, so many stations have one time.
            return match rows - repeats > MAX_STATIONS {
                true => counting(PanelSize { stations: MAX_STATIONS + 1, visits: 1, longest: 1 }).by_modes(),
                false => counting(PanelSize::guess(census)),
            };
        }
        // This allows for the error of the estimate.
        let sites = ((rows - repeats) as f64 * 1.05) as usize;
        let Marks { replicate, effects, nugget_by, slopes, .. } = &request.marks;
        let has_labels = replicate.is_some() || effects.is_some() || nugget_by.is_some();
        let goes_by_site = !has_labels && slopes.is_empty() && !request.model.has_time();
        let few = Some(sites).filter(|&sites| Stations::are_few(sites, rows) && !request.model.has_scale());
        let (stations, fewest_stations) = if goes_by_site { (few, None) } else { (None, few) };
        let only_counts = request.model.has_indicators();
        let first = Self::first(request, stations.unwrap_or(rows));
        Self { size: Size { stations, fewest_stations, only_counts, ..first.size }, ..first }
    }

    /// Whether its forecast takes its `rows` for a solid in space and time. Only their sites could tell.
    pub(crate) fn is_priced_as_a_solid(&self, rows: usize) -> bool {
        self.request.model.metric().speed.is_some()
            && self.suits_stored_form(rows)
            && !self.size.is_priced_as_in_space
    }

    /// For a first try that would be refused as a solid in time: the same at the usual price, since with a long range in time
    /// its sites are only a layer. Nothing if it has that price already.
    pub fn priced_as_in_space(mut self, rows: usize) -> Option<Self> {
        self.size.is_priced_as_in_space = self.is_priced_as_a_solid(rows);
        self.size.is_priced_as_in_space.then_some(self)
    }

    /// What may replace a first try on these `rows`, in turn, for as long as it would be refused.
    pub fn cheaper_starts(self, rows: usize) -> Vec<Self> {
        let in_space = self.clone().priced_as_in_space(rows);
        let counting = in_space.clone().unwrap_or(self).counting_stations();
        in_space.into_iter().chain(counting).collect()
    }

    /// For a first try whose rows would be refused for their number: one that finds out whether they merge, or how large
    /// their panel is. Nothing if that is known.
    pub fn counting_stations(mut self) -> Option<Self> {
        let size = &mut self.size;
        if size.only_counts && self.method == Method::Kalman {
            size.panel = PanelSize { stations: 1, visits: 1, longest: 1 };
        } else {
            (size.stations, size.only_counts) = (Some(size.fewest_stations.take()?), true);
        }
        Some(self)
    }

    /// Whether it came from [`counting_stations`](Self::counting_stations), or has random effects or a panel that are not yet counted.
    pub fn only_counts(&self) -> bool {
        self.size.only_counts
    }

    /// What follows if it [only counts](Self::only_counts): the same try, which must be admitted again at its true size.
    /// A panel that is no larger than was guessed goes on as it is.
    pub fn counted(&self, problem: &Problem) -> Result<Option<Self>, Refusal> {
        if !self.size.only_counts {
            return Ok(None);
        }
        let mut next = self.clone().with(|it| it.size.only_counts = false);
        next.request.predict.take_if(|_| self.request.places != Places::Listed);
        if self.request.model.is_of_panels() {
            let placed = self.placed(problem)?;
            let problem = placed.as_deref().unwrap_or(problem);
            next.size.panel = PanelSize::of(&problem.panel(&self.request.model));
            if kronecker::takes(&self.request, problem).map_err(Refusal::Input)? {
                return Ok(Some(next.by_modes()));
            }
            let is_larger = !self.size.panel.covers(next.size.panel);
            return Ok(is_larger.then(|| next.by(Method::Kalman, Budget::AllDouble)));
        }
        let merged = problem.merged(&self.request.model, &self.request.marks);
        let stations = merged.map_err(|why| Refusal::Input(why.to_string()))?.map(|it| it.dataset().len());
        next.size.stations = stations.or(problem.stations().map(|stored| stored.count()));
        // Rows that make the matrix singular are left unmerged. Their number must not hide the reason.
        if next.size.stations.is_none() && self.request.model.nugget_range()[0] == 0.0 {
            let localized = problem.localized(&self.request)?;
            let problem = localized.as_ref().map_or(problem, |it| &it.problem);
            super::repeats::refuse(self.placed(problem)?.as_deref().unwrap_or(problem), &self.request.model)?;
        }
        let Request { model, marks, predict, places, .. } = &self.request;
        if model.has_indicators() {
            let levels = model.effect_variance().map(|_| problem.count_levels(marks)).transpose()?;
            // A station has one level, so if they are as many, each level has one station. New sites may need its indicator.
            let has_new_sites = predict.is_some() || matches!(places, Places::Stored { .. });
            let most = if has_new_sites { MAX_LEVELS } else { FEW_LEVELS };
            next.size.joins_effects =
                levels == next.size.stations && levels > Some(most) && !model.has_scale();
            next.size.levels = problem.count_effects(marks, levels.is_some() && !next.size.joins_effects)?;
        }
        Ok(Some(next))
    }

    /// About how many stations it is expected to merge the rows into, if that is known.
    pub fn stations(&self) -> Option<usize> {
        self.size.stations
    }

    /// How many vectors it solves for beside the values: the terms of the mean, and the levels that it has counted.
    pub fn terms(&self) -> usize {
        self.request.mean.terms() + self.size.levels
    }
}
