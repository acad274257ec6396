//! Expansions between far cells: the answer stays within its bound on any layout, and the work is linear.

mod common;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, assert_well_formed, attempt, far_field, multiscale, reshaped};
use covariance::Model;
use covariance::simulate::Case;
use likelihood::faults::{self, Place};
use likelihood::graph::{Class, Ending, LikelihoodGraph, Summary, Tile};
use likelihood::{Attempt, Evaluation, Kernels, Method, Mode, Reason, Request, Retry, Verdict};
use ptg::sim::Faults;
use ptg::{Graph, Node, Outcome, Stint};

/// Counts the numbers that pass a place, but for those that a node only receives.
#[derive(Clone, Default)]
struct Counter {
    is_receiving: Rc<Cell<bool>>,
    count: Rc<Cell<usize>>,
}

impl Spy for Counter {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        self.is_receiving.set(stint.tile.class == Class::Bands);
    }
}

impl Counter {
    fn during<T>(&self, place: Place, work: impl FnOnce() -> T) -> (T, usize) {
        let Self { is_receiving, count } = self.clone();
        let note = move |at, numbers: &mut [f64]| {
            count.set(count.get() + usize::from(at == place && !is_receiving.get()) * numbers.len());
        };
        (faults::with(note, work), self.count.get())
    }
}

#[test]
fn every_kind_of_box_agrees_with_all_double() {
    type Layout = (&'static str, f64, fn([f64; 2]) -> String);
    let layouts: [Layout; 7] = [
        ("x,y", 2.0, |[x, y]| format!("{},{}", 16.0 * x, y / 4.0)),
        // Far from the origin, in a tiny unit.
        ("x,y", 2e-30, |[x, y]| format!("{:e},{:e}", 1e-30 * (1e6 + 16.0 * x), 1e-30 * y / 4.0)),
        // Boxes without width, and stations.
        ("x,y", 2.0, |[x, _]| format!("3,{}", 16.0 * x)),
        ("x,y", 2.0, |[x, y]| format!("{},{}", (16.0 * x).floor(), (2.0 * y).floor())),
        // A thin layer, and a helix.
        ("x,y,z", 2.0, |[x, y]| format!("{},{},{}", 16.0 * x, y / 4.0, (1e4 * y).fract() / 1e3)),
        ("x,y,z", 2.0, |[x, y]| format!("{},{},{}", 30.0 * x, (9.0 * x).sin() + y / 9.0, (9.0 * x).cos())),
        // Across the date line.
        ("lon,lat", 900.0, |[x, y]| format!("{},{}", (300.0 + 120.0 * x) % 360.0 - 180.0, 20.0 + y)),
    ];
    for (nth, (axes, range, place)) in layouts.into_iter().enumerate() {
        let model = Model::matern(1.0, range, [0.5, 1.3][nth % 2], 0.3);
        let problem = reshaped(Model::matern(1.0, 0.1, 0.5, 0.3), 3_000, place, axes);
        let truth = Trial::on(1).answer(&problem, attempt(model, Mode::Double, 128));
        let (trial, attempt) = (Trial::on(1 + nth % 4), multiscale(Request::at(model), 1 + nth % 3, 32));
        let (answer, expanded) =
            Counter::default().during(Place::Expanded, || trial.answer(&problem, attempt.unmerged()));
        assert_eq!(answer.report.method, Method::Multiscale, "layout {nth}: {:?}", answer.retries);
        let error = (answer.loglik / truth.loglik - 1.0).abs();
        assert!(error <= answer.error_bound + truth.error_bound, "layout {nth}: {error:e}, {answer:?}");
        assert!(expanded > 0, "layout {nth} has no far cells, so this shows nothing");
    }
}

/// With so few cells each, the nodes of a gang of eight make their borders twice. Without bands they would make four
/// times as many pairs as one node does.
#[test]
fn near_pairs_are_in_proportion_to_the_sites_and_a_gang_shares_them() {
    let model = Model::matern(1.0, 2.0, 0.5, 0.05);
    let for_each_site = |sites: usize, levels, nodes| {
        let place = |[x, y]: [f64; 2]| format!("{},{}", sites as f64 / 256.0 * x, y / 4.0);
        let (problem, counter) = (reshaped(model, sites, place, "x,y"), Counter::default());
        let run =
            || Trial::on(nodes).run(&problem, multiscale(Request::at(model), levels, 32), counter.clone());
        counter.during(Place::Remembered, run).1 / sites
    };
    let (few, many, shared) =
        (for_each_site(4_096, 2, 1), for_each_site(16_384, 4, 1), for_each_site(16_384, 4, 8));
    assert!(many < few * 3 / 2 && shared < many * 3, "{few}, {many}, {shared}");
}

/// Counts the numbers of the pairs that some patches make for themselves, since their node was not sent them.
#[derive(Clone)]
struct MadeByPatches {
    first_patch: usize,
    is_running: Rc<Cell<bool>>,
}

impl Spy for MadeByPatches {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let [patch] = stint.tile.indices();
        self.is_running.set(stint.tile.class == Class::Patch && patch >= self.first_patch);
    }
}

