//! A fit's evaluations as a table.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use api::{Code, Error, Evaluation, Optimize, Report};
use axum::response::Response;
use covariance::FAMILIES;
use futures_util::{TryStreamExt, stream};
use itertools::Itertools;
use ledger::FitId;

use super::app::App;
use super::extract::Path;
use super::{evaluations, fits, listing};
use crate::records;

/// Each term of a `scale` is a parameter. These leave room for one on every column of the widest dataset.
const MOST_PARAMETERS: usize = 4096;
const LONGEST_NAMES: usize = 256 << 10;
/// Most cells of a wide table are empty, so its page is far longer than the ledger's. It is printed in parts of this many.
const CELLS_AT_ONCE: usize = 256 << 10;

/// The columns after `seq`, `state` and the parameters.
const OUTCOME: [&[&str]; 2] = [
    &["loglik", "profile_loglik", "logdet", "quadratic", "error_bound", "error"],
    &["seconds", "nodes", "attempts", "nodes_lost", "idle_fraction", "bytes_moved", "method", "covariance"],
];

/// A fit's final evaluations as CSV, one to a row. What an evaluation lacks is left empty.
#[utoipa::path(get, path = "/v1/fits/{id}/history", tag = "fits", params(("id" = String, Path)),
    responses((status = OK, body = String, content_type = "text/csv")))]
pub async fn history(app: App, Path(id): Path<FitId>) -> Result<Response, Error> {
    let fit = app.ledger.fit(&app.caller, id, Duration::ZERO).await?;
    let (spec, n): (Option<Optimize>, _) =
        (fit.spec.as_ref().map(|spec| records::decode(spec)).transpose()?, fit.n);
    // The header has the parameters of all the covariances that were evaluated, so the history is read twice.
    let (mut pages, mut names, mut end) = (pin!(evaluations::pages(&app, id, 0)), Vec::new(), 0);
    while let Some(page) = pages.try_next().await? {
        let used = page.iter().flat_map(|(_, it)| it.parameters.iter()).map(|(name, _)| name.to_owned());
        names = names.into_iter().chain(used).unique().collect();
        if names.len() > MOST_PARAMETERS || names.iter().map(String::len).sum::<usize>() > LONGEST_NAMES {
            let message = format!(
                "a history has a column for each of up to {MOST_PARAMETERS} parameters, with {} KiB of names, and this \
                 fit's evaluations have more; list them as JSON instead",
                LONGEST_NAMES >> 10
            );
            return Err(Error::new(Code::TooLarge, message));
        }
        end = page.last().map_or(end, |(seq, _)| seq + 1);
    }
    if names.is_empty() {
        let default = spec.clone().unwrap_or_default().model()?;
        names = default.names().map(String::from).collect();
    }
    let header = ["seq", "state"].into_iter().chain(names.iter().map(String::as_str)).chain(OUTCOME.concat());
    let header = table([Vec::from_iter(header)])?;
    let rows_at_once = CELLS_AT_ONCE / names.len().max(1);
    let batches = evaluations::pages(&app, id, 0).map_ok(move |page| {
        let shown = page.into_iter().filter(move |(seq, it)| *seq < end && it.state.is_final());
        stream::iter(
            shown
                .batching(move |rest| {
                    Some(Vec::from_iter(rest.take(rows_at_once))).filter(|it| !it.is_empty())
                })
                .map(Ok),
        )
    });
    let (printer, layout) = (app.clone(), Arc::new((names, spec)));
    let parts = batches.try_flatten().and_then(move |batch: Vec<(u64, Evaluation)>| {
        let (printer, layout) = (printer.clone(), layout.clone());
        let print = move || {
            let (names, spec) = &*layout;
            table(
                batch
                    .iter()
                    .map(|(_, it)| row(it, names, fits::peak(spec.as_ref(), n, it).map(|peak| peak.loglik))),
            )
        };
        async move { printer.aside(print).await }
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
