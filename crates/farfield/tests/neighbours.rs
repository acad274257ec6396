//! What a task may read does not grow with the sites.

#[expect(dead_code, reason = "no product is taken here")]
mod common;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

#[test]
fn partners_are_mutual_and_stay_few() {
    for layout in ["uniform", "roads", "globe", "pacific"] {
        let [few, many] = [1_024, 8_192].map(|regions| {
            let sites = common::layout(layout, 16 * regions, &mut ChaCha8Rng::seed_from_u64(1));
            let (_, tree) = common::tree_of(&sites, regions);
            for part in 0..tree.parts() {
                let is_mutual = |&other: &usize| tree.partners(other).binary_search(&part).is_ok();
                assert!(tree.partners(part).iter().all(is_mutual), "{layout}: part {part}");
            }
            (0..tree.parts()).map(|part| tree.partners(part).len()).sum::<usize>() / tree.parts()
        });
        assert!(many < 100 && 2 * many < 3 * few, "{layout}: {few} partners became {many}");
    }
}

#[test]
fn a_site_keeps_to_itself_what_its_nearest_neighbour_allows() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    for layout in common::LAYOUTS {
        let (sites, tree) = common::tree_of(&common::layout(layout, 3_000, &mut rng), 40);
        let model = covariance::Model::matern(2.0, sites.diameter(), 0.5, 0.0);
        let [factor, _] = model.family().isolated(model.shape()).unwrap();
        let (covariance, mut exact) = (covariance::Covariance::new(&model), 0);
        for region in 0..tree.regions() {
            for (&row, own) in tree.rows(region).iter().zip(tree.own_variances(region, &covariance)) {
                let site = tree.run(region).start + row as usize;
                let others = (0..sites.len()).filter(|&other| other != site);
                let nearest =
                    others.map(|other| sites.squared_distance(site, other)).fold(f64::MAX, f64::min);
                let allowed = 2.0 * factor * nearest.sqrt() / model.range();
                assert!(own <= 1.000_001 * allowed, "{layout}: {own} over {allowed}");
                exact += usize::from(own >= 0.999 * allowed);
            }
        }
        assert!(exact > 2_700, "{layout}: {exact}");
    }
}
