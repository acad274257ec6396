//! The runs that a node has a part in, and which of them a free worker should serve.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ptg::Stint;
use transport::Peer;

use crate::duty::Duty;
use crate::parts::parts;
use crate::program::Program;
use crate::run::{Run, RunStatus};
use crate::stand_ins::Roster;
use crate::wire::{Batch, Message, Note};

/// Gang members start a little apart. Notes that come first are kept, up to this many and for this long.
const MOST_EARLY_NOTES: usize = 100_000;
const EARLY_TICKS: u64 = 20;
/// A run that has had to wait may make up for it by this many seconds of a worker, and no more.
const MOST_CREDIT: f64 = 0.25;
/// What other nodes wait for goes out of turn, until its run is this many seconds ahead of the rest.
const MOST_DEBT: f64 = 2.0;

/// What a worker is to do.
pub(crate) enum Work<P: Program> {
    /// Build a run's graph.
    Prepare(u64, usize, Arc<Duty<P>>),
    /// Apply some tasks of a run.
    Compute(u64, Arc<P>, Stint<P::Kernel>),
    /// Free a run's tiles, which is too slow for any other thread.
    Discard(Box<Run<P>>),
}

enum Stage<P: Program> {
    Waiting,
    Preparing,
    Running(Box<Run<P>>),
}

struct Entry<P: Program> {
    duty: Arc<Duty<P>>,
    me: usize,
    stage: Stage<P>,
    /// Worker time received, over the run's `part`.
    served: f64,
    /// Of its owner's share.
    part: f64,
}

impl<P: Program> Entry<P> {
    fn run(&mut self) -> Option<&mut Run<P>> {
        if let Stage::Running(run) = &mut self.stage { Some(run) } else { None }
    }

    /// Smaller is more pressing; nothing if there is nothing to do.
    fn claim(&self, clock: f64) -> Option<(bool, f64)> {
        match &self.stage {
            Stage::Waiting => Some((false, f64::MIN)),
            Stage::Preparing => None,
            Stage::Running(run) => {
                let others_wait = run.engine.next_priority()? < ptg::ROUTINE && self.duty.gang.len() > 1;
                Some((!others_wait || self.served > clock + MOST_DEBT, self.served))
            }
        }
    }
}

struct Early<P: Program> {
    tick: u64,
    run: u64,
    from: u64,
    note: Note<P>,
}

pub(crate) struct Board<P: Program> {
    entries: BTreeMap<u64, Entry<P>>,
    discarded: Vec<Box<Run<P>>>,
    early: VecDeque<Early<P>>,
    receive_budget: u64,
    /// What the run served last had received.
    clock: f64,
    ticks: u64,
    pub roster: Roster,
    pub closed: bool,
}

impl<P: Program> Board<P> {
    pub fn new(receive_budget: u64) -> Self {
        Self {
            entries: BTreeMap::new(),
            discarded: Vec::new(),
            early: VecDeque::new(),
            receive_budget,
            clock: 0.0,
            ticks: 0,
            roster: Roster::default(),
            closed: false,
        }
    }

    pub fn reconcile(&mut self, duties: Vec<Duty<P>>, me: Peer) {
        let mut before = std::mem::take(&mut self.entries);
        for duty in duties {
            let place = duty.gang.iter().position(|peer| peer.id == me.id);
            let Some(me) = place.filter(|&me| duty.handovers.iter().all(|it| it.from != me)) else {
                continue;
            };
            let (mut stage, served, part) = match before.remove(&duty.run) {
                Some(entry) => (entry.stage, entry.served, entry.part),
                None => (Stage::Waiting, self.clock, 1.0),
            };
            if let Stage::Running(run) = &mut stage {
                run.catch_up(&duty);
            }
            let entry = Entry { duty: Arc::new(duty), me, stage, served, part };
            self.entries.insert(entry.duty.run, entry);
        }
        for entry in before.into_values() {
            if let Stage::Running(run) = entry.stage {
                self.discarded.push(run);
            }
        }
        self.share_workers();
        self.share_receive_budget();
    }

    /// Starts a run that a worker has prepared, unless its duty was withdrawn meanwhile.
    pub fn start(&mut self, id: u64, mut run: Box<Run<P>>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        run.catch_up(&entry.duty);
        for early in self.early.iter().filter(|early| early.run == id) {
            run.take_in(early.from, Message::of_note(early.note.clone()));
        }
        self.early.retain(|early| early.run != id);
        entry.stage = Stage::Running(run);
        self.share_receive_budget();
    }

    pub fn run(&mut self, id: u64) -> Option<&mut Run<P>> {
        self.entries.get_mut(&id)?.run()
    }

