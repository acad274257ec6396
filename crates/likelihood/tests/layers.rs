//! Sites in a layer, and rough fields on a surface, have a basis that depends on the model.

mod common;

use common::{Trial, attempt, multiscale, reshaped};
use covariance::Model;
use likelihood::{Answer, Method, Mode, Problem, Request};

/// The height is a function of the place along the layer, and of a number in [0, 1) that is as good as random.
fn layer(model: Model, sites: usize, height: impl Fn([f64; 2], f64) -> f64) -> Problem {
    reshaped(model, sites, |[x, y]| format!("{x},{y},{}", height([x, y], (x * 1e5).fract())), "x,y,z")
}

fn weights(answer: &Answer) -> u64 {
    answer.report.weight_bytes.f32 / 4 + answer.report.weight_bytes.f64 / 8
}

#[test]
fn a_rough_field_needs_few_more_predictors_in_a_layer_or_on_a_terrain_than_in_the_plane() {
    let model = Model::matern(1.0, 0.2, 0.6, 1e-4);
    let answer = |problem: &Problem| {
        let answer = Trial::on(1).answer(problem, multiscale(Request::at(model), 2, 128).with_budget(2e-5));
        assert_eq!(answer.retries, []);
        answer
    };
    let plane = weights(&answer(&layer(model, 4_000, |_, _| 0.0)));
    let thin = layer(model, 4_000, |_, drawn| 0.005 * drawn);
    let (found, truth) = (answer(&thin), Trial::on(1).answer(&thin, attempt(model, Mode::Double, 256)));
    assert!((found.loglik / truth.loglik - 1.0).abs() <= found.error_bound + truth.error_bound);
    // With polynomials it is more than twice as many.
    assert!(weights(&found) < plane * 16 / 10, "{} against {plane}", weights(&found));
    let terrain = weights(&answer(&layer(model, 4_000, |[x, y], _| 0.03 * (3.0 * x + y).sin())));
    assert!(terrain < plane * 11 / 10, "{terrain} against {plane}");
}

#[test]
fn the_bits_depend_neither_on_the_gang_nor_on_the_model_that_came_before() {
    let model = Model::matern(1.0, 0.1, 0.5, 0.01);
    let problem = layer(model, 2_100, |_, drawn| 0.02 * drawn);
    let at = |model| multiscale(Request::at(model), 3, 32);
    let cold = Trial { is_cold: true, ..Trial::on(3) }.answer(&problem, at(model));
    Trial::on(1).answer(&problem, at(model.with("smoothness", 0.6)));
    assert_eq!(Trial::on(1).answer(&problem, at(model)).checksum, cold.checksum);
}

#[test]
fn a_rough_field_agrees_with_all_double_in_the_plane_and_on_the_sphere() {
    for (axes, range, [wide, high]) in [("x,y", 1.0, [1.0; 2]), ("lon,lat", 1e4, [200.0, 80.0])] {
        let drawn = Model::matern(1.0, 1.0, 0.45, 0.0);
        let problem = reshaped(drawn, 2_500, |[x, y]| format!("{},{}", wide * (x - 0.5), high * y), axes);
        let model = drawn.with("range", range);
        let truth = Trial::on(1).answer(&problem, attempt(model, Mode::Double, 256));
        let found =
            Trial { is_cold: true, ..Trial::on(3) }.answer(&problem, multiscale(Request::at(model), 3, 32));
        assert_eq!(found.report.method, Method::Multiscale);
        assert!((found.loglik / truth.loglik - 1.0).abs() <= found.error_bound + truth.error_bound);
    }
}
