//! How often a member calls the voters.
//!
//! Whatever a member does regularly, it does less often in a large cluster, so that all members together ask no more of a voter
//! than a few hundred would. The voters themselves are few, and keep the usual pace. See `journal/decisions/thousand-members.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::context::Context;

/// So many members send a heartbeat each beat. More send them at up to twice that interval, or three times while they have no run.
const BEATING_MEMBERS: usize = 500;
/// So many can search for a leader at the usual pace, without keeping the voters from electing one.
const SEARCHING_MEMBERS: usize = 250;
/// So many can do their chores at the usual pace, and dial a slow voter again as soon as any other node.
pub const FEW_MEMBERS: usize = 50;

/// The longest that a member pauses between its calls in an outage.
pub fn longest_backoff(failure_timeout: Duration, members: usize) -> Duration {
    stretched(failure_timeout / 2, members, SEARCHING_MEMBERS)
}

/// The time between the heartbeats of one of so many `members`, while their answers are punctual.
pub fn usual_interval(beat: Duration, members: usize, is_idle: bool) -> Duration {
    let at_work = stretched(beat, members, BEATING_MEMBERS).min(beat * 2);
    // No work waits for an idle member that has died.
    if is_idle { at_work * 2 - beat } else { at_work }
}

/// The `usual` interval for up to so many `unpaced` members, and beyond that in proportion to their number.
fn stretched(usual: Duration, members: usize, unpaced: usize) -> Duration {
    usual.mul_f64(members.max(unpaced) as f64 / unpaced as f64)
}

impl Context {
    /// Takes the count of the members from the answer to a heartbeat, if it has one.
    pub fn note_members(&self, members: Option<usize>) {
        self.has_leaders_count.store(members.is_some(), Relaxed);
        members.into_iter().for_each(|members| self.set_members(members));
    }

    /// The nodes that call a voter will do for the members, where the leader does not count them.
    pub fn note_callers(&self, callers: usize) {
        if !self.may_choose_hold() {
            self.set_members(callers);
        }
    }

    /// Whether the voters can read a heartbeat that says [how long it may be held](crate::wire::Beat::hold).
    pub fn may_choose_hold(&self) -> bool {
        self.has_leaders_count.load(Relaxed)
    }

    fn set_members(&self, members: usize) {
        self.members.store(members, Relaxed);
        self.endpoint.set_patience(self.crowd().div_ceil(FEW_MEMBERS) as u32);
    }

    /// The number of members that this node paces itself by.
    fn crowd(&self) -> usize {
        if self.is_a_voter() { 0 } else { self.members.load(Relaxed) }
    }

    /// Whether this node is one of so many that it must spare the voters all calls that it can.
    pub fn is_in_a_crowd(&self) -> bool {
        self.crowd() > FEW_MEMBERS
    }

    /// The time between this node's heartbeats.
    pub fn beat_interval(&self) -> Duration {
        self.usual_interval() + self.relief()
    }

    /// How much longer than usual this node lets its heartbeats be held, because their answers were late.
    ///
    /// A leader that cannot keep up has a queue, in which its quorum's answers wait too. A crowd that calls less often empties that
    /// queue, before anyone has to take the leader for lost.
    pub fn relief(&self) -> Duration {
        (*self.relief.lock()).min(self.spread() * 3 / 4)
    }

    /// Takes in by how much the answer to a heartbeat was late.
    pub fn note_lateness(&self, lateness: Duration) {
        let relief = if self.may_choose_hold() { self.relief() / 2 + lateness } else { Duration::ZERO };
        *self.relief.lock() = relief;
    }

    fn usual_interval(&self) -> Duration {
        let crowd = if self.may_choose_hold() { self.crowd() } else { 0 };
        usual_interval(self.config.beat(), crowd, self.is_idle.load(Relaxed))
    }

    /// The time over which the members spread calls that would otherwise come all at once. Those would fill the leader's queue,
    /// in which its quorum's answers wait too. It is the usual interval between heartbeats in a large cluster, and nothing in a small one.
    pub fn spread(&self) -> Duration {
        let share = self.crowd().saturating_sub(FEW_MEMBERS) as f64 / (2 * FEW_MEMBERS) as f64;
        self.usual_interval().mul_f64(share.min(1.0))
    }

    /// A random time within the [spread](Self::spread).
    pub fn stagger(&self) -> Duration {
        self.spread().mul_f64(rand::random())
    }

    /// The pause between two rounds of a chore that calls a voter. In a small cluster it is the `usual` one.
    pub fn between_chores(&self, usual: Duration) -> Duration {
        match stretched(usual, self.crowd(), FEW_MEMBERS) {
            // Or nodes that started together would keep calling together.
            pause if pause > usual => pause.mul_f64(rand::random_range(0.75..1.25)),
            _ => usual,
        }
    }

    /// How much longer than usual this node waits between its calls for a leader. It grows with an outage.
    pub fn backoff(&self) -> Duration {
        if self.is_a_voter() {
            return Duration::ZERO;
        }
        let outage = self.last_beat.lock().unwrap_or(self.started).elapsed();
        let overdue = outage.saturating_sub(self.beat_interval() + self.config.beat());
        (overdue / 2).min(longest_backoff(self.config.failure_timeout, self.crowd()))
    }
}

#[cfg(test)]
mod tests {
    use transport::{Endpoint, Secret};

    use super::*;
    use crate::disk::folder::Folder;
    use crate::{Config, Profile};

    #[tokio::test]
    async fn a_thousand_members_call_no_more_often_than_a_few_hundred_would() {
        let secret = Secret::new("a secret for this test only").unwrap();
        let endpoint = Endpoint::bind(([127, 0, 0, 1], 0).into(), None, secret).await.unwrap();
        let config = Config {
            failure_timeout: Duration::from_millis(4),
            ..Config::new(Vec::new(), Profile::default())
        };
        let mut context = Context::new(config, endpoint, &Folder::default());
        context.started -= Duration::from_secs(1);
        let calls_a_second = |pause: fn(&Context) -> Duration| {
            [5, 250, 500, 1_000].map(|members| {
                context.note_members(Some(members));
                (members as f64 / pause(&context).as_secs_f64()).round() as usize
            })
        };
        assert_eq!(calls_a_second(Context::backoff), [2_500, 125_000, 125_000, 125_000]);
        assert_eq!(calls_a_second(Context::beat_interval), [5_000, 250_000, 500_000, 500_000]);
        let chores = calls_a_second(|context| context.between_chores(Duration::from_secs(1)));
        assert!(chores[0] == 5 && chores[1..].iter().all(|calls| (40..=67).contains(calls)), "{chores:?}");
    }
}
