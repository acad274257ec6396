//! An upload: charged as it arrives, validated, synced on several disks, and only then recorded.

use std::time::Duration;

use geometry::Census;
use ledger::{Arrival, COPIES, Caller, Dataset, Digest, DiskId, Upload};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Datasets;
use super::content::Draft;
use super::files::{File, Keep};
use crate::api::{self, Code};
use crate::node::{blocking, calls};

/// A transfer slower than this, in bytes a second, has stalled.
const SLOWEST: u64 = 4 << 20;
/// A file of unknown length is charged this far ahead, so that the ledger need not hear of each part.
const CHARGED_AHEAD: u64 = 8 << 20;

/// A file that is arriving. If this is dropped, all of it goes: from the disks, and from its owner's quota.
pub struct Incoming {
    arrival: Arrival,
    size: u64,
    fate: Fate,
}

enum Fate {
    /// Nothing only while a part is being written.
    Kept(Option<Box<Draft>>),
    /// The quota has no room for it. But it costs nothing if the owner has it already, so it is still hashed.
    Hashed { hasher: Box<blake3::Hasher>, refusal: ledger::Error, longest: u64 },
}

/// A file that has arrived.
pub enum Received {
    /// Its copies are on the disks. They stay there for as long as the arrival lasts, which must be until the upload
    /// has been recorded.
    New(Upload, Arrival),
    /// Its owner has it already.
    Known(Dataset),
}

impl Incoming {
    /// Charges all of a file whose length is known, so that one which cannot fit is refused before it is sent.
    pub async fn expect(&mut self, size: u64) -> Result<(), api::Error> {
        self.allow(size, 0).await
    }

    pub async fn append(&mut self, part: Vec<u8>) -> Result<(), api::Error> {
        self.size += part.len() as u64;
        self.allow(self.size, CHARGED_AHEAD).await?;
        match &mut self.fate {
            Fate::Hashed { hasher, .. } => _ = hasher.update(&part),
            Fate::Kept(place) => {
                let mut draft = place.take().expect("nothing is appended after a failure");
                let appended = blocking(move || draft.append(&part).map(|()| draft)).await;
                let full = |error| format!("a node has no room for the file ({error}); try another");
                *place = Some(appended.map_err(|error| api::Error::new(Code::Unavailable, full(error)))?);
            }
        }
        Ok(())
    }

    async fn allow(&mut self, size: u64, ahead: u64) -> Result<(), api::Error> {
        if let Fate::Kept(Some(draft)) = &self.fate {
            match self.arrival.allow(size, ahead).await {
                Err(refusal @ ledger::Error::OverQuota { used, .. }) => {
                    self.fate =
                        Fate::Hashed { hasher: Box::new(draft.hasher().clone()), refusal, longest: used };
                }
                charged => charged?,
            }
        }
        match &self.fate {
            Fate::Hashed { refusal, longest, .. } if size > *longest => Err(refusal.clone().into()),
            _ => Ok(()),
        }
    }
}

impl Datasets {
    /// Where a file of the caller's is put as it arrives.
    pub fn receive(&self, caller: &Caller) -> Incoming {
        let fate = Fate::Kept(Some(Box::new(self.files.draft())));
        Incoming { arrival: Arrival::new(&self.ledger, caller), size: 0, fate }
    }

    /// For what a node keeps on its own disk for a while.
    pub fn draft(&self) -> Draft {
        self.files.draft()
    }

    /// Returns once the file would survive the loss of any one node. It is checked as a dataset, unless it is a table
    /// of the node's own making, whose `rows` are known.
    pub async fn copy(&self, incoming: Incoming, rows: Option<usize>) -> Result<Received, api::Error> {
        let Incoming { arrival, size, fate } = incoming;
        let caller = arrival.caller();
        let csv = match fate {
            Fate::Kept(draft) => draft.expect("nothing is copied after a failure").finish(),
            Fate::Hashed { hasher, refusal, .. } => {
                let known = self.find_own(caller, hasher.finalize().into()).await?;
                return known.map(Received::Known).ok_or(refusal.into());
            }
        };
        let (hash, source) = (csv.hash, csv.clone());
        // Its bytes have been charged, but the number of datasets has a quota too.
        self.ledger.may_upload(caller, hash, 0).await?;
        let Census { rows: n, repeats, checks_labels } = match rows {
            Some(rows) => Census { rows, repeats: 0, checks_labels: true },
            None => self
                .transfers
                .take(&caller.owner, 1)
                .await
                .hold_during(move || geometry::Dataset::check(&source))
                .await
                .map_err(api::invalid)?,
        };
        let file = self.files.adopt(csv).await;
        let era = arrival.begin_copies(hash).await?;
        let holders = self.replicate(&file).await?;
        let upload = Upload {
            hash,
            n,
            repeats,
            checks_labels,
            size,
            holders,
            era,
            arrival: Some(arrival.id()),
            result_of: None,
        };
        Ok(Received::New(upload, arrival))
    }

    async fn find_own(&self, caller: &Caller, hash: Digest) -> Result<Option<Dataset>, api::Error> {
        let mut from = 1;
        loop {
            let page = self.ledger.datasets(caller, from).await?;
            let Some(last) = page.last() else { return Ok(None) };
            from = last.id + 1;
            if let Some(known) = page.into_iter().find(|it| it.hash == hash && it.owner == caller.owner) {
                return Ok(Some(known));
            }
        }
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
