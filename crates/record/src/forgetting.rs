//! Choosing which deleted datasets are [forgotten](Remains).

use std::collections::BTreeSet;

use crate::record::{Digest, MemberId};
use crate::state::{Command, Remains, State};

/// Fewer remains than this are left alone.
const FEW: usize = 1_000;
/// Keeps a command short.
const MOST_AT_ONCE: usize = 4_096;

/// What a leader has seen since it took office.
#[derive(Default)]
pub struct Forgetting {
    /// The members at the last look, and how many had been lost.
    members: Option<(BTreeSet<MemberId>, u64)>,
    /// The files that existed when a member went, or before this leader's time.
    astray: BTreeSet<Digest>,
    /// The remains at the end of the last round.
    earlier: Remains,
}

impl Forgetting {
    pub fn look(&mut self, state: &State) {
        let (members, losses) = (BTreeSet::from_iter(state.members().map(|it| it.peer.id)), state.census().1);
        if self.members.as_ref().is_none_or(|before| before.1 != losses || !before.0.is_subset(&members)) {
            self.astray = state.known_files();
        }
        self.members = Some((members, losses));
    }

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
            astray: Vec::new(),
        });
        let of_files = files.chunks(MOST_AT_ONCE).map(|some| Command::Forget {
            remains: Remains { files: some.iter().copied().collect(), ..Remains::default() },
            astray: some.iter().map(|file| file.0).filter(|hash| self.astray.contains(hash)).collect(),
        });
        of_datasets.chain(of_files).collect()
    }
}
