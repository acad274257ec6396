//! Each richer model gives by chunk what it gives on all the rows.

use std::sync::Arc;

use covariance::{Mean, Model, Transformation};
use geometry::{Columns, Marks};
use likelihood::{Attempt, Places, Request, Verdict};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::common::{Trial, far_field, multiscale};
use crate::members::Members;
use crate::{assert_agree, whole};

const MODELS: [&str; 13] = [
    "noise flagged",
    "anisotropic sphere replicate",
    "stations logs",
    "stations noise effects",
    "replicate effects",
    "kinds",
    "stations kinds noise logs",
    "slopes kinds",
    "slopes sphere stations replicate effects",
    "scale noise logs sphere",
    "scale stations effects",
    "time stations slopes",
    "time sphere noise",
];

fn case(features: &str, sites: usize) -> (String, Request) {
    let (has, mut rng) = (|feature| features.contains(feature), ChaCha8Rng::seed_from_u64(1));
    let mut csv = String::from(if has("sphere") { "lon,lat" } else { "x,y" })
        + ",value,height,noise,day,kind,group"
        + if has("time") { ",time\n" } else { "\n" };
    let places = Vec::from_iter((0..sites).map(|_| rng.random::<[f64; 2]>()));
    for row in 0..if has("stations") { 2 * sites } else { sites } {
        let site = if row < sites { row } else { rng.random_range(0..sites) };
        let ([x, y], [error, height, noise]) = (places[site], rng.random::<[f64; 3]>());
        let height = if has("slopes") { x * y + f64::from(row % 11 == 0) } else { height };
        let wild = if has("flagged") && row % 500 == 0 { 1e6 } else { 1.0 };
        let value = 4.0 + (9.0 * x).sin() * (5.0 * y).cos() + height + error * wild;
        let (noise, kind) = (0.1 * noise * wild * wild, if row % 7 == 3 { "cheap" } else { "reference" });
        csv += &format!("{x},{y},{value},{height},{noise},{},{kind},{}", site % 2, site % 3);
        csv += &if has("time") { format!(",{}\n", site % 5) } else { "\n".into() };
    }
    let name = if has("anisotropic") {
        "matern,anisotropic"
    } else if has("time") {
        "matern,spacetime"
    } else {
        "matern"
    };
    let mut model = Model::named(name).unwrap();
    model = model.with("variance", 1.0).with("smoothness", 0.7).with("nugget", 0.05);
    model = model.with("range", if has("sphere") { 20.0 } else { 0.2 });
    if has("anisotropic") {
        model = model.with("ratio", 0.4).with("angle", 25.0);
    }
    if has("time") {
        model = model.with("time_range", 1.5).with("nugget", 0.5);
        if has("sphere") {
            // With a longer range nothing is dropped, and the probes leave the time range's information 2% off.
            model = model.with("range", 3.0);
        }
    }
    if has("effects") {
        model = model.with_effects().with("effect_variance", 0.2);
    }
    if has("kinds") {
        model = model.with_kinds(2).unwrap().with("nugget2", 0.4);
    }
    if has("slopes") {
        model = model.with_slopes(1).unwrap().with("slope_variance", 0.3);
    }
    if has("scale") {
        model =
            model.with_scale(&["height", "day"]).unwrap().with("scale_height", 1.5).with("scale_day", -0.4);
    }
    let column = |feature, name: &str| has(feature).then(|| name.into());
    let (noise, replicate, effects) =
        (column("noise", "noise"), column("replicate", "day"), column("effects", "group"));
    let request = Request {
        marks: Marks {
            noise,
            replicate,
            effects,
            nugget_by: column("kinds", "kind"),
            slopes: Vec::from_iter(column("slopes", "height")),
            knots: f64::from(has("slopes")) * if has("sphere") { 200.0 } else { 0.7 },
            scale: model.scale_terms().map(Into::into).collect(),
            checks_labels: true,
            ..Marks::default()
        },
        mean: Mean { intercept: true, covariates: vec!["height".into()] },
        restricted: true,
        ..far_field(model.transformed(has("logs").then_some(Transformation::Log)))
    };
    (csv, request)
}

fn both(csv: &str, attempt: &Attempt) -> [likelihood::Answer; 2] {
    let stored = Members::new(csv, attempt, [3, 2]).open(attempt).unwrap();
    [whole(csv), stored].map(|problem| Trial::on(2).answer(&problem, attempt.clone()))
}

