//! `/v1/fits`.

use std::pin::pin;
use std::time::Duration;

use api::{DeletedFit, Effects, Error, Evaluation, Fit, FitState, Fits, Meaning, NewFit, Optimize};
use axum::Json;
use axum::response::Response;
use futures_util::{Stream, TryStreamExt};
use ledger::{DatasetId, FitId};
use optimizer::{Estimate, Scale, Search, Value};
use serde::Deserialize;

use super::app::App;
use super::datasets::refuse_doubted;
use super::errors::{Reply, not_found};
use super::evaluations;
use super::extract::{Document, Key, Path, Query};
use super::holding::PATIENCE_WITH_RUNS;
use super::listing::{self, Range};
use super::loans::Loan;
use crate::memory::sizes;
use crate::{records, requests};

/// In characters.
const LONGEST_NAME: usize = 200;
/// The options of a search on at least twice this many rows are checked on about this many.
const CHECKED_ROWS: usize = 1 << 14;
/// If a dataset is so large that it is searched on a sample, a check that takes longer is left to the driver.
const LONGEST_CHECK: Duration = Duration::from_secs(3);

/// Open a fit, which either takes your evaluations or runs the cluster's optimizer.
#[utoipa::path(post, path = "/v1/fits", tag = "fits", params(Loan), request_body = NewFit,
    responses((status = OK, body = Fit)))]
pub async fn open_fit(
    app: App,
    Key(key): Key,
    Query(loan): Query<Loan>,
    Document(NewFit { dataset, mut optimize }): Document<NewFit>,
) -> Reply<Fit> {
    let dataset = dataset.parse().map_err(|_| not_found("dataset"))?;
    match (loan.id()?, &optimize) {
        (Some(loan), None) => {
            return show(&app.ledger.lend_fit(&app.caller, key, dataset, loan).await?).map(Json);
        }
        (Some(_), Some(_)) => {
            return Err(api::invalid("a fit that the cluster optimizes is kept; drop `loan`"));
        }
        (None, _) => {}
    }
    if let Some(Optimize { data: Some(data), .. }) = &mut optimize {
        *data = data.vetted("optimize.data")?;
    }
    if let Some(Optimize { name: Some(name), .. }) = &mut optimize {
        *name = name.chars().take(LONGEST_NAME).collect();
    }
    // The key comes first: the dataset may have been deleted since the request took effect.
    if let (Some(key), Some(optimize)) = (key.clone(), &optimize)
        && app.holding.unused_key.lock().is_none()
        && let Some(first) = app.ledger.fit_by_key(&app.caller, key).await?
    {
        let is_same = first.dataset == dataset && is_search_of(&app, &first, optimize).await?;
        return if is_same { show(&first).map(Json) } else { Err(ledger::Error::KeyReused.into()) };
    }
    let result_bytes =
        sizes::estimate(api::Mean::model(optimize.as_ref().and_then(|it| it.mean.as_ref())).terms());
    let search = match optimize {
        Some(optimize) => {
            let options = resolve_search(&app, dataset, optimize).await?;
            let census = requests::census(&app.ledger.dataset(&app.caller, dataset).await?);
            let needs_format_23 =
                records::needs_format_23(&options, (&options.model()?, &options.marks()), census);
            Some(ledger::NewSearch { spec: records::encode(&options), result_bytes, needs_format_23 })
        }
        None => None,
    };
    let (was_lent, fit) =
        tokio::join!(app.ledger.is_lent(dataset), app.ledger.create_fit(&app.caller, key, dataset, search));
    let fit = fit?;
    // The fit now keeps the dataset beyond its loans. It stands even if the holders cannot note that.
    if was_lent == Ok(true)
        && let Ok(dataset) = app.ledger.dataset(&app.caller, dataset).await
    {
        drop(app.node.datasets.have_noted(&dataset).await);
    }
    show(&fit).map(Json)
}

/// Whether a fit was opened with these options. Its record may have been written by an earlier release, and may have a
/// centre and automatic effects that a node filled in.
async fn is_search_of(app: &App, fit: &ledger::Fit, asked: &Optimize) -> Result<bool, Error> {
    let Some(spec) = &fit.spec else { return Ok(false) };
    let saved = records::decode::<Optimize>(spec)?;
    let effects = asked.effects.clone().or(saved.effects.filter(|it| *it == Effects::Automatic));
    let agrees = |options: &Optimize| {
        records::agree::<Optimize>(
            spec,
            &records::encode(&Optimize { effects: effects.clone(), ..options.clone() }),
        )
    };
    if agrees(asked) {
        return Ok(true);
    }
    if !agrees(&Optimize { centre: saved.centre, ..asked.clone() }) {
        return Ok(false);
    }
    match resolve_search(app, fit.dataset, asked.clone()).await {
        // Without the dataset, nothing tells a centre that was filled in from one that was given.
        Err(error) if error.code == api::Code::NotFound => Ok(asked.centre.is_none()),
        resolved => Ok(agrees(&resolved?)),
    }
}

