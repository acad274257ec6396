//! Fits and their evaluations: submission, cancellation, and the order in which outcomes show.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::accounts::dataset_cost;
use super::keys::Subject;
use super::repairs::Loss;
use super::runs::Task;
use super::{Command, Outcome, PageId, Place, Reply, State, Topic};
use crate::record::*;
use crate::{Error, Kind, Resource, share_of};

/// One owner may fill this fraction of the queue, so that the others can still submit.
const OWNERS_TO_FILL_QUEUE: usize = 4;
/// What all waiting attempts could take, under commands that name no limit of their own.
const QUEUE_BYTES: u64 = 32 << 20;
const LEAST_SHARE: u64 = 256 << 10;
/// Roughly what an evaluation takes in memory, beside its request and its answer.
const STEP_BYTES: usize = 160;

/// A fit, as it is stored.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Series {
    pub owner: String,
    pub dataset: DatasetId,
    pub spec: Option<Bytes>,
    /// The member last appointed, which may since have gone.
    driver: Option<MemberId>,
    pub(super) state: FitState,
    /// The pages that hold the first `shelved` evaluations, each with its first `seq`.
    pub pages: Vec<(u64, PageId)>,
    pub shelved: u64,
    /// The evaluations after those.
    pub steps: Vec<Step>,
    /// The length of the prefix of all evaluations that has ended. Only these show their outcomes.
    pub settled: u64,
    pub created: Stamp,
    /// The time of day less the record's time, when it was created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clock_offset: Option<i64>,
    ended: Option<Stamp>,
    /// The storage that its owner has been charged for it.
    #[serde(default)]
    charged: u64,
    /// What its options and its result take in memory, or are expected to.
    #[serde(default)]
    pub record_bytes: u64,
    /// An operator opened it, so no quota stops its optimizer.
    #[serde(default)]
    is_operators: bool,
    /// A quota of optimizers that is lower than this counts as this for it.
    #[serde(default)]
    pub least_optimizers: u64,
    /// It is deleted when this ends.
    #[serde(default)]
    pub loan: Option<LoanId>,
    /// See [`Queue::first_memories`](crate::admission::Queue::first_memories).
    #[serde(default)]
    pub first_memories: [u64; 2],
}

impl Series {
    pub fn submitted(&self) -> u64 {
        self.shelved + self.steps.len() as u64
    }

    pub fn owner_id(&self) -> OwnerId {
        XxHash3_64::oneshot(self.owner.as_bytes())
    }

    pub fn is_open(&self) -> bool {
        self.state == FitState::Open
    }

    /// The evaluations whose outcomes do not show yet. They cannot be moved to pages.
    fn unsettled(&self) -> &[Step] {
        &self.steps[self.index(self.settled)..]
    }

    /// The answers that wait in memory for earlier evaluations to end.
    pub fn unshown_bytes(&self) -> u64 {
        self.unsettled().iter().map(|step| step.answer_bytes() as u64).sum()
    }

    pub(super) fn records(&self) -> impl Iterator<Item = &Bytes> {
        let requests = self.steps.iter().map(|step| &step.request);
        let answers = self.steps.iter().filter_map(|step| step.outcome.as_ref()?.1.as_ref().ok());
        self.spec.iter().chain(self.state.result()).chain(requests).chain(answers)
    }

    fn index(&self, seq: u64) -> usize {
        (seq - self.shelved) as usize
    }
}

/// An evaluation, as it is stored.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub request: Bytes,
    pub attempts: u32,
    pub losses: Vec<Loss>,
    pub nodes: usize,
    submitted: Stamp,
    pub started: Option<Stamp>,
    outcome: Option<(Stamp, Result<Bytes, Failure>)>,
    /// Whether it lost any nodes while the quorum was away.
    #[serde(default)]
    pub has_pardoned_loss: bool,
    /// How often it began again for that.
    #[serde(default)]
    pub pardoned_restarts: u32,
}

impl Step {
    fn answer_bytes(&self) -> usize {
        self.outcome.as_ref().map_or(0, |(_, outcome)| outcome.as_ref().map_or(0, Bytes::len))
    }
}

impl State {
    pub(super) fn series(&self, fit: FitId) -> &Series {
        &self.fits[&fit]
    }

