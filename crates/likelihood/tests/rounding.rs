//! Matrices whose rounding cannot be bounded at its worst: what is measured again, and the attempt in double-double.

mod common;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::f64::consts::TAU;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, assert_well_formed, drawn, evaluation, multiscale, problem};
use covariance::simulate::Case;
use covariance::{Mean, Model};
use geometry::{Columns, Dataset};
use likelihood::Method::DoubleDouble;
use likelihood::faults::{self, Place};
use likelihood::graph::{Class, Summary, Tile};
use likelihood::{Answer, Attempt, Held, Kernels, Mode, Problem, Product, Refusal, Request, Verdict};
use ptg::sim::Faults;
use ptg::{Node, Outcome};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::Original;

/// The classes that have announced sums.
#[derive(Clone, Default)]
struct Reporters(Rc<RefCell<BTreeSet<Class>>>);

impl Spy for Reporters {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if matches!(outcome, Outcome::Finished(Summary::Sums(_), _)) {
            self.0.borrow_mut().insert(tile.class);
        }
    }
}

/// The answer of one attempt, and the classes that announced sums for it.
fn at_once(problem: &Problem, attempt: Attempt, nodes: usize) -> (Answer, BTreeSet<Class>) {
    assert_well_formed(problem, &attempt, nodes);
    let reporters = Reporters::default();
    match Trial::on(nodes).run(problem, attempt, reporters.clone()).unwrap().0 {
        Verdict::Answer(answer) => (answer, reporters.0.take()),
        other => panic!("no answer: {other:?}"),
    }
}

fn in_double(request: Request) -> Attempt {
    Attempt::first(Request { precision: Mode::Double, tile: Some(48), ..request }, 0)
}

fn assert_agree(answer: &Answer, exact: &Answer) {
    let error = (answer.loglik / exact.loglik - 1.0).abs();
    assert!(error <= answer.error_bound + exact.error_bound, "off by {error:e}: {answer:?}");
}

/// Two stations a unit apart, with `count` values of 1 at one and of -1 at the other; and the exact log-likelihood
/// for a smoothness of one half.
fn two_stations(count: usize, model: Model) -> (Problem, f64) {
    let csv = format!("x,y,value\n{}{}", "0,0,1\n".repeat(count), "1,0,-1\n".repeat(count));
    let (m, nugget) = (count as f64, model.nugget());
    let apart = -model.variance() * (-1.0 / model.range()).exp_m1();
    let [across, along] = [apart, 2.0 * model.variance() - apart].map(|each| m * each + nugget);
    let logdet = across.ln() + along.ln() + (2.0 * m - 2.0) * nugget.ln();
    let exact = -(2.0 * m * TAU.ln() + logdet + 2.0 * m / across) / 2.0;
    (Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap()), exact)
}

#[test]
fn nothing_is_measured_again_where_the_worst_case_will_do() {
    let (problem, request) = (problem(Case::Medium, 500), Request::at(Case::Medium.model()));
    for attempt in [
        in_double(request.clone()),
        Trial::on(1).last_multiscale_attempt(&problem, multiscale(request, 1, 32)),
    ] {
        let (_, reporters) = at_once(&problem, attempt, 3);
        assert!(!reporters.contains(&Class::Form) && !reporters.contains(&Class::EntryErrors));
    }
}

#[test]
fn roundings_that_line_up_with_the_data_are_measured_in_the_same_attempt() {
    let model = Model::matern(1.0, 1e7, 0.5, 3e-6);
    for (count, nodes) in [(128, 1), (131, 4), (170, 3)] {
        let (problem, exact) = two_stations(count, model);
        for attempt in [in_double(Request::at(model)), multiscale(Request::at(model), 1, 32)] {
            let (answer, reporters) = at_once(&problem, attempt.unmerged(), nodes);
            assert!(reporters.contains(&Class::Form));
            assert!((answer.loglik / exact - 1.0).abs() <= answer.error_bound + 1e-15, "{answer:?}");
        }
    }
}

