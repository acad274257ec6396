//! Searches over Vecchia's likelihood of a small dataset. They start cold, since a warm start would be at the peak.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use api::Information;
use api::Mean;
use covariance::Design;
use covariance::simulate::{Case, Simulation};
use geometry::Dataset;

use super::start::blocks::Blocks;
use super::start::vecchia::Vecchia;
use super::*;

const SITES: usize = 300;

struct Problem {
    dataset: Dataset,
    likelihood: Vecchia,
}

impl Problem {
    fn new(variance: f64) -> Self {
        Self::with_mean(Model::matern(variance, 0.1, 1.0, 0.1 * variance), None)
    }

    fn with_mean(model: Model, mean: Option<&Mean>) -> Self {
        let simulation = Simulation { layout: Case::Medium.layout(), model, sites: SITES, seed: 1 };
        let dataset = Dataset::from_csv(&simulation.draw().unwrap().to_csv()).unwrap();
        let (design, restricted) =
            (Design::new(&dataset, &Mean::model(mean)).unwrap(), mean.is_some_and(|it| it.reml));
        let marked = geometry::MarkedSites::at_times(dataset.sites().clone(), None);
        let blocks = Blocks::new(&marked, &Model::matern(1.0, 1.0, 1.0, 0.0), &design).unwrap();
        let likelihood = Vecchia::new(&blocks, 1000, restricted, vec![0, 1, 2, 3], &Default::default());
        Self { dataset, likelihood }
    }

    fn evaluate(&self, model: Model) -> Result<Value, Error> {
        model.validate().unwrap();
        self.likelihood.evaluate(model)
    }

    fn loglik(&self, model: Model) -> f64 {
        self.evaluate(model).unwrap().loglik
    }

    fn search(&self, options: &Optimize) -> Search {
        Search::new(&self.dataset, options).unwrap()
    }

    fn read(&self, search: &Search) -> Data {
        Search::with_data(&self.dataset, search.options()).unwrap().1
    }

    fn fit(&self, options: &Optimize) -> Estimate {
        run(self.search(options), |model| self.evaluate(model)).0.unwrap()
    }

    fn maximum(&self) -> Estimate {
        self.fit(&Optimize::default())
    }

    /// The maximum with one parameter fixed.
    fn profile(&self, name: &str, value: f64) -> f64 {
        self.fit(&Optimize { fixed: Parameters::from_iter([(name, value)]), ..Optimize::default() }).loglik
    }
}

/// The search's end, and every point that it asked for.
fn run(
    mut search: Search,
    objective: impl Fn(Model) -> Result<Value, Error>,
) -> (Result<Estimate, Error>, Vec<Model>) {
    let mut path = Vec::new();
    loop {
        let step = search.ask();
        assert_eq!(step, search.ask());
        match step {
            Step::Evaluate(points) => {
                let is_plain = search.derivatives().is_empty();
                let as_asked =
                    |value| if is_plain { Value { gradient: Default::default(), ..value } } else { value };
                points.iter().for_each(|&point| search.tell(objective(point).map(as_asked)));
                path.extend(points);
            }
            Step::Done(estimate) => return (Ok(*estimate), path),
            Step::Failed(error) => return (Err(error), path),
        }
    }
}

fn top(estimate: &Estimate) -> Model {
    estimate.parameters.model(estimate.covariance.as_deref(), None).unwrap()
}

#[test]
fn the_approximation_has_the_gradient_of_its_values_at_any_scale() {
    let model = Model::matern(1.3, 0.15, 0.8, 0.2);
    for reml in [false, true] {
        let mean = Some(Mean { covariates: vec!["x".into()], reml, ..Mean::default() });
        let data = Problem::with_mean(model, mean.as_ref());
        let scale = Scale::new(&Optimize { mean, ..Optimize::default() }, SITES);
        let value = scale.times(data.evaluate(model.scaled(0.2)).unwrap(), 5.0);
        assert!((value.loglik - data.loglik(model)).abs() < 1e-9);
        for ((name, at), derivative) in model.names().zip(model.values()).zip(value.gradient.of_loglik()) {
            let [down, up] = [-1e-5, 1e-5].map(|step| data.loglik(model.with(name, at + step)));
            assert!(((up - down) / 2e-5 - derivative).abs() < 1e-4, "by {name}");
        }
    }
}

