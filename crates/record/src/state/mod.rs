//! The record: a deterministic state machine with no sockets, disk or clock.
//!
//! Every voter applies the same [`Command`]s in the same order. The cost of one command depends on the work
//! under way, never on the length of the history.

mod absences;
mod accounts;
mod arrivals;
mod backups;
mod builds;
mod command;
mod datasets;
mod deletion;
mod fits;
mod forgetting;
mod formats;
#[cfg(any(test, debug_assertions))]
mod invariants;
mod kept;
mod keys;
mod load;
mod loans;
mod lost;
mod marks;
mod members;
mod needs;
mod news;
mod numbering;
mod parts;
#[cfg(test)]
mod parts_tests;
mod provisional;
mod query;
mod repairs;
mod runs;
mod sealed;
mod shelf;
mod size;
mod spread;
#[cfg(test)]
mod spread_tests;
mod stalls;
#[cfg(test)]
mod tests;
mod tickets;
mod tokens;
mod tolerance;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::command::{Command, Key, Order, Reply};
pub use self::forgetting::Remains;
pub use self::formats::OLDEST_FORMAT;
pub use self::keys::{KeyPages, Lookup};
pub use self::needs::Need;
pub use self::query::Query;
pub use self::shelf::{Manifest, Page, PageId};
pub use self::size::Size;
pub use self::spread::MissingCopy;
pub use self::tickets::Ticket;
pub use crate::admission::{Decision, Place};
use crate::quota::Quotas;
use crate::record::*;
use crate::{Error, Refusal};

/// What a command or a query comes to.
pub type Outcome = Result<Reply, Error>;

/// Something whose change a long poll can wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Topic {
    Member(MemberId),
    Fit(FitId),
}

/// All that the cluster has agreed on.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// The log index of the latest command.
    index: u64,
    now: Stamp,
    voters: BTreeSet<SocketAddr>,
    /// Set for good once there are two nodes: from then on nothing is acknowledged on one disk.
    replicated: bool,

    members: BTreeMap<MemberId, members::Enrolled>,
    by_address: BTreeMap<SocketAddr, MemberId>,
    by_disk: BTreeMap<DiskId, MemberId>,
    /// Where members were lost. The leader calls there, in case one is back with no idea whom to ask.
    missing: BTreeSet<SocketAddr>,
    /// Earliest first.
    #[serde(default, skip_serializing_if = "is_default")]
    lost: Vec<LostNode>,

    tokens: tokens::Tokens,
    keys: keys::Keys,
    /// Those after the [`Self::history`]'s. Read them through [`Self::recorded`].
    #[serde(rename = "datasets")]
    newer_datasets: Vec<datasets::Recorded>,
    /// Shared with a snapshot that is being built, and with the copy that is being measured.
    files: BTreeMap<Digest, Arc<datasets::File>>,
    condemnations: u64,
    /// Files of no dataset whose copies are being made, and the index at which that was last announced.
    expected_uploads: BTreeMap<Digest, u64>,
    /// Shared with a snapshot that is being built.
    fits: BTreeMap<FitId, Arc<fits::Series>>,
    last_fit: FitId,
    /// The fits with evaluations that have ended and are on no page.
    unshelved: BTreeSet<FitId>,
    unshelved_bytes: usize,
    pages_made: u64,
    /// The fits with evaluations that have not ended.
    active: BTreeMap<FitId, runs::Backlog>,
    /// Open optimizers with no member to drive them.
    undriven: BTreeSet<FitId>,
    runs: BTreeMap<RunId, runs::Underway>,
    last_run: RunId,

    saved: u64,
    failed: u64,
    losses: u64,

    /// `None` until the leader has opened the accounts.
    #[serde(default)]
    quotas: Option<Quotas>,
    #[serde(default)]
    arrivals: BTreeMap<ArrivalId, arrivals::Arrival>,
    /// Datasets that exist only for these evaluations.
    #[serde(default)]
    provisional: BTreeMap<DatasetId, BTreeSet<Place>>,
    #[serde(default)]
    holds: BTreeMap<HoldId, backups::Hold>,
    #[serde(default)]
    history: forgetting::History,
    #[serde(default)]
    absences: Vec<absences::Absence>,
    /// Datasets that exist only for these loans.
    #[serde(default)]
    lent: BTreeMap<DatasetId, BTreeSet<LoanId>>,
    /// The last fit of an earlier release, or zero. `None` until the leader has noted it.
    #[serde(default)]
    last_fit_without_spare: Option<FitId>,
    #[serde(default)]
    tickets: tickets::Tickets,
    #[serde(default)]
    repairs_any_losses: bool,
    /// See [`Self::copies_disturbed`]. While it is `None`, the log is an earlier release's, which knew no zones.
    #[serde(default)]
    copies_disturbed: Option<u64>,
    #[serde(default)]
    unfinished: BTreeMap<UploadId, parts::Unfinished>,
    #[serde(default, skip_serializing_if = "is_default")]
    keeps_every_file: bool,
    /// The files of results, each with an evaluation whose outcome does not show yet.
    #[serde(default, skip_serializing_if = "is_default")]
    unshown_results: BTreeSet<(DatasetId, Place)>,
    /// How far the ids of uploads are ahead of the log's index.
    #[serde(default, skip_serializing_if = "is_default")]
    uploads_skipped: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_19: bool,
    /// Each owner's latest uploads in parts that have become datasets, newest first.
    #[serde(default, skip_serializing_if = "is_default")]
    finished: BTreeMap<String, VecDeque<(UploadId, DatasetId)>>,
    /// Filled by recoveries up to format 21, and no longer read.
    #[serde(default, skip_serializing_if = "is_default")]
    cut_off_uploads: BTreeSet<Digest>,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_20: bool,
    /// The time of day less the record's time, in milliseconds, once that has been [noted](Command::NoteTimeOfDay).
    #[serde(default, skip_serializing_if = "is_default")]
    clock_offset: Option<i64>,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_22: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    marks: marks::Marks,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_23: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_24: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_25: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    has_format_26: bool,
    /// See [`Assignments::latest_condemned`].
    #[serde(default, skip_serializing_if = "is_default")]
    latest_condemned: Vec<Condemned>,
    /// The log index of each of the latest sweeps, the latest first. It is kept from format 26.
    #[serde(default, skip_serializing_if = "is_default")]
    sweeps_ordered_at: Vec<u64>,

    /// While one command deletes many datasets, the owners whose uploads are to be charged again at its end.
    #[serde(skip)]
    recharges: Option<BTreeSet<String>>,
    #[serde(skip)]
    changed: Vec<Topic>,
    #[serde(skip)]
    new_pages: Vec<Page>,
}

