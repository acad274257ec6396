//! A node's handle on the rows of a dataset.
//!
//! For each part it fetches the [typed form](super::typed) if there is one. The text then comes only if something reads it.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use ledger::{Dataset, Digest};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;
use transport::Peer;

use super::files::{File, Files, Named, no_copy};
use super::spread::Sources;
use super::typed::TypedForms;

const PARTS_AT_ONCE: usize = 8;
/// How often a thread that waits for another node looks whether it has been interrupted.
const GLANCE: Duration = Duration::from_millis(250);

pub struct Rows {
    /// Of the whole dataset.
    pub hash: Digest,
    parts: Vec<Part>,
    /// Whether text that was fetched for one reading stays for the next.
    keeps_text: bool,
    /// Some text was wanted, and could not be had.
    has_failed: AtomicBool,
    files: Arc<Files>,
    runtime: Handle,
}

struct Part {
    named: Named,
    /// As of the latest use.
    sources: Mutex<Sources>,
    typed: OnceLock<File>,
    text: OnceLock<File>,
}

impl Rows {
    /// With no files yet.
    pub fn new(me: Peer, dataset: &Dataset, files: Arc<Files>) -> Self {
        let part = |file: &Dataset| Part {
            named: (file.hash, file.size),
            sources: Sources::new(me, &file.sources, &[]).into(),
            typed: OnceLock::new(),
            text: OnceLock::new(),
        };
        let parts = dataset.files().iter().map(part).collect();
        Self {
            hash: dataset.hash,
            parts,
            keeps_text: true,
            has_failed: false.into(),
            files,
            runtime: Handle::current(),
        }
    }

    /// For one pass over the text, with only one part of it here at a time.
    pub fn in_passing(self) -> Self {
        Self { keeps_text: false, ..self }
    }

    /// Fetches each part in one form or the other, along with the rest of the `gang`. The `readers` may have had it before.
    pub async fn fetch(
        &self,
        forms: &Arc<TypedForms>,
        dataset: &Dataset,
        (me, gang): (Peer, &[Peer]),
        readers: &[SocketAddr],
    ) -> Result<(), api::Error> {
        let shortages = self.files.disk().ailments.shortages();
        let fetch = |nth: usize| async move {
            let (part, file) = (&self.parts[nth], &dataset.files()[nth]);
            let sources = Sources::new(me, &file.sources, gang);
            part.sources.lock().clone_from(&sources);
            if part.typed.get().or(part.text.get()).is_some() {
                return true;
            }
            let holders: Vec<SocketAddr> = file.sources.iter().map(|peer| peer.address).collect();
            match forms.obtain(part.named, (&holders, readers), &sources).await {
                Some(typed) => _ = part.typed.set(typed),
                None => return self.text_of(part).await.is_some(),
            }
            true
        };
        let fetched = stream::iter(0..self.parts.len()).map(fetch).buffer_unordered(PARTS_AT_ONCE);
        if fetched.all(std::future::ready).await {
            Ok(())
        } else {
            Err(self.files.why_not_fetched(shortages))
        }
    }

    /// Whether any reading has gone wrong, so that the next try should have a new handle.
    pub fn is_damaged(&self) -> bool {
        self.has_failed.load(Relaxed) || self.files().any(|file| file.verified.content.is_damaged())
    }

    /// Those that are here.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.parts.iter().flat_map(|part| part.typed.get().into_iter().chain(part.text.get()))
    }

    /// The parts whose text is here.
    pub fn texts(&self) -> impl Iterator<Item = &File> {
        self.parts.iter().filter_map(|part| part.text.get())
    }

    /// See [`Files::blame`]. It blocks.
    pub fn blame(&self, error: api::Error) -> api::Error {
        let error = if self.has_failed.load(Relaxed) { no_copy() } else { error };
        self.files().fold(error, |error, file| self.files.blame(&file.verified, error))
    }

    async fn text_of(&self, part: &Part) -> Option<File> {
        let ((hash, size), sources) = (part.named, part.sources.lock().clone());
        let file = self.files.obtain(hash, size, &sources).await?;
        if self.keeps_text {
            _ = part.text.set(file.clone());
        }
        Some(file)
    }
}

impl geometry::Source for Rows {
    fn parts(&self) -> usize {
        self.parts.len()
    }

    fn text(&self, part: usize) -> Box<dyn BufRead + '_> {
        let fetch = || wait_for(&self.runtime, self.text_of(&self.parts[part]));
        match self.parts[part].text.get().cloned().or_else(fetch) {
            Some(file) => Box::new(BufReader::new(Watched(file.verified.reader(), &self.has_failed))),
            None => Box::new(BufReader::new(Watched(Unreachable, &self.has_failed))),
        }
    }

    fn typed(&self, part: usize) -> Option<Box<dyn BufRead + '_>> {
        Some(Box::new(self.parts[part].typed.get()?.verified.reader()))
    }
}

/// Blocks a thread that [may be interrupted](geometry::interruptible).
pub(crate) fn wait_for<T>(runtime: &Handle, future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    loop {
        geometry::checkpoint();
        if let Ok(outcome) = runtime.block_on(async { timeout(GLANCE, &mut future).await }) {
            return outcome;
        }
    }
}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a dataset in {} parts", self.parts.len())
    }
}

/// Sets a flag if a read fails, since a parser takes that for bad input.
struct Watched<'a, R>(R, &'a AtomicBool);

impl<R: Read> Read for Watched<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect_err(|_| self.1.store(true, Relaxed))
    }
}

struct Unreachable;

impl Read for Unreachable {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::other(no_copy().message))
    }
}
