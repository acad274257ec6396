//! Reading a request's body, within a limit on its length and on how long it may take.

use std::time::Duration;

use axum::body::{Body, HttpBody};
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
/// A part of a body ends once it has this many bytes. A body that sends one in each window is fast enough for a crowd.
const PART: usize = 8_000_000;

/// A body that is read in parts.
pub struct Arriving {
    body: Body,
    limit: u64,
    received: u64,
}

impl Arriving {
    /// Refuses a body that declares more than `limit` bytes.
    pub fn new(body: Body, limit: u64) -> Result<Self, Error> {
        let arriving = Self { body, limit, received: 0 };
        if arriving.longest() <= limit { Ok(arriving) } else { Err(too_long(limit)) }
    }

    /// The most bytes that it can turn out to have. Ask before reading.
    pub fn longest(&self) -> u64 {
        self.body.size_hint().exact().unwrap_or(self.limit)
    }

    /// The next few megabytes, or `None` at the end. `room` is what was claimed for the body, unless it is too
    /// small to count.
    pub async fn next_part(&mut self, room: Option<&Claim>) -> Result<Option<Vec<u8>>, Error> {
        let mut part = Vec::new();
        let mut deadline = Instant::now() + SLACK;
        let (mut window_ends, mut before_window) = (Instant::now() + WINDOW, 0);
        while part.len() < PART {
            if let Ok(frame) = timeout_at(window_ends, self.body.frame()).await {
                let Some(frame) = frame else { break };
                let frame = frame.map_err(|error| invalid(format!("the body is cut short: {error}")))?;
                let data = frame.into_data().unwrap_or_default();
                self.received += data.len() as u64;
                if self.received > self.limit {
                    return Err(too_long(self.limit));
                }
                part.extend_from_slice(&data);
                let earned = Duration::from_secs_f64(data.len() as f64 / SLOWEST);
                deadline = (deadline + earned).min(Instant::now() + SLACK);
            }
            let now = Instant::now();
            if now >= window_ends {
                let rate = (part.len() - before_window) as f64 / WINDOW.as_secs_f64();
                if now > deadline {
                    return Err(too_slow(SLOWEST, ""));
                }
                if rate < SLOWEST_IN_A_CROWD && room.is_some_and(Claim::is_in_the_way) {
                    return Err(too_slow(SLOWEST_IN_A_CROWD, " while another analyst waited for its room"));
                }
                (window_ends, before_window) = (now + WINDOW, part.len());
            }
        }
        Ok(Some(part).filter(|part| !part.is_empty()))
    }

    pub async fn read_whole(mut self, room: Option<&Claim>) -> Result<Vec<u8>, Error> {
        let mut whole = Vec::new();
        while let Some(part) = self.next_part(room).await? {
            whole.extend(part);
        }
        Ok(whole)
    }
}

/// Rounds up.
pub fn mebibytes(bytes: u64) -> u64 {
    bytes.div_ceil(1 << 20)
}

fn too_long(limit: u64) -> Error {
    let message = format!("the body is longer than the limit of {limit} bytes; send less, or gzip a dataset");
    Error::new(Code::TooLarge, message)
}

fn too_slow(rate: f64, when: &str) -> Error {
    let message = format!("the body came more slowly than {} kB/s{when}; send it again", rate / 1e3);
    Error::new(Code::Unavailable, message)
}
