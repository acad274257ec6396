//! Maps of a [stored](crate::stored) problem, in which a node collects the solution only round its own targets.
//!
//! A *parcel* is one span of the factor's order. Of a parcel that is far from a batch of targets, the batch reads only a
//! [digest](super::digest). The treecode takes the moments of `X` from that, with its usual proved error. And the regressions
//! may choose among the sample of sites in it. Any choice of predictors is valid, and the probes measure how good it is. So
//! what counts as near affects how narrow the bounds are, and never whether they hold. It does not depend on the gang.
//!
//! Many parcels are gathered into the groups of a [`Forest`], which have digests too. A batch takes a distant group as one, so
//! what a node collects grows only with the logarithm of the sites.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use check::Checked;
use farfield::{Forest, Frame, Sources, Treecode};
use geometry::{Detached, Half, Sites};
use graph::class::Plan;
use graph::{Seal, Summary};
use itertools::{Itertools, izip};
use operator::{Solution, add};
use ptg::Home;
use serde::Serialize;
use tile::{Cast, PANEL, Sealed};

use super::Mapping;
use super::cover::roughness;
use super::digest::Digest;
use super::stations::Stations;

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
/// Round a target deep in a gap, all that may be more than a node can hold. So in a dataset with over this many times the
/// [most tops](super::MOST_TOPS) in parcels, a gap brings no more of them near than as many times fewer. A warning counts any
/// variances that are then too large.
const VAST: usize = 4;
/// A round of such a dataset has at most this many batches, so that a node need not hold the surroundings of all its targets at once.
const MOST_IN_ROUND: usize = 8;

fn is_vast(mapping: &Mapping) -> bool {
    mapping.frames.len() > VAST * mapping.most_tops
}

/// The [rounds](Parcels::rounds) of batches with these `homes`. Those between two multiples of a power of two lie close together.
pub(super) fn rounds(mapping: &Mapping, homes: &[usize]) -> Vec<Range<usize>> {
    let most = if is_vast(mapping) { MOST_IN_ROUND.min(mapping.most_tops / 2) } else { usize::MAX };
    let starts = (0..homes.len()).filter(|&it| it % most == 0 || homes[it] != homes[it - 1]);
    starts.chain([homes.len()]).tuple_windows().map(|(start, end)| start..end).collect()
}

pub(super) struct Parcels {
    pub mapping: Arc<Mapping>,
    pub forest: Arc<Sealed<Forest>>,
    pub treecode: Treecode,
    /// The tiles that have `X`, and the terms of `Sigma X`, by parcel.
    pub parts: Vec<Vec<Solution>>,
    /// Where each parcel's tiles live.
    pub owners: Vec<Home>,
    /// The node of each batch.
    pub homes: Vec<usize>,
    /// The batches of each *round*: a run of them that one node predicts from one collection.
    pub rounds: Vec<Range<usize>>,
}

/// The number that names one of the two things that a node may collect of a parcel: its rows of `X`, or of
/// `Sigma X - [v 0]`.
pub(super) fn wanted(parcel: usize, is_image: bool) -> u32 {
    2 * parcel as u32 + u32::from(is_image)
}

/// Where everything is in a node's `Solutions`. The digests come first.
#[derive(Serialize)]
pub(super) struct Layout {
    /// By the numbers in the forest. Those that the node does not read are empty.
    pub digests: Vec<Range<usize>>,
    /// Indexed by the number that [`wanted`] gives.
    rows: Vec<Range<usize>>,
    pub numbers: usize,
}

impl Layout {
    pub fn rows(&self, parcel: usize, is_image: bool) -> Range<usize> {
        self.rows[wanted(parcel, is_image) as usize].clone()
    }
}

impl Parcels {
    pub fn count(&self) -> usize {
        self.parts.len()
    }

    pub fn forest(&self) -> &Forest {
        &self.forest
    }

    /// Those of a parcel or a group, without any padding.
    pub fn sites(&self, number: usize) -> Range<usize> {
        self.forest.sites(number)
    }

