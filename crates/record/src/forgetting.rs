//! Choosing which deleted datasets are [forgotten](Remains).

use crate::state::{Command, Remains, State};

/// Fewer remains than this are left alone.
const FEW: usize = 1_000;
/// Keeps a command short.
const MOST_AT_ONCE: usize = 4_096;

/// What a leader has seen since it took office.
#[derive(Default)]
pub struct Forgetting {
    /// The remains at the end of the last round.
    earlier: Remains,
}

impl Forgetting {
    /// Forgets what has lain for the whole round.
    pub fn end_round(&mut self, state: &State) -> Vec<Command> {
        let earlier = std::mem::replace(&mut self.earlier, state.remains());
        if earlier.datasets.len().max(earlier.files.len()) < FEW {
            return Vec::new();
        }
        let datasets = Vec::from_iter(earlier.datasets);
        let files = Vec::from_iter(earlier.files.intersection(&self.earlier.files).copied());
        let of_datasets = datasets.chunks(MOST_AT_ONCE).map(|some| Command::Forget {
            remains: Remains { datasets: some.iter().copied().collect(), ..Remains::default() },
        });
        let of_files = files.chunks(MOST_AT_ONCE).map(|some| Command::Forget {
            remains: Remains { files: some.iter().copied().collect(), ..Remains::default() },
        });
        of_datasets.chain(of_files).collect()
    }
}
