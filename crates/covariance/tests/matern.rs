//! The covariance against an independent Bessel function, and tiles against single entries.

use covariance::{Covariance, Model, Precise};
use geometry::{Sites, curve_order};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{PANEL, Twofold, TwofoldColumn};

fn model(smoothness: f64, range: f64) -> Covariance {
    Covariance::new(&Model::matern(1.0, range, smoothness, 0.25))
}

#[test]
fn every_grade_agrees_with_mpmath() {
    let mut worst = [0f64; 3];
    for line in include_str!("matern_table.csv").lines().skip(1) {
        let fields: Vec<f64> = line.split(',').map(|field| field.parse().unwrap()).collect();
        let [smoothness, range, distance, hi, lo] = fields[..] else { panic!("{line}") };
        let (covariance, sites) =
            (model(smoothness, range), Sites::from_points([[0.0; 3], [distance, 0.0, 0.0]]));
        let (precise, [mut short, mut full]) =
            (Precise::new(covariance.model()).unwrap(), [[TwofoldColumn::default()]; 2]);
        precise.panel((&sites, 0..1), (&sites, 1..2), &mut short);
        precise.full_panel((&sites, 0..1), (&sites, 1..2), &mut full);
        let entries = [covariance.tile(&sites, 0..1, 1..2).get(0, 0).into(), short[0].get(0), full[0].get(0)];
        // Half of each precise grade's bound is set aside for sums.
        let bounds = [covariance.entry_error(&sites), Precise::ACCURACY / 2.0, Precise::FULL_ACCURACY / 2.0];
        for ((entry, bound), worst) in entries.into_iter().zip(bounds).zip(&mut worst) {
            let error = (entry - Twofold { hi, lo }).hi.abs();
            assert!(error <= bound, "{line}: off by {error:e}, over {bound:e}");
            *worst = worst.max(error);
        }
    }
    println!("worst errors {worst:?}");
}

/// Distances are spread evenly in their logarithm, so that every piece of the usual octaves is met.
#[test]
fn each_grade_is_within_its_bound_of_the_next() {
    const COUNT: usize = 8_000;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (smoothness, axes) in itertools::iproduct!([0.01, 0.3, 0.5, 1.0, 1.7, 4.0, 10.0], 2..=4) {
        let points = (0..PANEL + COUNT).map(|index| {
            let size = if index < PANEL { 1e-2 } else { rng.random_range(-7.0..5.0_f64).exp2() };
            [0, 1, 2].map(|axis| if axis < axes { size * rng.random_range(-1.0..1.0) } else { 0.0 })
        });
        let sites = match axes {
            4 => Sites::from_lon_lat(points.map(|[lon, lat, _]| [lon / 100.0 + 17.0, lat / 100.0 - 40.0])),
            _ => Sites::from_points(points),
        };
        let model = Model::matern(rng.random_range(1.0..1.1), rng.random_range(0.5..1.0), smoothness, 0.0);
        let (covariance, precise) = (Covariance::new(&model), Precise::new(&model).unwrap());
        let (rows, cols) = ((&sites, 0..PANEL), (&sites, 0..PANEL + COUNT));
        let [mut short, mut full] = [(); 2].map(|()| vec![TwofoldColumn::default(); PANEL + COUNT]);
        precise.panel(rows.clone(), cols.clone(), &mut short);
        precise.full_panel(rows.clone(), cols.clone(), &mut full);
        let rounded = covariance.between(rows, cols);
        let worst = |entry: &dyn Fn(usize, usize) -> Twofold| {
            let all = itertools::iproduct!(0..PANEL, 0..full.len());
            all.map(|(r, c)| (entry(r, c) - full[c].get(r)).hi.abs()).fold(0.0, f64::max)
        };
        let shares = [
            worst(&|r, c| rounded.get(r, c).into()) / covariance.entry_error(&sites),
            worst(&|r, c| short[c].get(r)) / (model.variance() * Precise::ACCURACY / 2.0),
        ];
        println!("smoothness {smoothness}, {} parts: shares of the bounds {shares:.2?}", sites.parts_used());
        assert!(shares.iter().all(|&share| share <= 1.0));
    }
}