#[test]
fn likelihoods_and_gradients() {
    for features in MODELS {
        let (csv, request) = case(features, 8_500);
        let gradient = Vec::from_iter(0..request.model.values().len());
        let [a, b] = both(&csv, &multiscale(Request { gradient, ..request }, 4, 64));
        assert!((a.loglik / b.loglik - 1.0).abs() <= a.error_bound + b.error_bound, "{features}");
        assert!(b.error_bound < 3.0 * a.error_bound && a.retries.len() == b.retries.len(), "{features}");
        for nth in 0..a.gradient.parameters.len() {
            let [x, y] =
                [&a, &b].map(|it| (it.gradient.of_logdet[nth] + it.gradient.of_quadratic[nth]) / 2.0);
            let [own, its] = [&a, &b].map(|it| it.gradient.information[nth][nth]);
            let allowed = a.gradient.error_bound.unwrap() + b.gradient.error_bound.unwrap();
            assert!((x - y).abs() <= allowed * own.sqrt(), "{features}");
            // The two forms have different probes, and a few knots leave much to those. An information scatters twice as much
            // as a standard error, so this allows two deviations.
            let scatter =
                f64::from(features.contains("slopes")) * a.gradient.scatter.hypot(b.gradient.scatter);
            assert!((own / its - 1.0).abs() < (4.0 * scatter).max(0.05), "{features}: {own} and {its}");
        }
    }
}

#[test]
fn maps_and_leave_one_out() {
    let along =
        |step: f64, most: f64| Vec::from_iter((0..300).map(|nth| most * (f64::from(nth) * step).fract()));
    let labels = |step, most| along(step, most).into_iter().map(f64::floor).collect();
    let [x, y] = [0.618, 0.414].map(|step| along(step, 1.0));
    let new = [("lon", x.clone()), ("lat", y.clone()), ("x", x), ("y", y), ("height", along(0.3, 1.0))];
    let new = new.into_iter().chain([
        ("day", labels(0.27, 2.0)),
        ("group", labels(0.11, 4.0)),
        ("time", along(0.7, 5.0)),
    ]);
    let predict = Some(Arc::new(Columns(new.map(|(name, column)| (name.into(), column)).collect())));
    for features in MODELS {
        let (csv, request) = case(features, 4_300);
        let map = Request {
            places: Places::Stored { dataset: 0, rows: 300 },
            predict: predict.clone(),
            ..request.clone()
        };
        for request in [map, Request { places: Places::LeftOut, ..request }] {
            let [a, b] = both(&csv, &multiscale(request, 4, 64)).map(|answer| answer.prediction.unwrap());
            assert_agree(&b, &a);
            assert_eq!(a.sites_repeat, b.sites_repeat, "{features}");
        }
    }
}

#[test]
fn refusals_name_the_same_rows() {
    let (csv, request) = case("noise replicate logs", 9_000);
    let request = Request { model: request.model.with("nugget", 0.0), ..request };
    for last in [
        "2,2,1,high,0,0,cheap,0",
        "2,2,1,1,-1,0,cheap,0",
        "2,2,1,1,0,01,cheap,0",
        "2,2,1,1,0,,cheap,0",
        "2,2,-9,1,0,0,cheap,0",
        "3,3,1,1,0,0,cheap,1",
    ] {
        let (csv, attempt) =
            (csv.replacen('\n', "\n3,3,1,1,0,0,cheap,0\n", 1) + last, multiscale(request.clone(), 4, 64));
        let refusal = |problem| match Trial::on(1).run(&problem, attempt.clone(), ()) {
            Ok((Verdict::Refused(why), _)) => why.to_string(),
            other => other.map(drop).unwrap_err(),
        };
        let stored = Members::new(&csv, &attempt, [3, 3]).open(&attempt);
        assert_eq!(stored.map_or_else(|why| why.to_string(), refusal), refusal(whole(&csv)));
    }
}

#[test]
fn labels_that_may_be_two_are_refused_across_parts() {
    let (csv, request) =
        ("x,y,value,height,day\n0,0,1,1,1.1\n0,1,1,2,3\n1,0,1,4,1.10\n", case("replicate", 0).1);
    let attempt = multiscale(request, 1, 64);
    let why = Members::new(csv, &attempt, [2, 2]).open(&attempt).map(drop).unwrap_err().to_string();
    assert!(why.contains("row 3") && why.contains("1.10"), "{why}");
}
