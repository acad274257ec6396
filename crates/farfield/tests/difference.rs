//! An expansion between two boxes is within the bound that it gives.

use std::sync::Arc;

use covariance::{Covariance, Model, Precise};
use farfield::{About, Aim, Expander, Expansion, Multipole, Surface};
use geometry::Sites;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{MOST_ORDER, PANEL, QUAD, Quad, TwofoldColumn};

/// Two cells of sixteen sites. Most lie in the corners, where an interpolant is at its worst.
fn two_cells(rng: &mut ChaCha8Rng, unit: f64) -> Sites {
    let (axes, is_spherical) = (rng.random_range(1..=3), rng.random_ratio(1, 5));
    let apart = 10f64.powf(rng.random_range(0.3..2.0));
    let mut points = Vec::new();
    for cell in 0..2 {
        let mut draw = |axis: usize| {
            let half = if rng.random_ratio(1, 6) { 0.0 } else { 10f64.powf(rng.random_range(-1.5..0.0)) };
            let centre = f64::from(cell) * apart * rng.random_range(-1.0..1.0);
            if axis < axes { (centre, half) } else { (0.0, 0.0) }
        };
        let sides = [draw(0), draw(1), draw(2)];
        let mut within =
            |(centre, half): (f64, f64)| centre + half * rng.random_range(-3.0..3.0f64).clamp(-1.0, 1.0);
        points.extend((0..PANEL).map(|_| sides.map(&mut within)));
    }
    match is_spherical {
        true => Sites::from_lon_lat(points.iter().map(|[x, y, _]| [x / 111.0 + 30.0, y / 111.0 + 40.0])),
        false => Sites::from_points(points.iter().map(|point| point.map(|x| unit * (x + 1e3)))),
    }
}

/// Each site by itself, but about the centre of a larger box, so that moments are moved too. On a surface they never are.
fn moments(expansion: &Expansion, sites: &Sites, cell: usize) -> Multipole {
    let own = cell * PANEL..(cell + 1) * PANEL;
    let points = own.clone().map(|site| (sites.point(site), [0.0; 2]));
    let cuboid = expansion.measured(expansion.cuboid_of_sites(sites, own.start), points);
    if let Some(about) = expansion.about(cuboid, sites, own) {
        // With a mass of 1, the bound is on the norm of all errors together.
        return about.finish(about.of_sites(cell * PANEL), |_| 1.0, 1.0);
    }
    let of_quad = |quad: usize| {
        let mut multipole = expansion.of_sites(sites, cell * PANEL, sites.len());
        multipole.moments.iter_mut().for_each(|lanes| lanes.0.rotate_left(quad * QUAD));
        multipole
    };
    expansion.joined(&std::array::from_fn(of_quad), 0)
}

#[test]
fn the_bound_holds_for_any_boxes_model_and_tolerance() {
    let (mut expanded, mut closest) = (0, 0.0f64);
    for seed in 0..3_000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let unit = [1.0, 1.0, 1e-60, 1e60][seed as usize % 4];
        let sites = two_cells(rng, unit);
        let range =
            10f64.powf(rng.random_range(0.0..4.0)) * if sites.degrees().is_some() { 1.0 } else { unit };
        let model = Model::matern(1.0, range, 10f64.powf(rng.random_range(-1.0..0.9)), 0.0);
        let (plain, tolerance) = (Covariance::new(&model), 10f64.powf(rng.random_range(-16.0..-5.0)));
        let (covariance, tolerance) = match seed < 1_500 {
            true => (Arc::new(plain), tolerance),
            false => (Arc::new(plain.centred().unwrap()), tolerance * 1e-4),
        };
        let accuracy = covariance.accuracy(&sites);
        let expander = Expander::new(covariance.clone(), accuracy, Surface::of(&sites)).unwrap();
        let expansion = Expansion::new(&sites, [PANEL].into_iter());
        let [a, b] = [0, 1].map(|cell| moments(&expansion, &sites, cell));
        let aim = Aim { wished: tolerance, needed: if seed % 3 == 0 { f64::INFINITY } else { tolerance } };
        let Some(plan) = expander.plan(&expansion, [&a.cuboid, &b.cuboid], aim, MOST_ORDER) else {
            continue;
        };
        let ([mut quads, mut some], mask) =
            ([[Quad::default(); PANEL]; 2], [1, 0x1011, 0x0033, 0x000d, 0x2140][seed as usize % 5]);
        let bound = expander.expand(&expansion, &plan, [&a, &b], (&mut quads, !0));
        assert_eq!(expander.expand(&expansion, &plan, [&a, &b], (&mut some, mask)), bound);
        for bit in (0..PANEL).filter(|bit| mask >> bit & 1 == 1) {
            let [some, all] = [some[bit], quads[bit]].map(|quad| quad.map(|column| column.map(f64::to_bits)));
            assert_eq!(some, all);
        }
        let mut exact = [TwofoldColumn::default(); PANEL];
        Precise::new(&model).unwrap().full_panel((&sites, 0..PANEL), (&sites, PANEL..2 * PANEL), &mut exact);
        for (r, c) in (0..PANEL * PANEL).map(|entry| (entry / PANEL, entry % PANEL)) {
            let entry = exact[c].get(r) - covariance.subtracted();
            let error = (entry - quads[c / QUAD * QUAD + r / QUAD][c % QUAD][r % QUAD]).hi.abs();
            let generated = covariance.at_squared_distance(sites.squared_distance(r, PANEL + c));
            assert!(
                (entry - generated).hi.abs() <= accuracy.absolute + accuracy.relative * entry.hi.abs(),
                "seed {seed}"
            );
            assert!(error <= bound, "seed {seed}: {error:e} is above {bound:e}");
            closest = closest.max(error / bound);
        }
        expanded += 1;
    }
    assert!(
        expanded > 1_800 && closest > 0.5,
        "{expanded} were expanded, and came within {closest} of their bounds"
    );
}

