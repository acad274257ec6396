//! `/v1/backup`, for operators: the parts that `cholla backup` puts together.

use axum::body::Body;
use axum::extract::State;
use futures_util::stream;
use ledger::DatasetId;
use tokio_util::io::ReaderStream;

use super::app::App;
use super::extract::{Bearer, Path, require_operator};
use crate::api::Error;
use crate::node::blocking;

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
    let dataset = app.node.ledger.dataset(&caller, id).await?;
    let content = app.node.datasets.read(&dataset).await?.content;
    let chunks = stream::try_unfold((content, 0), async |(content, offset)| {
        let (chunk, content) = blocking(move || (content.chunk(offset), content)).await;
        let chunk = chunk?;
        let end = offset + chunk.len() as u64;
        std::io::Result::Ok((end > offset).then_some((chunk, (content, end))))
    });
    Ok(Body::from_stream(chunks))
}