/// The covariate is rough, so that least squares fits it badly and the values' own solution is far from the residual's.
#[test]
fn a_sample_of_entries_spares_the_precise_forms() {
    let (nugget, mut rng) = (3e-5, ChaCha8Rng::seed_from_u64(1));
    let row = |_| {
        let [x, y, rough, noise]: [f64; 4] = rng.random();
        let value = (3.0 * x).sin() + y * y + rough + (noise - 0.5) * (12.0_f64 * nugget).sqrt();
        format!("{x},{y},{value},{rough}\n")
    };
    let csv = format!("x,y,value,rough\n{}", (0..4_000).map(row).collect::<String>());
    let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
    let mean = Mean { intercept: true, covariates: vec!["rough".into()] };
    let request = Request { mean, ..Request::at(Model::matern(1.0, 0.1, 2.5, nugget)) };
    let (whole, reporters) =
        at_once(&problem, Attempt::first(Request { precision: Mode::Double, ..request.clone() }, 0), 1);
    assert!(reporters.contains(&Class::Form), "the worst case would do, so this shows nothing");
    for product in [Product::EveryEntry, Product::FarField] {
        let attempt = multiscale(Request { product: Some(product), ..request.clone() }, 1, 128);
        let (answer, reporters) =
            at_once(&problem, Trial::on(1).last_multiscale_attempt(&problem, attempt), 3);
        assert!(
            answer.report.product == product && !reporters.contains(&Class::Form),
            "{product:?}: {reporters:?}"
        );
        assert_agree(&answer, &whole);
    }
}

fn with_everything(model: Model) -> Request {
    let column = |step: f64| (0..70).map(|site| (f64::from(site) * step).fract()).collect();
    let new_sites = Columns([("x".into(), column(0.618)), ("y".into(), column(0.0071))].into());
    let mean = Mean { intercept: true, covariates: vec!["x".into(), "y".into()] };
    Request { mean, restricted: true, predict: Some(Arc::new(new_sites)), ..Request::at(model) }
}

#[test]
fn what_was_measured_again_agrees_with_double_double() {
    let model = Model::matern(1.0, 0.5, 2.5, 2e-7);
    let (problem, request) = (drawn(Case::Medium, model, 430), with_everything(model));
    let (answer, reporters) = at_once(&problem, in_double(request.clone()), 4);
    assert!(reporters.contains(&Class::Form) && reporters.contains(&Class::EntryErrors));
    let (exact, _) = at_once(&problem, in_double(request).exactly_by(DoubleDouble), 3);
    assert!(exact.error_bound < 1e-11);
    assert_agree(&answer, &exact);
    let [ours, theirs] = [&answer, &exact].map(|it| it.prediction.as_ref().unwrap());
    for site in 0..ours.mean.len() {
        assert!((ours.mean[site] - theirs.mean[site]).abs() <= ours.mean_error_bound);
        assert!((ours.variance[site] - theirs.variance[site]).abs() <= ours.variance_error_bound);
    }
}

#[test]
fn so_do_the_traces_of_the_multiscale_method() {
    // The first has mixed blocks, and the second has none.
    for (model, sites, levels) in
        [(Model::matern(1.0, 0.5, 4.0, 1e-7), 1_000, 2), (Model::matern(1.0, 0.1, 4.0, 1e-7), 500, 1)]
    {
        let (problem, request) = (drawn(Case::Medium, model, sites), Request::at(model));
        let attempt = Trial::on(1).last_multiscale_attempt(&problem, multiscale(request.clone(), levels, 32));
        let (answer, reporters) = at_once(&problem, attempt, 3);
        assert!(reporters.contains(&Class::Retrace), "{reporters:?}");
        assert_agree(&answer, &at_once(&problem, in_double(request).exactly_by(DoubleDouble), 1).0);
    }
}

