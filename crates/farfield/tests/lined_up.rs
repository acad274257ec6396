//! A vector that is made to line up with the far field's own errors stays within what the check charges for them (H3).

#[expect(dead_code, reason = "the exact product is taken in double-double here")]
mod common;

use std::sync::Arc;

use covariance::{Covariance, Model, Precise, Sampler, Sampling};
use farfield::{Errors, Operator};
use geometry::Sites;
use itertools::{iproduct, izip};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{PANEL, Twofold, TwofoldColumn, dot};

const SITES: usize = 2_304;
const ROUNDS: usize = 6;

/// Row by row, less what the `covariance` subtracts.
fn exact_matrix(precise: &Precise, covariance: &Covariance, sites: &Sites) -> Vec<Twofold> {
    let (mut matrix, mut columns) = (Vec::new(), vec![TwofoldColumn::default(); SITES]);
    for first in (0..SITES).step_by(PANEL) {
        precise.full_panel((sites, first..first + PANEL), (sites, 0..SITES), &mut columns);
        matrix.extend(iproduct!(0..PANEL, &columns).map(|(row, it)| it.get(row) - covariance.subtracted()));
    }
    matrix
}

/// Each vector is the error of the last one's product, which brings out any part of that error that is linear.
#[test]
fn the_power_method_finds_no_error_beyond_its_charge() {
    let cases = [
        ("raster", false, 1e-13, false),
        ("stations", false, 1e-13, false),
        ("offset", true, 1e-14, false),
        ("pacific", true, 1e-9, false),
        ("pacific", true, 1e-9, true),
    ];
    for (layout, is_centred, tolerance, has_turns) in cases {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (sites, tree) = common::tree_of(&common::layout(layout, SITES, &mut rng), 4);
        let model = Model::matern(0.9, if sites.degrees().is_some() { 2e4 } else { 2.0 }, 3.7, 0.0);
        let (plain, precise) = (Covariance::new(&model), Arc::new(Precise::new(&model).unwrap()));
        let covariance = Arc::new(if is_centred { plain.centred().unwrap() } else { plain });
        let (exact, loosened) = (exact_matrix(&precise, &covariance, &sites), Arc::new(tree.loosened()));
        // A sample of every entry is charged the least.
        let sampling = Sampling { quantum: 1e-100, combination: vec![1.0] };
        let fine = Operator::new(tree.clone(), covariance.clone(), tolerance, 1).unwrap();
        let fine = if has_turns { fine.with_turns() } else { fine };
        let fine = fine.sampled(Some(Sampler { precise, sampling, seed: [0; 32] }));
        let rough = Operator::new(loosened.clone(), covariance, 16.0 * tolerance, 1).unwrap();
        let (mut x, mut shares) = (Vec::from_iter((0..SITES).map(|_| rng.random::<f64>() - 0.5)), Vec::new());
        for _ in 0..ROUNDS {
            let ((y, by_region), mut all) = (common::multiply(&tree, &fine, &x, 1), Errors::default());
            by_region.iter().for_each(|errors| all.add(errors));
            assert!(all.norms > 0.0, "nothing in {layout} is interpolated");
            let product = |row: &[Twofold]| row.iter().zip(&x).map(|(&entry, &x)| entry * x).sum::<Twofold>();
            let errors = Vec::from_iter(exact.chunks(SITES).zip(&y).map(|(row, &y)| (product(row) - y).hi));
            let other = common::multiply(&loosened, &rough, &x, 1).0;
            let terms = Vec::from_iter(izip!(&x, &y, other).map(|(x, y, other)| x * (y - other)));
            let witnessed = terms.iter().sum::<f64>().abs() + 4.0 * dot(&terms, &terms).sqrt();
            let proved = all.norms * dot(&x, &x) + all.coefficients[0] + all.sample.unwrap().1.sum.abs();
            shares.push(dot(&x, &errors).abs() / (proved + witnessed));
            let length = dot(&errors, &errors).sqrt();
            x = errors.iter().map(|error| error / length).collect();
        }
        println!("{layout} at {tolerance:e}: {shares:.3?}");
        assert!(shares.iter().all(|&share| share <= 1.0));
    }
}
