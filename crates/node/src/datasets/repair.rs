//! Making the copies that the ledger orders, and telling it of copies that it does not know.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use api::Code;
use futures_util::{StreamExt, stream};
use ledger::{Dataset, Digest};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::library::Datasets;
use super::repairs::SHORT;
use super::spread::Sources;

const REPAIR_PAUSE: Duration = Duration::from_secs(3);
/// Copies beyond the assigned ones that are being made, or reported to the ledger.
const MOST_AHEAD: usize = 192;
const GLANCE: Duration = Duration::from_millis(250);

impl Datasets {
    /// Makes the copy that the ledger wants here. Stopped when it is no longer wanted.
    ///
    /// The ledger is told to ask another node as well if the disk refuses the file, or after `patience` if a try has failed
    /// or this node's copying stands still. A slow transfer is waited for, since one more would only share its sources.
    pub async fn repair(self: Arc<Self>, hash: Digest, patience: Duration) {
        let wanted = || -> Option<Dataset> {
            self.ledger.assignments().borrow().fetches.iter().find(|dataset| dataset.hash == hash).cloned()
        };
        let (has_failed, refused) = (AtomicBool::new(false), Notify::new());
        let copying = async {
            while let Some(dataset) = wanted() {
                if let Err(error) = self.hold(&dataset, &refused).await {
                    tracing::warn!(dataset = dataset.id, %error, "cannot make a copy yet");
                    has_failed.store(true, Relaxed);
                }
                sleep(REPAIR_PAUSE).await;
            }
        };
        let owning_up = async {
            // Once for each incarnation.
            let mut told = None;
            loop {
                let before = self.files.disk().progress();
                let is_refused = timeout(patience, refused.notified()).await.is_ok();
                let me = Some(self.endpoint.me());
                if (is_refused || has_failed.load(Relaxed) || self.files.disk().progress() == before)
                    && told != me
                    && let Ok(_turn) = self.repairs.lacking.acquire().await
                    && Box::pin(self.ledger.lacks(hash)).await.is_ok()
                {
                    told = me;
                }
            }
        };
        tokio::select! {
            () = copying => {}
            () = owning_up => {}
        }
    }

    /// Assignments name only a few copies at a time, and on a busy cluster the next few can take a second to come. So a node
    /// that owes many asks for the short ones, and tries each once. What fails is left to [`Self::repair`].
    pub(super) async fn keep_working_ahead(&self) {
        let mut assignments = self.ledger.assignments();
        while assignments.wait_for(|now| now.owed_copies > now.fetches.len()).await.is_ok() {
            let files = Box::pin(self.ledger.later_fetches(SHORT)).await.unwrap_or_default();
            let hold = |file: Dataset| async move { self.hold(&file, &Notify::new()).await.is_ok() };
            let held: Vec<_> = stream::iter(files).map(hold).buffer_unordered(MOST_AHEAD).collect().await;
            if !held.contains(&true) {
                sleep(REPAIR_PAUSE).await;
            }
        }
    }

    /// Becomes one of a file's holders, or makes sure that it still is one. Rings `refused` if the disk does not take it.
    async fn hold(&self, dataset: &Dataset, refused: &Notify) -> Result<(), api::Error> {
        let turn = self.repairs.turn_to_copy(dataset.size).await;
        // Thousands may wait for their turn, so the large state of a copy is made only now.
        Box::pin(self.check_or_copy(dataset, refused)).await?;
        self.files.disk().note_progress();
        // The ledger commits many of these together.
        drop(turn);
        Ok(Box::pin(self.ledger.holds(dataset.hash, dataset.era)).await?)
    }

    async fn check_or_copy(&self, dataset: &Dataset, refused: &Notify) -> Result<(), api::Error> {
        let (hash, me) = (dataset.hash, self.endpoint.me());
        let Err(error) = self.files.confirm(hash).await else { return Ok(()) };
        if dataset.sources.contains(&me) && !dataset.unsound.contains(&me) {
            self.report_damage(hash, &error).await?;
        }
        let refuse = |error| {
            refused.notify_one();
            api::Error::new(Code::Unavailable, error)
        };
        // Or all the full nodes would fetch it again and again, and keep its source from the one that has room.
        self.files.check_room_for(dataset.size).await.map_err(refuse)?;
        let sources = Sources { own_disk: false, ..Sources::new(me, &dataset.sources, &[]) };
        let shortages = self.ailments().shortages();
        let file = tokio::select! {
            file = self.files.obtain(hash, dataset.size, &sources) => file,
            () = self.follow_arrival(&hash) => None,
        };
        let saved = self.files.save(file.ok_or_else(|| self.files.why_not_fetched(shortages))?).await;
        saved.map_err(refuse)
    }

    /// Notes progress whenever more of a file has arrived. It never returns.
    async fn follow_arrival(&self, hash: &Digest) {
        loop {
            let before = self.files.received(hash);
            sleep(GLANCE).await;
            if self.files.received(hash) > before {
                self.files.disk().note_progress();
            }
        }
    }

    /// [Declares spares](Self::declare_spares) whenever the node joins, and then after every `rest`.
    pub(super) async fn keep_declaring(&self, rest: Duration) {
        let mut assignments = self.ledger.assignments();
        while let Ok(me) = assignments.wait_for(|now| now.me.is_some()).await.map(|now| now.me) {
            if self.declare_spares().await.is_ok() {
                self.repairs.has_declared.send_replace(true);
                drop(
                    timeout(self.ledger.between_chores(rest), assignments.wait_for(|now| now.me != me)).await,
                );
            } else {
                sleep(GLANCE).await;
            }
        }
    }

    /// Becomes a holder of each file that lacks copies, if this disk has a sound one that the ledger does not count. The node
    /// may have kept it after computing on it, or have held it while the disk had another id.
    pub async fn declare_spares(&self) -> Result<(), ledger::Error> {
        let mut after = None;
        while let page = self.ledger.sought(after).await?
            && let Some(last) = page.last()
        {
            after = Some(last.hash);
            for file in &page {
                if self.files.has(file.hash).await && self.files.confirm(file.hash).await.is_ok() {
                    self.ledger.holds(file.hash, file.era).await?;
                }
            }
        }
        Ok(())
    }

    /// How many files must still be copied or checked before this node has caught up. Those that its last disk held may be
    /// ordered on any node, so all count. Once there were none, later losses do not count against this node.
    pub async fn files_awaited(&self) -> Result<u64, ledger::Error> {
        self.guarantee.until_judged().await;
        if self.repairs.has_caught_up.load(Relaxed) {
            return Ok(0);
        }
        drop(self.repairs.has_declared.subscribe().wait_for(|&has| has).await);
        let uptime = self.repairs.started.elapsed();
        let refuser = self.repairs.awaits_second_copies().then(|| self.endpoint.me().id);
        // This node may replace a member that has only just stopped, at another address.
        let files = self.ledger.files_being_copied(uptime, refuser).await?;
        if files == 0 {
            self.repairs.note_caught_up().await;
        }
        Ok(files)
    }
}