/// The two come from different formulas. There are enough sites for neighbours to be chosen, and the last block is ragged.
#[test]
fn the_approximation_has_one_gradient_with_its_information_and_without() {
    let model = Model::matern(1.3, 0.15, 0.8, 0.2);
    let simulation = Simulation { layout: Case::Cities.layout(), model, sites: 1_003, seed: 2 };
    let dataset = Dataset::from_csv(&simulation.draw().unwrap().to_csv()).unwrap();
    let mean = Mean { covariates: vec!["x".into()], ..Mean::default() };
    let design = Design::new(&dataset, &Mean::model(Some(&mean))).unwrap();
    let blocks = Blocks::new(&dataset.marked(), &model, &design).unwrap();
    let likelihood = Vecchia::new(&blocks, 1000, true, vec![0, 1, 2, 3], &Default::default());
    let [with, without] = [likelihood.without_information(), likelihood.clone()]
        .map(|it| it.evaluate(model).unwrap().gradient.of_loglik());
    for (nth, (name, at)) in model.names().zip(model.values()).enumerate() {
        let [down, up] =
            [-1e-5, 1e-5].map(|step| likelihood.evaluate(model.with(name, at + step)).unwrap().loglik);
        assert!(((up - down) / 2e-5 - with[nth]).abs() < 1e-3, "by {name}");
        assert!((with[nth] - without[nth]).abs() < 1e-9, "by {name}");
    }
    let alike = [model, model.with("variance", 0.01), model.with("nugget", 1e-4), model.with("range", 0.1)];
    for (together, alone) in likelihood.by(Vec::new()).evaluate_all(&alike).into_iter().zip(alike) {
        assert!((together.unwrap().loglik / likelihood.evaluate(alone).unwrap().loglik - 1.0).abs() < 1e-10);
    }
}

#[test]
fn the_approximation_has_the_gradient_by_a_scale_beside_effects_and_known_noise() {
    let row = |nth: u32| {
        let [x, y, noise] = [0.618, 0.414, 0.27].map(|step| (step * f64::from(nth)).fract());
        format!("{x},{y},{},{noise},{}\n", (9.0 * x).sin() + (1.0 + y) * noise, nth % 3)
    };
    let csv = format!("x,y,value,noise,group\n{}", (0..1_003).map(row).collect::<String>());
    let (dataset, scale) = (Dataset::from_csv(csv.as_bytes()).unwrap(), vec!["x".into(), "y".into()]);
    let model = Model::matern(1.3, 0.15, 0.8, 0.2).with_effects().with_scale(&scale).unwrap();
    let model = model.with("effect_variance", 0.4).with("scale_x", -0.6).with("scale_y", 1.1);
    let [noise, effects] = ["noise", "group"].map(|name| Some(name.into()));
    let marks = geometry::Marks { noise, effects, scale, ..Default::default() };
    let marked = geometry::MarkedSites::read(&dataset, &marks, false).unwrap();
    let design = Design::new(&dataset, &Mean::model(Some(&Mean::default()))).unwrap();
    let blocks = Blocks::new(&marked, &model, &design).unwrap();
    let likelihood = Vecchia::new(&blocks, 1000, true, Vec::from_iter(0..7), &Default::default());
    let found = likelihood.evaluate(model).unwrap().gradient.of_loglik();
    for ((name, at), derivative) in model.names().zip(model.values()).zip(found) {
        let [down, up] =
            [-1e-5, 1e-5].map(|step| likelihood.evaluate(model.with(name, at + step)).unwrap().loglik);
        assert!(((up - down) / 2e-5 - derivative).abs() < 1e-3, "by {name}");
    }
}

#[test]
fn in_the_approximation_an_effect_for_each_row_is_a_nugget() {
    let plain = Model::matern(1.3, 0.15, 0.8, 0.5);
    let given = Parameters::from(&plain.with("nugget", 0.2));
    let model =
        Parameters::from_iter(given.iter().chain([("effect_variance", 0.3)])).model(None, None).unwrap();
    for reml in [false, true] {
        let mean = Some(Mean { covariates: vec!["x".into()], reml, ..Mean::default() });
        let data = Problem::with_mean(plain, mean.as_ref());
        let design = Design::new(&data.dataset, &Mean::model(mean.as_ref())).unwrap();
        let blocks = Blocks::new(&data.dataset.marked(), &model, &design).unwrap();
        let found =
            Vecchia::new(&blocks, 1000, reml, vec![0, 1, 2, 4], &Default::default()).evaluate(model).unwrap();
        let expected = data.evaluate(plain).unwrap();
        assert!((found.loglik - expected.loglik).abs() < 1e-8, "{} for {}", found.loglik, expected.loglik);
        for (found, expected) in found.gradient.of_loglik().into_iter().zip(expected.gradient.of_loglik()) {
            assert!((found - expected).abs() < 1e-7, "{found} for {expected}");
        }
    }
}

