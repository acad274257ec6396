//! Getting a run the stored form of its dataset.

use std::sync::{Arc, Weak};

use api::Code;
use geometry::stored::{Store, reading};
use ledger::Run;
use likelihood::{Attempt, Refusal};

use super::cache::{Lease, Origin};
use super::members::{Members, Party};
use super::stored::{Stored, Subscription};
use super::view::View;
use super::{Allotment, Datasets, lengths};
use crate::memory::sizes;

impl Datasets {
    /// From now on this node makes its part of the attempt's stored form, as the gang asks for it.
    pub async fn subscribe(&self, run: &Run, attempt: &Attempt) -> Result<Subscription, ledger::Error> {
        let lengths = self.lengths(run).await?;
        let mut stored = self.stored(run, attempt, &lengths);
        if attempt.follows_damage() {
            self.stored.lock().retain(|other| other.as_ptr() != Arc::as_ptr(&stored));
            self.cache.forget_stored(|it| Arc::ptr_eq(it, &stored));
            stored = self.stored(run, attempt, &lengths);
        }
        Ok(self.uses.subscribe(Party::Assigned(run.run), stored))
    }

    /// The same for a `run` that is only expected.
    pub async fn subscribe_ahead(&self, run: &Run, attempt: &Attempt) -> Result<Subscription, ledger::Error> {
        let stored = self.stored(run, attempt, &self.lengths(run).await?);
        Ok(self.uses.subscribe(Party::Expected(run.clone().into()), stored))
    }

    /// Opens the problem, or takes it from the cache. The run's reservation covers its memory.
    pub async fn lease_stored(
        &self,
        allotment: &mut Allotment<'_>,
        subscription: &Subscription,
        attempt: &Attempt,
    ) -> Result<Result<Lease, Refusal>, api::Error> {
        let stored = subscription.stored().clone();
        let cached = self.cache.lease_stored(&stored);
        allotment.reservation.make_room().await;
        if let Some(lease) = cached {
            return Ok(Ok(lease));
        }
        let (cache, attempt, name) = (self.cache.clone(), attempt.clone(), allotment.owner.to_owned());
        let open = move || {
            let began = std::time::Instant::now();
            let problem =
                geometry::with_threads(stored.threads, || likelihood::stored::open(&stored.store, &attempt))?;
            if stored.members.is_first() {
                tracing::info!(seconds = began.elapsed().as_secs_f64(), "ordered a dataset");
            }
            // A search does not return to a metric that it has left.
            cache.forget_stored(|it| {
                it.dataset == stored.dataset && it.view == stored.view && it.members.is_idle()
            });
            let insert =
                || cache.insert(&name, Origin::Stored(stored.clone()), Some(stored.view.clone()), problem);
            Ok(cache.lease_stored(&stored).unwrap_or_else(insert))
        };
        let opened = self.scan_within(allotment, move || reading(open)).await?;
        opened.map_err(|why| api::Error::new(Code::Unavailable, why))
    }

    async fn lengths(&self, run: &Run) -> Result<Vec<usize>, ledger::Error> {
        let own =
            self.stored.lock().iter().filter_map(Weak::upgrade).find(|it| it.dataset == run.dataset.hash);
        lengths::of(run, own, (&self.endpoint, &self.ledger)).await
    }

    /// The handle that is already in use, or else a new one with no records.
    fn stored(&self, run: &Run, attempt: &Attempt, lengths: &[usize]) -> Arc<Stored> {
        let (dataset, view, recipe) = (&run.dataset, View::of(attempt.request()), attempt.recipe());
        let mut in_use = self.stored.lock();
        in_use.retain(|stored| stored.strong_count() > 0);
        let is_same =
            |it: &Arc<Stored>| it.dataset == dataset.hash && it.view == view && *it.store.recipe == recipe;
        in_use.iter().filter_map(Weak::upgrade).find(is_same).unwrap_or_else(|| {
            let threads =
                sizes::ordering_threads(dataset.n / run.width, self.threads, self.account.budget.work);
            let members = Arc::new(Members::new(
                (&self.endpoint, &self.ledger),
                (&self.files, &self.forms),
                self.threads,
            ));
            let store = Store::new(recipe, lengths.to_vec(), members.clone());
            let stored = Arc::new(Stored { dataset: dataset.hash, view, members, store, threads });
            in_use.push(Arc::downgrade(&stored));
            stored
        })
    }
}
