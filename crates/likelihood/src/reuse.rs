//! A map's variances do not depend on the values. So they are kept, and a map of new values at the same sites takes only its
//! [means](queries::means). See `journal/decisions/next-hour.md`.
//!
//! Such an evaluation begins with an attempt on one node, which [names](Reuse::name) its variances by all that they depend on. If
//! none are kept under that name, the usual attempts follow, and their answer brings the variances to keep.

use std::sync::Arc;

use graph::Tally;
use problem::request::{Product, Request};
use problem::setup::Setup;
use problem::{Problem, Targets};
use queries::means::{self, Means, Unsolved};
use queries::{Coefficients, Gradient, Prediction};
use tile::{Intact, Sealed};
use tiled::Machine;
use tiled::forecast::Cost;

use crate::evaluation::summarized;
use crate::policy::variances::{Keeping, Name, Origin, Variances};
use crate::policy::{Answer, Attempt, Verdict};
use crate::report::Report;

/// A site, or a target, takes about as long as this many flops.
const FLOPS: f64 = 1.5e6;
const THREAD_BYTES: usize = 8 << 20;

/// What such a try costs on a gang of any size, if it finds its variances.
pub(crate) fn cost(request: &Request, rows: usize, machine: Machine) -> Cost {
    let ([of_either, of_site, of_vector], targets) = (means::BYTES, request.targets(rows));
    let bytes = rows * (of_site + of_vector * (1 + request.mean.terms())) + of_either * (rows + targets);
    Cost {
        seconds: FLOPS * (rows + targets) as f64 / (machine.flops * machine.threads as f64),
        bytes_moved: 0.0,
        bytes: 0.0,
        bytes_per_node: (bytes + THREAD_BYTES * machine.threads) as f64,
    }
}

/// A try that [seeks variances](Attempt::seeks_variances), ready to use them.
pub struct Reuse<'a> {
    attempt: Sealed<Attempt>,
    rows: &'a Problem,
    placed: Option<Arc<Problem>>,
    setup: Setup,
    targets: Targets,
    origin: Origin,
}

impl<'a> Reuse<'a> {
    /// Nobody finds variances that were named with another `scope`. The error is the verdict if none could be of use. Whatever is
    /// wrong with the input is left for the usual try to refuse.
    pub fn new(rows: &'a Problem, attempt: Attempt, scope: &[&str]) -> Result<Self, Box<Verdict>> {
        if attempt.follows_damage() {
            rows.forget();
        }
        let attempt = Sealed::from(attempt);
        let prepare = || {
            let (request, placed) = (&attempt.request, attempt.placed(rows).ok()?);
            let problem = placed.as_deref().unwrap_or(rows);
            (problem.stations().is_none() && problem.dataset().sites().are_on_surfaces()).then_some(())?;
            let setup = attempt.setup(rows, problem).ok()?;
            let targets =
                Targets::new(problem.dataset(), &setup.design, request.predict.as_ref()?, request).ok()?;
            let name = name(scope, request, [rows, problem], &targets)?;
            Some((placed, setup, targets, Origin { name, values: tile::checksum(rows.dataset().values()) }))
        };
        let (placed, setup, targets, origin) =
            prepare().ok_or_else(|| attempt.handing_on(Keeping::Nothing))?;
        Ok(Self { attempt, rows, placed, setup, targets, origin })
    }

    /// That of the variances which it can use.
    pub fn name(&self) -> Name {
        self.origin.name
    }

    /// The map, if the variances were `kept`. `spent` is asked at the end what that has cost.
    ///
    /// The values that they were made with get their first map again, so that a question that is repeated has the same answer.
    pub fn verdict(self, kept: Option<Variances>, spent: impl FnOnce() -> Tally) -> Verdict {
        let Self { attempt, rows, placed, setup, targets, origin } = &self;
        let will_do =
            |it: &Variances| it.is_intact() && it.name() == origin.name && it.origin.values != origin.values;
        let Some(kept) = kept.filter(will_do) else {
            return self.if_intact(attempt.handing_on(Keeping::Brings(*origin)));
        };
        let sites = placed.as_deref().unwrap_or(rows).dataset().sites();
        let verdict = match Means::new(setup, sites, targets, &kept.prediction.variance).map(Sealed::from) {
            Ok(means) => Some(self.answer(&kept, &means, spent())).filter(|_| means.is_intact()),
            Err(Unsolved::Inaccurate) => Some(attempt.handing_on(Keeping::Nothing)),
            Err(Unsolved::Damaged) => None,
        };
        self.if_intact(
            verdict.filter(|_| kept.is_intact()).unwrap_or_else(|| Attempt::clone(attempt).spoilt()),
        )
    }

