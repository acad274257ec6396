//! The warm start. Before a search costs the cluster anything, the same climb is run on a cheap approximation of the
//! likelihood, which shows about where the peak is. See `journal/scoring.md`.

pub(super) mod vecchia;

use std::sync::Arc;

use covariance::{Design, Model};
use geometry::Dataset;
use rayon::ThreadPoolBuilder;
use tokio_util::sync::CancellationToken;

use self::vecchia::{BLOCK, Blocks, Vecchia};
use super::scoring::{Climb, Next};
use super::{Search, marked};
use crate::api::Mean;

/// One climb on the approximation.
struct Round {
    /// The most blocks of sites that it looks at.
    blocks: usize,
    most_evaluations: usize,
    /// The last step may be expected to gain this much, and is taken unseen.
    tolerance: f64,
}

/// A sample finds the peak. Then all of up to a quarter of a million sites place it.
const ROUNDS: [Round; 2] = [
    Round { blocks: 192, most_evaluations: 40, tolerance: 0.01 },
    Round { blocks: 8192, most_evaluations: 6, tolerance: 0.5 },
];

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
    /// A model near the peak. From one start, this takes about a tenth of the work of the exact evaluations that follow.
    /// Once `stop` is cancelled it returns soon, with a model that is no better than a guess.
    pub fn warm_start(&self, dataset: &Dataset, threads: usize, stop: &CancellationToken) -> Model {
        let (space, mean) = (&self.climb.space, self.options.mean.as_ref());
        let guess = space.nearest(&space.guess);
        let Ok(design) = Design::new(dataset, &Mean::model(mean)).map(Arc::new) else { return guess };
        let Ok(marked) = marked(dataset, &self.options) else { return guess };
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().expect("a node can start threads");
        let restricted = mean.is_some_and(|mean| mean.reml);
        let climb_from = |mut start: Model| {
            let (mut blocks, mut peak) = (Blocks::new(&marked, &start, &design).ok()?, None);
            for round in &ROUNDS {
                geometry::checkpoint();
                let found = pool.install(|| {
                    let likelihood = blocks.vecchia(round.blocks, restricted, space.parameters(), stop);
                    round.climb(Climb::new(space.clone(), start, round.tolerance), &likelihood)
                });
                peak = found.or(peak);
                start = peak.map_or(start, |(model, _)| model);
                if !start.metric().is_euclidean() {
                    // The nearest neighbours are others now.
                    blocks = Blocks::new(&marked, &start, &design).unwrap_or(blocks);
                } else if blocks.count() <= round.blocks {
                    break;
                }
            }
            peak
        };
        let peaks = std::iter::once(guess).chain(self.further_starts()).filter_map(climb_from);
        peaks
            .reduce(|best, other| if other.1 > best.1 { other } else { best })
            .map_or(guess, |(model, loglik)| model.scaled(self.factor_for(loglik)))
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
    /// The peak, and the log-likelihood near it.
    fn climb(&self, mut climb: Climb, likelihood: &Vecchia) -> Option<(Model, f64)> {
        for _ in 0..self.most_evaluations {
            let &Next::Try(model) = climb.next() else { break };
            climb.tell(likelihood.evaluate(model));
        }
        let best = &climb.best()?.value;
        let last = if let Next::Peak(x) = climb.next() { climb.space.model(x) } else { best.model };
        last.validate().ok().map(|()| (last, best.loglik))
    }
}
