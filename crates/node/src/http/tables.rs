//! `/v1/tables`: a node reads a table for a client, and keeps nothing of it.

use std::io::{self, Read};
use std::time::Duration;

use api::{Code, Error};
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use ledger::{Arrival, Caller, Ledger};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::app::App;
use super::body::{PART, Streamed};
use super::datasets::DOWNLOAD_BYTES;
use crate::datasets::{Draft, OVERRUN, Verified, overrun};
use crate::memory::{Grace, Reservation};
use crate::reader::{self, Ending, Limits};

/// A question or an answer of up to this many bytes is not charged to the quota, so that reading needs no entry in the log.
const UNCHARGED: u64 = 1 << 20;
/// More memory than this makes a table no faster to read.
const AMPLE: u64 = 64 << 20;
/// How long a large table waits for the memory that evaluations have.
const PATIENCE: Duration = Duration::from_secs(10);
/// The processor time that any table may take, and what each MiB of it adds.
const SECONDS: u64 = 600;
const SECONDS_A_MIB: u64 = 3;
const WHAT: &str = "reading this table";

/// Find what the columns of a file or of a data frame mean. Both bodies are a line of JSON, and then bytes.
#[utoipa::path(post, path = "/v1/tables", tag = "datasets",
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
pub async fn read_table(app: App, mut body: Streamed) -> Result<Response, Error> {
    let (declared, mut question) = (body.begin().await?, Spool::new(&app));
    question.charge(declared.unwrap_or(0), 0).await?;
    while let Some(part) = body.next_part().await? {
        question = app.on_disk(move || question.append(&part).map(|()| question)).await?;
    }
    let file = question.draft.finish();
    let Spool { draft, arrival, .. } = answer(&app, &file).await?;
    app.holding.reserve(DOWNLOAD_BYTES).await?;
    app.holding.keep(DOWNLOAD_BYTES);
    let answer = draft.finish();
    let length = answer.content.size();
    // Reading one byte too many reaches the end, where the hash is compared, before the last part has been sent.
    let parts = stream::try_unfold((answer.reader(), length, arrival), move |(mut reader, left, arrival)| {
        let read = move || {
            let (mut part, most) = (Vec::new(), if left > PART as u64 { PART as u64 } else { left + 1 });
            let count = reader.by_ref().take(most).read_to_end(&mut part);
            let count = count.map_err(|error| Error::new(Code::Unavailable, error))? as u64;
            Ok((count > 0).then_some((part, (reader, left - count, arrival))))
        };
        let app = app.clone();
        async move { app.on_disk(read).await.map_err(io::Error::other) }
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    Ok((headers, Body::from_stream(parts)).into_response())
}

/// Tries in little memory first, and in more each time that the reader runs out.
async fn answer(app: &App, question: &Verified) -> Result<Spool, Error> {
    let (size, account) = (question.content.size(), &app.node.account);
    let most_seconds = SECONDS + SECONDS_A_MIB * (size >> 20);
    let quota =
        app.ledger.most_seconds(&app.caller).await?.filter(|&it| OVERRUN * (it as f64) < most_seconds as f64);
    let seconds = quota.map_or(most_seconds, |quota| (OVERRUN * quota as f64) as u64);
    let mut bytes = (size / 4).min(AMPLE).min(app.holding.largest / 4).max(reader::LEAST_BYTES);
    let mut grace = Grace::default();
    loop {
        // What a request may hold is enough for most tables. One with very many labels, or large pages, is a chore.
        let is_chore =
            bytes > app.holding.largest_for_slow_work().max(reader::LEAST_BYTES.min(app.holding.largest));
        // Requests that held some memory while they waited for more would wait for each other.
        app.holding.keep(0);
        let attempt = || async {
            let chore = if is_chore { Some(reserve(app, bytes).await?) } else { None };
            tokio::select! {
                ended = read(app, question.clone(), Limits { bytes, seconds }, chore) => ended.map(Some),
                () = grace.ends(account, &app.caller.owner), if is_chore => Ok(None),
            }
        };
        match app.holding.giving_way(if is_chore { 0 } else { bytes }, attempt).await? {
            Some((Ending::Answered, answer)) => return Ok(answer),
            Some((Ending::OutOfMemory(least), _)) if least.max(bytes) < account.capacity => {
                bytes = (4 * bytes).max(2 * least).min(account.capacity);
            }
            Some((Ending::OutOfMemory(least), _)) => {
                let (needed, capacity) = (least.max(bytes) >> 20, account.capacity >> 20);
                return Err(too_large(&format!(
                    "{needed} MiB on one node, which has only {capacity} MiB for work"
                )));
            }
            Some((Ending::OutOfTime, _)) => {
                let too_slow = || too_large(&format!("{seconds} s, which is the most for one of its size"));
                return Err(quota.map_or_else(too_slow, |quota| overrun(WHAT, quota)));
            }
            None => grace = grace.doubled(WHAT)?,
        }
    }
}

fn too_large(limit: &str) -> Error {
    let message = format!("{WHAT} takes over {limit}; save the columns that the model uses as CSV");
    Error::new(Code::TooLarge, message)
}

async fn reserve(app: &App, bytes: u64) -> Result<Reservation, Error> {
    let busy =
        |_| Error::new(Code::Unavailable, format!("other work has the memory that {WHAT} takes; try again"));
    let reserved = timeout(PATIENCE, app.node.account.reserve(&app.caller.owner, bytes, WHAT));
    let reservation = reserved.await.map_err(busy)??;
    reservation.make_room().await;
    Ok(reservation)
}

/// One try, in the caller's turn. The memory of a `chore` is held until the reader has ended.
async fn read(
    app: &App,
    question: Verified,
    limits: Limits,
    chore: Option<Reservation>,
) -> Result<(Ending, Spool), Error> {
    let mut answer = Spool::new(app);
    let work = move || {
        let ending = reader::read(&question.content, limits, |piece| answer.append(piece));
        drop(chore);
        question.check().map_err(|_| {
            Error::new(Code::Unavailable, "this node's disk has damaged the table; try another")
        })?;
        Ok((ending?, answer))
    };
    app.node.datasets.in_turn(&app.caller.owner, work).await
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
    fn new(app: &App) -> Self {
        let (draft, ledger) = (app.node.datasets.draft(), app.node.ledger.clone());
        Self { draft, ledger, caller: app.caller.clone(), arrival: None, runtime: Handle::current() }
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