    pub(super) fn series_mut(&mut self, fit: FitId) -> &mut Series {
        Arc::make_mut(self.fits.get_mut(&fit).expect("a fit at work is not deleted"))
    }

    /// The same, for a change that a long poll may be waiting for.
    fn advance(&mut self, fit: FitId) -> &mut Series {
        self.changed.push(Topic::Fit(fit));
        self.series_mut(fit)
    }

    pub(super) fn step(&self, (fit, seq): Place) -> &Step {
        let series = self.series(fit);
        &series.steps[series.index(seq)]
    }

    pub(super) fn step_mut(&mut self, (fit, seq): Place) -> &mut Step {
        let series = self.series_mut(fit);
        let index = series.index(seq);
        &mut series.steps[index]
    }

    pub(super) fn check_fit(&self, caller: &Caller, fit: FitId) -> Result<&Series, Error> {
        let series = self.fits.get(&fit).map(Arc::as_ref).filter(|series| caller.may_see(&series.owner));
        series.ok_or(Error::NotFound(Kind::Fit))
    }

    pub(super) fn check_evaluation(&self, caller: &Caller, (fit, seq): Place) -> Result<(), Error> {
        let exists = seq < self.check_fit(caller, fit)?.submitted();
        if exists { Ok(()) } else { Err(Error::NotFound(Kind::Evaluation)) }
    }

    pub(super) fn create_fit(
        &mut self,
        caller: &Caller,
        dataset: DatasetId,
        spec: Option<Bytes>,
    ) -> Result<Subject, Error> {
        self.check_dataset(caller, dataset)?;
        let charged = if self.has_accounts() { spec.as_ref().map_or(0, Bytes::len) as u64 } else { 0 };
        let cost = [(Resource::Fits, 1), (Resource::Storage, charged)];
        self.check_quotas(caller, &cost)?;
        self.charge(&caller.owner, &cost);
        self.last_fit += 1;
        let id = self.last_fit;
        if spec.is_some() {
            self.undriven.insert(id);
        }
        let series = Series {
            owner: caller.owner.clone(),
            dataset,
            spec,
            driver: None,
            state: FitState::Open,
            pages: Vec::new(),
            shelved: 0,
            steps: Vec::new(),
            settled: 0,
            created: self.now,
            clock_offset: self.clock_offset,
            ended: None,
            charged,
            record_bytes: 0,
            is_operators: caller.role == Role::Operator,
            least_optimizers: 0,
            loan: None,
            first_memories: match self.memories(id).each_ref().map(Vec::as_slice) {
                [_, &[one, other]] | [&[one, other], _] => [one, other],
                [_, &[only]] | [&[only], _] => [only, 0],
                _ => [0; 2],
            },
        };
        self.fits.insert(id, Arc::new(series));
        self.appoint_drivers();
        Ok(Subject::Fit(id))
    }

    pub(super) fn create_search(
        &mut self,
        caller: &Caller,
        dataset: DatasetId,
        spec: Bytes,
        (bytes, most_bytes): (u64, u64),
        operators_optimizers: u64,
    ) -> Result<Subject, Error> {
        let own = self.fits.values().filter(|series| series.owner == caller.owner);
        let total = own.map(|series| series.record_bytes).fold(bytes, u64::saturating_add);
        let most_bytes = self.scaled_by_quota_of_fits(&caller.owner, most_bytes);
        if total > most_bytes && caller.role == Role::Analyst {
            return Err(Error::FitsTooLarge { most_bytes });
        }
        let created = self.create_fit(caller, dataset, Some(spec))?;
        self.series_mut(self.last_fit).record_bytes = bytes;
        if caller.role == Role::Operator && operators_optimizers > 0 {
            self.series_mut(self.last_fit).least_optimizers = operators_optimizers;
            self.appoint_drivers();
        }
        Ok(created)
    }

    pub(super) fn appoint_drivers(&mut self) {
        while let Some(fit) = self.next_to_drive() {
            let staying = self.members.iter().filter(|(_, enrolled)| !enrolled.member.leaving);
            let Some((&id, _)) = staying.min_by_key(|(_, enrolled)| enrolled.drives.len()) else { return };
            self.undriven.remove(&fit);
            self.advance(fit).driver = Some(id);
            self.touch(id).map(|enrolled| enrolled.drives.insert(fit));
        }
    }

