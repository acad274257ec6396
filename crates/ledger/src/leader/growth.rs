//! When the votes may be spread anew over a cluster that grows. Pure: the time is passed in.
//!
//! Every member dials each new voter, and the best places for the votes change as members join. So in a large cluster sound
//! voters keep their seats until the joins have ceased, or have gone on for long.

use std::time::{Duration, Instant};

use crate::pace::FEW_MEMBERS;

/// Amid joins, the votes move at most once in this many failure timeouts.
const DEFERRED_FOR: u32 = 30;

pub struct Growth {
    timeout: Duration,
    /// When the present spell of joins began or last moved the votes, and when it last went on.
    spell: Option<(Instant, Instant)>,
}

impl Growth {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, spell: None }
    }

    /// Takes in how many members there were `before`, and how many there are now.
    pub fn note(&mut self, before: usize, members: usize, now: Instant) {
        self.spell.take_if(|(_, last)| now - *last > self.timeout);
        if members > before.max(FEW_MEMBERS) {
            self.spell = Some((self.spell.map_or(now, |(began, _)| began), now));
        }
    }

    pub fn note_move(&mut self, now: Instant) {
        self.spell.iter_mut().for_each(|(began, _)| *began = now);
    }

    pub fn defers_spreading(&self, now: Instant) -> bool {
        self.spell.is_some_and(|(began, _)| now - began < self.timeout * DEFERRED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endless_joins_move_the_votes_only_every_two_minutes_and_once_after_the_last() {
        let (mut growth, zero) = (Growth::new(Duration::from_secs(4)), Instant::now());
        let members = |second: u64| 100 + second.min(300) as usize;
        let moves = (1..=305).filter(|&second| {
            let now = zero + Duration::from_secs(second);
            growth.note(members(second - 1), members(second), now);
            let may_move = !growth.defers_spreading(now);
            if may_move {
                growth.note_move(now);
            }
            may_move
        });
        assert_eq!(Vec::from_iter(moves), [121, 241, 305]);
    }
}
