//! Runs a fit's optimizer.
//!
//! It keeps no state of its own. The search is deterministic from its start on, and each evaluation is
//! submitted to a stated place in the fit. So a node that takes over reads that start from the ledger and starts from
//! the beginning: the ledger hands back what is already there.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use api::{Code, GradientBy, NewEvaluation, Optimize, Parameters};
use covariance::Model;
use futures_util::FutureExt;
use ledger::{Drive, EvaluationState};
use optimizer::{Estimate, Search, Start, Step, Value};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::crew::Crew;
use super::memory::sizes;
use super::records::Earlier;
use super::{Node, head_start, pricing, records, requests};

const PAUSE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_secs(30);
/// A point that the cluster's own troubles refuse this often ends the fit.
const RESUBMISSIONS: u32 = 20;

/// Ends with the fit, and is stopped if the ledger gives the fit to another node.
pub async fn run(node: Arc<Node>, drive: Drive) {
    tracing::info!(fit = drive.fit, "driving a fit");
    loop {
        // A panic would come back on every node that replayed the fit, so it ends the fit instead.
        let crashed =
            |_| Err(api::Error::new(Code::Internal, "the optimizer crashed; see the node's log").into());
        let result =
            match AssertUnwindSafe(search(&node, &drive)).catch_unwind().await.unwrap_or_else(crashed) {
                Ok(estimate) => Ok(Ok(estimate)),
                Err(Halt::Failed(error)) => Ok(Err(error)),
                Err(Halt::Ledger(error)) => Err(error),
            };
        let recorded = async {
            let result = records::encode(&result?);
            persist(|| node.ledger.finish_fit(drive.fit, result.clone())).await
        };
        match recorded.await {
            Ok(_) => std::future::pending().await,
            Err(error) => tracing::debug!(fit = drive.fit, %error, "the search will be replayed"),
        }
        sleep(PAUSE).await;
    }
}