    pub fn deliver(&mut self, id: u64, from: u64, message: Message<P>) {
        if let Some(run) = self.run(id) {
            run.take_in(from, message);
        } else {
            let early = |note| Early { tick: self.ticks, run: id, from, note };
            self.early.extend(message.notes.into_iter().map(early));
            self.early.drain(..self.early.len().saturating_sub(MOST_EARLY_NOTES));
        }
    }

    pub fn has_work(&self) -> bool {
        !self.discarded.is_empty() || self.entries.values().any(|entry| entry.claim(self.clock).is_some())
    }

    /// What other nodes wait for goes first; otherwise the job that has had least.
    pub fn take_work(&mut self) -> Option<Work<P>> {
        self.take_work_of(|_| true)
    }

    /// The same, among the owners that are `eligible`.
    pub fn take_work_of(&mut self, eligible: impl Fn(u64) -> bool) -> Option<Work<P>> {
        if let Some(run) = self.discarded.pop() {
            return Some(Work::Discard(run));
        }
        let entries = self.entries.iter_mut().filter(|(_, entry)| eligible(entry.duty.owner));
        let claims = entries.filter_map(|(&id, entry)| Some((entry.claim(self.clock)?, id, entry)));
        let ((is_routine, _), id, entry) =
            claims.min_by(|a, b| a.0.partial_cmp(&b.0).expect("times are numbers"))?;
        entry.served = entry.served.max(self.clock - MOST_CREDIT);
        if is_routine {
            self.clock = self.clock.max(entry.served);
        }
        match entry.run() {
            Some(run) => Some(Work::Compute(id, run.program.clone(), run.engine.take_stint()?)),
            None => {
                entry.stage = Stage::Preparing;
                Some(Work::Prepare(id, entry.me, entry.duty.clone()))
            }
        }
    }

    pub fn owner_of(&self, work: &Work<P>) -> Option<u64> {
        let (Work::Prepare(id, ..) | Work::Compute(id, ..)) = work else { return None };
        Some(self.entries.get(id)?.duty.owner)
    }

    pub fn has_runs_of(&self, owner: u64) -> bool {
        self.entries.values().any(|entry| entry.duty.owner == owner)
    }

    /// The numbers and the owners of the [stand-ins](crate::stand_ins) that are to be started.
    pub fn hire_stand_ins(&mut self) -> Vec<(usize, u64)> {
        let waiting = self.entries.values().filter(|entry| entry.claim(self.clock).is_some());
        waiting.filter_map(|entry| Some((self.roster.hire(entry.duty.owner)?, entry.duty.owner))).collect()
    }

    /// Charges worker time to a run.
    pub fn charge(&mut self, id: u64, seconds: f64) {
        self.entries.entry(id).and_modify(|entry| entry.served += seconds / entry.part);
    }

    /// Gives each run its part. What it owes is then paid off at the new rate.
    fn share_workers(&mut self) {
        let parts =
            parts(&Vec::from_iter(self.entries.values().map(|entry| (entry.duty.owner, entry.duty.job))));
        for (entry, part) in self.entries.values_mut().zip(parts) {
            entry.served += (entry.served - self.clock).max(0.0) * (entry.part / part - 1.0);
            entry.part = part;
        }
    }

    pub fn take_outgoing(&mut self) -> Vec<Batch<P>> {
        self.entries.iter_mut().filter_map(|(&id, entry)| entry.run()?.take_outgoing(id)).collect()
    }

    /// Lets time pass, and returns the peer that each stalled run waits for.
    pub fn tick(&mut self) -> Vec<(u64, Peer)> {
        self.ticks += 1;
        while self.early.pop_front_if(|early| early.tick + EARLY_TICKS < self.ticks).is_some() {}
        self.share_receive_budget();
        self.entries.iter_mut().filter_map(|(&id, entry)| Some((id, entry.run()?.tick()?))).collect()
    }

    pub fn status(&mut self, id: u64) -> Option<RunStatus> {
        Some(self.entries.get_mut(&id)?.run().map(|run| run.status()).unwrap_or_default())
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Equal shares, but a run gets its share only as others give up what they hold beyond theirs.
    fn share_receive_budget(&mut self) {
        let in_gangs = self.entries.values_mut().filter(|entry| entry.duty.gang.len() > 1);
        let mut runs: Vec<_> = in_gangs.filter_map(Entry::run).collect();
        let share = self.receive_budget / runs.len().max(1) as u64;
        for run in &mut runs {
            run.set_receive_bytes(run.receive_bytes.min(share));
        }
        let claimed = runs.iter().map(|run| run.receive_bytes.max(run.engine.received_bytes())).sum();
        let mut free = self.receive_budget.saturating_sub(claimed);
        for run in runs {
            let more = free.min(share - run.receive_bytes);
            free -= more;
            run.set_receive_bytes(run.receive_bytes + more);
        }
    }
}
