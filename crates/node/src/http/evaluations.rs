//! `/v1/fits/ID/evaluations`.

use std::time::Duration;

use api::{Code, Error, Evaluation, Evaluations, NewEvaluation, Report};
use axum::Json;
use axum::response::Response;
use futures_util::{Stream, TryStreamExt, stream};
use ledger::{EvaluationState, FitId, NewSites, Submission, Upload};
use optimizer::PROMISED;
use serde::Deserialize;

use super::app::App;
use super::datasets::{refuse_doubted, refuse_doubted_among};
use super::errors::Reply;
use super::extract::{Document, Key, Path, Query};
use super::listing::{self, Range};
use super::submitter::{Place, Submitter};
use crate::pricing;
use crate::records::{self, Asked, Earlier, Saved};
use crate::{batches, maps, neighbours};

/// Room for the most new sites with the most covariates.
const LONGEST_REQUEST: usize = 12 << 20;

/// Submit an evaluation. Answers once its place in the fit is on two disks.
#[utoipa::path(post, path = "/v1/fits/{id}/evaluations", tag = "evaluations", params(("id" = String, Path), Place),
    request_body = NewEvaluation, responses((status = OK, body = Evaluation)))]
pub async fn submit(
    app: App,
    Submitter { key, fit, latest }: Submitter,
    Document(request): Document<NewEvaluation, LONGEST_REQUEST>,
) -> Reply<Evaluation> {
    let fit @ ledger::Fit { id, .. } = fit?;
    // The key comes first: what the request names may have been deleted since it took effect.
    if let Some(key) = key.clone()
        && app.holding.unused_key.lock().is_none()
        && let Some(first) = app.ledger.evaluation_by_key(&app.caller, key).await?
    {
        let asked = app.aside(move || Asked::of(request).map(|(asked, _)| records::encode(&asked))).await?;
        return again(&first, id, &asked);
    }
    refuse_doubted(&fit.doubts, &request.model()?, request.mean.as_ref(), &request.marks())?;
    let predict_at = match request.predict_at.as_ref().map(|id| id.parse()) {
        Some(Ok(id)) => Some(app.ledger.dataset(&app.caller, id).await?),
        Some(Err(_)) => return Err(api::invalid("`predict_at` must be the id of a dataset")),
        None => None,
    };
    if let Some(sites) = &predict_at {
        let weights = request.regions.as_ref().and_then(|regions| regions.weights.clone());
        let others = [weights.as_slice(), &request.slopes].concat();
        refuse_doubted_among(&sites.doubts, &request.model()?, request.mean.as_ref(), &others)
            .map_err(|refusal| api::invalid(format!("in `predict_at`: {}", refusal.message)))?;
    }
    let earlier = latest.as_ref().and_then(Earlier::of);
    let census = geometry::Census { rows: fit.n, repeats: fit.repeats, checks_labels: fit.checks_labels };
    let machine = app.node.machine;
    let lesson = earlier.clone();
    let price = move || pricing::submission(request, census, predict_at.as_ref(), lesson.as_ref(), machine);
    let (submission, apart) = app.aside(price).await?;
    let to = pricing::Destination { fit: id, census, is_search: false };
    let submission =
        pricing::for_its_fit((&app.ledger, machine), to, app.ledger.most_seconds(&app.caller), submission)
            .await?;
    let (known, by) = ((census, earlier.as_ref()), (&app.ledger, machine));
    let submission = Box::pin(batches::in_its_batch(by, (&app.caller, &fit), known, submission)).await?;
    let Some(columns) = apart else {
        let requests = app.node.recent_points.of(&app.ledger, &app.caller, id);
        let submission = Box::pin(neighbours::foreseen(requests, (&fit, machine), submission)).await?;
        let submitted = app.ledger.submit(&app.caller, key, id, submission).await?;
        requests.note(&submitted);
        return show(&submitted).map(Json);
    };
    let with = |sites: Upload| Submission { sites: Some(NewSites::File(sites.into())), ..submission.clone() };
    let copies = maps::store_sites(&app.node, (&app.caller, key.clone()), columns).await?;
    show(&copies.record(|sites| app.ledger.submit(&app.caller, key.clone(), id, with(sites))).await?)
        .map(Json)
}

/// The `first` evaluation that had a request's key, if it is in the same `fit` and `asked` the same.
fn again(first: &ledger::Evaluation, fit: FitId, asked: &[u8]) -> Reply<Evaluation> {
    let is_same = first.fit == fit && records::agree::<Asked>(&first.request, asked);
    if is_same { show(first).map(Json) } else { Err(ledger::Error::KeyReused.into()) }
}

