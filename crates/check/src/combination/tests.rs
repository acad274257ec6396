//! Holds the bounds against dense matrices.

use covariance::{Covariance, SmallFactor};
use geometry::Sites;
use itertools::iproduct;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{Twofold, dot};

use super::*;

/// The side of a lattice.
const SIDE: usize = 18;
const SITES: usize = SIDE * SIDE;

/// Each with a length that it is about as wide as.
fn layouts() -> Vec<(&'static str, Sites, f64)> {
    let plane = |place: &dyn Fn(usize) -> [f64; 2]| {
        Sites::from_points((0..SITES).map(place).map(|[x, y]| [x, y, 0.0]))
    };
    let spread = |nth: usize| [0.754_877_666, 0.569_840_291].map(|step| (nth as f64 * step).fract());
    let globe =
        |nth: usize| [360.0 * spread(nth)[0] - 180.0, libm::asin(2.0 * spread(nth)[1] - 1.0).to_degrees()];
    vec![
        ("lattice", plane(&|nth| [nth / SIDE, nth % SIDE].map(|it| it as f64 / SIDE as f64)), 1.0),
        ("metres", plane(&|nth| spread(nth).map(|it| 4e6 + 3e5 * it)), 3e5),
        ("clusters", plane(&|nth| [0, 1].map(|axis| spread(nth % 7)[axis] + 0.02 * spread(nth)[axis])), 1.0),
        ("line", plane(&|nth| [1e-4 * spread(nth)[0], 0.0]), 1e-4),
        ("globe", Sites::from_lon_lat((0..SITES).map(globe)), 2e4),
        ("country", Sites::from_lon_lat((0..SITES).map(|nth| spread(nth).map(|it| 40.0 + 5.0 * it))), 500.0),
    ]
}

fn field(model: &Model) -> Field {
    Field::of(model).unwrap()
}

fn factor(sites: &Sites, model: &Model) -> SmallFactor {
    let matrix = Covariance::new(model).tile(sites, 0..SITES, 0..SITES);
    SmallFactor::new(SITES, SITES, |r, c| matrix.get(r, c)).unwrap()
}

/// What `tr F` moves by if the factor is exact, and the bound on that.
fn trace_and_bound(sites: &Sites, point: &Model, precedents: &[Model], coefficients: &[f64]) -> [f64; 2] {
    let centred = |model: &Model| Covariance::new(&model.with("variance", point.sill())).centred().unwrap();
    let terms = std::iter::once((-1.0, point)).chain(coefficients.iter().copied().zip(precedents));
    let terms = Vec::from_iter(terms.map(|(by, model)| (by, centred(model))));
    let entry =
        |r, c| terms.iter().map(|(by, it)| by * it.at_squared_distance(sites.squared_distance(r, c))).sum();
    let factor = factor(sites, point);
    let trace: f64 = (0..SITES).map(|c| factor.solve((0..SITES).map(|r| entry(r, c)).collect())[c]).sum();
    [trace.abs(), spectra(sites, point, precedents).lack(coefficients)]
}

fn spectra(sites: &Sites, point: &Model, precedents: &[Model]) -> Spectra {
    let precedents = Vec::from_iter(precedents.iter().map(field));
    Spectra::new(&precedents, &field(point), &Region::of(sites).unwrap()).unwrap()
}

/// So many points round one, as a simplex leaves them.
fn around(point: &Model, count: usize, spread: f64) -> Vec<Model> {
    let mut rng = ChaCha8Rng::seed_from_u64(count as u64);
    let mut moved = |value: f64| value * libm::exp(rng.random_range(-spread..spread));
    Vec::from_iter(
        (0..count).map(|_| point.with_values(&Vec::from_iter(point.values().iter().map(|&it| moved(it))))),
    )
}

/// Lemma 73.
#[test]
fn the_inverse_makes_no_more_of_a_wave_than_its_gain() {
    for (name, sites, width) in layouts() {
        let (region, mut nearest) = (Region::of(&sites).unwrap(), 0.0_f64);
        for (range, smoothness, nugget) in iproduct!([0.03, 0.2, 5.0], [0.2, 1.0, 2.5], [1e-5, 3.0]) {
            let model = Model::matern(1.0, range * width, smoothness, nugget);
            let (factor, density) = (factor(&sites, &model), field(&model).density(model.range(), &region));
            for frequency in [0.0, 2.0, 9.0, 30.0, 50.0, 1e3].map(|it| it / width) {
                let phases = Vec::from_iter(sites.points().map(|it| frequency * dot(&it, &[0.8, 0.6, 0.0])));
                let whitened = [libm::cos, libm::sin]
                    .map(|wave| factor.forward(phases.iter().map(|&it| wave(it)).collect()));
                let gain =
                    region.gain((&density, model.range()), nugget, (frequency * model.range()).powi(2));
                let share = whitened.iter().map(|it| dot(it, it)).sum::<f64>() / gain;
                assert!(share <= 1.0 + 1e-9, "{name}, {model}, {frequency}: {share}");
                nearest = nearest.max(share);
            }
        }
        assert!(nearest > 0.9, "{name}");
    }
}

