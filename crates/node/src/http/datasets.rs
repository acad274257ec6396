//! `/v1/datasets`.

use std::io;
use std::sync::Arc;

use api::{Dataset, DatasetCentre, Datasets, Error, StoredDataset, invalid};
use axum::Json;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use covariance::Model;
use futures_util::stream;
use geometry::Checked;
use ledger::{Caller, DatasetId, Doubts, Upload};
use serde::Deserialize;

use super::app::App;
use super::body::{Streamed, UPLOAD_BYTES};
use super::doubles::{Form, Printer};
use super::errors::Reply;
use super::extract::{Key, Path, Query};
use super::listing::{self, Range};
use super::loans::Loan;
use crate::Node;
use crate::datasets::{Copies, Download, Incoming, PART, Verified};

/// What a download has in memory: a part, the next one, and the buffers of the connection and of the system.
pub const DOWNLOAD_BYTES: u64 = 4 * PART as u64;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Codes {
    /// `none`, if numbers such as -999 and sites at 0,0 are meant, and labels as they are spelt. Otherwise those that are in doubt are refused.
    missing: Option<String>,
}

impl Codes {
    pub fn are_screened(&self) -> Result<bool, Error> {
        match self.missing.as_deref() {
            None => Ok(true),
            Some("none") => Ok(false),
            Some(_) => Err(invalid(
                "a dataset has no gaps, so `missing` can only be `none`; remove the rows that have a code",
            )),
        }
    }
}

/// Upload a CSV file, plain or gzipped. Answers once it is on two disks.
#[utoipa::path(post, path = "/v1/datasets", tag = "datasets", params(Loan, Codes, Form),
    request_body(content = String, content_type = "text/csv"), responses((status = OK, body = Dataset)))]
pub async fn upload(
    app: App,
    Key(key): Key,
    Query(loan): Query<Loan>,
    Query(codes): Query<Codes>,
    Query(form): Query<Form>,
    body: Streamed,
) -> Reply<Dataset> {
    let loan = loan.id()?;
    let (is_screened, incoming) =
        (codes.are_screened()?, app.node.datasets.receive(&app.caller, key.clone()));
    let (copies, _) = take_in(&app, incoming, (body, form), is_screened).await.map_err(|it| it.error)?;
    let dataset = copies
        .record(|upload| app.ledger.record_dataset(&app.caller, key.clone(), Upload { loan, ..upload }))
        .await?;
    Ok(Json(Dataset { id: dataset.id.to_string(), n: dataset.n as u64 }))
}

/// Why a file was not taken in.
pub struct Refusal {
    pub error: Error,
    /// It came whole, and is no dataset.
    pub is_of_the_file: bool,
}

/// Receives a file, checks it, and has it copied. What the check found is missing if the file was not read, because its
/// owner has it already and has no room for more.
pub async fn take_in(
    app: &App,
    mut incoming: Incoming,
    (mut body, form): (Streamed, Form),
    is_screened: bool,
) -> Result<(Copies<'_>, Option<Checked>), Refusal> {
    let (called_off, owner) = (incoming.called_off(), incoming.owner());
    let (mut found, mut is_of_the_file) = (None, false);
    let copied = async {
        let (declared, mut printer) = (body.begin().await?, form.printer());
        incoming.expect(declared.filter(|_| printer.is_none()).unwrap_or(0)).await?;
        while let Some(mut part) = body.next_part().await? {
            if let Some(mut it) = printer {
                (part, printer) = app.aside(move || Ok((it.print(&part), Some(it)))).await?;
            }
            let _turn = app.turn_on_disk().await?;
            incoming.append(part).await?;
        }
        printer.map_or(Ok(()), Printer::finish)?;
        let check = async |file: Verified| {
            let check = || app.node.datasets.check(&owner, file.clone(), is_screened);
            let checked = app.holding.giving_way(UPLOAD_BYTES, check).await;
            is_of_the_file = checked.as_ref().is_err_and(|error| error.code == api::Code::InvalidInput);
            let (checked, doubts, typed) = checked?;
            Ok((found.insert((checked, doubts)).0.census, typed))
        };
        app.node.datasets.copy(incoming, check).await
    };
    let copied = tokio::select! {
        copied = copied => copied,
        error = called_off => Err(error),
    };
    let (copies, (checked, doubts)) =
        (copied.map_err(|error| Refusal { error, is_of_the_file })?, found.unzip());
    Ok((copies.with_doubts(doubts), checked))
}

/// Refuses a model that reads a column in which the upload found a code for gaps, or a doubtful label. The known noise is exempt, since a
/// huge variance is the way to set a row aside.
pub fn refuse_doubted(
    doubts: &Doubts,
    model: &Model,
    mean: Option<&api::Mean>,
    marks: &geometry::Marks,
) -> Result<(), Error> {
    let labels = [&marks.replicate, &marks.effects, &marks.nugget_by].into_iter().flatten();
    refuse_doubted_among(
        doubts,
        model,
        mean,
        &Vec::from_iter(labels.map(|it| table::as_labels(it)).chain(marks.slopes.iter().cloned())),
    )
}

