//! Storing a dataset. A long one goes in parts, to several nodes at once, so that a fault costs only one part.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use record::MOST_PARTS;
use reqwest::Method;
use tokio::time::timeout;

use super::{Client, FIRST_ANSWER, Request};
use crate::{self as api, Error};

const PART_BYTES: usize = 8 << 20;
/// Each takes about one and a half times its size in memory.
const PARTS_AT_ONCE: usize = 5;
/// If the first part takes longer, the link is the limit, and the others go one by one.
const QUICK: Duration = Duration::from_secs(4);
/// How often parts that have lost their disks are sent again.
const ROUNDS: usize = 4;

/// A CSV file that need not be in memory.
pub trait Csv {
    /// Its length in bytes.
    fn size(&self) -> usize;
    /// Fills the `buffer` with those from this place on.
    fn read(&self, from: usize, buffer: &mut [u8]) -> Result<(), Error>;

    /// A `range` of them, after a `prefix`.
    fn after(&self, prefix: &[u8], range: Range<usize>) -> Result<Bytes, Error> {
        let mut bytes = prefix.to_vec();
        bytes.resize(prefix.len() + range.len(), 0);
        self.read(range.start, &mut bytes[prefix.len()..]).map(|()| bytes.into())
    }

    /// A `range` alone.
    fn bytes(&self, range: Range<usize>) -> Result<Bytes, Error> {
        self.after(&[], range)
    }
}

impl Csv for Bytes {
    fn size(&self) -> usize {
        self.len()
    }

    fn read(&self, from: usize, buffer: &mut [u8]) -> Result<(), Error> {
        buffer.copy_from_slice(&self[from..][..buffer.len()]);
        Ok(())
    }
}

impl Client {
    /// Stores a CSV file, plain or gzipped, and tells `progress` of the bytes of each part that has been saved.
    /// Its numbers are taken as meant: the caller has read the user's table, and judged any codes in it.
    pub async fn upload(&mut self, csv: &impl Csv, progress: impl Fn(usize)) -> Result<api::Dataset, Error> {
        let ((header, parts), size) = (cut(csv, PART_BYTES)?, csv.size());
        if parts.len() < 2 {
            let path = self.on_loan("/v1/datasets") + if self.loan.is_some() { "&" } else { "?" };
            return self.send_csv(&(path + "missing=none"), size, csv.bytes(0..size)?).await;
        }
        let (path, new) = (self.on_loan("/v1/uploads"), format!(r#"{{"parts": {}}}"#, parts.len()));
        let opened: api::Upload =
            self.send(Request { load: size, ..Request::new(Method::POST, &path, new.into()) }).await?;
        let path = format!("/v1/uploads/{}", opened.id);
        let send = async |client: &mut Self, part: usize| {
            let (rows, header) = (parts[part - 1].clone(), [&header[..], b"\n"].concat());
            let (length, file) = (rows.len(), csv.after(if part == 1 { &[] } else { &header }, rows)?);
            client
                .send_csv::<api::Upload>(&format!("{path}/parts/{part}"), size, file)
                .await
                .map(|_| progress(length))
        };
        let finished = self.complete(&path, opened.missing, send).await;
        if finished.is_err() {
            let cancel = self.send::<api::EndedUpload>(Request::new(Method::DELETE, &path, Bytes::new()));
            drop(timeout(FIRST_ANSWER, cancel).await);
        }
        finished
    }

    async fn complete(
        &mut self,
        path: &str,
        mut missing: Vec<usize>,
        send: impl AsyncFn(&mut Self, usize) -> Result<(), Error>,
    ) -> Result<api::Dataset, Error> {
        for _ in 0..ROUNDS {
            let (Some(&first), began, next) = (missing.first(), Instant::now(), AtomicUsize::new(1)) else {
                break;
            };
            send(self, first).await?;
            let sender = async |mut client: Self| {
                while let Some(&part) = missing.get(next.fetch_add(1, Relaxed)) {
                    send(&mut client, part).await?;
                }
                Ok::<_, Error>(())
            };
            let senders = if began.elapsed() < QUICK { PARTS_AT_ONCE } else { 1 };
            try_join_all((0..senders).map(|nth| sender(self.beside(nth)))).await?;
            missing = self.get::<api::Upload>(path).await?.missing;
        }
        self.send(Request::new(Method::POST, &format!("{path}/finish?missing=none"), Bytes::new())).await
    }

    async fn send_csv<T: serde::de::DeserializeOwned>(
        &mut self,
        path: &str,
        load: usize,
        csv: Bytes,
    ) -> Result<T, Error> {
        self.send(Request { content_type: "text/csv", load, ..Request::new(Method::POST, path, csv) }).await
    }

    /// Another client, which begins so many servers further on.
    fn beside(&self, servers: usize) -> Self {
        Self {
            http: self.http.clone(),
            servers: self.servers.clone(),
            current: (self.current + servers) % self.servers.len(),
            token: self.token.clone(),
            has_been_answered: true.into(),
            loan: None,
        }
    }
}

/// A file's header, and its bytes in runs of whole lines of about this `length`. No cell of a dataset has a line break.
fn cut(csv: &impl Csv, length: usize) -> Result<(Bytes, Vec<Range<usize>>), Error> {
    let size = csv.size();
    if size < 2 || csv.bytes(0..2)?[..] == [0x1f, 0x8b] {
        return Ok((Bytes::new(), Vec::from_iter(Some(0..size))));
    }
    let is_break = |byte: u8| matches!(byte, b'\n' | b'\r');
    let next_line = |from| seek(csv, seek(csv, from, is_break)?, |byte| !is_break(byte));
    let header = seek(csv, 0, |byte| !is_break(byte))?;
    // A part begins with a row, so that each has one.
    let (rows, count, mut edges) = (next_line(header)?, size.div_ceil(length).min(MOST_PARTS), vec![0]);
    for nth in 1..=count {
        edges.push(next_line((nth * size / count - 1).max(rows))?);
    }
    edges.dedup();
    let parts = edges.windows(2).map(|pair| pair[0]..pair[1]).collect();
    Ok((csv.bytes(header..seek(csv, header, is_break)?)?, parts))
}

/// The place of the first such byte at or after `from`, or else the file's size.
fn seek(csv: &impl Csv, from: usize, is_sought: impl Fn(u8) -> bool) -> Result<usize, Error> {
    const WINDOW: usize = 4096;
    for start in (from..csv.size()).step_by(WINDOW) {
        let window = csv.bytes(start..csv.size().min(start + WINDOW))?;
        if let Some(place) = window.iter().position(|&byte| is_sought(byte)) {
            return Ok(start + place);
        }
    }
    Ok(csv.size())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_has_whole_rows_and_at_least_one() {
        for ending in ["\n", "\r\n", "\r", "\n\n\n\n\n\n\n\n"] {
            let csv = ["", "x,y,value", "1,2,3", "4,5,6", "7,8,9", ""].join(ending);
            for length in 1..=csv.len() {
                let (header, parts) = cut(&Bytes::from(csv.clone()), length).unwrap();
                let lines = |part: &Range<usize>| csv[part.clone()].split_whitespace().collect::<Vec<_>>();
                assert_eq!(header, "x,y,value");
                assert_eq!(
                    Vec::from_iter(parts.iter().flat_map(lines)),
                    ["x,y,value", "1,2,3", "4,5,6", "7,8,9"]
                );
                assert!(parts.iter().all(|part| lines(part).iter().any(|line| line.len() == 5)));
                assert!(length > 1 || parts.len() == 3);
            }
        }
    }
}
