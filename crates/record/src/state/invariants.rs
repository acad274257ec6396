//! What holds between any two commands. This crate's tests and the simulator assert it after each.
//!
//! A release does not: every voter applies the same command, so one failed assertion would stop them all, at every start.
//! Like a command, the check costs in proportion to the members and the work under way, and not to the history.

use super::State;

impl State {
    pub(super) fn assert_invariants(&self) {
        self.assert_members_are_indexed();
        self.assert_duties_exist();
        self.assert_evaluations_are_in_one_place();
    }

    fn assert_members_are_indexed(&self) {
        assert_eq!(self.by_address.len(), self.members.len(), "an address has one member");
        for (&id, enrolled) in &self.members {
            let peer = enrolled.member.peer;
            assert_eq!((peer.id, self.by_address.get(&peer.address)), (id, Some(&id)));
            assert!(!self.missing.contains(&peer.address), "{peer} is both a member and missing");
        }
        for (&disk, &id) in &self.by_disk {
            assert_eq!(self.member(id).map(|member| member.disk), Some(disk));
        }
        assert!(
            self.replicated || self.members.len().max(self.voters.len()) <= 1,
            "one disk acknowledges for two"
        );
    }

    fn assert_duties_exist(&self) {
        for (&id, enrolled) in &self.members {
            for run in &enrolled.runs {
                assert!(self.runs[run].gang.iter().any(|peer| peer.id == id), "run {run} is another gang's");
            }
            for fit in &enrolled.drives {
                assert!(
                    self.fits[fit].is_open() && !self.undriven.contains(fit),
                    "fit {fit} needs no driver"
                );
            }
        }
    }

    fn assert_evaluations_are_in_one_place(&self) {
        for (&fit, backlog) in &self.active {
            let series = &self.fits[&fit];
            assert!(backlog.len() > 0 && fit <= self.last_fit);
            assert!(series.shelved <= series.settled, "an outcome of fit {fit} was shelved before it showed");
            let ends = [backlog.waiting.keys().next(), backlog.waiting.keys().next_back()];
            for seq in ends.into_iter().flatten().chain(backlog.running.keys()) {
                assert!(
                    (series.settled..series.submitted()).contains(seq),
                    "{fit}/{seq} shows before it has ended"
                );
            }
            for (&seq, run) in &backlog.running {
                assert!(!backlog.waiting.contains_key(&seq), "{fit}/{seq} both waits and runs");
                assert!(*run <= self.last_run && self.runs[run].place == (fit, seq));
            }
        }
        let running: usize = self.active.values().map(|backlog| backlog.running.len()).sum();
        assert_eq!(running, self.runs.len(), "a run belongs to no evaluation");
    }
}
