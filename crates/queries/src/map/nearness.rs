//! Which [parcels](super::parcels) are near a batch of targets, and how targets are cut into batches and rounds so that few are.
//!
//! A batch may regress on all the sites of a near parcel, and only on a sample of any other. Any choice of predictors is valid,
//! and the probes measure how good it is. So what counts as near affects how narrow the bounds are, and never whether they hold.
//! It does not depend on the gang.
//!
//! Three limits bound what a node collects, wherever the targets and the data lie. A batch that lies over many parcels is
//! [cut]. Only a batch's [candidates](Vicinity::candidates) can be near it. And a [round](rounds) ends before its batches
//! have too many candidates between them. See `journal/decisions/bounded-maps.md`.

use std::collections::BTreeSet;
use std::ops::Range;

use farfield::{Forest, Frame};
use geometry::{Half, Sites};
use itertools::{Itertools, izip};

use super::Mapping;
use super::cover::roughness;
use super::digest::Digest;

/// A batch's regressions may use every site within this share of the diagonal of their batch, or of a parcel that it lies
/// in.
const MARGIN: f64 = 0.25;
/// A target in a gap of the data has large weights all round the gap. So the regressions may also use every site within
/// this many times its distance from the data.
const RIM: f64 = 4.0;
/// That distance is sought for this many targets of a batch, among one site in every [`STRIDE`].
const SOUNDED: usize = 64;
const STRIDE: usize = 4;
/// Where noise dominates, they may use every site within this many times the width over which it averages out.
const WIDTHS: f64 = 8.0;
/// But not beyond where a whole parcel's covariances with a target are this share of the noise.
const NEGLIGIBLE: f64 = 0.01;
/// The fewest sites that they are offered of any parcel or group.
const FEWEST_OFFERED: usize = 4;
/// A batch has this many times fewer candidates than there may be [tops](super::MOST_TOPS), and a dataset with this many times more
/// parcels is *vast*.
const VAST: usize = 4;
/// The fewest candidates, however few tops a test asks for.
const FEWEST_CANDIDATES: usize = 16;
/// Where noise dominates, a batch may have up to this many times the usual candidates.
const FOR_NOISE: usize = 4;
/// The density of the sites round a batch is the median of so many parcels'.
const FOR_DENSITY: usize = 9;
/// A round of a vast dataset has at most this many batches.
const MOST_IN_ROUND: usize = 8;

/// How many candidates a batch has, unless noise calls for more.
fn usual_candidates(mapping: &Mapping) -> usize {
    (mapping.most_tops / VAST).max(FEWEST_CANDIDATES)
}

/// Cuts some new sites into batches, none of which lies over many parcels. The treecode reads the rows of all those.
pub(super) fn cut(mapping: &Mapping, forest: &Forest, part: Half) -> Vec<Half> {
    let own = Frame::around(&mapping.targets.sites, part.range());
    let under = forest.nearest(|frame| frame.gap(&own)).take_while(|it| it.0 <= MARGIN * diagonal(&own));
    let most = usual_candidates(mapping) / 2;
    // Where many frames meet, no cut would part a batch that is smaller than they are from them.
    let mut smaller = under.filter(|it| MARGIN * diagonal(forest.frame(it.1)) < diagonal(&own));
    match smaller.nth(most) {
        Some(_) if part.count() > 1 => part.halves().map(|half| cut(mapping, forest, half)).concat(),
        _ => vec![part],
    }
}

/// The [rounds](super::parcels::Parcels::rounds) of batches with these `homes`.
pub(super) fn rounds(mapping: &Mapping, forest: &Forest, homes: &[usize]) -> Vec<Range<usize>> {
    let parcels = forest.tier(0).len();
    let most = if parcels > VAST * mapping.most_tops {
        MOST_IN_ROUND.min(mapping.most_tops / 2)
    } else {
        usize::MAX
    };
    let (mut starts, mut collected) = (Vec::new(), BTreeSet::new());
    for batch in 0..homes.len() {
        let own = Vicinity::of(mapping, forest, batch).candidates();
        collected.extend(own.iter().copied());
        // Batches between two multiples of a power of two lie close together.
        if batch % most == 0
            || homes[batch] != homes[batch - 1]
            || collected.len() > 2 * own.len() + parcels / mapping.nodes
        {
            starts.push(batch);
            collected = own.into_iter().collect();
        }
    }
    starts.into_iter().chain([homes.len()]).tuple_windows().map(|(start, end)| start..end).collect()
}

