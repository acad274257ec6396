//! The predictors that fits keep between their evaluations. They are too large for the ledger, and losing them costs only
//! time.
//!
//! The evaluation that chooses them is an *anchor*. The node that gets its verdict writes the predictors to its disk, and
//! has two of the dataset's holders take a copy, or three if its disk is full. The answer lists those three. A node that runs a later evaluation fetches them once, and
//! keeps a copy too. If none can be had, the evaluation starts again and chooses its own.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use ledger::{Caller, Ledger, Role, Run};
use likelihood::{Attempt, Predictors};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use transport::Endpoint;

use super::calls::{self, Question, Service};
use super::datasets::{Content, Datasets};
use super::{blocking, records};

/// What a node keeps on its disk. The files that have been unused for longest go first.
const MOST_FILES: usize = 64;
const MOST_BYTES: u64 = 256 << 20;
/// The most bytes that a file of predictors may have.
const LONGEST: usize = 32 << 20;
const PIECE: usize = 256 << 10;
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
enum Ask {
    /// The answer is empty if the node has the file, and `None` if it has not.
    Has { checksum: u64 },
    /// The answer is the bytes from `offset` on, up to a [`PIECE`]. It is empty at the file's end.
    Piece { checksum: u64, offset: u64 },
    /// Asks the node to copy the file. The answer is empty once it has, and `None` if it could not.
    Take { checksum: u64, from: SocketAddr },
}

impl Question for Ask {
    const SERVICE: Service = Service::Predictors;
    type Answer = Option<Bytes>;
}

#[derive(Clone)]
pub struct Anchors {
    endpoint: Endpoint,
    datasets: Arc<Datasets>,
    /// Each file with its checksum, the most recently used first.
    files: Arc<Mutex<VecDeque<(u64, Content)>>>,
    /// Those that are being [stored](Self::store). Others take them from memory, since the disk may be full.
    offered: Arc<Mutex<HashMap<u64, Weak<Bytes>>>>,
}

impl Anchors {
    pub fn start(endpoint: Endpoint, datasets: Arc<Datasets>) -> Self {
        let anchors = Self { endpoint, datasets, files: Arc::default(), offered: Arc::default() };
        let own = anchors.clone();
        calls::answer(&anchors.endpoint, move |ask| own.clone().answer(ask));
        anchors
    }

    /// Stores the predictors that a run has chosen, and returns the nodes that have them.
    pub async fn store(&self, ledger: &Ledger, run: &Run, predictors: Predictors) -> Vec<SocketAddr> {
        let encode =
            move || (predictors.checksum(), postcard::to_stdvec(&predictors).expect("they are plain data"));
        let ((checksum, bytes), from) = (blocking(encode).await, self.endpoint.me().address);
        let bytes = Arc::new(Bytes::from(bytes));
        self.offered.lock().retain(|_, bytes| bytes.strong_count() > 0);
        self.offered.lock().insert(checksum, Arc::downgrade(&bytes));
        let own = self.write(checksum, (*bytes).clone()).await.then_some(from);
        // The dataset's team is well spread. Without a leader to name it, the holders that the run knows will do.
        let first = &run.dataset.files()[0];
        let targets = timeout(TIMEOUT, ledger.upload_targets(first.hash)).await;
        let targets = targets.ok().and_then(Result::ok).map(|(targets, _)| targets).unwrap_or_default();
        let team = targets.iter().take(ledger::COPIES);
        let team = team.clone().unique_by(|member| member.zone()).chain(team).map(|member| member.peer);
        let all = team.chain(first.sources.iter().copied()).chain(run.survivors()).map(|peer| peer.address);
        let others = all.unique().filter(|&other| other != from).take(ledger::COPIES - own.iter().len());
        let copy = async |to| self.ask(to, Ask::Take { checksum, from }).await.map(|_| to);
        join_all(others.map(copy)).await.into_iter().flatten().chain(own).collect()
    }

