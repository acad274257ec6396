//! What must hold of every family in [`FAMILIES`], and of the tables of families that give only values.

use geometry::Sites;
use itertools::Itertools;

use super::matern::Matern;
use super::*;
use crate::simulate::{Layout, Simulation};
use crate::{Covariance, Domain, Model, Role, Search, SmallFactor, Transform};

/// The Matérn's values without its own tables, so that interpolation can be compared with them.
struct Interpolated;

impl Family for Interpolated {
    fn name(&self) -> &'static str {
        "interpolated"
    }
    fn description(&self) -> &'static str {
        Matern.description()
    }
    fn shape(&self) -> &'static [Parameter] {
        Matern.shape()
    }
    fn correlation(&self, shape: &[f64], t: f64) -> f64 {
        Matern.correlation(shape, t)
    }
    fn accuracy(&self) -> f64 {
        Matern.accuracy()
    }
    fn by_shape(&self, shape: &[f64], index: usize, t: f64) -> f64 {
        Matern.by_shape(shape, index, t)
    }
}

/// `(1 - r)^exponent` up to `r = 1`, and zero beyond. No polynomial follows it round that corner.
struct Askey;

impl Family for Askey {
    fn name(&self) -> &'static str {
        "askey"
    }
    fn description(&self) -> &'static str {
        "A truncated power."
    }
    fn shape(&self) -> &'static [Parameter] {
        const SEARCH: Search = Search { start: 2.5, least: 2.0, most: 3.0, transform: Transform::Identity };
        const DOMAIN: Domain = Domain::closed(2.0, 3.0);
        &[Parameter {
            name: "exponent",
            description: "Its power.",
            domain: DOMAIN,
            role: Role::Shape(SEARCH),
        }]
    }
    fn correlation(&self, shape: &[f64], t: f64) -> f64 {
        libm::pow((1.0 - t.sqrt()).max(0.0), shape[0])
    }
    fn accuracy(&self) -> f64 {
        2.0 * f64::EPSILON
    }
    fn by_shape(&self, shape: &[f64], _index: usize, t: f64) -> f64 {
        if t.sqrt() < 1.0 { self.correlation(shape, t) * libm::log(1.0 - t.sqrt()) } else { 0.0 }
    }
    fn slope(&self, shape: &[f64], t: f64) -> f64 {
        -0.5 * shape[0] * t.sqrt() * self.correlation(&[shape[0] - 1.0], t)
    }
}

const RANGE: f64 = 0.3;

fn families() -> impl Iterator<Item = &'static dyn Family> {
    FAMILIES.iter().copied().chain([&Askey as &dyn Family])
}

/// The shape that a search starts from, and each of its parameters at either end of the search.
fn models(family: &'static dyn Family) -> Vec<Model> {
    let start = Model::of(family).with("variance", 1.7).with("range", RANGE).with("nugget", 0.2);
    let ends = family.shape().iter().flat_map(|parameter| {
        let Role::Shape(search) = parameter.role else { panic!("`{}` must be a shape", parameter.name) };
        [search.least, search.most].map(|end| start.with(parameter.name, end))
    });
    ends.chain([start]).collect()
}

/// From about 1e-6 to 200 ranges.
fn squared_distances(step: usize) -> impl Iterator<Item = f64> {
    (-4400..1200).step_by(step).map(|power| libm::exp2(f64::from(power) / 101.0))
}

#[test]
fn names_are_plain_and_distinct_and_searches_stay_in_the_domain() {
    let is_plain =
        |name: &str| name.bytes().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == b'_');
    assert!(families().map(Family::name).all_unique());
    for model in families().flat_map(models) {
        assert!(is_plain(&model.name()) && model.names().all(is_plain), "{model:?}");
        assert!(model.names().all_unique(), "{model:?}");
        assert_eq!(model.validate(), Ok(()));
    }
}

#[test]
fn entries_agree_with_the_family_within_the_stated_accuracy() {
    for model in families().flat_map(models) {
        let (covariance, family) = (Covariance::new(&model), model.family());
        assert_eq!(covariance.at_squared_distance(0.0), model.variance());
        for square in squared_distances(1) {
            let correlation = family.correlation(model.shape(), square / RANGE / RANGE);
            let error = model.variance().mul_add(correlation, -covariance.at_squared_distance(square)).abs();
            let allowed = model.variance() * (family.table_accuracy(model.shape(), 2.0) + family.accuracy());
            assert!(error <= allowed, "{model:?} at {square}: off by {error:e}");
        }
    }
}

#[test]
fn correlations_start_at_one_and_end_by_the_reach() {
    for model in families().flat_map(models) {
        let (family, shape) = (model.family(), model.shape());
        assert!((family.correlation(shape, 1e-300) - 1.0).abs() < 1e-3, "{model:?}");
        assert!(family.reach(shape).is_infinite() || family.correlation(shape, family.reach(shape)) < 1e-30);
        for t in (-30..=25).map(|power| 1e10_f64.powi(power)) {
            assert!(family.correlation(shape, t).abs() <= 1.0, "{model:?} at {t:e}");
            assert!(
                (0..shape.len()).all(|index| family.by_shape(shape, index, t).is_finite()),
                "{model:?} at {t:e}"
            );
        }
    }
}