/// The same for the covariates, the times, and these `others`.
pub fn refuse_doubted_among(
    doubts: &Doubts,
    model: &Model,
    mean: Option<&api::Mean>,
    others: &[String],
) -> Result<(), Error> {
    let is_read = |name: &String| {
        mean.is_some_and(|mean| mean.covariates.contains(name))
            || others.contains(name)
            || model.scale_terms().any(|term| term == name)
            || name == geometry::TIME && model.has_time()
    };
    doubts.iter().find(|(name, _)| is_read(name)).map_or(Ok(()), |(_, refusal)| Err(invalid(refusal)))
}

/// List your datasets, or all of them for an operator.
#[utoipa::path(get, path = "/v1/datasets", tag = "datasets", params(Range), responses((status = OK, body = Datasets)))]
pub async fn list_datasets(app: App, Query(range): Query<Range>) -> Result<Response, Error> {
    let (ledger, caller) = (app.ledger.clone(), app.caller.clone());
    let pages = listing::pages(range.from.unwrap_or(1), move |from| {
        let (ledger, caller) = (ledger.clone(), caller.clone());
        async move {
            Ok((
                ledger.outlines(&caller, from).await?.into_iter().map(|it| (it.id, show(it))).collect(),
                true,
            ))
        }
    });
    listing::json(&app, "datasets", range, pages).await
}

#[derive(Deserialize, utoipa::IntoParams)]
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
    app: App,
    Path(id): Path<DatasetId>,
    Query(piece): Query<Piece>,
) -> Result<impl IntoResponse, Error> {
    let (dataset, ledger, reader) =
        (app.ledger.dataset(&app.caller, id).await?, app.node.ledger.clone(), app.caller.clone());
    // An open file keeps its place on the disk after it has been deleted.
    _ = app.holding.condition.set(Arc::new(move || {
        let (ledger, reader) = (ledger.clone(), reader.clone());
        Box::pin(async move { !matches!(ledger.dataset(&reader, id).await, Err(ledger::Error::NotFound(_))) })
    }));
    stream(&app, &dataset, piece).await
}

/// Sends only bytes that have just been verified. If no node has the next part, the answer breaks off before the
/// length that it has announced.
pub async fn stream(app: &App, dataset: &ledger::Dataset, piece: Piece) -> Result<Response, Error> {
    let from = piece.from.unwrap_or(0).min(dataset.size);
    let end = from.saturating_add(piece.bytes.unwrap_or(u64::MAX)).min(dataset.size);
    let begin = || app.node.datasets.download(&app.caller.owner, dataset, from);
    let (first, download) = app.holding.giving_way(DOWNLOAD_BYTES, begin).await?;
    let reader = (app.node.clone(), app.caller.clone(), dataset.id);
    let parts = stream::try_unfold(
        (from, Some(first), download, reader),
        move |(at, first, mut download, reader)| async move {
            let mut part = match first {
                _ if at == end => return io::Result::Ok(None),
                Some(first) => first,
                None => read_on(&reader, &mut download, at)
                    .await
                    .map_err(|error| io::Error::other(error.message))?,
            };
            part.truncate((end - at) as usize);
            let next = at + part.len() as u64;
            Ok(Some((part, (next, None, download, reader))))
        },
    );
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, (end - from).to_string()),
    ];
    Ok((headers, Body::from_stream(parts)).into_response())
}

/// The file may have moved to other holders since the `download` began.
async fn read_on(
    (node, caller, id): &(Arc<Node>, Caller, DatasetId),
    download: &mut Download,
    at: u64,
) -> Result<Bytes, Error> {
    if let Ok(part) = download.read(at).await {
        return Ok(part);
    }
    let dataset = node.ledger.dataset(caller, *id).await?;
    let (part, renewed) = node.datasets.download(&caller.owner, &dataset, at).await?;
    *download = renewed;
    Ok(part)
}

/// Where an anisotropic model of this dataset takes east and north, unless a request has a `centre`.
#[utoipa::path(get, path = "/v1/datasets/{id}/centre", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, body = DatasetCentre)))]
pub async fn centre(app: App, Path(id): Path<DatasetId>) -> Reply<DatasetCentre> {
    let dataset = app.ledger.dataset(&app.caller, id).await?;
    let _turn = app.turn_to_check().await?;
    let centre = app.node.datasets.centre(&app.caller, &dataset).await?.map_err(invalid)?;
    Ok(Json(DatasetCentre { centre }))
}

/// Delete a dataset that no fit is at work on. Its fits keep their results, and take no more evaluations.
#[utoipa::path(delete, path = "/v1/datasets/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, body = StoredDataset)))]
pub async fn delete_dataset(app: App, Path(id): Path<DatasetId>, Key(key): Key) -> Reply<StoredDataset> {
    let dataset = app.ledger.delete_dataset(&app.caller, key, id).await?;
    tracing::info!(dataset = id, by = app.caller.owner, "deleted a dataset");
    Ok(Json(show(dataset)))
}

fn show(dataset: ledger::Dataset) -> StoredDataset {
    let copies = dataset.sound_copies() as u64;
    let ledger::Dataset { id, owner, n, size, .. } = dataset;
    StoredDataset { id: id.to_string(), owner, n: n as u64, bytes: size, copies }
}
