//! Having the holders of a dataset bring their [notes](super::history) up to date, before the dataset is acknowledged.
//!
//! A ledger from before that moment may know the same file as something else, and later delete it. The notes unmask it.
//! Most voters renew theirs too, or older folders that are written over them in place would [vouch](super::continuity) for the holders.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use itertools::Itertools;
use ledger::Dataset;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Datasets;
use super::askers::{PATIENCE, TakeNote};
use crate::calls;

/// One note would save a file's last copy. A second makes up for the loss of that disk.
const WANTED: usize = 2;
/// How long the second is waited for.
const SHORT_PATIENCE: Duration = Duration::from_secs(2);
/// How long a majority of the voters is waited for. They can lag so much only if their disks of datasets fail.
const VOTERS_PATIENCE: Duration = Duration::from_secs(10);

impl Datasets {
    /// Returns once the holders of a dataset have noted all that the ledger has recorded so far.
    pub async fn have_noted(&self, dataset: &Dataset) -> Result<(), api::Error> {
        let holders = |file: &Dataset| file.sources.iter().map(|peer| peer.address).collect();
        self.have_noted_by(&Vec::from_iter(dataset.files().iter().map(holders))).await
    }

    /// The same, given the holders of each file.
    pub(super) async fn have_noted_by(&self, files: &[Vec<SocketAddr>]) -> Result<(), api::Error> {
        let (mut answers, voters) = (JoinSet::new(), self.ledger.voters());
        for &holder in files.iter().flatten().chain(&voters).unique() {
            let endpoint = self.endpoint.clone();
            answers.spawn(async move { (holder, calls::ask(&endpoint, holder, &TakeNote, PATIENCE).await) });
        }
        let (mut noted, mut answered, began) = (HashSet::new(), HashSet::new(), Instant::now());
        let each_has = |notes: usize, noted: &HashSet<_>| {
            let count = |holders: &[_]| holders.iter().filter(|&it| noted.contains(it)).count();
            files.iter().all(|holders| count(holders) >= notes.min(holders.len()))
        };
        let lacks_voters =
            |noted: &HashSet<_>| 2 * voters.iter().filter(|&it| noted.contains(it)).count() <= voters.len();
        while !each_has(WANTED, &noted) || lacks_voters(&noted) {
            let patience = match () {
                _ if !each_has(1, &noted) => PATIENCE,
                _ if lacks_voters(&noted) => VOTERS_PATIENCE,
                _ => SHORT_PATIENCE,
            };
            let Ok(Some(answer)) = timeout_at(began + patience, answers.join_next()).await else { break };
            if let Ok((holder, Some(is_noted))) = answer {
                answered.insert(holder);
                noted.extend(is_noted.then_some(holder));
            }
        }
        answers.detach_all();
        // A holder whose disk takes no write keeps trying, and one of an earlier release cannot be asked.
        if each_has(1, &answered) || !self.ledger.fates(&[], None).await?.has_format_24 {
            return Ok(());
        }
        let message = "the dataset is recorded, but no node that holds it has answered since; try again";
        Err(api::Error::new(api::Code::Unavailable, message))
    }
}
