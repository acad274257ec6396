//! Runs: how an evaluation gets a gang, and ends.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ptg::Handover;
use serde::{Deserialize, Serialize};
use transport::Peer;

use super::{Decision, Place, State};
use crate::Error;
use crate::record::*;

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
    /// See [`Run::gang`]. A place is vacant if its member takes no part, and no handover is from it.
    pub gang: Arc<[Peer]>,
    /// How many of the gang have joined as heirs.
    #[serde(default)]
    pub joined: usize,
    #[serde(default)]
    pub handovers: Arc<[Handover]>,
    pub memory: u64,
    bf16: bool,
    /// Whether the others would rebuild a member's tiles bit for bit.
    pub repairable: bool,
    /// It was under way when the quorum went away, so its losses are not counted.
    pub pardoned: bool,
    #[serde(default)]
    pub shares: Arc<[u16]>,
    /// Its pardoned losses show in its evaluation's report. Those in older logs do not.
    #[serde(default)]
    pub shows_pardoned: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub headway: Option<Headway>,
}

/// The furthest that a run with losses is known to have come. The deaths before that did not stop it, so it is not blamed for them.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Headway {
    /// All tiles before this rank were finished.
    pub rank: u64,
    /// How many handovers it had had by then.
    pub handovers: usize,
}

impl Underway {
    /// How many members it began with.
    pub fn width(&self) -> usize {
        self.gang.len() - self.joined
    }

    /// The member in each of those places. One that has joined as an heir stands in the place that it inherited.
    pub fn places(&self) -> Vec<MemberId> {
        let mut places = Vec::from_iter(0..self.width());
        for Handover { from, heirs } in self.handovers.iter() {
            let joiner = heirs.first().filter(|heir| **heir >= self.width() && !places.contains(heir));
            if let Some((&joiner, place)) = joiner.zip(places.iter().position(|place| place == from)) {
                places[place] = joiner;
            }
        }
        places.into_iter().map(|place| self.gang[place].id).collect()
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
            Decision::HandOver { run, handover, joiner } => _ = self.fill_vacancy(run, handover, joiner),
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
            joined: 0,
            handovers: Arc::default(),
            memory,
            bf16,
            repairable,
            pardoned: false,
            shares,
            shows_pardoned: false,
            headway: None,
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

    /// The members that the run counts on.
    pub(super) fn members_of(&self, run: RunId) -> impl Iterator<Item = &Member> {
        let gang = self.runs[&run].gang.iter().filter_map(|peer| self.members.get(&peer.id));
        gang.filter(move |enrolled| enrolled.runs.contains(&run)).map(|enrolled| &enrolled.member)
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

    pub(super) fn run_of(&self, (fit, seq): Place) -> Option<RunId> {
        self.active.get(&fit)?.running.get(&seq).copied()
    }

    pub(super) fn at_work(&self, place: Place) -> Vec<Member> {
        self.run_of(place).into_iter().flat_map(|run| self.members_of(run)).cloned().collect()
    }

    pub(super) fn show_run(&self, run: RunId) -> Run {
        let Underway {
            place: (fit, seq), ref task, ref gang, ref handovers, memory, bf16, ref shares, ..
        } = self.runs[&run];
        let dataset = self.show_briefly(self.series(fit).dataset);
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
            width: self.runs[&run].width(),
            handovers: handovers.clone(),
            memory,
            request,
            attempt,
            bf16,
            is_alike: self.runs[&run].repairable,
            shares: shares.clone(),
        }
    }
}
