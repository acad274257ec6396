//! Reading a request's body, within a limit on its length and on how long it may take.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout_at};

use crate::api::{Code, Error, invalid};
use crate::node::shares::Claim;

/// A body must keep up this many bytes a second. It may fall behind by `SLACK`, however fast it was before.
const SLOWEST: f64 = 32e3;
const SLACK: Duration = Duration::from_secs(20);
/// The rate in bytes a second that it must keep up, in each `WINDOW`, while another analyst waits for its room.
const SLOWEST_IN_A_CROWD: f64 = 4e6;
const WINDOW: Duration = Duration::from_secs(2);

/// The most bytes that the body can turn out to have, if it does not exceed `limit` already.
pub fn longest(body: &Body, limit: usize) -> Result<u64, Error> {
    let length = body.size_hint().exact().unwrap_or(limit as u64);
    if length <= limit as u64 { Ok(length) } else { Err(too_long(limit)) }
}

/// Rounds up.
pub fn mebibytes(bytes: u64) -> u64 {
    bytes.div_ceil(1 << 20)
}

/// A whole body of at most `limit` bytes. `room` is what was claimed for it, unless it is too small to count.
pub async fn read(mut body: Body, limit: usize, room: Option<&Claim>) -> Result<Bytes, Error> {
    let mut bytes = Vec::new();
    let mut deadline = Instant::now() + SLACK;
    let (mut window_ends, mut before_window) = (Instant::now() + WINDOW, 0);
    loop {
        if let Ok(frame) = timeout_at(window_ends, body.frame()).await {
            let Some(frame) = frame else { break };
            let frame = frame.map_err(|error| invalid(format!("the body is cut short: {error}")))?;
            let data = frame.into_data().unwrap_or_default();
            if bytes.len() + data.len() > limit {
                return Err(too_long(limit));
            }
            bytes.extend_from_slice(&data);
            let earned = Duration::from_secs_f64(data.len() as f64 / SLOWEST);
            deadline = (deadline + earned).min(Instant::now() + SLACK);
        }
        let now = Instant::now();
        if now >= window_ends {
            let rate = (bytes.len() - before_window) as f64 / WINDOW.as_secs_f64();
            if now > deadline {
                return Err(too_slow(SLOWEST, ""));
            }
            if rate < SLOWEST_IN_A_CROWD && room.is_some_and(Claim::is_in_the_way) {
                return Err(too_slow(SLOWEST_IN_A_CROWD, " while another analyst waited for its room"));
            }
            (window_ends, before_window) = (now + WINDOW, bytes.len());
        }
    }
    bytes.shrink_to_fit();
    Ok(bytes.into())
}

fn too_long(limit: usize) -> Error {
    let message = format!("the body is longer than the limit of {limit} bytes; send less, or gzip a dataset");
    Error::new(Code::TooLarge, message)
}

fn too_slow(rate: f64, when: &str) -> Error {
    let message = format!("the body came more slowly than {} kB/s{when}; send it again", rate / 1e3);
    Error::new(Code::Unavailable, message)
}
