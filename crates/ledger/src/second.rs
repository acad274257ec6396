//! Halting a cluster that was founded over an older one.
//!
//! Founding needs every seed to be blank. So of two clusters that began on the same seeds, the one that has the seeds is
//! the second, and a seed knows it when a node of the other, which is no seed, calls. A seed that has a cluster of one
//! knows it at any call. So does a cluster that has grown from a sole voter's old disk. A restored copy never halts
//! an original of several voters, and halts itself if that is at work under the same seeds. Both may have acknowledged
//! results, so neither log is touched. See `journal/stale-disks.md`.

use std::fs::File;
use std::path::{Path, PathBuf};

use tokio_util::sync::CancellationToken;

use crate::Error;

/// In the data folder, until an operator removes it.
const MARK: &str = "second-cluster";

pub struct Halt {
    dir: PathBuf,
    halted: CancellationToken,
}

impl Halt {
    pub fn recall(dir: &Path) -> Self {
        let halt = Self { dir: dir.to_owned(), halted: CancellationToken::new() };
        if dir.join(MARK).exists() {
            halt.impose();
        }
        halt
    }

    /// Blocks for a sync, once in a node's life.
    pub fn impose(&self) {
        if self.holds() {
            return;
        }
        self.halted.cancel();
        tracing::error!("{}", Error::SecondCluster);
        if let Err(error) = File::create(self.dir.join(MARK)).and_then(|_| File::open(&self.dir)?.sync_all())
        {
            tracing::error!(%error, "cannot note the halt on disk, so a restart will forget it");
        }
    }

    pub fn holds(&self) -> bool {
        self.halted.is_cancelled()
    }

    pub async fn imposed(&self) {
        self.halted.cancelled().await;
    }
}
