//! The covariance against an independent Bessel function, and tiles against single entries.

use covariance::{Covariance, Model};
use geometry::{Sites, curve_order};
use proptest::prelude::*;

fn model(smoothness: f64, range: f64) -> Covariance {
    Covariance::new(&Model::matern(1.0, range, smoothness, 0.25))
}

#[test]
fn agrees_with_mpmath() {
    let mut worst = 0f64;
    for line in include_str!("matern_table.csv").lines().skip(1) {
        let fields: Vec<f64> = line.split(',').map(|field| field.parse().unwrap()).collect();
        let [smoothness, range, square, expected] = fields[..] else { panic!("{line}") };
        let error = (model(smoothness, range).at_squared_distance(square) - expected).abs();
        assert!(error < 5e-16, "{line}: off by {error:e}");
        worst = worst.max(error);
    }
    println!("worst error {worst:e}");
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
