//! Sending a long answer: in small frames, within its request's holding, and only for as long as its client keeps up.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use super::body::{Pace, WINDOW};
use super::holding::Holding;
use super::room::Pass;
use super::sessions::Session;

/// An answer of up to this many bytes fits in the connection's own buffer. A longer one is sent in frames of this size.
pub const FRAME: usize = 16 << 10;

/// An answer that is on its way. It is dropped when the connection has taken the last frame, or is closed.
struct Sending {
    holding: Arc<Holding>,
    sent: AtomicU64,
    /// The node is fetching the next part, so the client is not to blame for the wait.
    is_fetching: AtomicBool,
}

/// Keeps a long answer's `holding` until it has been sent.
pub fn paced(mut response: Response, holding: Arc<Holding>, pass: Pass) -> Response {
    let length = response.body().size_hint().exact();
    if length.is_some_and(|length| length <= FRAME as u64) {
        return response;
    }
    if let Some(length) = length {
        // The buffer that it was written to may be twice as long.
        holding.keep(2 * length);
        response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    }
    let sending = Arc::new(Sending { holding, sent: AtomicU64::new(0), is_fetching: AtomicBool::new(false) });
    tokio::spawn(supervise(Arc::downgrade(&sending), sending.holding.bearer.session.clone(), pass));
    response.map(|body| in_frames(body, sending))
}

fn in_frames(body: Body, sending: Arc<Sending>) -> Body {
    let frames = stream::unfold(
        (body.into_data_stream(), Bytes::new(), sending),
        async |(mut parts, mut rest, sending)| {
            while rest.is_empty() {
                drop(rest);
                sending.is_fetching.store(true, Relaxed);
                let next = sending.holding.bearer.session.lane.turns.run(parts.next()).await?;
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
async fn supervise(sending: Weak<Sending>, session: Arc<Session>, pass: Pass) {
    let (mut pace, mut before) = (Pace::new(), 0);
    loop {
        session.revoked.run_until_cancelled(sleep(WINDOW)).await;
        let Some(now) = sending.upgrade() else { return };
        let (sent, holding) = (now.sent.load(Relaxed), &now.holding);
        if now.is_fetching.load(Relaxed) {
            pace = Pace::new();
        }
        pace.add(sent - std::mem::replace(&mut before, sent));
        let keeps_up = pace.judge(holding).is_ok();
        let condition = holding.condition.get().cloned();
        drop(now);
        let is_wanted = async { if let Some(holds) = condition { holds().await } else { true } };
        let is_wanted = session.revoked.run_until_cancelled(is_wanted).await == Some(true);
        if !(keeps_up && is_wanted && session.is_in_force()) && sending.strong_count() > 0 {
            return pass.hang_up();
        }
    }
}
