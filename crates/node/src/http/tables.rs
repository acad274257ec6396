//! `/v1/tables`: a node reads a table for a client, and keeps nothing of it.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use api::{Code, Error, invalid};
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use ledger::{Arrival, Caller, Ledger};
use table::Allowance;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::app::App;
use super::body::{Arriving, PART};
use super::datasets::{DOWNLOAD_BYTES, UPLOAD_BYTES};
use super::extract::Bearer;
use crate::blocking;
use crate::datasets::{Draft, LARGEST_FILE, Verified};
use crate::memory::Reservation;

/// A question or an answer of up to this many bytes is not charged to the quota, so that reading needs no entry in the log.
const UNCHARGED: u64 = 1 << 20;
/// More memory than this makes a table no faster to read.
const AMPLE: u64 = 64 << 20;
/// How long a large table waits for the memory that evaluations have.
const PATIENCE: Duration = Duration::from_secs(10);

/// Find what the columns of a file or of a data frame mean. Both bodies are a line of JSON, and then bytes.
#[utoipa::path(post, path = "/v1/tables", tag = "datasets",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn read_table(app: App, Bearer(caller): Bearer, body: Body) -> Result<Response, Error> {
    let mut body = Arriving::new(body, LARGEST_FILE)?;
    app.holding.reserve(UPLOAD_BYTES).await?;
    let mut question = Spool::new(&app, &caller);
    question.charge(body.declared().unwrap_or(0), 0).await?;
    while let Some(part) = body.next_part(&app.holding).await? {
        question = blocking(move || question.append(&part).map(|()| question)).await?;
    }
    let file = question.draft.finish();
    let mut bytes = (file.content.size() / 4).min(AMPLE).min(app.holding.largest / 4).max(UPLOAD_BYTES);
    let Spool { draft, arrival, .. } = loop {
        // What a request may hold is enough for most tables. One with very many labels, or large pages, is a chore.
        let held = if bytes <= app.holding.largest { bytes } else { UPLOAD_BYTES };
        let attempt = || async {
            let chore = if held < bytes { Some(reserve(&app, &caller, bytes).await?) } else { None };
            answer(&app, &caller, file.clone(), bytes, chore).await
        };
        match app.holding.giving_way(held, attempt).await? {
            Ok(answer) => break answer,
            Err(needed) => {
                app.node.account.check_size(needed, "reading this table")?;
                bytes = (4 * bytes).max(needed + needed / 4).min(app.node.account.capacity);
                app.holding.keep(0);
            }
        }
    };
    app.holding.keep(DOWNLOAD_BYTES);
    app.ledger.confirm_token().await?;
    let answer = draft.finish();
    let length = answer.content.size();
    // Reading one byte too many reaches the end, where the hash is compared, before the last part has been sent.
    let parts =
        stream::try_unfold((answer.reader(), length, arrival), async |(mut reader, left, arrival)| {
            blocking(move || {
                let (mut part, most) = (Vec::new(), if left > PART as u64 { PART as u64 } else { left + 1 });
                let count = reader.by_ref().take(most).read_to_end(&mut part)? as u64;
                io::Result::Ok((count > 0).then_some((part, (reader, left - count, arrival))))
            })
            .await
        });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    Ok((headers, Body::from_stream(parts)).into_response())
}

async fn reserve(app: &App, caller: &Caller, bytes: u64) -> Result<Reservation, Error> {
    let busy = |_| {
        Error::new(Code::Unavailable, "evaluations have the memory that reading this table takes; try again")
    };
    let reserved = timeout(PATIENCE, app.node.account.reserve(&caller.owner, bytes, "reading this table"));
    let reservation = reserved.await.map_err(busy)??;
    reservation.make_room().await;
    Ok(reservation)
}

/// Tries within so many `bytes` of memory, and otherwise says how many are needed.
async fn answer(
    app: &App,
    caller: &Caller,
    question: Verified,
    bytes: u64,
    chore: Option<Reservation>,
) -> Result<Result<Spool, u64>, Error> {
    let mut answer = Spool::new(app, caller);
    let work = move || {
        let (_chore, mut failure) = (chore, None);
        let send = |piece: Vec<u8>| {
            answer.append(&piece).map_err(|error| table::Error::Refused(failure.insert(error).to_string()))
        };
        let outcome = table::wire::answer(
            Arc::new(question.clone()),
            Allowance::new(bytes, geometry::checkpoint),
            send,
        );
        question.check().map_err(|_| {
            Error::new(Code::Unavailable, "this node's disk has damaged the table; try another")
        })?;
        match outcome {
            Ok(()) => Ok(Ok(answer)),
            Err(table::Error::NeedsMemory(needed)) => Ok(Err(needed)),
            Err(refusal) => Err(failure.unwrap_or_else(|| invalid(refusal))),
        }
    };
    app.node.datasets.in_turn(&caller.owner, work).await
}

/// A nameless file on this node's disk, which counts towards its owner's quota while it lasts.
struct Spool {
    draft: Draft,
    ledger: Ledger,
    caller: Caller,
    /// Once it is charged.
    arrival: Option<Arrival>,
    runtime: Handle,
}

impl Spool {
    fn new(app: &App, caller: &Caller) -> Self {
        let (draft, ledger) = (app.node.datasets.draft(), app.node.ledger.clone());
        Self { draft, ledger, caller: caller.clone(), arrival: None, runtime: Handle::current() }
    }

    async fn charge(&mut self, size: u64, ahead: u64) -> Result<(), Error> {
        if size > UNCHARGED {
            self.arrival
                .get_or_insert_with(|| Arrival::new(&self.ledger, &self.caller))
                .allow(size, ahead)
                .await?;
        }
        Ok(())
    }

    /// It blocks.
    fn append(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let size = self.draft.content().size() + bytes.len() as u64;
        self.runtime.clone().block_on(self.charge(size, size / 2))?;
        let full = |error| {
            Error::new(Code::Unavailable, format!("a node has no room for the table ({error}); try another"))
        };
        self.draft.append(bytes).map_err(full)
    }
}

impl table::Source for Verified {
    fn size(&self) -> u64 {
        self.content.size()
    }

    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.content.chunk(offset, buffer.len().min(PART))?.as_slice().read(buffer)
    }
}
