//! The warm start. Before a search costs the cluster anything, the same climb is run on a cheap approximation of the
//! likelihood, which shows about where the peak is. See `journal/scoring.md`.

pub(super) mod vecchia;

use std::sync::Arc;

use covariance::{Design, Model};
use geometry::Dataset;
use rayon::ThreadPoolBuilder;
use tokio_util::sync::CancellationToken;

use self::vecchia::{Blocks, Vecchia};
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

impl Search {
    /// A model near the peak. This takes about a tenth of the work of the exact evaluations that follow.
    /// Once `stop` is cancelled it returns soon, with a model that is no better than a guess.
    pub fn warm_start(&self, dataset: &Dataset, threads: usize, stop: &CancellationToken) -> Model {
        let (space, mean) = (&self.climb.space, self.options.mean.as_ref());
        let mut start = space.nearest(&space.guess);
        let Ok(design) = Design::new(dataset, &Mean::model(mean)).map(Arc::new) else { return start };
        let Ok(marked) = marked(dataset, &self.options) else { return start };
        let Ok(mut blocks) = Blocks::new(&marked, &start, &design) else { return start };
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().expect("a node can start threads");
        let mut expected = None;
        for round in &ROUNDS {
            geometry::checkpoint();
            let restricted = mean.is_some_and(|mean| mean.reml);
            let found = pool.install(|| {
                let likelihood = blocks.vecchia(round.blocks, restricted, space.parameters(), stop);
                round.climb(Climb::new(space.clone(), start, round.tolerance), &likelihood)
            });
            (start, expected) = found.map_or((start, expected), |(model, loglik)| (model, Some(loglik)));
            if !start.metric().is_euclidean() {
                // The nearest neighbours are others now.
                blocks = Blocks::new(&marked, &start, &design).unwrap_or(blocks);
            } else if blocks.count() <= round.blocks {
                break;
            }
        }
        start.scaled(expected.map_or(1.0, |loglik| self.factor_for(loglik)))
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
