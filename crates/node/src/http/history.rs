//! A fit's evaluations as a table.

use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use api::{Code, Error, Evaluation, Optimize, Report};
use axum::response::Response;
use covariance::FAMILIES;
use futures_util::TryStreamExt;
use itertools::Itertools;
use ledger::FitId;

use super::app::App;
use super::extract::{Bearer, Path};
use super::{evaluations, fits, listing};
use crate::records;

/// The columns after `seq`, `state` and the parameters.
const OUTCOME: [&[&str]; 2] = [
    &["loglik", "profile_loglik", "logdet", "quadratic", "error_bound", "error"],
    &["seconds", "nodes", "attempts", "nodes_lost", "idle_fraction", "bytes_moved", "method", "covariance"],
];

/// A fit's final evaluations as CSV, one to a row. What an evaluation lacks is left empty.
#[utoipa::path(get, path = "/v1/fits/{id}/history", tag = "fits", params(("id" = String, Path)),
    responses((status = OK, body = String, content_type = "text/csv")))]
pub async fn history(app: App, Bearer(caller): Bearer, Path(id): Path<FitId>) -> Result<Response, Error> {
    let fit = app.ledger.fit(&caller, id, Duration::ZERO).await?;
    let (spec, n): (Option<Optimize>, _) =
        (fit.spec.as_ref().map(|spec| records::decode(spec)).transpose()?, fit.n);
    // The header has the parameters of all the covariances that were evaluated, so the history is read twice.
    let (mut pages, mut names, mut end) = (pin!(evaluations::pages(&app, &caller, id, 0)), Vec::new(), 0);
    while let Some(page) = pages.try_next().await? {
        let used = page.iter().flat_map(|(_, it)| it.parameters.iter()).map(|(name, _)| name.to_owned());
        names = names.into_iter().chain(used).unique().collect();
        end = page.last().map_or(end, |(seq, _)| seq + 1);
    }
    if names.is_empty() {
        let default = spec.clone().unwrap_or_default().model()?;
        names = default.names().map(String::from).collect();
    }
    let header = ["seq", "state"].into_iter().chain(names.iter().map(String::as_str)).chain(OUTCOME.concat());
    let header = table([Vec::from_iter(header)])?;
    let parts = evaluations::pages(&app, &caller, id, 0).and_then(move |page| {
        let shown = page.iter().filter(|(seq, it)| *seq < end && it.state.is_final());
        ready(table(
            shown.map(|(_, it)| row(it, &names, fits::peak(spec.as_ref(), n, it).map(|peak| peak.loglik))),
        ))
    });
    listing::respond(&app, "text/csv", header, parts).await
}

fn table(rows: impl IntoIterator<Item = impl serde::Serialize>) -> Result<Vec<u8>, Error> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    rows.into_iter()
        .try_for_each(|row| writer.serialize(row))
        .map_err(|error| Error::new(Code::Internal, error))?;
    writer.into_inner().map_err(|error| Error::new(Code::Internal, error))
}

/// In the order of the header.
fn row(it: &Evaluation, names: &[String], profile: Option<f64>) -> impl serde::Serialize + use<> {
    let values: Vec<_> = names.iter().map(|name| it.parameters.get(name)).collect();
    let report = it.report.as_ref();
    let count = |field: fn(&Report) -> u64| report.map(field);
    let bytes = report.map(|report| report.bytes_moved.total());
    (
        (it.seq, it.state, values),
        (
            it.loglik,
            profile,
            it.logdet,
            it.quadratic,
            it.error_bound,
            it.error.as_ref().map(|error| error.code),
        ),
        (report.map(|report| report.seconds), count(|report| report.nodes), count(|report| report.attempts)),
        (count(|report| report.nodes_lost), report.map(|report| report.idle_fraction), bytes),
        (
            report.map(|report| report.method),
            it.covariance.clone().unwrap_or_else(|| FAMILIES[0].name().into()),
        ),
    )
}
