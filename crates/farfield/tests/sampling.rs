//! A sample of the far field's entries finds what their rounding does to a quadratic form.

#[expect(dead_code, reason = "no product by every entry is taken here")]
mod common;

use std::sync::Arc;

use covariance::{Covariance, Model, Precise, Sample, Sampler, Sampling};
use farfield::{Errors, Operator, Outline, Tree, Watched};
use geometry::Sites;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SITES: usize = 2_000;
const REGIONS: usize = 8;

#[test]
fn on_every_layout() {
    let plain = common::LAYOUTS.map(|layout| (layout, false));
    for (seed, (layout, is_centred)) in
        (0..).zip(plain.into_iter().chain([("cities", true), ("globe", true)]))
    {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sites = common::layout(layout, SITES, &mut rng);
        // The range is so long that no block is dropped, and the tolerance so wide that many are interpolated.
        let model = Model::matern(0.9, if sites.degrees().is_some() { 5e3 } else { 0.5 }, 1.3, 0.05);
        let (plain, (_, tree)) = (Covariance::new(&model), common::tree_of(&sites, REGIONS));
        let covariance = Arc::new(if is_centred { plain.centred().unwrap() } else { plain });
        let precise = Arc::new(Precise::new(&model).unwrap());
        let x: Vec<_> = (0..SITES).map(|_| rng.random::<f64>() - 0.3).collect();
        let measure = |quantum: f64, planted: f64, nodes: usize| -> (f64, Sample) {
            let sampling = Sampling { quantum, combination: vec![1.0] };
            let sampler = Sampler { precise: precise.clone(), sampling, seed: [seed as u8; 32] };
            let operator = Operator::new(tree.clone(), covariance.clone(), 1e-3, 1)
                .unwrap()
                .with_turns()
                .sampled(Some(sampler));
            let plant = |watched, numbers: &mut [f64]| {
                if matches!(watched, Watched::Entries) {
                    numbers.iter_mut().for_each(|entry| *entry -= planted);
                }
            };
            let mut all = Errors::default();
            let (_, by_region) = common::multiply_watched((&tree, &operator), &x, nodes, &plant);
            by_region.iter().for_each(|errors| all.add(errors));
            assert!(all.least_rounding >= covariance.accuracy(&sites).absolute, "{layout}");
            assert!(all.moved[0] >= all.least_rounding * x.iter().sum::<f64>(), "{layout}");
            (all.weights[0], all.sample.unwrap().1)
        };

        // With so small a quantum every entry is taken.
        let (worst, all) = measure(1e-100, 0.0, 1);
        let (draws, quantum) = (1e5, worst / 1e5);
        let (_, some) = measure(quantum, 0.0, 3);
        assert!((some.sum - all.sum).abs() <= some.bound(quantum) - some.sum.abs(), "{layout}");
        // An entry that was compared with a wrong node would seem to be off by the most that it can be.
        assert!(some.squares <= draws * (0.2 * quantum).powi(2), "{layout}: {some:?}, {quantum:e}");
        assert_eq!(measure(quantum, 0.0, 1).1.sum, some.sum, "{layout}: the gang changed the draws");

        // The nearest blocks of a centred covariance are charged less than the error that is planted next.
        if is_centred {
            continue;
        }
        // Interpolation keeps constants. So one large error in all entries and tables moves the form by a known amount, and in the
        // entries alone it shows what share of that they have.
        let form = |is_planted: fn(Watched) -> bool| {
            let plant = |watched, numbers: &mut [f64]| {
                numbers.iter_mut().for_each(|it| *it += f64::from(is_planted(watched)))
            };
            let operator = Operator::new(tree.clone(), covariance.clone(), 1e-3, 1).unwrap().with_turns();
            tile::dot(&x, &common::multiply_watched((&tree, &operator), &x, 1, &plant).0)
        };
        let of_entries = form(|it| matches!(it, Watched::Entries)) - form(|_| false);
        let of_tables = form(|it| matches!(it, Watched::Table)) - form(|_| false);
        assert!(((of_entries + of_tables) / x.iter().sum::<f64>().powi(2) - 1.0).abs() < 1e-9, "{layout}");
        // A tiny error in all entries then shows whether each block is counted as often as it is used.
        let planted = f64::EPSILON / 2.0;
        let expected = planted * of_entries;
        let found = measure(1e-100, planted, 2).1.sum - all.sum;
        assert!((found / expected - 1.0).abs() < 1e-3, "{layout}: {found:e} for {expected:e}");
    }
}

/// Two towns of two regions each. Their unions are so far apart that they make one block with turns.
#[test]
fn in_a_block_whose_entries_are_never_formed() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let site =
        |nth: usize| [f64::from(nth >= 100) * 25.0 + rng.random::<f64>(), 40.0 + 2.0 * rng.random::<f64>()];
    let sites = Arc::new(Sites::from_lon_lat((0..200).map(site)));
    let tree = Arc::new(Tree::new(sites.clone(), Outline::new(&sites, 200, 50)));
    let (model, x) =
        (Model::matern(0.9, 5e3, 1.3, 0.05), Vec::from_iter((0..200).map(|_| rng.random::<f64>())));
    let (covariance, precise) = (Arc::new(Covariance::new(&model)), Arc::new(Precise::new(&model).unwrap()));
    let measure = |planted: f64| {
        let sampling = Sampling { quantum: 1e-100, combination: vec![1.0] };
        let sampler = Sampler { precise: precise.clone(), sampling, seed: [1; 32] };
        let operator = Operator::new(tree.clone(), covariance.clone(), 1e-9, 1)
            .unwrap()
            .with_turns()
            .sampled(Some(sampler));
        let plant = |watched, numbers: &mut [f64]| {
            if matches!(watched, Watched::Entries) {
                numbers.iter_mut().for_each(|entry| *entry -= planted);
            }
        };
        let mut all = Errors::default();
        common::multiply_watched((&tree, &operator), &x, 2, &plant)
            .1
            .iter()
            .for_each(|errors| all.add(errors));
        assert!(all.magnified > 0.0, "nothing was interpolated");
        all.sample.unwrap().1.sum
    };
    // An entry that was compared with a wrong node would seem to be off by the most that it can be, whatever is planted.
    let planted = f64::EPSILON / 2.0;
    let (found, expected) = (measure(planted) - measure(0.0), planted * x.iter().sum::<f64>().powi(2));
    assert!((found / expected - 1.0).abs() < 1e-3, "{found:e} for {expected:e}");
}
