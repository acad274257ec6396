//! The bytes that the ledger keeps without reading them: requests, attempts and answers.
//!
//! What outlives a run is JSON, which keeps every bit of a float and lets later versions add fields.

use bytes::Bytes;
use ledger::{Demand, Submission};
use likelihood::{Attempt, Mode, Request, Verdict};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::traces::Location;
use crate::api::{self, Code, NewEvaluation, Precision};

/// The longest side of a tile that one frame can carry in double precision.
const LARGEST_TILE: usize = 4096;
/// Bounds the bookkeeping that a request can cause by asking for tiny tiles.
const MOST_TILES_ACROSS: usize = 4096;

/// An evaluation's answer.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub loglik: f64,
    pub logdet: f64,
    pub quadratic: f64,
    pub error_bound: f64,
    /// Without the figures that the ledger counts itself.
    pub report: api::Report,
    pub trace: Option<Location>,
}

pub fn encode(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("records have no maps").into()
}

pub fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T, api::Error> {
    serde_json::from_slice(record).map_err(unreadable)
}

pub fn attempt(record: &[u8]) -> Result<Attempt, api::Error> {
    postcard::from_bytes(record).map_err(unreadable)
}

fn unreadable(error: impl std::fmt::Display) -> api::Error {
    let message = format!("a record cannot be read ({error}); run the same version on every node");
    api::Error::new(Code::Internal, message)
}

pub fn check_tile(tile: Option<usize>, n: usize) -> Result<(), api::Error> {
    let least = n.div_ceil(MOST_TILES_ACROSS).max(1);
    if tile.is_none_or(|tile| (least..=LARGEST_TILE).contains(&tile)) {
        return Ok(());
    }
    let message = format!("tile must be between {least} and {LARGEST_TILE} for {n} sites, or left out");
    Err(api::Error::new(Code::InvalidInput, message))
}

/// Checks a request on `n` sites, and prices its first attempt.
pub fn submission(request: &NewEvaluation, n: usize) -> Result<Submission, api::Error> {
    let &NewEvaluation { parameters, precision, tile, nodes, trace } = request;
    let api::Parameters { variance, range, smoothness, nugget } = parameters;
    let parameters = covariance::Parameters { variance, range, smoothness, nugget };
    parameters.validate().map_err(|error| api::Error::new(Code::InvalidInput, error))?;
    check_tile(tile, n)?;
    if nodes == Some(0) {
        return Err(api::Error::new(Code::InvalidInput, "nodes must be at least 1, or left out"));
    }
    let precision = match precision {
        Precision::Mixed => Mode::Mixed,
        Precision::Double => Mode::Double,
    };
    let (attempt, demand) = price(&Attempt::first(Request { parameters, precision, tile, trace }), n);
    Ok(Submission { request: encode(request), attempt, demand, nodes, seq: None })
}

fn price(attempt: &Attempt, n: usize) -> (Bytes, Demand) {
    let likelihood::Demand { core_seconds, bytes, bytes_per_node, useful_nodes } =
        likelihood::demand(n, attempt);
    let attempt = postcard::to_stdvec(attempt).expect("attempts are plain data");
    (attempt.into(), Demand { core_seconds, bytes, bytes_per_node, useful_nodes })
}

pub fn verdict(verdict: Verdict, n: usize, trace: Option<Location>) -> ledger::Verdict {
    match verdict {
        Verdict::Answer(answer) => {
            let likelihood::Answer { loglik, logdet, quadratic, error_bound, .. } = answer;
            let saved = Saved { loglik, logdet, quadratic, error_bound, report: report(&answer), trace };
            ledger::Verdict::Answer(encode(&saved))
        }
        Verdict::Again(attempt) => {
            let (attempt, demand) = price(&attempt, n);
            ledger::Verdict::Again { attempt, demand }
        }
        Verdict::Refused(why) => {
            ledger::Verdict::Refused { code: why.code().into(), message: why.to_string() }
        }
    }
}

pub fn refusal(error: &api::Error) -> ledger::Verdict {
    ledger::Verdict::Refused { code: error.code.to_string(), message: error.message.clone() }
}

fn report(answer: &likelihood::Answer) -> api::Report {
    let report = &answer.report;
    let likelihood::Bytes { f64, f32, f16, other } = report.bytes_moved;
    let bytes_moved = api::BytesMoved { f64, f32, f16, other };
    let likelihood::Updates { f64, f32, f16, skipped } = report.updates;
    api::Report {
        idle_fraction: report.idle_fraction,
        task_seconds: report.task_seconds,
        bytes_moved,
        updates: api::Updates { f64, f32, f16, skipped },
        peak_receive_bytes: report.peak_receive_bytes,
        peak_rss_bytes: report.peak_rss_bytes,
        tile: report.tile as u64,
        checksum: format!("{:016x}", answer.checksum),
        ..api::Report::default()
    }
}

impl From<ledger::Error> for api::Error {
    fn from(error: ledger::Error) -> Self {
        Self::new(Code::named(error.code()), error)
    }
}

impl From<&ledger::Failure> for api::Error {
    fn from(failure: &ledger::Failure) -> Self {
        Self::new(Code::named(failure.code()), failure)
    }
}
