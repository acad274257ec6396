//! Maps of a [stored](crate::stored) problem, in which a node collects the solution only round its own targets.
//!
//! A *parcel* is one span of the factor's order. Of a parcel that is far from a batch of targets, the batch reads only a
//! [digest](super::digest). The treecode takes the moments of `X` from that, with its usual proved error. And the regressions
//! may choose among the sample of sites in it. [`nearness`](super::nearness) says which parcels are far.
//!
//! Many parcels are gathered into the groups of a [`Forest`], which have digests too. A batch takes a distant group as one, so
//! what a node collects grows only with the logarithm of the sites.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use check::Checked;
use farfield::{Forest, Sources, Treecode};
use geometry::Detached;
use graph::class::Plan;
use graph::{Allowance, Failure, Seal, Summary};
use itertools::Itertools;
use operator::{Solution, add};
use ptg::Home;
use serde::Serialize;
use tile::{Cast, PANEL, Sealed};

use super::Mapping;
use super::digest::Digest;
use super::nearness::Vicinity;
use super::stations::Stations;

/// What a site takes while it is made a station.
const STATION_BYTES: u64 = 250;

pub(super) struct Parcels {
    pub mapping: Arc<Mapping>,
    pub forest: Arc<Sealed<Forest>>,
    /// For the digests. Each round has its own for its products, whose moments go with it.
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

    /// See [`Vicinity::offered`].
    fn offered(&self, batch: usize) -> Vec<(usize, Option<usize>)> {
        Vicinity::of(&self.mapping, self.forest(), batch).offered()
    }

    /// One that has made no moments yet.
    pub fn new_treecode(mapping: &Mapping, forest: &Arc<Sealed<Forest>>) -> Treecode {
        Treecode::in_forest(mapping.data.sites.clone(), mapping.setup.covariance.clone(), forest.clone())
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

    /// The stations that a batch may regress on. They know where their rows of `Sigma X - [v 0]` are in the `solutions`.
    pub fn stations(&self, batch: usize, memory: &Allowance) -> Result<Stations, Failure> {
        let Self { parcels, layout, .. } = *self;
        let (mapping, offered) = (&*parcels.mapping, parcels.offered(batch));
        let most = offered.iter().map(|&(number, count)| count.unwrap_or(parcels.sites(number).len())).sum();
        memory.check_for(STATION_BYTES * most as u64)?;
        let (mut points, mut rows) = (Vec::with_capacity(most), Vec::with_capacity(most));
        // Targets that are left out come first, so that their numbers are consecutive.
        let is_own = |parcel: usize| mapping.new.is_none() && parcel == batch;
        for (parcel, count) in offered.into_iter().sorted_by_key(|it| !is_own(it.0)) {
            let first = if let Some(count) = count {
                points.extend(self.digest(parcel).points.iter().take(count));
                layout.digests[parcel].start + Digest::before_residuals(parcels, parcel)
            } else {
                points.extend(parcels.sites(parcel).map(|site| parcels.point(site)));
                layout.rows(parcel, true).start
            };
            rows.extend((first..).step_by(mapping.width()).take(points.len() - rows.len()));
        }
        let sites = Arc::new(mapping.data.sites.others(&points));
        drop(points);
        let first_target = if mapping.new.is_none() { parcels.sites(batch).start } else { 0 };
        Ok(mapping.stations(sites).of_a_part(first_target, rows))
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
