//! The covariance that the blocks imply, computed exactly and held against the model's.

use geometry::Sites;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use tile::{Dense, Original, Strided, Twofold};

use super::blocks::Blocks;
use super::conditional::{Field, JITTER};
use crate::{Covariance, Model};

/// New sites. The mean of each run of [`REGION`] is held too, and so is that of all.
const NEW: usize = 400;
const REGION: usize = 20;

/// The `nth` site of the data, or else a new site.
fn site(layout: &str, nth: Option<usize>, random: &mut ChaCha8Rng) -> [f64; 4] {
    let ([u, v, w], [a, b]): ([f64; 3], [f64; 2]) =
        (random.random(), [(); 2].map(|()| random.sample(StandardNormal)));
    let fixed =
        |count: usize| ChaCha8Rng::seed_from_u64((nth.unwrap_or(0) % count) as u64).random::<[f64; 3]>();
    let on_sphere = |lon: f64, lat: f64, time| {
        [lon.cos() * lat.cos() / 3.0, lon.sin() * lat.cos() / 3.0, time, lat.sin() / 3.0]
    };
    match (layout, nth) {
        ("lines", Some(nth)) => [u, (nth % 6) as f64 / 6.0 + 0.08, 0.0, 0.0],
        ("tracks", Some(_)) => {
            [u, fixed(7)[0] + (u - 0.5) * (fixed(7)[1] - 0.5) + 0.03 * (20.0 * u).sin(), 0.0, 0.0]
        }
        ("swaths", Some(nth)) => [(nth % 3) as f64 / 3.0 + 0.2 * u + 0.03 * v, u, 0.0, 0.0],
        ("clusters", Some(_)) => {
            let [x, y, size] = fixed(15);
            let spread = 10_f64.powf(-1.5 - 3.0 * size);
            [x + spread * a, y + spread * b, 0.0, 0.0]
        }
        ("wells", Some(_)) => [fixed(20)[0], fixed(20)[1], u, 0.0],
        ("wells" | "cube", _) => [u, v, w, 0.0],
        ("replicates", Some(nth)) => [u, (nth % 5) as f64 / 5.0, 1e3 * (nth % 3) as f64, 0.0],
        ("replicates", None) => [u, v, 1e3 * (3.0 * w).floor(), 0.0],
        ("orbits in time", Some(_)) => on_sphere(47.0 * u, 1.2 * (50.0 * u).sin(), u / 2.0),
        ("orbits in time", None) => on_sphere(6.3 * u, (2.0 * v - 1.0).asin(), w / 2.0),
        _ => [u, v, 0.0, 0.0],
    }
}

/// For each new site and region: the standard error of the simulated kriging error, over the right one. Kriging is
/// from the `used` sites of the data that come first.
fn ratios(points: &[[f64; 4]], used: usize, model: Model) -> Vec<f64> {
    let sites = Sites::from_placed(points.iter().map(|point| point.map(Twofold::from)), Default::default());
    let (covariance, data, width) = (Covariance::new(&model), NEW..NEW + used, NEW + NEW / REGION + 1);
    let regions = (0..NEW).step_by(REGION).map(|first| first..first + REGION);
    let sums =
        Vec::from_iter((0..NEW).map(|site| site..site + 1).chain(regions).chain(std::iter::once(0..NEW)));
    let (between, among) = (
        covariance.between((&sites, 0..NEW), (&sites, data.clone())),
        covariance.between((&sites, 0..NEW), (&sites, 0..NEW)),
    );
    let mut weights =
        Dense::from_fn(width, used, |r, c| sums[r].clone().map(|site| between.get(site, c)).sum());
    let mut factor = covariance.tile(&sites, data.clone(), data);
    factor.cholesky().unwrap();
    let factor = Original::from(factor);
    let squares = |rows: &Dense, r: usize| (0..used).map(|c| rows.get(r, c).powi(2)).sum::<f64>();
    weights.solve_transposed(factor.whole());
    let prior = |r: usize| {
        itertools::iproduct!(sums[r].clone(), sums[r].clone()).map(|(a, b)| among.get(a, b)).sum::<f64>()
    };
    let exact =
        Vec::from_iter((0..width).map(|r| prior(r) + JITTER * sums[r].len() as f64 - squares(&weights, r)));
    weights.solve(factor.whole());

    // Each error is a sum over sites. Going back through the blocks makes it a sum over independent normals.
    let mut terms = vec![0.0; points.len() * width];
    for (r, sum) in sums.iter().enumerate() {
        sum.clone().for_each(|site| terms[site * width + r] = 1.0);
        (0..used).for_each(|c| terms[(NEW + c) * width + r] = -weights.get(r, c));
    }
    let mut implied = Vec::from_iter((0..width).map(|r| (model.nugget() - JITTER) * squares(&weights, r)));
    let blocks = Blocks::new(&sites);
    let conditionals = Vec::from_iter(
        Field::new(&blocks, &sites, model, [model.nugget() / points.len() as f64, JITTER])
            .conditionals(super::Room::AMPLE)
            .map(Result::unwrap),
    );
    for block in conditionals.iter().rev() {
        let own = block.members().iter().flat_map(|&site| &terms[site as usize * width..][..width]);
        let (own, mut passed) = (Vec::from_iter(own.copied()), vec![0.0; block.sites.len() * width]);
        tile::add_matrix_product(
            &mut passed,
            Strided::by_rows(&block.weights, block.sites.len()).transposed(),
            &own,
            width,
        );
        for (nth, (&site, passed)) in block.sites.iter().zip(passed.chunks(width)).enumerate() {
            for (r, term) in passed.iter().enumerate() {
                if nth < block.neighbours {
                    terms[site as usize * width + r] += term
                } else {
                    implied[r] += term * term
                }
            }
        }
    }
    implied.iter().zip(exact).map(|(implied, exact)| (implied / exact).sqrt()).collect()
}

