//! The multiscale method agrees with all double, at any size and depth and on any gang.

mod common;

use std::fmt::Write;

use common::{Trial, assert_well_formed, attempt, far_field, lattice, multiscale, problem};
use covariance::Mean;
use covariance::simulate::{Case, Simulation};
use geometry::Dataset;
use itertools::{Itertools, iproduct};
use likelihood::{Answer, Attempt, Method, Mode, Problem, Request};

#[track_caller]
fn assert_agrees(answer: &Answer, truth: &Answer, what: &str) {
    let error = (answer.loglik / truth.loglik - 1.0).abs();
    assert!(
        error <= answer.error_bound + 1e-13 && answer.error_bound <= 1e-8,
        "{what}: {error:e}, {answer:?}"
    );
}

#[test]
fn ragged_sizes_agree_with_all_double() {
    let sizes = [1, 2, 3, 5, 15, 16, 17, 63, 64, 65, 255, 257, 513, 1_023, 1_025, 2_100];
    let mut gave_way = Vec::new();
    for (nth, (sites, levels)) in iproduct!(sizes, 1..=3).enumerate() {
        let case = [Case::Medium, Case::Cities, Case::Strong][nth / 2 % 3];
        let (problem, model) = (problem(case, sites), case.model());
        let truth = Trial::on(1).answer(&problem, attempt(model, Mode::Double, 128));
        let answer = Trial::on(1 + nth % 5).answer(&problem, multiscale(Request::at(model), levels, 48));
        assert_agrees(&answer, &truth, &format!("{sites} sites, {levels} levels, {case:?}"));
        gave_way.extend((answer.report.method == Method::Cholesky).then_some((sites, levels, case)));
    }
    assert!(gave_way.len() <= sizes.len(), "too few were answered by this method: {gave_way:?}");
}

#[test]
fn the_factor_has_the_same_bits_on_any_gang() {
    for (levels, gangs) in [(1, [2, 5, 8, 11]), (2, [3, 6, 9, 12]), (3, [4, 7, 10, 45])] {
        let (problem, model) = (problem(Case::Medium, 4_090), Case::Medium.model());
        let attempt = multiscale(Request::at(model), levels, 32);
        let alone = Trial::on(1).answer(&problem, attempt.clone());
        for nodes in gangs {
            let answer = Trial::on(nodes).answer(&problem, attempt.clone());
            assert_eq!((answer.report.method, answer.checksum), (Method::Multiscale, alone.checksum));
            assert_eq!(answer.loglik, alone.loglik, "{levels} levels, {nodes} nodes");
        }
    }
}

/// Four levels, so that the top has hosts of its own.
#[test]
fn by_the_far_field_so_have_the_answer_and_its_gradient_whatever_the_shares_and_whatever_nodes_have_kept() {
    let problem = problem(Case::Cities, 8_100);
    let request = Request { gradient: vec![0, 1, 3], ..far_field(Case::Cities.model()) };
    let attempt = multiscale(request.clone(), 4, 32);
    let alone = Trial::on(1).answer(&problem, attempt.clone());
    for (shares, is_cold) in
        [(&[1; 3][..], true), (&[10, 200, 1, 90, 100], false), (&[300, 7, 100, 50], true)]
    {
        // This leaves another basis with the problem, of which a part is taken over.
        let noisier =
            Request { model: request.model.with("nugget", 0.5), gradient: Vec::new(), ..request.clone() };
        if !is_cold {
            Trial::on(1).answer(&problem, multiscale(noisier, 4, 32));
        }
        let mut trial = Trial { is_cold, ..Trial::on(shares.len()) };
        trial.gang.shares = shares;
        let answer = trial.answer(&problem, attempt.clone());
        assert_eq!((answer.loglik.to_bits(), &answer.gradient), (alone.loglik.to_bits(), &alone.gradient));
    }
}

#[test]
fn every_input_is_made_once_and_ranks_before_its_reader() {
    for (n, nodes) in iproduct!([1, 700, 9_000, 120_000], [1, 2, 7, 12, 45]) {
        let request = Request { method: Some(Method::Multiscale), ..Request::at(Case::Medium.model()) };
        assert_well_formed(&lattice(n), &Attempt::first(request, n), nodes);
    }
}

/// With covariates `c0`, `c1` and so on. Some are smooth and some are not, and the values follow the first.
fn with_covariates(sites: usize, count: usize) -> Problem {
    let case = Case::Medium;
    let sample = Simulation { layout: case.layout(), model: case.model(), sites, seed: 2 };
    let mut csv = format!("x,y,value,{}\n", (0..count).map(|k| format!("c{k}")).join(","));
    for line in String::from_utf8(sample.draw().unwrap().to_csv()).unwrap().lines().skip(1) {
        let (x, y, value) =
            line.split(',').map(|field| field.parse::<f64>().unwrap()).collect_tuple().unwrap();
        let covariate =
            |k: usize| (1.6_f64.powi(k as i32 + 1) * if k.is_multiple_of(2) { x } else { x + y }).sin();
        writeln!(
            csv,
            "{x},{y},{},{}",
            value + 50.0 + 3.0 * covariate(0),
            (0..count).map(covariate).join(",")
        )
        .unwrap();
    }
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

#[test]
fn a_mean_of_any_width_agrees_with_all_double() {
    // With the values, the intercept and the probes these make 32, 33, 48, 49 and 56 vectors.
    for (nth, count) in [0, 1, 16, 17, 24].into_iter().enumerate() {
        let problem = with_covariates(1_500, 24);
        let mean = Mean { intercept: true, covariates: (0..count).map(|k| format!("c{k}")).collect() };
        for restricted in [false, true] {
            let request = Request { mean: mean.clone(), restricted, ..Request::at(Case::Medium.model()) };
            let double = Attempt::first(Request { precision: Mode::Double, ..request.clone() }, 0);
            let truth = Trial::on(1).answer(&problem, double);
            let answer = Trial::on(4).answer(&problem, multiscale(request, 1 + nth % 2, 32));
            assert_agrees(&answer, &truth, &format!("{count} covariates, restricted {restricted}"));
            assert_eq!(answer.report.method, Method::Multiscale);
            let (ours, truth) = (answer.coefficients.unwrap(), truth.coefficients.unwrap());
            for (at, (a, b)) in ours.estimates.iter().zip(&truth.estimates).enumerate() {
                let bound = (ours.error_bound + truth.error_bound) * truth.covariance[at][at].sqrt();
                assert!((a - b).abs() <= bound, "coefficient {at} of {count}: {a} is not {b}");
            }
        }
    }
}

/// The products are many times the size of the vectors. They were once all sent to the node that adds up the total.
#[test]
fn no_node_is_sent_what_it_does_not_read() {
    let (sites, model) = (4_090, Case::Medium.model());
    let mut trial = Trial::on(16);
    // So that the total is open, and asks for its inputs, before any is finished.
    trial.cluster.limits.open_tiles = 10_000;
    let attempt = multiscale(Request::at(model), 2, 16);
    let (_, measures) = trial.run(&problem(Case::Medium, sites), attempt, ()).unwrap();
    // The values and 62 probes take 64 rows.
    let copies_of_the_vectors = measures.peak_receive_bytes / (sites * 64 * 8) as u64;
    assert!(copies_of_the_vectors < 6, "one node held {copies_of_the_vectors}");
}