/// Checks a search, and fills in its centre. That is then saved with the fit, and never derived again.
///
/// The driver makes the same check. So a node that has no memory or time for it leaves it to that, and only finds the centre. And
/// options that suit a sample of a large dataset are not held against the rest.
async fn resolve_search(app: &App, dataset: DatasetId, mut optimize: Optimize) -> Result<Optimize, Error> {
    if optimize.model().is_ok_and(|model| model.has_time()) {
        optimize.effects.get_or_insert(Effects::Automatic);
    }
    let dataset = app.ledger.dataset(&app.caller, dataset).await?;
    requests::check_tile(optimize.tile, dataset.n)?;
    refuse_doubted(
        &dataset.doubts,
        &optimize.model().map_err(api::invalid)?,
        optimize.mean.as_ref(),
        &optimize.marks(),
    )?;
    let _turn = app.turn_to_check().await?;
    let (terms, marks) = (sizes::searched_terms(&optimize), optimize.marks());
    let what = "the search for a starting point";
    let threads = sizes::search_threads(app.node.machine.threads, app.node.account.budget.work);
    let (thinning, bytes) = sizes::thinned_search(&dataset, &optimize, threads);
    let is_anisotropic = optimize.covariance.as_ref().is_some_and(|name| name.contains("anisotropic"));
    let asked = optimize.clone();
    let with_centre = || async {
        let centre = match asked.centre {
            None if is_anisotropic => match app.node.datasets.centre(&app.caller, &dataset).await? {
                Err(geometry::DataError::CentreInPlane) => None,
                found => Some(found.map_err(api::invalid)?),
            },
            given => given,
        };
        Ok(Optimize { centre, ..asked.clone() })
    };
    let unchecked = || async {
        tokio::time::sleep(PATIENCE_WITH_RUNS).await;
        with_centre().await
    };
    if let Err(too_large) = app.node.account.check_size(bytes, what) {
        // Only a fit that no member could search for is refused now.
        let [_, members] = app.ledger.memories(FitId::MAX).await?;
        return if members.iter().any(|&memory| memory >= bytes) {
            unchecked().await
        } else {
            Err(too_large)
        };
    }
    let resolve = move |dataset: &geometry::Dataset, _: &_| {
        Ok(Optimize { centre: Search::new(dataset, &optimize)?.options().centre, ..optimize.clone() })
    };
    let check = |thinning: usize| {
        let need = (sizes::check(dataset.n / thinning, terms, &marks), what);
        app.node.datasets.examine(&app.caller, (&dataset, thinning), need, unchecked, resolve.clone())
    };
    // A sample may lack what the options need, such as a rare level. So only all the rows can refuse them.
    let passes_sparsely = async || match dataset.n / CHECKED_ROWS {
        sparse @ 2.. => check(sparse).await.is_ok(),
        _ => false,
    };
    if thinning == 1 {
        return if passes_sparsely().await { with_centre().await } else { check(1).await };
    }
    // To fetch tens of millions of rows takes longer than a client waits before it tries the next node.
    let checked = async { if passes_sparsely().await { Ok(()) } else { check(thinning).await.map(drop) } };
    tokio::time::timeout(LONGEST_CHECK, checked).await.unwrap_or(Ok(()))?;
    with_centre().await
}

/// List your fits, or all of them for an operator.
#[utoipa::path(get, path = "/v1/fits", tag = "fits", params(Range), responses((status = OK, body = Fits)))]
pub async fn list_fits(app: App, Query(range): Query<Range>) -> Result<Response, Error> {
    let shown = |page: Vec<(u64, ledger::Fit)>| page.iter().map(|(id, fit)| (*id, labelled(fit))).collect();
    let pages = pages(&app, range.from.unwrap_or(1)).map_ok(shown);
    listing::json::<Fit>(&app, "fits", range, pages).await
}

pub fn pages(app: &App, from: FitId) -> impl Stream<Item = Result<Vec<(u64, ledger::Fit)>, Error>> + use<> {
    let (ledger, caller) = (app.ledger.clone(), app.caller.clone());
    listing::pages(from, move |from| {
        let (ledger, caller) = (ledger.clone(), caller.clone());
        async move { Ok((ledger.fits(&caller, from).await?.into_iter().map(|fit| (fit.id, fit)).collect(), true)) }
    })
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Follow {
    /// Seconds to wait for the fit to end, up to 300.
    wait: Option<f64>,
    /// Stop waiting once more than this many evaluations are final.
    ended: Option<u64>,
}

/// A fit, as soon as it has ended or the wait is over.
#[utoipa::path(get, path = "/v1/fits/{id}", tag = "fits", params(("id" = String, Path), Follow),
    responses((status = OK, body = Fit)))]
