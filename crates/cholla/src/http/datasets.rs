//! `/v1/datasets`.

use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use ledger::DatasetId;

use super::App;
use super::errors::Reply;
use super::extract::{self, Bearer, Key, Path};
use crate::api::{Code, Dataset, Datasets, Error, StoredDataset};
use crate::node::datasets::LARGEST_FILE;

/// The bytes of all uploads in hand: one of the largest, and small ones beside it.
pub const UPLOAD_ROOM: usize = LARGEST_FILE / 2 * 3;
const ROOM_TIMEOUT: Duration = Duration::from_secs(20);

/// Upload a CSV file, plain or gzipped. Answers once it is on two disks.
#[utoipa::path(post, path = "/v1/datasets", tag = "datasets",
    request_body(content = String, content_type = "text/csv"), responses((status = OK, body = Dataset)))]
pub async fn upload(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Key(key): Key,
    body: Body,
) -> Reply<Dataset> {
    let length = body.size_hint().exact().unwrap_or(LARGEST_FILE as u64);
    if length > LARGEST_FILE as u64 {
        return Err(extract::too_long(LARGEST_FILE));
    }
    let Ok(_room) = tokio::time::timeout(ROOM_TIMEOUT, app.upload_room.acquire_many(length as u32)).await
    else {
        return Err(Error::new(Code::Unavailable, "too many uploads are under way here; try another node"));
    };
    let csv = extract::read(body, LARGEST_FILE).await?;
    let dataset = app.node.datasets.upload(&caller, key, csv).await?;
    Ok(Json(Dataset { id: dataset.id.to_string(), n: dataset.n as u64 }))
}

/// List your datasets, or all of them for an operator.
#[utoipa::path(get, path = "/v1/datasets", tag = "datasets", responses((status = OK, body = Datasets)))]
pub async fn list_datasets(State(app): State<App>, Bearer(caller): Bearer) -> Reply<Datasets> {
    Ok(Json(Datasets { datasets: app.node.ledger.datasets(&caller).await?.into_iter().map(show).collect() }))
}

/// Delete a dataset that no fit is at work on. Its fits keep their results, and take no more evaluations.
#[utoipa::path(delete, path = "/v1/datasets/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, body = StoredDataset)))]
pub async fn delete_dataset(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Path(id): Path<DatasetId>,
) -> Reply<StoredDataset> {
    let dataset = app.node.ledger.delete_dataset(&caller, id).await?;
    tracing::info!(dataset = id, by = caller.owner, "deleted a dataset");
    Ok(Json(show(dataset)))
}

fn show(ledger::Dataset { id, owner, n, size, sources, .. }: ledger::Dataset) -> StoredDataset {
    StoredDataset { id: id.to_string(), owner, n: n as u64, bytes: size, copies: sources.len() as u64 }
}
