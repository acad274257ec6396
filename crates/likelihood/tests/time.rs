//! Rows of many days, on the plane and all round the globe.

mod common;

use std::sync::Arc;

use common::{Trial, attempt, far_field, in_time, multiscale};
use geometry::{Columns, Dataset};
use likelihood::{Answer, Attempt, Method, Mode, Places, Problem, Product, Request};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each row has a site of its own, at a `place` that goes by two uniform draws, and one of so many `days`.
fn swaths(axes: &str, [rows, days]: [u32; 2], place: impl Fn([f64; 2]) -> [f64; 2]) -> Problem {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let row = |nth: u32| {
        let ([x, y], value) = (place(rng.random()), 11.0 * (rng.random::<f64>() - 0.5));
        format!("{x},{y},{},{value}\n", nth % days)
    };
    let csv = format!("{axes},time,value\n{}", String::from_iter((0..rows).map(row)));
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

/// Towns at both poles and on the equator, so that some sites differ mostly in their fourth coordinate.
fn globe(rows: u32) -> Problem {
    swaths("lon,lat", [rows, 4], |[a, b]| {
        let (town, within) = ((4.0 * a).floor(), 12.0 * (4.0 * a).fract());
        match town as u32 {
            0 | 1 => [180.0 * town + within, 12.0 * b - 6.0],
            2 => [within + 14.0, 12.0 * b - 6.0],
            _ => [360.0 * b, 89.0 - within / 2.0],
        }
    })
}

fn assert_agree(found: &Answer, truth: &Answer) {
    assert!((found.loglik / truth.loglik - 1.0).abs() <= found.error_bound + truth.error_bound);
}

#[test]
fn days_that_are_two_ranges_apart_pass_at_the_first_attempt() {
    let (problem, model) = (swaths("x,y", [6_000, 4], |at| at.map(|it| 1_000.0 * it)), in_time(60.0, 0.4));
    let found = Trial::on(2).answer(&problem, Attempt::first(Request::at(model), 6_000));
    assert_eq!((found.report.method, &found.retries[..]), (Method::Multiscale, &[][..]));
    // A second pass would have hidden the blocks that overlook the next day.
    assert!(found.error_bound < 3e-9 && found.report.weight_bytes.f32 > 0, "{}", found.error_bound);
    assert_agree(&found, &Trial::on(1).answer(&problem, attempt(model, Mode::Double, 256)));
}

#[test]
fn far_entries_are_dropped_among_four_coordinates_with_the_same_bits_on_any_gang() {
    let (problem, model) = (globe(4_000), in_time(50.0, 0.3));
    let request = Request { gradient: Vec::from_iter(0..model.values().len()), ..far_field(model) };
    let [found, alone] = [3, 1].map(|nodes| {
        Trial { is_cold: true, ..Trial::on(nodes) }.answer(&problem, multiscale(request.clone(), 3, 32))
    });
    assert_eq!((found.report.product, &found.retries[..]), (Product::FarField, &[][..]));
    assert_eq!(found.checksum, alone.checksum);
    let dense = Request { precision: Mode::Double, tile: Some(256), product: None, ..request };
    let truth = Trial::on(1).answer(&problem, Attempt::first(dense, 0));
    assert_agree(&found, &truth);
    let allowed = found.gradient.error_bound.unwrap() + truth.gradient.error_bound.unwrap_or(0.0);
    for nth in 0..model.values().len() {
        let [a, b] =
            [&found, &truth].map(|it| (it.gradient.of_logdet[nth] + it.gradient.of_quadratic[nth]) / 2.0);
        assert!((a - b).abs() <= allowed * truth.gradient.information[nth][nth].sqrt(), "{nth}: {a}, {b}");
    }
}

#[test]
fn a_map_of_the_globe_agrees_with_all_double() {
    let (problem, model) = (globe(3_000), in_time(50.0, 0.3));
    let along = |step: f64, from: f64, to: f64| {
        (0..60).map(move |nth| from + (to - from) * (f64::from(nth) * step).fract())
    };
    let columns =
        [("lon", along(0.618, 0.0, 26.0)), ("lat", along(0.414, -6.0, 6.0)), ("time", along(0.3, 0.0, 3.0))];
    let predict = Some(Arc::new(Columns(columns.map(|(name, it)| (name.into(), it.collect())).into())));
    let request = Request { predict, ..Request::at(model) };
    let map = Request { places: Places::Stored { dataset: 0, rows: 60 }, ..request.clone() };
    let dense = Attempt::first(Request { precision: Mode::Double, tile: Some(256), ..request }, 0);
    let [found, truth] =
        [multiscale(map, 2, 64), dense].map(|it| Trial::on(2).answer(&problem, it).prediction.unwrap());
    for nth in 0..60 {
        assert!(
            (found.mean[nth] - truth.mean[nth]).abs() <= found.mean_error_bound + truth.mean_error_bound,
            "{nth}"
        );
        assert!((found.variance[nth] / truth.variance[nth] - 1.0).abs() <= 0.01, "{nth}");
    }
}