pub async fn follow_fit(app: App, Path(id): Path<FitId>, Query(follow): Query<Follow>) -> Reply<Fit> {
    let ended = follow.ended.unwrap_or(u64::MAX);
    let fit = app.long_poll(follow.wait, |wait| app.ledger.fit_beyond(&app.caller, id, ended, wait)).await?;
    let mut shown = show(&fit)?;
    if shown.parameters.is_none() && fit.settled > 0 {
        let spec: Option<Optimize> = fit.spec.as_ref().map(|spec| records::decode(spec)).transpose()?;
        let (mut pages, mut best) = (pin!(evaluations::pages(&app, id, 0)), None);
        while let Some(page) = pages.try_next().await? {
            // While the search runs, its progress must have a number. Where rescaling blurs that, the evaluation's own will do.
            let is_shown = |peak: &Value| shown.state != FitState::Running || peak.vouched().is_some();
            let peaks = page.iter().filter_map(|(_, it)| {
                peak(spec.as_ref(), fit.n, it).filter(is_shown).or_else(|| peak(None, fit.n, it))
            });
            best = best.into_iter().chain(peaks).max_by(|a, b| a.loglik.total_cmp(&b.loglik));
        }
        if let Some(best) = best {
            shown.covariance = api::covariance_of(&best.model);
            shown.transform = api::Transform::of(&best.model);
            shown.parameters = Some((&best.model).into());
            shown.loglik = best.vouched();
        }
    }
    if shown.state == FitState::Running && fit.settled < fit.submitted {
        // Such remarks are no reason to fail the request.
        if let Ok(oldest) = app.ledger.evaluation(&app.caller, id, fit.settled, Duration::ZERO).await
            && let Ok(oldest) = evaluations::with_progress(&app, oldest).await
        {
            (shown.waiting_for, shown.notice) = (shown.waiting_for.or(oldest.waiting_for), oldest.notice);
        }
    }
    Ok(Json(shown))
}

/// A saved evaluation's model and log-likelihood. The optimizer evaluates any multiple of the matrix that suits it, so
/// for its evaluations these are of the best multiple.
pub fn peak(spec: Option<&Optimize>, n: usize, it: &Evaluation) -> Option<Value> {
    let (model, loglik) = (it.parameters.model(it.covariance.as_deref(), it.transform).ok()?, it.loglik?);
    let (quadratic, error) = (it.quadratic?, it.error_bound? * loglik.abs());
    let value = Value { model, loglik, quadratic, error, gradient: Default::default(), coefficients: None };
    Some(match spec {
        Some(spec) => Scale::new(spec, n).best(value),
        None => value,
    })
}

/// Cancel a fit and its unfinished evaluations. What is saved stays.
#[utoipa::path(post, path = "/v1/fits/{id}/cancel", tag = "fits", params(("id" = String, Path)),
    responses((status = OK, body = Fit)))]
pub async fn cancel_fit(app: App, Path(id): Path<FitId>, Key(key): Key) -> Reply<Fit> {
    Ok(Json(listed(&app.ledger.cancel_fit(&app.caller, key, id).await?)))
}

/// Erase a fit that is not at work, with all its results.
#[utoipa::path(delete, path = "/v1/fits/{id}", tag = "fits", params(("id" = String, Path)),
    responses((status = OK, body = DeletedFit)))]
pub async fn delete_fit(app: App, Path(id): Path<FitId>, Key(key): Key) -> Reply<DeletedFit> {
    app.ledger.delete_fit(&app.caller, key, id).await?;
    tracing::info!(fit = id, by = app.caller.owner, "deleted a fit");
    Ok(Json(DeletedFit { id: id.to_string() }))
}

/// A fit whose record cannot be read is listed with that error, so that it hides no other and can be deleted.
pub fn listed(fit: &ledger::Fit) -> Fit {
    show(fit).unwrap_or_else(|error| Fit { state: FitState::Failed, error: Some(error), ..outline(fit) })
}

/// With what tells it from the others in a list.
fn labelled(fit: &ledger::Fit) -> Fit {
    let name = fit.spec.as_ref().and_then(|spec| records::decode::<Optimize>(spec).ok()?.name);
    Fit { name, created: Some(fit.created / 1000), ..listed(fit) }
}

