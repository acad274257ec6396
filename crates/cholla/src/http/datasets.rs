//! `/v1/datasets`.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::stream;
use geometry::{Centre, DataError};
use ledger::{Caller, DatasetId};
use serde::Deserialize;

use super::app::App;
use super::body::{Arriving, mebibytes};
use super::errors::Reply;
use super::extract::{Bearer, Key, Path, Query};
use crate::api::{Code, Dataset, DatasetCentre, Datasets, Error, StoredDataset, invalid};
use crate::node::blocking;
use crate::node::datasets::{LARGEST_FILE, MOST_WITHOUT_A_DISK};

/// What the smallest upload counts as, in MiB. However small it is, it takes threads and syncs of three disks.
const LEAST_CHARGE: u64 = 16;

/// Upload a CSV file, plain or gzipped. Answers once it is on two disks.
#[utoipa::path(post, path = "/v1/datasets", tag = "datasets",
    request_body(content = String, content_type = "text/csv"), responses((status = OK, body = Dataset)))]
pub async fn upload(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Key(key): Key,
    body: Body,
) -> Reply<Dataset> {
    let mut body = Arriving::new(body, LARGEST_FILE)?;
    let in_memory = body.longest().min(MOST_WITHOUT_A_DISK as u64);
    let room = app.uploads.take(&caller, mebibytes(in_memory).max(LEAST_CHARGE)).await?;
    let mut draft = app.node.datasets.draft();
    while let Some(part) = body.next_part(Some(&room)).await? {
        draft = blocking(move || draft.append(&part).map(|()| draft)).await.map_err(|error| {
            Error::new(
                Code::Unavailable,
                format!("this node has no room for the file ({error}); try another"),
            )
        })?;
    }
    let csv = blocking(move || draft.finish()).await;
    let dataset = app.node.datasets.upload(&caller, key, csv).await?;
    Ok(Json(Dataset { id: dataset.id.to_string(), n: dataset.n as u64 }))
}

/// List your datasets, or all of them for an operator.
#[utoipa::path(get, path = "/v1/datasets", tag = "datasets", responses((status = OK, body = Datasets)))]
pub async fn list_datasets(State(app): State<App>, Bearer(caller): Bearer) -> Reply<Datasets> {
    let _turn = app.listings.take(&caller, 1).await?;
    Ok(Json(Datasets { datasets: app.node.ledger.datasets(&caller).await?.into_iter().map(show).collect() }))
}

#[derive(Default, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Piece {
    /// The first byte to send.
    from: Option<u64>,
    /// The most bytes to send. Fewer come only at the end of the file.
    bytes: Option<u64>,
}

/// A dataset's file or a piece of it: as it was uploaded, or as an evaluation stored its predictions.
#[utoipa::path(get, path = "/v1/datasets/{id}/content", tag = "datasets", params(("id" = String, Path), Piece),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn content(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Path(id): Path<DatasetId>,
    Query(piece): Query<Piece>,
) -> Result<impl IntoResponse, Error> {
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], stream(&app, &caller, id, piece).await?))
}

pub async fn stream(app: &App, caller: &Caller, id: DatasetId, piece: Piece) -> Result<Body, Error> {
    let dataset = app.node.ledger.dataset(caller, id).await?;
    let content = app.node.datasets.read(&dataset).await?.content;
    let from = piece.from.unwrap_or(0).min(dataset.size);
    let end = from + piece.bytes.unwrap_or(u64::MAX).min(dataset.size - from);
    let chunks = stream::try_unfold((content, from), move |(content, offset)| async move {
        let (chunk, content) = blocking(move || (content.chunk(offset), content)).await;
        let mut chunk = chunk?;
        chunk.truncate((end - offset) as usize);
        let next = offset + chunk.len() as u64;
        std::io::Result::Ok((next > offset).then_some((chunk, (content, next))))
    });
    Ok(Body::from_stream(chunks))
}

/// Where an anisotropic model of this dataset takes east and north, unless a request has a `centre`.
#[utoipa::path(get, path = "/v1/datasets/{id}/centre", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, body = DatasetCentre)))]
pub async fn centre(
    State(app): State<App>,
    Bearer(caller): Bearer,
    Path(id): Path<DatasetId>,
) -> Reply<DatasetCentre> {
    let dataset = app.node.ledger.dataset(&caller, id).await?;
    let _turn = app.checks.take(&caller, 1).await?;
    let problem = app.node.datasets.load(&dataset, &[]).await?;
    let lack = if problem.dataset().is_geographic() { DataError::NoCentre } else { DataError::CentreInPlane };
    let centre = app.node.datasets.scan(&caller.owner, move || Centre::of(problem.dataset().sites())).await;
    Ok(Json(DatasetCentre { centre: centre.ok_or_else(|| invalid(lack))? }))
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

fn show(dataset: ledger::Dataset) -> StoredDataset {
    let copies = dataset.sound_copies() as u64;
    let ledger::Dataset { id, owner, n, size, .. } = dataset;
    StoredDataset { id: id.to_string(), owner, n: n as u64, bytes: size, copies }
}