/// The data as one batch sees it.
pub(super) struct Vicinity<'a> {
    mapping: &'a Mapping,
    forest: &'a Forest,
    batch: usize,
    /// Round its targets of each replicate.
    own: Vec<Frame>,
}

impl<'a> Vicinity<'a> {
    pub fn of(mapping: &'a Mapping, forest: &'a Forest, batch: usize) -> Self {
        let of_new_sites = |new| by_replicate(new, mapping.batch(batch));
        let own = mapping.new_sites().map_or_else(|| vec![*forest.frame(batch)], of_new_sites);
        Self { mapping, forest, batch, own }
    }

    /// Parcels and groups that cover the data, each with how many sites of its digest the batch may regress on. That is `None`
    /// for a near parcel, all of whose sites may be used.
    pub fn offered(&self) -> Vec<(usize, Option<usize>)> {
        let (forest, [reach, for_noise]) = (self.forest, self.reaches());
        let is_within = |&parcel: &usize| self.gap(forest.frame(parcel)) <= reach;
        let near = BTreeSet::from_iter(self.candidates().into_iter().filter(is_within));
        // Up to this gap all of a sample is offered. Groups would have to be opened for that, and each digest is collected.
        let dense = if forest.tiers() > 1 { for_noise.min(reach) } else { reach };
        let mut offered = Vec::new();
        forest.walk(|number| {
            let (frame, parcels) = (forest.frame(number), forest.runs(number));
            // A group is offered as many sites as its parcels would be together, if its sample has so many.
            let width = self.diagonal(frame).max(dense * (parcels.len() as f64).sqrt());
            let share = (width / self.gap(frame)).powi(2).min(1.0);
            let is_near = near.range(parcels).next().is_some();
            let is_opened = forest.place(number).0 > 0 && (is_near || share == 1.0);
            if !is_opened {
                let count = ((share * Digest::SAMPLE as f64) as usize).max(FEWEST_OFFERED);
                offered.push((number, (!is_near).then_some(count)));
            }
            is_opened
        });
        offered
    }

    /// The parcels that may be near: those that look largest from the batch, whose samples would be the worst stand-ins. This
    /// reads none of the data's sites.
    fn candidates(&self) -> Vec<usize> {
        let usual = self.usual_diagonal();
        let across = 2.0 + 2.0 * 2_f64.sqrt() * self.reach(MARGIN * usual, usual) / usual;
        let fewest = usual_candidates(self.mapping);
        let most = if self.mapping.is_frugal { fewest } else { FOR_NOISE * fewest };
        let count = ((across * across) as usize).clamp(fewest, most);
        let left_out = self.mapping.new.is_none().then_some(self.batch);
        let others = self.largest_first().filter(|&parcel| Some(parcel) != left_out);
        left_out.into_iter().chain(others).take(count).collect()
    }

    fn largest_first(&self) -> impl Iterator<Item = usize> {
        let smallness = |frame: &Frame| self.gap(frame) / self.diagonal(frame).max(f64::MIN_POSITIVE);
        self.forest.nearest(smallness).map(|it| it.1)
    }

    /// That of the parcels round the batch. One with a remote site does not change it.
    fn usual_diagonal(&self) -> f64 {
        let all =
            self.largest_first().take(FOR_DENSITY).map(|parcel| self.diagonal(self.forest.frame(parcel)));
        let all = all.sorted_by(f64::total_cmp).collect_vec();
        all[all.len() / 2]
    }