#[test]
fn the_estimate_is_a_peak() {
    let data = Problem::new(1.0);
    let estimate = data.maximum();
    let (top, Estimate { loglik, converged, warnings, .. }) = (top(&estimate), estimate);
    assert!(converged && warnings.is_empty(), "{warnings:?}");
    assert!((data.loglik(top) - loglik).abs() < 1e-10);
    for ((name, value), by) in itertools::iproduct!(top.names().zip(top.values()), [0.95, 1.05]) {
        assert!(data.loglik(top.with(name, value * by)) < loglik);
    }
}

/// Of each four errands it answers two at once, one late, and one never. All go through their wire format.
#[derive(Default)]
struct FickleCrew(Arc<AtomicUsize>);

impl Crew for FickleCrew {
    fn size(&self) -> usize {
        9
    }

    fn helper(&self) -> Option<Helper> {
        let nth = self.0.fetch_add(1, Ordering::Relaxed);
        let send = move |errand: Errand, receipt: Receipt| {
            let errand: Errand = postcard::from_bytes(&postcard::to_stdvec(&errand).unwrap()).unwrap();
            let helper = std::thread::spawn(move || {
                let answer = (nth % 4 != 3).then(|| errand.run(1, &Default::default()).unwrap());
                let answer =
                    postcard::from_bytes::<Option<Subtotals>>(&postcard::to_stdvec(&answer).unwrap());
                answer.unwrap().into_iter().for_each(|answer| receipt.deliver(answer));
            });
            (nth % 4 < 2).then(|| helper.join().unwrap());
        };
        (nth % 7 != 6).then(|| Box::new(send) as Helper)
    }
}

