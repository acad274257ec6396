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
use tokio::time::{sleep, timeout};

use super::app::App;
use super::body::{Arriving, PART};
use super::datasets::{DOWNLOAD_BYTES, UPLOAD_BYTES};
use super::extract::Bearer;
use crate::blocking;
use crate::datasets::{Draft, LARGEST_FILE, OVERRUN, Verified, overrun};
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
/// How often the token of a request is checked again while its table is read.
const TOKEN_GLANCE: Duration = Duration::from_secs(1);
const WHAT: &str = "reading this table";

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
    let Spool { draft, arrival, .. } = tokio::select! {
        answer = answer(&app, &caller, &file) => answer?,
        revoked = revocation(&app) => return Err(revoked),
    };
    app.holding.reserve(DOWNLOAD_BYTES).await?;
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

/// Returns once the request's token has been revoked.
async fn revocation(app: &App) -> Error {
    loop {
        sleep(TOKEN_GLANCE).await;
        match app.ledger.confirm_token().await.map_err(Error::from) {
            Err(error) if error.code == Code::Unauthorized => return error,
            _ => {}
        }
    }
}

/// Tries in little memory first, and in more each time that the reader runs out.
async fn answer(app: &App, caller: &Caller, question: &Verified) -> Result<Spool, Error> {
    let (size, account) = (question.content.size(), &app.node.account);
    let most_seconds = SECONDS + SECONDS_A_MIB * (size >> 20);
    let quota =
        app.ledger.most_seconds(caller).await?.filter(|&it| OVERRUN * (it as f64) < most_seconds as f64);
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
            let chore = if is_chore { Some(reserve(app, caller, bytes).await?) } else { None };
            tokio::select! {
                ended = read(app, caller, question.clone(), Limits { bytes, seconds }, chore) => ended.map(Some),
                () = grace.ends(account, &caller.owner), if is_chore => Ok(None),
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

async fn reserve(app: &App, caller: &Caller, bytes: u64) -> Result<Reservation, Error> {
    let busy =
        |_| Error::new(Code::Unavailable, format!("other work has the memory that {WHAT} takes; try again"));
    let reserved = timeout(PATIENCE, app.node.account.reserve(&caller.owner, bytes, WHAT));
    let reservation = reserved.await.map_err(busy)??;
    reservation.make_room().await;
    Ok(reservation)
}

/// One try, in the caller's turn. The memory of a `chore` is held until the reader has ended.
async fn read(
    app: &App,
    caller: &Caller,
    question: Verified,
    limits: Limits,
    chore: Option<Reservation>,
) -> Result<(Ending, Spool), Error> {
    let mut answer = Spool::new(app, caller);
    let work = move || {
        let ending = reader::read(&question.content, limits, |piece| answer.append(piece));
        drop(chore);
        question.check().map_err(|_| {
            Error::new(Code::Unavailable, "this node's disk has damaged the table; try another")
        })?;
        Ok((ending?, answer))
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
