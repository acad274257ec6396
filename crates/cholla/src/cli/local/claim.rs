//! One command's hold on the folder of a lasting cluster.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use api::{Code, Error};
use ledger::{Holding, LEDGER_FILE};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;

use super::{Ports, data_folder, write_private};
use crate::cli::folders::is_empty;
use crate::cli::{cannot, invalid};

pub const PORTS_FILE: &str = "ports.json";

/// Keeps other commands out of a folder. Unless it is [kept](Self::keep), dropping it takes back the nodes that it has
/// added, so that a command which fails leaves the cluster as it was. Drop it only when no node runs.
pub struct Claim {
    dir: PathBuf,
    added: Option<Added>,
    _lock: File,
}

struct Added {
    /// The file of ports as it was, if there was one.
    former: Option<Vec<u8>>,
    /// The data folders of the new nodes, and whether each was empty.
    folders: Vec<(PathBuf, bool)>,
}

impl Claim {
    pub fn lock(dir: &Path) -> Result<Self, Error> {
        let lock = File::open(dir).map_err(cannot(format!("open {}", dir.display())))?;
        // Some file systems have no locks, and a cluster should still start there.
        if flock(&lock, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK) {
            let message =
                format!("{} is taken by another command; is this cluster up already?", dir.display());
            return Err(Error::new(Code::Conflict, message));
        }
        Ok(Self { dir: dir.into(), added: None, _lock: lock })
    }

    /// Writes down the ports of a cluster that `had` so many nodes. That must be done before any node uses them.
    pub fn record(&mut self, ports: &Ports, had: usize) -> Result<(), Error> {
        let path = self.dir.join(PORTS_FILE);
        let folders = (had..ports.nodes()).map(|node| data_folder(&self.dir, node));
        let folders = folders.map(|folder| (folder.clone(), is_empty(&folder))).collect();
        let former = path.exists().then(|| fs::read(&path)).transpose();
        let former = former.map_err(cannot(format!("read {}", path.display())))?;
        write_private(&path, &serde_json::to_vec(ports).map_err(invalid)?)?;
        self.added = Some(Added { former, folders });
        Ok(())
    }

    pub fn keep(&mut self) {
        self.added = None;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Some(Added { former, folders }) = self.added.take() else { return };
        // A node that has started may be known by its address.
        let has_started = |(folder, was_empty): &(PathBuf, bool)| {
            let is_just_founded =
                || *was_empty && matches!(ledger::examine(folder), Ok(Holding::FirstLog { .. }));
            folder.join(LEDGER_FILE).exists() && !is_just_founded()
        };
        if folders.iter().any(has_started) {
            return;
        }
        for (folder, _) in folders.iter().filter(|(_, was_empty)| *was_empty) {
            drop(fs::remove_dir_all(folder));
        }
        let path = self.dir.join(PORTS_FILE);
        match former {
            Some(former) => drop(write_private(&path, &former)),
            None => drop(fs::remove_file(path)),
        }
    }
}