/// List a fit's evaluations in order.
#[utoipa::path(get, path = "/v1/fits/{id}/evaluations", tag = "evaluations", params(("id" = String, Path), Range),
    responses((status = OK, body = Evaluations)))]
pub async fn list_evaluations(
    app: App,
    Path(id): Path<FitId>,
    Query(range): Query<Range>,
) -> Result<Response, Error> {
    listing::json(&app, "evaluations", range, pages(&app, id, range.from.unwrap_or(0))).await
}

/// A fit's evaluations without their predictions. The final ones come before all the others.
pub fn pages(
    app: &App,
    fit: FitId,
    from: u64,
) -> impl Stream<Item = Result<Vec<(u64, Evaluation)>, Error>> + use<> {
    let (ledger, caller) = (app.ledger.clone(), app.caller.clone());
    let pages = listing::pages(from, move |from| {
        let (ledger, caller) = (ledger.clone(), caller.clone());
        async move {
            let (page, has_more) = ledger.evaluations(&caller, fit, from).await?;
            Ok((page.into_iter().map(|evaluation| (evaluation.seq, evaluation)).collect(), has_more))
        }
    });
    let mut are_all_final = true;
    pages.map_ok(move |page| {
        let brief = |(seq, mut evaluation): (u64, ledger::Evaluation)| {
            // Pages are read at different moments. An outcome must not show while an earlier one did not.
            if !are_all_final && evaluation.state.is_final() {
                evaluation.state = EvaluationState::Running;
            }
            are_all_final &= evaluation.state.is_final();
            (seq, listed(&evaluation))
        };
        page.into_iter().map(brief).collect()
    })
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// Seconds to wait for the evaluation to end, up to 300.
    wait: Option<f64>,
    /// The `stamp` that its submission was answered with. An evaluation with another is `not_found`.
    stamp: Option<u64>,
}

/// An evaluation, as soon as it has ended or the wait is over.
#[utoipa::path(get, path = "/v1/fits/{id}/evaluations/{seq}", tag = "evaluations",
    params(("id" = String, Path), ("seq" = u64, Path), Wait), responses((status = OK, body = Evaluation)))]
pub async fn follow_evaluation(
    app: App,
    Path((id, seq)): Path<(FitId, u64)>,
    Query(Wait { wait, stamp }): Query<Wait>,
) -> Reply<Evaluation> {
    let evaluation = app.long_poll(wait, |wait| app.ledger.evaluation(&app.caller, id, seq, wait)).await?;
    if stamp.is_some_and(|stamp| stamp != evaluation.submitted) {
        let message =
            "the cluster was restored or recovered meanwhile, and has lost this evaluation; submit it again";
        return Err(Error::new(Code::NotFound, message));
    }
    Ok(Json(with_progress(&app, evaluation).await?))
}

/// An evaluation with how far it has got, and what it waits for.
pub async fn with_progress(app: &App, evaluation: ledger::Evaluation) -> Result<Evaluation, Error> {
    let mut shown = show(&evaluation)?;
    match (shown.state, evaluation.run) {
        (api::State::Queued, _) => shown.waiting_for = Some("its turn, and nodes with room for it".into()),
        (api::State::Running, None) => {
            shown.waiting_for = Some("earlier evaluations, or its next gang".into())
        }
        (api::State::Running, Some(run)) => {
            let progress = app.node.progress(run, &evaluation.gang).await;
            (shown.progress, shown.waiting_for, shown.notice) =
                (progress.done, progress.waiting_for, progress.notice);
            shown.gang = evaluation.gang.into_iter().map(|member| member.profile.url).collect();
        }
        (api::State::Saved | api::State::Failed, _) => {}
    }
    Ok(shown)
}

/// Cancel an evaluation, unless it has ended. It keeps its place in the order.
#[utoipa::path(post, path = "/v1/fits/{id}/evaluations/{seq}/cancel", tag = "evaluations",
    params(("id" = String, Path), ("seq" = u64, Path)), responses((status = OK, body = Evaluation)))]
pub async fn cancel_evaluation(
    app: App,
    Path((id, seq)): Path<(FitId, u64)>,
    Key(key): Key,
) -> Reply<Evaluation> {
    show(&app.ledger.cancel_evaluation(&app.caller, key, id, seq).await?).map(Json)
}

/// The timeline of a recent evaluation that asked for one, in the Chrome format that Perfetto opens.
#[utoipa::path(get, path = "/v1/fits/{id}/evaluations/{seq}/trace", tag = "evaluations",
    params(("id" = String, Path), ("seq" = u64, Path)), responses((status = OK, body = Object)))]
