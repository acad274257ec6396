//! Whether the far end of a link is answering. No clock: time is a count of ticks, so a process that was
//! itself paused does not blame its peers for the time that it missed.

use std::time::Duration;

pub(crate) const TICK: Duration = Duration::from_millis(250);
/// Diallers close their idle connections; this clears up after those that vanished.
pub(crate) const FORSAKEN: Duration = Duration::from_secs(300);

/// Parcels are acknowledged this many ticks later than calls, so that one sign of life serves many. Each costs two packets,
/// as a small parcel does. A silent link is noticed that much later.
pub(crate) const PARCELS_GRACE: u32 = 3;

/// A link in use is asked for a sign of life after a second without one, if anybody waits for that.
const PING: u32 = 4;
/// The greatest [patience](Pulse::patience). A silence is forgotten once a link has been out of use, so it must not be longer.
pub(crate) const MOST_PATIENCE: u32 = 6;
/// A link is in use for ten seconds after it was last wanted.
const IN_USE: u32 = 40;
/// Its last answer vouches for its path for half a minute.
const LATELY: u32 = 120;
/// It is closed after two minutes.
const IDLE: u32 = 480;

#[derive(Default)]
pub(crate) struct Pulse {
    since_wanted: u32,
    since_heard: u32,
    /// For how many more ticks somebody cares whether the far end answers.
    watched_for: u32,
    /// By how many ticks the far end may put an answer off.
    pub grace: u32,
    /// Ticks since the oldest frame that nothing has come back for.
    unanswered: Option<u32>,
    /// Whether all that was sent since the last answer is one [held](Self::excuse) request.
    is_excused: bool,
    /// By how many ticks the last answer was overdue.
    lag: u32,
    /// How many times as long as usual the far end may be silent. Zero counts as one.
    pub patience: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Due {
    Nothing,
    Ping,
    /// Nobody answers and nobody cares: let go of what is queued.
    Abandon,
    Close,
}

impl Pulse {
    pub fn wanted(&mut self) {
        self.since_wanted = 0;
    }

    /// Keeps the pings going for a second.
    pub fn watched(&mut self) {
        (self.since_wanted, self.watched_for) = (0, PING + 1);
    }

    /// Whether a ping would tell anything: somebody has asked and no answer is on its way, or one is long overdue.
    pub fn is_watched(&self) -> bool {
        self.watched_for > 0 && self.unanswered.is_none() || self.overdue() >= PING
    }

    fn between_pings(&self) -> u32 {
        PING * self.patience.max(1)
    }

    fn overdue(&self) -> u32 {
        self.unanswered.map_or(0, |ticks| ticks.saturating_sub(self.grace))
    }

    pub fn sent(&mut self) {
        self.unanswered.get_or_insert(0);
        self.is_excused = false;
    }

    /// Lets the far end hold a request for a second without a sign of life, if it has just answered. Returns whether it may.
    /// Otherwise the request counts as [sent](Self::sent), so no series of them can hide a silence.
    pub fn excuse(&mut self) -> bool {
        self.is_excused = self.since_heard == 0 && self.unanswered.is_none() && !self.is_excused;
        self.is_excused
    }

    pub fn heard(&mut self) {
        if self.unanswered.is_some() {
            self.lag = self.overdue();
        }
        (self.since_heard, self.unanswered, self.is_excused) = (0, None, false);
    }

    pub fn silence(&self) -> Duration {
        TICK * self.overdue()
    }

    /// How late the last answer came.
    pub fn lag(&self) -> Duration {
        TICK * self.lag
    }

    /// Whether something was sent since the last answer.
    pub fn is_unanswered(&self) -> bool {
        self.unanswered.is_some()
    }

    pub fn is_in_use(&self) -> bool {
        self.since_wanted < IN_USE
    }

    /// Whether the far end answered not long ago, and owes no answer for long.
    pub fn is_lively(&self) -> bool {
        self.since_heard < LATELY && self.overdue() < PING
    }

    /// Whether the far end has answered in the last two seconds of its patience.
    pub fn is_fresh(&self) -> bool {
        self.since_heard < 2 * self.between_pings()
    }

    pub fn tick(&mut self) -> Due {
        self.since_wanted = self.since_wanted.saturating_add(1);
        self.watched_for = self.watched_for.saturating_sub(1);
        self.since_heard = self.since_heard.saturating_add(1);
        self.unanswered = self.unanswered.map(|ticks| ticks.saturating_add(1));
        if self.is_in_use() {
            // Four ticks can be less than a second.
            let (heard, pause) = (self.since_heard, self.between_pings());
            let is_due = if self.is_excused { heard > pause } else { heard.is_multiple_of(pause) };
            if is_due { Due::Ping } else { Due::Nothing }
        } else if self.since_heard < IN_USE {
            Due::Nothing
        } else if self.since_wanted < IDLE {
            self.unanswered = None;
            Due::Abandon
        } else {
            Due::Close
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_runs_from_the_first_unanswered_frame() {
        let mut pulse = Pulse::default();
        pulse.tick();
        assert_eq!(pulse.silence(), Duration::ZERO);
        for _ in 0..3 {
            pulse.sent();
            pulse.tick();
        }
        assert_eq!(pulse.silence(), 3 * TICK);
        pulse.heard();
        assert_eq!(pulse.silence(), Duration::ZERO);
    }

    #[test]
    fn a_held_request_puts_the_ping_off_until_a_second_is_surely_over_but_only_after_an_answer() {
        let mut pulse = Pulse::default();
        pulse.heard();
        assert!(pulse.excuse());
        assert!((0..PING).all(|_| pulse.tick() == Due::Nothing));
        assert_eq!((pulse.tick(), pulse.silence()), (Due::Ping, Duration::ZERO));
        assert!(!pulse.excuse());
        pulse.heard();
        assert!(pulse.excuse() && !pulse.excuse());
    }

    #[test]
    fn an_unwanted_link_goes_quiet_and_then_closes() {
        let mut pulse = Pulse::default();
        let mut life: Vec<_> = (0..IDLE).map(|_| pulse.tick()).filter(|due| *due != Due::Nothing).collect();
        life.dedup();
        assert_eq!(life, [Due::Ping, Due::Abandon, Due::Close]);
    }

    #[test]
    fn a_link_is_watched_only_while_somebody_asks_or_an_answer_is_overdue() {
        let after = |start: fn(&mut Pulse), ticks| {
            let mut pulse = Pulse { grace: PARCELS_GRACE, ..Pulse::default() };
            start(&mut pulse);
            (0..ticks).for_each(|_| _ = pulse.tick());
            pulse.is_watched()
        };
        let ticks = [1, PING, PING + PARCELS_GRACE];
        assert_eq!(ticks.map(|ticks| after(Pulse::wanted, ticks)), [false; 3]);
        assert_eq!(ticks.map(|ticks| after(Pulse::watched, ticks)), [true, true, false]);
        assert_eq!(ticks.map(|ticks| after(Pulse::sent, ticks)), [false, false, true]);
    }

    #[test]
    fn a_slow_transfer_keeps_its_link() {
        let mut pulse = Pulse::default();
        for _ in 0..2 * IDLE {
            pulse.heard();
            assert_eq!(pulse.tick(), Due::Nothing);
        }
    }
}
