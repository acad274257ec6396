//! The far field agrees with every entry, within its bounds, on drawn layouts and models.

mod common;

use std::sync::Arc;

use covariance::{Covariance, Model};
use farfield::{Errors, Operator, Tree};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{Doubles, PANEL, dot};

/// What the error was of each bound: on the product's length, on the quadratic form, and on their mean squares.
fn shares_of_the_bounds(seed: u64, sites: usize) -> [f64; 3] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let sites = common::layout(common::LAYOUTS[seed as usize % common::LAYOUTS.len()], sites, &mut rng);
    let mut between = |low: f64, high: f64| low * (high / low).powf(rng.random());
    let unit = if sites.degrees().is_some() { 1e4 } else { 1.0 };
    let model = Model::matern(between(0.5, 2.0), unit * between(0.003, 3.0), between(0.1, 5.0), 0.1);
    let (tolerance, regions) = (between(1e-13, 1e-3), 1 << (between(1.0, 7.0) as u32 - 1));
    let (covariance, vectors) = (Covariance::new(&model), [1, 2, 3, 8, 24][rng.random_range(0..5)]);
    let entry_error = covariance.entry_error(&sites);
    // One in seven is the derivative by the smoothness, whose entries are less accurate.
    let (covariance, entry_error) =
        if seed % 7 == 6 { (covariance.derivative(2), 1e-14) } else { (covariance, entry_error) };
    let (covariance, tree) = (Arc::new(covariance), Arc::new(Tree::new(&sites, regions)));
    let operator = Operator::new(tree.clone(), covariance.clone(), tolerance, vectors).unwrap();

    let mut signs = |count| (0..count).map(|_| if rng.random() { 1.0 } else { -1.0 }).collect::<Vec<_>>();
    let x: Vec<_> =
        (0..regions).map(|region| Doubles::copy_of(&signs(tree.rows(region).len() * vectors))).collect();
    let product = common::multiply(&operator, &x, rng.random_range(1..=regions));
    let last = |all: &Doubles| all[vectors - 1..].iter().step_by(vectors).copied().collect::<Vec<_>>();
    let (x, sites): (Vec<_>, _) = (x.iter().flat_map(last).collect(), common::in_order(&sites, &tree));
    let exact =
        (0..x.len()).step_by(PANEL).flat_map(|row| common::by_every_entry(&covariance, &sites, row, &x));
    let errors: Vec<_> =
        product.iter().flat_map(|it| last(&it.0)).zip(exact).map(|(y, exact)| exact - y).collect();

    let mut all = Errors::default();
    product.iter().for_each(|(_, errors)| all.add(errors));
    let (n, weight, length) = (x.len() as f64, all.weights[vectors - 1].sqrt(), dot(&errors, &errors).sqrt());
    // The reference's entries are rounded too.
    let rounding = all.gain.sqrt() * weight + entry_error * n * n.sqrt();
    let form: f64 = product.iter().map(|(y, errors)| errors.norms * (y.len() / vectors) as f64).sum();
    [
        length / (all.norms * n.sqrt() + rounding),
        dot(&x, &errors).abs() / (form + weight * weight + entry_error * n * n),
        // For random signs, the length is about the Frobenius norm.
        length / (all.squares.sqrt() + n * all.magnified + entry_error * n * n.sqrt()),
    ]
}

fn agree(seeds: std::ops::Range<u64>, sites: usize) {
    let mut worst = [0f64; 3];
    for seed in seeds.clone() {
        let shares = shares_of_the_bounds(seed, sites + seed as usize);
        assert!(shares.iter().all(|&share| share <= 1.0), "seed {seed}: {shares:?}");
        worst = [0, 1, 2].map(|nth| worst[nth].max(shares[nth]));
    }
    println!("seeds {seeds:?} from {sites} sites: the worst shares of the bounds are {worst:?}");
}

#[test]
fn on_a_few_cases() {
    agree(0..40, 6_000);
}

#[test]
#[ignore = "takes several minutes"]
fn on_a_thousand_cases() {
    std::thread::scope(|scope| {
        (4..8).for_each(|part| drop(scope.spawn(move || agree(250 * part..250 * (part + 1), 12_000))));
    });
}

#[test]
fn a_covariance_of_few_or_coinciding_sites_is_multiplied_exactly() {
    for (sites, regions) in [(1, 1), (2, 2), (70, 1), (300, 4)] {
        let sites = geometry::Sites::from_points(vec![[1.0, 2.0, 0.0]; sites]);
        let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 1.0, 0.5, 0.5)));
        let tree = Arc::new(Tree::new(&sites, regions));
        let ones: Vec<_> =
            (0..regions).map(|region| Doubles::copy_of(&vec![1.0; tree.rows(region).len()])).collect();
        let product = common::multiply(&Operator::new(tree, covariance, 1e-12, 1).unwrap(), &ones, 1);
        assert!(product.iter().flat_map(|it| it.0.iter()).all(|&y| y == sites.len() as f64 + 0.5));
    }
}