/// Why a search has no estimate.
#[derive(Debug, thiserror::Error)]
enum Halt {
    /// For good.
    #[error(transparent)]
    Failed(#[from] api::Error),
    /// On this node, for now.
    #[error(transparent)]
    Ledger(#[from] ledger::Error),
}

async fn search(node: &Node, drive: &Drive) -> Result<Estimate, Halt> {
    let spec = options(node, drive).await?;
    let (search, first, next_seq) = begin(node, drive, &spec).await?;
    let mut driver = Driver { node, drive, spec, derivatives: search.derivatives(), next_seq, earlier: None };
    // An earlier driver may have submitted its own start meanwhile, and whoever comes next will begin from that.
    let mut search = loop {
        let start = start_of(&driver.submit(first.clone()).await?)?;
        if start.leads.is_some() {
            break search.starting_at(start);
        }
    };
    driver.next_seq -= 1;
    loop {
        match search.ask() {
            Step::Evaluate(points) => {
                driver.derivatives = search.derivatives();
                driver.evaluate(&points).await?.into_iter().for_each(|told| search.tell(told))
            }
            Step::Done(estimate) => return driver.vouch_for(*estimate).await,
            Step::Failed(error) => return Err(error.into()),
        }
    }
}

/// Without the client's own `data`, which can be long.
async fn options(node: &Node, drive: &Drive) -> Result<Optimize, Halt> {
    let spec = match drive.spec.is_empty() {
        true => node.ledger.fit(&drive.caller, drive.fit, Duration::ZERO).await?.spec.unwrap_or_default(),
        false => drive.spec.clone(),
    };
    Ok(Optimize { data: None, ..records::decode_request(&spec)? })
}

/// The start that the ledger has, and the place for it. What an older release began without a survey is passed over.
async fn saved_start(node: &Node, drive: &Drive) -> Result<(Option<Start>, u64), Halt> {
    let mut seq = 0;
    loop {
        let start =
            match persist(|| node.ledger.evaluation(&drive.caller, drive.fit, seq, Duration::ZERO)).await {
                Err(ledger::Error::NotFound(_)) => return Ok((None, seq)),
                evaluation => start_of(&evaluation?)?,
            };
        if start.leads.is_some() {
            return Ok((Some(start), seq));
        }
        seq += 1;
    }
}

/// The search, its start, and the place of that in the fit.
async fn begin(node: &Node, drive: &Drive, spec: &Optimize) -> Result<(Search, Start, u64), Halt> {
    let (mut deadline, give_up_at) = (None, || Instant::now() + node.dataset_patience * RESUBMISSIONS);
    let (owner, threads) =
        (&drive.caller.owner, sizes::search_threads(node.machine.threads, node.account.budget.work));
    let (rows, (thinning, bytes)) = (drive.dataset.n, sizes::thinned_search(&drive.dataset, spec, threads));
    let (began, what) = (Instant::now(), "the search for a starting point");
    if let Err(too_large) = node.account.check_size(bytes, what) {
        return Err(tokio::select! {
            halt = lack_of_a_larger_node(node, drive, (bytes, too_large), give_up_at()) => halt,
            never = node.ledger.report_stalled_search(drive.fit, bytes) => never,
        });
    }
    loop {
        // Taken first, so that a fit holds no memory while it waits.
        let turn = node.searches.take(owner, 1).await;
        let (earlier, seq) = saved_start(node, drive).await?;
        // The dataset's sources change as nodes come and go.
        let latest = node.ledger.assignments().borrow().drives.iter().find(|it| it.fit == drive.fit).cloned();
        let dataset = node.ledger.with_parts(latest.ok_or(ledger::Error::Superseded)?.dataset).await?;
        let (options, crew) = (spec.clone(), Arc::new(Crew::new(node, owner)));
        let (expected, helpers) = (expected(node, drive, spec).filter(|_| earlier.is_none()), crew.clone());
        let chore = move |dataset: &geometry::Dataset, stop: &CancellationToken| {
            let (search, data) = Search::with_data(dataset, &options)?;
            let first =
                earlier.clone().unwrap_or_else(|| search.warm_start(data, (threads, helpers.clone()), stop));
            Ok((search.over(rows), first, seq))
        };
        let need = (bytes, what);
        let stalled = || node.ledger.report_stalled_search(drive.fit, bytes);
        let examined = node.datasets.examine(&drive.caller, (&dataset, thinning), need, stalled, chore);
        let claim = async {
            let (ledger::Submission { attempt, demand, .. }, (claims, claimed)) =
                (expected?, watch::channel(Vec::new()));
            let claiming = crew.keep_claiming(node, (drive.fit, demand), claims);
            Some(tokio::join!(claiming, head_start::lead(node, drive, attempt, claimed)).0)
        };
        let begun = tokio::select! {
            begun = node.datasets.ailments().duty(node.is_late(began), examined) => begun,
            Some(never) = claim => match never {},
        };
        match begun {
            Err(error) if error.retryable && Instant::now() < *deadline.get_or_insert_with(give_up_at) => {}
            begun => return Ok(begun?),
        }
        drop(turn);
        sleep(PAUSE).await;
    }
}

/// About what the first evaluation of this fit will be, if it can use more than one node.
fn expected(node: &Node, drive: &Drive, spec: &Optimize) -> Option<ledger::Submission> {
    let model = spec.model().ok()?.with("nugget", 0.1);
    let request = request(spec, &model, model.names().map(Into::into).collect());
    let (submission, _) =
        pricing::submission(request, requests::census(&drive.dataset), None, None, node.machine).ok()?;
    (submission.demand.useful_nodes > 1).then_some(submission)
}

/// For an evaluation of a search, with the `derivatives` by some parameters.
fn request(spec: &Optimize, model: &Model, derivatives: Vec<String>) -> NewEvaluation {
    let Optimize { precision, method, product, tile, mean, .. } = spec.clone();
    let gradient = (!derivatives.is_empty()).then_some(GradientBy::Some(derivatives));
    NewEvaluation {
        method,
        product,
        tile,
        gradient,
        ..NewEvaluation::new(model, spec.marks(), mean, precision)
    }
}

/// Waits while the leader may give the fit to a member that has the `bytes` which this one lacks.
async fn lack_of_a_larger_node(
    node: &Node,
    drive: &Drive,
    (bytes, too_large): (u64, api::Error),
    deadline: Instant,
) -> Halt {
    while Instant::now() < deadline {
        match node.ledger.memories(drive.fit).await {
            Ok([_, all]) if all.iter().all(|&memory| memory < bytes) => return too_large.into(),
            Ok(_) => sleep(4 * PAUSE).await,
            Err(error) => return error.into(),
        }
    }
    let message = "no node that is large enough to search for a starting point is at work; bring one back, and fit again";
    api::Error::new(Code::Unavailable, message).into()
}

struct Driver<'a> {
    node: &'a Node,
    drive: &'a Drive,
    spec: Optimize,
    /// The parameters that it now needs the gradient by.
    derivatives: Vec<String>,
    next_seq: u64,
    /// The last point of the last round that has one. A round's own points are never used, as their order may vary.
    earlier: Option<Earlier>,
}

impl Driver<'_> {
    /// A search's log-likelihoods are rescaled from other evaluations. Where that leaves too wide a bound, this evaluates the
    /// estimate itself, and likewise that under a test's hypothesis.
    async fn vouch_for(&mut self, mut estimate: Estimate) -> Result<Estimate, Halt> {
        let Estimate {
            covariance,
            parameters,
            loglik,
            withholds_loglik,
            warnings,
            inference,
            scale_centre,
            ..
        } = &mut estimate;
        let (transform, scale) = (self.spec.transform, self.spec.scale.clone());
        let model_of = |parameters: &Parameters| {
            let out_of_range =
                |why| api::invalid(format!("the estimate is out of range ({why}); rescale the values"));
            let model =
                api::with_scale(parameters.model(covariance.as_deref(), transform)?, &scale, scale_centre)?;
            model.validate().map(|()| model).map_err(out_of_range)
        };
        let model = model_of(parameters)?;
        if *withholds_loglik {
            let value = self.plainly(model, "the log-likelihood", warnings).await?;
            inference.aic =
                value.as_ref().zip(inference.degrees_of_freedom).map(|(it, _)| inference.aic_at(it.loglik));
            inference.error_bound = value.as_ref().map(|it| it.error / it.loglik.abs());
            *withholds_loglik = value.is_none();
            *loglik = value.map_or(0.0, |it| it.loglik);
        }
        if let Some(test) = inference.test.as_mut().filter(|test| test.loglik.is_none()) {
            let what = "the log-likelihood under the test's hypothesis";
            test.loglik =
                self.plainly(model_of(&test.parameters)?, what, warnings).await?.map(|it| it.loglik);
        }
        Ok(estimate)
    }

