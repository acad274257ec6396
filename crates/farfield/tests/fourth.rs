//! Among four coordinates nothing is interpolated, and a gap along the fourth counts as any other.

#[expect(dead_code, reason = "it has its own layout")]
mod common;

use std::sync::Arc;

use covariance::{Covariance, Model};
use farfield::{Aim, Errors, Expander, Expansion, Operator};
use geometry::{Blur, Sites};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tile::{MOST_ORDER, PANEL, Quad, Twofold, dot};

/// Sites in a box with these sides, the second half of which is moved along the fourth axis.
fn sites(count: usize, sides: [f64; 4], moved: f64) -> Sites {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let site = |nth: usize| {
        let [x, y, z, fourth] = sides.map(|side| side * rng.random::<f64>());
        [x, y, z, fourth + if 2 * nth < count { 0.0 } else { moved }].map(Twofold::from)
    };
    Sites::from_placed((0..count).map(site), Blur::default())
}

#[test]
fn a_product_drops_what_is_far_along_the_fourth_axis_and_keeps_to_its_bound() {
    let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 1.0, 0.9, 0.1)));
    let (sites, tree) = common::tree_of(&sites(4_096, [30.0, 1.0, 1.0, 40.0], 0.0), 8);
    for tolerance in [1e-3, 1e-7] {
        let operator = Operator::new(tree.clone(), covariance.clone(), tolerance, 1).unwrap();
        let x = vec![1.0; sites.len()];
        let ((y, by_region), mut all) = (common::multiply(&tree, &operator, &x, 3), Errors::default());
        by_region.iter().for_each(|errors| all.add(errors));
        let exact =
            (0..x.len()).step_by(PANEL).flat_map(|row| common::by_every_entry(&covariance, &sites, row, &x));
        let errors = Vec::from_iter(y.iter().zip(exact).map(|(y, exact)| exact - y));
        let (length, bound) = (dot(&errors, &errors).sqrt(), all.norms * (x.len() as f64).sqrt());
        assert!(
            1e-5 * bound < length && length <= bound && all.norms < 200.0 * tolerance,
            "{length:e}, {bound:e}"
        );
    }
}

#[test]
fn two_cells_are_dropped_by_their_gap_along_the_fourth_axis_and_never_interpolated() {
    let covariance = Arc::new(Covariance::new(&Model::matern(1.0, 1.0, 0.9, 0.0)));
    for (sides, moved, is_dropped) in
        [([0.1; 4], 19.0, true), ([0.1; 4], 12.0, false), ([0.0, 0.0, 0.0, 0.1], 1.0, false)]
    {
        let sites = sites(2 * PANEL, sides, moved);
        let expander = Expander::new(covariance.clone(), covariance.accuracy(&sites), None).unwrap();
        let expansion = Expansion::new(&sites, [PANEL].into_iter());
        let [a, b] = [0, PANEL].map(|first| expansion.of_sites(&sites, first, sites.len()));
        let plan =
            expander.plan(&expansion, [&a.cuboid, &b.cuboid], Aim { wished: 1e-6, needed: 1e-6 }, MOST_ORDER);
        assert_eq!(plan.is_some(), is_dropped, "{moved}");
        if let Some(plan) = plan {
            let bound = expander.expand(&expansion, &plan, [&a, &b], (&mut [Quad::default(); PANEL], !0));
            let entry = |nth: usize| {
                covariance.at_squared_distance(sites.squared_distance(nth / PANEL, PANEL + nth % PANEL))
            };
            assert!((0..PANEL * PANEL).all(|nth| entry(nth) <= bound));
        }
    }
}
