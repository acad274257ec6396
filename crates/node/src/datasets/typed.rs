//! The [typed forms](geometry::Typing) of the files that this node holds, and how another node finds one.
//!
//! The node that checks an upload makes the typed form in the same pass, and the holders copy it. It is a temporary file, and
//! is not in the ledger: a holder that lacks it, as after a restart, makes it from the text again. It stays only
//! while its owner's quota has room for it, but is never charged.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use geometry::Typing;
use ledger::{Digest, Ledger};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::{sleep, timeout};
use transport::Endpoint;

use super::content::{Draft, Verified};
use super::files::{File, Files, HOLD, Named};
use super::spread::Sources;
use crate::calls::{self, Question, Service};
use crate::{blocking, interruptible};

/// A shorter file is parsed in less time than it takes to ask for its typed form.
const SHORTEST: u64 = 1 << 20;
/// A typed form may be this many times as long as its file, which is what the quota counts.
const MOST_GROWTH: u64 = 2;
/// Those that were used longest ago go first.
const MOST_FORMS: usize = 2_048;
const PARSERS: usize = 4;
/// How long a node that is no holder offers the typed form of an upload to those that are.
const OFFER: Duration = Duration::from_secs(20);
/// A holder that parses fewer bytes a second is not waited for.
const SLOWEST_PARSING: u64 = 4 << 20;
/// A new typed form lasts at least this long, so that whoever asked for it can fetch it.
const GRACE: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(3);

/// Empty while it is being made. It has nothing if the file can have no typed form.
type Form = Arc<OnceCell<Option<File>>>;

/// Asks a holder for the typed form of the file with this hash.
#[derive(Serialize, Deserialize)]
struct Which(Digest);

#[derive(Serialize, Deserialize)]
enum Found {
    Ready(Named),
    NotYet,
    Nothing,
}

impl Question for Which {
    const SERVICE: Service = Service::Typed;
    type Answer = Found;
}

/// Asks a node that is no holder for the same, in case it has fetched that and still uses it.
#[derive(Serialize, Deserialize)]
struct Lend(Digest);

impl Question for Lend {
    const SERVICE: Service = Service::Lend;
    type Answer = Option<Named>;
}

/// Where a typed form is written. It takes neither a reservation nor more than its room.
pub struct Bounded {
    draft: Draft,
    room: u64,
}

