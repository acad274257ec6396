//! Who makes the stored form of a large dataset, and how the rest of a gang gets it.
//!
//! A run's [*orderer*](Run::orderer) reads the rows and orders them, unless it has done so for an earlier run. It cuts the body
//! into *shards*, and gives each a *home* among the other members. Those fetch only the head, and later each record that they
//! read, from its home. If the orderer is lost, the next gathers the shards from their homes. If a shard has no copy left,
//! or a member cannot reach the orderer, the form is made again, with the same bits.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use api::Code;
use futures_util::{FutureExt, StreamExt, stream};
use ledger::{Caller, Dataset, Digest, Run, RunId};
use likelihood::{Attempt, NotStored, Problem};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::cache::{Lease, Origin};
use super::content::{Draft, Verified};
use super::files::{File, Files};
use super::library::parse;
use super::offers::{Subscription, deal};
use super::rows::Rows;
use super::spread::Sources;
use super::stored::{Manifest, Offer, Stored};
use super::view::View;
use super::{Allotment, Datasets};
use crate::blocking;
use crate::memory::sizes;

/// A member makes its own copy once its orderer has been silent for this long, though the ledger has not lost it.
const PATIENCE: Duration = Duration::from_secs(20);
const ORDERING: &str = "putting the sites in order";
const PAUSE: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_secs(4);
/// A body has about this many shards, unless they would be shorter than the next. Each keeps a file open on the orderer.
const SHARDS: u64 = 64;
const SHORTEST_SHARD: u64 = 1 << 20;
/// What is ordered ahead of a run is given up once nobody has asked for it for this long.
const AHEAD: Duration = Duration::from_secs(5);
const GATHERED_AT_ONCE: usize = 4;

impl Datasets {
    /// Returns once this node has the head, and knows where the body is. While it waits, the node reserves no memory
    /// unless it is making the files itself. Returns `None` if the dataset has no stored form, which the orderer finds out
    /// for the whole gang.
    pub async fn subscribe(&self, run: &Run, attempt: &Attempt) -> Result<Option<Subscription>, api::Error> {
        if self.unsuited.contains(&run.dataset.hash) {
            return Ok(None);
        }
        let mut stored = self.stored(run.dataset.hash, &View::of(attempt.request()));
        if stored.has_failed() || attempt.follows_damage() {
            stored = self.replace(&stored);
        }
        let subscription = self.offers.subscribe(run.run, stored.clone());
        Ok(self.take_up(stored, run, attempt).await?.then_some(subscription))
    }