    /// Evaluates one model without a gradient. If it is refused, a warning says why `what` is missing.
    async fn plainly(
        &mut self,
        model: Model,
        what: &str,
        warnings: &mut Vec<String>,
    ) -> Result<Option<Value>, Halt> {
        self.derivatives.clear();
        let warn = |error| warnings.push(format!("the estimates stand, but {what} is not given: {error}"));
        Ok(self.evaluate(&[model]).await?.remove(0).map_err(warn).ok())
    }

    /// A lasting outcome for each point, which are computed side by side.
    async fn evaluate(&mut self, points: &[Model]) -> Result<Vec<Result<Value, api::Error>>, Halt> {
        let mut outcomes = vec![None; points.len()];
        let (mut refusals, mut learnt) = (vec![0; points.len()], vec![None; points.len()]);
        while outcomes.iter().any(Option::is_none) {
            let mut submitted = Vec::new();
            for point in (0..points.len()).filter(|&point| outcomes[point].is_none()) {
                submitted.push((point, self.submit(points[point].into()).await?));
            }
            for (point, evaluation) in submitted {
                let (model, outcome, earlier) = self.outcome(evaluation).await?;
                match outcome {
                    // The optimizer of an earlier release asked for it.
                    _ if model != points[point] => {}
                    Ok(value) if value.gradient.parameters.len() < self.derivatives.len() => {}
                    Err(error) if error.retryable && refusals[point] == RESUBMISSIONS => {
                        return Err(error.into());
                    }
                    Err(error) if error.retryable => refusals[point] += 1,
                    outcome => (outcomes[point], learnt[point]) = (Some(outcome), earlier),
                }
            }
        }
        self.earlier = learnt.into_iter().flatten().last().or(self.earlier.take());
        Ok(outcomes.into_iter().flatten().collect())
    }

    async fn submit(
        &mut self,
        Start { model, correction, leads }: Start,
    ) -> Result<ledger::Evaluation, Halt> {
        let (submission, _) = pricing::submission(
            request(&self.spec, &model, self.derivatives.clone()),
            requests::census(&self.drive.dataset),
            None,
            self.earlier.as_ref(),
            self.node.machine,
        )?;
        let Drive { caller, fit, dataset, .. } = self.drive;
        let (ledger, machine) = (&self.node.ledger, self.node.machine);
        let to = pricing::Destination { fit: *fit, census: requests::census(dataset), is_search: true };
        let price =
            || pricing::for_its_fit((ledger, machine), to, ledger.most_seconds(caller), submission.clone());
        let mut submission = persist(price).await?;
        if leads.is_some() {
            let mut asked: records::Asked = records::decode(&submission.request)?;
            (asked.correction, asked.leads) = (correction, leads);
            submission.request = records::encode(&asked);
        }
        submission.seq = Some(self.next_seq);
        self.next_seq += 1;
        Ok(persist(|| self.node.ledger.submit(&self.drive.caller, None, self.drive.fit, submission.clone()))
            .await?)
    }

    async fn outcome(
        &self,
        mut evaluation: ledger::Evaluation,
    ) -> Result<(Model, Result<Value, api::Error>, Option<Earlier>), Halt> {
        let (model, fit, seq) = (start_of(&evaluation)?.model, evaluation.fit, evaluation.seq);
        let outcome = loop {
            match &evaluation.state {
                EvaluationState::Saved(answer) => {
                    let records::Saved { loglik, quadratic, error_bound, gradient, coefficients, .. } =
                        records::Saved::read(answer)?;
                    let (error, gradient) = (error_bound * loglik.abs(), gradient.unwrap_or_default());
                    break Ok(Value { model, loglik, quadratic, error, gradient, coefficients });
                }
                EvaluationState::Failed(failure) => break Err(failure.into()),
                _ => {
                    evaluation =
                        persist(|| self.node.ledger.evaluation(&self.drive.caller, fit, seq, POLL)).await?
                }
            }
        };
        Ok((model, outcome, Earlier::of(&evaluation)))
    }
}

fn start_of(evaluation: &ledger::Evaluation) -> Result<Start, api::Error> {
    let records::Asked { request, correction, leads, .. } = records::decode(&evaluation.request)?;
    Ok(Start { model: request.model()?, correction, leads })
}

/// Waits out a full queue or a missing quorum.
async fn persist<T, F: Future<Output = Result<T, ledger::Error>>>(
    call: impl Fn() -> F,
) -> Result<T, ledger::Error> {
    loop {
        match call().await {
            Err(error) if error.retryable() => sleep(PAUSE).await,
            settled => return settled,
        }
    }
}
