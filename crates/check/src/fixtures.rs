//! Sums and a setting that pass the check, for tests here and in the policy.

use super::{Effects, Grams, Parts, ROUNDOFF, Setting, Sums};

/// The sums of a perfect factor.
pub fn passing() -> Sums {
    Sums { grams: Grams { quadratic: vec![100.0.into()], ..Grams::zeros(1) }, ..Sums::default() }
}

/// A hundred sites, with no mean and no noise.
pub const PLAIN: Setting = Setting {
    sites: 100,
    padded: 100,
    diagonal: 1.0,
    large_logarithms: 0.0,
    nugget: 0.0,
    noise_error: 0.0,
    log_scales: None,
    scaling: None,
    data_rounding: None,
    within: None,
    placement_error: 0.0,
    entry_error: 4.0 * ROUNDOFF,
    longest_sum: 100,
    roundings_of_logarithms: None,
    doublings: 0,
    log_volume: 0.0,
    regressors: 0,
    restricted: false,
    effects: Effects::NONE,
    predicts: false,
    least_size: 0.0,
    may_be_rough: false,
    forms_are_dear: false,
    measurable: Parts::NONE,
};
