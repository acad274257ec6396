//! The system's cache of a file, which cannot be trusted after a failed sync.
//!
//! Linux reports the failure once, and keeps the pages as if they were on the disk. Later readings get them, and later syncs
//! succeed without writing them. See `journal/bugs/failed-sync.md`.

use std::fs::File;
use std::num::NonZero;

/// Drops the first `bytes` of a file, or all of it, from the system's cache. A reading then shows what the disk holds.
/// Pages that have yet to be written stay.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn uncache(file: &File, bytes: Option<NonZero<u64>>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, bytes, rustix::fs::Advice::DontNeed);
}