    /// How many numbers its moments have. There are none without new sites.
    pub fn moments(&self, number: usize) -> usize {
        self.mapping.new.as_ref().map_or(0, |_| self.treecode.nodes_of(number) * self.mapping.width())
    }

    /// The number that names its digest among what a node collects. It comes after all that are [`wanted`].
    pub fn wanted_digest(&self, number: usize) -> u32 {
        (2 * self.count() + number) as u32
    }

    /// For a chain that first waits for the check to pass, then reads a sealed tile in each step, and finishes with none.
    pub fn plan_once_checked(&self, step: usize, inputs: &[&Summary]) -> Plan<Option<Seal>> {
        match inputs {
            [total] if step == 0 && self.mapping.checked(total).is_none() => Plan::Conclude(Summary::Nothing),
            _ if step == 0 => Plan::Skip,
            [Summary::Nothing] => Plan::Skip,
            [] => Plan::Run(None),
            _ => Plan::Run(Some(Seal::of_last(inputs))),
        }
    }

    /// One site, as [`Sites::others`] takes it.
    pub fn point(&self, site: usize) -> Detached {
        let Mapping { data, setup, .. } = &*self.mapping;
        let [x, y, z, fourth] = data.sites.placed(site);
        let (noise, kind) = (setup.covariance.own_noise(&data.sites, site), data.sites.kind(site));
        [x.hi, y.hi, z.hi, x.lo, y.lo, z.lo, noise, kind as f64, fourth.hi, fourth.lo]
    }

    /// The round that has a batch.
    pub fn round_of(&self, batch: usize) -> usize {
        self.rounds.partition_point(|round| round.end <= batch)
    }

    /// What the batches of a round read, as sorted numbers from [`wanted`] and [`Self::wanted_digest`]. That includes the
    /// digests of the forest's tops, for the norms of `X`.
    pub fn reads(&self, round: usize, checked: &Checked) -> Vec<u32> {
        let (mapping, digest) = (&*self.mapping, |number| self.wanted_digest(number));
        let mut all = BTreeSet::from_iter(self.forest.tops().map(digest));
        for batch in self.rounds[round].clone() {
            if let Some(sites) = mapping.new_sites() {
                let opened = self.treecode.opened(mapping.accuracy(checked), sites, mapping.batch(batch));
                all.extend(opened.rows.into_iter().map(|parcel| wanted(parcel, false)));
                all.extend(opened.moments.into_iter().map(digest));
            } else {
                all.insert(wanted(batch, false));
            }
            let offered = self.offered(batch).into_iter();
            all.extend(offered.map(|(number, count)| count.map_or(wanted(number, true), |_| digest(number))));
        }
        all.into_iter().collect()
    }

    /// The layout for a round that [reads](Self::reads) these.
    pub fn layout(&self, reads: &[u32]) -> Layout {
        let mut numbers = 0;
        let mut next = |count: usize| {
            numbers += count;
            numbers - count..numbers
        };
        let size = |it| reads.binary_search(&self.wanted_digest(it)).map_or(0, |_| Digest::numbers(self, it));
        let digests = (0..self.forest.count()).map(|number| next(size(number))).collect();
        let size = |it: u32| reads.binary_search(&it).map_or(0, |_| self.sites(it as usize / 2).len());
        let rows = (0..2 * self.count() as u32).map(|it| next(size(it) * self.mapping.width())).collect();
        Layout { digests, rows, numbers }
    }

    /// Adds a tile of vectors on a parcel to its rows, which have a row for each site.
    pub fn add(&self, vectors: &Cast, rows: &mut [f64]) {
        for (p, panel) in vectors.to_dense().panels().enumerate() {
            for (row, column) in rows.chunks_mut(self.mapping.width()).zip(panel) {
                add(&mut row[p * PANEL..], column);
            }
        }
    }

