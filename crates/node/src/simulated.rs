//! A node's datasets without the rest of it, for the simulator.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use geometry::Census;
use ledger::{Caller, DatasetId, Ledger};
use tokio_util::task::AbortOnDropHandle;
use transport::{Endpoint, spawn_vital};

use crate::datasets::{Datasets, FOLDER};
use crate::memory::{Account, Budget};
use crate::variances::KeptVariances;

/// With repairs, and between the rounds of the scrub. A node with the usual failure timeout has the same.
const PATIENCE: Duration = Duration::from_secs(16);

/// Saves, copies, checks and sweeps its files as a whole node does.
#[derive(Clone)]
pub struct Files {
    datasets: Arc<Datasets>,
    ledger: Ledger,
}

impl Files {
    /// Goes on until its runtime ends.
    pub fn start(data: &Path, ledger: Ledger, endpoint: Endpoint) -> Self {
        let account = Account::new(Budget::new(1 << 30, None).expect("that is enough"), 1);
        let datasets =
            Arc::new(Datasets::open(data.join(FOLDER), ledger.clone(), endpoint.clone(), account, 1));
        let variances = KeptVariances::start(endpoint, data.join("variances"), false);
        spawn_vital(datasets.clone().keep_sweeping(variances));
        spawn_vital(datasets.clone().keep_scrubbing(PATIENCE));
        let files = Self { datasets, ledger };
        spawn_vital(files.clone().keep_repairing());
        files
    }

    async fn keep_repairing(self) {
        let (mut assignments, mut repairs) = (self.ledger.assignments(), BTreeMap::new());
        let begin = |hash| AbortOnDropHandle::new(spawn_vital(self.datasets.clone().repair(hash, PATIENCE)));
        loop {
            let wanted = Vec::from_iter(assignments.borrow_and_update().fetches.iter().map(|file| file.hash));
            repairs = BTreeMap::from_iter(
                wanted.into_iter().map(|hash| (hash, repairs.remove(&hash).unwrap_or_else(|| begin(hash)))),
            );
            if assignments.changed().await.is_err() {
                return;
            }
        }
    }

    /// As a node does that has computed on a dataset.
    pub async fn keep_a_spare_copy(&self, text: Vec<u8>) -> std::io::Result<()> {
        let mut draft = self.datasets.draft();
        draft.append(&text)?;
        self.datasets.save_spare(draft.finish()).await
    }

    /// As `POST /v1/datasets` does, but without parsing the `text`.
    pub async fn upload(&self, caller: &Caller, text: Vec<u8>) -> Result<DatasetId, api::Error> {
        let mut incoming = self.datasets.receive(caller, None);
        incoming.append(text).await?;
        let check = async |_| Ok((Census { rows: 1, repeats: 0, checks_labels: true }, None));
        let copies = self.datasets.copy(incoming, check).await?;
        Ok(copies.record(|upload| self.ledger.record_dataset(caller, None, upload)).await?.id)
    }
}
