//! Who makes the stored form of a large dataset, and how the rest of a gang finds it.
//!
//! Two members that are far apart are a run's [*keepers*](Run::keepers). The first reads the uploaded file and orders it, unless
//! it has done so for an earlier run. The second copies the result, so that the loss of either leaves the run a copy. The
//! others fetch only the head, and later the records that they read. Any member that cannot reach a keeper makes its own.

use std::sync::{Arc, Weak};
use std::time::Duration;

use api::Code;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledger::{Digest, Run, RunId};
use likelihood::{Attempt, NotStored, Problem};
use tokio::time::{Instant, sleep};
use transport::Peer;

use super::cache::{Lease, Origin};
use super::files::File;
use super::keeping::{Ready, Subscription};
use super::library::parse;
use super::spread::Sources;
use super::stored::{Manifest, Stored};
use super::view::View;
use super::{Allotment, Datasets};
use crate::calls;
use crate::memory::sizes;

const TIMEOUT: Duration = Duration::from_secs(4);
/// A member makes its own copy once its keepers have been silent for this long, though the ledger has not lost them.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(50);

impl Datasets {
    /// Returns once this node has the head, and some keeper has the body. While it waits, the node reserves no memory
    /// unless it is making the files itself. Returns `None` if the dataset has no stored form, which the keeper finds out
    /// for the whole gang.
    pub async fn subscribe(&self, run: &Run, attempt: &Attempt) -> Result<Option<Subscription>, api::Error> {
        if self.keeping.unsuited.contains(&run.dataset.hash) {
            return Ok(None);
        }
        let view = View::of(attempt.request());
        let mut stored = self.stored(run.dataset.hash, &view);
        if stored.has_failed() || attempt.follows_damage() {
            stored = self.replace(&stored);
        }
        self.subscribe_to(stored, run, attempt).await
    }

    /// For a run that has started: subscribes again whenever it has lost a keeper. So the next member copies the body, or
    /// makes it again if both keepers have gone, and the others read from that member. Lasts as long as the run.
    pub async fn replace_keepers(&self, run: &Run, attempt: &Attempt) -> Option<()> {
        let stored = self.stored(run.dataset.hash, &View::of(attempt.request()));
        stored.head.get().filter(|_| attempt.suits_stored_form(run.dataset.n))?;
        let (mut assignments, mut run, mut subscriptions) =
            (self.ledger.assignments(), run.clone(), Vec::new());
        loop {
            let is_news = |now: &&Run| now.run == run.run && now.keepers() != run.keepers();
            let news = assignments.borrow_and_update().runs.iter().find(is_news).cloned();
            let Some(latest) = news else {
                assignments.changed().await.ok()?;
                continue;
            };
            match self.subscribe_to(stored.clone(), &latest, attempt).await {
                Ok(subscription) => {
                    subscriptions.push(subscription);
                    run = latest;
                }
                Err(_) => sleep(TIMEOUT).await,
            }
        }
    }

    async fn subscribe_to(
        &self,
        mut stored: Arc<Stored>,
        run: &Run,
        attempt: &Attempt,
    ) -> Result<Option<Subscription>, api::Error> {
        let (me, mut heard) = (self.endpoint.me(), Instant::now());
        let keepers = loop {
            let latest = self.ledger.assignments().borrow().runs.iter().find(|it| it.run == run.run).cloned();
            let run = latest.as_ref().unwrap_or(run);
            let (gang, keepers) = (run.survivors(), &run.keepers()[..]);
            let before_me = &keepers[..keepers.iter().position(|&it| it == me).unwrap_or(keepers.len())];
            if stored.body.get().is_none()
                && (before_me.is_empty() || heard.elapsed() > PATIENCE)
                && !self.make(&stored, run, attempt).await?
            {
                return Ok(None);
            }
            let others = Arc::from_iter(keepers.iter().filter(|&&it| it != me).map(|it| it.address));
            if stored.body.get().is_some() {
                break others;
            }
            match self.ask_keepers(before_me, run.run).await {
                Some(Some(manifest)) if stored.head.get().is_some_and(|(own, _)| *own != manifest) => {
                    stored = self.replace(&stored);
                }
                Some(Some(manifest)) => {
                    let gang = if keepers.contains(&me) { &[] } else { &gang[..] };
                    if self.fetch(&stored, manifest, keepers, gang).await.is_some() {
                        break others;
                    }
                }
                Some(None) => heard = Instant::now(),
                None => {}
            }
            sleep(PAUSE).await;
        };
        stored.fetch_from(&keepers);
        let offers = self.keeping.offers.clone();
        if let Some(((manifest, _), _)) = stored.head.get().zip(stored.body.get()) {
            offers.send_modify(|offers| _ = offers.insert(run.run, *manifest));
        }
        Ok(Some(Subscription { stored, run: run.run, offers, _keepers: keepers }))
    }

    /// Loads the problem from the head, or takes it from the cache. The run's reservation covers its memory.
    pub async fn lease_stored(
        &self,
        allotment: &mut Allotment<'_>,
        Subscription { stored, .. }: &Subscription,
    ) -> Result<Lease, api::Error> {
        let cached = self.cache.lease_stored(stored);
        allotment.reservation.make_room().await;
        if let Some(lease) = cached {
            return Ok(lease);
        }
        let (cache, own, name) = (self.cache.clone(), stored.clone(), allotment.owner.to_owned());
        let load = move || {
            cache.lease_stored(&own).or_else(|| {
                let mut head = Vec::new();
                std::io::copy(&mut own.head.get()?.1.verified.reader(), &mut head).ok()?;
                let problem = likelihood::stored::load(&head, own.clone())?;
                Some(cache.insert(&name, Origin::Stored(own.clone()), Some(own.view.clone()), problem))
            })
        };
        self.scan_within(allotment, load).await?.ok_or_else(|| {
            self.replace(stored);
            api::Error::new(Code::Unavailable, "the head of the ordered dataset cannot be read")
        })
    }