/// Lemma 74.
#[test]
fn no_combination_moves_the_trace_by_more_than_its_lack() {
    for (name, sites, width) in layouts() {
        for (range, smoothness, nugget, count) in
            [(0.1, 0.5, 0.05, 3), (0.05, 0.8, 1e-3, 10), (3.0, 2.2, 1e-4, 6)]
        {
            let point = Model::matern(2.0, range * width, smoothness, nugget);
            let precedents = around(&point, count, 0.2);
            let coefficients = spectra(&sites, &point, &precedents).coefficients(1e-9);
            let [trace, bound] = trace_and_bound(&sites, &point, &precedents, &coefficients);
            assert!(trace <= bound, "{name}, {point}: {trace:e} against {bound:e}");
        }
    }
}

/// A field that is all but constant against one that is all but white. With the least smoothness, most of the mass lies beyond the bands.
#[test]
fn the_lack_is_nearly_reached_in_the_bands_and_beyond_them() {
    for ((name, sites, width), smoothness) in iproduct!(layouts().into_iter().step_by(4), [1e-3, 0.5, 2.0]) {
        let (point, white) =
            (Model::matern(1.0, 1e3 * width, 2.0, 0.1), Model::matern(1.0, 1e-5 * width, smoothness, 0.1));
        let [trace, bound] = trace_and_bound(&sites, &point, &[white], &[1.0]);
        assert!((0.6..=1.0).contains(&(trace / bound)), "{name}, {smoothness}: {trace:e} against {bound:e}");
    }
}

/// It must be so between a band's ends, and not only at its middle, where the first difference vanishes. Each wave is given the gain that is worst.
#[test]
fn the_lack_in_a_band_is_at_least_its_integral() {
    let ((_, sites, _), [point, other]) =
        (&layouts()[0], [0.5, 0.9].map(|it| Model::matern(1.0, 0.1, it, 0.1)));
    for (nth, share) in iproduct!([0, 1, 6, 30], [1.0, 0.5, 2.0]) {
        let (mut spectra, region) = (spectra(sites, &point, &[other]), Region::of(sites).unwrap());
        (spectra.bands, spectra.of_tail) = (vec![spectra.bands.swap_remove(nth)], 0.0);
        let (Band { middle, half, .. }, [own, other]) =
            (&spectra.bands[0], [&spectra.own, &spectra.precedents[0]]);
        let (by, gain) = (share * own.at(*middle) / other.at(*middle), |x| region.gain((own, 0.1), 0.1, x));
        let moved = |sign: f64| {
            let places = (0..200).map(|nth| middle + half * (f64::from(nth) - 99.5) / 100.0);
            let differences = places.map(|x| (x, sign * (own.at(x) - by * other.at(x))));
            differences.map(|(x, it)| (it * gain(x)).max(-it * gain(0.0)) * half / 100.0).sum::<f64>()
        };
        let ratio = spectra.lack(&[by]) / moved(1.0).max(moved(-1.0));
        assert!((1.0..1.5).contains(&ratio), "band {nth}, {share}: {ratio}");
    }
}

/// The point is its own precedent. Its terms cancel exactly, but another's might only seem to.
#[test]
fn the_lack_grows_with_the_terms_that_cancel_in_it() {
    let ((_, sites, _), point) = (&layouts()[0], Model::matern(1.0, 0.1, 0.5, 0.1));
    let spectra = Spectra { of_tail: 0.0, ..spectra(sites, &point, &[point]) };
    assert!(spectra.lack(&[1.0]) > 200.0 * ROUNDOFF * spectra.lack(&[0.0]));
}

/// Every entry of each rotation's and each mixing's `RR' - I` is as large as passes its test, and the column is the one that feels that most.
#[test]
fn the_skew_covers_a_column_at_each_level() {
    for nugget in [1e-3, 1.9] {
        let of_level = |level: i32| {
            let (columns, square) = (0.75 * 4096.0 / 4_f64.powi(level), f64::max(1.0 / nugget, 1.0));
            columns * nugget * square * f64::from(level + 1) * (16.0 + 32.0) * ORTHOGONALITY
        };
        assert!((1.0..1.5).contains(&(skew(4096, nugget) / (0..4).map(of_level).sum::<f64>())));
    }
}

