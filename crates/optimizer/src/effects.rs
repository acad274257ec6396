//! Whether a fit has random effects, and where it looks for their variance.

use api::{Effects, Error, Optimize};
use covariance::{MAX_LEVELS, Search, Transform, too_many_sites};
use geometry::MarkedSites;

use super::scales::Scales;

/// The first guess at their variance, as a share of the values' mean square.
const FIRST_SHARE: f64 = 0.1;

/// The options with [automatic](Effects::Automatic) effects decided, and a warning if the data need effects that it cannot have.
pub fn decided(options: &Optimize, marked: &MarkedSites) -> Result<(Optimize, Option<String>), Error> {
    let is_open = options.effects == Some(Effects::Automatic) && options.model()?.effect_variance().is_none();
    Ok(match is_open.then(|| marked.series_in_panel()).flatten() {
        // The level of a lone site could not be told from the mean.
        None | Some(..=1) => (options.clone(), None),
        Some(..=MAX_LEVELS) => (Optimize { effects: Some(Effects::Sites), ..options.clone() }, None),
        Some(series) => (options.clone(), Some(too_many_sites(series))),
    })
}

/// The axis of their variance. The data show it only together with the error of a level's mean, so that is its offset.
pub fn search(scales: &Scales) -> Search {
    Search {
        start: FIRST_SHARE * scales.mean_square,
        least: 0.0,
        most: scales.greatest_variance(),
        transform: Transform::Offset(scales.mean_square * scales.levels_a_row),
    }
}
