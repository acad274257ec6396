//! The predictors that fits keep between their evaluations. They are too large for the ledger, and losing them costs only
//! time.
//!
//! The evaluation that chooses them is an *anchor*. The node that gets its verdict writes the predictors to its disk, and has the
//! dataset's holders take copies until there are three. The answer lists where they are. A node that runs a later evaluation fetches
//! them once, through its gang, and keeps a copy too. If none can be had, the evaluation starts again and chooses its own.
//!
//! For a wide gang or a large dataset, that file has only the labels of the predictors' [`pieces`].

mod nodes;
mod pieces;
mod spread;
mod upkeep;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use ledger::{Ledger, OwnerId, Run, RunId, Status};
use likelihood::pieces::Piece;
use likelihood::{Attempt, Cached, Predictors, Problem};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use transport::{Endpoint, Peer};

use self::nodes::{TIMEOUT, holders_of_dataset, owner_of};
use self::spread::{Spread, Targets};
use super::calls::{self, Question, Service};
use super::datasets::{Datasets, File, Named};
use super::{blocking, host, records};

/// What a node keeps on its disk. The analyst who has most there loses the file that has been unused for longest.
const MOST_BYTES: u64 = 256 << 20;
/// Each file is kept open. So they are at most this many, and take at most a sixteenth of the limit on open files.
const MOST_FILES: u64 = 1_024;
/// The most bytes that a file of predictors may have.
const LONGEST: u64 = MOST_BYTES / 4;
/// After this long without an answer, one more node is asked to take a copy.
const NEXT_TAKER: Duration = Duration::from_millis(500);
/// Those that may have a file are asked for it three at a time, this far apart. After so many such pauses, all the rest are.
const FURTHER_SOURCES: Duration = Duration::from_millis(200);
const MOST_PAUSES: usize = 5;

/// The answer to either is the file, if the node then has it.
#[derive(Serialize, Deserialize)]
enum Ask {
    Has { checksum: u64 },
    Take { checksum: u64, owner: OwnerId, file: Named, from: SocketAddr },
}

impl Question for Ask {
    const SERVICE: Service = Service::Predictors;
    type Answer = Option<Named>;
}

/// The predictors that a problem's last run had. They stay with the problem, and so give way when memory is short. Their
/// checksum is taken again for each run. They come with the name of their file, since that changes with the holders of any pieces.
#[derive(Default)]
struct Decoded(Mutex<Option<(Option<Named>, Arc<Predictors>)>>);

impl Cached for Decoded {
    fn heap_bytes(&self) -> usize {
        self.0.lock().as_ref().map_or(0, |(_, predictors)| predictors.heap_bytes())
    }
}

/// The pieces that this node's runs have left, by run and checksum.
type Waiting = HashMap<(RunId, u64), Arc<Piece>>;

#[derive(Clone)]
pub struct Anchors {
    endpoint: Endpoint,
    datasets: Arc<Datasets>,
    /// The most recently used first.
    files: Arc<Mutex<VecDeque<Kept>>>,
    waiting: Arc<Mutex<Waiting>>,
}

struct Kept {
    checksum: u64,
    owner: OwnerId,
    file: File,
    /// Only on the node that sees to the copies of a fit's pieces.
    tended: Option<Tended>,
}

/// How a node has [seen to](upkeep) the copies of some predictors.
#[derive(Clone)]
enum Tended {
    /// They are not in pieces, so every reader keeps a copy of all.
    Whole,
    InPieces {
        looked: Instant,
        renewed: Instant,
        /// The number of members, and the voters, that the copies were spread for. Nothing if that failed.
        cluster: Option<(usize, Vec<SocketAddr>)>,
    },
}

impl Tended {
    fn now(status: Option<&Status>) -> Self {
        let cluster = status.map(|it| (it.members.len(), it.voters.clone()));
        Self::InPieces { looked: Instant::now(), renewed: Instant::now(), cluster }
    }
}

impl Anchors {
    pub fn start(endpoint: Endpoint, datasets: Arc<Datasets>) -> Self {
        let anchors = Self { endpoint, datasets, files: Arc::default(), waiting: Arc::default() };
        let own = anchors.clone();
        calls::answer(&anchors.endpoint, move |ask| own.clone().answer(ask));
        let own = anchors.clone();
        calls::answer(&anchors.endpoint, move |keep| own.clone().keep_piece(keep));
        anchors
    }

