//! The files that a node is about to save.
//!
//! A folder's [note](super::history) counts the deletions that were carried out there. A deleted file that turns up in spite of
//! that is taken for a later upload which the ledger has lost, and is set aside. So no copy may arrive behind the count's back:
//! a save first asks whether its file has been deleted, and from before that question the sweep treats the file as present.

use std::sync::Arc;

use ledger::Digest;
use parking_lot::Mutex;

/// It has a file once for each of its saves.
#[derive(Clone, Default)]
pub(super) struct Pending(Arc<Mutex<Vec<Digest>>>);

/// The file is pending until this is dropped.
pub(super) struct PendingSave(Pending, Digest);

impl Pending {
    pub fn add(&self, hash: Digest) -> PendingSave {
        self.0.lock().push(hash);
        PendingSave(self.clone(), hash)
    }

    pub fn files(&self) -> Vec<Digest> {
        self.0.lock().clone()
    }
}

impl Drop for PendingSave {
    fn drop(&mut self) {
        let mut files = self.0.0.lock();
        if let Some(place) = files.iter().position(|hash| *hash == self.1) {
            files.swap_remove(place);
        }
    }
}