    /// Turns such rows of `Sigma X` into those of `Sigma X - [v 0]`.
    pub fn subtract_data(&self, parcel: usize, rows: &mut [f64]) {
        let setup = &self.mapping.setup;
        for (row, site) in rows.chunks_mut(self.mapping.width()).zip(self.sites(parcel)) {
            (0..setup.data_vectors()).for_each(|nth| row[nth] -= setup.value_in_row(nth, site as u32));
        }
    }

    /// Parcels and groups that cover the data, each with how many sites of its digest a batch may regress on. That is `None`
    /// for a near parcel, all of whose sites may be used.
    fn offered(&self, batch: usize) -> Vec<(usize, Option<usize>)> {
        let (mapping, forest, part): (&Mapping, _, Half) =
            (&self.mapping, self.forest(), self.mapping.batch(batch));
        let own =
            mapping.new_sites().map_or_else(|| vec![*forest.frame(batch)], |new| by_replicate(new, part));
        let gap = |frame: &Frame| own.iter().map(|own| frame.gap(own)).fold(f64::INFINITY, f64::min);
        let depth = mapping.new_sites().map_or(0.0, |new| self.depth(new, part));
        let [near, dense] = self.reaches(&own, &gap, depth);
        let mut offered = Vec::new();
        forest.walk(|number| {
            let (frame, parcels) = (forest.frame(number), forest.runs(number).len() as f64);
            // A group is offered as many sites as its parcels would be together, if its sample has so many.
            let (gap, is_group) = (gap(frame), number >= self.count());
            let share = (self.diagonal(frame).max(dense * parcels.sqrt()) / gap).powi(2).min(1.0);
            let is_opened = is_group && (gap <= near || share == 1.0);
            if !is_opened {
                let count = ((share * Digest::SAMPLE as f64) as usize).max(FEWEST_OFFERED);
                offered.push((number, (gap > near).then_some(count)));
            }
            is_opened
        });
        offered
    }

    /// For a batch in these frames, whose targets are up to `depth` from the data: up to what `gap` a parcel is near, and up to
    /// what gap all of its sample is offered.
    fn reaches(&self, own: &[Frame], gap: &dyn Fn(&Frame) -> f64, depth: f64) -> [f64; 2] {
        let forest = self.forest();
        let within = |most: f64| {
            let mut found = Vec::new();
            forest.walk(|number| {
                let gap = gap(forest.frame(number));
                found.extend((gap <= most && number < self.count()).then_some((gap, number)));
                gap <= most
            });
            found
        };
        let least = forest.least(gap, |parcel| gap(forest.frame(parcel)));
        let widest =
            within(2.0 * least).iter().map(|it| self.diagonal(forest.frame(it.1))).fold(0.0, f64::max);
        let reach = self.reach(own, least, widest).max(RIM * depth);
        if !is_vast(&self.mapping) {
            return [reach; 2];
        }
        let gaps = within(reach).into_iter().map(|it| it.0).sorted_by(f64::total_cmp).collect_vec();
        let for_noise = self.reach(own, 0.0, widest).min(reach);
        let most = self.mapping.most_tops / VAST;
        if gaps.len() > most { [gaps[most / 2].max(for_noise), for_noise] } else { [reach; 2] }
    }

    /// The space between two replicates does not count.
    fn diagonal(&self, frame: &Frame) -> f64 {
        let [x, y, z] = frame.half_sides();
        let z = if self.mapping.data.sites.is_stacked() { z.min(x.max(y)) } else { z };
        2.0 * (x * x + y * y + z * z + frame.half_of_fourth().powi(2)).sqrt()
    }

    /// About the greatest distance of any of these new sites from the data.
    fn depth(&self, new: &Sites, part: Half) -> f64 {
        let of_target = |target: usize| {
            let (own, point) = (Frame::around(new, target..target + 1), new.placed(target));
            let square = |site| {
                izip!(self.mapping.data.sites.placed(site), point)
                    .map(|(a, b)| (a.hi - b.hi).powi(2))
                    .sum::<f64>()
            };
            let nearest =
                |parcel| self.sites(parcel).step_by(STRIDE).map(square).fold(f64::INFINITY, f64::min);
            self.forest.least(|frame| frame.gap(&own), |parcel| nearest(parcel).sqrt())
        };
        part.range().step_by(part.count().div_ceil(SOUNDED)).map(of_target).fold(0.0, f64::max)
    }

