//! The error of interpolating between two frames never exceeds its bound, and is not far below it.

use covariance::{Covariance, Model};
use farfield::{ErrorBound, Frame, MAX_ORDER, Orders, Points, lebesgue, rank};
use geometry::Sites;
use itertools::iproduct;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{Dense, dot};

const SITES: usize = 40;

/// Sites in a box, crowded at its faces, where the error is largest.
fn scatter(rng: &mut impl Rng, centre: [f64; 3], half: [f64; 3]) -> Vec<[f64; 3]> {
    let mut unit = || (3.0 * rng.random_range(-1.0..1.0f64).asin()).clamp(-1.0, 1.0);
    (0..SITES).map(|_| [0, 1, 2].map(|axis| centre[axis] + half[axis] * unit())).collect()
}

/// The largest error between the first sites and the rest.
fn worst_error(covariance: &Covariance, sites: &Sites, orders: [Option<Orders>; 2]) -> f64 {
    let [(rows, left), (columns, right)] = [0, 1].map(|side| {
        let range = side * SITES..(side + 1) * SITES;
        let frame = Frame::around(sites, range.clone());
        let Some(orders) = orders[side] else {
            let identity = iproduct!(0..SITES, 0..SITES).map(|(a, b)| f64::from(a == b));
            return (Points::of_sites(sites, range), identity.collect());
        };
        (frame.nodes(orders), frame.lagrange(sites, range, orders))
    });
    let between = Dense::from_panels(rows.count(), columns.count(), rows.panels(&columns, covariance));
    let exact = covariance.between((sites, 0..SITES), (sites, SITES..2 * SITES));
    let by_columns: Vec<Vec<_>> =
        (0..columns.count()).map(|c| (0..rows.count()).map(|r| between.get(r, c)).collect()).collect();
    let mut worst = 0f64;
    for (a, left) in left.chunks(rows.count()).enumerate() {
        let half_way: Vec<_> = by_columns.iter().map(|column| dot(left, column)).collect();
        for (b, right) in right.chunks(columns.count()).enumerate() {
            worst = worst.max((dot(&half_way, right) - exact.get(a, b)).abs());
        }
    }
    worst
}

fn draw(rng: &mut impl Rng, is_spherical: bool) -> (Sites, f64) {
    let size = 10f64.powf(rng.random_range(-4.0..1.5));
    let origin = match is_spherical {
        true => [
            [0.0, 180.0, 359.0][rng.random_range(0..3)],
            [0.0, 60.0, -89.0, 90.0][rng.random_range(0..4)],
            0.0,
        ],
        false => [[0.0, 1e6][rng.random_range(0..2)], 3.0, 0.0],
    };
    let depth = [0.0, 0.0, 0.01][rng.random_range(0..3)];
    let points: Vec<_> = (0..2)
        .flat_map(|_| {
            let centre = [0, 1, 2]
                .map(|axis| origin[axis] + [1.0, 1.0, depth][axis] * size * rng.random_range(-5.0..5.0));
            let half = [1.0, [1.0, 0.2, 0.0][rng.random_range(0..3)], depth].map(|side| side * size);
            scatter(rng, centre, half)
        })
        .collect();
    if !is_spherical {
        return (Sites::from_points(points), size);
    }
    // Near a pole, wide wedges.
    let stretch = if origin[1].abs() > 80.0 { 20.0 / size } else { 1.0 };
    let place = |&[lon, lat, _]: &[f64; 3]| {
        let lon = (origin[0] + (lon - origin[0]) * stretch + 180.0).rem_euclid(360.0) - 180.0;
        [lon, lat.to_radians().sin().asin().to_degrees()]
    };
    (Sites::from_lon_lat(points.iter().map(place)), size * 111.0)
}

#[test]
fn no_error_exceeds_its_bound() {
    let (mut rng, mut ratios) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    for case in 0..std::env::var("CHOLLA_CASES").map_or(3_000, |count| count.parse().unwrap()) {
        let (sites, size) = draw(&mut rng, case % 2 == 0);
        let range = size * 10f64.powf(rng.random_range(-0.5..3.0));
        let model = Model::matern(1.0, range, 10f64.powf(rng.random_range(-1.0..1.0)), 0.1);
        let covariance = Covariance::new(&model);
        let covariance = if case % 5 < 2 { covariance.derivative(1 + case % 5) } else { covariance };
        ratios.extend(compare(&mut rng, &covariance, &sites, case));
    }
    summarize(ratios);
}