    /// Begins to make the stored form for a run that is yet to come, if there is memory to spare.
    pub fn order_ahead(self: &Arc<Self>, caller: Caller, dataset: Dataset, attempt: Attempt) {
        let stored = self.stored(dataset.hash, &View::of(attempt.request()));
        let (this, own, mut ahead) = (self.clone(), stored.clone(), stored.ahead.lock());
        let make = async move {
            let _turn = own.filling.try_lock().ok()?;
            (own.head.get().is_none() && !this.unsuited.contains(&dataset.hash)).then_some(())?;
            let (rows, most_seconds) =
                (this.obtain(&dataset, &[]).await.ok()?, this.ledger.most_seconds(&caller).await.ok()?);
            let (account, name, bytes) =
                (this.account.clone(), caller.owner.clone(), this.ordering(dataset.n, &attempt).1);
            let reservation = Arc::new(blocking(move || account.try_reserve(&name, bytes)).await?);
            let allotment = Allotment {
                owner: &caller.owner,
                reservation,
                what: ORDERING,
                most_seconds,
                spent: Duration::ZERO,
            };
            tracing::info!("ordering a dataset ahead of its run");
            // Like any chore, it gives way to a run that needs its memory. A run that needs its result holds none yet.
            let is_in_the_way = async {
                while !this.account.is_in_the_way(&caller.owner) {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                made = this.write(&own, (rows, dataset.n), &attempt, allotment) => made.ok()?,
                () = is_in_the_way => None,
            }
        };
        let making =
            ahead.upgrade().unwrap_or_else(|| Arc::new(AbortOnDropHandle::new(tokio::spawn(make.map(drop)))));
        *ahead = Arc::downgrade(&making);
        let held = (stored.clone(), making);
        tokio::spawn(sleep(AHEAD).map(move |()| drop(held)));
    }

    /// For a run that has started: whenever it has lost a member, sees to it that each shard has two copies again.
    /// Lasts as long as the run.
    pub async fn replace_shards(&self, run: RunId, attempt: &Attempt) -> Option<()> {
        let mut known = 0;
        loop {
            let (stored, offered) = (self.offers.stored(run)?, self.offers.handovers(run));
            let latest = self.beyond(run, offered.unwrap_or(0).max(known)).await?;
            match self.take_up(stored, &latest, attempt).await {
                Ok(_) => known = latest.handovers.len(),
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// The run, once it has had more handovers than these.
    async fn beyond(&self, run: RunId, handovers: usize) -> Option<Run> {
        let is_news = |now: &&Run| now.run == run && now.handovers.len() > handovers;
        let mut assignments = self.ledger.assignments();
        let now = assignments.wait_for(|now| now.runs.iter().any(|it| is_news(&it))).await.ok()?;
        now.runs.iter().find(is_news).cloned()
    }

    /// Makes the run's offer, or accepts it. Returns whether the dataset has a stored form.
    async fn take_up(
        &self,
        mut stored: Arc<Stored>,
        run: &Run,
        attempt: &Attempt,
    ) -> Result<bool, api::Error> {
        let (me, mut heard) = (self.endpoint.me(), Instant::now());
        loop {
            let latest = self.ledger.assignments().borrow().runs.iter().find(|it| it.run == run.run).cloned();
            let run = latest.as_ref().unwrap_or(run);
            let orderer = run.orderer().unwrap_or(me);
            if orderer == me || heard.elapsed() > PATIENCE {
                let Some(manifest) = self.complete(&stored, run, attempt).await? else { return Ok(false) };
                if orderer == me {
                    self.offer(&stored, manifest, run).await;
                }
                return Ok(true);
            }
            match self.offers.ask(orderer.address, run.run, run.handovers.len()).await {
                Some(Some(offer)) if stored.head.get().is_some_and(|(own, _)| *own != offer.manifest) => {
                    stored = self.replace(&stored);
                    self.offers.switch(run.run, stored.clone());
                }
                Some(Some(offer)) if self.fetch_head(&stored, &offer.manifest, run).await => {
                    self.offers.accept(run.run, offer);
                    return Ok(true);
                }
                Some(None) => {
                    heard = Instant::now();
                    continue;
                }
                _ => {}
            }
            sleep(PAUSE).await;
        }
    }

    /// For the orderer. The others hear of it only when the homes have their shards, or they would all turn to this node.
    async fn offer(&self, stored: &Stored, manifest: Manifest, run: &Run) {
        let (orderer, before) = (self.endpoint.me().address, stored.last_offer());
        let others = Vec::from_iter(run.survivors().iter().map(|it| it.address).filter(|&it| it != orderer));
        let members = if others.is_empty() { &[orderer][..] } else { &others };
        let homes_before = before.as_ref().map_or(&[][..], |it| &it.homes);
        let homes = deal(manifest.shards.len(), members, homes_before);
        let offer = Offer { manifest, homes, orderer, handovers: run.handovers.len() };
        let spread = self.offers.spread(run.run, &offer);
        if offer.homes == homes_before {
            // They have their shards, unless they have had to drop them. It goes on in the background.
            spread.now_or_never();
        } else {
            tokio::select! {
                () = spread => {}
                _ = self.beyond(run.run, offer.handovers) => {}
            }
        }
        self.offers.accept(run.run, offer);
    }

    /// Loads the problem from the head, or takes it from the cache. The run's reservation covers its memory.
    pub async fn lease_stored(
        &self,
        allotment: &mut Allotment<'_>,
        subscription: &Subscription,
    ) -> Result<Lease, api::Error> {
        let stored = &subscription.stored();
        let cached = self.cache.lease_stored(stored);
        allotment.reservation.make_room().await;
        if let Some(lease) = cached {
            return Ok(lease);
        }
        let (cache, own, name) = (self.cache.clone(), stored.clone(), allotment.owner.to_owned());
        let load = move || {
            cache.lease_stored(&own).or_else(|| {
                let mut head = Vec::new();
                io::copy(&mut own.head.get()?.1.verified.reader(), &mut head).ok()?;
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
        let mut in_use = self.stored.lock();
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
        self.stored.lock().retain(|other| other.as_ptr() != Arc::as_ptr(stored));
        self.cache.forget_stored(stored);
        self.stored(stored.dataset, &stored.view)
    }

    /// The rest of the gang is fetching it too. Returns whether it is here.
    async fn fetch_head(&self, stored: &Stored, manifest: &Manifest, run: &Run) -> bool {
        if stored.head.get().is_none() {
            let sources = Sources::new(self.endpoint.me(), run.orderer().as_slice(), &run.survivors());
            let Some(head) = self.files.obtain(manifest.head.0, manifest.head.1, &sources).await else {
                return false;
            };
            _ = stored.head.set((manifest.clone(), head));
        }
        true
    }

    /// Gets all the shards onto this node. Returns nothing if the dataset has no stored form.
    async fn complete(
        &self,
        stored: &Arc<Stored>,
        run: &Run,
        attempt: &Attempt,
    ) -> Result<Option<Manifest>, api::Error> {
        let _ahead = stored.ahead.lock().upgrade();
        let _turn = stored.filling.lock().await;
        if let Some((manifest, _)) = stored.head.get() {
            let gather = |nth: usize| async move {
                let ((hash, size), others) = (manifest.shards[nth], stored.holders_of(nth));
                stored.shard(&hash).is_some()
                    || (self.files.obtain(hash, size, &Sources { others, ..Sources::default() }).await)
                        .map(|shard| stored.keep(shard))
                        .is_some()
            };
            let gathered =
                stream::iter(0..manifest.shards.len()).map(gather).buffer_unordered(GATHERED_AT_ONCE);
            if gathered.all(std::future::ready).await {
                return Ok(Some(manifest.clone()));
            }
        }
        self.make(stored, run, attempt).await
    }

    /// The threads and the bytes that it takes to order `n` rows.
    fn ordering(&self, n: usize, attempt: &Attempt) -> (usize, u64) {
        sizes::ordering_on_threads(n, attempt.request(), (self.threads, self.account.budget.work))
    }

    /// Reads the whole dataset, and writes its stored form if it has one.
    async fn make(
        &self,
        stored: &Arc<Stored>,
        run: &Run,
        attempt: &Attempt,
    ) -> Result<Option<Manifest>, api::Error> {
        let rows = self.obtain(&run.dataset, &[]).await?;
        let (owner, what, n) = (&run.analyst, ORDERING, run.dataset.n);
        let reservation = Arc::new(match self.ordering(n, attempt).1 {
            bytes if bytes <= run.memory => {
                self.unless_crowded_out(self.account.reserve_for_run(owner, bytes)).await?
            }
            bytes => self.unless_crowded_out(self.account.reserve(owner, bytes, what)).await??,
        });
        reservation.make_room().await;
        let allotment =
            Allotment { owner, reservation, what, most_seconds: run.most_seconds, spent: Duration::ZERO };
        self.write(stored, (rows, n), attempt, allotment).await
    }

    /// The same, once the `n` rows and the memory are there.
    async fn write(
        &self,
        stored: &Arc<Stored>,
        (rows, n): (Arc<Rows>, usize),
        attempt: &Attempt,
        mut allotment: Allotment<'_>,
    ) -> Result<Option<Manifest>, api::Error> {
        let (cache, files, attempt, threads) =
            (self.cache.clone(), self.files.clone(), attempt.clone(), self.ordering(n, attempt).0);
        let write = move || {
            let problem = Problem::new(parse(&cache, &files, &rows)?);
            let length = (sizes::body(n, attempt.request()) / SHARDS).max(SHORTEST_SHARD);
            let (mut head, mut body) =
                (files.draft(), Sharding { files: &files, length, shards: Vec::new() });
            let store = || likelihood::stored::store(&problem, &attempt, &mut |record| body.append(record));
            match geometry::with_threads(threads, store).and_then(|bytes| Ok(head.append(&bytes)?)) {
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
                self.unsuited.note(stored.dataset, &why);
                return Ok(None);
            }
        };
        let shards: Vec<File> = stream::iter(body).then(|shard| self.files.adopt(shard)).collect().await;
        let head = self.files.adopt(head).await;
        let manifest = Manifest { head: head.named(), shards: shards.iter().map(File::named).collect() };
        let (seconds, body_bytes) = (allotment.spent.as_secs_f64(), manifest.body_bytes());
        tracing::info!(seconds, head_bytes = manifest.head.1, body_bytes, "ordered a dataset");
        if stored.head.get_or_init(|| (manifest.clone(), head)).0 != manifest {
            self.replace(stored);
            return Err(api::Error::new(Code::Unavailable, "two nodes have ordered the dataset differently"));
        }
        shards.into_iter().for_each(|shard| stored.keep(shard));
        Ok(Some(manifest))
    }
}

/// A body that is being written. A shard ends with the first record that takes it to this `length`.
struct Sharding<'a> {
    files: &'a Files,
    length: u64,
    shards: Vec<Draft>,
}

impl Sharding<'_> {
    fn append(&mut self, record: &[u8]) -> io::Result<()> {
        if self.shards.last().is_none_or(|shard| shard.content().size() >= self.length) {
            self.shards.push(self.files.draft());
        }
        self.shards.last_mut().expect("one has just been added").append(record)
    }

    fn finish(self) -> Vec<Verified> {
        self.shards.into_iter().map(Draft::finish).collect()
    }
}
