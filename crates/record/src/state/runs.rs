//! Runs: how an evaluation gets a gang, loses members of it, and ends.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use transport::Peer;

use super::{Decision, Place, State};
use crate::Error;
use crate::record::*;

/// Times that an attempt starts again because of cuts, before it is refused.
const MOST_SPLITS: u8 = 8;

/// An attempt to be run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub attempt: Bytes,
    pub demand: Demand,
    pub nodes: Option<usize>,
    /// Gangs that it has had to leave because of cuts.
    pub splits: u8,
    /// Gangs that it and the attempts before it have had to leave because nodes died, even in an outage.
    #[serde(default)]
    pub restarts: u8,
    /// The dataset that has its new sites.
    #[serde(default)]
    pub sites: Option<DatasetId>,
    /// Its owner's quota of [`Seconds`](crate::Resource::Seconds), when it was submitted.
    #[serde(default)]
    pub most_seconds: Option<u64>,
    /// See [`Submission::result_bytes`].
    #[serde(default)]
    pub result_bytes: Option<u64>,
}

/// The evaluations of one fit that have not ended, by `seq`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    pub waiting: BTreeMap<u64, Task>,
    pub running: BTreeMap<u64, RunId>,
    /// The cluster's latest run when this fit last started one, or began to wait.
    pub since: RunId,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.waiting.len() + self.running.len()
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Underway {
    pub place: Place,
    pub task: Task,
    pub gang: Arc<[Peer]>,
    lost: Option<usize>,
    pub memory: u64,
    bf16: bool,
    /// Whether the others would rebuild a member's tiles bit for bit.
    repairable: bool,
    /// It was under way when the quorum went away, so its losses are not counted.
    pardoned: bool,
    #[serde(default)]
    shares: Arc<[u16]>,
    /// Its pardoned losses show in its evaluation's report. Those in older logs do not.
    #[serde(default)]
    shows_pardoned: bool,
}

/// A lost node. It is the same node if it comes back with either the same address or the same disk.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    address: SocketAddr,
    disk: DiskId,
}

impl Loss {
    pub(super) fn is(&self, member: &Member) -> bool {
        self.address == member.peer.address || self.disk == member.disk
    }
}

impl State {
    /// Queues an attempt, unless it is forecast to cost more than its owner may spend.
    pub(super) fn enqueue(&mut self, place @ (fit, seq): Place, task: Task) {
        let seconds = task.demand.work.div_ceil(1000);
        let exceeded = task.most_seconds.filter(|&most| seconds > most);
        let since = self.last_run;
        let backlog = self.active.entry(fit).or_insert_with(|| Backlog { since, ..Backlog::default() });
        backlog.waiting.insert(seq, task);
        if let Some(most) = exceeded {
            self.end(place, Err(Failure::TooDear { seconds, most }));
        }
    }

    /// The attempts of a fit that wait or run.
    pub(super) fn tasks_of(&self, fit: FitId) -> impl Iterator<Item = &Task> {
        self.active.get(&fit).into_iter().flat_map(|backlog| {
            backlog.waiting.values().chain(backlog.running.values().map(|run| &self.runs[run].task))
        })
    }

    /// Takes an evaluation out of the queue, or off its gang.
    pub(super) fn withdraw(&mut self, (fit, seq): Place) -> Option<Task> {
        let backlog = self.active.get_mut(&fit)?;
        let (waiting, run) = (backlog.waiting.remove(&seq), backlog.running.remove(&seq));
        if backlog.len() == 0 {
            self.active.remove(&fit);
        }
        let Some(run) = run else { return waiting };
        let underway = self.runs.remove(&run)?;
        for peer in underway.gang.iter() {
            self.touch(peer.id).map(|enrolled| enrolled.runs.remove(&run));
        }
        Some(underway.task)
    }

    pub(super) fn requeue(&mut self, run: RunId) {
        let place = self.runs[&run].place;
        if let Some(task) = self.withdraw(place) {
            self.enqueue(place, task);
        }
    }

    /// Carries out a decision, unless the record has moved on since the leader made it.
    pub(super) fn admit(&mut self, decision: Decision) {
        let waits = |(fit, seq)| self.active.get(&fit).is_some_and(|b| b.waiting.contains_key(&seq));
        match decision {
            Decision::Start { place, attempts, gang, memory, shares }
                if waits(place) && self.step(place).attempts == attempts =>
            {
                self.start(place, &gang, memory, shares.into());
            }
            Decision::TooLarge { place, needed, available } if waits(place) => {
                self.end(place, Err(Failure::TooLarge { needed, available }));
            }
            Decision::Refuse { place, failure } if waits(place) => self.end(place, Err(failure)),
            Decision::Recall(run) if self.runs.contains_key(&run) => self.requeue(run),
            _ => {}
        }
    }

    fn start(
        &mut self,
        place @ (fit, seq): Place,
        gang: &[MemberId],
        memory: u64,
        shares: Arc<[u16]>,
    ) -> Option<()> {
        let members: Vec<&Member> =
            gang.iter().map(|&id| self.member(id).filter(|member| !member.leaving)).collect::<Option<_>>()?;
        let arithmetic = &members.first()?.profile.arithmetic;
        let repairable = members.len() > 1 && members.iter().all(|m| m.profile.arithmetic == *arithmetic);
        let bf16 = members.iter().all(|member| member.profile.bf16);
        let peers = members.iter().map(|member| member.peer).collect();

        let backlog = self.active.get_mut(&fit)?;
        let task = backlog.waiting.remove(&seq)?;
        self.last_run += 1;
        let (run, now) = (self.last_run, self.now);
        backlog.running.insert(seq, run);
        backlog.since = run;
        let underway = Underway {
            place,
            task,
            gang: peers,
            lost: None,
            memory,
            bf16,
            repairable,
            pardoned: false,
            shares,
            shows_pardoned: false,
        };
        self.runs.insert(run, underway);
        for &id in gang {
            self.touch(id).map(|enrolled| enrolled.runs.insert(run));
        }
        let step = self.step_mut(place);
        step.nodes = gang.len();
        step.started.get_or_insert(now);
        Some(())
    }