impl State {
    /// Applies the command at `index` of the log, which the leader stamped `at`. The leader's own commands have no
    /// `ticket`, and nor has any of an earlier release.
    pub fn apply(&mut self, index: u64, at: Stamp, ticket: Option<Ticket>, command: Command) -> Outcome {
        let outcome = self.apply_once(index, at, ticket, command);
        #[cfg(any(test, debug_assertions))]
        self.assert_invariants();
        outcome
    }

    fn apply_once(&mut self, index: u64, at: Stamp, ticket: Option<Ticket>, command: Command) -> Outcome {
        self.index = index;
        let before = self.now;
        self.now = before.max(at);
        let Some(ticket) = ticket else { return self.judge(command, before) };
        if let Some(outcome) = self.tickets.recall(ticket) {
            return outcome;
        }
        if self.has_format_22 || !is_default(&self.marks) {
            self.marks.step();
        }
        let deletion = keys::Deletion::of(&command);
        let outcome = self.judge(command, before);
        if let (Some(deletion), Err(error)) = (deletion, &outcome) {
            self.keys.remember_refusal(deletion, error);
        }
        self.tickets.remember(ticket, index, &outcome);
        outcome
    }

    /// `before` is the stamp of the command before this one.
    fn judge(&mut self, command: Command, before: Stamp) -> Outcome {
        if command.acknowledges() && !self.takes_writes() {
            return Err(Error::Unavailable);
        }
        match command {
            Command::Client { caller, key, order, lookup } => {
                return self.obey(&caller, (key, lookup), order);
            }
            Command::Bearer { token, caller, key, order, lookup } => {
                self.check_token(&token)?;
                return self.obey(&caller, (key, lookup), order);
            }
            Command::Finish { member, fit, result } => return self.finish_fit(member, fit, result),
            Command::ExpectUpload(hash) => return Ok(Reply::Era(self.expect_upload(hash))),
            Command::OfferToLeave(member) => return Ok(Reply::Hindrance(self.offer_to_leave(member))),
            Command::Retire(member) => return Ok(Reply::Hindrance(self.retire(member))),
            Command::Report { member, run, verdict } => self.report(member, run, verdict)?,
            Command::Join(member) => self.join(member),
            Command::Leave(member) => self.begin_leaving(member),
            Command::Depart(member) => self.depart(member),
            Command::Holds { member, hash, era } => self.confirm_copy(member, hash, era),
            Command::Lacks { member, hash } => self.discount_copy(member, hash),
            Command::Unsound { member, hash } => self.order_repair(member, hash),
            Command::Arrive { id, member, caller, bytes, key } => {
                self.arrive(id, member, (&caller, key), bytes)?
            }
            Command::BeginCopies { id, hash } => return self.begin_copies(id, hash).map(Reply::Era),
            Command::EndArrival(id) => self.end_arrival(id),
            Command::TakeHold(id) => self.take_hold(id),
            Command::RenewHold(id) => self.renew_hold(id)?,
            Command::ReleaseHold(id) => self.release_hold(id),
            Command::Admit(decisions) => decisions.into_iter().for_each(|decision| self.admit(decision)),
            Command::Evict(members) => self.evict(&members),
            Command::Exclude { run, member } => self.exclude(run, member),
            Command::Headway { run, rank } => self.note_headway(run, rank),
            Command::Lose(member) => self.lose_from_runs(member),
            Command::RepairAnyLosses => self.repairs_any_losses = true,
            Command::Pardon => self.pardon(false),
            Command::HandOver { fit, from, to } => self.hand_over(fit, from, to),
            Command::PardonOpenly => {
                self.pardon(true);
                self.await_afresh(before);
            }
            Command::Shelve => self.shelve(),
            Command::ShelveKeys => self.shelve_keys(),
            Command::Forget { remains } => self.forget(&remains),
            Command::AbandonUpload { hash, since } => self.abandon_upload(hash, since),
            Command::OpenAccounts(defaults) => self.open_accounts(defaults),
            Command::Copy(copies) => self.order_copies(&copies),
            Command::LapseUpload { id, touched } => self.lapse_upload(id, touched),
            Command::KeepEveryFile => self.keep_every_file(),
            Command::AdoptFormat19 => self.adopt_format_19(),
            Command::AdoptFormat20 => self.adopt_format_20(),
            Command::AdoptFormat22 => self.adopt_format_22(),
            Command::AdoptFormat23 => self.adopt_format_23(),
            Command::AdoptFormat24 => self.adopt_format_24(),
            Command::AdoptFormat25 => self.adopt_format_25(),
            Command::AdoptFormat26 => self.adopt_format_26(),
            Command::SkipIds(clock) => self.skip_ids(clock),
            Command::NoteTimeOfDay(time) => self.clock_offset = Some(time as i64 - self.now as i64),
            Command::KeepSpare => _ = self.last_fit_without_spare.get_or_insert(self.last_fit),
        }
        Ok(Reply::Done)
    }