    /// Gives an attempt the predictors that it wants, if any. Returns false if they are lost.
    pub async fn supply(
        &self,
        ledger: &Ledger,
        run: &Run,
        attempt: &mut Attempt,
    ) -> Result<bool, ledger::Error> {
        let Some(likelihood::Wanted { seq, checksum }) = attempt.wanted_predictors() else { return Ok(true) };
        let mut will_do = async |bytes: Bytes| {
            let predictors = blocking(move || postcard::from_bytes(&bytes).ok()).await;
            predictors.is_some_and(|predictors| attempt.supply_predictors(predictors))
        };
        if let Some(bytes) = self.read(checksum, 0, LONGEST).await
            && will_do(bytes).await
        {
            return Ok(true);
        }
        let owner = Caller { owner: run.analyst.clone(), role: Role::Analyst };
        let holders =
            records::holders_of_predictors(&ledger.evaluation(&owner, run.fit, seq, Duration::ZERO).await?);
        for sources in [holders, run.survivors().iter().map(|peer| peer.address).collect()] {
            // All are asked at once, so that a silent one delays nothing.
            let has = |to| async move { self.ask(to, Ask::Has { checksum }).await.map(|_| to) };
            let mut offers: FuturesUnordered<_> = sources.into_iter().map(has).collect();
            while let Some(offer) = offers.next().await {
                if let Some(from) = offer
                    && let Some(bytes) = self.download(checksum, from).await
                    && will_do(bytes.clone()).await
                {
                    self.write(checksum, bytes).await;
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn answer(self, ask: Ask) -> Option<Bytes> {
        match ask {
            Ask::Has { checksum } => self.read(checksum, 0, 0).await,
            Ask::Piece { checksum, offset } => self.read(checksum, offset, PIECE).await,
            Ask::Take { checksum, from } => {
                let bytes = self.download(checksum, from).await?;
                self.write(checksum, bytes).await.then(Bytes::new)
            }
        }
    }

    async fn ask(&self, to: SocketAddr, ask: Ask) -> Option<Bytes> {
        calls::ask(&self.endpoint, to, &ask, TIMEOUT).await?
    }

    async fn download(&self, checksum: u64, from: SocketAddr) -> Option<Bytes> {
        let mut bytes = Vec::new();
        while bytes.len() <= LONGEST {
            match self.ask(from, Ask::Piece { checksum, offset: bytes.len() as u64 }).await? {
                piece if piece.is_empty() => return Some(bytes.into()),
                piece => bytes.extend_from_slice(&piece),
            }
        }
        None
    }

    /// Up to `most` bytes of a file, if this node has it.
    async fn read(&self, checksum: u64, offset: u64, most: usize) -> Option<Bytes> {
        if let Some(bytes) = self.offered.lock().get(&checksum).and_then(Weak::upgrade) {
            let rest = bytes.slice(bytes.len().min(offset as usize)..);
            return Some(rest.slice(..rest.len().min(most)));
        }
        let file = {
            let mut files = self.files.lock();
            let place = files.iter().position(|file| file.0 == checksum)?;
            files.make_contiguous()[..=place].rotate_right(1);
            files[0].1.clone()
        };
        blocking(move || file.chunk(offset, most).ok().map(Bytes::from)).await
    }

    /// Returns whether there was room on the disk.
    async fn write(&self, checksum: u64, bytes: Bytes) -> bool {
        let mut draft = self.datasets.draft();
        let written = blocking(move || draft.append(&bytes).map(|()| draft.finish().content)).await;
        // On a full disk the file is held in memory. It would keep that memory from runs, so we drop it.
        let Some(file) = written.ok().filter(|file| !file.holds_a_reservation()) else { return false };
        let (mut files, mut bytes) = (self.files.lock(), 0);
        files.retain(|old| old.0 != checksum);
        files.push_front((checksum, file));
        files.truncate(MOST_FILES);
        files.retain(|(_, file)| {
            bytes += file.size();
            bytes <= MOST_BYTES
        });
        true
    }
}