    /// For each of the `sick` members, one of its fits, and the sound member that drives the fewest.
    pub fn handovers(&self, sick: &BTreeSet<MemberId>) -> impl Iterator<Item = Command> {
        sick.iter().filter_map(|&from| {
            let &fit = self.members.get(&from)?.drives.first()?;
            let sound = self.members.iter().filter(|(id, it)| !sick.contains(id) && !it.member.leaving);
            let (&to, _) = sound.min_by_key(|(_, enrolled)| enrolled.drives.len())?;
            Some(Command::HandOver { fit, from, to })
        })
    }

    pub fn drives(&self, member: MemberId, fit: FitId) -> bool {
        self.members.get(&member).is_some_and(|enrolled| enrolled.drives.contains(&fit))
    }

    pub(super) fn hand_over(&mut self, fit: FitId, from: MemberId, to: MemberId) {
        if self.drives(from, fit) && self.member(to).is_some_and(|member| !member.leaving) {
            self.touch(from).map(|enrolled| enrolled.drives.remove(&fit));
            self.advance(fit).driver = Some(to);
            self.touch(to).map(|enrolled| enrolled.drives.insert(fit));
        }
    }

    pub(super) fn submit(
        &mut self,
        caller: &Caller,
        fit: FitId,
        submission: Submission,
        (queue_limit, queue_bytes): (usize, Option<u64>),
    ) -> Result<Subject, Error> {
        let Submission { request, attempt, demand, nodes, seq, sites, result_bytes, .. } = submission;
        let series = self.check_fit(caller, fit)?;
        let next = series.submitted();
        match seq {
            Some(taken) if taken < next => return Ok(Subject::Evaluation((fit, taken))),
            _ if series.state != FitState::Open => return Err(Error::FitClosed),
            _ if self.dataset(series.dataset).deleted => return Err(Error::DatasetDeleted),
            Some(ahead) if ahead > next => return Err(Error::OutOfTurn),
            None if series.spec.is_some() => return Err(Error::OutOfTurn),
            // An optimizer is allowed to finish.
            Some(_) => {}
            None => {
                let bytes = result_bytes.unwrap_or(0).saturating_add((STEP_BYTES + request.len()) as u64);
                self.check_quotas(caller, &[(Resource::Storage, bytes)])?;
                if result_bytes.is_some() {
                    let adds_sites =
                        matches!(&sites, Some(NewSites::File(it)) if !self.has_file(caller, &it.hash));
                    let datasets = 1 + u64::from(adds_sites && self.has_format_20);
                    self.check_quotas(caller, &[(Resource::Datasets, datasets)])?;
                }
            }
        }
        self.check_room(&series.owner, queue_limit, attempt.len())?;
        if let Some(capacity) = queue_bytes {
            self.check_memory(
                &series.owner,
                queue_limit,
                capacity,
                STEP_BYTES + request.len() + attempt.len(),
            )?;
        }
        let sites = match sites {
            Some(NewSites::Dataset(id)) => self.check_dataset(caller, id).map(|()| Some(id))?,
            Some(NewSites::File(upload)) => Some(self.record_for(caller, *upload, Some((fit, next)))?),
            None => None,
        };
        let (submitted, most_seconds) = (self.now, self.most_seconds(caller));
        let step = Step {
            request,
            attempts: 1,
            losses: Vec::new(),
            has_pardoned_loss: false,
            pardoned_restarts: 0,
            nodes: 0,
            submitted,
            started: None,
            outcome: None,
        };
        self.advance(fit).steps.push(step);
        if let Some(bytes) = result_bytes {
            self.charge(&self.series(fit).owner.clone(), &dataset_cost(bytes));
        }
        self.enqueue(
            (fit, next),
            Task { attempt, demand, nodes, splits: 0, restarts: 0, sites, most_seconds, result_bytes },
        );
        Ok(Subject::Evaluation((fit, next)))
    }

