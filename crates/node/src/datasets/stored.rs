//! The [stored forms](geometry::stored) that a node's runs use, and the records that it makes of them for the rest of their gangs.
//!
//! A form is all in memory, and can always be made again. A member serves it from the moment that it hears of a run, without
//! waiting for a turn or for the run's reservation: the others may hold theirs while they wait for it.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::Shared;
use geometry::stored::{Home, Life, Name, Section, Store, Unreadable, Wanted, reading};
use ledger::{Digest, RunId};
use likelihood::stored::KINDS;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use transport::Endpoint;

use super::files::HOLD;
use super::members::{Answer, Excerpt, Members, Party};
use super::view::View;
use crate::blocking::StopWhenDropped;
use crate::calls;
use crate::watchdog::{Job, recent_silence};

/// A node's handle on one stored form of one dataset.
pub struct Stored {
    pub dataset: Digest,
    pub view: View,
    pub members: Arc<Members>,
    pub store: Arc<Store>,
    /// For what this node makes of it by itself.
    pub threads: usize,
}

/// One run's use of a stored form.
struct Use {
    stored: Arc<Stored>,
    party: Arc<Party>,
    /// The records that other members are waiting for.
    making: Mutex<HashMap<Name, Making>>,
    stop: StopWhenDropped,
}

type Making = Shared<oneshot::Receiver<Result<(), Unreadable>>>;

/// Those of all this node's runs. Clones share it.
#[derive(Clone)]
pub struct Uses(watch::Sender<HashMap<RunId, Arc<Use>>>);

/// A use lasts until this is dropped.
pub struct Subscription {
    own: Arc<Use>,
    uses: Uses,
}

impl Subscription {
    pub(super) fn stored(&self) -> &Arc<Stored> {
        &self.own.stored
    }

    /// How many threads may work on the form.
    pub fn threads(&self) -> usize {
        self.own.stored.threads
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.uses.0.send_modify(|uses| uses.retain(|_, it| !Arc::ptr_eq(it, &self.own)));
        self.own.stored.store.forget(Life::Run);
    }
}

impl Uses {
    pub fn start(endpoint: &Endpoint) -> Self {
        let uses = Self(watch::Sender::default());
        let this = uses.clone();
        calls::answer(endpoint, move |excerpt: Excerpt| {
            let (this, not_yet) = (this.clone(), || recent_silence().map_or(Answer::NotYet, Answer::HeldUp));
            async move { timeout(HOLD, this.answer(excerpt)).await.ok().flatten().unwrap_or_else(not_yet) }
        });
        uses
    }

    pub fn subscribe(&self, party: Party, stored: Arc<Stored>) -> Subscription {
        let (making, stop) = Default::default();
        let own = Arc::new(Use { party: stored.members.join(party), stored, making, stop });
        self.0.send_modify(|uses| _ = uses.insert(own.party.run(), own.clone()));
        Subscription { own, uses: self.clone() }
    }

    /// Waits until some run uses a form of this dataset.
    pub(super) async fn form_of(&self, dataset: Digest) -> Option<Arc<Stored>> {
        let find = |uses: &HashMap<RunId, Arc<Use>>| {
            uses.values().map(|it| &it.stored).find(|stored| stored.dataset == dataset).cloned()
        };
        find(&*self.0.subscribe().wait_for(|uses| find(uses).is_some()).await.ok()?)
    }

    async fn answer(&self, Excerpt { run, wanted, offset, is_sought }: Excerpt) -> Option<Answer> {
        let own = self.0.subscribe().wait_for(|uses| uses.contains_key(&run)).await.ok()?[&run].clone();
        // The reader compares the hash of a long one, and begins again if that differs.
        let at_hand = || own.stored.store.at_hand(&wanted).filter(|it| offset > 0 || it.is_sound());
        let section = match at_hand() {
            Some(section) => section,
            None if is_sought => return Some(Answer::Lacking),
            None => {
                let making =
                    own.making.lock().entry(wanted.name.clone()).or_insert_with(|| own.make(&wanted)).clone();
                let made = making.await;
                own.making.lock().retain(|_, it| it.peek().is_none());
                let crashed = |_| {
                    Err(Unreadable::Unavailable("a node's work on the dataset panicked; see its log".into()))
                };
                match made.unwrap_or_else(crashed) {
                    Ok(()) => at_hand()?,
                    Err(why) => return Some(Answer::Failed(why)),
                }
            }
        };
        let Section { bytes, hash, rows } = section;
        let piece = bytes.get(offset..).unwrap_or_default().chunks(calls::CHUNK).next().unwrap_or_default();
        Some(Answer::Piece { bytes: piece.to_vec().into(), length: bytes.len(), hash, rows })
    }
}

impl Use {
    /// It gets a thread of its own, because it may wait for records that would be queued behind it in a pool.
    fn make(&self, wanted: &Wanted) -> Making {
        let ((done, made), runtime) = (oneshot::channel(), Handle::current());
        let (stored, wanted, stop) = (self.stored.clone(), wanted.clone(), self.stop.flag());
        // The others are asked for several at a time.
        let threads = if wanted.home == Home::Everyone { stored.threads } else { 1 };
        let make =
            move || reading(|| geometry::with_threads(threads, || drop(KINDS.serve(&stored.store, &wanted))));
        let job = Job::new(Some(self.party.run()), self.stop.flag());
        _ = std::thread::Builder::new().name("records".into()).spawn(move || {
            let _within = runtime.enter();
            _ = done.send(job.perform(|| geometry::interruptible(stop, make)).unwrap_or(Ok(())));
        });
        made.shared()
    }
}