/// The probes get what the expansions leave of an answer's bound, so a series that overspends makes the check dearer.
#[test]
fn a_series_that_has_degrees_to_spare_keeps_to_its_tolerance() {
    let mut closest = 0.0f64;
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let site = |nth: usize| [(nth / PANEL * 6) as f64 + rng.random::<f64>(), rng.random(), 0.0];
        let sites = Sites::from_points((0..2 * PANEL).map(site));
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 10.0, 1.4, 0.0)));
        let expander = Expander::new(covariance.clone(), covariance.accuracy(&sites), Surface::of(&sites));
        let (expander, expansion) = (expander.unwrap(), Expansion::new(&sites, [PANEL].into_iter()));
        let [a, b] = [0, 1].map(|cell| moments(&expansion, &sites, cell));
        let tolerance = 10f64.powf(rng.random_range(-9.0..-5.0));
        let aim = Aim { wished: tolerance, needed: tolerance };
        let plan = expander.plan(&expansion, [&a.cuboid, &b.cuboid], aim, MOST_ORDER).unwrap();
        let bound = expander.expand(&expansion, &plan, [&a, &b], (&mut [Quad::default(); PANEL], !0));
        closest = closest.max(bound / tolerance);
    }
    assert!((0.8..1.02).contains(&closest), "{closest}");
}

/// Two caps of sixteen sites, from metres to thousands of kilometres wide. Some lie on a pole, and some nearly opposite each other.
fn two_caps(rng: &mut ChaCha8Rng) -> Sites {
    let (first, apart) =
        ([90.0, 0.0, rng.random_range(-90.0..90.0)][rng.random_range(0..3)], rng.random_range(0.0..1.0f64));
    let apart = 180.0 * [apart, apart.powi(12), 1.0 - apart.powi(4)][rng.random_range(0..3)];
    let mut places = Vec::new();
    for latitude in [first, first - apart] {
        let radius = (apart.min(100.0) * rng.random_range(0.0..0.25f64)).to_radians();
        for _ in 0..PANEL {
            let ((north, east), (up, out)) =
                (rng.random_range(0.0..7.0f64).sin_cos(), f64::to_radians(latitude).sin_cos());
            let [x, y, z] = [out - radius * north * up, radius * east, up + radius * north * out];
            places.push([y.atan2(x).to_degrees() + 170.0, z.atan2(x.hypot(y)).to_degrees()]);
        }
    }
    Sites::from_lon_lat(places)
}