    fn obey(&mut self, caller: &Caller, (key, lookup): (Key, Lookup), order: Order) -> Outcome {
        if let Some(pages) = self.keys.unsearched(&caller.owner, &key, &lookup) {
            return Ok(Reply::KeyPages(pages));
        }
        let gist = keys::gist(&order);
        if let Some(earlier) = self.keys.recall(&caller.owner, &key, &lookup, gist).transpose() {
            if let Order::RecordDataset(upload) = &order {
                self.drop_upload(upload.hash);
            }
            if matches!(order, Order::RecordDataset(_) | Order::FinishUpload(..))
                && matches!(earlier, Ok(keys::Subject::Dataset(id)) if self.check_dataset(caller, id).is_err())
            {
                return Err(Error::UploadDeleted);
            }
            return self.show(earlier?);
        }
        let is_deletion = matches!(order, Order::DeleteFit(_) | Order::DeleteDataset(_));
        let keeps_refusals = self.has_format_19 && matches!(key, Key::Given(_)) && !is_deletion;
        let subject = self.carry_out(caller, order).inspect_err(|error| {
            if let Some(refusal) = Refusal::of(error).filter(|_| keeps_refusals) {
                self.keys.remember(&caller.owner, &key, gist, keys::Subject::Refused(refusal));
            }
        })?;
        self.keys.remember(&caller.owner, &key, gist, subject);
        self.show(subject)
    }

    fn carry_out(&mut self, caller: &Caller, order: Order) -> Result<keys::Subject, Error> {
        match order {
            Order::IssueToken { hash, grantee, forbid_inheritance } => {
                require_operator(caller)?;
                if forbid_inheritance && self.tokens.is_retired(&grantee.owner) {
                    return Err(Error::RetiredName);
                }
                Ok(self.tokens.issue(hash, grantee, self.now))
            }
            Order::RevokeToken(id) => self.tokens.revoke(caller, id),
            Order::ConfirmToken(id) => self.tokens.confirm(caller, id),
            Order::RecordDataset(upload) => self.record_upload(caller, upload),
            Order::OpenUpload(new) => self.open_upload(caller, new),
            Order::RecordPart(file, part) => self.record_part(caller, file, part),
            Order::FinishUpload(id, doubts) => self.finish_upload(caller, id, doubts),
            Order::CancelUpload(id) => self.cancel_upload(caller, id),
            Order::DeleteDataset(id) => self.delete_dataset(caller, id),
            Order::CreateFit { dataset, spec } => self.create_fit(caller, dataset, spec),
            Order::CreateSearch { dataset, spec, bytes, most_bytes, operators_optimizers, .. } => {
                self.create_search(caller, dataset, spec, (bytes, most_bytes), operators_optimizers)
            }
            Order::LendFit { dataset, loan } => self.lend_fit(caller, dataset, loan),
            Order::EndLoan(loan) => self.recharging_once(|state| state.end_loan(caller, loan)),
            Order::CancelFit(fit) => self.cancel_fit(caller, fit),
            Order::DeleteFit(fit) => self.delete_fit(caller, fit),
            Order::Submit { fit, submission, queue_limit, queue_bytes } => {
                self.submit(caller, fit, submission, (queue_limit, queue_bytes))
            }
            Order::CancelEvaluation(place) => self.cancel_evaluation(caller, place),
            Order::SetQuotas { owner, changes } => self.set_quotas(caller, owner, changes),
            Order::ForgetNode(id) => self.forget_node(caller, id),
            Order::NoteDismissal(_) => require_operator(caller).map(|()| keys::Subject::Nothing),
            Order::NoteRefusal(refusal) => Ok(keys::Subject::Refused(refusal)),
        }
    }

