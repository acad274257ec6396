//! Draws at sites that a user gives, which may lie along lines, in clusters or on top of each other.
//!
//! They are kept in single precision. That rounding adds a thousandth of the [`JITTER`].

use geometry::Sites;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::blocks::Blocks;
use super::conditional::{Field, JITTER, Room, TooSmooth, jitter};
use crate::Model;

/// So many draws of a block are made at once, which bounds the memory that they take in double.
const AT_ONCE: usize = 256;

/// Measurements and the field at new sites, drawn together. Kriging turns them into conditional draws.
///
/// Fills `draws` with a row of `count` for each site: of the measurements at those of the `data`, and then of the field
/// at the `new` ones. `noise` gives the whole error variance of a measurement, and the variances should be near one.
/// Each field but the first takes as much memory again, for a while.
pub fn joint_draws(
    [data, new]: [&Sites; 2],
    (model, noise): (&Model, impl Fn(usize) -> f64),
    (count, seed): (usize, u64),
    room: Room,
    draws: &mut [f32],
) -> Result<(), TooSmooth> {
    let mut streams = Stream::for_draws(count, seed);
    let at_sites = &mut draws[..(data.len() + new.len()) * count];
    // Even if they were all at one place, the measurements would leave this much doubt.
    let least_variance = (0..data.len()).map(|site| noise(site).recip()).sum::<f64>().recip();
    let jitter = jitter((0..data.len()).map(&noise), model.sill());
    fields(&[data, new], (model, [least_variance, jitter]), room, &mut streams, at_sites)?;
    let measured = (0..data.len())
        .map(|site| deviation(noise(site), jitter * model.sill()))
        .zip(at_sites.chunks_mut(count));
    for (deviation, row) in measured {
        row.iter_mut()
            .zip(&mut streams)
            .for_each(|(draw, stream)| *draw += (deviation * stream.normal()) as f32);
    }
    Ok(())
}

/// Endless rows of `count` standard normals, which are independent of the [`joint_draws`] from the same seed.
pub fn spare_normals((count, seed): (usize, u64)) -> impl Iterator<Item = Vec<f64>> {
    let mut streams = Vec::from_iter((0..count as u64).map(|draw| Stream::new(seed, !draw)));
    std::iter::repeat_with(move || streams.iter_mut().map(Stream::normal).collect())
}

/// Adds a model's random effects at these rows to the [draws](draws_at) from the same seed.
pub(super) fn add_effects(draws: &mut [Vec<f64>], rows: &geometry::MarkedSites, model: &Model, seed: u64) {
    let (mut spare, deviations) =
        (spare_normals((draws.len(), seed)), model.block_variances().map(f64::sqrt));
    let mut add = |row: usize, deviation: f64, normals: &[f64]| {
        draws.iter_mut().zip(normals).for_each(|(draw, normal)| draw[row] += deviation * normal);
    };
    if let Some(levels) = model.effect_variance().map(|_| rows.levels()) {
        let normals = Vec::from_iter(spare.by_ref().take(levels.count));
        (0..).zip(levels.of_row).for_each(|(row, level)| add(row, deviations[0], &normals[level as usize]));
    }
    let normals = std::collections::BTreeMap::from_iter(rows.knots(usize::MAX).into_iter().zip(spare));
    for row in 0..rows.sites().len() {
        for (knot, loading) in rows.loadings(row) {
            add(row, loading * deviations[1 + usize::from(knot.slope)], &normals[&knot]);
        }
    }
}

/// `count` draws of a valid model's field plus noise, at sites that were placed for it. They are yet to be multiplied by any scale.
pub fn draws_at(sites: &Sites, model: Model, count: usize, seed: u64) -> Result<Vec<Vec<f64>>, TooSmooth> {
    let (mut streams, mut field) = (Stream::for_draws(count, seed), vec![0.0; sites.len() * count]);
    let (sill, least_variance) = (model.sill(), model.nugget_range()[0] / sites.len() as f64);
    let (nuggets, scale) = (model.nugget_values(), model.scale());
    fields(
        &[sites],
        (&model.scaled(sill.recip()), [least_variance / sill, JITTER]),
        Room::AMPLE,
        &mut streams,
        &mut field,
    )?;
    let mut measure = |site: usize, draw: usize| {
        let noise = nuggets[sites.kind(site)] + scale.known_noise(sites, site);
        sill.sqrt() * f64::from(field[site * count + draw])
            + deviation(noise, JITTER * sill) * streams[draw].normal()
    };
    Ok((0..count).map(|draw| (0..sites.len()).map(|site| measure(site, draw)).collect()).collect())
}