    fn check_room(&self, owner: &str, limit: usize, bytes: usize) -> Result<(), Error> {
        let (mut all, mut own, mut own_bytes, mut other_bytes) = (0, 0, bytes as u64, 0);
        for (&fit, backlog) in &self.active {
            let is_own = self.series(fit).owner == owner;
            all += backlog.len();
            own += if is_own { backlog.len() } else { 0 };
            let waiting: usize = backlog.waiting.values().map(|task| task.attempt.len()).sum();
            *if is_own { &mut own_bytes } else { &mut other_bytes } += waiting as u64;
        }
        let (evaluations, bytes) = (limit.div_ceil(OWNERS_TO_FILL_QUEUE), share_of(QUEUE_BYTES, other_bytes));
        if all >= limit {
            Err(Error::QueueFull { limit })
        } else if own >= evaluations || (own_bytes > bytes && self.has_accounts()) {
            Err(Error::QueueShareFull { evaluations, bytes })
        } else {
            Ok(())
        }
    }

    /// Refuses `bytes` more of an owner who has their share of the memory for evaluations that do not show yet.
    fn check_memory(&self, owner: &str, limit: usize, capacity: u64, bytes: usize) -> Result<(), Error> {
        let (mut own, mut others) = (bytes as u64, 0);
        for &fit in self.active.keys() {
            let series = self.series(fit);
            let steps =
                series.unsettled().iter().map(|step| STEP_BYTES + step.request.len() + step.answer_bytes());
            let held: usize = steps.chain(self.tasks_of(fit).map(|task| task.attempt.len())).sum();
            *if series.owner == owner { &mut own } else { &mut others } += held as u64;
        }
        // Answers can take the others beyond their shares, so a little is allowed in any case.
        let bytes = share_of(capacity, others).max(LEAST_SHARE);
        if own <= bytes {
            Ok(())
        } else {
            Err(Error::QueueShareFull { evaluations: limit.div_ceil(OWNERS_TO_FILL_QUEUE), bytes })
        }
    }

    /// Gives an evaluation its outcome, unless it has one, and shows every outcome whose turn has come.
    pub(super) fn end(&mut self, place: Place, outcome: Result<Bytes, Failure>) {
        if place.1 < self.series(place.0).settled || self.step(place).outcome.is_some() {
            return;
        }
        let (sites, result_bytes) =
            self.withdraw(place).map_or((None, None), |task| (task.sites, task.result_bytes));
        if let Some(bytes) = result_bytes {
            self.refund(&self.series(place.0).owner.clone(), &dataset_cost(bytes));
        }
        self.settle_provisional(place, sites, outcome.is_ok());
        *if outcome.is_ok() { &mut self.saved } else { &mut self.failed } += 1;
        self.unshelved.insert(place.0);
        let bytes = STEP_BYTES + self.step(place).request.len() + outcome.as_ref().map_or(0, Bytes::len);
        self.unshelved_bytes += bytes;
        if self.has_accounts() {
            self.series_mut(place.0).charged += bytes as u64;
            self.charge(&self.series(place.0).owner.clone(), &[(Resource::Storage, bytes as u64)]);
        }
        self.step_mut(place).outcome = Some((self.now, outcome));
        let series = self.advance(place.0);
        while series.steps.get(series.index(series.settled)).is_some_and(|step| step.outcome.is_some()) {
            series.settled += 1;
        }
        let settled = series.settled;
        self.unshown_results.retain(|&(_, (fit, seq))| fit != place.0 || seq >= settled);
    }

    pub(super) fn cancel_evaluation(&mut self, caller: &Caller, place: Place) -> Result<Subject, Error> {
        self.check_evaluation(caller, place)?;
        self.end(place, Err(Failure::Cancelled));
        Ok(Subject::Evaluation(place))
    }

    pub(super) fn cancel_fit(&mut self, caller: &Caller, fit: FitId) -> Result<Subject, Error> {
        if self.check_fit(caller, fit)?.state == FitState::Open {
            self.close(fit, FitState::Cancelled);
        }
        Ok(Subject::Fit(fit))
    }

    pub(super) fn is_at_work(&self, fit: FitId) -> bool {
        self.active.contains_key(&fit) || (self.series(fit).spec.is_some() && self.series(fit).is_open())
    }

