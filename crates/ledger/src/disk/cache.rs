//! The system's cache of a file, which cannot be trusted after a failed sync.
//!
//! Linux reports the failure once, and keeps the pages as if they were on the disk. Later readings get them, and later syncs
//! succeed without writing them. See `journal/bugs/failed-sync.md`.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileExt;

use super::pulse::Pulse;

/// A multiple of the longest run of pages that the system caches as one, since it drops no part of such a run.
const CHUNK: usize = 4 << 20;
const BLOCK: usize = 4096;

/// Drops the first `bytes` of a file, or all of it, from the system's cache. A reading then shows what the disk holds.
/// Pages that have yet to be written stay.
pub fn uncache(file: &File, bytes: Option<NonZero<u64>>) {
    uncache_from(file, 0, bytes);
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn uncache_from(file: &File, offset: u64, bytes: Option<NonZero<u64>>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, offset, bytes, rustix::fs::Advice::DontNeed);
}

/// Makes the cache of a file agree with the disk. Nobody else may be writing to it.
///
/// A block whose write has failed may not even be readable from the disk. That one is written again, from the cache.
pub(super) fn reload(file: &File, pulse: &Pulse) -> io::Result<()> {
    // Whether this succeeds or fails, no page is left waiting to be written, so all can be dropped.
    drop(pulse.during(|| file.sync_data()));
    let read =
        |bytes: &mut [u8], offset: usize| pulse.during(|| file.read_exact_at(bytes, offset as u64)).is_ok();
    let (length, mut is_mended) = (file.metadata()?.len() as usize, false);
    let (mut cached, mut stored) = (vec![0; length.min(CHUNK)], vec![0; length.min(CHUNK)]);
    for start in (0..length).step_by(CHUNK) {
        let cached = &mut cached[..CHUNK.min(length - start)];
        let is_cached = read(cached, start);
        pulse.during(|| uncache_from(file, start as u64, NonZero::new(CHUNK as u64)));
        if is_cached && !read(&mut stored[..cached.len()], start) {
            for (offset, block) in (start..).step_by(BLOCK).zip(cached.chunks(BLOCK)) {
                if !read(&mut stored[..block.len()], offset) {
                    pulse.during(|| file.write_all_at(block, offset as u64))?;
                    is_mended = true;
                }
            }
        }
    }
    if is_mended { pulse.during(|| file.sync_data()) } else { Ok(()) }
}
