//! The check by the far field gives what the check by every entry does, at any size and on any gang.

mod common;

use common::{Trial, assert_well_formed, far_field, lattice, multiscale, problem, road};
use covariance::Mean;
use covariance::simulate::Case;
use itertools::iproduct;
use likelihood::{Answer, Method, Problem, Product, Request};

/// By the far field, and by every entry.
fn both_ways(problem: &Problem, request: Request, nodes: usize) -> [Answer; 2] {
    let answers = [Product::FarField, Product::EveryEntry].map(|product| {
        let attempt = multiscale(Request { product: Some(product), ..request.clone() }, 2, 32);
        let answer = Trial::on(nodes).answer(problem, attempt);
        assert!(answer.report.product == product || answer.report.method == Method::Cholesky);
        answer
    });
    let [far, every] = &answers;
    assert!((far.loglik / every.loglik - 1.0).abs() <= far.error_bound + every.error_bound, "{answers:?}");
    answers
}

#[test]
fn ragged_sizes_agree_on_any_gang() {
    for (nth, sites) in [1, 2, 3, 7, 9, 17, 65, 257, 1_023, 2_100].into_iter().enumerate() {
        let case = [Case::Medium, Case::Cities, Case::Strong][nth % 3];
        both_ways(&problem(case, sites), far_field(case.model()), [1, 2, 3, 11][nth % 4]);
    }
}

#[test]
fn so_do_a_mean_and_the_gradient() {
    for (problem, nodes) in [(road(2_000), 3), (problem(Case::Medium, 5_000), 2)] {
        let mean = Mean { intercept: true, covariates: vec!["x".into()] };
        let request =
            Request { mean, restricted: true, gradient: vec![0, 1, 2, 3], ..far_field(Case::Medium.model()) };
        let [far, every] = both_ways(&problem, request, nodes);
        assert_eq!(far.report.product, Product::FarField);
        let [far, every] = [far.gradient, every.gradient];
        let bound = far.error_bound.unwrap() + every.error_bound.unwrap();
        for (nth, (a, b)) in far.of_loglik().into_iter().zip(every.of_loglik()).enumerate() {
            let information = every.information[nth][nth];
            assert!((a - b).abs() <= bound * information.sqrt() && bound < 0.2, "{far:?} against {every:?}");
            assert!(
                (far.information[nth][nth] / information - 1.0).abs() < 0.05,
                "{far:?} against {every:?}"
            );
        }
    }
}

#[test]
fn every_input_is_made_once_and_ranks_before_its_reader() {
    for (n, nodes) in iproduct!([1, 700, 30_000], [1, 2, 7, 45]) {
        let request = Request { gradient: vec![1, 2], ..far_field(Case::Medium.model()) };
        assert_well_formed(&lattice(n), &multiscale(request, 2, 128), nodes);
    }
}
