//! Work on a dataset that is no part of a run, such as the search for a fit's starting point.

use std::sync::Arc;
use std::time::Duration;

use geometry::{Centre, DataError};
use ledger::{Caller, Dataset, Role};
use likelihood::Problem;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::cache::Origin;
use super::library::parse;
use super::{Allotment, Datasets};
use crate::memory::Grace;

const DELETION_GLANCE: Duration = Duration::from_secs(2);

impl Datasets {
    /// Runs a chore on a parsed dataset. `need` has the most bytes that it takes, and what a refusal calls it.
    /// With a `thinning` above 1 it gets a [sample](geometry::Dataset::sample).
    /// It may be interrupted and run again. Any threads that it starts must watch the token that it is given.
    /// While it waits for memory, `meanwhile` runs. If that ends first, its outcome stands for the chore's.
    pub async fn examine<T: Send + 'static, F: Future<Output = Result<T, api::Error>>>(
        &self,
        caller: &Caller,
        (dataset, thinning): (&Dataset, usize),
        need: (u64, &str),
        meanwhile: impl Fn() -> F,
        chore: impl Fn(&geometry::Dataset, &CancellationToken) -> Result<T, api::Error> + Send + Sync + 'static,
    ) -> Result<T, api::Error> {
        tokio::select! {
            outcome = self.examine_to_the_end(caller, (dataset, thinning), need, meanwhile, chore) => outcome,
            gone = self.deletion_of(dataset) => Err(gone.into()),
        }
    }

    /// The centre of a dataset, or of its sample, or else why it has none. Like the check of an upload this keeps no rows,
    /// and so needs none of the memory that runs may have filled.
    pub async fn centre(
        &self,
        caller: &Caller,
        dataset: &Dataset,
    ) -> Result<Result<Centre, DataError>, api::Error> {
        let scan = async {
            let rows = self.obtain(dataset, &[]).await?;
            let find = move || match geometry::Dataset::centre(&*rows) {
                found @ (Ok(_) | Err(DataError::NoCentre | DataError::CentreInPlane)) => Ok(found),
                Err(error) => Err(rows.blame(api::invalid(error))),
            };
            self.transfers.take(&caller.owner, 1).await.hold_during(find).await
        };
        tokio::select! {
            outcome = scan => outcome,
            gone = self.deletion_of(dataset) => Err(gone.into()),
        }
    }

    /// An open file keeps its place on the disk after it has left its owner's quota.
    async fn deletion_of(&self, dataset: &Dataset) -> ledger::Error {
        let reader = Caller { owner: dataset.owner.clone(), role: Role::Analyst };
        loop {
            sleep(DELETION_GLANCE).await;
            if let Err(gone @ ledger::Error::NotFound(_)) = self.ledger.dataset(&reader, dataset.id).await {
                return gone;
            }
        }
    }

    async fn examine_to_the_end<T: Send + 'static, F: Future<Output = Result<T, api::Error>>>(
        &self,
        caller: &Caller,
        (dataset, thinning): (&Dataset, usize),
        (bytes, what): (u64, &str),
        meanwhile: impl Fn() -> F,
        chore: impl Fn(&geometry::Dataset, &CancellationToken) -> Result<T, api::Error> + Send + Sync + 'static,
    ) -> Result<T, api::Error> {
        let (owner, chore, mut grace) = (&caller.owner, Arc::new(chore), Grace::default());
        let (rows, most_seconds) =
            (self.obtain(dataset, &[]).await?, self.ledger.most_seconds(caller).await?);
        loop {
            let reservation = tokio::select! {
                biased;
                reserved = self.unless_crowded_out(self.account.reserve(owner, bytes, what)) => Arc::new(reserved??),
                outcome = meanwhile() => return outcome,
            };
            reservation.make_room().await;
            let mut allotment = Allotment { owner, reservation, what, most_seconds, spent: Duration::ZERO };
            let stop = CancellationToken::new();
            let _stop_when_dropped = stop.clone().drop_guard();
            let (cache, files, name) = (self.cache.clone(), self.files.clone(), owner.clone());
            let (rows, chore) = (rows.clone(), chore.clone());
            let work = move || {
                let sample = || geometry::Dataset::sample(rows.clone(), thinning as u64);
                let dataset = match thinning {
                    1 => parse(&cache, &files, &rows)?,
                    _ => sample().map_err(|error| rows.blame(api::invalid(error)))?,
                };
                let outcome = chore(&dataset, &stop).map_err(|error| rows.blame(error));
                if thinning == 1 && cache.find(&rows.hash).is_none() {
                    cache.insert(&name, Origin::Parsed(rows), None, Problem::new(dataset));
                }
                outcome
            };
            tokio::select! {
                outcome = self.scan_within(&mut allotment, work) => return outcome?,
                () = grace.ends(&self.account, owner) => grace = grace.doubled(what)?,
            }
            tracing::info!(owner, what, "giving way to an evaluation");
        }
    }
}