#[test]
fn nor_for_a_sum_of_fields_or_a_derivative_by_the_metric() {
    let (mut rng, mut ratios) = (ChaCha8Rng::seed_from_u64(3), Vec::new());
    let richest = Model::named("nested,anisotropic,spacetime").unwrap();
    for case in 0..std::env::var("CHOLLA_CASES").map_or(2_000, |count| count.parse().unwrap()) {
        let (sites, size) = draw(&mut rng, false);
        let mut power = |from: f64, to: f64| 10f64.powf(rng.random_range(from..to));
        let ranges = ["range", "range2"].map(|name| (name, size * power(-0.5, 3.0)));
        let shapes = ["smoothness", "smoothness2", "variance2"].map(|name| (name, power(-1.0, 1.0)));
        let model =
            richest.with_some(ranges.into_iter().chain(shapes)).unwrap().with("ratio", power(-2.0, 0.0));
        let covariance = Covariance::new(&model);
        let by = ["range", "ratio", "angle", "time_range"].get(case % 5);
        let derivative = by.map(|name| covariance.relative_derivative(model.index(name).unwrap()));
        ratios.extend(compare(&mut rng, &derivative.unwrap_or(covariance), &sites, case));
    }
    summarize(ratios);
}

/// The error over its bound at a drawn tolerance, unless that cannot be reached or is lost in rounding.
fn compare(rng: &mut impl Rng, covariance: &Covariance, sites: &Sites, case: usize) -> Option<f64> {
    let (bound, model) = (ErrorBound::new(covariance).unwrap(), covariance.model());
    let [a, b] = [0, SITES].map(|first| Frame::around(sites, first..first + SITES));
    let entry = covariance.between((sites, 0..1), (sites, SITES..SITES + 1)).get(0, 0);
    assert!(entry.abs() <= bound.largest(a.gap(&b)));

    let scale = bound.largest(0.0);
    let tolerance = scale * 10f64.powf(rng.random_range(-15.0..-3.0));
    let most = [Some([MAX_ORDER; 3]), Some([MAX_ORDER; 3]).filter(|_| !case.is_multiple_of(3))];
    let (orders, error) = bound.choose([(&a, most[0]), (&b, most[1])], tolerance)?;
    assert!(error <= tolerance && error == bound.error([(&a, orders[0]), (&b, orders[1])]));
    if orders.iter().flatten().any(|&orders| rank(orders) > 1_000) {
        return None;
    }
    let rounding = 1e-15 * scale * orders.iter().flatten().map(|&orders| lebesgue(orders)).sum::<f64>();
    let found = worst_error(covariance, sites, orders);
    assert!(found <= error + rounding, "case {case}, {model}, {orders:?}: {found:e} is over {error:e}");
    (error > 1e4 * rounding).then_some(found / error)
}

fn summarize(mut ratios: Vec<f64>) {
    ratios.sort_by(f64::total_cmp);
    let (median, most) = (ratios[ratios.len() / 2], ratios[ratios.len() - 1]);
    println!("{} cases: the error is {median:.1e} of its bound, and at most {most:.1e}", ratios.len());
    assert!(ratios.len() > 500 && median > 1e-4);
}

#[test]
fn interpolating_through_an_inner_frame_adds_no_error() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for is_spherical in [false, true].repeat(20) {
        let (sites, _) = draw(&mut rng, is_spherical);
        let (outer, inner) = (Frame::around(&sites, 0..SITES), Frame::around(&sites, 0..5));
        let (orders, inner_orders) = ([5, 4, 2], [6, 4, 2]);
        let transfer = outer.transfer(orders, &inner, inner_orders);
        let direct = outer.lagrange(&sites, 0..1, orders);
        let first = inner.lagrange(&sites, 0..1, inner_orders);
        for (node, direct) in direct.iter().enumerate() {
            assert!((dot(&first, transfer[node..].iter().step_by(rank(orders))) - direct).abs() < 1e-12);
        }
    }
}

/// A leaf of the tree can hold the edge of a town and some outliers, and be near other parts of that town.
#[test]
fn outliers_among_the_sites_of_one_side_cost_no_digits() {
    let covariance = Covariance::new(&Model::matern(1.0, 3.0, 1.5, 0.0));
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let [town, mut edge] = [0.0, 5.0].map(|x| scatter(&mut rng, [x, 0.0, 0.0], [0.5, 0.0, 0.0]));
    edge[5..].iter_mut().for_each(|site| site[0] *= 1e9);
    let orders = Some([16, 1, 1]);
    for (sides, orders) in [([&town, &edge], [orders, None]), ([&edge, &town], [None, orders])] {
        let sites = Sites::from_points(sides.into_iter().flatten().copied().collect::<Vec<_>>());
        assert!(worst_error(&covariance, &sites, orders) < 1e-14);
        assert!(worst_error(&covariance, &sites, [None; 2]) < 1e-15);
    }
}
