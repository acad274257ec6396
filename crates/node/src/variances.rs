//! The [variances](likelihood::Variances) that maps keep for later ones. Losing them costs only time.
//!
//! Each has a file, under its name, on the few members that the name picks. Whoever reads it checks its name and its seal.
//!
//! A file begins with the id of its dataset, and is erased with that. But a dataset on loan goes as soon as its map has been
//! read, before the next one comes. Then the file begins with zeros, and stays until it has long been unused.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use itertools::Itertools;
use ledger::{Caller, Dataset, DatasetId, Ledger, Role};
use likelihood::{Name, Variances};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use transport::Endpoint;

use super::blocking::blocking;
use super::calls::{self, CHUNK, Question, Service};
use super::folder::make_private;

/// What a folder keeps. The files that have been unused for longest go first.
const MOST_FILES: usize = 256;
const MOST_BYTES: u64 = 256 << 20;
const LONGEST_UNUSED: Duration = Duration::from_secs(8 * 24 * 3600);
const NO_DATASET: DatasetId = 0;
/// The id is followed by zeros up to here.
const HEAD_BYTES: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(3);

/// Both are about one chunk of a file. The answer is what was read, if the node could do as asked.
#[derive(Serialize, Deserialize)]
enum Ask {
    Read { name: Name, offset: u64 },
    Write { name: Name, offset: u64, bytes: Bytes },
}

impl Question for Ask {
    const SERVICE: Service = Service::Variances;
    type Answer = Option<Bytes>;
}

#[derive(Clone)]
pub struct KeptVariances {
    endpoint: Endpoint,
    folder: Arc<Path>,
    /// Whether the folder is a user's cache, which outlasts the node and all its datasets.
    is_cache: bool,
}

impl KeptVariances {
    pub fn start(endpoint: Endpoint, folder: PathBuf, is_cache: bool) -> Self {
        let kept = Self { endpoint, folder: folder.into(), is_cache };
        let own = kept.clone();
        calls::answer(&kept.endpoint, move |ask| own.clone().answer(ask));
        kept
    }

    pub async fn store(&self, ledger: &Ledger, dataset: &Dataset, variances: Variances) {
        let outlasts = self.is_cache || timeout(TIMEOUT, ledger.is_lent(dataset.id)).await == Ok(Ok(true));
        let mut head = Vec::from(if outlasts { NO_DATASET } else { dataset.id }.to_le_bytes());
        head.resize(HEAD_BYTES, 0);
        let name = variances.name();
        let file = Bytes::from(
            blocking(move || postcard::to_extend(&variances, head).expect("they are plain data")).await,
        );
        let copy = async |to| {
            for offset in (0..file.len()).step_by(CHUNK) {
                let bytes = file.slice(offset..file.len().min(offset + CHUNK));
                self.ask(to, Ask::Write { name, offset: offset as u64, bytes }).await?;
            }
            Some(())
        };
        if file.len() as u64 <= MOST_BYTES / 2 {
            join_all(holders(ledger, name).await.into_iter().map(copy)).await;
        }
    }

    pub async fn find(&self, ledger: &Ledger, name: Name) -> Option<Variances> {
        let read =
            async |from, offset: usize| self.ask(from, Ask::Read { name, offset: offset as u64 }).await;
        let fetch = async |(from, mut chunk): (SocketAddr, Bytes)| {
            let mut file = chunk.to_vec();
            while chunk.len() == CHUNK {
                chunk = read(from, file.len()).await?;
                file.extend_from_slice(&chunk);
            }
            let is_sound = move |it: &Variances| it.name() == name && tile::Intact::is_intact(it);
            blocking(move || postcard::from_bytes(file.get(HEAD_BYTES..)?).ok().filter(is_sound)).await
        };
        // All are asked at once, so that a silent one delays nothing if another has the file.
        let offer = |from| async move { Some((from, self.ask(from, Ask::Read { name, offset: 0 }).await?)) };
        let mut offers: FuturesUnordered<_> = holders(ledger, name).await.into_iter().map(offer).collect();
        while let Some(offer) = offers.next().await {
            if let Some(offer) = offer
                && let Some(variances) = fetch(offer).await
            {
                return Some(variances);
            }
        }
        None
    }

