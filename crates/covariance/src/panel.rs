//! Models of *panels*, in which stations measure again and again. See `journal/decisions/network.md`.
//!
//! Such a covariance is a sum of terms. Each is a variance, times a pattern among the stations, times an exponential
//! correlation in time. No placement makes that a function of distance, so these models have a method of their own.

use geometry::{MarkedSites, Panel, Station};
use itertools::Itertools;

use crate::{EFFECT_VARIANCE, Extension, MAX_STATIONS, Model, Role};

/// How a term correlates two stations at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pattern {
    /// By the model's [correlation in space](Model::in_space).
    Field,
    /// Fully if they have one level of the effects, and otherwise not at all.
    Level,
    /// Likewise if they are at one site.
    Site,
}

impl Pattern {
    /// The number in which two stations must agree, unless it is the field.
    pub fn label(self, station: &Station) -> u32 {
        if self == Self::Level { station.level } else { station.site }
    }
}

/// One independent part of a model of panels.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Term {
    /// The place of its variance in the model.
    pub variance: usize,
    /// That of its range in time. Without one it lasts for ever.
    pub range: Option<usize>,
    /// Its correlation at one time.
    pub pattern: Pattern,
}

impl Model {
    /// All that a [model of panels](Self::is_of_panels) has beside its noise. Any other has none.
    pub fn terms(&self) -> Vec<Term> {
        let all = [
            ("variance", Some("time_range"), Pattern::Field),
            ("static_variance", None, Pattern::Field),
            (EFFECT_VARIANCE.name, None, Pattern::Level),
            ("drift_variance", Some("drift_range"), Pattern::Site),
        ];
        let place = |name: &str| self.names().position(|known| known == name);
        let term = |(variance, range, pattern): (_, Option<_>, _)| {
            Some(Term { variance: place(variance)?, range: range.and_then(place), pattern })
        };
        all.into_iter().filter(|_| self.is_of_panels()).filter_map(term).collect()
    }

    /// The variance at one place and time, without the noise and any [indicators](Self::has_indicators).
    pub fn total_variance(&self) -> f64 {
        match self.is_of_panels() {
            true => self.terms().iter().map(|term| self.values()[term.variance]).sum(),
            false => self.sill(),
        }
    }

    /// The correlation of a panel's fields at one time, as a model with a variance of 1 and no nugget.
    pub fn in_space(&self) -> Self {
        let name = if self.has(Extension::Anisotropic) {
            Extension::Anisotropic.name()
        } else {
            self.family().name()
        };
        let plain = Self::named(name).expect("it is a covariance");
        let values = Vec::from_iter(plain.names().map(|name| self.value(name).expect("it has that too")));
        plain.with_values(&values).with("variance", 1.0).with("nugget", 0.0)
    }

    /// The place of a parameter in that correlation, if it depends on it.
    pub fn place_in_space(&self, index: usize) -> Option<usize> {
        let name = self.names().nth(index)?;
        let is_variance = matches!(self.role(index), Role::Variance | Role::Nugget);
        self.in_space().index(name).ok().filter(|_| !is_variance)
    }
}

/// A panel beyond the filter's reach may have this many times. Their eigenvectors take the cube of that.
const MAX_TIMES: usize = 400;

/// What keeps a panel from the one method for more than [`MAX_STATIONS`] stations.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Irregularity {
    /// It has known noise, or several nuggets.
    #[error("all rows must have one nugget; drop `noise` and `nugget_by`, and model one pollutant at a time")]
    Noise,
    /// Its effects are not those of its sites.
    #[error("each site must have an effect of its own; drop the column of `effects`")]
    Levels,
    /// These two rows, counted from 1, are of one station and one time.
    #[error("no two rows may share a site and a time, as data rows {0} and {1} do; average such rows")]
    Repeat(usize, usize),
    /// It has this many times.
    #[error(
        "they must share at most {MAX_TIMES} times, counted in each replicate, and these have {0}; round the times to \
         hours or days, or take a shorter period"
    )]
    Times(usize),
    /// It has this percentage of gaps.
    #[error(
        "at most a third of the pairs of a station and a time may be gaps, and {0:.0}% are; drop the stations or the \
         times that have few rows"
    )]
    Gaps(f64),
}

impl Irregularity {
    /// The first that a `panel` of these `rows` has, if it has any.
    pub fn of(rows: &MarkedSites, panel: &Panel, kinds: usize) -> Option<Self> {
        let gaps = 1.0 - panel.rows.len() as f64 / (panel.stations.len() as f64 * panel.visits.len() as f64);
        let is_own = |pattern: Pattern| panel.stations.iter().map(|it| pattern.label(it)).all_unique();
        let mut later = panel.visits.iter().flat_map(|visit| visit.rows.clone().skip(1));
        if kinds > 1 || rows.sites().noise().is_some() {
            Some(Self::Noise)
        } else if !(is_own(Pattern::Site) && is_own(Pattern::Level)) {
            Some(Self::Levels)
        } else if let Some(at) = later.find(|&at| panel.station_of[at - 1] == panel.station_of[at]) {
            Some(Self::Repeat(panel.rows[at - 1] as usize + 1, panel.rows[at] as usize + 1))
        } else if panel.visits.len() > MAX_TIMES {
            Some(Self::Times(panel.visits.len()))
        } else {
            (3.0 * gaps > 1.0).then_some(Self::Gaps(100.0 * gaps))
        }
    }
}

/// Why a panel of so many stations is refused.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "the data have {0} stations, and with more than {MAX_STATIONS} {1}. Or else fit one region at a time, or use the \
     covariance `spacetime`, or `replicate` on the times"
)]
pub struct TooManyStations(pub usize, pub Irregularity);
