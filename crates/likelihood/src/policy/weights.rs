//! When a fit makes the kriging weights of its basis again, and for which model.
//!
//! Weights that were made for another point leave an error in all blocks alike, which none of them can see. Plain weights
//! leave one that grows with the square of the *drift* between the two points. Weights that [last](Setup::weights_last) leave
//! the fourth power, but take about a tenth more flops. Kept predictors suit only one kind, so an anchor chooses that.
//! `journal/decisions/lasting-weights.md` has the measurements.

use covariance::Model;
use geometry::Sites;
use method::Extent;
use problem::setup::Setup;

use super::distance::{Signal, distance, distance_in_shape};
use super::tuning::dearness_of_vectors;

/// The distance counts towards the drift with this weight. The weights hardly depend on the range or the variance alone.
const DISTANCE_WEIGHT: f64 = 0.2;
/// Plain weights are made again if the square of their drift exceeds this share of the log-likelihood's size for each site.
/// The share grows with the sites up to the second number, since each node of a gang must make those round it too.
const MOST_SQUARE: [f64; 2] = [0.12, 0.35];
/// Those that last are made again if its fourth power exceeds this many times that size, times the root of the number of sites.
/// Their error has more directions on more sites, and so counts for less.
const MOST_FOURTH_POWER: f64 = 0.055;
/// Or beyond this drift.
const MOST_DRIFT: f64 = 1.6;
/// An optimizer often turns back. So new weights that last are for a model half way back to that of the old ones, or less far
/// if that would take over this share of the drift that they bear.
const MOST_AT_ONCE: f64 = 0.7;
/// With a smaller nugget, as a share of the sill, the weights hardly depend on it. To make them last would gain little.
const LEAST_NUGGET: f64 = 1e-4;
/// From this many sites a fit's first point takes weights that last, which makes it up to a tenth dearer. That is lost if the fit has
/// no second point. But plain ones are made again at the next two points, and then cost an anchor.
const FEWEST_SITES_AT_FIRST: usize = 200_000;

/// The model whose weights an attempt is to take, if its point has drifted so far from that of the `kept` ones. In a layer,
/// others would put the variables of a cell in another order, so those stay.
pub(super) fn model_for(setup: &Setup, sites: &Sites, kept: Model, drift: f64) -> Model {
    let (size, count) = (setup.guess.map_or(0.0, |guess| guess.size), sites.len() as f64);
    let most = match setup.weights_last {
        true => (MOST_FOURTH_POWER * size * count.sqrt()).sqrt().sqrt().min(MOST_DRIFT),
        false => (size * (MOST_SQUARE[0] * dearness_of_vectors(count)).min(MOST_SQUARE[1])).sqrt(),
    };
    match setup.weights_last {
        _ if drift <= most || Extent::of(sites) != Extent::Surface => kept,
        true => between(&setup.model, &kept, (MOST_AT_ONCE * most / drift).min(0.5)),
        false => setup.model,
    }
}

/// Whether weights that last would pay at a later point of a fit. A search by gradients ends after a few points.
pub(super) fn may_last(setup: &Setup) -> bool {
    setup.gradient.is_empty() && setup.model.nugget() >= LEAST_NUGGET * setup.model.sill()
}

/// Whether an anchor on these `sites` is to take weights that last. It may be the first point of its fit.
pub(super) fn are_to_last(setup: &Setup, sites: &Sites, is_first: bool) -> bool {
    (!is_first || sites.len() >= FEWEST_SITES_AT_FIRST)
        && may_last(setup)
        && Extent::of(sites) == Extent::Surface
}

/// How far apart two points are, in what the weights depend on.
pub(super) fn drift(signal: &Signal, from: &Model, to: &Model) -> f64 {
    signal.change(from, to).max(distance_in_shape(from, to)).max(DISTANCE_WEIGHT * distance(from, to))
}

/// The model at this share of the way, in logarithms. A parameter that has none stays as it is.
fn between(from: &Model, to: &Model, share: f64) -> Model {
    let value = |(&from, &to): (&f64, &f64)| match from > 0.0 && to > 0.0 {
        true => (from * libm::pow(to / from, share)).clamp(from.min(to), from.max(to)),
        false => from,
    };
    from.with_values(&Vec::from_iter(from.values().iter().zip(to.values()).map(value)))
}

#[cfg(test)]
mod tests {
    use geometry::Dataset;
    use problem::Problem;
    use problem::aims::Guess;
    use problem::request::Request;

    use super::*;
    use crate::Attempt;

    /// So many sites on a surface, and a point with a nugget of 0.1.
    fn case(sites: usize) -> (Problem, Setup) {
        let row = |site: usize| format!("{},{site},1\n", site * 7_919 % sites);
        let csv = format!("x,y,value\n{}", String::from_iter((0..sites).map(row)));
        let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
        let model = Model::matern(1.0, 100.0, 0.5, 0.1);
        let setup = Attempt::first(Request::at(model), sites).setup(&problem, &problem).unwrap();
        (problem, setup)
    }

    #[test]
    fn a_first_point_takes_weights_that_last_only_on_many_sites_and_without_a_gradient() {
        let ((few, setup), (many, mut of_many)) = (case(20_000), case(FEWEST_SITES_AT_FIRST));
        assert_eq!(
            [true, false].map(|is_first| are_to_last(&setup, few.dataset().sites(), is_first)),
            [false, true]
        );
        assert!(are_to_last(&of_many, many.dataset().sites(), true));
        of_many.gradient = vec![0];
        assert!(!are_to_last(&of_many, many.dataset().sites(), true));
    }

    /// The nugget of the weights that such a point takes, after a drift of 1 from those for 0.4.
    fn nugget_for(sites: usize, weights_last: bool) -> f64 {
        let (problem, mut setup) = case(sites);
        (setup.guess, setup.weights_last) = (Some(Guess { size: 0.2, misfit: 1.0 }), weights_last);
        model_for(&setup, problem.dataset().sites(), setup.model.with("nugget", 0.4), 1.0).nugget()
    }

    #[test]
    fn weights_that_last_bear_more_on_more_sites_and_are_made_again_half_way_back() {
        assert_eq!([nugget_for(20_000, false), nugget_for(20_000, true)], [0.1, 0.4]);
        assert!((nugget_for(4_000, true) - 0.2).abs() < 1e-12);
    }
}
