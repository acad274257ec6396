//! `/v1/backup`, for operators: the parts that `cholla backup` puts together.

use axum::body::Body;
use axum::extract::State;
use ledger::DatasetId;
use tokio_util::io::ReaderStream;

use super::app::App;
use super::datasets::Piece;
use super::extract::{Bearer, Path, require_operator};
use crate::api::Error;

const CHUNK: usize = 256 << 10;

/// A copy of the ledger's file, with every result and token. For operators, and only a voter can answer.
#[utoipa::path(get, path = "/v1/backup/ledger", tag = "cluster",
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn copy_ledger(State(app): State<App>, Bearer(caller): Bearer) -> Result<Body, Error> {
    require_operator(&caller)?;
    let file = tokio::fs::File::from_std(app.node.ledger.back_up().await?);
    Ok(Body::from_stream(ReaderStream::with_capacity(file, CHUNK)))
}

/// A dataset's file, as it was uploaded. For operators.
#[utoipa::path(get, path = "/v1/backup/datasets/{id}", tag = "cluster", params(("id" = String, Path)),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn copy_dataset(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Path(id): Path<DatasetId>,
) -> Result<Body, Error> {
    require_operator(&caller)?;
    super::datasets::stream(&app, &caller, id, Piece::default()).await
}