impl MadeByPatches {
    fn during<T>(&self, work: impl FnOnce() -> T) -> (T, usize) {
        let count = Rc::new(Cell::new(0));
        let (is_running, counted) = (self.is_running.clone(), count.clone());
        let note = move |at, numbers: &mut [f64]| {
            if is_running.get() && matches!(at, Place::Remembered | Place::Expanded) {
                counted.set(counted.get() + numbers.len());
            }
        };
        (faults::with(note, work), count.get())
    }
}

/// At this size a free search goes only a little beyond what is sent. It takes millions of sites to go twenty hops.
#[test]
fn a_confined_search_on_a_ring_makes_fewer_upper_pairs_and_keeps_within_its_bound() {
    let model = Model::matern(1.0, 2.0, 0.5, 0.3);
    let place = |[x, y]: [f64; 2]| {
        let (radius, angle) = (0.7 + (1.0 - 0.7) * y, std::f64::consts::TAU * x);
        format!("{},{}", radius * angle.cos(), radius * angle.sin())
    };
    let (problem, first) = (reshaped(model, 65_536, place, "x,y"), multiscale(far_field(model), 4, 64));
    // Each of the two finest levels has 32 patches.
    let upper = MadeByPatches { first_patch: 64, is_running: Rc::default() };
    let [(free, made_freely), (confined, made_confined)] = [first.clone(), first.confined()].map(|attempt| {
        match upper.during(|| Trial::on(8).run(&problem, attempt, upper.clone()).unwrap().0) {
            (Verdict::Answer(answer), made) => (answer, made),
            other => panic!("{other:?}"),
        }
    });
    assert!(made_confined < made_freely, "{made_confined} against {made_freely}");
    let difference = (confined.loglik / free.loglik - 1.0).abs();
    assert!(difference <= confined.error_bound + free.error_bound, "{difference:e}");
}

/// Keeps the graph's result.
#[derive(Clone, Default)]
struct Listener(Rc<Cell<Option<Arc<Ending>>>>);

impl Spy for Listener {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Ending(ending), _) = outcome {
            self.0.set(Some(ending.clone()));
        }
    }
}

#[test]
fn a_first_miss_frees_a_confined_search_only_if_it_is_beyond_reach() {
    let (problem, listener) = (common::problem(Case::Medium, 3_000), Listener::default());
    let with = |budget| multiscale(Request::at(Case::Medium.model()), 3, 32).with_budget(budget).confined();
    let miss = |doublings| {
        let budget = 1e-4 * 2_f64.powi(doublings);
        match Trial::on(1).run(&problem, with(budget), listener.clone()).unwrap().0 {
            Verdict::Again(next) => Some((budget, next)),
            _ => None,
        }
    };
    let (budget, tighter) = (0..14).find_map(miss).expect("a loose budget misses");
    assert!(matches!(tighter.retries(), [Retry { reason: Reason::Inaccurate { .. }, .. }]), "{tighter:?}");

    // The same sums, as if the regressions had been told to leave a thousandth of that.
    let verdict = common::evaluation(&problem, &with(budget / 1e3), 1).verdict(&listener.0.take().unwrap());
    let Verdict::Again(freed) = verdict else { panic!("{verdict:?}") };
    assert!(matches!(freed.retries(), [Retry { reason: Reason::Crowded, .. }]), "{freed:?}");
    assert_eq!(Trial::on(2).answer(&problem, freed).report.method, Method::Multiscale);
}

/// Counts the slices of kriging weights that nodes take from each other.
#[derive(Clone, Default)]
struct Takers(Rc<Cell<usize>>);

impl Spy for Takers {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let steps = stint.steps.iter().filter(|_| stint.tile.class == Class::HaloWeights);
        self.0.set(self.0.get() + steps.map(|step| step.operands.len()).sum::<usize>());
    }
}

