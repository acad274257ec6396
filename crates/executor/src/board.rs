//! The runs that a node has a part in, and which of them a free worker should serve.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use likelihood::Kernels;
use ptg::Stint;
use transport::Peer;

use crate::run::{Run, Tools};
use crate::wire::{Batch, Message, Note};
use crate::{Duty, RunStatus};

/// Gang members start a little apart. Notes that come first are kept, up to this many and for this long.
const MOST_EARLY_NOTES: usize = 100_000;
const EARLY_TICKS: u64 = 20;
/// A run that has had to wait may make up for it by this many seconds of a worker, and no more.
const MOST_CREDIT: f64 = 0.25;

/// What a worker is to do.
pub(crate) enum Job {
    /// Build a run's graph.
    Prepare(u64, usize, Box<Duty>),
    /// Apply some tasks of a run.
    Compute(u64, Tools, Stint<Kernels>),
    /// Free a run's tiles, which is too slow for any other thread.
    Discard(Box<Run>),
}

enum Stage {
    Waiting,
    Preparing,
    Running(Box<Run>),
}

struct Entry {
    duty: Duty,
    me: usize,
    stage: Stage,
    /// Worker time received, weighted so that each analyst gets an equal share, and each of their fits of that.
    served: f64,
}

impl Entry {
    fn run(&mut self) -> Option<&mut Run> {
        if let Stage::Running(run) = &mut self.stage { Some(run) } else { None }
    }

    /// Smaller is more pressing; nothing if there is nothing to do.
    fn claim(&self) -> Option<(bool, f64)> {
        match &self.stage {
            Stage::Waiting => Some((false, f64::MIN)),
            Stage::Preparing => None,
            Stage::Running(run) => {
                let others_wait = run.engine.next_priority()? < ptg::ROUTINE && self.duty.gang.len() > 1;
                Some((!others_wait, self.served))
            }
        }
    }
}

struct Early {
    tick: u64,
    run: u64,
    from: u64,
    note: Note,
}

pub(crate) struct Board {
    entries: BTreeMap<u64, Entry>,
    #[expect(clippy::vec_box, reason = "runs are boxed already")]
    discarded: Vec<Box<Run>>,
    early: VecDeque<Early>,
    receive_budget: u64,
    /// What the run served last had received.
    clock: f64,
    ticks: u64,
    pub closed: bool,
}

impl Board {
    pub fn new(receive_budget: u64) -> Self {
        Self {
            entries: BTreeMap::new(),
            discarded: Vec::new(),
            early: VecDeque::new(),
            receive_budget,
            clock: 0.0,
            ticks: 0,
            closed: false,
        }
    }

    pub fn reconcile(&mut self, duties: Vec<Duty>, me: Peer) {
        let mut before = std::mem::take(&mut self.entries);
        for duty in duties {
            let place = duty.gang.iter().position(|peer| peer.id == me.id);
            let Some(me) = place.filter(|&me| duty.lost != Some(me)) else { continue };
            let mut entry = before.remove(&duty.run).unwrap_or_else(|| Entry {
                duty: duty.clone(),
                me,
                stage: Stage::Waiting,
                served: self.clock,
            });
            if let (None, Some(lost)) = (entry.duty.lost, duty.lost) {
                entry.duty.lost = Some(lost);
                entry.run().into_iter().for_each(|run| run.engine.lose(lost));
            }
            self.entries.insert(duty.run, entry);
        }
        for entry in before.into_values() {
            if let Stage::Running(run) = entry.stage {
                self.discarded.push(run);
            }
        }
        self.share_receive_budget();
    }

    /// Starts a run that a worker has prepared, unless its duty was withdrawn meanwhile.
    pub fn start(&mut self, id: u64, mut run: Box<Run>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.duty.lost.into_iter().for_each(|lost| run.engine.lose(lost));
        for early in self.early.iter().filter(|early| early.run == id) {
            run.take_in(early.from, Message::Notes(vec![early.note.clone()]));
        }
        self.early.retain(|early| early.run != id);
        entry.stage = Stage::Running(run);
        self.share_receive_budget();
    }

    pub fn run(&mut self, id: u64) -> Option<&mut Run> {
        self.entries.get_mut(&id)?.run()
    }

    pub fn deliver(&mut self, id: u64, from: u64, message: Message) {
        if let Some(run) = self.run(id) {
            run.take_in(from, message);
        } else if let Message::Notes(notes) = message {
            self.early.extend(notes.into_iter().map(|note| Early { tick: self.ticks, run: id, from, note }));
            self.early.drain(..self.early.len().saturating_sub(MOST_EARLY_NOTES));
        }
    }

    pub fn has_work(&self) -> bool {
        !self.discarded.is_empty() || self.entries.values().any(|entry| entry.claim().is_some())
    }

    /// What other nodes wait for goes first; otherwise the fit that has had least.
    pub fn take_job(&mut self) -> Option<Job> {
        if let Some(run) = self.discarded.pop() {
            return Some(Job::Discard(run));
        }
        let claims = self.entries.iter_mut().filter_map(|(&id, entry)| Some((entry.claim()?, id, entry)));
        let ((is_routine, _), id, entry) =
            claims.min_by(|a, b| a.0.partial_cmp(&b.0).expect("times are numbers"))?;
        entry.served = entry.served.max(self.clock - MOST_CREDIT);
        if is_routine {
            self.clock = self.clock.max(entry.served);
        }
        match entry.run() {
            Some(run) => Some(Job::Compute(id, run.tools.clone(), run.engine.take_stint()?)),
            None => {
                entry.stage = Stage::Preparing;
                Some(Job::Prepare(id, entry.me, Box::new(entry.duty.clone())))
            }
        }
    }

    /// Charges worker time to a run's fit.
    pub fn charge(&mut self, id: u64, seconds: f64) {
        let Some(&Duty { fit, owner, .. }) = self.entries.get(&id).map(|entry| &entry.duty) else { return };
        let fits =
            self.entries.values().filter(|entry| entry.duty.owner == owner).map(|entry| entry.duty.fit);
        let weight = fits.clone().filter(|&other| other == fit).count() * BTreeSet::from_iter(fits).len();
        self.entries.entry(id).and_modify(|entry| entry.served += seconds * weight as f64);
    }

    pub fn take_outgoing(&mut self) -> Vec<Batch> {
        self.entries.iter_mut().filter_map(|(&id, entry)| entry.run()?.take_outgoing(id)).collect()
    }

    /// Lets time pass, and returns the peer that each stalled run waits for.
    pub fn tick(&mut self) -> Vec<(u64, Peer)> {
        self.ticks += 1;
        while self.early.pop_front_if(|early| early.tick + EARLY_TICKS < self.ticks).is_some() {}
        self.share_receive_budget();
        self.entries.iter_mut().filter_map(|(&id, entry)| Some((id, entry.run()?.tick()?))).collect()
    }

    pub fn statuses(&mut self) -> Vec<RunStatus> {
        let status = |(&id, entry): (&u64, &mut Entry)| match entry.run() {
            Some(run) => run.status(id),
            None => RunStatus { run: id, progress: 0.0, waiting_for: None },
        };
        self.entries.iter_mut().map(status).collect()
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
