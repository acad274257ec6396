//! Whether a fit has random effects, and where it looks for their variance.

use api::{Code, Effects, Error, Optimize, Parameters};
use covariance::{EFFECT_VARIANCE, FEW_LEVELS, Model, Parameter, Role, Search, Transform, too_many_sites};
use geometry::MarkedSites;
use likelihood::Stations;

use super::{Component, SpecialCase};
use crate::scales::Scales;

/// The first guess at their variance, as a share of the values' mean square.
const FIRST_SHARE: f64 = 0.1;

/// The options with [automatic](Effects::Automatic) effects decided, and a warning if the data need effects that it cannot have,
/// or if rounding has split their stations.
pub fn decided(options: &Optimize, marked: &MarkedSites) -> Result<(Optimize, Option<String>), Error> {
    let is_open = options.effects == Some(Effects::Automatic) && options.model()?.effect_variance().is_none();
    let most = if options.model()?.is_of_panels() { usize::MAX } else { FEW_LEVELS };
    let (options, warning) = match is_open.then(|| marked.series_in_panel()).flatten() {
        // The level of a lone site could not be told from the mean.
        None | Some(..=1) => (options.clone(), None),
        Some(series) if series <= most => {
            (Optimize { effects: Some(Effects::Sites), ..options.clone() }, None)
        }
        Some(series) => (options.clone(), Some(too_many_sites(series))),
    };
    let model = options.model()?;
    let has_stations = is_open && marked.times().is_some()
        || model.value("drift_variance").is_some()
        || model.effect_variance().is_some() && !matches!(options.effects, Some(Effects::Column(_)));
    let split = has_stations.then(|| marked.split_stations()).filter(|&count| count > 0).map(|count| {
        format!(
            "{count} sites of the data differ from another only by rounding, yet count as stations of their own; if they \
             are one station, give its rows the very same coordinates and fit again"
        )
    });
    Ok((options, split.or(warning)))
}

/// Whether so many `levels` of these rows will join the noise of their stations, and so need no indicators.
pub fn join(marked: &MarkedSites, levels: usize) -> bool {
    let stations = || marked.first_repeats().into_iter().zip(0..).filter(|(first, row)| first == row).count();
    let merge = marked.sites().scale_terms().is_empty() && Stations::are_few(levels, marked.sites().len());
    levels > FEW_LEVELS && merge && stations() == levels
}

pub struct RandomEffects;

impl Component for RandomEffects {
    fn is_in(&self, model: &Model) -> bool {
        model.effect_variance().is_some()
    }

    fn start(&self, guess: Model, scales: &Scales, _: &Parameters) -> Result<Model, Error> {
        Ok(guess.with(EFFECT_VARIANCE.name, FIRST_SHARE * scales.mean_square))
    }

    /// The data show their variance only together with the error of a level's mean, so that is its offset.
    fn search(&self, &Parameter { role, .. }: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let transform = Transform::Offset(scales.mean_square * scales.levels_a_row);
        (role == Role::Effect).then_some(Search {
            start,
            least: 0.0,
            most: scales.greatest_variance(),
            transform,
        })
    }

    /// With few rows, effects can take the place of a lasting field, and no grid round them would show that field's peak.
    fn special_case(&self) -> Option<SpecialCase> {
        Some(SpecialCase {
            parameter: EFFECT_VARIANCE.name,
            value: 0.0,
            needs_all_rows: true,
            has_ladders: false,
        })
    }

    fn meaning_of_bound(&self, &Parameter { role, .. }: &Parameter, is_low: bool) -> Option<&'static str> {
        (role == Role::Effect && is_low).then_some(": the data show no effects")
    }
}

/// The error that ends a fit of this model. A user may not know that it has effects, or that they take memory.
pub fn advised(mut error: Error, model: &Model) -> Error {
    if error.code != Code::TooLarge || !model.has_indicators() {
        return error;
    }
    if model.slopes() > 0 {
        error.message +=
            ". Each knot takes memory, and twice the step in `knots` leaves about a quarter of them";
    }
    if model.effect_variance().is_some() {
        error.message += ". Each level of the random effects takes memory, so a fit with `effects` set to `none` needs less";
    }
    error
}