/// Charged in proportion to the variance, the rounding in each of these would be far above the tolerance.
#[test]
fn long_ranges_and_small_nuggets_pass_with_nothing_measured_again() {
    for (model, product) in [
        (Model::matern(1.0, 1e6, 0.5, 3e-6), Product::FarField),
        (Model::matern(1.0, 30.0, 1.2, 3e-7), Product::FarField),
        (Model::matern(1.0, 1.0, 2.5, 3e-5), Product::EveryEntry),
    ] {
        let (problem, request) = (drawn(Case::Medium, model, 1_500), Request::at(model));
        let attempt = multiscale(Request { product: Some(product), ..request.clone() }, 2, 32);
        let (answer, reporters) = at_once(&problem, attempt, 2);
        assert!(reporters.contains(&Class::CoarseInverse), "{model:?}");
        assert!(
            !reporters.contains(&Class::Retrace) && !reporters.contains(&Class::Form),
            "{model:?}: {reporters:?}"
        );
        assert_agree(&answer, &at_once(&problem, in_double(request).exactly_by(DoubleDouble), 1).0);
    }
}

#[test]
fn double_double_answers_what_double_cannot_and_refuses_the_rest() {
    let settle = |model| {
        let (problem, exact) = two_stations(50, model);
        (Trial::on(2).settle(&problem, Attempt::first(Request::at(model), 100).unmerged()), exact)
    };
    for nugget in [1e-9, 1e-12, 1e-14] {
        let (Verdict::Answer(answer), exact) = settle(Model::matern(1.3, 1e15, 0.5, nugget)) else {
            panic!("{nugget}")
        };
        assert!((answer.loglik / exact - 1.0).abs() <= answer.error_bound + 1e-15, "{answer:?}");
    }
    assert!(matches!(
        settle(Model::matern(1.3, 1.0, 0.5, 1e-20)).0,
        Verdict::Refused(Refusal::IllConditioned { .. })
    ));
    assert!(matches!(
        settle(Model::matern(1.3, 1.0, 0.5, 1e-30)).0,
        Verdict::Refused(Refusal::NotPositiveDefinite { row: 2 })
    ));
}

#[test]
fn merged_stations_are_answered_at_once_however_small_the_nugget() {
    for nugget in [1e-3, 1e-12, 1e-25] {
        let model = Model::matern(1.3, 1.0, 0.5, nugget);
        let (problem, exact) = two_stations(50, model);
        for attempt in [Attempt::first(Request::at(model), 100), multiscale(Request::at(model), 1, 32)] {
            let (answer, _) = at_once(&problem, attempt, 3);
            assert!((answer.loglik / exact - 1.0).abs() <= answer.error_bound + 1e-15, "{answer:?}");
        }
    }
}

#[test]
fn neither_changes_a_bit_under_faults_or_the_least_receive_budget() {
    let model = Model::matern(1.0, 0.5, 2.5, 2e-7);
    let (problem, attempt) = (drawn(Case::Medium, model, 300), in_double(with_everything(model)));
    for (attempt, seed) in itertools::iproduct!([attempt.clone(), attempt.exactly_by(DoubleDouble)], 0..6) {
        let mut trial = Trial::on(2 + seed as usize);
        trial.cluster.limits.receive_bytes =
            evaluation(&problem, &attempt, trial.gang.nodes).least_receive_bytes();
        let (Verdict::Answer(calm), measures) = trial.run(&problem, attempt.clone(), ()).unwrap() else {
            panic!()
        };
        trial.faults = Faults::draw(seed, trial.gang.nodes, measures.elapsed);
        let answer = trial.answer(&problem, attempt);
        assert_eq!((answer.loglik, answer.error_bound), (calm.loglik, calm.error_bound), "seed {seed}");
    }
}

/// Flips a bit of one number in every tile of a class.
#[derive(Clone, Copy, Debug)]
struct Flip {
    class: Class,
    column: usize,
    bit: u32,
}

impl Spy for Flip {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let (Outcome::Finished(_, Some(held)), true) = (outcome, tile.class == self.class) {
            let mut numbers = held.numbers().to_dense();
            numbers.set(
                1,
                self.column,
                f64::from_bits(numbers.get(1, self.column).to_bits() ^ 1 << self.bit),
            );
            *held = Held::Whole(Arc::new(Original::new(numbers, held.numbers().precision())));
        }
    }
}