    /// Stores the predictors that a run has chosen, and returns the nodes that have them.
    pub async fn store(&self, ledger: &Ledger, run: &Run, mut predictors: Predictors) -> Vec<SocketAddr> {
        let status = OptionFuture::from(predictors.labels().map(|_| nodes::status(ledger, run)));
        let (status, near) = tokio::join!(status, holders_of_dataset(ledger, run));
        let mut far = Vec::new();
        if let Some((labels, status)) = predictors.labels().zip(status.as_ref()) {
            let spread = Spread::new(status.as_ref(), run, labels.len());
            let Some(labels) = self.keep_pieces((ledger, run), &spread, labels).await else {
                return Vec::new();
            };
            (far, predictors) = (spread.far(labels.len()), predictors.in_pieces(labels));
        }
        let (checksum, predictors) = blocking(move || (predictors.checksum(), predictors)).await;
        let Some(file) = self.write(move || postcard::to_stdvec(&predictors)).await else {
            return Vec::new();
        };
        let holders = self.share(checksum, run.owner, &file, Targets { near, far }).await;
        let tended = status.map_or(Tended::Whole, |status| Tended::now(status.as_ref()));
        self.with_tended(checksum, |it| *it = Some(tended));
        holders
    }

    async fn write(
        &self,
        encode: impl FnOnce() -> postcard::Result<Vec<u8>> + Send + 'static,
    ) -> Option<File> {
        let mut draft = self.datasets.draft();
        let write = move || draft.append(&encode().expect("they are plain data")).map(|()| draft.finish());
        Some(self.datasets.publish(blocking(write).await.ok()?).await)
    }

    /// Keeps a file, and has copies of it taken. Returns the nodes that have it or are about to, this one first.
    async fn share(&self, checksum: u64, owner: OwnerId, file: &File, targets: Targets) -> Vec<SocketAddr> {
        let (me, Targets { near, far }) = (self.endpoint.me().address, targets);
        let mut holders = Vec::from_iter(self.keep(checksum, owner, file).then_some(me));
        let near = near.into_iter().unique().filter(|&it| it != me).take(2 * ledger::COPIES).collect_vec();
        let mut untried = near.iter().map(|&to| self.copy(to, (checksum, owner), file));
        let mut copies: FuturesUnordered<_> = untried.by_ref().take(ledger::COPIES - holders.len()).collect();
        while holders.len() < ledger::COPIES && !copies.is_empty() {
            match timeout(NEXT_TAKER, copies.next()).await {
                Ok(Some(Some(holder))) => holders.push(holder),
                _ => copies.extend(untried.next()),
            }
        }
        // In the order of the targets, so that the same holders make the same label.
        holders.sort_by_key(|holder| near.iter().position(|it| it == holder));
        for to in far {
            if !holders.is_empty() && !holders.contains(&to) && to != me {
                let (this, file) = (self.clone(), file.clone());
                tokio::spawn(async move {
                    if this.copy(to, (checksum, owner), &file).await.is_none() {
                        this.copy(to, (checksum, owner), &file).await;
                    }
                });
                holders.push(to);
            }
        }
        holders
    }

    /// Returns the node, if it has taken the copy.
    async fn copy(
        &self,
        to: SocketAddr,
        (checksum, owner): (u64, OwnerId),
        file: &File,
    ) -> Option<SocketAddr> {
        let from = self.endpoint.me().address;
        self.ask(to, Ask::Take { checksum, owner, file: file.named(), from }).await.map(|_| to)
    }

    /// Gives an attempt the predictors that it wants, if any. Returns false if they are lost.
    pub async fn supply(
        &self,
        ledger: &Ledger,
        (run, problem): (&Run, &Problem),
        attempt: &mut Attempt,
    ) -> Result<bool, ledger::Error> {
        let decoded = problem.cached(|_| true, Decoded::default);
        let last = decoded.0.lock().take();
        let Some(likelihood::Wanted { seq, checksum }) = attempt.wanted_predictors() else { return Ok(true) };
        let named = || self.find(checksum).map(|file| file.named());
        let mut supply = |predictors: Arc<Predictors>| {
            // Each run fetches its pieces anew, and so takes their checksums again.
            let unfetched = predictors.labels().map(|labels| Arc::new(predictors.in_pieces(labels.to_vec())));
            let is_wanted = attempt.supply_predictors(unfetched.unwrap_or_else(|| predictors.clone()));
            *decoded.0.lock() = is_wanted.then(|| (named(), predictors));
            is_wanted
        };
        if last.is_some_and(|(file, last)| file.is_some() && file == named() && supply(last)) {
            return Ok(true);
        }
        let is_wanted = |predictors: &Predictors| predictors.checksum() == checksum;
        if let Some(predictors) = self.read_own(checksum, is_wanted).await {
            return Ok(supply(predictors.into()));
        }
        let anchor = ledger.evaluation(&owner_of(run), run.fit, seq, Duration::ZERO).await?;
        let gang = run.survivors();
        let sources = records::holders_of_predictors(&anchor).into_iter();
        let sources = sources.chain(gang.iter().map(|peer| peer.address)).unique().collect();
        let leaves = |node| nodes::is_gone(ledger, run.run, node);
        let predictors = self.read_from((checksum, run.owner), (sources, leaves), &gang, is_wanted).await;
        Ok(predictors.is_some_and(|it| supply(it.into())))
    }

