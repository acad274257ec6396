//! Saving a copy of an upload for the node that has received it.
//!
//! The holder fetches the file. If it cannot call that node, as when a firewall has closed the port, the node sends it instead.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::{Digest, DiskId, Ledger};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use transport::{Endpoint, spawn_vital};

use super::content::Draft;
use super::files::{CHUNK_TIMEOUT, Files, Named};
use super::spread::Sources;
use super::typed::TypedForms;
use crate::blocking;
use crate::calls::{self, Question, Service};

const NOT_FETCHED: &str = "the transfer failed";
/// What has come of a file is dropped if its sender is silent for this long.
const SENDERS_PATIENCE: Duration = Duration::from_secs(60);

/// Fetch a file from `from` and sync it. Fetch any `typed` form of it too, but without waiting for that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Keep {
    pub hash: Digest,
    pub size: u64,
    pub typed: Option<Named>,
    pub from: SocketAddr,
}

impl Question for Keep {
    const SERVICE: Service = Service::Keep;
    type Answer = Result<DiskId, String>;
}

/// The next piece of a file that its holder could not fetch. Once it has the last, it syncs the file and names its disk.
#[derive(Serialize, Deserialize)]
struct Push {
    file: Keep,
    offset: u64,
    bytes: Bytes,
}

impl Question for Push {
    const SERVICE: Service = Service::Push;
    type Answer = Result<Option<DiskId>, String>;
}

/// Has a `holder` save a file that is in use here. It fails if nothing has moved for the time of its `patience`.
pub async fn order(
    (endpoint, files): (&Endpoint, &Arc<Files>),
    holder: SocketAddr,
    file: Keep,
    patience: Duration,
) -> Result<DiskId, String> {
    let silent = || {
        files.disk().ailments.note_silence();
        "no answer".to_owned()
    };
    // To ask again is to wait for the same transfer.
    let saved = loop {
        let before = files.demand(&file.hash);
        match timeout(patience, calls::ask(endpoint, holder, &file, 2 * patience)).await {
            Err(_) if files.demand(&file.hash) > before => {}
            saved => break saved,
        }
    };
    // A holder whose calls are dropped may be slow to give up.
    if let Ok(saved) = saved
        && !matches!(&saved, Some(Err(why)) if why == NOT_FETCHED)
    {
        return saved.ok_or_else(silent)?;
    }
    let _turn = files.turn_to_push(file.hash, holder).await;
    for offset in (0..file.size).step_by(calls::CHUNK) {
        let bytes = files.clone().chunk(file.hash, offset).await.ok_or(NOT_FETCHED)?;
        let is_last = offset + bytes.len() as u64 == file.size;
        let (piece, patience) =
            (Push { file, offset, bytes }, if is_last { patience } else { CHUNK_TIMEOUT });
        if let Some(disk) = calls::ask(endpoint, holder, &piece, patience).await.ok_or_else(silent)?? {
            return Ok(disk);
        }
    }
    Err(NOT_FETCHED.into())
}

/// Makes the copies that other nodes ask for.
pub fn serve(endpoint: &Endpoint, files: Arc<Files>, forms: Arc<TypedForms>, ledger: Ledger) {
    let pushed = Arc::new(Pushed { files: files.clone(), drafts: Mutex::default(), ledger: ledger.clone() });
    calls::answer(endpoint, move |piece: Push| pushed.clone().take(piece));
    calls::answer(endpoint, move |Keep { hash, size, typed, from }| {
        let (files, forms, ledger) = (files.clone(), forms.clone(), ledger.clone());
        async move {
            let sources = Sources { others: vec![from], ..Sources::default() };
            let Some(file) = files.obtain(hash, size, &sources).await else {
                files.doubt(hash);
                return Err(NOT_FETCHED.into());
            };
            typed.into_iter().for_each(|typed| forms.copy(hash, typed, from));
            forms.grown.notify_one();
            files.save(file).await.map(|()| ledger.disk()).map_err(|error| error.to_string())
        }
    });
}

/// The files that other nodes are sending here.
struct Pushed {
    files: Arc<Files>,
    drafts: Mutex<HashMap<(SocketAddr, Digest), Unfinished>>,
    ledger: Ledger,
}

struct Unfinished {
    draft: Draft,
    _expiry: AbortOnDropHandle<()>,
}

impl Pushed {
    async fn take(self: Arc<Self>, Push { file, offset, bytes }: Push) -> Result<Option<DiskId>, String> {
        let key = (file.from, file.hash);
        let begun = self.drafts.lock().remove(&key).filter(|_| offset > 0);
        let mut draft = begun.map_or_else(|| self.files.draft(), |it| it.draft);
        // A piece comes twice if the answer to it was lost.
        if draft.content().size() == offset {
            let appended = blocking(move || draft.append(&bytes).map(|()| draft)).await;
            draft = appended.map_err(|error| error.to_string())?;
        }
        if (offset..file.size).contains(&draft.content().size()) {
            let this = self.clone();
            let _expiry = AbortOnDropHandle::new(spawn_vital(async move {
                sleep(SENDERS_PATIENCE).await;
                this.drafts.lock().remove(&key);
            }));
            self.drafts.lock().insert(key, Unfinished { draft, _expiry });
            return Ok(None);
        }
        let whole = Some(blocking(move || draft.finish()).await).filter(|whole| whole.hash == file.hash);
        let whole = self.files.adopt(whole.ok_or(NOT_FETCHED)?).await;
        let saved = self.files.save(whole).await;
        saved.map(|()| Some(self.ledger.disk())).map_err(|error| error.to_string())
    }
}
