//! Which members have gone silent. Pure: the time is passed in.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use record::MemberId;
use record::admission::Health;

use crate::pace::{FEW_MEMBERS, longest_backoff, usual_interval};

/// When many fall silent at once the fault is more likely the leader's, and it waits this much longer.
const MASS_SILENCE_FACTOR: u32 = 3;
/// A silence is held against a member for this many failure timeouts.
const SILENCE_KEPT_FOR: u32 = 4;

/// What one leader has heard since it took office. Nobody is silent from before that, unless missed.
pub struct Detector {
    timeout: Duration,
    began: Instant,
    last_mass_silence: Option<Instant>,
    /// When a member was last heard for the first time, or after it had been quiet.
    last_return: Instant,
    heard: HashMap<MemberId, Heard>,
    missed: Option<(MemberId, Instant)>,
    /// The members that have failed a probe, and have not been heard from since.
    suspects: HashMap<MemberId, Finding>,
    /// When each member's last silence was confirmed, and the one before that.
    silences: HashMap<MemberId, [Option<Instant>; 2]>,
    /// The members whose heartbeats arrive, but which no voter can call. They count as sick, and as unable to vote.
    pub uncallable: HashSet<MemberId>,
}

#[derive(PartialEq)]
enum Finding {
    Unconfirmed,
    Silent,
    Refuses,
}

#[derive(Clone, Copy)]
struct Heard {
    at: Instant,
    /// How much longer than usual its next heartbeat is to take, in a large cluster.
    leeway: Duration,
    /// When the last of its heartbeats that are being held is to be answered. A copy from its search may arrive after a later one.
    held_until: Instant,
    /// Whether it has yet to learn that it has joined.
    is_joining: bool,
    is_idle: bool,
    can_vote: bool,
    health: Health,
    /// The outdated version of its assignments that its heartbeats name, and since when they have.
    stuck_at: Option<(Option<u64>, Instant)>,
}

impl Detector {
    pub fn new(timeout: Duration, now: Instant) -> Self {
        let (heard, suspects, silences, uncallable) = Default::default();
        Self {
            timeout,
            began: now,
            last_mass_silence: None,
            last_return: now,
            heard,
            missed: None,
            suspects,
            silences,
            uncallable,
        }
    }

    pub fn hear(&mut self, member: MemberId, can_vote: bool, now: Instant) {
        if !self.heard.contains_key(&member) || self.is_quiet(member, now) {
            self.last_return = now;
        }
        let (leeway, is_joining, is_idle, health, stuck_at) = Default::default();
        let first =
            Heard { at: now, leeway, held_until: now, is_joining, is_idle, can_vote, health, stuck_at };
        let heard = self.heard.entry(member).or_insert(first);
        (heard.at, heard.can_vote) = (now, can_vote);
        self.note_hold(member, Duration::ZERO);
        self.missed.take_if(|(missed, _)| *missed == member);
        self.acquit(member);
    }

    /// Notes that the heartbeat which was just heard is to be held for this long.
    pub fn note_hold(&mut self, member: MemberId, hold: Duration) {
        self.heard.entry(member).and_modify(|heard| {
            heard.held_until = heard.held_until.max(heard.at + hold);
            heard.leeway = (heard.held_until - heard.at).saturating_sub(self.timeout / 4);
        });
    }

    /// Notes that a heartbeat has been answered which could have been held `until` then.
    pub fn note_answer(&mut self, member: MemberId, until: Instant) {
        self.heard.entry(member).and_modify(|heard| {
            if heard.held_until <= until {
                heard.held_until = heard.at;
            }
        });
    }

    /// Notes whether a member that was just heard has no run.
    pub fn note_idleness(&mut self, member: MemberId, is_idle: bool) {
        self.heard.entry(member).and_modify(|heard| heard.is_idle = is_idle);
    }

    /// Keeps what a member that was just heard says of its health.
    pub fn note_health(&mut self, member: MemberId, health: Health) {
        self.heard.entry(member).and_modify(|heard| heard.health = health);
    }

    /// Notes which version of its assignments a member that was just heard `has`, and which is the `latest`.
    pub fn note_version(&mut self, member: MemberId, has: Option<u64>, latest: Option<u64>) {
        self.heard.entry(member).and_modify(|heard| {
            let before = heard.stuck_at.filter(|&(version, _)| version == has);
            heard.is_joining = has.is_none();
            heard.stuck_at = (has < latest).then(|| before.unwrap_or((has, heard.at)));
        });
    }

    /// Whether its heartbeats arrive, though no voter can call it or their answers have long failed to reach it.
    fn is_deaf(&self, member: MemberId) -> bool {
        let is_stuck =
            |heard: &Heard| heard.stuck_at.is_some_and(|(_, since)| heard.at - since > self.timeout * 2);
        self.uncallable.contains(&member) || self.heard.get(&member).is_some_and(is_stuck)
    }

    pub fn health(&self, member: MemberId) -> Health {
        let stated = self.stated_health(member);
        Health { is_sick: stated.is_sick || self.is_deaf(member), ..stated }
    }

    fn stated_health(&self, member: MemberId) -> Health {
        self.heard.get(&member).map(|heard| heard.health).unwrap_or_default()
    }

    /// Takes the voters' word that a member has been silent `since`. That is beyond this leader's self-doubt.
    pub fn miss(&mut self, member: MemberId, since: Instant) {
        self.missed = Some((member, since)).filter(|_| !self.heard.contains_key(&member));
    }

