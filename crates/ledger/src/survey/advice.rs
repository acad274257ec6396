//! What a node that waits at the gate tells the operator. Pure.
//!
//! A forced recovery gives up data, so it is advised only on evidence that no election can end the wait. Silence is no such
//! evidence: a voter that does not answer may be slow, or be at work on the far side of a cut. Nor is a refused connection
//! from another machine, since a firewall gives the same answer.
//! See `journal/bugs/harmful-advice.md`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use record::Error;

/// What one round of questions has shown.
pub struct Evidence {
    pub me: SocketAddr,
    pub voters: BTreeSet<SocketAddr>,
    /// The nodes whose disks were heard, this one among them.
    pub heard: BTreeSet<SocketAddr>,
    /// The addresses whose machines answered that nothing listens there.
    pub stopped: BTreeSet<SocketAddr>,
    /// Whether a leader has lately answered this node.
    pub is_led: bool,
}

impl Evidence {
    fn shows_a_standstill(&self) -> bool {
        let is_accounted_for = |voter: &SocketAddr| {
            self.heard.contains(voter) || self.stopped.contains(voter) && voter.ip().is_loopback()
        };
        let hears_most = 2 * self.voters.intersection(&self.heard).count() > self.voters.len();
        // The voters may be able to elect a leader although a node that is not yet one of them has to wait.
        let is_voter = self.voters.contains(&self.me);
        !self.is_led && is_voter && hears_most && self.voters.iter().all(is_accounted_for)
    }

    /// Whether the `absent` voters are most likely not running: their machines refuse connections, while more nodes answer.
    fn shows_stopped(&self, absent: &[SocketAddr]) -> bool {
        !self.is_led
            && absent.iter().all(|it| self.stopped.contains(it))
            && self.heard.len() > self.stopped.len()
    }
}

/// Since when every round has shown that the cluster cannot go on by itself.
#[derive(Default)]
pub struct Standstill(Option<Instant>);

impl Standstill {
    /// Takes in a round that left the gate shut. Returns whether the standstill has outlasted `patience`.
    pub fn is_proved(&mut self, evidence: &Evidence, now: Instant, patience: Duration) -> bool {
        self.0 = evidence.shows_a_standstill().then(|| self.0.unwrap_or(now));
        self.0.is_some_and(|since| now - since > patience)
    }
}

/// Why the gate is shut, if there is anything to say. Only the reasons for a proved standstill advise a recovery.
pub fn reason(
    absent: Vec<SocketAddr>,
    evidence: &Evidence,
    is_first_start: bool,
    is_proved: bool,
) -> Option<Error> {
    match () {
        _ if absent.is_empty() => is_proved.then_some(Error::TooFewLogs),
        _ if is_first_start => Some(Error::FirstVotersAwaited(absent)),
        _ if is_proved => Some(Error::VotersStopped(absent)),
        _ if evidence.shows_stopped(&absent) => Some(Error::VotersNotRunning(absent)),
        _ => Some(Error::VotersAwaited(absent)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(8);

    fn nodes(ports: &[u16]) -> BTreeSet<SocketAddr> {
        ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect()
    }

    /// What node 1 has learnt of five voters.
    fn round(heard: &[u16], stopped: &[u16]) -> Evidence {
        let (me, voters) = (([127, 0, 0, 1], 1).into(), nodes(&[1, 2, 3, 4, 5]));
        Evidence { me, voters, heard: nodes(heard), stopped: nodes(stopped), is_led: false }
    }

    /// Whether a recovery is advised after these rounds, which are five seconds apart.
    fn advises_recovery(rounds: &[&Evidence]) -> bool {
        let (mut standstill, start) = (Standstill::default(), Instant::now());
        let times = (0..).map(|nth| start + Duration::from_secs(5 * nth));
        let proofs = rounds.iter().zip(times).map(|(round, now)| standstill.is_proved(round, now, PATIENCE));
        let is_proved = Vec::from_iter(proofs).pop().unwrap();
        let last = rounds.last().unwrap();
        let absent = last.voters.difference(&last.heard).copied().collect();
        reason(absent, last, false, is_proved).is_some_and(|why| why.to_string().contains("cholla recover"))
    }

    #[test]
    fn only_a_lasting_standstill_is_a_reason_to_recover() {
        let (stopped, silent) = (round(&[1, 2, 3], &[4, 5]), round(&[1, 2, 3], &[4]));
        assert!(advises_recovery(&[&stopped; 3]));
        assert!(advises_recovery(&[&round(&[1, 2, 3, 4, 5], &[]); 3]));
        assert!(!advises_recovery(&[&stopped; 2]));
        assert!(!advises_recovery(&[&stopped, &silent, &stopped, &stopped]));
    }

    #[test]
    fn a_stopped_voter_is_named_as_such_unless_this_node_may_be_the_one_cut_off() {
        let says_stopped = |heard, stopped| {
            let evidence = Evidence { voters: nodes(&[1, 5]), ..round(heard, stopped) };
            let why = reason(Vec::from_iter(nodes(&[5])), &evidence, false, false);
            matches!(why, Some(Error::VotersNotRunning(_)))
        };
        assert!(says_stopped(&[1, 2, 3, 4], &[5]));
        assert!(!says_stopped(&[1, 2, 3, 4], &[]) && !says_stopped(&[1, 2], &[3, 4, 5]));
    }

    #[test]
    fn a_refusal_by_another_machine_is_no_reason_to_recover() {
        let (mut evidence, distant) = (round(&[1, 2, 3, 4], &[]), SocketAddr::from(([10, 0, 0, 5], 5)));
        evidence.voters = evidence.heard.iter().copied().chain([distant]).collect();
        evidence.stopped.insert(distant);
        assert!(!advises_recovery(&[&evidence; 100]));
    }

    #[test]
    fn a_node_that_cannot_know_advises_no_recovery() {
        let has_not_heard = round(&[1, 2, 3], &[4]);
        let is_behind_a_firewall = round(&[1, 2], &[3, 4, 5]);
        let has_a_leader = Evidence { is_led: true, ..round(&[1, 2, 3], &[4, 5]) };
        let is_no_voter_yet = Evidence { me: ([127, 0, 0, 1], 6).into(), ..round(&[1, 2, 3, 6], &[4, 5]) };
        for evidence in [has_not_heard, is_behind_a_firewall, has_a_leader, is_no_voter_yet] {
            assert!(!advises_recovery(&[&evidence; 100]));
        }
    }
}