#[test]
fn a_series_is_within_its_error_of_the_density() {
    for (smoothness, range, dimension) in iproduct!([1e-3, 0.3, 0.5, 2.7, 10.0], [1e-9, 0.7, 1e11], [2, 3]) {
        let density = Density::new(range, smoothness, dimension);
        for (middle, y) in iproduct!([1.25, 1.25 / 1024.0, 1.25 * 1024.0], [-1.0, 0.3, 1.0]) {
            let (middle, mut series) = (libm::scalbn(middle, -2 * libm::ilogb(range)), [0.0; TERMS]);
            let error = density.add_series(1.0, [middle, middle / 5.0], &mut series);
            let sum = series.iter().rev().fold(Twofold::ZERO, |sum, &term| sum * y + term);
            let base =
                Twofold::product_of(range, range) * (Twofold::product_of(middle / 5.0, y) + middle) + 1.0;
            let exact =
                (-base.ln() * Twofold::sum_of(smoothness, dimension as f64 / 2.0)).exp() * density.at(0.0);
            assert!(
                (sum - exact).hi.abs() <= error / 4.0,
                "{smoothness}, {range}, {dimension}, {middle}, {y}"
            );
        }
    }
}

#[test]
fn a_density_has_a_mass_of_one_and_no_more_beyond_a_point_than_is_said() {
    for (smoothness, dimension) in iproduct!([0.2, 1.0, 10.0], [2, 3]) {
        let density = Density::new(0.3, smoothness, dimension);
        let places = || (-200..1_000).map(|nth| libm::exp(f64::from(nth) / 4.0));
        let mass = |from: f64| {
            places().filter(|&x| x > from).map(|x| density.at(x) * density.root(x) * x / 4.0).sum::<f64>()
        };
        assert!((mass(0.0) - 1.0).abs() < 1e-13);
        let from = libm::exp(15.125);
        assert!((0.7..=1.0).contains(&(mass(from) / density.beyond(from))));
    }
}

/// The main job needs about 1e-10 for each site.
#[test]
fn twenty_precedents_serve_a_point_among_them() {
    for (name, sites, width) in layouts() {
        let point = Model::matern(1.0, 0.05 * width, 0.8, 0.1);
        let spectra = spectra(&sites, &point, &around(&point, 20, 0.05));
        let coefficients = spectra.coefficients(1e-11 * SITES as f64);
        let magnification: f64 = coefficients.iter().map(|it| it.abs()).sum();
        let lack = spectra.lack(&coefficients) / SITES as f64;
        assert!(lack < 1e-10 && magnification < 10.0, "{name}: {lack:e}, {magnification}");
    }
}

#[test]
fn a_point_that_is_a_precedent_twice_over_is_served_and_later_ones_change_no_prediction() {
    let ((_, sites, _), point) = (&layouts()[0], Model::matern(1.0, 0.1, 0.5, 0.05));
    let precedents = [around(&point, 5, 0.1), vec![point; 2], around(&point, 4, 0.1)].concat();
    let spectra = spectra(sites, &point, &precedents);
    assert!(spectra.lack(&spectra.coefficients(1e-9)) < 1e-9);
    let (fields, region) = (Vec::from_iter(precedents.iter().map(field)), Region::of(sites).unwrap());
    let rows = predictions(&fields, &region);
    assert!(rows.iter().flatten().all(|factor| factor.abs() < 1e4));
    assert_eq!(predictions(&fields[..8], &region), rows[..8]);
}

#[test]
fn there_is_no_bound_for_other_models_or_sites() {
    let (plain, on_line) =
        (Model::matern(1.0, 0.1, 0.5, 0.05), || (0..4).map(|nth| [f64::from(nth), 0.0, 0.0]));
    let others = [plain.with("nugget", 0.0), plain.with("smoothness", 1e-4), plain.with_effects()];
    assert!(others.iter().chain(&[Model::named("anisotropic").unwrap()]).all(|it| Field::of(it).is_none()));
    assert!(Region::of(&Sites::from_points(on_line().chain([[0.0, 0.0, 1.0]]))).is_none());
    assert!(Region::of(&Sites::from_points(on_line()).with_noise(Some(vec![1.0; 4]))).is_none());
    let region = Region::of(&Sites::from_points(on_line())).unwrap();
    assert!(Spectra::new(&[field(&plain.with("range", 1e20))], &field(&plain), &region).is_none());
}
