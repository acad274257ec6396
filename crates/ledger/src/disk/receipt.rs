//! The receipt: a small file that the two nodes of `cholla up --nodes 2` share, outside both their folders.
//!
//! Each of two voters has every saved result. But if one disk is lost, nothing on the other says whether it is an old copy.
//! The receipt does, since the leader syncs its last applied entry to it before it answers anyone. Nodes never create the
//! file, so once it has been removed it vouches for nothing. See `journal/decisions/small-clusters.md`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;

use record::stored::{decode, encode};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::directory::Lineage;
use crate::raft::LogId;

/// While these were the voters, no answer depended on an entry after `last`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub lineage: Lineage,
    pub voters: BTreeSet<SocketAddr>,
    pub last: LogId,
}

impl Receipt {
    /// Nothing if the file is missing, empty or torn. Blocks.
    pub fn read(path: &Path) -> Option<Self> {
        Self::parse(&fs::read(path).ok()?)
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (checksum, body) = bytes.split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == XxHash3_64::oneshot(body)).then(|| decode(body).ok())?
    }

    /// Makes sure that the file vouches for no shorter log than this one. If it cannot be written, it is removed. Blocks.
    pub fn keep(&self, path: &Path) -> io::Result<()> {
        self.write(path).or_else(|_| Self::void(path))
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let mut file = File::options().read(true).write(true).open(path)?;
        // A deposed leader may write after its successor.
        file.lock()?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        if Self::parse(&bytes).is_none_or(|kept| kept.lineage != self.lineage || kept.last < self.last) {
            let body = encode(self);
            bytes = [&XxHash3_64::oneshot(&body).to_le_bytes()[..], &body].concat();
        }
        // Even the same bytes are written again, since they may be [only in the cache](super::cache).
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_data()
    }

    /// Removes the file for good. Blocks.
    pub fn void(path: &Path) -> io::Result<()> {
        let unless_absent = |error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        };
        fs::remove_file(path).or_else(unless_absent)?;
        // An earlier try may have removed it, and failed to sync that.
        File::open(path.with_file_name(".")).and_then(|folder| folder.sync_all()).or_else(unless_absent)
    }
}
