//! Every term of the bound is charged in real runs, and so is each measurement that it is made from.

mod common;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use check::{Checked, Setting, Sums, TOLERANCE};
use common::{Spy, Trial, attempt, evaluation, far_field, large_panel, multiscale, problem, with_weeks};
use covariance::simulate::{Case, Layout, Simulation};
use covariance::{Mean, Model, Transformation};
use geometry::{Dataset, Marks};
use likelihood::faults::{self, Place};
use likelihood::graph::{Summary, Tile};
use likelihood::{Attempt, Kernels, Method, Mode, Places, Problem, Request, Verdict};
use ptg::{Node, Outcome};
use serde_json::{Value, from_value, to_value};

/// Keeps the sums that a graph ends with.
#[derive(Clone, Default)]
struct Ended(Rc<RefCell<Value>>);

impl Spy for Ended {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Ending(ending), _) = outcome {
            self.0.replace(to_value(Sums::clone(ending.sums.as_ref().unwrap())).unwrap());
        }
    }
}

fn measured(problem: &Problem, attempt: Attempt) -> (Value, Setting) {
    let (ended, setting) = (Ended::default(), evaluation(problem, &attempt, 2).setting().clone());
    Trial::on(2).run(problem, attempt, ended.clone()).unwrap();
    (ended.0.take(), setting)
}

/// By name. They must add up to the bound.
fn terms(sums: &Value, setting: &Setting) -> BTreeMap<String, f64> {
    let checked = Checked::new(&from_value(sums.clone()).unwrap(), setting);
    let terms: BTreeMap<String, f64> = from_value(to_value(checked.terms).unwrap()).unwrap();
    assert!((terms.values().sum::<f64>() / checked.error() - 2.0).abs() < 1e-14, "{terms:?}");
    terms
}

/// Sets the numbers under a `path` of fields to zero. It goes through all items of a list, unless it names one.
fn erase(value: &mut Value, path: &[&str]) {
    match (value, path) {
        (Value::Array(items), _) => match path.first().and_then(|it| it.parse::<usize>().ok()) {
            Some(nth) => erase(&mut items[nth], &path[1..]),
            None => items.iter_mut().for_each(|item| erase(item, path)),
        },
        (Value::Object(fields), [name, rest @ ..]) => erase(&mut fields[*name], rest),
        (number @ Value::Number(_), []) => *number = 0.into(),
        _ => {}
    }
}

/// Each term must fall if any one of the sums that are listed after it is erased.
fn assert_charged(problem: &Problem, attempt: Attempt, sources: &[(&str, &str)]) {
    let (sums, setting) = measured(problem, attempt);
    let whole = terms(&sums, &setting);
    for &(term, paths) in sources {
        for path in paths.split(' ') {
            let mut fewer = sums.clone();
            erase(&mut fewer, &Vec::from_iter(path.split('.')));
            assert!(terms(&fewer, &setting)[term] < whole[term], "`{term}` owes nothing to `{path}`");
        }
    }
}

#[test]
fn the_multiscale_method_charges_each_of_its_terms() {
    let mean = Mean { intercept: true, covariates: vec!["x".into()] };
    let request = Request { mean, restricted: true, ..far_field(Case::Medium.model()) };
    let sources = [
        ("probes", "moments.squares moments.across"),
        ("coarse_probes", "defect"),
        ("rough_operator", "far_field.errors.0.norms far_field.errors.0.squares far_field.own_squares.0"),
        ("rough_operator", "far_field.errors.0.magnified far_field.errors.0.rounded_squares"),
        ("rough_operator", "far_field.own_squares.1 far_field.overlaps"),
        ("expansions", "expanded"),
        ("coarse_expansions", "coarse_squares.0 coarse_weighed.0 sensitivity.overlaps"),
        ("residual", "moments.squares moments.across"),
        ("fine_operator", "far_field.forms far_field.net_witness.0 far_field.net_witness.1"),
        ("mean", "moments.squares far_field.forms"),
        (
            "traces",
            "sensitivity.levels.matrix sensitivity.levels.sums.centred sensitivity.levels.sums.totals",
        ),
        ("cholesky_trace", "coarse_squares.1 coarse_weighed.1 sensitivity.overlaps"),
        ("entries_in_defect", "sensitivity.levels.weights"),
        ("entries_in_form", "far_field.errors.1.weights"),
        ("entries_in_form", "far_field.errors.1.sample.1.squares far_field.errors.1.sample.1.sum"),
        ("passes", "moments.squares"),
        ("slack", "far_field.differences far_field.own_differences far_field.errors.1.norms grams.data"),
        ("slack", "far_field.errors.1.gain far_field.errors.1.moved far_field.errors.1.coefficients"),
        ("sums", "grams.data grams.solution by_weights"),
    ];
    assert_charged(&problem(Case::Medium, 8_000), multiscale(request, 3, 32), &sources);
}

