//! Marks of how far the history has come, by which a node can tell later that it has gone back.
//!
//! An index of the log would not do, since an older log soon grows past it again. A mark grows with each command that a node
//! sends, and each new leader first skips it to the clock. So a record never passes a mark that it has lost.

use serde::{Deserialize, Serialize};

use super::numbering::Numbering;

/// The marks of earlier leaders than these count as lost.
const MOST_LEADERS: usize = 1000;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks {
    steps: usize,
    numbering: Numbering,
}

impl Marks {
    pub fn step(&mut self) {
        self.steps += 1;
    }

    pub fn skip(&mut self, clock: u64) {
        self.step();
        self.numbering.skip(self.steps, clock);
        self.numbering.keep_last(MOST_LEADERS);
    }

    pub fn latest(&self) -> u64 {
        self.numbering.id(self.steps)
    }

    pub fn has_passed(&self, mark: u64) -> bool {
        self.numbering.position(mark).is_some_and(|step| step <= self.steps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_record_never_passes_a_lost_mark() {
        let mut newer = Marks::default();
        newer.skip(1000);
        let mut older = newer.clone();
        newer.step();
        let lost = newer.latest();
        newer.skip(2000);
        let passed = |it: &Marks| [1000, lost, newer.latest()].map(|mark| it.has_passed(mark));
        assert_eq!((passed(&newer), passed(&older)), ([true; 3], [true, false, false]));
        older.skip(3000);
        (0..10_000).for_each(|_| older.step());
        assert_eq!(passed(&older), [true, false, false]);
    }
}
