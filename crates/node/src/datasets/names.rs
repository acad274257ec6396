//! Making the names of files last. Many copies are saved at once, and one sync of their folder serves them all.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct Names {
    /// How many syncs have begun.
    begun: AtomicU64,
    /// The number of the last that succeeded. Held during a sync.
    done: Mutex<u64>,
}

impl Names {
    /// Returns once the names that are now in a `folder`, and its own, would survive a loss of power. Blocks.
    pub fn sync(&self, folder: &Path) -> io::Result<()> {
        let too_early = self.begun.load(SeqCst);
        let mut done = self.done.lock();
        if *done <= too_early {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            File::open(folder)?.sync_all()?;
            File::open(folder.join(".."))?.sync_all()?;
            *done = number;
        }
        Ok(())
    }
}
