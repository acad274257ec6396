//! How targets are grouped, and how long a group's regression is refined.
//!
//! The probes only choose among regressions that were made without them, so they stay independent of the weights that
//! they judge.

use check::Judge;
use covariance::Covariance;
use geometry::{Bounds, Half};
use graph::faults::{self, Place};
use graph::{Allowance, Failure};
use itertools::{Itertools, izip};

use super::Mapping;
use super::cover::{Cover, flops};
use super::predictors::Predictors;
use super::regression::{Errors, Group, Regression};
use super::stations::{Stations, point};
use super::uses::uses;
use crate::loose::{LEAST_VARIANCE, TOLERANCE};

/// The share of the tolerance that is aimed at. The rest is for errors that more predictors would not lower.
const AIM: f64 = 0.95;
/// A small map is given about this many flops whatever the tolerance, as nobody waits for them.
const FREE_FLOPS: f64 = 5e10;
/// To reach the tolerance, a group is given this many flops for each target, and for [`MORE_TARGETS`] more;
const TARGET_FLOPS: f64 = 1e8;
const MORE_TARGETS: usize = 100;
/// or its share of this many, a few minutes of one core,
const MAP_FLOPS: f64 = 1e13;
/// up to this many.
const GROUP_FLOPS: f64 = 4e11;
/// A regression with this many predictors is not refined. With the most targets, that keeps a group within 300 MB.
const MOST_PREDICTORS: usize = 3_000;
const MOST_TARGETS: usize = 2_048;
/// A group is halved if it has more first predictors than this.
const MOST_AT_FIRST: usize = 1_200;
/// Refinement is expected to add half as many predictors again, and this many however small the group.
const ADDED: usize = 600;
/// Each further round asks for twice the stations, in case those that are passed over matter more than they seem to.
const USUAL_ROUNDS: i32 = 4;
/// A number that has changed in memory can keep every regression from being good enough. So a group that still needs more
/// after this many flops looks at the seals first.
const SUSPECT_FLOPS: f64 = 5e9;

/// Regresses the targets of one batch.
pub(super) struct Groups<'a> {
    pub mapping: &'a Mapping,
    pub memory: &'a Allowance,
    pub stations: &'a Stations,
    pub judge: &'a Judge<'a>,
    /// `Sigma X - [v 0]`.
    pub residuals: &'a [f64],
    /// `X`, if the node has it on all sites.
    pub x: &'a [f64],
    /// Looks at the seals of all that the batch reads.
    pub inspect: &'a dyn Fn() -> Result<(), Failure>,
}

/// A regression that the probes have measured.
pub(super) struct Measured<'a> {
    pub regression: Regression<'a>,
    pub cover: Cover,
    /// A row of [gaps](check::Regressed::gaps) for each target.
    pub gaps: Vec<f64>,
    /// What each target's excess is measured against: its variance, or for a site that is left out its precision.
    scales: Vec<f64>,
    /// The largest bound that refinement could lower, as a share of its scale.
    worst: f64,
}

impl Measured<'_> {
    fn will_do(&self) -> bool {
        self.worst <= AIM * TOLERANCE
    }
}

