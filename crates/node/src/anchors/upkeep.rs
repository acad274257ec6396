//! Replacing the lost copies of a fit's pieces.
//!
//! The node that has saved an answer from kept pieces sees to that, if the cluster has changed. It has a holder of each piece share it
//! again, and then hands out a new file of labels. That has the same checksum, which leaves the holders out.

use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use itertools::Itertools;
use ledger::{Ledger, Run, Status};
use likelihood::pieces::Label;
use likelihood::{Predictors, Wanted};
use tokio::time::Instant;

use super::nodes::{owner_of, status};
use super::pieces::Keep;
use super::spread::Spread;
use super::{Anchors, Tended};
use crate::records;

/// A fit's node asks whether the cluster has changed at most once in this time.
const BETWEEN_LOOKS: Duration = Duration::from_secs(5);
/// A holder that has restarted has lost its copies, and the number of members does not show that. So they are renewed this often anyway.
const BETWEEN_RENEWALS: Duration = Duration::from_secs(300);
const LABELS_AT_ONCE: usize = 8;

impl Anchors {
    /// To be called once a `run` has ended that read these predictors.
    pub async fn replace_lost_copies(&self, ledger: &Ledger, run: &Run, wanted: Wanted) -> Option<()> {
        let checksum = wanted.checksum;
        let note = |tended| self.with_tended(checksum, |it| *it = Some(tended));
        match self.with_tended(checksum, |it| it.clone())? {
            Some(Tended::Whole) => return None,
            Some(Tended::InPieces { looked, renewed, cluster })
                if run.handovers.is_empty() && renewed.elapsed() < BETWEEN_RENEWALS =>
            {
                (looked.elapsed() > BETWEEN_LOOKS).then_some(())?;
                note(Tended::InPieces { looked: Instant::now(), renewed, cluster: cluster.clone() });
                let now = ledger.overview().await.ok()?;
                (cluster != Some((now.members, now.voters))).then_some(())?;
            }
            _ => {}
        }
        let predictors = self.read_own(checksum, |it: &Predictors| it.checksum() == checksum).await?;
        if predictors.labels().is_none() {
            return note(Tended::Whole);
        }
        note(Tended::now(None));
        let status = status(ledger, run).await?;
        self.renew((ledger, run), &status, predictors, wanted).await?;
        tracing::info!(fit = run.fit, voters = ?status.voters, "renewed the copies of a fit's predictors");
        note(Tended::now(Some(&status)))
    }

    /// Nothing if some piece could not be shared again.
    async fn renew(
        &self,
        (ledger, run): (&Ledger, &Run),
        status: &Status,
        predictors: Predictors,
        Wanted { seq, checksum }: Wanted,
    ) -> Option<()> {
        let labels = predictors.labels()?;
        let spread = Spread::new(Some(status), run, labels.len());
        let renew = async |(nth, label): (usize, &Label)| {
            for &keeper in label.holders.iter().filter(|it| spread.has(it)) {
                let targets = spread.targets(nth, keeper, &label.holders);
                let keep = Keep { run: run.run, checksum: label.checksum, owner: run.owner, targets };
                if let Some(holders) = self.have_kept(keeper, keep).await.filter(|it| !it.is_empty()) {
                    return Some(label.with_holders(holders));
                }
            }
            None
        };
        let renewed = join_all(labels.iter().enumerate().map(renew)).await;
        let is_whole = renewed.iter().all(Option::is_some);
        let renewed = renewed.into_iter().zip(labels).map(|(new, old)| new.unwrap_or_else(|| old.clone()));
        let renewed = renewed.collect_vec();
        if renewed != labels {
            let predictors = predictors.in_pieces(renewed);
            let file = self.write(move || postcard::to_stdvec(&predictors)).await?;
            self.keep(checksum, run.owner, &file);
            let anchor = ledger.evaluation(&owner_of(run), run.fit, seq, Duration::ZERO).await;
            let listed = anchor.iter().flat_map(records::holders_of_predictors).filter(|it| spread.has(it));
            let readers = listed.chain(run.survivors().into_iter().map(|peer| peer.address)).unique();
            let readers = readers.filter(|&it| it != self.endpoint.me().address).collect_vec();
            let hand_out = |to| self.copy(to, (checksum, run.owner), &file);
            stream::iter(readers).map(hand_out).buffer_unordered(LABELS_AT_ONCE).count().await;
        }
        is_whole.then_some(())
    }

    /// Nothing unless this node keeps that file.
    pub(super) fn with_tended<T>(
        &self,
        checksum: u64,
        look: impl FnOnce(&mut Option<Tended>) -> T,
    ) -> Option<T> {
        self.files.lock().iter_mut().find(|it| it.checksum == checksum).map(|it| look(&mut it.tended))
    }
}
