//! Models of *panels*, in which stations measure again and again. See `journal/network.md`.
//!
//! Such a covariance is a sum of terms. Each is a variance, times a pattern among the stations, times an exponential
//! correlation in time. No placement makes that a function of distance, so these models have a method of their own.

use geometry::{MarkedSites, Station};

use crate::nuggets::FURTHER;
use crate::{EFFECT_VARIANCE, Extension, MAX_STATIONS, Model, Parameter, Role};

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

    /// How many nuggets a model has, if it has the parameters with these names.
    pub fn nuggets_among<'a>(names: impl IntoIterator<Item = &'a str>) -> usize {
        let count = |name| Some(2 + FURTHER.iter().position(|it| it.name == name)?);
        names.into_iter().filter_map(count).max().unwrap_or(1)
    }

    /// The place in the model of each kind's nugget.
    pub fn nuggets(&self) -> Vec<usize> {
        let is_one = |it: &Parameter| it.role == Role::Nugget || FURTHER.contains(it);
        self.parameters().enumerate().filter(|(_, it)| is_one(it)).map(|(place, _)| place).collect()
    }

    /// The variance of a row's error: its kind's nugget, and any known noise. The model must have been
    /// [checked](MarkedSites::check_kinds) against those rows.
    pub fn noise(&self, rows: &MarkedSites, row: usize) -> f64 {
        let nugget = match self.kinds() {
            1 => self.nugget(),
            kinds => self.values()[self.nuggets()[rows.kind(row, kinds)]],
        };
        nugget + rows.sites().noise().map_or(0.0, |known| known[row])
    }
}

/// Why a panel is refused.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "the data have {0} stations, and `network`, `separable` and `nugget_by` take at most {MAX_STATIONS}; fit one \
     region at a time, or use the covariance `spacetime`, `replicate` on the times, or known `noise`. A station is a \
     site, or with a column of effects, a site and a label"
)]
pub struct TooManyStations(pub usize);
