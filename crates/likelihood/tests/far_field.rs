//! The check by the far field gives what the check by every entry does, at any size and on any gang.

mod common;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use common::{Spy, Trial, assert_well_formed, far_field, lattice, multiscale, problem, road, with_weeks};
use covariance::Mean;
use covariance::simulate::Case;
use geometry::Marks;
use itertools::iproduct;
use likelihood::faults::{self, Place};
use likelihood::graph::{Class, Tile};
use likelihood::{Answer, Evaluation, Kernels, Method, Problem, Product, Request, Verdict};
use ptg::{Graph, Node, Outcome};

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

/// The residual and the intercept are then small differences of large vectors (Lemma 72).
#[test]
fn so_do_strong_effects_which_need_no_second_attempt() {
    let (problem, model) = (with_weeks(6_000, 1, 20.0), Case::Medium.model().with_effects());
    let request = Request {
        marks: Marks { effects: Some("week".into()), ..Marks::default() },
        mean: Mean { intercept: true, covariates: vec!["height".into()] },
        restricted: true,
        gradient: vec![0, 1, 2, 3, 4],
        ..far_field(model.with("effect_variance", 400.0))
    };
    assert_well_formed(&problem, &multiscale(request.clone(), 2, 32), 3);
    let [far, every] = both_ways(&problem, request, 3);
    assert!(far.report.product == Product::FarField && far.retries.is_empty(), "{far:?}");
    let [far, every] = [far.gradient, every.gradient];
    for (nth, (a, b)) in far.of_loglik().into_iter().zip(every.of_loglik()).enumerate() {
        let information = every.information[nth][nth];
        assert!((a - b).abs() <= 0.01 * information.sqrt(), "{far:?} against {every:?}");
        assert!((far.information[nth][nth] / information - 1.0).abs() < 0.05, "{far:?} against {every:?}");
    }
}

#[test]
fn every_input_is_made_once_and_ranks_before_its_reader() {
    for (n, nodes) in iproduct!([1, 700, 30_000], [1, 2, 7, 45]) {
        let request = Request { gradient: vec![1, 2], ..far_field(Case::Medium.model()) };
        assert_well_formed(&lattice(n), &multiscale(request, 2, 128), nodes);
    }
}

/// Counts the stints in which a product has multiplied, and has not been finished.
#[derive(Clone, Default)]
struct Beginnings {
    has_multiplied: Rc<Cell<bool>>,
    count: Rc<Cell<usize>>,
}

impl Spy for Beginnings {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        let is_open = tile.class == Class::SpanProduct && matches!(outcome, Outcome::Open(_));
        self.count.update(|count| count + usize::from(self.has_multiplied.take() && is_open));
    }
}

#[test]
fn products_begin_while_the_other_nodes_exports_are_on_their_way() {
    let (problem, attempt) = (road(4_000), multiscale(far_field(Case::Medium.model()), 2, 32));
    let (mut trial, spy) = (Trial::on(4), Beginnings::default());
    (trial.cluster.limits.open_tiles, trial.cluster.latency) = (2_048, 1_000_000);
    let has_multiplied = spy.has_multiplied.clone();
    let watch = move |place, _: &mut [f64]| has_multiplied.update(|has| has || place == Place::Multiplied);
    faults::with(watch, || trial.run(&problem, attempt, spy.clone()).unwrap());
    // There are eight spans.
    assert!(spy.count.get() >= 4, "{}", spy.count.get());
}

/// Lists the fine products, each with the node that has made it.
#[derive(Clone, Default)]
struct Makers(Rc<RefCell<Vec<(Tile, Node)>>>);

impl Spy for Makers {
    fn after(&self, node: Node, tile: Tile, _: &mut Outcome<Kernels>) {
        self.0.borrow_mut().extend((tile.class == Class::FineProduct).then_some((tile, node)));
    }
}

#[test]
fn idle_nodes_make_fine_products_for_a_busy_one_with_the_same_bits() {
    let with_x = Mean { intercept: true, covariates: vec!["x".into()] };
    for (problem, mean) in [(road(4_000), with_x), (problem(Case::Medium, 5_000), Mean::default())] {
        let attempt = multiscale(Request { mean, ..far_field(Case::Medium.model()) }, 2, 32);
        let (mut trial, makers) = (Trial { is_cold: true, ..Trial::on(3) }, Makers::default());
        (trial.gang.shares, trial.cluster.latency) = (&[100, 1_000, 100], 100);
        (trial.cluster.limits.open_tiles, trial.cluster.limits.borrowing_reach) = (2_048, 2);
        let (Verdict::Answer(answer), _) = trial.run(&problem, attempt.clone(), makers.clone()).unwrap()
        else {
            panic!("one attempt should do")
        };
        let graph = Evaluation::new(&problem, attempt.clone(), trial.gang).unwrap().graph();
        assert!(makers.0.take().into_iter().any(|(tile, node)| node != graph.home(tile).node));
        let bits = |answer: Answer| [answer.loglik, answer.error_bound].map(f64::to_bits);
        assert_eq!(bits(answer), bits(Trial::on(1).answer(&problem, attempt)));
    }
}