    /// The handle on this view of the dataset that is already in use, or else a new one with no files.
    fn stored(&self, dataset: Digest, view: &View) -> Arc<Stored> {
        let mut in_use = self.keeping.in_use.lock();
        in_use.retain(|stored| stored.strong_count() > 0);
        let found =
            in_use.iter().filter_map(Weak::upgrade).find(|it| it.dataset == dataset && it.view == *view);
        found.unwrap_or_else(|| {
            let stored = Arc::new(Stored::new(dataset, view.clone(), self.endpoint.clone()));
            in_use.push(Arc::downgrade(&stored));
            stored
        })
    }

    /// Stops handing out a handle whose files may be damaged or outdated, and returns a new one.
    fn replace(&self, stored: &Arc<Stored>) -> Arc<Stored> {
        self.keeping.in_use.lock().retain(|other| other.as_ptr() != Arc::as_ptr(stored));
        self.cache.forget_stored(stored);
        self.stored(stored.dataset, &stored.view)
    }

    /// The first manifest that any of the keepers offers. It is `Some(None)` if those that answer are not ready, and `None`
    /// if none answers.
    async fn ask_keepers(&self, keepers: &[Peer], run: RunId) -> Option<Option<Manifest>> {
        let (question, mut heard) = (Ready(run), None);
        let ask = |keeper: &Peer| calls::ask(&self.endpoint, keeper.address, &question, TIMEOUT);
        let mut answers = FuturesUnordered::from_iter(keepers.iter().map(ask));
        while heard.flatten().is_none()
            && let Some(answer) = answers.next().await
        {
            heard = answer.or(heard);
        }
        heard
    }

    /// Fetches the head, which the rest of the `gang` is fetching too. A keeper passes an empty `gang`, and then also
    /// fetches the body.
    async fn fetch(
        &self,
        stored: &Stored,
        manifest: Manifest,
        keepers: &[Peer],
        gang: &[Peer],
    ) -> Option<()> {
        let _turn = stored.filling.lock().await;
        let sources = Sources { own_disk: false, ..Sources::new(self.endpoint.me(), keepers, gang) };
        if stored.head.get().is_none() {
            let head = self.files.obtain(manifest.head.0, manifest.head.1, &sources).await?;
            _ = stored.head.set((manifest, head));
        }
        if gang.is_empty() {
            _ = stored.body.set(self.files.obtain(manifest.body.0, manifest.body.1, &sources).await?);
        }
        Some(())
    }

    /// Reads the whole dataset, and writes its stored form. Returns whether it has one.
    async fn make(&self, stored: &Arc<Stored>, run: &Run, attempt: &Attempt) -> Result<bool, api::Error> {
        let _turn = stored.filling.lock().await;
        if stored.body.get().is_some() {
            return Ok(true);
        }
        let rows = self.obtain(&run.dataset, &[]).await?;
        let (owner, what) = (&run.analyst, "putting the sites in order");
        let reservation = Arc::new(match sizes::ordering(run.dataset.n, attempt.request()) {
            bytes if bytes <= run.memory => {
                self.unless_crowded_out(self.account.reserve_for_run(owner, bytes)).await?
            }
            bytes => self.unless_crowded_out(self.account.reserve(owner, bytes, what)).await??,
        });
        reservation.make_room().await;
        let mut allotment =
            Allotment { owner, reservation, what, most_seconds: run.most_seconds, spent: Duration::ZERO };
        let (cache, files, attempt) = (self.cache.clone(), self.files.clone(), attempt.clone());
        let write = move || {
            let problem = Problem::new(parse(&cache, &files, &rows)?);
            let (mut head, mut body) = (files.draft(), files.draft());
            let written = likelihood::stored::store(&problem, &attempt, &mut |record| body.append(record));
            match written.and_then(|bytes| Ok(head.append(&bytes)?)) {
                Ok(()) => Ok(Ok((head.finish(), body.finish()))),
                Err(NotStored::Mean(why)) => Err(rows.blame(api::invalid(why))),
                Err(why @ NotStored::Damaged) => Err(api::Error::new(Code::Unavailable, why)),
                Err(why @ (NotStored::Repeats | NotStored::Disk(_))) => Ok(Err(why)),
            }
        };
        let (head, body) = match self.scan_within(&mut allotment, write).await?? {
            Ok(files) => files,
            Err(why) => {
                tracing::info!(%why, "every member of a gang will hold this dataset");
                self.keeping.unsuited.note(run.dataset.hash, &why);
                return Ok(false);
            }
        };
        let (head, body) = (self.files.adopt(head).await, self.files.adopt(body).await);
        let named = |file: &File| (file.verified.hash, file.verified.content.size());
        let manifest = Manifest { head: named(&head), body: named(&body) };
        let (seconds, head_bytes, body_bytes) =
            (allotment.spent.as_secs_f64(), manifest.head.1, manifest.body.1);
        tracing::info!(seconds, head_bytes, body_bytes, "ordered a dataset");
        if stored.head.get_or_init(|| (manifest, head)).0 != manifest {
            self.replace(stored);
            return Err(api::Error::new(Code::Unavailable, "two nodes have ordered the dataset differently"));
        }
        _ = stored.body.set(body);
        Ok(true)
    }
}