    /// What this node keeps under a checksum, if that is sound.
    async fn read_own<T: DeserializeOwned + Send + 'static>(
        &self,
        checksum: u64,
        is_sound: impl Fn(&T) -> bool,
    ) -> Option<T> {
        decode(self.find(checksum)?).await.filter(is_sound)
    }

    /// The same from one of the `sources`, or through the rest of a `gang` that fetches it too. This node keeps a copy.
    /// A source is waited for only until it `leaves`.
    async fn read_from<T: DeserializeOwned + Send + 'static, F: Future<Output = ()>>(
        &self,
        (checksum, owner): (u64, OwnerId),
        (sources, leaves): (Vec<SocketAddr>, impl Fn(SocketAddr) -> F),
        gang: &[Peer],
        is_sound: impl Fn(&T) -> bool,
    ) -> Option<T> {
        // Several are asked at once, so that a silent one delays nothing.
        let leaves = &leaves;
        let has = |(nth, to): (usize, SocketAddr)| async move {
            if nth >= ledger::COPIES {
                sleep(FURTHER_SOURCES * (nth / ledger::COPIES).min(MOST_PAUSES) as u32).await;
            }
            tokio::select! {
                named = self.ask(to, Ask::Has { checksum }) => Some((to, named?)),
                () = leaves(to) => None,
            }
        };
        let mut offers: FuturesUnordered<_> = sources.iter().copied().enumerate().map(has).collect();
        // The first to answer may fall silent too, and another is then asked beside it.
        let after =
            |first| [first].iter().chain(&sources).copied().unique().take(ledger::COPIES).collect_vec();
        while let Some(offer) = offers.next().await {
            if let Some((from, named)) = offer.filter(|(_, (_, size))| *size <= LONGEST)
                && let Some(file) = self.datasets.fetch(named, &after(from), gang).await
                && let Some(sound) = decode(file.clone()).await.filter(&is_sound)
            {
                self.keep(checksum, owner, &file);
                return Some(sound);
            }
        }
        None
    }

    async fn answer(self, ask: Ask) -> Option<Named> {
        match ask {
            Ask::Has { checksum } => self.find(checksum).map(|file| file.named()),
            Ask::Take { checksum, owner, file, from } if file.1 <= LONGEST => {
                self.keep(checksum, owner, &self.datasets.fetch(file, &[from], &[]).await?).then_some(file)
            }
            Ask::Take { .. } => None,
        }
    }

    async fn ask(&self, to: SocketAddr, ask: Ask) -> Option<Named> {
        calls::ask(&self.endpoint, to, &ask, TIMEOUT).await?
    }

    fn find(&self, checksum: u64) -> Option<File> {
        let mut files = self.files.lock();
        let place = files.iter().position(|it| it.checksum == checksum && it.file.may_idle())?;
        files.make_contiguous()[..=place].rotate_right(1);
        Some(files[0].file.clone())
    }

    /// Returns whether there was room on the disk. On a full one the file is in memory, which it would keep from runs.
    fn keep(&self, checksum: u64, owner: OwnerId, file: &File) -> bool {
        let mut files = self.files.lock();
        let tended = files.iter().find(|old| old.checksum == checksum).and_then(|old| old.tended.clone());
        files.retain(|old| (old.checksum, old.owner) != (checksum, owner));
        files.push_front(Kept { checksum, owner, file: file.clone(), tended });
        files.retain(|it| it.file.may_idle());
        let least = MOST_BYTES / (host::open_files() / 16).clamp(1, MOST_FILES);
        let charge = |it: &Kept| (it.owner, it.file.named().1.max(least));
        while let Some(place) = victim(&Vec::from_iter(files.iter().map(charge))) {
            files.remove(place);
        }
        file.may_idle()
    }
}

async fn decode<T: DeserializeOwned + Send + 'static>(file: File) -> Option<T> {
    let read = move || {
        let mut bytes = Vec::new();
        io::copy(&mut file.verified.reader(), &mut bytes).ok()?;
        postcard::from_bytes(&bytes).ok()
    };
    blocking(read).await
}

/// Which file must go, if any. Each has an owner and its bytes, and the most recently used is first.
fn victim(files: &[(OwnerId, u64)]) -> Option<usize> {
    let mut held = HashMap::<OwnerId, u64>::new();
    files.iter().for_each(|&(owner, bytes)| *held.entry(owner).or_default() += bytes);
    // The newest stays, since an answer is about to say that it is here. Of equal ones, `max_by_key` gives the last.
    (1..files.len())
        .max_by_key(|&place| held[&files[place].0])
        .filter(|_| held.values().sum::<u64>() > MOST_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_analyst_who_keeps_most_loses_their_oldest_file() {
        let files = |owners: &[OwnerId]| Vec::from_iter(owners.iter().map(|&owner| (owner, MOST_BYTES / 4)));
        assert_eq!(victim(&files(&[2, 2, 2, 1])), None);
        assert_eq!(victim(&files(&[2, 2, 2, 2, 1])), Some(3));
        assert_eq!(victim(&files(&[5, 4, 3, 2, 1])), Some(4));
    }
}
