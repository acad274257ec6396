//! Measurements and the field at new sites, drawn together. Kriging turns them into conditional draws.

use geometry::Sites;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::field;
use crate::Model;

/// So many distinct sites are drawn exactly.
const EXACT_SITES: usize = 2_000;

/// A row of `count` draws for each site: of the measurements at those of the `data`, and then of the field at the `new`
/// ones. Last come `spare` rows of standard normals. `noise` gives the whole error variance of a measurement.
pub fn joint_draws(
    [data, new]: [&Sites; 2],
    (model, noise): (&Model, impl Fn(usize) -> f64),
    count: usize,
    spare: usize,
    seed: u64,
) -> Vec<f64> {
    let place =
        |row: usize| row.checked_sub(data.len()).map_or_else(|| data.placed(row), |site| new.placed(site));
    let key = |&row: &usize| place(row).map(|x| [x.hi, x.lo].map(|part| (part + 0.0).to_bits()));
    let mut rows = Vec::from_iter(0..data.len() + new.len());
    rows.sort_by_key(key);
    // A place is drawn once, or the rows of one station would be all the neighbours of the sites near it.
    let mut places = Vec::from_iter(rows.chunk_by(|a, b| key(a) == key(b)));
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    places.shuffle(&mut random);
    let sites = Sites::from_placed(places.iter().map(|rows| place(rows[0])), Default::default());
    let fields = field::fields(&sites, model, [count, EXACT_SITES], &mut random);

    let mut draws = vec![0.0; (rows.len() + spare) * count];
    for (rows, field) in places.iter().zip(fields.chunks(count)) {
        rows.iter().for_each(|&row| draws[row * count..][..count].copy_from_slice(field));
    }
    let deviations = (0..data.len()).map(|site| (site, field::deviation(noise(site), model)));
    for (row, deviation) in deviations.chain((rows.len()..).take(spare).map(|row| (row, 1.0))) {
        let draws = draws[row * count..][..count].iter_mut();
        draws.for_each(|draw| *draw += deviation * random.sample::<f64, _>(StandardNormal));
    }
    draws
}
