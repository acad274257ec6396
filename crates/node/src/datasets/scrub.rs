//! Finding this node's damaged and missing copies before they are needed.
//!
//! The scrub only finds and reports. The ledger then stops counting the copy and orders a new one, which
//! [`Datasets::hold`] makes as it makes any other. A spare copy, which the ledger does not count, is simply removed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ledger::Digest;
use tokio::time::{Instant, sleep};

use super::Datasets;
use crate::blocking;

/// The scrub reads this much and then pauses, which keeps it below 16 MiB a second.
const STEP_BYTES: u64 = 1 << 20;
const STEP_PAUSE: Duration = Duration::from_micros(62_500);
/// After a round, the scrub rests this many times as long as the round took.
const REST_FACTOR: u32 = 20;
const PROBE_PAUSE: Duration = Duration::from_millis(500);

impl Datasets {
    /// Checks every copy in rounds that are at least `least_rest` apart, and a copy that is in doubt at once.
    /// No round is needed at the start: the ledger has a node that joins check all its copies.
    pub async fn keep_scrubbing(self: Arc<Self>, least_rest: Duration) {
        let Some(mut doubted) = self.doubted.lock().take() else { return };
        let rounds = async {
            let mut rest = least_rest;
            loop {
                sleep(rest.max(self.ledger.between_chores(least_rest))).await;
                let started = Instant::now();
                self.scrub(|_| true, STEP_PAUSE).await;
                rest = least_rest.max(REST_FACTOR * started.elapsed());
            }
        };
        let doubts = async {
            let mut hashes = Vec::new();
            while doubted.recv_many(&mut hashes, usize::MAX).await > 0 {
                self.scrub(|hash| hashes.contains(hash), Duration::ZERO).await;
                hashes.clear();
            }
        };
        tokio::join!(
            rounds,
            doubts,
            self.keep_probing(),
            self.keep_working_ahead(),
            self.keep_declaring(least_rest)
        );
    }

    /// Checks every copy at once when the disk dies, hangs or turns up empty. The next round may be days away.
    async fn keep_probing(&self) {
        // Whether the disk has files, or nothing if it cannot say.
        let mut before = Some(false);
        loop {
            let disk = self.files.disk().clone();
            let now = tokio::select! {
                probed = blocking(move || disk.probe()) => probed.ok(),
                () = self.ailments().pulse.next_hang() => None,
            };
            if now == Some(true) || now == before || self.scrub(|_| true, Duration::ZERO).await {
                before = now;
            }
            sleep(PROBE_PAUSE).await;
        }
    }

    /// How many damaged or missing copies this process has found.
    pub fn damage_found(&self) -> u64 {
        self.damage_found.load(Ordering::Relaxed)
    }

    pub(super) async fn report_damage(&self, hash: Digest, error: &io::Error) -> Result<(), ledger::Error> {
        // It may have been deleted since it was listed.
        if !self.ledger.condemned(&[hash]).await?.is_empty() {
            return Ok(());
        }
        let file = blake3::Hash::from(hash);
        tracing::warn!(%file, %error, "a copy of a dataset is damaged or missing, and will be fetched again");
        self.damage_found.fetch_add(1, Ordering::Relaxed);
        self.ledger.found_unsound(hash).await
    }

    /// Checks the chosen files among those that this node is to hold, and then among its spare copies. False if the ledger
    /// could not be told all.
    async fn scrub(&self, is_chosen: impl Fn(&Digest) -> bool, pause: Duration) -> bool {
        let Ok(held) = self.ledger.held().await else { return false };
        let mut has_told_all = true;
        for &hash in held.iter().filter(|&hash| is_chosen(hash)) {
            let is_ordered = self.ledger.assignments().borrow().fetches.iter().any(|it| it.hash == hash);
            if !is_ordered && let Err(error) = self.inspect(hash, pause).await {
                has_told_all &= self.report_damage(hash, &error).await.is_ok();
            }
        }
        let disk = self.files.disk().clone();
        let here = blocking(move || disk.ailments.unless_hung(|| disk.list())).await.unwrap_or_default();
        for hash in here.into_iter().filter(|hash| is_chosen(hash) && held.binary_search(hash).is_err()) {
            if self.inspect(hash, pause).await.is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
            {
                has_told_all &= self.discard_spare(hash).await.is_ok();
            }
        }
        has_told_all
    }

    /// It stays if the ledger does not want the file, which is the sweep's to judge, or if the file has no sound copy.
    /// An operator might then save most of its rows.
    async fn discard_spare(&self, hash: Digest) -> Result<(), ledger::Error> {
        let mut after = None;
        while let page = self.ledger.sought(after).await?
            && let Some(last) = page.last()
        {
            if page.iter().any(|file| file.hash == hash && file.sound_copies() == 0) {
                return Ok(());
            }
            after = Some(last.hash);
        }
        if self.ledger.is_kept(hash).await? {
            self.damage_found.fetch_add(1, Ordering::Relaxed);
            let disk = self.files.disk().clone();
            drop(blocking(move || disk.discard_if_damaged(&hash)).await);
        }
        Ok(())
    }

    async fn inspect(&self, hash: Digest, pause: Duration) -> io::Result<()> {
        let disk = self.files.disk().clone();
        let mut inspection = blocking(move || disk.inspect(&hash)).await?;
        let mut has_more = true;
        while has_more {
            let step = move || inspection.advance(STEP_BYTES).map(|has_more| (inspection, has_more));
            (inspection, has_more) = blocking(step).await?;
            sleep(pause).await;
        }
        Ok(())
    }
}