#[test]
fn damage_in_double_double_is_stopped_or_within_the_bound() {
    let model = Model::matern(1.0, 0.5, 2.5, 1e-10);
    let (problem, attempt) =
        (drawn(Case::Medium, model, 150), in_double(Request::at(model)).exactly_by(DoubleDouble));
    let (exact, _) = at_once(&problem, attempt.clone(), 1);
    for class in [Class::ExtendedFactor, Class::ExtendedSolution, Class::ExtendedProduct] {
        let mut stopped = 0;
        for (column, bit) in itertools::iproduct!([0, 1, 2], [0, 10, 20, 30, 40, 52, 62, 63]) {
            match Trial::on(2).run(&problem, attempt.clone(), Flip { class, column, bit }).unwrap().0 {
                Verdict::Answer(answer) => assert_agree(&answer, &exact),
                _ => stopped += 1,
            }
        }
        assert!(stopped > 0, "{class:?}");
    }
}

#[test]
fn a_fault_while_measuring_again_is_stopped_or_within_the_bound() {
    let model = Model::matern(1.0, 0.3, 2.5, 1e-7);
    let (problem, request) = (drawn(Case::Medium, model, 500), Request::at(model));
    let attempt = Trial::on(1).last_multiscale_attempt(&problem, multiscale(request.clone(), 1, 32));
    let (exact, _) = at_once(&problem, in_double(request).exactly_by(DoubleDouble), 1);
    for place in [Place::Form, Place::Retraced] {
        let mut stopped = 0;
        for bit in (0..64).step_by(3) {
            let mut is_first = true;
            let flip = move |at, numbers: &mut [f64]| {
                if at == place && std::mem::take(&mut is_first) {
                    numbers[0] = f64::from_bits(numbers[0].to_bits() ^ 1 << bit);
                }
            };
            match faults::with(flip, || Trial::on(1).run(&problem, attempt.clone(), ())).unwrap().0 {
                Verdict::Answer(answer) => assert_agree(&answer, &exact),
                _ => stopped += 1,
            }
        }
        assert!(stopped > 0, "{place:?}");
    }
}

/// Subtracting the mean rounds the two middle values to one number. Their sites are so close that the lost difference
/// counts, though only at second order (Lemma 16 of `docs/method.md`).
#[test]
fn rounding_the_centred_values_is_within_the_bound() {
    for gap in [1e-18, 1e-19, 1e-20, 1e-21] {
        let (places, values) = ([-1.0, 0.0, gap, 1.0], [1e8, 0.0, 3e-9, 1e8]);
        let rows: String =
            places.iter().zip(values).map(|(x, value)| format!("{x:e},0,{value:e}\n")).collect();
        let problem = Problem::new(Dataset::from_csv(format!("x,y,value\n{rows}").as_bytes()).unwrap());
        // On a line the exponential covariance is Markov, so each value is whitened by the one before.
        let steps = [f64::INFINITY, 1.0, gap, 1.0];
        let variances = steps.map(|step| -(-2.0 * step).exp_m1());
        let whiten = |v: [f64; 4]| -> [f64; 4] {
            let before = [0.0, v[0], v[1], v[2]];
            std::array::from_fn(|i| {
                (v[i] - before[i] - (-steps[i]).exp_m1() * before[i]) / variances[i].sqrt()
            })
        };
        let (v, one) = (whiten(values), whiten([1.0; 4]));
        let quadratic = tile::dot(&v, &v) - tile::dot(&v, &one).powi(2) / tile::dot(&one, &one);
        let exact = -(4.0 * TAU.ln() + variances.map(f64::ln).iter().sum::<f64>() + quadratic) / 2.0;

        let mean = Mean { intercept: true, covariates: Vec::new() };
        let request = Request { mean, ..Request::at(Model::matern(1.0, 1.0, 0.5, 0.0)) };
        let answer = Trial::on(1).answer(&problem, in_double(request));
        let error = (answer.loglik / exact - 1.0).abs();
        assert!(
            error <= answer.error_bound + 2e-15,
            "{gap:e}: off by {error:e}, over {:e}",
            answer.error_bound
        );
    }
}
