//! One field's distribution at a block of sites, given its values at as many earlier sites as that takes.

use geometry::Sites;
use tile::{Dense, Original, PANEL, Strided};

use super::blocks::Blocks;
use crate::{Covariance, Model};

/// The share of the variance that is added to the diagonal, so that smooth fields factor.
pub(super) const JITTER: f64 = 1e-12;
/// That passes for a part of the noise. If there is less noise, large kriging weights magnify the rest, so it is cut down to
/// this. What then remains is about what rounding does to the variance itself.
const LEAST_JITTER: f64 = 1e-14;
/// More neighbours would only average out the jitter, where a site has less than this many times that left.
const NEGLIGIBLE: f64 = 1e3;
/// Beside its landmarks, a block starts with this many neighbours. They are doubled until the further half matters little:
const FEWEST_NEIGHBOURS: usize = 192;
/// until it explains no more than this share of what is left of any member's variance,
const TOLERANCE: f64 = 0.01;
/// or until the limit. That is the larger of this number, and what the flops of a level pay for.
const MOST_NEIGHBOURS: usize = 768;
const FLOPS_A_LEVEL: f64 = 5e10;
/// A block that is more [unsettled](Field::further_half) than this goes on,
const UNSETTLED: f64 = 0.1;
/// with up to this many neighbours.
const FURTHER_NEIGHBOURS: usize = 3_072;
/// A standard error is off by about a fortieth of the most that any block is unsettled. So one above this takes twice as many
/// again, and if that does not help then nothing is drawn.
const MOST_UNSETTLED: f64 = 0.25;
/// A block has about so many members and landmarks, at most.
const BESIDE_NEAREST: usize = 400;
/// This much room is wanted for each block of a batch. Its weights take up to a quarter of that.
const BYTES_A_BLOCK: usize = 20 << 20;

/// The jitter for a field of this `variance`, if it is measured with these `noises`.
pub(super) fn jitter(noises: impl Iterator<Item = f64>, variance: f64) -> f64 {
    noises.map(|noise| noise / variance).fold(JITTER, f64::min).max(LEAST_JITTER)
}

/// The scratch memory of a simulation, which decides how many blocks are prepared at once. It changes no draw.
#[derive(Clone, Copy)]
pub struct Room {
    /// About the most that it takes. The largest blocks take 350 MB even alone.
    pub bytes: usize,
    /// Is told of what is about to be taken for a moment, on the caller's thread. It may unwind.
    pub before_taking: fn(usize),
}

impl Room {
    /// For a process that does nothing else.
    pub(super) const AMPLE: Self = Self { bytes: 32 * BYTES_A_BLOCK, before_taking: |_| () };
}

/// No affordable number of neighbours screens off the other sites.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "the field is too smooth to be drawn accurately at so many sites; draw at fewer, or lower the smoothness"
)]
pub struct TooSmooth;

/// A field of variance one, at distinct sites.
pub(super) struct Field<'a> {
    blocks: &'a Blocks,
    sites: &'a Sites,
    covariance: Covariance,
    /// A variance below this need only be as accurate as this one.
    least_variance: f64,
}

/// The members' values are a linear map of their neighbours' values and of standard normals.
pub(super) struct Conditional {
    /// The neighbours, and then the members.
    pub sites: Vec<u32>,
    pub neighbours: usize,
    /// A row for each member. A column for each neighbour's value, and then for each member's normal.
    pub weights: Vec<f64>,
}

impl<'a> Field<'a> {
    /// Of a model with no extension. No variance that is below `least_variance`, in its units, will be asked about.
    pub fn new(
        blocks: &'a Blocks,
        sites: &'a Sites,
        model: Model,
        [least_variance, jitter]: [f64; 2],
    ) -> Self {
        let covariance = Covariance::new(&model.with("variance", 1.0).with("nugget", jitter));
        let least_variance = (least_variance / model.variance()).max(NEGLIGIBLE * jitter);
        Self { blocks, sites, covariance, least_variance }
    }

    /// Of every block in turn.
    pub fn conditionals(&self, room: Room) -> impl Iterator<Item = Result<Conditional, TooSmooth>> {
        self.blocks.levels.iter().enumerate().flat_map(move |(nth, level)| {
            let paid = libm::cbrt(3.0 * FLOPS_A_LEVEL / level.len() as f64) as usize;
            let batches = level.chunks(room.bytes.div_ceil(BYTES_A_BLOCK));
            batches.flat_map(move |batch| self.batch(nth, batch, paid.max(MOST_NEIGHBOURS), room))
        })
    }

    /// The more neighbours its blocks come to, the fewer of them are factored at once.
    fn batch(
        &self,
        level: usize,
        batch: &[Vec<u32>],
        most: usize,
        room: Room,
    ) -> Vec<Result<Conditional, TooSmooth>> {
        let (mut blocks, mut nearest) = (Vec::from_iter(batch.iter().map(|_| None)), FEWEST_NEIGHBOURS);
        while blocks.iter().any(Option::is_none) {
            let mut open = Vec::from_iter(blocks.iter_mut().zip(batch).filter(|(block, _)| block.is_none()));
            let bytes = size_of::<f64>() * (nearest + BESIDE_NEAREST).pow(2);
            for some in open.chunks_mut((room.bytes * 3 / 4 / bytes).max(1)) {
                geometry::checkpoint();
                (room.before_taking)(some.len() * bytes);
                geometry::on_idle_cores(some.iter_mut(), |(block, members)| {
                    **block = self.conditional(level, members, nearest, most)
                });
                if some.iter().any(|(block, _)| matches!(block, Some(Err(TooSmooth)))) {
                    return vec![Err(TooSmooth)];
                }
            }
            nearest *= 2;
        }
        blocks.into_iter().flatten().collect()
    }

