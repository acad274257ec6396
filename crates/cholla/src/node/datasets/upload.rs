//! An upload: validated, synced on several disks, and only then recorded.

use std::time::Duration;

use ledger::{COPIES, Caller, Dataset, DiskId, Upload};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Datasets;
use super::content::{Draft, Verified};
use super::files::{File, Keep};
use crate::api::{self, Code};
use crate::node::calls;

/// A transfer slower than this, in bytes a second, has stalled.
const SLOWEST: u64 = 4 << 20;

impl Datasets {
    /// Where a client's file is put as it arrives.
    pub fn draft(&self) -> Draft {
        self.files.disk().draft()
    }

    /// Returns once the dataset would survive the loss of any one node.
    pub async fn upload(
        &self,
        caller: &Caller,
        key: Option<String>,
        csv: Verified,
    ) -> Result<Dataset, api::Error> {
        let file = self.admit(caller, csv.clone()).await?;
        let n =
            self.scan(&caller.owner, move || geometry::Dataset::check(&csv)).await.map_err(api::invalid)?;
        self.record(caller, key, &file, n).await
    }

    /// Likewise for a table of results with `n` rows, which need not have sites.
    pub async fn store(&self, caller: &Caller, csv: Verified, n: usize) -> Result<Dataset, api::Error> {
        self.record(caller, None, &self.admit(caller, csv).await?, n).await
    }

    async fn admit(&self, caller: &Caller, csv: Verified) -> Result<File, api::Error> {
        self.ledger.may_upload(caller, csv.hash, csv.content.size()).await?;
        Ok(self.files.adopt(csv).await)
    }

    async fn record(
        &self,
        caller: &Caller,
        key: Option<String>,
        file: &File,
        n: usize,
    ) -> Result<Dataset, api::Error> {
        let (hash, size) = (file.verified.hash, file.verified.content.size());
        let era = self.ledger.expect_upload(hash).await?;
        let holders = self.replicate(file).await?;
        let upload = Upload { hash, n, size, holders, era };
        Ok(self.ledger.record_dataset(caller, key, upload).await?)
    }

    /// Has the best targets save the file. Another is added for each that fails, and whenever all dawdle.
    async fn replicate(&self, file: &File) -> Result<Vec<DiskId>, api::Error> {
        let (hash, size, from) =
            (file.verified.hash, file.verified.content.size(), self.endpoint.me().address);
        let (targets, required) = self.ledger.upload_targets(hash).await?;
        let patience = Duration::from_secs(1 + size / SLOWEST);
        let mut targets = targets.into_iter().map(|member| member.peer.address);
        let mut copies = JoinSet::new();
        let mut start_next = |copies: &mut JoinSet<_>| {
            let (Some(target), endpoint) = (targets.next(), self.endpoint.clone()) else { return };
            copies.spawn(async move {
                let saved = calls::ask(&endpoint, target, &Keep { hash, size, from }, 10 * patience).await;
                saved.unwrap_or(Err("no answer".into())).map_err(|reason| format!("{target}: {reason}"))
            });
        };
        (0..COPIES).for_each(|_| start_next(&mut copies));

        let started = Instant::now();
        let (mut holders, mut obstacle) = (Vec::new(), "too few nodes are alive".to_owned());
        while holders.len() < COPIES {
            // The ledger has a missing spare copy made later, so it is worth only a short wait.
            let enough = holders.len() >= required;
            let wait = if enough { patience.min(started.elapsed() + patience / 10) } else { patience };
            match timeout(wait, copies.join_next()).await {
                Ok(None) => break,
                Ok(Some(Ok(Ok(disk)))) if !holders.contains(&disk) => holders.push(disk),
                Err(_) if enough => break,
                setback => {
                    if let Ok(Some(Ok(Err(reason)))) = setback {
                        obstacle = reason;
                    }
                    start_next(&mut copies);
                }
            }
        }
        if holders.len() < required {
            let saved = holders.len();
            let message = format!(
                "the dataset reached {saved} of the {required} disks it needs ({obstacle}); try again"
            );
            return Err(api::Error::new(Code::Unavailable, message));
        }
        Ok(holders)
    }
}
