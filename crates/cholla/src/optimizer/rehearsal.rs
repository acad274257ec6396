//! Before a search costs the cluster anything, it is run on a cheap stand-in for the likelihood. That shows
//! about where the peak is and what shape it has. See `journal/optimizer.md`.

use covariance::Design;
use geometry::Dataset;
use rayon::ThreadPoolBuilder;
use tokio_util::sync::CancellationToken;

use super::curvature::{self, STEP};
use super::frame::Frame;
use super::vecchia::{Blocks, Vecchia};
use super::{MOST_EVALUATIONS, Peak, Search, Step};
use crate::api::{Mean, Optimize};

/// Enough to get near the peak.
const FEW_BLOCKS: usize = 384;
/// To place it: all of a quarter of a million sites.
const MANY_BLOCKS: usize = 8192;
/// The opening's points are two standard errors out, which is a drop of 2.
const STEEPEST_DROP: f64 = 8.0;
/// In the space's coordinates, and in log-likelihood.
const FAR: f64 = 1.0;
const MUCH_BETTER: f64 = 8.0;
const EVALUATIONS_A_ROUND: usize = MOST_EVALUATIONS as usize / 4;

impl Search {
    /// Moves a new search from its start to near the peak. That takes seconds on a large dataset.
    /// The result does not depend on the number of `threads`.
    /// Once `stop` is cancelled it returns soon, with a search that must not be used.
    pub fn rehearse(mut self, dataset: &Dataset, threads: usize, stop: &CancellationToken) -> Self {
        let Ok(design) = Design::new(dataset, &Mean::model(self.options.mean.as_ref())) else { return self };
        let blocks = Blocks::new(dataset.sites(), &design);
        let restricted = self.options.mean.as_ref().is_some_and(|mean| mean.reml);
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().expect("a node can start threads");
        pool.install(|| {
            self.learn(&blocks.vecchia(FEW_BLOCKS, restricted, stop));
            if blocks.count() > FEW_BLOCKS && !stop.is_cancelled() {
                self.learn(&blocks.vecchia(MANY_BLOCKS, restricted, stop));
            }
        });
        self
    }

    /// Whether the opening's points all lie a little below the first, as they do round the expected peak.
    pub(super) fn is_as_rehearsed(&self, opening: usize) -> bool {
        let mut logliks =
            self.trials.iter().take(opening).map(|trial| trial.outcome.as_ref().ok().map(|peak| peak.loglik));
        logliks.next().flatten().is_some_and(|first| {
            logliks
                .all(|loglik| loglik.is_some_and(|loglik| (0.0..STEEPEST_DROP).contains(&(first - loglik))))
        })
    }

    /// The best point, if it shows the rehearsal to have been wrong. A search that has come so far in units
    /// made for another place may have stalled on a ridge.
    pub(super) fn far_from_the_rehearsal(&self) -> Option<Vec<f64>> {
        let (first, (best, peak)) = (self.expected.and(self.trials.first())?, self.best()?);
        let moved = first.x.iter().zip(&best.x).any(|(from, to)| (from - to).abs() > FAR);
        let gained = first.outcome.as_ref().map_or(f64::INFINITY, |first| peak.loglik - first.loglik);
        (moved && gained > MUCH_BETTER).then(|| best.x.clone())
    }

    pub(super) fn forget_the_rehearsal(&mut self, start: Vec<f64>) {
        (self.frame, self.expected) = (Frame::plain(start, self.scales.sites), None);
    }

    /// The best point that a copy of this search finds.
    fn climb(&self, likelihood: &Vecchia) -> Option<(Vec<f64>, Peak)> {
        let options = Optimize { standard_errors: false, ..self.options.clone() };
        let mut search = Self { options, budget: EVALUATIONS_A_ROUND, ..self.clone() };
        while let Step::Evaluate(points) = search.ask() {
            points.into_iter().for_each(|point| search.tell(likelihood.evaluate(point)));
        }
        search.best().map(|(trial, peak)| (trial.x.clone(), peak))
    }

    fn learn(&mut self, likelihood: &Vecchia) {
        let Some((x, peak)) = self.climb(likelihood) else { return };
        if let Some(frame) = self.frame_round(likelihood, &x, peak) {
            (self.frame, self.expected) = (frame, Some(peak));
        }
    }

    fn frame_round(&self, likelihood: &Vecchia, x: &[f64], peak: Peak) -> Option<Frame> {
        let inside = self.space.interior(x, STEP).0;
        let beside = |x: &Vec<f64>| {
            let at = self.space.model(x, peak.model.variance());
            Some(Peak::of(&self.options, self.scales.sites, at, &likelihood.evaluate(at).ok()?))
        };
        let stencil: Vec<_> = curvature::stencil(x, &inside).iter().map(beside).collect::<Option<_>>()?;
        let information = |a, b| curvature::information(peak, &stencil, a, b);
        Frame::round(&self.space, x, &inside, &information, self.scales.sites)
    }
}