#[test]
fn every_site_and_region_has_its_standard_error() {
    let models = [(0.2, 0.5, 0.05), (0.08, 2.5, 0.05), (0.1, 4.5, 1e-6)].into_iter().cycle();
    let layouts = ["lines", "tracks", "swaths", "clusters", "wells", "cube", "replicates", "orbits in time"];
    for (layout, (range, smoothness, nugget)) in layouts.into_iter().zip(models.skip(2)) {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut points = Vec::from_iter((0..NEW).map(|_| site(layout, None, &mut random)));
        points.sort_by(|a, b| a[0].total_cmp(&b[0]));
        points.extend((0..6_000).map(|nth| site(layout, Some(nth), &mut random)));
        for (nth, ratio) in
            ratios(&points, 2_500, Model::matern(1.0, range, smoothness, nugget)).iter().enumerate()
        {
            assert!((ratio - 1.0).abs() < 0.005, "{layout}: sum {nth} has {ratio} times its standard error");
        }
    }
}

/// For a very smooth field at so many `sites` of a cube, of which kriging has `used` some.
fn assert_right_in_a_cube(sites: usize, used: usize, nugget: f64) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let points = Vec::from_iter((0..NEW + sites).map(|_| site("cube", None, &mut random)));
    let ratios = ratios(&points, used, Model::matern(1.0, 0.03, 10.0, nugget));
    let worst = ratios.iter().map(|ratio| (ratio - 1.0).abs()).fold(0.0, f64::max);
    assert!(worst < 0.007, "a standard error is off by {worst}");
}

#[test]
fn a_very_smooth_field_in_a_cube_has_its_standard_errors() {
    assert_right_in_a_cube(9_000, 2_500, 1e-6);
}

#[test]
fn so_has_one_with_more_sites_and_next_to_no_noise() {
    assert_right_in_a_cube(13_000, 4_000, 1e-8);
}

#[test]
fn sites_that_coincide_or_nearly_do_are_drawn() {
    for count in [1, 2, 17, 2_500] {
        // Each place is listed twice, and the places differ only below the last digit of a double.
        let point = |nth: usize| {
            [Twofold { hi: 1.0, lo: (nth / 2) as f64 * 1e-21 }, 0.0.into(), 0.0.into(), 0.0.into()]
        };
        let sites = Sites::from_placed((0..2 * count).map(point), Default::default());
        let draw = &super::draws_at(&sites, Model::matern(1e80, 1.0, 2.5, 0.0), 1, 1).unwrap()[0];
        assert!(draw.chunks(2).all(|pair| pair[0] == pair[1] && (pair[0] - draw[0]).abs() < 1e36));
        assert!((1e37..1e41).contains(&draw[0].abs()));
    }
}

#[test]
fn more_draws_leave_the_first_as_they_were() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let sites = Sites::from_points((0..2_500).map(|_| [random.random(), random.random(), 0.0]));
    let draws = |count| super::draws_at(&sites, Model::matern(2.0, 0.1, 1.5, 0.1), count, 1).unwrap();
    assert!(draws(2) == draws(300)[..2]);
}