impl<'a> Groups<'a> {
    /// Refines a regression until it will do, or has had its flops. The `products` are `c'X` for each target. Nothing if
    /// the part should be taken as two groups.
    pub fn regress(&self, part: Half, products: &[f64]) -> Result<Option<Measured<'a>>, Failure> {
        let Some(mut cover) = self.first_cover(part) else { return Ok(None) };
        let (field, group, own_site) = self.ingredients(part);
        let (mut best, mut spent, allowed) = (None::<Measured>, 0.0, self.allowed_flops(part));
        let mut rounds = 0;
        loop {
            geometry::checkpoint();
            cover = cover.without(&own_site);
            let predictors = Predictors::new(self.stations, (&cover, &own_site), field);
            let flops = predictors.flops(part.count());
            if flops > allowed && cover.thin() {
                continue;
            }
            (spent, rounds) = (spent + flops, rounds + 1);
            self.memory.check_for(Regression::bytes(&predictors, group))?;
            let Some(regression) = Regression::new(field, &self.mapping.setting, predictors, group) else {
                break;
            };
            let measured = self.measure((regression, cover.clone()), part, products);
            let is_needed = spent < allowed && !best.iter().chain([&measured]).any(Measured::will_do);
            if is_needed && spent > SUSPECT_FLOPS {
                (self.inspect)()?;
            }
            let has_room = cover.predictors() < MOST_PREDICTORS;
            if is_needed && !has_room && part.count() > 1 {
                return Ok(None);
            }
            // The next regression takes about three times as long, and all before it half as much again.
            let next = (has_room && (is_needed || 4.5 * flops < self.free_flops(part))).then(|| {
                let last = (&measured.regression, &cover);
                let margin = self.judge.margin * 2_f64.powi((rounds - USUAL_ROUNDS).max(0));
                cover.refined(self.stations, &uses(field.0, last, group, &measured.scales, margin))
            });
            best = best.filter(|best| best.worst <= measured.worst).or(Some(measured));
            let Some(Some(next)) = next else { break };
            cover = next;
        }
        best.ok_or(Failure::Unpredictable).map(Some)
    }

    /// The regression on a `cover` that was [found](Self::regress) before. Any predictors are valid that share no station, so a fault
    /// in the search for them does no harm.
    pub fn repeat(&self, part: Half, cover: Cover, products: &[f64]) -> Result<Measured<'a>, Failure> {
        geometry::checkpoint();
        let (field, group, own_site) = self.ingredients(part);
        let predictors = Predictors::new(self.stations, (&cover, &own_site), field);
        let left_out =
            part.range().filter(|_| group.new_sites.is_none()).map(|site| self.stations.of_site(site));
        if !predictors.are_sound(left_out) {
            return Err(Failure::Damaged);
        }
        self.memory.check_for(Regression::bytes(&predictors, group))?;
        let regression =
            Regression::new(field, &self.mapping.setting, predictors, group).ok_or(Failure::Damaged)?;
        Ok(self.measure((regression, cover), part, products))
    }

    /// The covariance with the error of its entries, the targets, and the stations that must not predict them.
    fn ingredients(&self, part: Half) -> ((&'a Covariance, f64), Group<'a>, Vec<usize>) {
        let Mapping { setup, entry_error, .. } = self.mapping;
        let own_site = self.mapping.series().map_or(&[][..], |sites| sites.places(part));
        let own_site = own_site.iter().map(|&site| self.stations.of_site(site as usize)).sorted_unstable();
        (
            (&*setup.covariance, **entry_error),
            Group { new_sites: self.mapping.new_sites(), part },
            own_site.collect(),
        )
    }

    fn measure(
        &self,
        (regression, cover): (Regression<'a>, Cover),
        part: Half,
        products: &[f64],
    ) -> Measured<'a> {
        let (width, sill) = (self.mapping.width(), self.mapping.sill());
        let mut gaps = regression.predict(self.residuals, width);
        izip!(&mut gaps, products).for_each(|(gap, product)| *gap = product - *gap);
        self.mapping
            .series()
            .inspect(|sites| sites.take_out(self.mapping, (&regression, part), self.x, &mut gaps));
        faults::expose(Place::Gaps, &mut gaps);
        let scale = |&explained: &f64| {
            self.mapping.new_sites().map_or(explained, |_| (sill - explained).max(LEAST_VARIANCE * sill))
        };
        // A whole site gets no bound, so the probes' estimate of its excess will do, without their margin.
        let slack = self.mapping.series().map_or(1.0, |_| self.judge.margin);
        let scales = Vec::from_iter(regression.explained.iter().map(|explained| slack * scale(explained)));
        let share = |(gaps, errors, scale): (&[f64], &Errors, &f64)| {
            (self.judge.reducible_excess(&gaps[..self.mapping.setup.vectors()]) + 2.0 * errors.quadrature)
                / scale
        };
        let worst = izip!(gaps.chunks(width), &regression.errors, &scales).map(share).fold(0.0, f64::max);
        Measured { regression, cover, gaps, scales, worst }
    }

    /// Nothing if two groups are expected to take less time, or one too much memory.
    fn first_cover(&self, part: Half) -> Option<Cover> {
        let stations = self.stations.whole().count();
        if part.count() > MOST_TARGETS {
            return None;
        } else if flops(stations, stations, part.count()) <= 2.0 * self.free_flops(part) {
            return Some(Cover::all(self.stations));
        } else if part.count() == 1 {
            return self.cover_around(part, usize::MAX);
        }
        let cover = self.cover_around(part, MOST_AT_FIRST)?;
        let expected = |cover: &Cover, part: Half| {
            let predictors = cover.predictors() * 3 / 2 + ADDED;
            flops(predictors, 2 * predictors, part.count())
        };
        let of_half =
            |half| self.cover_around(half, MOST_AT_FIRST).map_or(f64::INFINITY, |it| expected(&it, half));
        (expected(&cover, part) <= part.halves().map(of_half).iter().sum::<f64>()).then_some(cover)
    }

    fn cover_around(&self, part: Half, most: usize) -> Option<Cover> {
        let Mapping { setup, targets, .. } = self.mapping;
        let bounds = Bounds::of(part.range().map(|target| point(&targets.sites, target)));
        let left_out = match self.mapping.new_sites() {
            Some(_) => Vec::new(),
            None => part.range().map(|site| self.stations.of_site(site)).sorted_unstable().collect(),
        };
        Cover::around((self.stations, &setup.covariance), &bounds, &left_out, most)
    }

    fn allowed_flops(&self, part: Half) -> f64 {
        (TARGET_FLOPS * (part.count() + MORE_TARGETS) as f64)
            .max((MAP_FLOPS * self.share(part)).min(GROUP_FLOPS))
    }

    fn free_flops(&self, part: Half) -> f64 {
        FREE_FLOPS * self.share(part).min(0.25)
    }

    /// Of all the targets.
    fn share(&self, part: Half) -> f64 {
        part.count() as f64 / self.mapping.targets.rows.len() as f64
    }
}