    /// Whether the run is under way and still counts on the member.
    pub fn takes_part(&self, member: MemberId, run: RunId) -> bool {
        self.members.get(&member).is_some_and(|enrolled| enrolled.runs.contains(&run))
    }

    /// The runs that count on the member.
    pub fn runs_of(&self, member: MemberId) -> impl Iterator<Item = RunId> {
        self.members.get(&member).into_iter().flat_map(|enrolled| enrolled.runs.iter().copied())
    }

    /// The member's runs that would be repaired without it, and did not ask for a gang of their size.
    pub fn runs_that_can_spare(&self, member: MemberId) -> Vec<RunId> {
        let can_spare = |run: &Underway| run.repairable && run.lost.is_none() && run.task.nodes.is_none();
        self.runs_of(member).filter(|run| self.runs.get(run).is_some_and(can_spare)).collect()
    }

    /// Whether the member, in any incarnation, is the one that the run's evaluation has already lost.
    pub fn lost_before(&self, member: &Member, run: RunId) -> bool {
        self.runs.get(&run).is_some_and(|run| self.step(run.place).losses.iter().any(|loss| loss.is(member)))
    }

    pub(super) fn report(&mut self, member: MemberId, run: RunId, verdict: Verdict) -> Result<(), Error> {
        if !self.takes_part(member, run) {
            return Err(Error::Superseded);
        }
        let place = self.runs[&run].place;
        match verdict {
            Verdict::Answer(answer) => self.end(place, Ok(answer)),
            Verdict::Refused { code, message } => self.end(place, Err(Failure::Refused { code, message })),
            Verdict::Again { attempt, demand } => {
                let earlier = self.withdraw(place).ok_or(Error::Superseded)?;
                self.step_mut(place).attempts += 1;
                self.enqueue(place, Task { attempt, demand, splits: 0, ..earlier });
            }
        }
        Ok(())
    }

    pub(super) fn lose_from(&mut self, run: RunId, id: MemberId) {
        if !self.takes_part(id, run) {
            return;
        }
        let member = &self.members[&id].member;
        let Underway { place, pardoned, shows_pardoned, repairable, lost, .. } = self.runs[&run];
        if !pardoned && !self.lost_before(member, run) {
            let loss = Loss { address: member.peer.address, disk: member.disk };
            self.step_mut(place).losses.push(loss);
        }
        self.step_mut(place).has_pardoned_loss |= shows_pardoned;
        if self.step(place).losses.len() > 1 {
            self.end(place, Err(Failure::NodesLost));
        } else if repairable && lost.is_none() {
            self.repair(run, id);
        } else {
            self.step_mut(place).pardoned_restarts += u32::from(shows_pardoned);
            self.runs.entry(run).and_modify(|it| it.task.restarts = it.task.restarts.saturating_add(1));
            self.requeue(run);
        }
    }

    /// Goes on without a member that is alive but cut off, or sick. That costs time, and is not counted as a loss.
    pub(super) fn exclude(&mut self, run: RunId, id: MemberId) {
        let takes_part = self.takes_part(id, run);
        let Some(underway) = self.runs.get_mut(&run).filter(|_| takes_part) else { return };
        if underway.repairable && underway.lost.is_none() {
            self.repair(run, id);
        } else if underway.task.splits < MOST_SPLITS {
            underway.task.splits += 1;
            self.requeue(run);
        } else {
            let place = underway.place;
            self.end(place, Err(Failure::CutOff));
        }
    }

    fn repair(&mut self, run: RunId, lost: MemberId) {
        let Some(underway) = self.runs.get_mut(&run) else { return };
        underway.lost = underway.gang.iter().position(|peer| peer.id == lost);
        for peer in underway.gang.clone().iter() {
            self.touch(peer.id);
        }
        self.touch(lost).map(|enrolled| enrolled.runs.remove(&run));
    }

    pub(super) fn pardon(&mut self, is_open: bool) {
        for underway in self.runs.values_mut() {
            underway.pardoned = true;
            underway.shows_pardoned |= is_open;
        }
    }

    pub(super) fn run_of(&self, (fit, seq): Place) -> Option<RunId> {
        self.active.get(&fit)?.running.get(&seq).copied()
    }

    pub(super) fn at_work(&self, place: Place) -> Vec<Member> {
        let Some(run) = self.run_of(place) else { return Vec::new() };
        let gang = self.runs[&run].gang.iter().filter(|peer| self.takes_part(peer.id, run));
        gang.filter_map(|peer| self.member(peer.id)).cloned().collect()
    }

    pub(super) fn show_run(&self, run: RunId) -> Run {
        let Underway { place: (fit, seq), ref task, ref gang, lost, memory, bf16, ref shares, .. } =
            self.runs[&run];
        let dataset = self.show_dataset(self.series(fit).dataset);
        let (request, attempt) = (self.step((fit, seq)).request.clone(), task.attempt.clone());
        let owner = self.series(fit).owner_id();
        let (analyst, sites, most_seconds) = (self.series(fit).owner.clone(), task.sites, task.most_seconds);
        Run {
            run,
            fit,
            owner,
            analyst,
            sites,
            most_seconds,
            seq,
            dataset,
            gang: gang.clone(),
            lost,
            memory,
            request,
            attempt,
            bf16,
            is_alike: self.runs[&run].repairable,
            shares: shares.clone(),
        }
    }
}
