//! A gang shares a long pilot.

use std::sync::atomic::Ordering::Relaxed;

use covariance::simulate::{Case, Simulation};
use covariance::{Mean, Model};
use likelihood::Request;
use method::Pilot;
use problem::aims::Guess;
use problem::setup::Setup;

use crate::common::{far_field, multiscale};
use crate::members::Members;

#[test]
fn a_long_pilot_is_shared_with_the_same_bits_and_a_short_one_is_not() {
    // With this variance the log-likelihood is near zero.
    let model = |factor: f64| Model::matern(0.02 * factor, 0.1, 0.5, 0.055 * factor);
    let sample = Simulation { layout: Case::Medium.layout(), model: model(1.0), sites: 33_000, seed: 1 };
    let csv = String::from_utf8(sample.draw().unwrap().to_csv()).unwrap();
    let request = Request { mean: Mean { intercept: true, covariates: Vec::new() }, ..far_field(model(1.0)) };
    let attempt = multiscale(request.clone(), 4, 64);
    let members = Members::new(&csv, &attempt, [8, 1]);
    let problem = members.open(&attempt).unwrap();
    let guess = |factor: f64, has_unlike_kernels: bool, nodes: usize| {
        let mut setup = Setup::new(model(factor), problem.design_for(&request).unwrap(), &problem, 0);
        setup.has_unlike_kernels = has_unlike_kernels;
        let before = members.asked.load(Relaxed);
        let Ok(Guess { size, misfit }) = Pilot::new(&problem, &setup).in_gang_of(nodes).guess() else {
            panic!("it is singular")
        };
        ([size, misfit], members.asked.load(Relaxed) > before)
    };
    for (factor, has_unlike_kernels, is_long) in [(1.0, false, true), (1.01, true, true), (9.0, false, false)]
    {
        let (alone, _) = guess(factor, has_unlike_kernels, 1);
        assert_eq!(guess(factor, has_unlike_kernels, 1), (alone, false));
        assert_eq!(guess(factor, has_unlike_kernels, 8), (alone, is_long), "{factor}");
    }
    members.loses_every.store(5, Relaxed);
    assert_eq!(guess(0.99, false, 8).0, guess(0.99, false, 1).0);
}
