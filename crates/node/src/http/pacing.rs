//! Sending a long answer: in small frames, within its request's holding, and only for as long as its client keeps up.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use super::app::App;
use super::body::{Pace, WINDOW};
use super::holding::Holding;
use super::room::Pass;

/// An answer of up to this many bytes fits in the connection's own buffer. A longer one is sent in frames of this size.
pub const FRAME: usize = 16 << 10;

/// An answer that is on its way. It is dropped when the connection has taken the last frame, or is closed.
struct Sending {
    holding: Arc<Holding>,
    sent: AtomicU64,
    /// The node is fetching the next part, so the client is not to blame for the wait.
    is_fetching: AtomicBool,
}

/// Gives each request its [`Holding`], and keeps that until the answer has been sent.
pub async fn hold_and_pace(State(app): State<App>, mut request: Request, next: Next) -> Response {
    let (holding, pass) = (Holding::new(&app.node.account), request.extensions().get::<Pass>().cloned());
    request.extensions_mut().insert(holding.clone());
    let mut response = next.run(request).await;
    let length = response.body().size_hint().exact();
    // What needs no token is the same for everyone, and is not copied.
    let is_short = length.is_some_and(|length| length <= FRAME as u64) || holding.bearer.get().is_none();
    let Some(pass) = pass.filter(|_| !is_short) else { return response };
    if let Some(length) = length {
        // The buffer that it was written to may be twice as long.
        holding.keep(2 * length);
        response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    }
    let sending = Arc::new(Sending { holding, sent: AtomicU64::new(0), is_fetching: AtomicBool::new(false) });
    tokio::spawn(supervise(app, Arc::downgrade(&sending), pass));
    response.map(|body| in_frames(body, sending))
}

fn in_frames(body: Body, sending: Arc<Sending>) -> Body {
    let frames = stream::unfold(
        (body.into_data_stream(), Bytes::new(), sending),
        async |(mut parts, mut rest, sending)| {
            while rest.is_empty() {
                drop(rest);
                sending.is_fetching.store(true, Relaxed);
                let next = parts.next().await?;
                sending.is_fetching.store(false, Relaxed);
                match next {
                    Ok(part) => rest = part,
                    Err(error) => return Some((Err(error), (parts, Bytes::new(), sending))),
                }
            }
            // A slice would keep all of the part in memory, after its reservation has gone.
            let frame = Bytes::copy_from_slice(&rest.split_to(FRAME.min(rest.len())));
            sending.sent.fetch_add(frame.len() as u64, Relaxed);
            Some((Ok(frame), (parts, rest, sending)))
        },
    );
    Body::from_stream(frames)
}

/// A client that does not read never has its body polled, so only another task can end the answer.
async fn supervise(app: App, sending: Weak<Sending>, pass: Pass) {
    let (mut pace, mut before) = (Pace::new(), 0);
    loop {
        sleep(WINDOW).await;
        let Some(now) = sending.upgrade() else { return };
        let (sent, holding) = (now.sent.load(Relaxed), &now.holding);
        if now.is_fetching.load(Relaxed) {
            pace = Pace::new();
        }
        pace.add(sent - std::mem::replace(&mut before, sent));
        let keeps_up = pace.judge(holding).is_ok();
        let (token, condition) =
            (holding.bearer.get().and_then(|&(_, hash)| hash), holding.condition.get().cloned());
        drop(now);
        // A node that is cut off from the quorum would never hear of a revocation.
        let may_be_revoked = match token {
            Some(token) => !matches!(app.node.ledger.authenticate(token).await, Ok(Some(_))),
            None => false,
        };
        let is_wanted = if let Some(holds) = condition { holds().await } else { true };
        if (!keeps_up || may_be_revoked || !is_wanted) && sending.strong_count() > 0 {
            return pass.hang_up();
        }
    }
}
