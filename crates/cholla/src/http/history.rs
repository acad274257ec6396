//! A fit's evaluations as a table.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use covariance::{FAMILIES, Model};
use itertools::Itertools;
use ledger::FitId;

use super::app::App;
use super::extract::{Bearer, Path};
use super::{evaluations, fits};
use crate::api::{self, Code, Error, Evaluation, Optimize, Report};
use crate::node::records;

/// The columns after `seq`, `state` and the parameters.
const OUTCOME: [&[&str]; 2] = [
    &["loglik", "profile_loglik", "logdet", "quadratic", "error_bound", "error"],
    &["seconds", "nodes", "attempts", "nodes_lost", "idle_fraction", "bytes_moved", "method", "covariance"],
];

/// A fit's final evaluations as CSV, one to a row. What an evaluation lacks is left empty.
#[utoipa::path(get, path = "/v1/fits/{id}/history", tag = "fits", params(("id" = String, Path)),
    responses((status = OK, body = String, content_type = "text/csv")))]
pub async fn history(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Path(id): Path<FitId>,
) -> Result<impl IntoResponse, Error> {
    let fit = app.node.ledger.fit(&caller, id, Duration::ZERO).await?;
    let spec: Option<Optimize> = fit.spec.as_ref().map(|spec| records::decode(spec)).transpose()?;
    let evaluations = evaluations::all(&app, &caller, id, 0).await?;
    let default = api::model_named(spec.as_ref().and_then(|spec| spec.covariance.as_deref()))?;
    let names = parameter_names(&evaluations, &default);
    let rows = evaluations.iter().filter(|evaluation| evaluation.state.is_final()).map(|evaluation| {
        row(evaluation, &names, fits::peak(spec.as_ref(), fit.n, evaluation).map(|peak| peak.1))
    });
    let csv = table(&names, rows).map_err(|error| Error::new(Code::Internal, error))?;
    Ok(([(header::CONTENT_TYPE, "text/csv")], csv))
}

/// Of all the covariances that were evaluated, or else of the `default`.
fn parameter_names<'a>(evaluations: &'a [Evaluation], default: &Model) -> Vec<&'a str> {
    let used = evaluations.iter().flat_map(|it| it.parameters.iter()).map(|(name, _)| name);
    if evaluations.is_empty() { default.names().collect() } else { used.unique().collect() }
}

fn table(names: &[&str], mut rows: impl Iterator<Item = impl serde::Serialize>) -> csv::Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    writer.write_record([&["seq", "state"], names, &OUTCOME.concat()].concat())?;
    rows.try_for_each(|row| writer.serialize(row))?;
    Ok(writer.into_inner().map_err(|error| error.into_error())?)
}

/// In the order of the header.
fn row(it: &Evaluation, names: &[&str], profile: Option<f64>) -> impl serde::Serialize + use<> {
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