    /// Up to what gap a candidate is near, and up to what gap the noise alone would have it so.
    fn reaches(&self) -> [f64; 2] {
        let mut nearest = self.forest.nearest(|frame| self.gap(frame)).peekable();
        let least = nearest.peek().map_or(0.0, |it| it.0);
        let diagonals = nearest.take_while(|it| it.0 <= 2.0 * least).map(|it| self.forest.frame(it.1));
        let widest = diagonals.map(|frame| self.diagonal(frame)).fold(0.0, f64::max);
        let margin = MARGIN * self.own.iter().map(|it| self.diagonal(it)).fold(widest, f64::max);
        let depth = self.mapping.new_sites().map_or(0.0, |new| self.depth(new));
        let usual = self.usual_diagonal();
        [self.reach(2.0 * least + margin, widest).max(RIM * depth), self.reach(MARGIN * usual, usual)]
    }

    fn gap(&self, frame: &Frame) -> f64 {
        self.own.iter().map(|own| frame.gap(own)).fold(f64::INFINITY, f64::min)
    }

    /// The space between two replicates does not count.
    fn diagonal(&self, frame: &Frame) -> f64 {
        let [x, y, z] = frame.half_sides();
        let z = if self.mapping.data.sites.is_stacked() { z.min(x.max(y)) } else { z };
        2.0 * (x * x + y * y + z * z + frame.half_of_fourth().powi(2)).sqrt()
    }

    /// About the greatest distance of any of the batch's new sites from the data.
    fn depth(&self, new: &Sites) -> f64 {
        let of_target = |target: usize| {
            let (own, point) = (Frame::around(new, target..target + 1), new.placed(target));
            let square = |site| {
                izip!(self.mapping.data.sites.placed(site), point)
                    .map(|(a, b)| (a.hi - b.hi).powi(2))
                    .sum::<f64>()
            };
            let (mut least, most) = (f64::INFINITY, usual_candidates(self.mapping));
            // From the middle of a round hole every parcel of the rim is about as far, and a node keeps the sites that it reads.
            for (gap, parcel) in self.forest.nearest(|frame| frame.gap(&own)).take(most / 4) {
                if gap >= least {
                    break;
                }
                least = self
                    .forest
                    .sites(parcel)
                    .step_by(STRIDE)
                    .map(square)
                    .fold(least * least, f64::min)
                    .sqrt();
            }
            least
        };
        let part = self.mapping.batch(self.batch);
        part.range().step_by(part.count().div_ceil(SOUNDED)).map(of_target).fold(0.0, f64::max)
    }

    /// How far the kriging weights may be too uneven for a sample of the sites to follow, among parcels with this `diagonal`.
    /// It is at least the `first` guess.
    fn reach(&self, first: f64, diagonal: f64) -> f64 {
        let (setup, count) = (&self.mapping.setup, self.forest.sites(0).len() as f64);
        let (covariance, model) = (&setup.covariance, setup.covariance.model());
        let noise = if model.kinds() > 1 { setup.noise.usual } else { model.nugget() };
        let is_enough = |&reach: &f64| {
            let within_a_width = 2.0 * count * (reach / WIDTHS / diagonal).powi(2);
            roughness(covariance, reach / WIDTHS) * within_a_width >= noise
                || count * covariance.at_squared_distance(reach * reach).abs() <= NEGLIGIBLE * noise
        };
        let reaches = std::iter::successors(Some(first), |reach| Some(1.25 * reach));
        reaches.take(64).find(is_enough).unwrap_or(f64::INFINITY)
    }
}

/// With any space between replicates.
fn diagonal(frame: &Frame) -> f64 {
    2.0 * frame.half_sides().into_iter().chain([frame.half_of_fourth()]).map(|it| it * it).sum::<f64>().sqrt()
}

/// The frame round those of some `new` sites that are of each replicate.
fn by_replicate(new: &Sites, part: Half) -> Vec<Frame> {
    let targets = part.range().collect_vec();
    let runs = targets.chunk_by(|&a, &b| new.layer(a) == new.layer(b));
    runs.map(|run| Frame::around(new, run[0]..run[0] + run.len())).collect()
}
