//! `/v1/backup`, for operators: the parts that `cholla backup` puts together.

use std::sync::Arc;
use std::time::Duration;

use api::Error;
use axum::Json;
use axum::body::Body;
use axum::response::Response;
use ledger::{DatasetId, HoldId};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::Instant;
use tokio_util::io::ReaderStream;

use super::app::App;
use super::datasets::{DOWNLOAD_BYTES, Piece};
use super::errors::Reply;
use super::extract::{Path, Query, require_operator};

const CHUNK: usize = 128 << 10;
/// How often a long download renews its backup's hold.
const RENEWAL: Duration = Duration::from_secs(60);

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Held {
    /// A number drawn for this backup, and sent with each of its requests. Datasets that are deleted after the ledger
    /// was copied can then still be fetched, until the hold is released or has been unused for five minutes.
    hold: Option<u64>,
}

/// A copy of the ledger's file, with every result and token. For operators, and only a voter can answer.
#[utoipa::path(get, path = "/v1/backup/ledger", tag = "cluster", params(Held),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn copy_ledger(app: App, Query(Held { hold }): Query<Held>) -> Result<Body, Error> {
    require_operator(&app.caller)?;
    let turn = app.common.backups.lock().await;
    app.holding.reserve(DOWNLOAD_BYTES).await?;
    if let Some(hold) = hold {
        app.ledger.take_hold(hold).await?;
    }
    let file = tokio::fs::File::from_std(app.ledger.back_up().await?);
    drop(turn);
    if let Some(hold) = hold {
        keep_renewing(&app, hold).await?;
    }
    Ok(Body::from_stream(ReaderStream::with_capacity(file, CHUNK)))
}

/// A dataset's file or a piece of it, as it was uploaded. For operators.
#[utoipa::path(get, path = "/v1/backup/datasets/{id}", tag = "cluster", params(("id" = String, Path), Held, Piece),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn copy_dataset(
    app: App,
    Path(id): Path<DatasetId>,
    Query(Held { hold }): Query<Held>,
    Query(piece): Query<Piece>,
) -> Result<Response, Error> {
    require_operator(&app.caller)?;
    let dataset = match hold {
        Some(hold) => {
            keep_renewing(&app, hold).await?;
            app.ledger.dataset_under(hold, id).await?
        }
        None => app.ledger.dataset(&app.caller, id).await?,
    };
    super::datasets::stream(&app, &dataset, piece).await
}

/// End a backup, so that the files which were deleted during it are erased. For operators.
#[utoipa::path(delete, path = "/v1/backup/holds/{id}", tag = "cluster", params(("id" = u64, Path)),
    responses((status = OK, body = Object)))]
pub async fn release_hold(app: App, Path(hold): Path<HoldId>) -> Reply<serde_json::Value> {
    require_operator(&app.caller)?;
    app.ledger.release_hold(hold).await?;
    Ok(Json(serde_json::json!({})))
}

/// Renews the hold now, and again while the answer is being sent.
async fn keep_renewing(app: &App, hold: HoldId) -> Result<(), Error> {
    let (ledger, renewed) = (app.node.ledger.clone(), Mutex::new(Instant::now()));
    _ = app.holding.condition.set(Arc::new(move || {
        let (ledger, mut renewed) = (ledger.clone(), renewed.lock());
        let is_due = renewed.elapsed() > RENEWAL;
        if is_due {
            *renewed = Instant::now();
        }
        Box::pin(async move {
            !is_due || !matches!(ledger.renew_hold(hold).await, Err(ledger::Error::NotFound(_)))
        })
    }));
    Ok(app.ledger.renew_hold(hold).await?)
}