    pub(super) fn delete_fit(&mut self, caller: &Caller, fit: FitId) -> Result<Subject, Error> {
        let series = self.check_fit(caller, fit)?;
        if self.is_at_work(fit) {
            return Err(Error::FitAtWork);
        }
        self.refund(&series.owner.clone(), &[(Resource::Fits, 1), (Resource::Storage, series.charged)]);
        self.fits.remove(&fit);
        self.unshelved.remove(&fit);
        self.changed.push(Topic::Fit(fit));
        Ok(Subject::Nothing)
    }

    pub(super) fn finish_fit(&mut self, member: MemberId, fit: FitId, result: Bytes) -> Outcome {
        if self.fits.get(&fit).ok_or(Error::NotFound(Kind::Fit))?.state == FitState::Open {
            self.driver(fit).filter(|driver| driver.peer.id == member).ok_or(Error::Superseded)?;
            self.close(fit, FitState::Finished(result));
        }
        Ok(Reply::Fit(self.show_fit(fit)))
    }

    fn close(&mut self, fit: FitId, state: FitState) {
        let now = self.now;
        let series = self.advance(fit);
        let result = if let FitState::Finished(result) = &state { result.len() } else { 0 };
        series.record_bytes =
            series.record_bytes.min((result + series.spec.as_ref().map_or(0, Bytes::len)) as u64);
        (series.state, series.ended) = (state, Some(now));
        let (driver, unsettled) = (series.driver.take(), series.settled..series.submitted());
        unsettled.for_each(|seq| self.end((fit, seq), Err(Failure::Cancelled)));
        self.undriven.remove(&fit);
        driver.and_then(|id| self.touch(id)).map(|enrolled| enrolled.drives.remove(&fit));
        self.appoint_drivers();
    }

    fn driver(&self, fit: FitId) -> Option<&Member> {
        let enrolled = self.members.get(&self.series(fit).driver?)?;
        enrolled.drives.contains(&fit).then_some(&enrolled.member)
    }

    pub(super) fn show_drive(&self, fit: FitId) -> Option<Drive> {
        const LONGEST_SENT_SPEC: usize = 1 << 10;
        let series = self.series(fit);
        let role = if series.is_operators { Role::Operator } else { Role::Analyst };
        let caller = Caller { owner: series.owner.clone(), role };
        // As for the parts of its dataset.
        let spec =
            Some(series.spec.clone()?).filter(|it| it.len() <= LONGEST_SENT_SPEC || !self.keeps_every_file);
        Some(Drive {
            fit,
            caller,
            dataset: self.show_briefly(series.dataset),
            spec: spec.unwrap_or_default(),
        })
    }

    pub(super) fn show_fit(&self, id: FitId) -> Fit {
        let series = self.series(id);
        Fit {
            id,
            owner: series.owner.clone(),
            dataset: series.dataset,
            n: self.file_of(series.dataset).n,
            repeats: self.file_of(series.dataset).repeats,
            checks_labels: self.file_of(series.dataset).checks_labels,
            doubts: self.dataset(series.dataset).doubts.clone(),
            spec: series.spec.clone(),
            driver: self.driver(id).map(|member| member.peer),
            state: series.state.clone(),
            submitted: series.submitted(),
            settled: series.settled,
            created: series.created.saturating_add_signed(series.clock_offset.unwrap_or(0)),
            ended: series.ended,
        }
    }

    pub(super) fn show_evaluation(&self, place @ (fit, seq): Place) -> Evaluation {
        let step = self.step(place);
        let shown = step.outcome.as_ref().filter(|_| seq < self.series(fit).settled);
        let state = match shown {
            Some((_, Ok(answer))) => EvaluationState::Saved(answer.clone()),
            Some((_, Err(failure))) => EvaluationState::Failed(failure.clone()),
            None if step.started.is_some() => EvaluationState::Running,
            None => EvaluationState::Queued,
        };
        Evaluation {
            fit,
            seq,
            request: step.request.clone(),
            state,
            attempts: step.attempts + step.pardoned_restarts,
            nodes_lost: (step.losses.len() as u32).max(step.has_pardoned_loss.into()),
            nodes: step.nodes,
            run: self.run_of(place),
            gang: Vec::new(),
            submitted: step.submitted,
            started: step.started,
            ended: shown.map(|(at, _)| *at),
        }
    }
}