    /// Whether it has missed no more than one heartbeat, and is not a suspect.
    pub fn is_answering(&self, member: MemberId, now: Instant) -> bool {
        self.heard.get(&member).is_some_and(|heard| now - heard.at < self.timeout / 2 + heard.leeway)
            && !self.suspects.contains_key(&member)
    }

    /// Whether its next heartbeat is overdue by a quarter of their interval. The first is due at once: members that have had no
    /// leader are already calling.
    pub fn is_late(&self, member: MemberId, now: Instant) -> bool {
        let interval = if self.heard.contains_key(&member) { self.timeout / 4 } else { Duration::ZERO };
        self.silence(member, now) > interval + self.timeout / 16
    }

    /// Then the likely cause is an overloaded machine or network, which moving work would only load further.
    pub fn are_many_late(&self, members: &[MemberId], now: Instant) -> bool {
        let late = members.iter().filter(|&&id| self.is_late(id, now) && !self.refuses(id));
        late.count() > members.len().div_ceil(3)
    }

    pub fn has_heard_since(&self, member: MemberId, since: Instant) -> bool {
        self.heard.get(&member).is_some_and(|heard| heard.at > since)
    }

    pub fn has_heard_within(&self, member: MemberId, time: Duration, now: Instant) -> bool {
        self.heard.get(&member).is_some_and(|heard| now - heard.at < time)
    }

    /// Notes that a probe which was sent `at` that time has had no answer.
    pub fn suspect(&mut self, member: MemberId, at: Instant) {
        if !self.has_heard_since(member, at) {
            self.suspects.entry(member).or_insert(Finding::Unconfirmed);
        }
    }

    pub fn acquit(&mut self, member: MemberId) {
        self.suspects.remove(&member);
    }

    /// Notes that nothing listens at the member's address.
    pub fn note_refusal(&mut self, member: MemberId) {
        self.suspects.insert(member, Finding::Refuses);
    }

    pub fn refuses(&self, member: MemberId) -> bool {
        self.suspects.get(&member) == Some(&Finding::Refuses)
    }

    /// Notes that other voters have had no answer either. A silence counts once, however long it lasts.
    pub fn note_silence(&mut self, member: MemberId, now: Instant) {
        if self.suspects.insert(member, Finding::Silent) != Some(Finding::Silent) {
            let silences = self.silences.entry(member).or_default();
            *silences = [Some(now), silences[0]];
        }
    }

    /// Whether it has lately fallen silent twice.
    pub fn stutters(&self, member: MemberId, now: Instant) -> bool {
        let earlier = self.silences.get(&member).and_then(|[_, earlier]| *earlier);
        earlier.is_some_and(|at| now - at < self.timeout * SILENCE_KEPT_FOR)
    }

    fn silence(&self, member: MemberId, now: Instant) -> Duration {
        now.saturating_duration_since(
            self.heard.get(&member).map_or(self.began, |heard| heard.at + heard.leeway),
        )
    }

    fn is_quiet(&self, member: MemberId, now: Instant) -> bool {
        self.silence(member, now) > self.timeout / 2
    }

    /// Whether a crowd has fallen into two parts, of which one is punctual and the other wholly silent. Under an overload, of the
    /// leader or of the members, all would be late by turns.
    fn is_split(&self, members: &[MemberId], now: Instant) -> bool {
        let punctual = members.iter().filter(|&id| self.heard.contains_key(id) && !self.is_late(*id, now));
        members.len() > FEW_MEMBERS
            && now - self.last_return > self.timeout / 2
            && punctual.count() > members.len() / 4
    }

    /// Whether its disk has failed, or the log cannot be sent to it.
    pub fn cannot_vote(&self, member: MemberId) -> bool {
        self.heard.get(&member).is_some_and(|heard| !heard.can_vote) || self.is_deaf(member)
    }

    /// The members to evict.
    pub fn overdue(&mut self, members: &[MemberId], now: Instant) -> Vec<MemberId> {
        // After an outage, a crowd comes back over as long as its members pause between their calls.
        let doubt = longest_backoff(self.timeout, members.len()) + self.timeout / 2;
        let longest = doubt + self.timeout * (MASS_SILENCE_FACTOR - 1);
        self.heard.retain(|_, heard| now - heard.at < longest * 2);
        self.suspects.retain(|id, _| members.contains(id));
        self.silences.retain(|id, _| members.contains(id));
        self.uncallable.retain(|id| members.contains(id));
        let quiet = members.iter().filter(|&&id| self.is_quiet(id, now)).count();
        if quiet > (members.len() / 3).max(3) {
            self.last_mass_silence = Some(now);
        }
        // The doubt outlasts its cause, or the last third of a crowd that is coming back would be evicted.
        let in_doubt =
            self.last_mass_silence.is_some_and(|at| now - at < doubt) && !self.is_split(members, now);
        let limit = if in_doubt { longest } else { self.timeout };
        let missed = self.missed.filter(|&(_, since)| now - since > self.timeout).map(|(member, _)| member);
        // A member misses its answer only after a second hold, which may be the usual one even if the first was short.
        let beat = self.timeout / 4;
        let second =
            |heard: &Heard| heard.leeway.max(usual_interval(beat, members.len(), heard.is_idle) - beat);
        // One that searches for the leader, or joins amid a crowd, pauses for longer.
        let limit_of = |id| match self.heard.get(&id) {
            Some(heard) if heard.is_joining => (limit + second(heard)).max(doubt),
            Some(heard) => limit + second(heard),
            None => limit.max(doubt),
        };
        members
            .iter()
            .filter(|&&id| self.silence(id, now) > limit_of(id) || missed == Some(id))
            .copied()
            .collect()
    }
}
