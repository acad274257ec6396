//! What a group of targets is regressed on: boxes that cover all the data, each giving the mean of some of its sites.
//!
//! Boxes start small near the targets and large far away. They are then cut, and take more of their sites, where the
//! last regression leant on them most. So the predictors find the rim of a gap, or average out noise, by themselves.

use std::collections::BinaryHeap;
use std::sync::Arc;

use geometry::{Bounds, Dataset, Half, Sites, halving_order};

use crate::problem::Problem;

/// At first a box is cut until its diagonal is at most this many times its distance from the targets.
const OPENING: f64 = 1.5;
/// The bounds of boxes with more sites than this are kept.
const SMALL: usize = 16;
/// Each refinement multiplies the predictors by this, and at most doubles the sites that they take.
const GROWTH: f64 = 1.5;
/// A half is taken to matter this many times less than its box: it has half the weight, and is smaller.
const HALVING: f64 = 8.0;

/// Sites in halving order.
pub(super) struct Boxes {
    /// The original index of each site.
    pub rows: Vec<u32>,
    pub sites: Arc<Sites>,
    /// By [`Half::index`].
    bounds: Vec<Bounds>,
}

impl Boxes {
    pub fn of_data(problem: &Problem) -> Arc<Self> {
        problem.cached(|_| true, || Self::new(Dataset::sites(problem.dataset())))
    }

    pub fn new(sites: &Sites) -> Self {
        let rows = halving_order(sites);
        let bounds = vec![Bounds::of([].into_iter()); 2 * rows.len().div_ceil(SMALL).next_power_of_two()];
        let mut boxes = Self { sites: Arc::new(sites.select(&rows)), rows, bounds };
        boxes.fill_bounds(boxes.whole());
        boxes
    }

    pub fn whole(&self) -> Half {
        Half::whole(self.rows.len())
    }

    pub fn bounds(&self, part: Half) -> Bounds {
        match part.count() {
            ..=SMALL => Bounds::of(part.range().map(|site| self.sites.point(site))),
            _ => self.bounds[part.index],
        }
    }

    fn fill_bounds(&mut self, part: Half) -> Bounds {
        if part.count() > SMALL {
            let [low, high] = part.halves().map(|half| self.fill_bounds(half));
            self.bounds[part.index] = low.joined(&high);
        }
        self.bounds(part)
    }
}

/// The mean of some sites, evenly spread over a box.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Predictor {
    pub part: Half,
    pub samples: usize,
}

impl Predictor {
    pub fn sites(self) -> impl Iterator<Item = usize> {
        let Self { part, samples } = self;
        (0..samples).map(move |nth| part.range().start + (2 * nth + 1) * part.count() / (2 * samples))
    }
}

/// What a regression says of one of its predictors.
pub(super) struct Use {
    /// What dropping it would add to a target's variance, as a share.
    pub importance: f64,
    /// How many sites it should take, if their noise is not to matter.
    pub samples: f64,
}

/// In the order of their sites.
pub(super) struct Predictors(pub Vec<Predictor>);

impl Predictors {
    /// Every site by itself.
    pub fn all(data: &Boxes) -> Self {
        Self::cut(data, usize::MAX, |_| true).expect("there is no limit")
    }

    /// The first choice for targets within `bounds`, unless that is more than the `most`. Sites that are `left_out` are
    /// predictors by themselves.
    pub fn around(data: &Boxes, bounds: &Bounds, left_out: Option<Half>, most: usize) -> Option<Self> {
        Self::cut(data, most, |part| {
            let (own, sites) = (data.bounds(part), part.range());
            left_out.is_some_and(|it| it.range().start < sites.end && sites.start < it.range().end)
                || own.diagonal() > OPENING * own.squared_gap(bounds).sqrt()
        })
    }

    fn cut(data: &Boxes, most: usize, is_too_large: impl Fn(Half) -> bool) -> Option<Self> {
        let (mut open, mut predictors) = (vec![data.whole()], Vec::new());
        while let Some(part) = open.pop() {
            if part.count() > 1 && is_too_large(part) {
                open.extend(part.halves().into_iter().rev());
            } else if predictors.len() < most {
                predictors.push(Predictor { part, samples: 1 });
            } else {
                return None;
            }
        }
        Some(Self(predictors))
    }

    /// How many sites they take.
    pub fn samples(&self) -> usize {
        self.0.iter().map(|predictor| predictor.samples).sum()
    }

    /// About what a regression of this many targets takes.
    pub fn flops(&self, targets: usize) -> f64 {
        flops(self.0.len(), self.samples(), targets)
    }

    /// The next choice. Nothing if every site is a predictor already.
    pub fn refined(&self, uses: &[Use]) -> Option<Self> {
        // Positive floats are ordered as their bits are.
        let entry = |part, importance: f64, samples: f64| (importance.to_bits(), part, samples.to_bits());
        let entries = self.0.iter().zip(uses).map(|(old, it)| entry(old.part, it.importance, it.samples));
        let (mut open, mut boxes): (BinaryHeap<_>, Vec<_>) = (entries.collect(), Vec::new());
        let count = (GROWTH * self.0.len() as f64).ceil() as usize;
        while let Some((importance, part, samples)) = open.pop() {
            let [importance, samples] = [importance, samples].map(f64::from_bits);
            if part.count() > 1 && open.len() + boxes.len() + 1 < count {
                open.extend(part.halves().map(|half| entry(half, importance / HALVING, samples / 2.0)));
            } else {
                boxes.push((part, samples.min(part.count() as f64)));
            }
        }
        let taking = |share: f64| {
            let predictor = move |&(part, samples): &(Half, f64)| Predictor {
                part,
                samples: ((share * samples) as usize).max(1),
            };
            Self(boxes.iter().map(predictor).collect())
        };
        let shares = std::iter::successors(Some(1.0), |share| Some(share * 0.8));
        let mut next = shares.map(taking).find(|next| next.samples() <= 2 * self.samples() + count)?;
        next.0.sort_unstable();
        (next.0.len() > self.0.len()).then_some(next)
    }
}

/// Of a regression. Generating an entry takes about as long as 50 flops.
pub(super) fn flops(predictors: usize, samples: usize, targets: usize) -> f64 {
    let [k, s, m] = [predictors, samples, targets].map(|count| count as f64);
    k * k * (k / 3.0 + 2.0 * m) + 50.0 * s * (s / 2.0 + m)
}
