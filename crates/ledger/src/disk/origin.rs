//! Telling the ledger's file from a copy of it.
//!
//! A voter notes in its file which file that is. A copy that was put back has another number or date of birth, and may be
//! old, so the gate asks more of it. A disk that is rolled back in place does not show. See `journal/bugs/two-bad-disks.md`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// What tells a file or a folder from any copy of it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    inode: u64,
    /// Numbers are given out again. Not every file system keeps this.
    born: Option<Duration>,
}

impl Origin {
    /// Blocks.
    pub fn of(path: &Path) -> io::Result<Self> {
        let file = path.metadata()?;
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        Ok(Self { inode: file.ino(), born })
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.inode, self.born.unwrap_or_default().as_nanos())
    }
}