fn cube(model: Model) -> Sites {
    Simulation { layout: Layout::Cube, model, sites: 150, seed: 1 }.draw().unwrap().sites()
}

#[test]
fn matrices_are_positive_definite_and_made_of_single_entries() {
    for model in families().flat_map(models) {
        let (covariance, sites) = (Covariance::new(&model.with("nugget", 1e-9)), cube(model));
        let matrix = covariance.tile(&sites, 0..150, 0..150);
        assert!(SmallFactor::new(150, 150, |r, c| matrix.get(r, c)).is_some(), "{model:?}");
        for (row, col) in (0..150).tuple_combinations() {
            assert_eq!(
                matrix.get(row, col),
                covariance.at_squared_distance(sites.squared_distance(row, col))
            );
        }
    }
}

/// Lemma 35. On a dense lattice it is within a factor of twenty of the truth, unless the field is smooth.
#[test]
fn a_matrix_stays_positive_definite_without_what_its_sites_share_with_no_other() {
    for (nu, range, power) in itertools::iproduct!([0.01, 0.2, 0.5, 1.0, 2.5, 10.0], [0.3, 1.0, 20.0], [1, 2])
    {
        let along = || (0..6).map(move |step| f64::from(step).powi(power));
        let sites = Sites::from_points(itertools::iproduct!(along(), along(), along()).map(<[f64; 3]>::from));
        let model = Model::matern(1.0, range, nu, 1e-12);
        let (matrix, [factor, exponent]) =
            (Covariance::new(&model).tile(&sites, 0..216, 0..216), Matern.isolated(model.shape()).unwrap());
        let own = |site: usize| {
            let others = (0..216).filter(|&other| other != site);
            let t =
                others.map(|other| sites.squared_distance(site, other) / (range * range)).fold(1.0, f64::min);
            factor * t.powf(exponent)
        };
        let stays = |times: f64| {
            SmallFactor::new(216, 216, |r, c| matrix.get(r, c) - if r == c { times * own(r) } else { 0.0 })
                .is_some()
        };
        assert!(stays(1.0) && (nu > 1.0 || range < 1.0 || !stays(20.0)), "{model:?}");
    }
}

#[test]
fn derivatives_agree_with_differences() {
    for model in families().flat_map(models) {
        let (covariance, sites) = (Covariance::new(&model), cube(model));
        for (index, parameter) in model.parameters().enumerate() {
            // One-sided and of second order, since the value may be at an end of its domain.
            let value = model.values()[index];
            let size = 1e-6 * if value == 0.0 { 1.0 } else { value.abs() };
            let step = if parameter.domain.contains(value + 2.0 * size) { size } else { -size };
            let [here, near, far] = [0.0, step, 2.0 * step].map(|shift| {
                Covariance::new(&model.with(parameter.name, value + shift)).tile(&sites, 0..40, 0..150)
            });
            let derivative = covariance.derivative(index).tile(&sites, 0..40, 0..150);
            for (r, c) in (0..40).cartesian_product(0..150) {
                let difference = (4.0 * near.get(r, c) - 3.0 * here.get(r, c) - far.get(r, c)) / (2.0 * step);
                let error = (difference - derivative.get(r, c)).abs();
                assert!(error * size < 1e-13, "{model:?} by {}: off by {error:e}", parameter.name);
            }
        }
    }
}

#[test]
fn interpolated_tables_agree_with_the_taylor_series() {
    for model in models(&Matern) {
        let by_series = Covariance::new(&model);
        let interpolated = Covariance::new(&Model::of(&Interpolated).with_values(model.values()));
        let worst = |a: &Covariance, b: &Covariance| {
            let gap = |square| (a.at_squared_distance(square) - b.at_squared_distance(square)).abs();
            squared_distances(1).skip(3000).map(gap).fold(0.0, f64::max) / model.variance()
        };
        let [range, smoothness] =
            [1, 2].map(|by| worst(&by_series.derivative(by), &interpolated.derivative(by)));
        let value = worst(&by_series, &interpolated);
        println!("{model}: {value:.1e}, by range {range:.1e}, by smoothness {smoothness:.1e}");
        assert!(
            value <= Interpolated.table_accuracy(model.shape(), 0.0) && range < 1e-11 && smoothness < 1e-13
        );
    }
}

#[test]
fn only_octaves_that_polynomials_cannot_follow_go_without_a_table() {
    let has_table = |model: Model, start: f64| {
        model
            .family()
            .tabulate(&crate::generator::Profile::covariance(model).scaled(), start.into())
            .is_some()
    };
    assert!(!has_table(Model::of(&Askey), 0.7));
    for start in squared_distances(101) {
        assert!(has_table(Model::of(&Interpolated), start), "{start}");
        assert!(has_table(Model::of(&Askey), start) || (0.1..=1.0).contains(&start), "{start}");
    }
}