#[test]
fn so_does_the_whole_factor_of_transformed_values() {
    let rows = (0..300).map(|nth| format!("{},{},{}\n", nth * 61 % 997, nth * nth % 991, 1 + nth % 7));
    let dataset = Dataset::from_csv(format!("x,y,value\n{}", String::from_iter(rows)).as_bytes()).unwrap();
    let model = Model::matern(1.0, 90.0, 0.5, 0.1).transformed(Some(Transformation::Log));
    let sources = [
        ("probes", "defect"),
        ("residual", "grams.residual"),
        ("cholesky_trace", "sensitivity.overlaps"),
        ("entries_in_defect", "sensitivity.overlaps defect"),
        ("entries_in_form", "grams.absolute"),
        ("passes", "grams.asymmetry grams.residual"),
        ("slack", "grams.absolute grams.asymmetry grams.data"),
        ("sums", "grams.data log_pivots.hi"),
        ("jacobian", "grams.jacobian.roundoffs"),
    ];
    assert_charged(&Problem::new(dataset), attempt(model, Mode::Double, 128), &sources);
}

#[test]
fn so_does_the_method_for_many_stations() {
    let (problem, attempt) = large_panel();
    let sources = [
        ("probes", "modes.complete.squares modes.complete.across modes.excess.squares"),
        ("probes", "modes.gaps.squares modes.gaps.across"),
        ("rough_operator", "modes.operator"),
        ("witnesses", "modes.witnesses"),
        ("residual", "grams.residual modes.forms.residuals"),
        ("fine_operator", "modes.forms.operator"),
        ("traces", "modes.rounding"),
        ("sums", "modes.forms.share modes.forms.vectors"),
    ];
    assert_charged(&problem, attempt, &sources);
}

/// The `term` must fall if what the method has put in its setting is `forgotten`.
#[track_caller]
fn assert_setting_charged(measured: &(Value, Setting), term: &str, forget: impl Fn(&mut Setting)) {
    let ((sums, setting), mut fewer) = (measured, measured.1.clone());
    forget(&mut fewer);
    assert!(terms(sums, &fewer)[term] < terms(sums, setting)[term], "`{term}` owes nothing to it");
}

/// What a check of first order is made from.
const OF_FIRST_ORDER: [(&str, &str); 6] = [
    ("probes", "defect"),
    ("residual", "grams.residual"),
    ("cholesky_trace", "sensitivity.overlaps"),
    ("entries_in_form", "grams.absolute"),
    ("passes", "grams.asymmetry"),
    ("slack", "grams.absolute grams.asymmetry"),
];

#[test]
fn so_does_double_double() {
    let (problem, first) = (problem(Case::Medium, 100), attempt(Case::Medium.model(), Mode::Double, 128));
    let attempt = first.exactly_by(Method::DoubleDouble);
    assert_charged(&problem, attempt.clone(), &OF_FIRST_ORDER);
    assert_setting_charged(&measured(&problem, attempt), "entries_in_form", |it| it.entry_error /= 2.0);
}