    /// How far from a batch in these frames the kriging weights may be too uneven for a sample of the sites to follow.
    /// The nearest parcel is the `least` gap away, and the `widest` of the nearest has this diagonal.
    fn reach(&self, own: &[Frame], least: f64, widest: f64) -> f64 {
        let (setup, count) = (&self.mapping.setup, self.sites(0).len() as f64);
        let (covariance, model) = (&setup.covariance, setup.covariance.model());
        let noise = if model.kinds() > 1 { setup.noise.usual } else { model.nugget() };
        let is_enough = |&reach: &f64| {
            let within_a_width = 2.0 * count * (reach / WIDTHS / widest).powi(2);
            roughness(covariance, reach / WIDTHS) * within_a_width >= noise
                || count * covariance.at_squared_distance(reach * reach).abs() <= NEGLIGIBLE * noise
        };
        let first = 2.0 * least + MARGIN * own.iter().map(|it| self.diagonal(it)).fold(widest, f64::max);
        let reaches = std::iter::successors(Some(first), |reach| Some(1.25 * reach));
        reaches.take(64).find(is_enough).unwrap_or(f64::INFINITY)
    }
}

/// A node's `Solutions`, once it is finished.
pub(super) struct Gathered<'a> {
    pub parcels: &'a Parcels,
    pub layout: &'a Layout,
    pub solutions: &'a [f64],
}

impl Gathered<'_> {
    pub fn digest(&self, number: usize) -> Digest<'_> {
        Digest::read(self.parcels, number, &self.solutions[self.layout.digests[number].clone()])
    }

    /// The stations that a batch may regress on, and the rows of `Sigma X - [v 0]` at their sites.
    pub fn stations(&self, batch: usize) -> (Stations, Vec<f64>) {
        let Self { parcels, layout, solutions } = *self;
        let (mapping, offered) = (&*parcels.mapping, parcels.offered(batch));
        let (mut points, mut rows) = (Vec::new(), Vec::new());
        // Targets that are left out come first, so that their numbers are consecutive.
        let is_own = |parcel: usize| mapping.new.is_none() && parcel == batch;
        for (parcel, count) in offered.into_iter().sorted_by_key(|it| !is_own(it.0)) {
            let Some(count) = count else {
                points.extend(parcels.sites(parcel).map(|site| parcels.point(site)));
                rows.extend_from_slice(&solutions[layout.rows(parcel, true)]);
                continue;
            };
            let digest = self.digest(parcel);
            points.extend(digest.points.iter().take(count));
            rows.extend(digest.residuals.iter().take(count * mapping.width()));
        }
        let first_target = if mapping.new.is_none() { parcels.sites(batch).start } else { 0 };
        (mapping.stations(Arc::new(mapping.data.sites.others(&points))).numbered_from(first_target), rows)
    }
}

impl Sources for Gathered<'_> {
    fn width(&self) -> usize {
        self.parcels.mapping.width()
    }

    fn rows(&self, sites: Range<usize>) -> &[f64] {
        let (parcel, width) = (sites.start / self.parcels.sites(0).len(), self.width());
        let first = sites.start - self.parcels.sites(parcel).start;
        &self.solutions[self.layout.rows(parcel, false)][first * width..][..sites.len() * width]
    }

    fn moments(&self, number: usize) -> Option<&[f64]> {
        Some(self.digest(number).moments)
    }
}

/// The frame round those of some `new` sites that are of each replicate.
fn by_replicate(new: &Sites, part: Half) -> Vec<Frame> {
    let targets = part.range().collect_vec();
    let runs = targets.chunk_by(|&a, &b| new.layer(a) == new.layer(b));
    runs.map(|run| Frame::around(new, run[0]..run[0] + run.len())).collect()
}