/// Lemma 38(e). Both expansions drop the same terms, so narrowing is all that tells them and their bounds apart.
#[test]
fn narrow_moments_move_an_expansion_by_no_more_than_they_add_to_its_bound() {
    let (mut closest, mut mattered) = (0.0f64, 0);
    for seed in 0..1_500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let sites = if seed % 2 == 0 { two_caps(rng) } else { two_cells(rng, 1.0) };
        let range =
            sites.squared_distance(0, PANEL).sqrt().max(1e-9) * 10f64.powf(rng.random_range(-1.0..2.0));
        let model = Model::matern(1.0, range, 10f64.powf(rng.random_range(-1.0..0.7)), 0.0);
        let covariance = Arc::new(Covariance::new(&model).centred().unwrap());
        let Some(surface) = Surface::of(&sites) else { continue };
        let expander = Expander::new(covariance.clone(), covariance.accuracy(&sites), Some(surface)).unwrap();
        let (expansion, tolerance) =
            (Expansion::new(&sites, [PANEL].into_iter()), 10f64.powf(rng.random_range(-13.0..-6.0)));
        let mut cells = [0, 1].map(|cell| moments(&expansion, &sites, cell));
        let (aim, cuboids) =
            (Aim { wished: tolerance, needed: tolerance }, cells.each_ref().map(|it| it.cuboid));
        let Some(plan) = expander.plan(&expansion, cuboids.each_ref(), aim, MOST_ORDER) else { continue };
        let expand = |cells: &[Multipole; 2]| {
            let mut quads = [Quad::default(); PANEL];
            let bound = expander.expand(&expansion, &plan, cells.each_ref(), (&mut quads, !0));
            (quads.as_flattened().concat(), bound)
        };
        let (plain, bound) = expand(&cells);
        cells[..1 + seed as usize / 2 % 2].iter_mut().for_each(|cell| About::narrow(cell, 1.0));
        let (narrow, wider) = expand(&cells);
        let moved = plain.iter().zip(&narrow).map(|(a, b)| (a - b).powi(2)).sum::<f64>().sqrt();
        let noise = 2.0 * f64::EPSILON * tile::dot(&plain, &plain).sqrt();
        assert!(moved <= wider - bound + noise, "seed {seed}: {moved:e}, {:e}", wider - bound);
        if moved > 2.0 * noise {
            (mattered, closest) = (mattered + 1, closest.max(moved / (wider - bound)));
        }
    }
    assert!(mattered > 50 && closest > 0.02, "{mattered} mattered, and came within {closest}");
}

#[test]
fn on_the_sphere_it_holds_at_any_angle_for_derivatives_too_and_checksums_agree() {
    let (mut expanded, mut summed, mut closest) = (0, 0, 0.0f64);
    for seed in 0..1_500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let sites = two_caps(rng);
        let range =
            sites.squared_distance(0, PANEL).sqrt().max(1e-9) * 10f64.powf(rng.random_range(-1.5..2.0));
        let plain = Covariance::new(&Model::matern(1.0, range, 10f64.powf(rng.random_range(-1.0..1.0)), 0.0));
        let covariance = Arc::new(match seed % 4 {
            index @ (1 | 2) => plain.relative_derivative(index as usize),
            _ => plain.centred().unwrap(),
        });
        let (accuracy, tolerance) = (covariance.accuracy(&sites), 10f64.powf(rng.random_range(-15.0..-4.0)));
        let expander = Expander::new(covariance.clone(), accuracy, Some(Surface::Sphere)).unwrap();
        let expansion = Expansion::new(&sites, [PANEL].into_iter());
        let [a, b] = [0, 1].map(|cell| moments(&expansion, &sites, cell));
        let aim = Aim { wished: tolerance, needed: tolerance };
        let Some(plan) = expander.plan(&expansion, [&a.cuboid, &b.cuboid], aim, MOST_ORDER) else {
            continue;
        };
        let (mut quads, mask) = ([Quad::default(); PANEL], rng.random::<u16>() | 1);
        let checksum = expander.checksum(&plan, [&a, &b], (&mut quads, mask));
        let bound = expander.expand(&expansion, &plan, [&a, &b], (&mut quads, !0));
        let beyond_entry = |entry: usize| {
            let (r, c) = (entry / PANEL, entry % PANEL);
            let entry = covariance.at_squared_distance(sites.squared_distance(r, PANEL + c));
            let own = match covariance.is_derivative() {
                true => covariance.derivative_error(&sites),
                false => accuracy.absolute + accuracy.relative * entry.abs(),
            };
            ((entry - quads[c / QUAD * QUAD + r / QUAD][c % QUAD][r % QUAD]).abs() - own)
                .clamp(0.0, f64::MAX)
                .powi(2)
        };
        let error = (0..PANEL * PANEL).map(beyond_entry).sum::<f64>().sqrt();
        // A pair that is dropped has a bound for each entry. Only a series has a checksum.
        let bound_on_all = if checksum.is_some() { bound } else { bound * PANEL as f64 };
        assert!(error <= bound_on_all, "seed {seed}: {error:e} is above {bound_on_all:e}");
        expanded += 1;
        if let Some(checksum) = checksum {
            for (nth, sum) in checksum.sum.as_flattened().iter().enumerate() {
                let bits = (0..PANEL).filter(|bit| tile::hull(mask) >> bit & 1 == 1);
                let gap = bits.map(|bit| quads[bit].as_flattened()[nth]).sum::<f64>() - sum;
                assert!(gap.abs() <= checksum.slack && checksum.error == bound, "seed {seed}");
            }
            (summed, closest) = (summed + 1, closest.max(error / bound));
        }
    }
    assert!(
        expanded > 900 && summed > 500 && closest > 0.3,
        "{expanded}, {summed} with checksums, within {closest}"
    );
}