/// What a site's field is still to get beside its `jitter`, if its measurement has an error of this `variance`.
fn deviation(variance: f64, jitter: f64) -> f64 {
    (variance - jitter).max(0.0).sqrt()
}

/// Writes a row of the sum of the model's fields for each site of the `lists` in turn.
///
/// The fields are drawn one by one and without noise, since a rough part keeps near neighbours from screening off far ones.
pub(super) fn fields(
    lists: &[&Sites],
    (model, [least_variance, jitter]): (&Model, [f64; 2]),
    room: Room,
    streams: &mut [Stream],
    draws: &mut [f32],
) -> Result<(), TooSmooth> {
    let (places, copies) = Places::of(lists);
    let blocks = Blocks::new(&places.sites);
    for (nth, model) in model.fields().enumerate() {
        let field = Field::new(&blocks, &places.sites, model, [least_variance, jitter]);
        let mut further = vec![0.0; if nth > 0 { draws.len() } else { 0 }];
        let own = if nth > 0 { &mut further[..] } else { &mut *draws };
        places.draw(&field, room, model.variance().sqrt(), streams, own)?;
        draws.iter_mut().zip(further).for_each(|(sum, further)| *sum += further);
    }
    for [from, to] in copies.into_iter().map(|rows| rows.map(|row| row as usize * streams.len())) {
        draws.copy_within(from..from + streams.len(), to);
    }
    Ok(())
}

/// One draw's random numbers. Each draw has its own, so that asking for more draws leaves the first ones as they were.
pub(super) struct Stream(ChaCha8Rng);

impl Stream {
    pub fn new(seed: u64, number: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(number);
        Self(random)
    }

    fn for_draws(count: usize, seed: u64) -> Vec<Self> {
        (0..count as u64).map(|draw| Self::new(seed, draw)).collect()
    }

    pub fn normal(&mut self) -> f64 {
        self.0.sample(StandardNormal)
    }
}

/// The distinct sites, in an order that does not depend on how they were listed.
struct Places {
    sites: Sites,
    /// The row that each is drawn in.
    rows: Vec<u32>,
}

impl Places {
    /// Also gives each further row of a place, after the row that it is a copy of.
    fn of(lists: &[&Sites]) -> (Self, Vec<[u32; 2]>) {
        let place = |row: u32| {
            let mut row = row as usize;
            let list = lists.iter().find(|list| row.checked_sub(list.len()).map(|rest| row = rest).is_none());
            list.expect("the row is in a list").placed(row)
        };
        let key = |&row: &u32| place(row).map(|x| [x.hi, x.lo].map(|part| (part + 0.0).to_bits()));
        let mut all = Vec::from_iter(0..lists.iter().map(|list| list.len() as u32).sum());
        all.sort_by_key(key);
        let (mut rows, mut copies) = (Vec::new(), Vec::new());
        for alike in all.chunk_by(|a, b| key(a) == key(b)) {
            rows.push(alike[0]);
            copies.extend(alike[1..].iter().map(|&row| [alike[0], row]));
        }
        (
            Self { sites: Sites::from_placed(rows.iter().map(|&row| place(row)), Default::default()), rows },
            copies,
        )
    }

    /// Writes the places' rows, with `deviation` times the field.
    fn draw(
        &self,
        field: &Field,
        room: Room,
        deviation: f64,
        streams: &mut [Stream],
        draws: &mut [f32],
    ) -> Result<(), TooSmooth> {
        let (count, mut inputs) = (streams.len(), Vec::new());
        for block in field.conditionals(room) {
            let block = block?;
            for (nth, streams) in streams.chunks_mut(AT_ONCE).enumerate() {
                let columns = |&place: &u32| {
                    let start = self.rows[place as usize] as usize * count + nth * AT_ONCE;
                    start..start + streams.len()
                };
                let known = Vec::from_iter(block.sites.iter().map(columns));
                let (known, unknown) = known.split_at(block.neighbours);
                // Whole vectors are multiplied alike, so a draw's rounding does not depend on the count.
                let width = streams.len().next_multiple_of(8);
                inputs.resize(block.sites.len() * width, 0.0);
                let (values, normals) = inputs.split_at_mut(known.len() * width);
                for (row, columns) in values.chunks_mut(width).zip(known) {
                    row.iter_mut().zip(&draws[columns.clone()]).for_each(|(to, &value)| *to = value.into());
                }
                for row in normals.chunks_mut(width) {
                    row.iter_mut()
                        .zip(&mut *streams)
                        .for_each(|(to, stream)| *to = deviation * stream.normal());
                }
                for (row, columns) in block.apply(&inputs, width).chunks(width).zip(unknown) {
                    draws[columns.clone()].iter_mut().zip(row).for_each(|(to, &value)| *to = value as f32);
                }
            }
        }
        Ok(())
    }
}
