//! Searches over the real likelihood of a dataset that fits one tile.

use covariance::Covariance;
use covariance::simulate::{Case, Simulation};
use geometry::Dataset;
use tile::{Dense, Original, Precision};

use super::*;

const SITES: usize = 300;

fn dataset(variance: f64) -> Dataset {
    let model = Model::matern(variance, 0.1, 1.0, 0.1 * variance);
    let simulation = Simulation { layout: Case::Medium.layout(), model, sites: SITES, seed: 1 };
    Dataset::from_csv(&simulation.draw().unwrap().to_csv()).unwrap()
}

fn evaluate(dataset: &Dataset, parameters: Model) -> Result<Value, Error> {
    parameters.validate().unwrap();
    let mut factor = Covariance::new(&parameters).tile(dataset.sites(), 0..SITES, 0..SITES);
    factor.cholesky().map_err(|_| Error::new(Code::NotPositiveDefinite, "a pivot failed"))?;
    let logdet: f64 = (0..SITES).map(|i| 2.0 * factor.get(i, i).ln()).sum();
    let mut solved = Dense::from_fn(1, SITES, |_, i| dataset.values()[i]);
    solved.solve_transposed(Original::new(factor, Precision::F64).whole());
    let quadratic: f64 = (0..SITES).map(|i| solved.get(0, i).powi(2)).sum();
    let loglik = -0.5 * (SITES as f64 * std::f64::consts::TAU.ln() + logdet + quadratic);
    Ok(Value { loglik, logdet, quadratic, coefficients: None })
}

/// The search's end, and every point that it asked for.
fn search(
    dataset: &Dataset,
    options: &Optimize,
    objective: impl Fn(Model) -> Result<Value, Error>,
) -> (Result<Estimate, Error>, Vec<Model>) {
    run(Search::new(dataset, options).unwrap().rehearse(dataset, 1, &Default::default()), objective)
}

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
                points.iter().for_each(|&point| search.tell(objective(point)));
                path.extend(points);
            }
            Step::Done(estimate) => return (Ok(*estimate), path),
            Step::Failed(error) => return (Err(error), path),
        }
    }
}

fn top(estimate: &Estimate) -> Model {
    estimate.parameters.model(estimate.covariance.as_deref()).unwrap()
}

fn maximum(dataset: &Dataset) -> Estimate {
    search(dataset, &Optimize::default(), |point| evaluate(dataset, point)).0.unwrap()
}

#[test]
fn the_estimate_is_a_peak_and_was_itself_evaluated() {
    let data = dataset(1.0);
    let (estimate, path) = search(&data, &Optimize::default(), |point| evaluate(&data, point));
    let estimate = estimate.unwrap();
    let (top, Estimate { loglik, converged, warnings, .. }) = (top(&estimate), estimate);
    assert!(converged && warnings.is_empty(), "{warnings:?}");
    assert_eq!(path.last(), Some(&top));
    assert_eq!(evaluate(&data, top).unwrap().loglik, loglik);
    for by in [0.98, 1.02] {
        for (name, value) in top.names().zip(top.values()) {
            let neighbour = top.with(name, value * by);
            assert!(evaluate(&data, neighbour).unwrap().loglik < loglik);
        }
    }
}

#[test]
fn a_rehearsal_saves_evaluations_and_ends_on_the_same_peak() {
    let data = dataset(1e6);
    let objective = |point| evaluate(&data, point);
    let (cold, long) = run(Search::new(&data, &Optimize::default()).unwrap(), objective);
    let (warm, short) = search(&data, &Optimize::default(), objective);
    assert!((cold.unwrap().loglik - warm.unwrap().loglik).abs() < 2e-3);
    assert!(3 * short.len() < 2 * long.len(), "{} against {}", short.len(), long.len());
}

#[test]
fn a_rehearsal_does_not_depend_on_the_threads() {
    let data = dataset(1.0);
    let opening = |threads| {
        Search::new(&data, &Optimize::default()).unwrap().rehearse(&data, threads, &Default::default()).ask()
    };
    assert_eq!(opening(1), opening(3));
}

#[test]
fn a_misleading_rehearsal_costs_only_evaluations() {
    let data = dataset(1.0);
    for (range, smoothness, nugget) in [(0.01, 0.3, 0.0), (2.0, 4.0, 1.0), (0.3, 2.5, 1e-3)] {
        let model = Model::matern(1.0, range, smoothness, nugget);
        let other = Simulation { layout: Case::Medium.layout(), model, sites: SITES, seed: 2 };
        let other = Dataset::from_csv(&other.draw().unwrap().to_csv()).unwrap();
        let misled =
            Search::new(&data, &Optimize::default()).unwrap().rehearse(&other, 1, &Default::default());
        let estimate = run(misled, |point| evaluate(&data, point)).0.unwrap();
        assert!(estimate.converged && (estimate.loglik - maximum(&data).loglik).abs() < 0.01, "{estimate:?}");
    }
}

