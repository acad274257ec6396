//! Maps from kept variances, with faults planted in their products.

mod common;

use std::sync::Arc;

use common::Trial;
use covariance::{Mean, Model};
use geometry::{Columns, Dataset};
use likelihood::faults::{self, Place};
use likelihood::{Attempt, Prediction, Problem, Request, Reuse, Tally, Variances, Verdict};

const SITES: usize = 20_000;
const TARGETS: usize = 40;

fn hour(nth: usize) -> Problem {
    let row = |site: usize| {
        let [x, y] = [0.754_877_666, 0.569_840_291].map(|step| (site as f64 * step).fract());
        format!("{x},{y},{}\n", (9.0 * x + nth as f64).sin() * y + ((site * site + nth) as f64).sin())
    };
    let csv = String::from("x,y,value\n") + &String::from_iter((0..SITES).map(row));
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

fn verdict(problem: &Problem, kept: Option<&Variances>) -> Verdict {
    let column = |step: f64| (0..TARGETS).map(|site| (site as f64 * step).fract()).collect();
    let predict = Some(Arc::new(Columns([("x".into(), column(0.618)), ("y".into(), column(0.024))].into())));
    let mean = Mean { intercept: true, covariates: Vec::new() };
    let request = Request { predict, mean, ..Request::at(Model::matern(1.0, 0.1, 1.0, 0.5)) };
    let attempt = Attempt::first(request, SITES).seeking_variances(SITES).unwrap();
    Reuse::new(problem, attempt, &[]).unwrap().verdict(kept.cloned(), Tally::default)
}

fn map_of(verdict: Verdict) -> Option<Prediction> {
    match verdict {
        Verdict::Answer(answer) => answer.prediction,
        Verdict::Again(_) => None,
        other => panic!("{other:?}"),
    }
}

#[test]
fn threads_change_no_bit_and_no_fault_takes_a_mean_beyond_its_bound() {
    let (first, second) = (hour(0), hour(1));
    let Verdict::Again(usual) = verdict(&first, None) else { panic!("nothing was kept") };
    let kept = Trial::on(1).answer(&first, usual).variances;
    let sound = map_of(verdict(&second, kept.as_ref())).unwrap();
    assert_eq!(
        sound.mean,
        map_of(geometry::with_threads(3, || verdict(&second, kept.as_ref()))).unwrap().mean
    );

    // In one product after another, at a site and at a target.
    for (product, entry) in (0..).flat_map(|product| [7, SITES + 7].map(|entry| (product, entry))) {
        let (mut products, (tell, told)) = (0.., std::sync::mpsc::channel());
        let fault = move |place, numbers: &mut [f64]| {
            if place == Place::Values && products.next() == Some(product) {
                numbers[entry] += if entry < SITES { 1.0 } else { 1e-3 };
                tell.send(()).unwrap();
            }
        };
        if let Some(found) = map_of(faults::with(fault, || verdict(&second, kept.as_ref()))) {
            let bound = sound.mean_error_bound + found.mean_error_bound;
            assert!(bound < 1e-3 && sound.mean.iter().zip(&found.mean).all(|(a, b)| (a - b).abs() <= bound));
        }
        if told.try_recv().is_err() {
            return assert!(product > 2);
        }
    }
}
