//! The datasets that can never have a stored form.

use std::collections::VecDeque;

use ledger::Digest;
use likelihood::NotStored;
use parking_lot::Mutex;

/// How many of them a node remembers.
const MOST_UNSUITED: usize = 256;

/// The newest first.
#[derive(Default)]
pub struct Unsuited(Mutex<VecDeque<Digest>>);

impl Unsuited {
    pub fn contains(&self, dataset: &Digest) -> bool {
        self.0.lock().contains(dataset)
    }

    /// Remembers the dataset if the cause lies in its sites. A disk that is full now may have room for the next run.
    pub fn note(&self, dataset: Digest, why: &NotStored) {
        if matches!(why, NotStored::Repeats) {
            let mut datasets = self.0.lock();
            datasets.push_front(dataset);
            datasets.truncate(MOST_UNSUITED);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use super::*;

    #[test]
    fn a_full_disk_is_not_held_against_a_dataset() {
        let (unsuited, dataset) = (Unsuited::default(), [1; 32]);
        unsuited.note(dataset, &NotStored::Disk(ErrorKind::StorageFull.into()));
        assert!(!unsuited.contains(&dataset));
        unsuited.note(dataset, &NotStored::Repeats);
        assert!(unsuited.contains(&dataset));
    }
}