    fn if_intact(&self, verdict: Verdict) -> Verdict {
        let mut problems = self.placed.as_deref().into_iter().chain([self.rows]);
        if !self.attempt.is_intact() {
            Verdict::Refused(crate::Refusal::Damaged)
        } else if problems.all(|it| it.source().is_intact())
            && self.setup.is_intact()
            && self.targets.is_intact()
        {
            verdict
        } else {
            self.rows.source().condemn();
            Attempt::clone(&self.attempt).spoilt()
        }
    }

    fn answer(&self, kept: &Variances, means: &Means, mut spent: Tally) -> Verdict {
        let request = &self.attempt.request;
        let map = Prediction {
            mean: means.means.clone(),
            mean_error_bound: means.error,
            ..kept.prediction.clone()
        };
        let prediction = match summarized(map, request) {
            Ok(prediction) => prediction,
            Err(why) => return Verdict::Refused(why),
        };
        let coefficients = (request.mean.terms() > 0).then(|| Coefficients {
            names: request.mean.names(),
            estimates: means.coefficients.clone(),
            covariance: kept.of_coefficients.clone(),
            error_bound: means.coefficient_error,
            logdet_information: None,
        });
        spent.add(&self.attempt.progress.spent);
        let answer = Answer {
            loglik: 0.0,
            logdet: 0.0,
            quadratic: 0.0,
            log_jacobian: None,
            error_bound: f64::MAX,
            is_rough: true,
            coefficients,
            gradient: Gradient::default(),
            checksum: prediction.checksum(),
            prediction: Some(prediction),
            retries: self.attempt.progress.retries.clone(),
            learned_from: None,
            predictors_from: None,
            experience: None,
            predictors: None,
            variances: None,
            reused_variances: true,
            report: Report::new(self.attempt.method, Product::FarField, 1, 1, &spent),
            rates: Vec::new(),
            trace: None,
            seal: 0,
        };
        Verdict::Answer(answer.sealed())
    }
}

/// The hashes of the rows are added up, so their order does not matter.
fn name(scope: &[&str], request: &Request, [rows, placed]: [&Problem; 2], targets: &Targets) -> Option<Name> {
    let Request { model, mean, predict, .. } = request;
    let (sites, covariates) = (placed.dataset().sites(), rows.dataset().columns(&mean.covariates).ok()?);
    let place = |sites: &geometry::Sites, site| sites.placed(site).into_iter().flat_map(|x| [x.hi, x.lo]);
    let (mut sums, mut bytes) = ([0_u128; 2], Vec::new());
    for site in 0..sites.len() {
        let noise = sites.noise().map(|noise| noise[site]).into_iter().chain([sites.kind(site) as f64]);
        let numbers = place(sites, site).chain(noise).chain(covariates.iter().map(|column| column[site]));
        bytes.clear();
        numbers.for_each(|number| bytes.extend(number.to_le_bytes()));
        for (sum, half) in sums.iter_mut().zip(blake3::hash(&bytes).as_bytes().as_chunks().0) {
            *sum = sum.wrapping_add(u128::from_le_bytes(*half));
        }
    }
    let mut hasher = blake3::Hasher::new();
    hasher.update(&postcard::to_stdvec(&(scope, model, mean, sites.len(), sums, targets.sites.len())).ok()?);
    let new =
        mean.covariates.iter().map(|name| predict.as_ref()?.column(name).ok()).collect::<Option<Vec<_>>>()?;
    for site in 0..targets.sites.len() {
        let numbers = place(&targets.sites, site).chain(new.iter().map(|column| column[site]));
        bytes.clear();
        numbers.for_each(|number| bytes.extend(number.to_le_bytes()));
        hasher.update(&bytes);
    }
    Some(hasher.finalize().into())
}
