//! A problem that is loaded from its stored form gives the same bits, and fetches only what a node reads.

mod collections;
#[path = "../common/mod.rs"]
mod common;
mod members;
mod models;
mod order;
mod pilot;

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use common::{Spy, Trial, assert_well_formed, far_field, multiscale, reshaped_csv};
use covariance::simulate::{Case, Simulation as Draw};
use covariance::{Mean, Model, Transformation};
use geometry::{Columns, Dataset};
use itertools::izip;
use likelihood::graph::{Class, Tile};
use likelihood::{Attempt, Evaluation, Gang, Kernels, Places, Prediction, Problem, Reason, Request, Verdict};
use members::Members;
use ptg::sim::Faults;
use ptg::{Node, Outcome};

fn stored(csv: &str, attempt: &Attempt) -> Problem {
    Members::new(csv, attempt, [3, 2]).open(attempt).unwrap()
}

fn whole(csv: &str) -> Problem {
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

/// The same, whose samples follow its hierarchy, as those of a large one do.
fn as_if_large(csv: &str, levels: usize) -> Problem {
    let problem = whole(csv);
    problem
        .cached(|_| false, || problem::Curve(geometry::Hierarchy::order(problem.dataset().sites(), levels)));
    problem
}

fn drawn(case: Case, sites: usize) -> String {
    let sample = Draw { layout: case.layout(), model: case.model(), sites, seed: 1 }.draw().unwrap();
    String::from_utf8(sample.to_csv()).unwrap()
}

/// `a` has no warnings, and is as near to `c` as their bounds say.
fn assert_agree(a: &Prediction, c: &Prediction) {
    assert!(a.warnings.is_empty() && a.mean.len() == c.mean.len(), "{:?}", a.warnings);
    assert!(izip!(&a.mean, &c.mean).all(|(x, y)| (x - y).abs() <= a.mean_error_bound + c.mean_error_bound));
    let allowed = a.variance_error_bound.max(c.variance_error_bound);
    assert!(izip!(&a.variance, &c.variance).all(|(x, y)| (x - y).abs() <= allowed.min(0.01 * y)));
}

#[test]
fn the_answer_has_the_same_bits_in_the_plane_and_on_the_sphere() {
    let model = Case::Medium.model();
    let globe = reshaped_csv(model, 9_000, |[x, y]| format!("{},{}", 170.0 + 20.0 * x, 20.0 * y), "lon,lat");
    for (csv, model) in [(drawn(Case::Cities, 9_001), model), (globe, Model::matern(1.0, 200.0, 0.5, 0.05))] {
        let whole = as_if_large(&csv, 4);
        let mean = Mean { intercept: true, covariates: whole.dataset().axes()[1..].to_vec() };
        let attempt = multiscale(Request { gradient: vec![0, 1, 3], mean, ..far_field(model) }, 4, 64);
        let loaded = stored(&csv, &attempt);
        let [a, b] = [&whole, &loaded].map(|problem| Trial::on(2).answer(problem, attempt.clone()));
        assert_eq!((a.loglik, a.error_bound, a.checksum), (b.loglik, b.error_bound, b.checksum));
        assert_eq!(
            format!("{:?}", (a.gradient, a.coefficients)),
            format!("{:?}", (b.gradient, b.coefficients))
        );
    }
}

#[test]
fn a_damaged_chunk_ends_the_attempt_as_damaged() {
    let attempt = multiscale(far_field(Case::Medium.model()), 4, 64);
    let members = Members::new(&drawn(Case::Medium, 5_000), &attempt, [2, 1]);
    let loaded = members.open(&attempt).unwrap();
    common::evaluation(&loaded, &attempt, 2);
    members.flips.store(true, Relaxed);
    let Verdict::Again(next) = Trial::on(2).run(&loaded, attempt, ()).unwrap().0 else {
        panic!("it was not retried")
    };
    assert_eq!(next.retries()[0].reason, Reason::Damaged);
}

/// Each is within its own bounds of the exact prediction. The strip on the sphere crosses the date line, and some new sites lie beyond its end.
#[test]
fn maps_by_parcels_agree_with_those_on_all_sites_and_have_the_same_bits_whatever_the_gang_and_its_faults() {
    let place = |[x, y]: [f64; 2]| [160.0 + 60.0 * x, 10.0 * y];
    let as_text = |site| place(site).map(|it| it.to_string()).join(",");
    let csv = reshaped_csv(Case::Medium.model(), 6_700, as_text, "lon,lat");
    let whole = whole(&csv);
    let new_sites = (0..3_000).map(|nth| place([f64::from(nth) / 2_800.0, (f64::from(nth) * 0.618).fract()]));
    let (lon, lat) = new_sites.map(<(f64, f64)>::from).unzip();
    let predict = Some(Arc::new(Columns([("lon".into(), lon), ("lat".into(), lat)].into())));
    let mean = Mean { intercept: true, covariates: vec!["lat".into()] };
    let request = Request { mean, ..far_field(Model::matern(1.0, 300.0, 0.5, 0.05)) };
    let map = Request { places: Places::Stored { dataset: 0, rows: 3_000 }, predict, ..request.clone() };
    for request in [map, Request { places: Places::LeftOut, ..request }] {
        let attempt = multiscale(request, 2, 64);
        let loaded = stored(&csv, &attempt);
        assert_well_formed(&loaded, &attempt, 5);
        let (Verdict::Answer(calm), measures) = Trial::on(3).run(&loaded, attempt.clone(), ()).unwrap()
        else {
            panic!("no answer")
        };
        let faulty = Trial { faults: Faults::draw(1, 5, measures.elapsed), ..Trial::on(5) };
        let [a, b, c] = [calm, faulty.answer(&loaded, attempt.clone()), Trial::on(1).answer(&whole, attempt)]
            .map(|answer| answer.prediction.unwrap());
        assert!(a.mean == b.mean && a.variance == b.variance);
        assert_agree(&a, &c);
    }
}

/// A strip of 23 parcels, in two tiers of groups. On the sphere it crosses the date line.
#[test]
fn a_map_that_takes_distant_parcels_in_groups_agrees_and_is_sent_fewer_digests() {
    for (axes, range) in [(["x", "y"], 3.0), (["lon", "lat"], 300.0)] {
        let place = |[x, y]: [f64; 2]| [130.0 + 150.0 * x, 3.0 * y];
        let as_text = |site| place(site).map(|it| it.to_string()).join(",");
        let csv = reshaped_csv(Case::Medium.model(), 11_700, as_text, &axes.join(","));
        let new_sites = (0..600).map(|nth| place([f64::from(nth) / 600.0, (f64::from(nth) * 0.618).fract()]));
        let (x, y) = new_sites.map(<(f64, f64)>::from).unzip();
        let predict = Some(Arc::new(Columns([(axes[0].into(), x), (axes[1].into(), y)].into())));
        let (places, model) =
            (Places::Stored { dataset: 0, rows: 600 }, Model::matern(1.0, range, 0.5, 0.05));
        let attempt = multiscale(Request { places, predict, ..far_field(model) }, 2, 64);
        let (loaded, grouped) = (stored(&csv, &attempt), attempt.clone().with_tops(4));
        assert_well_formed(&loaded, &grouped, 5);
        let run = |attempt: &Attempt| {
            let read = DigestsRead::default();
            let (Verdict::Answer(answer), measures) =
                Trial::on(4).run(&loaded, attempt.clone(), read.clone()).unwrap()
            else {
                panic!("no answer")
            };
            let [digests, rounds] = read.0.get();
            (answer.prediction.unwrap(), [digests / rounds, rounds], measures.elapsed)
        };
        let [(calm, few, elapsed), (ungrouped, all, _)] = [&grouped, &attempt].map(run);
        assert!(all == [23, 4] && few[0] < 23 * 3 / 4 && few[1] == 8, "{few:?} of {all:?}");
        assert_agree(&calm, &ungrouped);
        let faulty = Trial { faults: Faults::draw(1, 5, elapsed), ..Trial::on(5) };
        let faulty = faulty.answer(&loaded, grouped).prediction.unwrap();
        assert!(calm.mean == faulty.mean && calm.variance == faulty.variance);
    }
}

/// Counts the digests that all rounds collect, and those rounds. Makes sure that a node has one round's collection at a time.
#[derive(Clone, Default)]
struct DigestsRead(Rc<Cell<[usize; 2]>>, Rc<RefCell<HashMap<Node, Weak<dyn Send + Sync>>>>);

impl Spy for DigestsRead {
    fn after(&self, node: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let (Class::Solutions, Outcome::Finished(_, Some(data))) = (tile.class, &outcome) {
            let before = self.1.borrow_mut().insert(node, data.numbers().watch());
            assert!(before.is_none_or(|it| it.strong_count() == 0), "node {node} has kept a collection");
        }
        if let (Class::MapReads, Outcome::Finished(reads, _)) = (tile.class, outcome) {
            // The numbers for the rows of the 23 parcels come first.
            let [digests, rounds] = self.0.get();
            self.0.set([digests + reads.parts().iter().filter(|&&it| it >= 2 * 23).count(), rounds + 1]);
        }
    }
}

#[test]
fn one_stored_form_serves_every_shift_and_no_site_is_read_to_set_one_up() {
    let model = Case::Medium.model().transformed(Some(Transformation::Log));
    let csv = reshaped_csv(model, 9_000, |[x, y]| format!("{x},{y}"), "x,y");
    let whole = as_if_large(&csv, 4);
    let mean = Mean { intercept: true, covariates: vec!["y".into()] };
    let at = |shift, gradient, places| {
        let request =
            Request { mean: mean.clone(), gradient, places, ..far_field(model.with("shift", shift)) };
        multiscale(request, 4, 64)
    };
    let loaded = stored(&csv, &at(7.0, Vec::new(), Places::Listed));
    let own = loaded.sites_held();
    let set_up =
        |attempt| Evaluation::new(&loaded, attempt, Gang { nodes: 2, fast_bf16: false, shares: &[] });
    let sloped = at(0.1, vec![0, 3, 4], Places::Listed);
    assert!(set_up(sloped.clone()).is_ok());
    assert!(
        set_up(at(-1.0, Vec::new(), Places::Listed))
            .is_err_and(|why| why.to_string().contains("no logarithm"))
    );
    assert!(loaded.sites_held() == own && own < 4_900, "it has read a chunk of another member's");

    let [a, b] = [&whole, &loaded].map(|problem| Trial::on(2).answer(problem, sloped.clone()));
    assert_eq!((a.loglik, a.error_bound, &a.gradient), (b.loglik, b.error_bound, &b.gradient));
    let logs: f64 = whole.dataset().values().iter().map(|value| (value + 0.1).ln()).sum();
    assert!((b.log_jacobian.unwrap() + logs).abs() < 1e-9);

    let [a, b] = [&whole, &loaded].map(|problem| {
        Trial::on(2).answer(problem, at(0.2, Vec::new(), Places::LeftOut)).prediction.unwrap()
    });
    let allowed = a.mean_error_bound + b.mean_error_bound;
    assert!(allowed < 0.1 && izip!(&a.mean, &b.mean).all(|(x, y)| (x - y).abs() <= allowed));
}
