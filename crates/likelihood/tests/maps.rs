//! Maps and leave-one-out under the simulator.

mod common;

use std::sync::Arc;

use common::{Trial, assert_well_formed, evaluation, multiscale, problem};
use covariance::Mean;
use covariance::simulate::Case;
use geometry::Columns;
use likelihood::graph::Class;
use likelihood::{Answer, Attempt, Draws, Places, Request, Verdict};
use ptg::sim::Faults;
use ptg::{Graph, ROUTINE};

const SITES: usize = 600;

/// By both methods: several batches of new sites, and every site left out.
fn attempts() -> impl Iterator<Item = Attempt> {
    let column = |step: f64| (0..1_100).map(|site| (f64::from(site) * step).fract()).collect();
    let new_sites = Arc::new(Columns([("x".into(), column(0.618)), ("y".into(), column(0.0071))].into()));
    let mean = Mean { intercept: true, covariates: vec!["x".into()] };
    let request = Request { mean, tile: Some(64), ..Request::at(Case::Medium.model()) };
    let places = Places::Stored { dataset: 0, rows: new_sites.rows() };
    let map = Request { places, predict: Some(new_sites), ..request.clone() };
    let both = |request: Request| [Attempt::first(request.clone(), SITES), multiscale(request, 1, 32)];
    [map, Request { places: Places::LeftOut, ..request }].into_iter().flat_map(both)
}

fn rows(answer: Answer) -> [Vec<f64>; 2] {
    answer.prediction.map(|it| [it.mean, it.variance]).expect("predictions were asked for")
}

#[test]
fn the_graphs_are_well_formed() {
    let problem = problem(Case::Medium, SITES);
    itertools::iproduct!(attempts(), [1, 6])
        .for_each(|(attempt, nodes)| assert_well_formed(&problem, &attempt, nodes));
}

/// A step on the critical path is sent its inputs, whether or not it reads them.
#[test]
fn no_other_node_is_sent_the_map() {
    let problem = problem(Case::Medium, SITES);
    for attempt in attempts() {
        let graph = evaluation(&problem, &attempt, 3).graph();
        for tile in (1..3).flat_map(|node| graph.tiles(node)) {
            let awaits_the_map =
                |&step: &u32| graph.inputs(tile, step).iter().any(|it| it.class == Class::Map);
            let mut steps = (0..graph.steps(tile)).filter(awaits_the_map);
            assert!(steps.all(|step| graph.priority(tile, step) >= ROUTINE), "{tile}");
        }
    }
}

#[test]
fn faults_change_no_bit_in_the_least_receive_budget() {
    let problem = problem(Case::Medium, SITES);
    for attempt in attempts() {
        for (seed, nodes) in (0..6).zip([2, 3, 7].into_iter().cycle()) {
            let mut trial = Trial::on(nodes);
            trial.cluster.limits.receive_bytes = evaluation(&problem, &attempt, nodes).least_receive_bytes();
            let (Verdict::Answer(calm), measures) = trial.run(&problem, attempt.clone(), ()).unwrap() else {
                panic!("no answer on {nodes} nodes")
            };
            trial.faults = Faults::draw(seed, nodes, measures.elapsed);
            assert!(rows(calm) == rows(trial.answer(&problem, attempt.clone())), "seed {seed}");
        }
    }
}

#[test]
fn nor_do_many_losses_change_a_map_or_its_draws() {
    let problem = problem(Case::Medium, SITES);
    let map = attempts().next().unwrap().request().clone();
    let drawn = Request { draws: Draws { count: 2, seed: 5 }, ..map };
    let attempts = attempts().chain([Attempt::first(drawn.clone(), SITES), multiscale(drawn, 1, 32)]);
    let nodes = 3;
    for (attempt, seed) in attempts.zip((0..).step_by(2)) {
        let mut trial = Trial::on(nodes);
        let (Verdict::Answer(calm), measures) = trial.run(&problem, attempt.clone(), ()).unwrap() else {
            panic!("no answer on {nodes} nodes")
        };
        trial.faults = Faults::with_many_losses(seed, nodes, measures.elapsed);
        let harmed = trial.answer(&problem, attempt.clone());
        let [calm, harmed] = [calm, harmed].map(|answer| answer.prediction.unwrap());
        assert_eq!(calm.draws.is_empty(), attempt.request().draws.count == 0);
        assert!(
            (calm.mean, calm.variance, calm.draws) == (harmed.mean, harmed.variance, harmed.draws),
            "seed {seed}"
        );
    }
}
