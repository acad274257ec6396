//! The regressions choose their own precision, and find their predictors on uneven sites.

mod common;

use std::fmt::Write;

use common::{Trial, drawn, multiscale};
use covariance::Model;
use covariance::simulate::Case;
use geometry::Dataset;
use likelihood::{Answer, Attempt, Method, Mode, Problem, Request, Verdict};
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

/// The first attempt must pass, and agree with all double.
fn first_answer(problem: &Problem, model: Model, levels: usize) -> Answer {
    let attempt = multiscale(Request::at(model), levels, 32);
    let answer = match Trial::on(1).run(problem, attempt, ()).unwrap().0 {
        Verdict::Answer(answer) => answer,
        other => panic!("the first attempt ended in {other:?}"),
    };
    assert_eq!(answer.report.method, Method::Multiscale);
    let double = Attempt::first(Request { precision: Mode::Double, ..Request::at(model) }, 0);
    let double = Trial::on(1).answer(problem, double);
    assert!((answer.loglik / double.loglik - 1.0).abs() <= answer.error_bound + double.error_bound);
    answer
}

#[test]
fn usual_regressions_are_in_single_and_are_reported_so() {
    let model = Case::Medium.model();
    let report = first_answer(&drawn(Case::Medium, model, 2_000), model, 2).report;
    assert!(report.flops.f32 > report.flops.f64 && report.flops.f64 > 0, "{:?}", report.flops);
    assert!(report.weight_bytes.f32 > 0 && report.weight_bytes.f64 == 0, "{:?}", report.weight_bytes);
    assert_eq!(report.updates.skipped, 0);
}

#[test]
fn a_smooth_field_with_little_noise_goes_to_double() {
    let model = Model::matern(1.0, 0.05, 2.5, 1e-5);
    let flops = first_answer(&drawn(Case::Medium, model, 2_000), model, 1).report.flops;
    assert!(flops.f64 > flops.f32, "{flops:?}");
}

#[test]
fn a_block_may_need_every_earlier_variable() {
    let model = Case::Strong.model();
    for sites in [65, 129, 300] {
        first_answer(&drawn(Case::Strong, model, sites), model, 1);
    }
}

/// The cells at the edge of a cluster stretch to stray sites, which then lie in their last details.
#[test]
fn tight_clusters_among_stray_sites_pass_at_once() {
    let (mut random, mut csv) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), String::from("x,y,value\n"));
    let centres: [[f64; 2]; 12] = random.random();
    for site in 0..4_000 {
        let (centre, radius) = (centres[site % 12], 10f64.powi(-2 - site as i32 % 3));
        let [x, y] = match site % 25 {
            0 => random.random(),
            _ => centre.map(|at| at + radius * random.sample::<f64, _>(StandardNormal)),
        };
        writeln!(csv, "{x},{y},{}", (9.0 * x).sin() + 0.7 * random.sample::<f64, _>(StandardNormal)).unwrap();
    }
    let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
    first_answer(&problem, Model::matern(1.0, 0.1, 0.8, 0.5), 2);
}