#[test]
fn so_does_the_filter() {
    let (problem, many) = large_panel();
    let request = Request { method: Some(Method::Kalman), ..Request::at(many.request().model) };
    let census = geometry::Census { rows: problem.dataset().len(), repeats: 0, checks_labels: true };
    let attempt = Attempt::first_on(request, census).counted(&problem).unwrap().unwrap();
    assert_charged(&problem, attempt.clone(), &[OF_FIRST_ORDER[0], OF_FIRST_ORDER[1], OF_FIRST_ORDER[4]]);
    // Its entries are charged one by one, or as a share of the matrix (Lemma 53).
    let (sums, setting) = measured(&problem, attempt);
    let exact = Setting { entry_error: 1e-100, noise_error: 0.0, ..setting.clone() };
    let [whole, fewer] = [&setting, &exact].map(|it| terms(&sums, it));
    let of_entries = |name: &str| whole[name] - fewer[name];
    assert!(of_entries("cholesky_trace") + of_entries("sums") > f64::EPSILON * setting.sites as f64);
}

#[test]
fn so_does_a_second_pass() {
    let problem = problem(Case::Medium, 3_000);
    let loosened = |doublings| {
        multiscale(far_field(Case::Medium.model()), 2, 32).with_budget(1e-5 * 2_f64.powi(doublings))
    };
    let has_second_pass =
        |it: &Attempt| !measured(&problem, it.clone()).0["remeasured"]["deflation"].is_null();
    let sources = [
        ("probes", "remeasured.deflation.error"),
        (
            "rough_operator",
            "remeasured.deflation.perturbation remeasured.deflation.far_field.errors.0.magnified",
        ),
        ("residual", "remeasured.deflation.form_error"),
    ];
    assert_charged(&problem, (0..16).map(loosened).find(has_second_pass).unwrap(), &sources);
}

#[test]
fn so_do_known_noise_merged_rows_and_a_scale() {
    let of = |visits: usize, model: Model, scale: &[&str]| {
        let (problem, scale) = (with_weeks(100, visits, 0.1), scale.iter().map(|&it| it.into()).collect());
        let marks = Marks { noise: Some("noise".into()), scale, ..Marks::default() };
        let mean = Mean { intercept: true, covariates: Vec::new() };
        let request = Request { marks, mean, precision: Mode::Double, ..Request::at(model) };
        let census =
            geometry::Census { rows: 100 * visits, repeats: 100 * (visits - 1), checks_labels: true };
        let first = Attempt::first_on(request, census);
        measured(&problem, first.counted(&problem).unwrap().unwrap_or(first))
    };
    let exact_data = |it: &mut Setting| it.data_rounding = Some(check::DataRounding::new(2, 0.0).into());
    let change_within = |setting: &mut Setting, change: fn(&mut check::Within)| {
        change(std::sync::Arc::make_mut(setting.within.as_mut().expect("the rows are merged")));
    };
    let (noisy, merged) = (of(1, Case::Medium.model(), &[]), of(3, Case::Medium.model(), &[]));
    for (run, term) in itertools::iproduct!([&noisy, &merged], ["sums", "slack"]) {
        assert_setting_charged(run, term, |it| it.noise_error = 0.0);
        assert_setting_charged(run, term, exact_data);
    }
    assert_setting_charged(&noisy, "entries_in_defect", |it| it.noise_error = 0.0);
    assert_setting_charged(&merged, "sums", |it| change_within(it, |within| within.logdet_size = 0.0));
    assert_setting_charged(&merged, "sums", |it| {
        change_within(it, |within| within.deviation_sizes.fill(0.0))
    });

    let scaled =
        of(1, Case::Medium.model().with_scale(&["height"]).unwrap().with("scale_height", 0.1), &["height"]);
    assert_setting_charged(&scaled, "sums", exact_data);
    let (sums, setting) = scaled;
    let (logdet, error) = setting.log_scales.unwrap();
    assert!(
        error > 0.0 && terms(&sums, &Setting { log_scales: Some((logdet, 1.0)), ..setting })["sums"] > 1.0
    );
}