    /// Refuses a token that is not in force.
    pub fn check_token(&self, hash: &Digest) -> Result<(), Error> {
        self.tokens.authenticate(hash).map(drop).ok_or(Error::Revoked)
    }

    /// Whom a token stands for, while it is in force.
    pub fn bearer_of(&self, hash: &Digest) -> Option<Caller> {
        self.tokens.authenticate(hash)
    }

    /// Whether a token exists, and is not yet revoked for good.
    pub fn can_revoke(&self, token: u64) -> bool {
        self.tokens.get(token).is_ok_and(|it| !it.revoked || it.suspended)
    }

    /// Notes a committed change of voters.
    pub fn set_voters(&mut self, voters: BTreeSet<SocketAddr>) {
        self.replicated |= voters.len() > 1;
        self.voters = voters;
    }

    /// Starts afresh from this record with these voters. Every member has to rejoin under a new identity,
    /// because it may know of runs whose numbers are about to be given out again.
    pub fn restart_with(&mut self, voters: &[SocketAddr]) {
        self.pardon(true);
        let members = Vec::from_iter(self.members().cloned());
        self.evict(&Vec::from_iter(members.iter().map(|member| member.peer.id)));
        self.forget_when_they_went(&members);
        self.set_voters(voters.iter().copied().collect());
    }

    /// For a record that no second node has ever had, whichever voters it names. Its node was stopped on purpose, so
    /// that is no loss.
    pub fn prepare_to_grow(&mut self) {
        Vec::from_iter(self.members.keys().copied()).into_iter().for_each(|member| self.depart(member));
        self.replicated = false;
    }

    /// For a restored backup. Its members may still be at work in their own cluster, so the new one must not call them.
    pub fn part_from_original(&mut self, voters: &[SocketAddr]) {
        self.restart_with(voters);
        self.missing.clear();
        self.lost.clear();
    }

    /// For a record that is known to have lost its latest changes, as in a restore or a recovery. Those may have given out
    /// ids and revoked tokens. So ids skip to the `clock`, and every token is suspended. Returns how many are.
    pub fn go_back(&mut self, clock: u64) -> usize {
        self.skip_ids(clock);
        self.tokens.suspend_all()
    }

    /// The time of day that a `stamp` now stands for.
    pub fn time_of_day_at(&self, stamp: Stamp) -> Stamp {
        stamp.saturating_add_signed(self.clock_offset.unwrap_or(0))
    }

    /// The log index of the latest command.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// The stamp of the latest command.
    pub fn now(&self) -> Stamp {
        self.now
    }

    pub fn has_unfinished_evaluations(&self) -> bool {
        !self.active.is_empty()
    }

    /// Whether [`Command::KeepSpare`] has been applied.
    pub fn keeps_spare(&self) -> bool {
        self.last_fit_without_spare.is_some()
    }

    /// Evaluations saved since the cluster was founded.
    pub fn saved(&self) -> u64 {
        self.saved
    }

    pub fn fit_count(&self) -> u64 {
        self.fits.len() as u64
    }

    /// The members now, and how many were ever lost.
    pub fn census(&self) -> (usize, u64) {
        (self.members.len(), self.losses)
    }

    /// With two or more voters, every quorum is at least two disks.
    pub fn takes_writes(&self) -> bool {
        !self.replicated || self.voters.len() > 1
    }

    /// What has changed since this was last called.
    pub fn take_changes(&mut self) -> Vec<Topic> {
        std::mem::take(&mut self.changed)
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn require_operator(caller: &Caller) -> Result<(), Error> {
    if caller.role == Role::Operator { Ok(()) } else { Err(Error::Forbidden) }
}