/// Lemma 27, from where an entry is all but zero to where the correlation is.
#[test]
fn centred_entries_are_within_their_bound() {
    const COUNT: usize = 4_000;
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for (smoothness, axes) in itertools::iproduct!([0.01, 0.3, 0.5, 1.0, 1.7, 4.0, 10.0], 2..=4) {
        let points = (0..PANEL + COUNT).map(|index| {
            let size = if index < PANEL { 1e-12 } else { rng.random_range(-40.0..10.0_f64).exp2() };
            [0, 1, 2].map(|axis| if axis < axes { size * rng.random_range(-1.0..1.0) } else { 0.0 })
        });
        let sites = match axes {
            4 => Sites::from_lon_lat(points.map(|[lon, lat, _]| [lon / 100.0 + 17.0, lat / 100.0 - 40.0])),
            _ => Sites::from_points(points),
        };
        let model = Model::matern(rng.random_range(1.0..1.1), rng.random_range(0.5..1.0), smoothness, 0.0);
        let centred = Covariance::new(&model).centred().unwrap();
        let (rows, cols) = ((&sites, 0..PANEL), (&sites, 0..PANEL + COUNT));
        let mut full = vec![TwofoldColumn::default(); PANEL + COUNT];
        Precise::new(&model).unwrap().full_panel(rows.clone(), cols.clone(), &mut full);
        let (entries, accuracy) = (centred.between(rows, cols), centred.accuracy(&sites));
        let share = |(r, c): (usize, usize)| {
            let error = (full[c].get(r) - centred.subtracted() - entries.get(r, c)).hi.abs();
            error / (accuracy.relative * entries.get(r, c).abs() + accuracy.absolute)
        };
        let worst = itertools::iproduct!(0..PANEL, 0..full.len()).map(share).max_by(f64::total_cmp).unwrap();
        println!("smoothness {smoothness}, {} parts: {worst:.2} of the bound", sites.parts_used());
        assert!(worst <= 1.0);
    }
}

/// The reference is a difference of fourth order in double-double, with a step of its own, at each distance.
#[test]
fn derivatives_are_within_their_bound() {
    const COUNT: usize = 4_000;
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for (smoothness, index) in itertools::iproduct!([0.01, 0.3, 0.5, 1.0, 1.7, 4.0, 9.9], [1, 2]) {
        let points = (0..PANEL + COUNT).map(|index| {
            let size = if index < PANEL { 1e-9 } else { rng.random_range(-25.0..6.0_f64).exp2() };
            [size, size, 0.0].map(|size| size * rng.random_range(-1.0..1.0))
        });
        let sites = Sites::from_points(points);
        let model = Model::matern(rng.random_range(1.0..1.1), rng.random_range(0.5..1.0), smoothness, 0.0);
        let (rows, cols) = ((&sites, 0..PANEL), (&sites, PANEL..PANEL + COUNT));
        let (name, value) = (model.names().nth(index).unwrap(), model.values()[index]);
        let step = (value.log2().floor() - 20.0).exp2();
        let [far_below, below, above, far_above] = [-2.0, -1.0, 1.0, 2.0].map(|steps| {
            let mut entries = vec![TwofoldColumn::default(); COUNT];
            let precise = Precise::new(&model.with(name, value + steps * step)).unwrap();
            precise.full_panel(rows.clone(), cols.clone(), &mut entries);
            entries
        });
        let derivative = Covariance::new(&model).relative_derivative(index);
        let entries = derivative.between(rows, cols);
        let error = |(r, c): (usize, usize)| {
            let rise =
                (above[c].get(r) - below[c].get(r)) * 8.0 - (far_above[c].get(r) - far_below[c].get(r));
            (rise / (12.0 * step) * model.unit(index) - entries.get(r, c)).hi.abs()
        };
        let worst = itertools::iproduct!(0..PANEL, 0..COUNT).map(error).fold(0.0, f64::max);
        let share = worst / derivative.derivative_error(&sites);
        println!("smoothness {smoothness}, by {name}: off by {worst:.1e}, or {share:.2} of the bound");
        assert!(share <= 1.0);
    }
}

#[test]
fn forms_keep_what_cancels_between_close_points() {
    // Two points 1e-19 apart, which one double cannot tell apart. Their difference has variance 2 (1 - exp(-d)).
    let points =
        (0..150).map(|index| [Twofold { hi: 1.0, lo: f64::from(index % 2) * 1e-19 }, 2.0.into(), 3.0.into()]);
    let sites = Sites::from_precise_points(points);
    let signs: Vec<Twofold> = (0..150).map(|index| f64::from(index % 2 * 2 - 1).into()).collect();
    let (ones, precise) = (vec![1.0.into(); 150], Precise::new(&Model::matern(1.0, 1e-3, 0.5, 9.0)).unwrap());
    let forms =
        precise.forms((&sites, 2..22), (&sites, 0..150), &[&signs[2..22], &ones[2..22]], &[&signs, &ones]);
    let expected = [
        Twofold::from(750.0 * 2e-16),
        Twofold::ZERO,
        Twofold::ZERO,
        Twofold::sum_of(3000.0, -1500.0 * 1e-16),
    ];
    for (form, expected) in forms.into_iter().zip(expected) {
        assert!((form - expected).hi.abs() <= 3000.0 * Precise::ACCURACY, "{form:?}");
    }
}

