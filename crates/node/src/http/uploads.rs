//! `/v1/uploads`: a dataset that comes in parts, to any nodes.

use api::{Code, Dataset, EndedUpload, Error, NewUpload, Upload, Uploads, invalid};
use axum::Json;
use ledger::{Doubts, MOST_PARTS, Part, Progress, SKETCH, UploadId};

use super::app::App;
use super::body::{Streamed, UPLOAD_BYTES};
use super::datasets::{Codes, take_in};
use super::doubles::Form;
use super::errors::{Reply, not_found};
use super::extract::{Document, Key, Path, Query};
use super::loans::Loan;

/// Begin an upload in parts. It is erased if it gains no part for an hour.
#[utoipa::path(post, path = "/v1/uploads", tag = "datasets", params(Loan), request_body = NewUpload,
    responses((status = OK, body = Upload)))]
pub async fn open_upload(
    app: App,
    Key(key): Key,
    Query(loan): Query<Loan>,
    Document(NewUpload { parts }): Document<NewUpload>,
) -> Reply<Upload> {
    if !(1..=MOST_PARTS).contains(&parts) {
        return Err(invalid(format!(
            "`parts` must be from 1 to {MOST_PARTS}; join small files into larger parts"
        )));
    }
    let new = ledger::NewUpload { parts, most_rows: geometry::MAX_ROWS, loan: loan.id()? };
    Ok(Json(show(app.ledger.open_upload(&app.caller, key, new).await?)))
}

/// List your unfinished uploads, or all of them for an operator.
#[utoipa::path(get, path = "/v1/uploads", tag = "datasets", responses((status = OK, body = Uploads)))]
pub async fn list_uploads(app: App) -> Reply<Uploads> {
    Ok(Json(Uploads { uploads: app.ledger.uploads(&app.caller).await?.into_iter().map(show).collect() }))
}

/// How far an upload has come, and which parts it still needs.
#[utoipa::path(get, path = "/v1/uploads/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, body = Upload)))]
pub async fn follow_upload(app: App, Path(id): Path<UploadId>) -> Reply<Upload> {
    let found = app.ledger.uploads(&app.caller).await?.into_iter().find(|upload| upload.id == id);
    Ok(Json(show(found.ok_or(ledger::Error::NotFound(ledger::Kind::Upload))?)))
}

/// Send one part, counted from 1: a CSV file with its own header. Answers once it is on two disks. Bad input ends the upload.
#[utoipa::path(post, path = "/v1/uploads/{id}/parts/{part}", tag = "datasets",
    params(("id" = String, Path), ("part" = u64, Path), Form),
    request_body(content = String, content_type = "text/csv"), responses((status = OK, body = Upload)))]
pub async fn send_part(
    app: App,
    Key(key): Key,
    Path((id, part)): Path<(UploadId, usize)>,
    Query(form): Query<Form>,
    body: Streamed,
) -> Reply<Upload> {
    let number = part.checked_sub(1).ok_or_else(|| not_found("part; they count from 1"))?;
    let incoming = app.node.datasets.receive(&app.caller, key.clone()).into_part(id, number).await?;
    let (copies, found) = match take_in(&app, incoming, (body, form), false).await {
        Ok(taken) => taken,
        Err(refusal) if refusal.is_of_the_file => {
            return Err(refuse(&app, (id, part), refusal.error).await);
        }
        Err(refusal) => return Err(refusal.error),
    };
    let header = found.as_ref().map(|it| blake3::hash(it.header.join("\n").as_bytes()).into());
    let named =
        Part { upload: id, number, header, sketch: found.map(|it| it.sketch(SKETCH)).unwrap_or_default() };
    match copies.record(|file| app.ledger.record_part(&app.caller, key.clone(), file, named.clone())).await {
        Err(error) if error.code == Code::InvalidInput => Err(refuse(&app, (id, part), error).await),
        recorded => Ok(Json(show(recorded?))),
    }
}

/// Ends an upload for what is wrong with one of its parts.
async fn refuse(app: &App, (id, part): (UploadId, usize), why: Error) -> Error {
    match app.ledger.cancel_upload(&app.caller, id).await {
        Ok(()) => invalid(format!("part {part}: {}", why.message)),
        Err(error) => error.into(),
    }
}

/// Make a dataset of the parts, in their order. Unless `missing` is `none`, this reads them all once more.
#[utoipa::path(post, path = "/v1/uploads/{id}/finish", tag = "datasets", params(("id" = String, Path), Codes),
    responses((status = OK, body = Dataset)))]
pub async fn finish_upload(
    app: App,
    Key(key): Key,
    Path(id): Path<UploadId>,
    Query(codes): Query<Codes>,
) -> Reply<Dataset> {
    let doubts = if codes.are_screened()? { screen(&app, id).await? } else { Some(Doubts::new()) };
    let dataset = app.ledger.finish_upload(&app.caller, key, id, doubts).await?;
    app.node.datasets.have_noted(&dataset).await?;
    Ok(Json(Dataset { id: dataset.id.to_string(), n: dataset.n as u64 }))
}

/// Whether a number is a code, or two labels are one, shows only in all the rows together. Nothing if the upload has ended,
/// which an earlier try of the same request may have done.
async fn screen(app: &App, id: UploadId) -> Result<Option<Doubts>, Error> {
    let whole = match app.ledger.upload_as_a_whole(&app.caller, id).await {
        Err(ledger::Error::NotFound(_)) => return Ok(None),
        whole => whole?,
    };
    let screened =
        app.holding.giving_way(UPLOAD_BYTES, || app.node.datasets.screen(&app.caller.owner, &whole)).await;
    if screened.as_ref().is_err_and(|error| error.code == Code::InvalidInput) {
        app.ledger.cancel_upload(&app.caller, id).await?;
    }
    screened.map(Some)
}

/// Erase an unfinished upload.
#[utoipa::path(delete, path = "/v1/uploads/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK, body = EndedUpload)))]
pub async fn cancel_upload(app: App, Path(id): Path<UploadId>) -> Reply<EndedUpload> {
    app.ledger.cancel_upload(&app.caller, id).await?;
    Ok(Json(EndedUpload {}))
}

fn show(Progress { id, owner, parts, missing, rows, bytes }: Progress) -> Upload {
    let missing = missing.into_iter().map(|part| part + 1).collect();
    Upload { id: id.to_string(), owner, parts, missing, n: rows as u64, bytes }
}
