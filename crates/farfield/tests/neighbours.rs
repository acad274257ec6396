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
