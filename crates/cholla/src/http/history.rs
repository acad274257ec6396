//! A fit's evaluations as a table.

use std::time::Duration;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use ledger::FitId;

use super::app::App;
use super::extract::{Bearer, Path};
use super::{evaluations, fits};
use crate::api::{Code, Error, Evaluation, Optimize, Parameters, Report};
use crate::node::records;

const COLUMNS: [&[&str]; 3] = [
    &["seq", "state", "variance", "range", "smoothness", "nugget"],
    &["loglik", "profile_loglik", "logdet", "quadratic", "error_bound", "error"],
    &["seconds", "nodes", "attempts", "nodes_lost", "idle_fraction", "bytes_moved", "method"],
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
    let rows = evaluations.iter().filter(|evaluation| evaluation.state.is_final()).map(|evaluation| {
        row(evaluation, fits::peak(spec.as_ref(), fit.n, evaluation).map(|peak| peak.loglik))
    });
    let csv = table(rows).map_err(|error| Error::new(Code::Internal, error))?;
    Ok(([(header::CONTENT_TYPE, "text/csv")], csv))
}

fn table(mut rows: impl Iterator<Item = impl serde::Serialize>) -> csv::Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    writer.write_record(COLUMNS.concat())?;
    rows.try_for_each(|row| writer.serialize(row))?;
    Ok(writer.into_inner().map_err(|error| error.into_error())?)
}

/// In the order of [`COLUMNS`].
fn row(it: &Evaluation, profile: Option<f64>) -> impl serde::Serialize {
    let Parameters { variance, range, smoothness, nugget } = it.parameters;
    let report = it.report.as_ref();
    let count = |field: fn(&Report) -> u64| report.map(field);
    let bytes = report.map(|report| report.bytes_moved.total());
    (
        (it.seq, it.state, variance, range, smoothness, nugget),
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
        report.map(|report| report.method),
    )
}