#[test]
fn a_gang_shares_a_layers_kriging_weights_and_gets_a_lone_nodes_bits_whatever_it_loses() {
    let model = Model::matern(1.0, 2.0, 0.5, 0.05);
    let place = |[x, y]: [f64; 2]| format!("{},{},{}", 16.0 * x, y / 4.0, (1e4 * y).fract() / 1e2);
    let (problem, attempt) = (reshaped(model, 3_001, place, "x,y,z"), multiscale(Request::at(model), 3, 32));
    assert_well_formed(&problem, &attempt, 5);
    let (alone, calm) =
        (Trial::on(1).answer(&problem, attempt.clone()), Trial { is_cold: true, ..Trial::on(5) });
    let elapsed = calm.run(&problem, attempt.clone(), ()).unwrap().1.elapsed;
    for seed in 0..4 {
        let (trial, takers) =
            (Trial { faults: Faults::draw(seed, 5, elapsed), ..calm.clone() }, Takers::default());
        let (verdict, _) = trial.run(&problem, attempt.clone(), takers.clone()).unwrap();
        assert!(matches!(verdict, Verdict::Answer(it) if it.checksum == alone.checksum), "seed {seed}");
        assert!(takers.0.get() > 0);
    }
}

/// Counts the finest patches that nodes have borrowed, and those of them that were sent kriging weights.
#[derive(Clone)]
struct Borrowers(Arc<LikelihoodGraph>, Rc<Cell<[usize; 2]>>);

impl Spy for Borrowers {
    fn before(&self, node: Node, stint: &mut Stint<Kernels>) {
        if stint.tile.class == Class::Patch && self.0.home(stint.tile).node != node {
            let [borrowed, sent] = self.1.get();
            self.1.set([borrowed + 1, sent + usize::from(!stint.steps[0].operands.is_empty())]);
        }
    }
}

/// One node has nearly all the work, so the others are idle from the start.
#[test]
fn a_borrower_is_sent_kriging_weights_and_gets_the_same_bits_whatever_the_gang_loses() {
    let model = Model::matern(1.0, 2.0, 0.5, 0.05);
    let place = |[x, y]: [f64; 2]| format!("{},{},{}", 16.0 * x, y / 4.0, (1e4 * y).fract() / 1e2);
    let (problem, attempt) = (reshaped(model, 3_001, place, "x,y,z"), multiscale(Request::at(model), 3, 32));
    let (alone, mut trial) =
        (Trial::on(1).answer(&problem, attempt.clone()), Trial { is_cold: true, ..Trial::on(4) });
    trial.gang.shares = &[1, 1_000, 1, 1];
    (trial.cluster.limits.borrowing_reach, trial.cluster.limits.open_tiles) = (2, 256);
    trial.cluster.latency = 100;
    let graph = Evaluation::new(&problem, attempt.clone(), trial.gang).unwrap().graph();
    let run = |trial: &Trial| {
        let borrowers = Borrowers(graph.clone(), Rc::default());
        let (verdict, measures) = trial.run(&problem, attempt.clone(), borrowers.clone()).unwrap();
        assert!(matches!(verdict, Verdict::Answer(it) if it.checksum == alone.checksum));
        (borrowers.1.get(), measures.elapsed)
    };
    let ([borrowed, sent], elapsed) = run(&trial);
    assert!(sent > 0, "none of {borrowed} borrowed patches was sent weights");
    for seed in 0..4 {
        run(&Trial { faults: Faults::draw(seed, 4, elapsed), ..trial.clone() });
    }
}

/// Noise dominates, so the finest blocks are mixed. On a strip many of them are far apart and yet in one regression.
#[test]
fn a_derivative_that_is_expanded_between_mixed_blocks_keeps_its_trace() {
    let model = Model::matern(1.0, 1.0, 1.5, 0.5);
    let problem = reshaped(model, 4_000, |[x, y]| format!("{},{}", 8.0 * x, y / 4.0), "x,y");
    let request = Request { gradient: vec![1, 2], ..Request::at(model) };
    let whole = Request { precision: Mode::Double, ..request.clone() };
    let [exact, found] = [Attempt::first(whole, 0), multiscale(request, 3, 16)]
        .map(|it| Trial::on(2).answer(&problem, it).gradient);
    for nth in 0..2 {
        let error =
            (found.of_logdet[nth] - exact.of_logdet[nth]).abs() / 2.0 / exact.information[nth][nth].sqrt();
        assert!(error < 1e-3_f64.min(found.error_bound.unwrap()), "{error:e} standard errors");
    }
}