pub async fn trace(app: App, Path((id, seq)): Path<(FitId, u64)>) -> Result<Response, Error> {
    let missing = |why| Error::new(Code::NotFound, format!("there is no trace: {why}"));
    let EvaluationState::Saved(answer) =
        app.ledger.evaluation(&app.caller, id, seq, Duration::ZERO).await?.state
    else {
        return Err(missing("the evaluation is not saved"));
    };
    let location = Saved::read(&answer)?.trace.ok_or_else(|| missing("submit with \"trace\": true"))?;
    app.holding.reserve(super::datasets::DOWNLOAD_BYTES).await?;
    let pieces = stream::try_unfold((app.node.clone(), 0), move |(node, offset)| async move {
        let piece = node.traces.piece(location, offset).await;
        let piece = piece.ok_or_else(|| missing("its node no longer has it; submit again"))?;
        let next = offset + piece.len() as u64;
        Ok((next > offset).then(|| (piece.to_vec(), (node, next))))
    });
    listing::respond(&app, "application/json", Vec::new(), pieces).await
}

/// An evaluation whose record cannot be read is listed with that error, so that it hides no other.
fn listed(evaluation: &ledger::Evaluation) -> Evaluation {
    let state = if evaluation.state.is_final() { api::State::Failed } else { api::State::Queued };
    let unreadable = |error| Evaluation { state, error: Some(error), ..outline(evaluation) };
    Evaluation { prediction: None, ..show(evaluation).unwrap_or_else(unreadable) }
}

fn outline(evaluation: &ledger::Evaluation) -> Evaluation {
    Evaluation {
        seq: evaluation.seq,
        // A final evaluation must look the same on the nodes of an earlier release.
        stamp: (!evaluation.state.is_final()).then_some(evaluation.submitted),
        state: api::State::Queued,
        covariance: None,
        transform: None,
        parameters: Default::default(),
        mean: None,
        loglik: None,
        logdet: None,
        quadratic: None,
        log_jacobian: None,
        error_bound: None,
        logdet_information: None,
        coefficients: None,
        derivatives: Default::default(),
        prediction: None,
        report: None,
        error: None,
        progress: None,
        waiting_for: None,
        notice: None,
        gang: Vec::new(),
    }
}

fn show(evaluation: &ledger::Evaluation) -> Result<Evaluation, Error> {
    let NewEvaluation { covariance, transform, parameters, mean, .. } =
        records::decode::<Asked>(&evaluation.request)?.request;
    let queued = Evaluation { covariance, transform, parameters, mean, ..outline(evaluation) };
    Ok(match &evaluation.state {
        EvaluationState::Queued => queued,
        EvaluationState::Running => Evaluation { state: api::State::Running, ..queued },
        EvaluationState::Failed(failure) => {
            Evaluation { state: api::State::Failed, error: Some(failure.into()), ..queued }
        }
        EvaluationState::Saved(answer) => {
            let saved = Saved::read(answer)?;
            let milliseconds =
                evaluation.ended.zip(evaluation.started).map_or(0, |(end, start)| end.saturating_sub(start));
            let report = Report {
                seconds: milliseconds as f64 / 1e3,
                nodes: evaluation.nodes as u64,
                attempts: evaluation.attempts.into(),
                nodes_lost: evaluation.nodes_lost.into(),
                ..saved.report
            };
            // A prediction is saved even if its log-likelihood is too near zero to be vouched for.
            let is_vouched_for = saved.error_bound <= PROMISED;
            Evaluation {
                state: api::State::Saved,
                loglik: is_vouched_for.then_some(saved.loglik),
                logdet: (!saved.is_rough).then_some(saved.logdet),
                quadratic: (!saved.is_rough).then_some(saved.quadratic),
                log_jacobian: saved.log_jacobian,
                error_bound: is_vouched_for.then_some(saved.error_bound),
                logdet_information: saved.logdet_information.filter(|_| !saved.is_rough),
                coefficients: saved.coefficients,
                derivatives: saved
                    .gradient
                    .map(|it| api::Derivatives::new(&it, &queued.parameters))
                    .unwrap_or_default(),
                prediction: saved.prediction,
                report: Some(report),
                ..queued
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_evaluation_that_cannot_be_read_is_listed_with_its_error() {
        for request in [r#"{"parameters":{"variance":1}}"#, "{"] {
            let evaluation = ledger::Evaluation {
                fit: 1,
                seq: 7,
                request: request.into(),
                state: EvaluationState::Saved("{".into()),
                attempts: 1,
                nodes_lost: 0,
                nodes: 1,
                run: None,
                gang: Vec::new(),
                submitted: 0,
                started: None,
                ended: None,
            };
            let it: Evaluation = records::decode(&records::encode(&listed(&evaluation))).unwrap();
            assert_eq!((it.seq, it.state, it.error.unwrap().code), (7, api::State::Failed, Code::Internal));
        }
    }
}
