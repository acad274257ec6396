//! Keeps one owner's long tasks from stalling the other owners.
//!
//! Workers change hands only between tasks, and a few tasks take minutes. While all workers are held like that, each owner who
//! has none of them gets a further thread, a *stand-in*. The system then shares the cores between them all.

use std::collections::BTreeMap;

/// Workers count as held once none has been free for this many [ticks](crate::run::TICK).
const PATIENCE: u32 = 8;

/// Whom a node's threads work for. Stand-ins are numbered after the workers.
#[derive(Default)]
pub(crate) struct Roster {
    /// A worker is here during a task, and a stand-in for all its life.
    owners: BTreeMap<usize, u64>,
    ticks_held: u32,
}

impl Roster {
    /// A worker was free, and has taken a task of this owner, if of any.
    pub fn assign(&mut self, worker: usize, owner: Option<u64>) {
        self.ticks_held = 0;
        self.dismiss(worker);
        self.owners.extend(owner.map(|owner| (worker, owner)));
    }

    pub fn dismiss(&mut self, thread: usize) {
        self.owners.remove(&thread);
    }

    pub fn tick(&mut self, workers: usize) {
        self.ticks_held += u32::from(self.owners.range(..workers).count() == workers);
    }

    pub fn are_workers_held(&self) -> bool {
        self.ticks_held >= PATIENCE
    }

    /// The number of a new stand-in, if an owner who has work to do is due one.
    pub fn hire(&mut self, owner: u64) -> Option<usize> {
        if !self.are_workers_held() || self.owners.values().any(|&served| served == owner) {
            return None;
        }
        let number = self.owners.last_key_value()?.0 + 1;
        self.owners.insert(number, owner);
        Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_other_owner_gets_one_stand_in_and_only_while_all_workers_are_held() {
        let mut roster = Roster::default();
        let mut hired_after = |worker, ticks| {
            roster.assign(worker, Some(7));
            (0..ticks).for_each(|_| roster.tick(2));
            [7, 8, 8, 9].map(|owner| roster.hire(owner))
        };
        assert_eq!(hired_after(0, PATIENCE), [None; 4]);
        assert_eq!(hired_after(1, PATIENCE - 1), [None; 4]);
        assert_eq!(hired_after(1, PATIENCE - 1), [None; 4]);
        assert_eq!(hired_after(1, PATIENCE), [None, Some(2), None, Some(3)]);
    }
}
