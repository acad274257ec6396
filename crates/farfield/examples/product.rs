//! Times a product, and holds it against every entry of some rows.
//!
//! `product LAYOUT SITES REGIONS RANGE SMOOTHNESS VECTORS TOLERANCE [PANELS_OF_ROWS]`

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::Instant;

use covariance::{Covariance, Model};
use farfield::Operator;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use tile::PANEL;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    assert!(common::LAYOUTS.contains(&arguments[0].as_str()), "the layouts are {:?}", common::LAYOUTS);
    let number =
        |index: usize| arguments.get(index).map_or(16.0, |text| text.parse::<f64>().expect("a number"));
    let ([n, regions, width, panels], tolerance) =
        ([1, 2, 5, 7].map(|index| number(index) as usize), number(6));
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let sites = common::layout(&arguments[0], n, &mut rng);
    let unit = if sites.degrees().is_some() { 1e4 } else { 1.0 };
    let covariance = Arc::new(Covariance::new(&Model::matern(1.0, number(3) * unit, number(4), 0.05)));
    let (sites, tree) = common::tree_of(&sites, regions);
    let x: Vec<_> = (0..n * width).map(|_| rng.random_range(-1.0..1.0) * 3f64.sqrt()).collect();

    let (mut y, mut by_region, mut fastest) = (Vec::new(), Vec::new(), f64::INFINITY);
    for _ in 0..3 {
        let start = Instant::now();
        let operator = Operator::new(tree.clone(), covariance.clone(), tolerance, width).expect("a Matérn");
        let operator = if width > 4 { operator.without_weights() } else { operator.with_turns() };
        (y, by_region) = common::multiply(&tree, &operator, &x, 1);
        fastest = fastest.min(start.elapsed().as_secs_f64());
    }

    let [x, y] = [x, y].map(|vectors| vectors.iter().step_by(width).copied().collect::<Vec<_>>());
    let rows: Vec<_> = (0..n).step_by((n / PANEL / panels).max(1) * PANEL).collect();
    let of_panel = |&row: &usize| {
        let exact = common::by_every_entry(&covariance, &sites, row, &x).into_iter();
        exact.zip(&y[row..]).zip(&x[row..]).map(|((exact, y), x)| (x, exact - y)).collect::<Vec<_>>()
    };
    let errors: Vec<_> = rows.par_iter().flat_map(of_panel).collect();
    let error = (errors.iter().map(|it| it.1 * it.1).sum::<f64>() / errors.len() as f64).sqrt();
    let sum = |part: fn(&farfield::Errors) -> f64| by_region.iter().map(part).sum::<f64>();
    println!(
        "{}: {:.2} us and a forecast of {:.0} multiply-adds a site. In tolerances: rms error {:.1e}, bound on it {:.1}, norms {:.0}; weights {:.0}",
        arguments.join(" "),
        fastest * 1e6 / n as f64,
        Operator::new(tree.clone(), covariance.clone(), tolerance, width)
            .expect("a Matérn")
            .cost_for_a_site(),
        error / tolerance,
        (sum(|it| it.squares) / n as f64).sqrt() / tolerance,
        sum(|it| it.norms) / regions as f64 / tolerance,
        sum(|it| it.weights.first().copied().unwrap_or(f64::NAN)) / n as f64 / covariance.entry_error(&sites),
    );
    if errors.len() == n {
        let form: f64 = errors.iter().map(|(x, error)| *x * error).sum();
        println!(
            "x'Ex is {form:.1e}, under a bound of about {:.1e}",
            sum(|it| it.norms) / regions as f64 * n as f64
        );
    }
}