/// What the ledger itself knows of a fit.
fn outline(fit: &ledger::Fit) -> Fit {
    Fit {
        id: fit.id.to_string(),
        dataset: fit.dataset.to_string(),
        n: fit.n as u64,
        owner: fit.owner.clone(),
        name: None,
        created: None,
        state: FitState::Open,
        evaluations: fit.submitted,
        ended: fit.settled,
        covariance: None,
        transform: None,
        noise: None,
        replicate: None,
        effects: None,
        nugget_by: None,
        slopes: Vec::new(),
        knots: None,
        scale: Vec::new(),
        scale_centre: Vec::new(),
        centre: None,
        data: None,
        parameters: None,
        loglik: None,
        converged: None,
        meaning: None,
        inference: Default::default(),
        warnings: Vec::new(),
        waiting_for: None,
        notice: None,
        error: None,
    }
}

fn show(fit: &ledger::Fit) -> Result<Fit, Error> {
    let spec = fit.spec.as_ref().map(|spec| records::decode(spec)).transpose()?;
    let Optimize {
        transform,
        noise,
        replicate,
        effects,
        nugget_by,
        slopes,
        knots,
        scale,
        centre,
        data,
        mean,
        name,
        ..
    } = spec.unwrap_or_default();
    let effects = effects.filter(|it| *it != Effects::Automatic);
    // It says whether the best log-likelihood so far is a restricted one.
    let inference = api::Inference { mean, ..Default::default() };
    let open = Fit {
        transform,
        noise,
        replicate,
        effects,
        nugget_by,
        slopes,
        knots,
        scale,
        centre,
        data,
        inference,
        ..outline(fit)
    };
    Ok(match &fit.state {
        ledger::FitState::Open if fit.spec.is_none() => open,
        ledger::FitState::Open => {
            let waiting_for = match fit.driver {
                None => Some("its turn under the `optimizers` quota, and a node to drive it".into()),
                Some(_) => {
                    (fit.submitted == 0).then(|| "a starting point, from a quick approximation".into())
                }
            };
            Fit { state: FitState::Running, waiting_for, ..open }
        }
        ledger::FitState::Cancelled => Fit { state: FitState::Cancelled, ..open },
        ledger::FitState::Finished(result) => match records::decode(result)? {
            Ok(Estimate {
                covariance,
                parameters,
                loglik,
                withholds_loglik,
                converged,
                warnings,
                inference,
                axes,
                scale_centre,
            }) => with_meaning(
                name.is_some(),
                axes,
                Fit {
                    state: FitState::Done,
                    covariance,
                    parameters: Some(parameters),
                    loglik: (!withholds_loglik).then_some(loglik),
                    converged: Some(converged),
                    scale_centre,
                    inference,
                    warnings,
                    ..open
                },
            ),
            Err(error) => Fit { state: FitState::Failed, error: Some(error), ..open },
        },
    })
}

/// A bare request is in the terms of its dataset, whose coordinates are the `axes`. Earlier clients declared nothing either,
/// although they renamed and transformed columns. But they named their fits, and of such a fit no variable is known.
fn with_meaning(is_named: bool, axes: Vec<String>, fit: Fit) -> Fit {
    let geographic = axes.first().map(|axis| axis == "lon");
    let declared = match fit.data.as_ref().and_then(Meaning::declared_in) {
        Some(declared) => declared,
        None if is_named || axes.is_empty() => Meaning::default(),
        None => Meaning { coordinates: axes, response: vec!["value".into()], ..Meaning::default() },
    };
    let declared = Meaning { geographic: geographic.or(declared.geographic), ..declared };
    Fit { meaning: Some(declared.of(&fit)), ..fit }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn saved_with(spec: &str) -> ledger::Fit {
        ledger::Fit {
            id: 1,
            owner: "eve".into(),
            dataset: 1,
            n: 10,
            repeats: 0,
            checks_labels: true,
            doubts: Vec::new(),
            spec: Some(spec.to_owned().into()),
            driver: None,
            state: ledger::FitState::Open,
            submitted: 0,
            settled: 0,
            created: 0,
            ended: None,
        }
    }

    /// As the command line gets it.
    fn through_a_listing(fit: &ledger::Fit) -> Fit {
        let listing = records::encode(&Fits { fits: vec![listed(fit)], next: None });
        records::decode::<Fits>(&listing).unwrap().fits.remove(0)
    }

    #[test]
    fn data_that_an_earlier_release_took_is_listed_as_it_was_saved() {
        let deep = "[".repeat(125) + &"]".repeat(125);
        let fit = through_a_listing(&saved_with(&format!(r#"{{"data":{deep}}}"#)));
        assert_eq!(
            (fit.state, &serde_json::to_vec(&fit.data).unwrap()[..]),
            (FitState::Running, deep.as_bytes())
        );
    }

    /// Earlier releases saved this, and could not read it either.
    #[test]
    fn a_fit_that_cannot_be_read_is_listed_with_its_error() {
        let fit = through_a_listing(&saved_with(r#"{"data":{"$serde_json::private::RawValue":1,"a":1}}"#));
        assert_eq!((fit.owner.as_str(), fit.error.unwrap().code), ("eve", api::Code::Internal));
    }
}