impl io::Write for Bounded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.room = self.room.checked_sub(bytes.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
        self.draft.append(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct TypedForms {
    endpoint: Endpoint,
    files: Arc<Files>,
    /// By the hash of the text, the most recently used first.
    forms: Mutex<VecDeque<(Digest, Form)>>,
    /// Likewise the names of those that were fetched from holders.
    fetched: Mutex<VecDeque<(Digest, Named)>>,
    parsers: Semaphore,
    /// Rung when this disk has gained a file.
    pub grown: Notify,
}

impl TypedForms {
    pub fn start(endpoint: Endpoint, files: Arc<Files>) -> Arc<Self> {
        let forms = Arc::new(Self {
            endpoint,
            files,
            forms: Mutex::default(),
            fetched: Mutex::default(),
            parsers: Semaphore::new(PARSERS),
            grown: Notify::new(),
        });
        let this = forms.clone();
        calls::answer(&forms.endpoint, move |Which(hash)| this.clone().which(hash));
        let this = forms.clone();
        calls::answer(&forms.endpoint, move |Lend(hash)| std::future::ready(this.in_use(&hash)));
        forms
    }

    /// Drops the forms that their owners' quotas have no room for, whenever the disk has grown.
    pub async fn keep_trimming(&self, ledger: &Ledger) {
        loop {
            self.grown.notified().await;
            sleep(GRACE).await;
            let size = |(text, form): &(Digest, Form)| Some((*text, form.get()?.as_ref()?.named().1));
            let sizes = Vec::from_iter(self.forms.lock().iter().filter_map(size));
            if !sizes.is_empty() {
                ledger.surplus(sizes).await.map_or_else(|_| self.grown.notify_one(), |it| self.forget(&it));
            }
        }
    }

    /// Runs `parse` on a file, with a [`Typing`] if its typed form is worth having. Returns its result, and that form. It blocks.
    pub fn typing<T, E>(
        &self,
        text: &Verified,
        mut parse: impl FnMut(Option<&mut Typing<Bounded>>) -> Result<T, E>,
    ) -> Result<(T, Option<Verified>), E> {
        let size = text.content.size();
        if size < SHORTEST {
            return Ok((parse(None)?, None));
        }
        let out = || Bounded { draft: self.files.disk().spare_draft(), room: MOST_GROWTH * size };
        let (found, form) = Typing::witnessed(text, out, |typing| parse(Some(typing)))?;
        Ok((found, form.map(|it| it.draft.finish())))
    }

    /// Takes in the typed form of an upload.
    pub async fn adopt(self: &Arc<Self>, text: Digest, typed: Verified) -> Named {
        let (file, this) = (self.files.adopt(typed).await, self.clone());
        let named = file.named();
        _ = self.form(text).set(Some(file));
        self.grown.notify_one();
        tokio::spawn(async move {
            sleep(OFFER).await;
            let disk = this.files.disk().clone();
            if !blocking(move || disk.has(&text)).await {
                this.forget(&[text]);
            }
        });
        named
    }

    /// For a holder: copies the typed form in the background.
    pub fn copy(self: &Arc<Self>, text: Digest, (hash, size): Named, from: SocketAddr) {
        let (this, form) = (self.clone(), self.form(text));
        let fetch = async move || {
            let file =
                this.files.obtain(hash, size, &Sources { others: vec![from], ..Sources::default() }).await;
            this.grown.notify_one();
            file.filter(File::may_idle).map(Some).ok_or(())
        };
        tokio::spawn(async move { form.get_or_try_init(fetch).await.map(drop) });
    }

    /// The typed form of a file of this `size`, from here or from any of its `holders`. If those are all out of reach, one of the
    /// `readers` may have it.
    pub async fn obtain(
        self: &Arc<Self>,
        (text, size): Named,
        (holders, readers): (&[SocketAddr], &[SocketAddr]),
        sources: &Sources,
    ) -> Option<File> {
        (size >= SHORTEST).then_some(())?;
        if let Some(own) = self.at_hand(&text) {
            return own;
        }
        let is_heard = AtomicBool::new(false);
        let ask = async |&holder: &SocketAddr| loop {
            let found = match holder == self.endpoint.me().address {
                true => self.clone().which(text).await,
                false => calls::ask(&self.endpoint, holder, &Which(text), PATIENCE).await?,
            };
            is_heard.store(true, Relaxed);
            match found {
                Found::Ready(named) => return Some((holder, named)),
                Found::NotYet => {}
                Found::Nothing => return None,
            }
        };
        // All are asked at once, so that a silent one delays nothing.
        let mut answers = FuturesUnordered::from_iter(holders.iter().map(ask)).filter_map(std::future::ready);
        let patience = PATIENCE + Duration::from_secs(size / SLOWEST_PARSING);
        let found = timeout(patience, answers.next()).await.ok().flatten();
        drop(answers);
        let ((hash, size), sources) = match found {
            Some((holder, named)) => (named, sources.preferring(holder)),
            None if is_heard.load(Relaxed) => return None,
            None => self.lender(text, readers).await?,
        };
        let file = self.files.obtain(hash, size, &sources).await?;
        let mut fetched = self.fetched.lock();
        fetched.retain(|entry| entry.0 != text);
        fetched.push_front((text, file.named()));
        fetched.truncate(MOST_FORMS);
        Some(file)
    }

    /// The first of the `readers` that has the typed form of a file.
    async fn lender(&self, text: Digest, readers: &[SocketAddr]) -> Option<(Named, Sources)> {
        let ask = async |&reader: &SocketAddr| {
            let named = calls::ask(&self.endpoint, reader, &Lend(text), PATIENCE).await??;
            Some((named, Sources { others: vec![reader], ..Sources::default() }))
        };
        FuturesUnordered::from_iter(readers.iter().map(ask)).filter_map(std::future::ready).next().await
    }

    fn in_use(&self, text: &Digest) -> Option<Named> {
        let named = self.fetched.lock().iter().find(|entry| entry.0 == *text)?.1;
        self.files.in_use(&named.0).map(|_| named)
    }

    /// The files whose typed forms are here.
    pub fn hashes(&self) -> Vec<Digest> {
        self.forms.lock().iter().map(|entry| entry.0).collect()
    }

    pub fn forget(&self, hashes: &[Digest]) {
        self.forms.lock().retain(|entry| !hashes.contains(&entry.0));
    }

    fn at_hand(&self, text: &Digest) -> Option<Option<File>> {
        let form = self.forms.lock().iter().find(|entry| entry.0 == *text)?.1.get()?.clone();
        form.as_ref().is_none_or(File::may_idle).then_some(form)
    }

    /// A damaged one is replaced by an empty one.
    fn form(&self, text: Digest) -> Form {
        let mut forms = self.forms.lock();
        let known = forms.iter().position(|entry| entry.0 == text).and_then(|place| forms.remove(place));
        let sound =
            known.map(|entry| entry.1).filter(|form| form.get().into_iter().flatten().all(File::may_idle));
        forms.push_front((text, sound.unwrap_or_default()));
        forms.truncate(MOST_FORMS);
        forms[0].1.clone()
    }

    async fn which(self: Arc<Self>, text: Digest) -> Found {
        let form = self.form(text);
        // The parsing goes on when the question has been answered.
        let made = tokio::spawn(async move {
            form.get_or_try_init(|| self.make(text)).await.ok()?.as_ref().map(File::named)
        });
        match timeout(HOLD, made).await {
            Ok(made) => made.ok().flatten().map_or(Found::Nothing, Found::Ready),
            Err(_) => Found::NotYet,
        }
    }

    /// Fails if this disk has no sound copy of the text.
    async fn make(self: &Arc<Self>, hash: Digest) -> Result<Option<File>, ()> {
        let (_turn, this) = (self.parsers.acquire().await, self.clone());
        let parse = move || {
            let text = this.files.disk().read(&hash).ok_or_else(|| this.files.doubt(hash))?;
            let parse = |typing: Option<&mut Typing<Bounded>>| {
                let Some(typing) = typing else { return Ok(()) };
                geometry::Dataset::check_each(&text, |_, cells, table| typing.add(table.header(), cells))
                    .map(drop)
            };
            this.typing(&text, parse).map(|it| it.1).map_err(drop)
        };
        let Some(typed) = interruptible(parse).await? else { return Ok(None) };
        tracing::info!(bytes = typed.content.size(), "parsed a file of a dataset");
        self.grown.notify_one();
        Ok(Some(self.files.adopt(typed).await))
    }
}