    /// Erases the files of deleted datasets, and those that have long been unused. It asks only about datasets that `may_be_gone`.
    pub async fn sweep(
        &self,
        ledger: &Ledger,
        may_be_gone: impl Fn(DatasetId) -> bool,
    ) -> Result<(), ledger::Error> {
        let (folder, operator) = (self.folder.clone(), Caller { owner: String::new(), role: Role::Operator });
        let by_dataset = blocking(move || {
            make_room(&folder);
            files_in(&folder)
                .filter_map(|file| Some((dataset_of(&file.path())?, file.path())))
                .into_group_map()
        });
        for (dataset, files) in by_dataset.await.into_iter().filter(|&(dataset, _)| may_be_gone(dataset)) {
            match ledger.dataset(&operator, dataset).await {
                Ok(_) => {}
                Err(ledger::Error::NotFound(_)) => {
                    blocking(move || files.iter().for_each(|file| _ = fs::remove_file(file))).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn ask(&self, to: SocketAddr, ask: Ask) -> Option<Bytes> {
        match to == self.endpoint.me().address {
            true => timeout(TIMEOUT, self.clone().answer(ask)).await.ok()?,
            false => calls::ask(&self.endpoint, to, &ask, TIMEOUT).await?,
        }
    }

    async fn answer(self, ask: Ask) -> Option<Bytes> {
        let done = blocking(move || on_disk(&self.folder, ask)).await;
        done.inspect_err(|error| tracing::debug!(%error, "no kept variances")).ok()
    }
}

async fn holders(ledger: &Ledger, name: Name) -> Vec<SocketAddr> {
    timeout(TIMEOUT, ledger.keepers(name)).await.ok().and_then(Result::ok).unwrap_or_default()
}

fn on_disk(folder: &Path, ask: Ask) -> io::Result<Bytes> {
    let path = |name: Name| folder.join(&*blake3::Hash::from(name).to_hex());
    match ask {
        Ask::Read { name, offset } => {
            let file = File::open(path(name))?;
            make_private(folder)?;
            let mut chunk = vec![
                0;
                file.metadata()?.len().min(MOST_BYTES).saturating_sub(offset).min(CHUNK as u64)
                    as usize
            ];
            file.read_exact_at(&mut chunk, offset)?;
            _ = file.set_modified(SystemTime::now());
            Ok(chunk.into())
        }
        Ask::Write { name, offset, bytes } => {
            make_private(folder)?;
            // A call may be repeated, so each chunk goes to its own place.
            let file = File::options().write(true).create(offset == 0).truncate(offset == 0).open(path(name));
            // A full disk has better uses than for a part of a file.
            file?.write_all_at(&bytes, offset).inspect_err(|_| _ = fs::remove_file(path(name)))?;
            make_room(folder);
            Ok(Bytes::new())
        }
    }
}

fn dataset_of(file: &Path) -> Option<DatasetId> {
    let mut id = NO_DATASET.to_le_bytes();
    File::open(file).ok()?.read_exact_at(&mut id, 0).ok()?;
    Some(DatasetId::from_le_bytes(id)).filter(|&id| id != NO_DATASET)
}

fn files_in(folder: &Path) -> impl Iterator<Item = fs::DirEntry> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(|entry| blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()).is_ok())
}

fn make_room(folder: &Path) {
    let of_entry = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some((metadata.modified().ok()?.elapsed().unwrap_or_default(), metadata.len(), entry.path()))
    };
    let mut bytes = 0;
    for (nth, (unused, size, path)) in files_in(folder).filter_map(of_entry).sorted().enumerate() {
        bytes += size;
        if nth >= MOST_FILES || bytes > MOST_BYTES || unused > LONGEST_UNUSED {
            _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_that_comes_twice_is_kept_once() {
        let (folder, name) = (tempfile::tempdir().unwrap(), [0; 32]);
        for (offset, text) in [(0, "ab"), (2, "cd"), (2, "cd"), (4, "e")] {
            on_disk(folder.path(), Ask::Write { name, offset, bytes: text.into() }).unwrap();
        }
        assert_eq!(on_disk(folder.path(), Ask::Read { name, offset: 0 }).unwrap(), "abcde");
    }

    #[test]
    fn a_folder_keeps_only_its_most_recent_files_and_leaves_strangers_alone() {
        let folder = tempfile::tempdir().unwrap();
        let name = |nth: usize| *blake3::hash(&nth.to_le_bytes()).as_bytes();
        let write = |nth, hours_ago: u64| {
            on_disk(folder.path(), Ask::Write { name: name(nth), offset: 0, bytes: "some".into() }).unwrap();
            let file = File::open(folder.path().join(&*blake3::Hash::from(name(nth)).to_hex())).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_secs(3600 * hours_ago)).unwrap();
        };
        let has = |nth| on_disk(folder.path(), Ask::Read { name: name(nth), offset: 0 }).is_ok();
        fs::write(folder.path().join("notes"), "").unwrap();
        [(0, 24 * 9), (1, 3), (2, 2)].into_iter().for_each(|(nth, hours_ago)| write(nth, hours_ago));
        assert!(!has(0) && has(1));
        (3..MOST_FILES + 2).for_each(|nth| write(nth, 1));
        assert!(has(1) && !has(2) && has(3) && folder.path().join("notes").exists());
    }
}
