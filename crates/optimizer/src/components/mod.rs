//! Where a search starts and how far it may go, for each thing that a model may have beyond one field and a nugget.
//!
//! Each such *component* has a file here, and a line in [`ALL`]. A parameter whose start and bounds do not depend on the data
//! needs neither, since its [role](covariance::Role::search) has them.

mod anisotropy;
pub mod effects;
mod nested;
pub mod panel;
mod pollutants;
pub mod scale;
pub mod seeds;
mod shift;
mod slopes;
mod spacetime;

use api::{Error, Parameters};
use covariance::{Model, Parameter, Search};

pub use self::anisotropy::NARROW;
use self::seeds::Ladder;
use crate::scales::Scales;

/// In diameters. Values that were not centred have their maximum far out, or at no finite range.
pub const LONGEST_RANGE: f64 = 1e6;

/// Each amends the guess of those before it. The first that states a parameter's bounds has its way.
const ALL: [&dyn Component; 11] = [
    &nested::Nested,
    &anisotropy::Anisotropy,
    &spacetime::Spacetime,
    &panel::Fields,
    &panel::Network,
    &pollutants::Pollutants,
    &slopes::Slopes,
    &effects::RandomEffects,
    &panel::Nuggets,
    &scale::Scale,
    &shift::Shift,
];

/// Those that a model has.
pub fn of(model: &Model) -> impl Iterator<Item = &'static dyn Component> {
    ALL.into_iter().filter(move |component| component.is_in(model))
}

/// What one component tells a search.
pub trait Component {
    fn is_in(&self, model: &Model) -> bool;

    /// Amends the first guess. Fails if the data cannot show a parameter that is not `fixed`.
    fn start(&self, guess: Model, _scales: &Scales, _fixed: &Parameters) -> Result<Model, Error> {
        Ok(guess)
    }

    /// The bounds and the scale of one of its own parameters, which starts at `value`.
    fn search(&self, _parameter: &Parameter, _value: f64, _scales: &Scales) -> Option<Search> {
        None
    }

    /// What the least range in space is multiplied by, if it lets the data show a shorter one.
    fn share_of_least_range(&self, _model: &Model, _scales: &Scales) -> f64 {
        1.0
    }

    /// The end of the warning about a parameter that is at a bound, if this component gives that a meaning.
    fn meaning_of_bound(&self, _parameter: &Parameter, _is_low: bool) -> Option<&'static str> {
        None
    }

    /// The model without this component, if a survey should also climb from that one's peaks.
    fn special_case(&self) -> Option<SpecialCase> {
        None
    }

    /// Further starts for a survey, round the first `guess`.
    fn first_ladders(&self, _guess: Model, _space: &dyn Freedom, _scales: &Scales) -> Vec<Ladder> {
        Vec::new()
    }

    /// Further starts round the highest `peak` so far.
    fn ladders(&self, _peak: Model, _space: &dyn Freedom, _scales: &Scales) -> Vec<Ladder> {
        Vec::new()
    }

    /// Starts for further exact climbs, if the highest `peak` may be on a plateau. `error` gives the standard error of a
    /// parameter's coordinate there, which is infinite on a bound, and nothing unless the parameter is free.
    fn second_starts(
        &self,
        _peak: Model,
        _error: &dyn Fn(&str) -> Option<f64>,
        _scales: &Scales,
    ) -> Vec<Model> {
        Vec::new()
    }
}

/// Where a component vanishes.
pub struct SpecialCase {
    pub parameter: &'static str,
    pub value: f64,
    /// Whether it is worth a survey only if that reads all the rows, and not a sample.
    pub needs_all_rows: bool,
    /// Whether [ladders](Component::ladders) are also set up round its highest peak.
    pub has_ladders: bool,
}

/// What the user has left a search to choose.
pub trait Freedom {
    /// Whether the model has this parameter, and it is not fixed.
    fn is_free(&self, name: &str) -> bool;

    /// `other`, but for the values that are fixed.
    fn holding(&self, other: &Model) -> Model;

    /// How many times larger the values' mean square is at this model's shift than in the [`Scales`].
    fn stretch(&self, model: &Model) -> f64;
}

/// The [ladders](Component::ladders) of all the components of a `peak`.
pub fn ladders(peak: Model, space: &dyn Freedom, scales: &Scales) -> Vec<Ladder> {
    of(&peak).flat_map(|component| component.ladders(peak, space, scales)).collect()
}