#[test]
fn fixing_any_parameters_at_their_estimates_finds_the_same_peak() {
    let data = dataset(1.0);
    let Estimate { parameters: top, loglik, .. } = maximum(&data);
    for subset in 1..16 {
        let held = top.iter().enumerate().filter(|(bit, _)| subset >> bit & 1 == 1);
        let fixed: Parameters = held.map(|(_, pair)| pair).collect();
        let (estimate, path) =
            search(&data, &Optimize { fixed: fixed.clone(), ..Optimize::default() }, |p| evaluate(&data, p));
        let estimate = estimate.unwrap();
        assert!(estimate.converged && (estimate.loglik - loglik).abs() < 1e-3, "{fixed:?}: {estimate:?}");
        for point in path {
            assert_eq!(point.with_some(fixed.iter()), Ok(point));
        }
    }
}

#[test]
fn refused_points_are_gone_round_even_at_the_start() {
    let data = dataset(1.0);
    let best = maximum(&data);
    let objective = |point: Model| match point.shape()[0] < 0.8 * top(&best).shape()[0] {
        true => Err(Error::new(Code::NotPositiveDefinite, "refused")),
        false => evaluate(&data, point),
    };
    let start = Parameters::from_iter([("smoothness", 0.75 * top(&best).shape()[0])]);
    let estimate = search(&data, &Optimize { start, ..Optimize::default() }, objective).0.unwrap();
    assert!((estimate.loglik - best.loglik).abs() < 0.01, "{estimate:?} against {best:?}");
    assert!(estimate.converged);
}

#[test]
fn a_search_stopped_by_refusals_has_not_converged() {
    let data = dataset(1.0);
    let wall = 0.8 * top(&maximum(&data)).shape()[0];
    let objective = |point: Model| match point.shape()[0] > wall {
        true => Err(Error::new(Code::NotPositiveDefinite, "a pivot failed")),
        false => evaluate(&data, point),
    };
    let estimate = search(&data, &Optimize::default(), objective).0.unwrap();
    assert!(!estimate.converged && estimate.warnings.concat().contains("refused"), "{estimate:?}");
}

#[test]
fn a_maximum_of_zero_is_found_though_nothing_near_zero_is_answered() {
    let data = dataset((2.0 * maximum(&dataset(1.0)).loglik / SITES as f64).exp());
    let objective = |point| match evaluate(&data, point)? {
        value if value.loglik.abs() < 30.0 => Err(Error::new(Code::Inaccurate, "too near zero")),
        value => Ok(value),
    };
    let estimate = search(&data, &Optimize::default(), objective).0.unwrap();
    assert!(estimate.converged && estimate.loglik.abs() < 0.01, "{estimate:?}");
    assert!((evaluate(&data, top(&estimate)).unwrap().loglik - estimate.loglik).abs() < 1e-8);
    assert!(estimate.warnings[0].contains("rescaled"));
}

#[test]
fn one_point_that_is_too_large_does_not_end_the_search() {
    let (data, asked) = (dataset(1.0), std::cell::Cell::new(0));
    let objective = |point| match asked.replace(asked.get() + 1) {
        2 => Err(Error::new(Code::TooLarge, "the whole factor does not fit")),
        _ => evaluate(&data, point),
    };
    let estimate = search(&data, &Optimize::default(), objective).0.unwrap();
    assert!((estimate.loglik - maximum(&data).loglik).abs() < 0.05, "{estimate:?}");
}

#[test]
fn the_budget_is_kept() {
    let data = dataset(1.0);
    for budget in [2, 5, 9] {
        let options = Optimize { max_evaluations: Some(budget), ..Optimize::default() };
        let (estimate, path) = search(&data, &options, |point| evaluate(&data, point));
        assert_eq!((estimate.unwrap().converged, path.len()), (false, budget as usize));
    }
}

#[test]
fn a_hopeless_search_ends_with_the_reason() {
    for code in [Code::TooLarge, Code::NotPositiveDefinite, Code::Inaccurate] {
        let (end, path) = search(&dataset(1.0), &Optimize::default(), |_| Err(Error::new(code, "no")));
        assert_eq!(end.unwrap_err().code, code);
        assert!(path.len() <= 28);
    }
}