    /// Given its landmarks and so many of the `nearest` sites. Nothing if it should have twice as many.
    fn conditional(
        &self,
        level: usize,
        members: &[u32],
        nearest: usize,
        most: usize,
    ) -> Option<Result<Conditional, TooSmooth>> {
        let landmarks = self.blocks.landmarks(level, members);
        let mut earlier =
            self.blocks.nearest(members).filter(|site| landmarks.binary_search(site).is_err()).peekable();
        let mut sites = landmarks.clone();
        sites.extend(earlier.by_ref().take(nearest));
        let neighbours = sites.len();
        sites.extend(members);
        let rows = Vec::from_iter(sites.iter().map(|&site| self.blocks.row(site)));
        let factor = self.factor(&self.sites.select(&rows));
        let unsettled = earlier.peek().map_or(0.0, |_| self.further_half(&factor, neighbours, nearest / 2));
        let most = match unsettled {
            _ if unsettled > MOST_UNSETTLED => 2 * FURTHER_NEIGHBOURS,
            _ if unsettled > UNSETTLED || nearest > most => FURTHER_NEIGHBOURS,
            _ => most,
        };
        (unsettled <= TOLERANCE || 2 * nearest > most).then(|| match unsettled > MOST_UNSETTLED {
            true => Err(TooSmooth),
            false => Ok(Conditional { weights: weights(factor, neighbours), sites: rows, neighbours }),
        })
    }

    /// The Cholesky factor of their covariance matrix. More jitter is added if rounding demands it.
    fn factor(&self, sites: &Sites) -> Dense {
        let (count, more) = (
            sites.len(),
            std::iter::successors(Some(self.covariance.model().nugget()), |jitter| Some(4.0 * jitter)),
        );
        let attempt = |jitter: f64| {
            let mut matrix = Dense::from_panels(count, count, |p, panel| {
                let (lower, upper) = panel.split_at_mut(count.min((p + 1) * PANEL));
                self.covariance.panels_between((sites, 0..count), (sites, 0..lower.len()))(p, lower);
                upper.fill([0.0; PANEL]);
            });
            (0..count).for_each(|site| matrix.set(site, site, 1.0 + jitter));
            matrix.cholesky().is_ok().then_some(matrix)
        };
        more.take_while(|jitter| jitter.is_finite()).find_map(attempt).expect("correlations are at most one")
    }

    /// How *unsettled* a block is: the most that the further half of its neighbours explains, as for [`TOLERANCE`]. What is
    /// left of a member's variance is taken given the members before it too.
    fn further_half(&self, factor: &Dense, neighbours: usize, half: usize) -> f64 {
        let members = factor.rows() - neighbours;
        let own = Dense::from_fn(members, members, |r, c| factor.get(neighbours + r, neighbours + c));
        let mut explained =
            Dense::from_fn(half, members, |r, c| factor.get(neighbours + c, neighbours - 1 - r));
        explained.solve_transposed(Original::from(own).whole());
        let share = |member: usize| {
            let left = factor.get(neighbours + member, neighbours + member).powi(2);
            let squares = explained.panels().flat_map(|panel| panel[member]).map(|entry| entry * entry);
            squares.sum::<f64>() * left / left.max(self.least_variance)
        };
        (0..members).map(share).fold(0.0, f64::max)
    }
}

/// See [`Conditional::weights`].
fn weights(mut factor: Dense, neighbours: usize) -> Vec<f64> {
    let (count, members) = (factor.rows(), factor.rows() - neighbours);
    // With the identity in the members' corner, one solve turns their rows into weights and leaves that corner alone.
    let mut rows = Dense::from_fn(members, count, |r, c| factor.get(neighbours + r, c));
    for (r, c) in itertools::iproduct!(neighbours..count, 0..count) {
        factor.set(r, c, f64::from(r == c));
    }
    rows.solve(Original::from(factor).whole());
    itertools::iproduct!(0..members, 0..count).map(|(r, c)| rows.get(r, c)).collect()
}

impl Conditional {
    pub fn members(&self) -> &[u32] {
        &self.sites[self.neighbours..]
    }

    /// A row of `count` values for each member, from such a row for each column of the weights.
    pub fn apply(&self, inputs: &[f64], count: usize) -> Vec<f64> {
        let mut values = vec![0.0; self.members().len() * count];
        tile::add_matrix_product(
            &mut values,
            Strided::by_rows(&self.weights, self.sites.len()),
            inputs,
            count,
        );
        values
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The whole simulation would take minutes to come to that block.
    #[test]
    fn a_block_that_no_neighbours_settle_is_not_drawn() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let points = (0..80_000).map(|_| random.random::<[f64; 4]>().map(Into::into));
        let sites = Sites::from_placed(points, Default::default());
        let blocks = Blocks::new(&sites);
        let field = Field::new(&blocks, &sites, Model::matern(1.0, 0.04, 10.0, 0.0), [0.0, JITTER]);
        let level = blocks.levels.iter().rposition(|level| level.len() > 100).unwrap();
        let members = &blocks.levels[level][blocks.levels[level].len() / 2];
        let with = |nearest| field.conditional(level, members, nearest, MOST_NEIGHBOURS);
        assert!(with(FURTHER_NEIGHBOURS).is_none(), "it goes on");
        assert!(matches!(with(2 * FURTHER_NEIGHBOURS), Some(Err(TooSmooth))));
    }
}