#[test]
fn every_piece_matches_the_closed_forms() {
    let (rough, smooth) = (model(0.5, 1.0), model(2.5, 1.0));
    for step in -40_000..5_000 {
        let square = (f64::from(step) / 503.0).exp2();
        let d = square.sqrt();
        assert!((rough.at_squared_distance(square) - (-d).exp()).abs() < 4e-16, "{d}");
        let expected = (1.0 + d + square / 3.0) * (-d).exp();
        assert!((smooth.at_squared_distance(square) - expected).abs() < 7e-16, "{d}");
    }
}

#[test]
fn falls_from_the_variance_to_zero_at_the_limits_of_every_parameter() {
    for smoothness in [f64::from_bits(1), 1e-3, 1.0, 10.0] {
        for range in [1e-50, 1.0, 1e50] {
            let covariance = model(smoothness, range);
            let mut last = covariance.at_squared_distance(0.0);
            assert_eq!(last, 1.0);
            for power in (-190..=110).step_by(3) {
                let next = covariance.at_squared_distance(10f64.powi(power));
                assert!(
                    next == 0.0 || (1e-90..=last).contains(&next),
                    "{smoothness} {range} {power}: {next}"
                );
                last = next;
            }
            assert_eq!(last, 0.0);
        }
    }
}

#[test]
fn an_offset_costs_no_accuracy() {
    let grid =
        |offset: f64| Sites::from_points((0..40).map(|i| [offset + f64::from(i) / 64.0, -offset, 0.0]));
    let covariance = model(0.8, 0.3);
    let (near, far) = (covariance.tile(&grid(0.0), 0..40, 0..40), covariance.tile(&grid(1e9), 0..40, 0..40));
    assert!(near.panels().eq(far.panels()));
}

proptest! {
    /// Also holds the vector kernel to the portable one's bits, and so proves symmetry.
    #[test]
    fn tiles_are_made_of_single_entries(
        points in prop::collection::vec((prop::array::uniform3(-1.0..1.0f64), -12..2), 2..150),
        clustered: bool,
        geometry in 0..3,
        smoothness in 0.05..10.0,
        cuts in prop::array::uniform2(0.0..1.0f64),
    ) {
        let mut points: Vec<_> = points.into_iter().map(|([x, y, z], power)| {
            let scale = if clustered { 10f64.powi(power) } else { 0.1 };
            [x * scale + x.signum(), y * scale, if geometry == 0 { 0.0 } else { z * scale }]
        }).collect();
        points.push(points[0]);
        let sites = match geometry {
            2 => Sites::from_lon_lat(points.iter().map(|&[lon, lat, _]| [lon / 100.0, 40.0 + lat / 100.0])),
            _ => Sites::from_points(points),
        };
        let sites = sites.select(&curve_order(&sites));
        let [top, left] = cuts.map(|cut| (cut * sites.len() as f64) as usize);
        let covariance = model(smoothness, 0.2);
        let expected = tile::Dense::from_fn(sites.len() - top, sites.len() - left, |row, col| {
            let square = sites.squared_distance(left + col, top + row);
            covariance.at_squared_distance(square) + if top + row == left + col { 0.25 } else { 0.0 }
        });
        prop_assert!(covariance.tile(&sites, top..sites.len(), left..sites.len()).panels().eq(expected.panels()));
    }
}

proptest! {
    /// It is nearly attained from zero, at a smoothness just below one half.
    #[test]
    fn no_step_changes_the_correlation_by_more_than_its_largest_change(
        smoothness in prop_oneof![0.01..0.5, 0.49..0.51, 0.5..10.0],
        [from, step, later] in proptest::array::uniform3(-40.0..1.0_f64),
    ) {
        let ([from, step, later], model) = ([from, step, later].map(f64::exp), Model::matern(1.0, 1.0, smoothness, 0.0));
        let covariance = Covariance::new(&model);
        for (from, at) in [(0.0, 0.0), (0.0, from), (from, from), (from, from + later)] {
            let [near, far] = [at, at + step].map(|r| covariance.at_squared_distance(r * r));
            prop_assert!(near - far <= model.family().largest_change(model.shape(), from, step) + 1e-15);
        }
    }
}