#[test]
fn a_crew_leaves_no_trace_in_the_approximation_whatever_it_loses() {
    let row = |nth: u32| {
        let [a, b] = [0.754_877_7, 0.569_840_3].map(|step| (f64::from(nth) * step).fract());
        format!("{},{},{},{},{},{}\n", 20.0 * a, 30.0 * b, nth % 5, nth % 2, 0.1 * b, (9.0 * a * b).sin() + a)
    };
    let rows = String::from_iter((0..1_700).map(row));
    let cases = [
        ("x,y,z,day,error,value", r#"{"mean": {"covariates": ["x"]}, "effects": "day"}"#),
        ("x,y,time,day,error,value", r#"{"covariance": "nested", "noise": "error", "replicate": "day"}"#),
        ("lon,lat,time,day,error,value", r#"{"covariance": "anisotropic,spacetime", "effects": "none"}"#),
    ];
    for (header, options) in cases {
        let dataset = Dataset::from_csv(format!("{header}\n{rows}").as_bytes()).unwrap();
        let (search, Data { marked, design, .. }) =
            Search::with_data(&dataset, &serde_json::from_str(options).unwrap()).unwrap();
        let (guess, crew) = (search.space().guess, FickleCrew::default());
        let (blocks, asked) = (Blocks::new(&marked, &guess, &design).unwrap(), crew.0.clone());
        let alone = Vecchia::new(&blocks, 1000, false, search.space().parameters(), &Default::default());
        // On one thread this chore runs out while errands are still to be sent.
        let sought = Arc::new(Blocks::new(&marked, &guess, &design).unwrap());
        let chore = sought.clone().seeking(1000);
        let helped = alone.clone().with(Arc::new(crew), chore.clone());
        let models = [1.0, 0.5, 0.2, 3.0].map(|times| guess.with("range", times * guess.range()));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        let [alone, helped] = [alone, helped].map(|it| pool.install(|| it.evaluate_all(&models)));
        assert!(alone.iter().all(Result::is_ok) && asked.load(Ordering::Relaxed) > 4, "{options}");
        assert_eq!(format!("{alone:?}"), format!("{helped:?}"), "{options}");
        let sites = |blocks: &Blocks| {
            Vec::from_iter(blocks.terms(1000, &Default::default()).into_iter().map(|it| it.sites))
        };
        assert!(!chore() && sites(&sought) == sites(&blocks), "{options}");
    }
}

#[test]
fn a_warm_start_saves_evaluations_and_does_not_depend_on_the_threads() {
    let data = Problem::new(1e6);
    let search = data.search(&Optimize::default());
    let [first, again] = [1, 3]
        .map(|threads| search.warm_start(data.read(&search), (threads, Arc::new(())), &Default::default()));
    let (estimate, path) = run(search.starting_at(first.clone()), |model| data.evaluate(model));
    assert!(first == again && path[0] == first.model && path.len() <= 2);
    assert!((estimate.unwrap().loglik - data.maximum().loglik).abs() < 0.01);
}

#[test]
fn a_misleading_start_costs_only_evaluations() {
    let data = Problem::new(1.0);
    for (range, smoothness, nugget) in
        [(0.01, 0.3, 1e-8), (2.0, 4.0, 1.0), (0.3, 2.5, 1e-3), (100.0, 0.1, 1e-3)]
    {
        let misled =
            data.search(&Optimize::default()).starting_at(Model::matern(1.0, range, smoothness, nugget));
        let estimate = run(misled, |point| data.evaluate(point)).0.unwrap();
        assert!(estimate.converged && (estimate.loglik - data.maximum().loglik).abs() < 0.01, "{estimate:?}");
    }
}

/// It has no slope in the search's coordinates, and there is no warm start to go round it.
#[test]
fn a_vanished_field_is_brought_back() {
    let data = Problem::new(1.0);
    let search = data.search(&Optimize::default()).starting_at(Model::matern(1e-12, 0.1, 1.0, 1.0));
    let estimate = run(search, |point| data.evaluate(point)).0.unwrap();
    assert!(estimate.converged && (estimate.loglik - data.maximum().loglik).abs() < 0.01, "{estimate:?}");
}

#[test]
fn a_fit_goes_on_from_a_hypothesis_that_beats_it() {
    let data = Problem::new(1.0);
    let options = Optimize { test: Parameters::from_iter([("range", 0.05)]), ..Optimize::default() };
    let search = data.search(&options).starting_at(Model::matern(1.0, 1e-9, 1.0, 1.0));
    let estimate = run(search, |point| data.evaluate(point)).0.unwrap();
    assert!(estimate.converged && (estimate.loglik - data.maximum().loglik).abs() < 0.01, "{estimate:?}");
    let statistic = 2.0 * (estimate.loglik - data.profile("range", 0.05));
    assert!((estimate.inference.test.unwrap().statistic - statistic).abs() < 0.02);
}

#[test]
fn the_threads_of_a_warm_start_are_stopped_by_its_watch() {
    use tile::watch;

    struct OnlyOn(std::thread::ThreadId);

    impl watch::Watch for OnlyOn {
        fn allows(&self, _: u64) -> bool {
            std::thread::current().id() == self.0
        }
    }
    let data = Problem::new(1.0);
    let search = data.search(&Optimize::default());
    let start = || search.warm_start(data.read(&search), (2, Arc::new(())), &Default::default());
    let here = Arc::new(OnlyOn(std::thread::current().id()));
    assert!(watch::unless_outgrown(|| watch::under(Some(here), start)).is_none());
}

#[test]
fn a_rival_that_is_higher_wins_unless_the_budget_ends_first() {
    let data = Problem::new(1.0);
    let leads = Some(Leads { rivals: vec![vec![1.0, 2.0, 0.3, 1.0]], ..Leads::default() });
    let start = Start { leads, ..Model::matern(1.0, 1e-9, 1.0, 1.0).into() };
    for (max_evaluations, converged) in [(None, true), (Some(2), false)] {
        let search = data.search(&Optimize { max_evaluations, ..Optimize::default() });
        let estimate = run(search.starting_at(start.clone()), |point| data.evaluate(point)).0.unwrap();
        let is_at_peak = estimate.loglik > data.maximum().loglik - 0.01;
        assert_eq!((estimate.converged, is_at_peak), (converged, converged));
    }
}

#[test]
fn a_climb_follows_refusals_of_a_small_nugget_as_a_bound() {
    const WALL: f64 = 1e-5;
    let data = Problem::with_mean(Model::matern(1.0, 0.3, 2.5, 1e-7), None);
    let objective = |point: Model| match point.nugget() < WALL * point.variance() {
        true => Err(Error::new(Code::Inaccurate, "too nearly singular")),
        false => data.evaluate(point),
    };
    let search = data.search(&Optimize::default()).starting_at(top(&data.maximum()));
    let estimate = run(search, objective).0.unwrap();
    let fixed = Parameters::from_iter([("variance", 1.0), ("nugget", 4.0 * WALL)]);
    assert!(estimate.loglik > data.fit(&Optimize { fixed, ..Optimize::default() }).loglik, "{estimate:?}");
    assert!(!estimate.converged && estimate.warnings.concat().contains("refused"), "{estimate:?}");
}

#[test]
fn fixing_any_parameters_at_their_estimates_finds_the_same_peak() {
    // In the second, the maximum is near zero.
    for data in [1.0, 0.15].map(Problem::new) {
        let Estimate { parameters: top, loglik, .. } = data.maximum();
        for subset in 1..16 {
            let held = top.iter().enumerate().filter(|(bit, _)| subset >> bit & 1 == 1);
            let fixed: Parameters = held.map(|(_, pair)| pair).collect();
            let estimate = data.fit(&Optimize { fixed: fixed.clone(), ..Optimize::default() });
            assert!(
                estimate.converged && (estimate.loglik - loglik).abs() < TOLERANCE,
                "{fixed:?}: {estimate:?}"
            );
            assert!(fixed.iter().all(|(name, value)| estimate.parameters.get(name) == Some(value)));
        }
    }
}

#[test]
fn a_nugget_of_zero_is_reached_and_has_no_standard_error() {
    let data = Problem::with_mean(Model::matern(1.0, 0.1, 1.0, 0.0), None);
    let fixed = Parameters::from_iter([("smoothness", 0.5)]);
    let estimate = data.fit(&Optimize { fixed, standard_errors: true, ..Optimize::default() });
    assert!(
        estimate.converged && estimate.warnings[0].contains("nugget is at its lower bound"),
        "{estimate:?}"
    );
    assert_eq!(estimate.inference.uncertainty.unwrap().names, ["variance", "range"]);
}

#[test]
fn refused_points_are_gone_round_even_at_the_start() {
    let data = Problem::new(1.0);
    let best = data.maximum();
    let objective = |point: Model| match point.shape()[0] > 1.3 * top(&best).shape()[0] {
        true => Err(Error::new(Code::NotPositiveDefinite, "refused")),
        false => data.evaluate(point),
    };
    let search = data.search(&Optimize::default()).starting_at(top(&best).with("smoothness", 5.0));
    let estimate = run(search, objective).0.unwrap();
    assert!(
        estimate.converged && (estimate.loglik - best.loglik).abs() < 0.01,
        "{estimate:?} against {best:?}"
    );
}

#[test]
fn a_search_stopped_by_refusals_has_not_converged() {
    let data = Problem::new(1.0);
    let wall = 0.8 * top(&data.maximum()).shape()[0];
    let objective = |point: Model| match point.shape()[0] > wall {
        true => Err(Error::new(Code::NotPositiveDefinite, "a pivot failed")),
        false => data.evaluate(point),
    };
    let start = Parameters::from_iter([("smoothness", wall / 2.0)]);
    let estimate = run(data.search(&Optimize { start, ..Optimize::default() }), objective).0.unwrap();
    assert!(!estimate.converged && estimate.warnings.concat().contains("refused"), "{estimate:?}");
}

#[test]
fn a_maximum_of_zero_is_found_without_an_evaluation_near_zero() {
    let data = Problem::new((2.0 * Problem::new(1.0).maximum().loglik / SITES as f64).exp());
    let search = data.search(&Optimize::default());
    let first = search.warm_start(data.read(&search), (1, Arc::new(())), &Default::default());
    let objective =
        |point| data.evaluate(point).map(|value| Value { error: 1e-9 * value.loglik.abs(), ..value });
    let (estimate, path) = run(search.starting_at(first), objective);
    let estimate = estimate.unwrap();
    assert!(estimate.converged && estimate.loglik.abs() < 0.01, "{estimate:?}");
    assert!(path.iter().all(|&point| data.loglik(point) < -0.5 * SITES as f64));
    assert!((data.loglik(top(&estimate)) - estimate.loglik).abs() < 1e-8);
    assert!(estimate.withholds_loglik, "until the estimate itself is evaluated");
}

#[test]
fn a_start_at_quite_another_scale_is_evaluated_again_at_the_best() {
    let data = Problem::new(1e60);
    let objective =
        |point| data.evaluate(point).map(|value| Value { error: 1e-9 * value.loglik.abs(), ..value });
    let search = data.search(&Optimize::default()).starting_at(Model::matern(1.0, 0.02, 0.5, 0.5));
    let estimate = run(search, objective).0.unwrap();
    assert!(estimate.converged && (estimate.loglik - data.maximum().loglik).abs() < 0.01, "{estimate:?}");
}

#[test]
fn a_survey_is_not_misled_by_a_start_at_quite_another_scale() {
    let data = Problem::new(1e60);
    let start = Parameters::from_iter([("variance", 1.0), ("range", 0.02), ("nugget", 0.5)]);
    let search = data.search(&Optimize { start, ..Optimize::default() });
    let first = search.warm_start(data.read(&search), (1, Arc::new(())), &Default::default());
    assert!((data.loglik(first.model) - data.maximum().loglik).abs() < 0.01, "{first:?}");
}

#[test]
fn one_point_that_is_too_large_or_inaccurate_does_not_end_the_search() {
    let data = Problem::new(1.0);
    for (code, nth) in itertools::iproduct!([Code::TooLarge, Code::Inaccurate], 0..3) {
        let asked = Cell::new(0);
        let objective = |point| match asked.replace(asked.get() + 1) == nth {
            true => Err(Error::new(code, "not this one")),
            false => data.evaluate(point),
        };
        let estimate = run(data.search(&Optimize::default()), objective).0.unwrap();
        assert!(estimate.converged && (estimate.loglik - data.maximum().loglik).abs() < 0.01, "{estimate:?}");
    }
}

#[test]
fn the_budget_is_kept() {
    let data = Problem::new(1.0);
    for budget in [2, 3] {
        let search = data.search(&Optimize { max_evaluations: Some(budget), ..Optimize::default() });
        let (estimate, path) =
            run(search.starting_at(Model::matern(1.0, 9.0, 4.0, 9.0)), |point| data.evaluate(point));
        assert_eq!((estimate.unwrap().converged, path.len()), (false, budget as usize));
    }
}

#[test]
fn a_fit_that_is_too_large_is_advised_about_the_terms_that_it_has() {
    let plain = Model::matern(1.0, 0.1, 0.5, 0.3);
    let [knots, both] = [plain, plain.with_effects()].map(|model| model.with_slopes(1).unwrap());
    let names = [plain, plain.with_effects(), knots, both].map(|model| {
        let message = components::effects::advised(Error::new(Code::TooLarge, "no"), &model).message;
        ["`effects`", "`knots`"].map(|option| message.contains(option))
    });
    assert_eq!(names, [[false, false], [true, false], [false, true], [true, true]]);
}

#[test]
fn a_hopeless_search_ends_with_the_reason() {
    for code in [Code::TooLarge, Code::NotPositiveDefinite, Code::Inaccurate, Code::Cancelled] {
        let (end, path) =
            run(Problem::new(1.0).search(&Optimize::default()), |_| Err(Error::new(code, "no")));
        assert_eq!(end.unwrap_err().code, code);
        assert!(path.len() <= 8);
    }
}

#[test]
fn a_floor_that_the_data_tell_from_zero_is_not_called_no_measurement_error() {
    let data = Problem::new(1.0);
    let (peak, mut space) = (top(&data.maximum()), data.search(&Optimize::default()).space().clone());
    space.floor = peak.nugget() / peak.sill();
    let warnings = space.bounds_met(&space.coordinates(&peak), &data.evaluate(peak).unwrap());
    assert!(warnings[0].contains("could try no smaller one"), "{warnings:?}");
}

#[test]
fn an_information_that_scatters_is_estimated_again() {
    let data = Problem::new(1.0);
    let options = Optimize { standard_errors: true, ..Optimize::default() };
    let errors = |swing: f64| {
        let told = Cell::new(0);
        let evaluate = |model| {
            let mut value = data.evaluate(model)?;
            let factor = 1.0 + if told.replace(told.get() + 1) % 2 == 0 { swing } else { -swing };
            value.gradient.information.iter_mut().flatten().for_each(|entry| *entry *= factor);
            value.gradient.scatter = swing / 2.0;
            Ok(value)
        };
        run(data.search(&options), evaluate).0.unwrap().inference.uncertainty.unwrap().standard_errors
    };
    for (exact, found) in errors(0.0).iter().zip(errors(0.35)) {
        assert!((found / exact - 1.0).abs() < 0.05, "{found} for {exact}");
    }
}

#[test]
fn the_observed_information_is_the_curvature_of_the_profile() {
    let data = Problem::new(1.0);
    let options =
        Optimize { standard_errors: true, information: Some(Information::Observed), ..Optimize::default() };
    let Estimate { inference, loglik, .. } = data.fit(&options);
    let found = inference.uncertainty.unwrap();
    for ((name, at), error) in found.names.iter().zip(found.estimates).zip(found.standard_errors) {
        let step = 0.5 * error / at;
        let drop: f64 = [-step, step].map(|step| loglik - data.profile(name, at * step.exp())).iter().sum();
        assert!((drop / 0.25 - 1.0).abs() < 0.2, "{name}: {drop}");
    }
}

#[test]
fn the_profile_has_fallen_to_the_floor_at_each_end_of_an_interval() {
    let data = Problem::new(1.0);
    let intervals = Model::matern(1.0, 1.0, 1.0, 1.0).names().map(Into::into).collect();
    let Estimate { inference, loglik, warnings, .. } =
        data.fit(&Optimize { intervals, level: Some(0.8), ..Optimize::default() });
    assert_eq!((inference.intervals.len(), warnings), (4, Vec::new()));
    for interval in inference.intervals {
        assert!(interval.lower < interval.upper);
        for end in [interval.lower, interval.upper] {
            let statistic = 2.0 * (loglik - data.profile(&interval.name, end.unwrap()));
            assert!((statistic - 1.642).abs() < 0.03, "{interval:?}: {statistic}");
        }
    }
}

#[test]
fn a_test_compares_two_maxima_and_halves_the_tail_on_an_edge() {
    let data = Problem::new(1.0);
    for (name, value, share) in [("smoothness", 0.5, 1.0), ("nugget", 0.0, 0.5)] {
        let Estimate { inference, loglik, .. } =
            data.fit(&Optimize { test: Parameters::from_iter([(name, value)]), ..Optimize::default() });
        let test = inference.test.unwrap();
        assert!((test.statistic - 2.0 * (loglik - data.profile(name, value))).abs() < 0.02);
        assert_eq!(test.p_value, share * chi_squared::tail(test.statistic, 1));
    }
}

/// A node that takes over a fit tells a fresh search the saved outcomes, and must be asked for the same models. So this
/// test runs itself again, with other kernels and with the C library's functions for an older CPU, to replay its record.
#[test]
fn a_search_takes_the_same_path_on_any_cpu() {
    const RECORD: &str = "CHOLLA_TEST_RECORD";
    let data = Problem::new(1.0);
    let options = Optimize {
        standard_errors: true,
        information: Some(Information::Observed),
        intervals: vec!["range".into(), "nugget".into()],
        test: Parameters::from_iter([("smoothness", 0.5)]),
        ..Optimize::default()
    };
    if let Ok(path) = std::env::var(RECORD) {
        let (record, estimate): (Vec<(Model, f64, f64, likelihood::Gradient)>, Estimate) =
            serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        let (search, told) = (data.search(&options).starting_at(record[0].0), Cell::new(0));
        let replay = |asked| {
            let (model, loglik, quadratic, gradient) = record[told.replace(told.get() + 1)].clone();
            assert_eq!(asked, model);
            Ok(Value { model, loglik, quadratic, error: 0.0, gradient, coefficients: None })
        };
        assert_eq!(run(search, replay).0.unwrap(), estimate);
        return std::fs::write(path, "replayed").unwrap();
    }
    let evaluate =
        |model| data.evaluate(model).map(|value| Value { error: 0.0, coefficients: None, ..value });
    let (estimate, path) =
        run(data.search(&options).starting_at(Model::matern(1.0, 2.0, 4.0, 1.0)), evaluate);
    let values = path.into_iter().map(|model| evaluate(model).unwrap());
    let record = Vec::from_iter(values.map(|it| (it.model, it.loglik, it.quadratic, it.gradient)));
    let file = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, &(record, estimate.unwrap())).unwrap();
    let replay = std::process::Command::new(std::env::current_exe().unwrap())
        .arg("a_search_takes_the_same_path_on_any_cpu")
        .env(RECORD, file.path())
        .envs([("CHOLLA_KERNELS", "portable"), ("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX2,-FMA,-AVX512F")])
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&replay.stdout);
    assert!(std::fs::read(file.path()).unwrap() == b"replayed", "{said}");
}

/// A search from just beside the peak, on a likelihood whose information is reported as this multiple of the true one.
/// Returns its estimate, the number of its evaluations, and how many of those had no gradient.
fn misinformed(data: &Problem, multiple: f64, is_corrected: bool) -> (Estimate, usize, usize) {
    let objective = |model| {
        let mut value = data.evaluate(model)?;
        value.gradient.information.iter_mut().flatten().for_each(|entry| *entry *= multiple);
        Ok::<_, Error>(value)
    };
    let (peak, mut search) = (top(&data.maximum()), data.search(&Optimize::default()));
    let model = peak.with("smoothness", 1.01 * peak.shape()[0]);
    let mut space = search.space().clone();
    space.centre_on(&objective(model).unwrap());
    let correction = Correction::measure(&space, objective(model).unwrap(), |all| {
        all.iter().map(|&it| objective(it)).collect()
    })
    .filter(|_| is_corrected);
    search = search.starting_at(Start { model, correction, leads: None });
    let (mut all, mut plain) = (0, 0);
    loop {
        let is_plain = match search.ask() {
            Step::Done(estimate) => return (*estimate, all, plain),
            _ => search.derivatives().is_empty(),
        };
        let Step::Evaluate(points) = search.ask() else { panic!("the search failed") };
        let value = objective(points[0]).unwrap();
        search.tell(Ok(if is_plain { Value { gradient: Default::default(), ..value } } else { value }));
        (all, plain) = (all + 1, plain + usize::from(is_plain));
    }
}

#[test]
fn a_corrected_step_ends_at_the_peak_without_a_gradient() {
    let data = Problem::new(1.0);
    let (estimate, all, plain) = misinformed(&data, 0.4, true);
    assert_eq!((estimate.converged, all, plain), (true, 2, 1));
    assert!(estimate.loglik > data.maximum().loglik - TOLERANCE);
}

#[test]
fn a_last_step_that_gains_otherwise_than_predicted_is_not_the_peak() {
    let data = Problem::new(1.0);
    let (estimate, all, plain) = misinformed(&data, 0.6, false);
    assert!(estimate.converged && plain == 1 && all > 2, "{all} {plain}");
    assert!(estimate.loglik > data.maximum().loglik - TOLERANCE);
}

#[test]
fn a_climb_that_still_expects_a_gain_has_not_converged() {
    let data = Problem::new(1.0);
    let (peak, options) = (top(&data.maximum()), Optimize::default());
    let at_peak = data.evaluate(peak).unwrap();
    // A slope that is worth 0.01 to the quadratic model, on a likelihood that falls every way.
    let slope = (0.02 / at_peak.gradient.information[3][3]).sqrt() * at_peak.gradient.information[3][3];
    let objective = |point: Model| {
        let mut value = Value { model: point, ..at_peak.clone() };
        value.loglik -= (point.nugget() / point.variance() - peak.nugget() / peak.variance()).abs();
        value.gradient.of_logdet[3] -= slope;
        Ok(value)
    };
    let estimate = run(data.search(&options).starting_at(peak), objective).0.unwrap();
    assert!(!estimate.converged && (estimate.loglik - at_peak.loglik).abs() < TOLERANCE, "{estimate:?}");
}

#[test]
fn a_climb_that_fishers_information_misleads_measures_the_curvature() {
    let data = Problem::new(1.0);
    for multiple in [1e-2, 1e-3, 1e-4] {
        let (estimate, all, _) = misinformed(&data, multiple, false);
        assert!(estimate.converged && all < 40, "{multiple}: {all} evaluations, {estimate:?}");
        assert!(estimate.loglik > data.maximum().loglik - TOLERANCE);
    }
}

/// One refusal far from the peak says nothing of the nuggets there.
#[test]
fn a_floor_that_was_raised_elsewhere_does_not_keep_a_climb_from_its_peak() {
    let data = Problem::with_mean(Model::matern(1.0, 0.3, 2.5, 1e-7), None);
    let peak = data.maximum();
    let start = top(&peak).with("smoothness", 5.0).with("nugget", 1e-4 * top(&peak).variance());
    let objective = |point: Model| match point.shape()[0] > 4.9 && point.nugget() < 2e-4 * point.variance() {
        true => Err(Error::new(Code::NotPositiveDefinite, "too nearly singular")),
        false => data.evaluate(point),
    };
    let estimate = run(data.search(&Optimize::default()).starting_at(start), objective).0.unwrap();
    assert!(estimate.converged && estimate.loglik > peak.loglik - 0.01, "{estimate:?}");
}
