//! The warm start. Before a search costs the cluster anything, the same climb is run on a cheap approximation of the
//! likelihood, which shows about where the peak is. See `journal/scoring.md`.

pub(super) mod vecchia;

use std::sync::Arc;

use covariance::{Design, Model};
use geometry::{Dataset, MarkedSites};
use rayon::ThreadPoolBuilder;
use tokio_util::sync::CancellationToken;

use self::vecchia::{BLOCK, Blocks, Vecchia};
use super::scoring::{Climb, Next};
use super::{Correction, Search, Start, marked};
use crate::api::Mean;

/// One climb on the approximation.
struct Round {
    /// The most blocks of sites that it looks at.
    blocks: usize,
    most_evaluations: usize,
    /// The last step may be expected to gain this much, and is taken unseen.
    tolerance: f64,
}

/// A small sample finds the peak.
const FIRST_ROUND: Round = Round { blocks: 192, most_evaluations: 40, tolerance: 0.01 };
/// All the sites then place it.
const LAST_ROUND: Round = Round { blocks: 32_768, most_evaluations: 6, tolerance: 0.5 };
/// With more blocks than this, a sample of an eighth of them comes in between, and one pass over all is then enough.
const MANY_BLOCKS: usize = 6_144;
/// With at most this many stations, and at least so many rows for each, there is no warm start.
const FEW_STATIONS: (usize, usize) = (2_000, 16);
/// The [`Correction`] is measured on at most this many blocks.
const CORRECTION_BLOCKS: usize = 768;

/// With few sites, the likelihood of an anisotropic model often has several peaks. So further climbs start from these
/// ratios and angles, the first of them if there is not time for all.
const FURTHER_STARTS: [(f64, f64); 8] = [
    (0.2, 0.0),
    (0.2, 90.0),
    (0.2, 45.0),
    (0.2, 135.0),
    (0.05, 22.5),
    (0.05, 112.5),
    (0.05, 67.5),
    (0.05, 157.5),
];
/// Those climbs together have at most this many blocks of sites.
const FURTHER_BLOCKS: usize = 128;

impl Search {
    /// A model near the peak. From one start, this takes about a fifth of the work of one exact evaluation.
    /// Once `stop` is cancelled it returns soon, with a model that is no better than a guess.
    pub fn warm_start(&self, dataset: &Dataset, threads: usize, stop: &CancellationToken) -> Start {
        let (space, mean) = (&self.climb.space, self.options.mean.as_ref());
        let guess = space.nearest(&space.guess);
        let design = Design::with_noise(dataset, &Mean::model(mean), self.options.noise.as_ref());
        let Ok(design) = design.map(Arc::new) else { return guess.into() };
        let Ok(marked) = marked(dataset, &self.options) else { return guess.into() };
        if space.polar.is_none() && has_few_stations(&marked) {
            return guess.into();
        }
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().expect("a node can start threads");
        let restricted = mean.is_some_and(|mean| mean.reml);
        let climb_from = |mut start: Model| {
            let (mut blocks, mut last) = (Blocks::new(&marked, &start, &design).ok()?, None);
            for round in Round::all(blocks.count()) {
                geometry::checkpoint();
                let climb = pool.install(|| {
                    let likelihood = blocks.vecchia(round.blocks, restricted, space.parameters(), stop);
                    round.climb(Climb::new(space.clone(), start, round.tolerance), &likelihood)
                });
                if let Some(model) = peak(&climb) {
                    (start, last) = (model, Some(climb));
                }
                if start.metric().is_euclidean() && blocks.count() <= round.blocks {
                    break;
                } else if !start.metric().is_euclidean() {
                    // The nearest neighbours are others now.
                    blocks = Blocks::new(&marked, &start, &design).unwrap_or(blocks);
                }
            }
            let climb = last?;
            Some((climb.best()?.value.clone(), climb, blocks))
        };
        let peaks = std::iter::once(guess).chain(self.further_starts()).filter_map(climb_from);
        let highest = peaks.reduce(|best, other| if other.0.loglik > best.0.loglik { other } else { best });
        let Some((best, mut climb, blocks)) = highest else { return guess.into() };
        let correction = pool.install(|| {
            let likelihood = blocks.vecchia(CORRECTION_BLOCKS, restricted, space.parameters(), stop);
            Correction::measure(&climb.space, best.model, |model| likelihood.evaluate(model).ok())
        });
        climb.correct(correction.clone());
        let model = peak(&climb).unwrap_or(best.model);
        Start { model: model.scaled(self.factor_for(best.loglik)), correction }
    }

    /// None if the user has chosen where to start, and so which peak to climb.
    fn further_starts(&self) -> impl Iterator<Item = Model> {
        let space = &self.climb.space;
        let is_chosen = ["ratio", "angle"].iter().any(|name| self.options.start.get(name).is_some());
        let count = FURTHER_BLOCKS / self.scales.sites.div_ceil(BLOCK);
        let starts =
            FURTHER_STARTS.into_iter().take(if space.polar.is_none() || is_chosen { 0 } else { count });
        starts.map(|(ratio, angle)| space.nearest(&space.guess.with("ratio", ratio).with("angle", angle)))
    }
}

impl Round {
    /// For this many blocks.
    fn all(count: usize) -> Vec<Self> {
        let between = Self { blocks: count.min(LAST_ROUND.blocks) / 8, tolerance: 30.0, ..LAST_ROUND };
        match count > MANY_BLOCKS {
            // Such a sample leaves about 14 to gain.
            true => vec![FIRST_ROUND, between, Self { tolerance: 50.0, ..LAST_ROUND }],
            false => vec![FIRST_ROUND, LAST_ROUND],
        }
    }

    fn climb(&self, mut climb: Climb, likelihood: &Vecchia) -> Climb {
        for _ in 0..self.most_evaluations {
            let &Next::Try(model) = climb.next() else { break };
            climb.tell(likelihood.evaluate(model));
        }
        climb
    }
}

/// Repeated rows are merged for an exact evaluation, which is then cheaper than the approximation. That is also poor
/// there, since all of a block's neighbours are at one or two stations.
fn has_few_stations(marked: &MarkedSites) -> bool {
    let most = FEW_STATIONS.0.min(marked.sites().len() / FEW_STATIONS.1);
    let stations = || marked.first_repeats().into_iter().zip(0..).filter(|(first, row)| first == row).count();
    marked.sites().estimate_distinct() <= most && stations() <= most
}

/// Where one more step would end, or else the best point of a climb that has not converged.
fn peak(climb: &Climb) -> Option<Model> {
    let best = climb.best()?.value.model;
    let last = if let Next::Peak(x) = climb.next() { climb.space.model(x) } else { best };
    last.validate().ok().map(|()| last)
}
