//! Reading a request's body, within a limit on its length and on how long it may take.

use std::sync::Arc;
use std::time::Duration;

use api::{Code, Error, invalid};
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout_at};

use super::app::App;
use super::holding::Holding;
use crate::datasets::LARGEST_FILE;

/// A body must keep up this many bytes a second. It may fall behind by `SLACK`, however fast it was before.
const SLOWEST: f64 = 32e3;
const SLACK: Duration = Duration::from_secs(20);
/// The rate in bytes a second that it must keep up, in each `WINDOW`, while another analyst waits for its room.
const SLOWEST_IN_A_CROWD: f64 = 4e6;
pub const WINDOW: Duration = Duration::from_secs(2);
/// A part of a body ends once it has this many bytes.
pub const PART: usize = 256 << 10;
/// What an upload has in memory: a part that is arriving, then the buffers of a parser, and then chunks for other nodes.
pub const UPLOAD_BYTES: u64 = 3 << 20;

/// Whether a client is fast enough, in either direction.
pub struct Pace {
    deadline: Instant,
    window_ends: Instant,
    in_window: u64,
}

impl Pace {
    pub fn new() -> Self {
        Self { deadline: Instant::now() + SLACK, window_ends: Instant::now() + WINDOW, in_window: 0 }
    }

    pub fn add(&mut self, bytes: u64) {
        self.in_window += bytes;
        self.deadline =
            (self.deadline + Duration::from_secs_f64(bytes as f64 / SLOWEST)).min(Instant::now() + SLACK);
    }

    /// Leaves out time that the node has spent, and not the client.
    fn excuse(&mut self, time: Duration) {
        (self.deadline, self.window_ends) = (self.deadline + time, self.window_ends + time);
    }

    /// Judges the client, if a window has ended.
    pub fn judge(&mut self, holding: &Holding) -> Result<(), Error> {
        let now = Instant::now();
        if now < self.window_ends {
            return Ok(());
        }
        let rate = std::mem::take(&mut self.in_window) as f64 / WINDOW.as_secs_f64();
        self.window_ends = now + WINDOW;
        if now > self.deadline {
            Err(too_slow(SLOWEST, ""))
        } else if rate < SLOWEST_IN_A_CROWD && holding.is_in_the_way() {
            Err(too_slow(SLOWEST_IN_A_CROWD, " while another analyst waited for its room"))
        } else {
            Ok(())
        }
    }
}

/// A body that is read in parts.
pub struct Arriving {
    body: Body,
    limit: u64,
    received: u64,
    pace: Pace,
    /// When the node last stopped reading.
    paused: Instant,
}

impl Arriving {
    /// Refuses a body that declares more than `limit` bytes.
    pub fn new(body: Body, limit: u64) -> Result<Self, Error> {
        let arriving = Self { body, limit, received: 0, paused: Instant::now(), pace: Pace::new() };
        if arriving.declared().is_none_or(|length| length <= limit) {
            Ok(arriving)
        } else {
            Err(too_long(limit))
        }
    }

    /// Its length, if the client has said. Ask before reading.
    pub fn declared(&self) -> Option<u64> {
        self.body.size_hint().exact()
    }

    /// Adds to `bytes` until it has at least `length`, or the body ends.
    pub async fn read_up_to(
        &mut self,
        length: usize,
        bytes: &mut Vec<u8>,
        holding: &Holding,
    ) -> Result<(), Error> {
        self.pace.excuse(self.paused.elapsed());
        while bytes.len() < length {
            if let Ok(frame) = timeout_at(self.pace.window_ends, self.body.frame()).await {
                let Some(frame) = frame else { break };
                let frame = frame.map_err(|error| invalid(format!("the body is cut short: {error}")))?;
                let data = frame.into_data().unwrap_or_default();
                self.received += data.len() as u64;
                if self.received > self.limit {
                    return Err(too_long(self.limit));
                }
                bytes.extend_from_slice(&data);
                self.pace.add(data.len() as u64);
            }
            self.pace.judge(holding)?;
        }
        self.paused = Instant::now();
        Ok(())
    }
}

/// A body that may be as long as the largest file. It is the only way for a handler to read one.
pub struct Streamed {
    body: Arriving,
    holding: Arc<Holding>,
}

impl FromRequest<()> for Streamed {
    type Rejection = Error;

    async fn from_request(request: Request, (): &()) -> Result<Self, Error> {
        let holding = App::of(request.extensions()).holding;
        Ok(Self { body: Arriving::new(request.into_body(), LARGEST_FILE)?, holding })
    }
}

impl Streamed {
    /// Waits for the memory to read it in, and returns its length if the client has said. Ask before reading.
    pub async fn begin(&mut self) -> Result<Option<u64>, Error> {
        self.holding.reserve(UPLOAD_BYTES).await.map(|()| self.body.declared())
    }

    /// The next [`PART`], or `None` at the end. The last must be gone by now, since another analyst may get its memory.
    pub async fn next_part(&mut self) -> Result<Option<Vec<u8>>, Error> {
        self.holding.make_way(UPLOAD_BYTES).await?;
        let mut part = Vec::new();
        self.body.read_up_to(PART, &mut part, &self.holding).await?;
        Ok(Some(part).filter(|part| !part.is_empty()))
    }
}

fn too_long(limit: u64) -> Error {
    let message = format!("the body is longer than the limit of {limit} bytes; send less, or gzip a dataset");
    Error::new(Code::TooLarge, message)
}

fn too_slow(rate: f64, when: &str) -> Error {
    let message = format!("the body came more slowly than {} kB/s{when}; send it again", rate / 1e3);
    Error::new(Code::Unavailable, message)
}