/// With this many groups of sites, the two operators' differences are charged by their scatter and not by their sizes.
#[test]
fn a_fault_in_the_far_field_is_caught_or_bounded_where_its_witness_is_narrowed() {
    let (problem, request) = (problem(Case::Medium, 65_000), far_field(Case::Medium.model()));
    let (ended, visits) = (Ended::default(), Rc::new(Cell::new(0)));
    let with_fault = |spoilt: std::ops::Range<usize>, error: f64| {
        let count = visits.clone();
        let fault = move |place, entries: &mut [f64]| {
            if place == Place::Multiplied && spoilt.contains(&count.replace(count.get() + 1)) {
                entries.iter_mut().for_each(|entry| *entry *= 1.0 + error);
            }
        };
        visits.set(0);
        let attempt = multiscale(request.clone(), 3, 128);
        faults::with(fault, || Trial::on(1).run(&problem, attempt, ended.clone()).unwrap().0)
    };
    let Verdict::Answer(sound) = with_fault(0..0, 0.0) else { panic!("it fails with no fault") };
    let (sums, all) = (ended.0.take(), visits.get());
    let first = |name: &str, nth: usize| sums["far_field"][name][nth][0].as_f64().unwrap();
    assert!(first("net_witness", 0).abs() + 4.0 * first("witness", 1).sqrt() < first("witness", 0));
    let is_stopped = |(nth, error): (usize, f64)| {
        let first = all * nth / 7;
        let Verdict::Answer(answer) = with_fault(first..first + all / 500, error) else { return true };
        let moved = (answer.loglik / sound.loglik - 1.0).abs();
        assert!(moved <= answer.error_bound, "{error:e} moved it by {moved:e}: {answer:?}");
        false
    };
    let stopped = Vec::from_iter((3..).zip([1e-7, 1e-6, 1e-5, 1e-3]).map(is_stopped));
    assert!(stopped.contains(&true) && stopped.contains(&false), "{stopped:?}");
}

fn on_the_sphere(model: Model, sites: usize) -> Problem {
    let sample = Simulation { layout: Layout::Sphere, model, sites, seed: 1 }.draw().unwrap();
    Problem::new(Dataset::from_csv(&sample.to_csv()).unwrap())
}

/// With turns, this term was 0.043 tolerances. Without, it is 0.012.
#[test]
fn a_smooth_sphere_with_little_noise_is_not_charged_for_turns() {
    let model = Model::matern(1.0, 3_000.0, 1.5, 1e-5);
    let request = Request { method: Some(Method::Multiscale), ..far_field(model) };
    let (sums, setting) = measured(&on_the_sphere(model, 12_000), Attempt::first(request, 12_000));
    let tolerance = 2.0 * TOLERANCE * Checked::new(&from_value(sums.clone()).unwrap(), &setting).loglik.abs();
    let share = terms(&sums, &setting)["slack"] / tolerance;
    assert!(share < 0.025, "{share}");
}

/// Counts the passes that take turns.
#[derive(Clone, Default)]
struct Turns(Rc<Cell<usize>>);

impl Spy for Turns {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Tolerances(choices), _) = outcome {
            self.0.update(|count| count + usize::from(choices[2] > 0.0));
        }
    }
}

#[test]
fn turns_are_taken_with_noise_but_not_for_a_map_a_weak_gradient_or_a_retry() {
    let model = Model::matern(1.0, 1_200.0, 0.7, 0.1);
    let (problem, turns) = (on_the_sphere(model, 3_000), Turns::default());
    let run = |attempt| (Trial::on(2).run(&problem, attempt, turns.clone()).unwrap().0, turns.0.take());
    let with_gradient = |model| Request { gradient: vec![0, 1, 2, 3], ..far_field(model) };
    let requests = [
        far_field(model),
        with_gradient(model),
        with_gradient(model.with("variance", 1e-3)),
        far_field(model.with("nugget", 1e-3)),
        Request { places: Places::LeftOut, ..far_field(model) },
    ];
    assert_eq!(requests.map(|request| run(multiscale(request, 2, 32)).1), [1, 1, 0, 0, 0]);
    let miss = |doublings: i32| {
        let (verdict, passes) =
            run(multiscale(far_field(model), 2, 32).with_budget(1e-4 * 2_f64.powi(doublings)));
        assert_eq!(passes, 1, "only the first pass takes turns");
        if let Verdict::Again(retry) = verdict { Some(retry) } else { None }
    };
    let retry = (0..20).find_map(miss).expect("a wide budget should miss");
    assert_eq!((retry.method(), run(retry).1), (Method::Multiscale, 0));
}
