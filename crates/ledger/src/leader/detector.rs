//! Which members have gone silent. Pure: the time is passed in.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use record::MemberId;
use record::admission::Health;

/// When many fall silent at once the fault is more likely the leader's, and it waits this much longer.
const MASS_SILENCE_FACTOR: u32 = 3;

/// What one leader has heard since it took office. Nobody is silent from before that, unless missed.
pub struct Detector {
    timeout: Duration,
    began: Instant,
    last_mass_silence: Option<Instant>,
    heard: HashMap<MemberId, Heard>,
    missed: Option<(MemberId, Instant)>,
}

#[derive(Clone, Copy)]
struct Heard {
    at: Instant,
    can_vote: bool,
    health: Health,
}

impl Detector {
    pub fn new(timeout: Duration, now: Instant) -> Self {
        Self { timeout, began: now, last_mass_silence: None, heard: HashMap::new(), missed: None }
    }

    pub fn hear(&mut self, member: MemberId, can_vote: bool, now: Instant) {
        self.heard.insert(member, Heard { at: now, can_vote, health: self.health(member) });
        self.missed.take_if(|(missed, _)| *missed == member);
    }

    /// Keeps what a member that was just heard says of its health.
    pub fn note_health(&mut self, member: MemberId, health: Health) {
        self.heard.entry(member).and_modify(|heard| heard.health = health);
    }

    pub fn health(&self, member: MemberId) -> Health {
        self.heard.get(&member).map(|heard| heard.health).unwrap_or_default()
    }

    /// Takes the voters' word that a member has been silent `since`. That is beyond this leader's self-doubt.
    pub fn miss(&mut self, member: MemberId, since: Instant) {
        self.missed = Some((member, since)).filter(|_| !self.heard.contains_key(&member));
    }

    /// Whether it has missed no more than one heartbeat.
    pub fn is_answering(&self, member: MemberId, now: Instant) -> bool {
        self.heard.get(&member).is_some_and(|heard| now - heard.at < self.timeout / 2)
    }

    pub fn disk_has_failed(&self, member: MemberId) -> bool {
        self.heard.get(&member).is_some_and(|heard| !heard.can_vote)
    }

    /// The members to evict.
    pub fn overdue(&mut self, members: &[MemberId], now: Instant) -> Vec<MemberId> {
        let longest = self.timeout * MASS_SILENCE_FACTOR;
        self.heard.retain(|_, heard| now - heard.at < longest * 2);
        let silence = |id: &MemberId| now - self.heard.get(id).map_or(self.began, |heard| heard.at);
        let quiet = members.iter().filter(|id| silence(id) > self.timeout / 2).count();
        if quiet > (members.len() / 3).max(3) {
            self.last_mass_silence = Some(now);
        }
        // The doubt outlasts its cause, or the last third of a crowd that is coming back would be evicted.
        let in_doubt = self.last_mass_silence.is_some_and(|at| now - at < self.timeout);
        let limit = if in_doubt { longest } else { self.timeout };
        let missed = self.missed.filter(|&(_, since)| now - since > self.timeout).map(|(member, _)| member);
        members.iter().filter(|&&id| silence(&id) > limit || missed == Some(id)).copied().collect()
    }
}
