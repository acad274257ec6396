//! Reading the record.

use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::keys::Subject;
use super::{Key, Lookup, Outcome, Place, Reply, State, Topic};
use crate::record::*;
use crate::{Error, Kind, wire};

/// Roughly the most that one reply lists, in bytes. The caller asks again for the rest.
const LISTED_BYTES: usize = 1 << 20;
/// What an evaluation counts for beside its request and answer. It decides where pages end, so it must not change.
const EVALUATION_BYTES: usize = 192;
/// Fits or datasets in one reply.
const LISTED_ITEMS: usize = 512;
/// A page of outlines ends once so many parts have been looked at, which takes a few milliseconds.
const OUTLINED_PARTS: usize = 8192;
/// The status leaves longer attempts out.
const LISTED_ATTEMPT_BYTES: usize = 4 << 10;

/// A question about the record. Lists come in pages.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    TakesWrites,
    /// Why a leaving member cannot go yet.
    Hindrance(MemberId),
    Authenticate(Digest),
    Tokens(Caller),
    UploadTargets(Digest),
    Dataset(Caller, DatasetId),
    Datasets {
        caller: Caller,
        from: DatasetId,
    },
    /// Waits for the fit to close, or for more than `settled` outcomes to show.
    Fit {
        caller: Caller,
        fit: FitId,
        settled: u64,
    },
    Fits {
        caller: Caller,
        from: FitId,
    },
    /// Waits for the outcome to show.
    Evaluation(Caller, Place),
    Evaluations {
        caller: Caller,
        from: Place,
    },
    Status(Caller),
    /// Which of these files may be erased.
    Condemned {
        among: Vec<Digest>,
        or_unknown: bool,
    },
    /// The log index of the latest command.
    Index,
    /// What the first order with this idempotency key made.
    Keyed(Caller, Key, Lookup),
    Quotas(Caller),
    /// Whether the caller's quotas have room for a file of this size.
    MayUpload(Caller, Digest, u64),
    /// The files that a disk is to hold, in ascending order.
    Held {
        disk: DiskId,
        after: Option<Digest>,
    },
    /// A dataset, even one that was deleted during this backup.
    UnderHold(HoldId, DatasetId),
    MostSeconds(Caller),
    /// Whether this key has dismissed this member. It is refused if the key was for something else.
    HasDismissed(Caller, Key, MemberId, Lookup),
    Memories(FitId),
    /// Some parts of a dataset that a run or a drive names.
    Parts(DatasetId, Range<usize>),
    /// What admission would end a new evaluation of this fit with.
    Refusal(FitId, Demand),
    /// Whether a later try has taken this upload's place.
    IsReplaced(ArrivalId),
    /// Of these files, each with the bytes that a node keeps beside it, those for which no owner's quota has room left.
    /// The earlier come first.
    Surplus(Vec<(Digest, u64)>),
    /// The unfinished uploads that the caller may see.
    Uploads(Caller),
    /// All the parts of one of the caller's uploads, as if they were a dataset.
    UploadAsAWhole(Caller, UploadId),
    /// As [`Self::UploadTargets`], for the part with this place in one of the caller's uploads.
    PartTargets(Caller, UploadId, usize),
    /// The file that is recorded at this place in one of the caller's uploads, if there is one.
    Part(Caller, UploadId, usize),
    /// Whether a file is one of those that must be kept.
    IsKept(Digest),
    /// How many files lack a copy that is still to be expected.
    FilesBeingCopied {
        /// The leader counts only the copies of members that it has heard from within this time.
        heard_within: std::time::Duration,
        /// A file also counts if it has a single copy, and this member has failed to make another.
        refuser: Option<MemberId>,
    },
    /// The files that have no copy to spare and that a disk is not known to hold, in ascending order.
    Sought {
        disk: DiskId,
        after: Option<Digest>,
    },
    /// Asked by nodes of format 21 after a recovery. It is refused, so they erase nothing until they are upgraded.
    CutOffUploads,
    /// Whether a dataset exists only for loans.
    IsLent(DatasetId),
    /// Some of the files that a member is to fetch or check, beyond those in its assignments.
    LaterFetches {
        member: MemberId,
        /// In bytes.
        longest: u64,
    },
    /// How far the history has come, and whether it has passed this earlier mark.
    Standing(Option<u64>),
    Overview,
    Totals(Caller),
    /// As [`Self::Memories`], with those of one size counted.
    Sizes(FitId),
    /// See [`crate::keepers`].
    Keepers(Digest),
    /// Whether every voter is a member that can vote, and that the leader has heard from within this time.
    AreVotersHeard(std::time::Duration),
    /// As [`Self::Standing`], and which of these files are not wanted.
    Fates(Vec<Digest>, Option<u64>),
    /// As [`Self::Datasets`], with only what a listing shows.
    Outlines {
        caller: Caller,
        from: DatasetId,
    },
}

impl Query {
    /// In whose name it is asked, unless a node asks for itself.
    pub fn caller(&self) -> Option<&Caller> {
        match self {
            Self::Tokens(caller)
            | Self::Dataset(caller, _)
            | Self::Datasets { caller, .. }
            | Self::Outlines { caller, .. }
            | Self::Fit { caller, .. }
            | Self::Fits { caller, .. }
            | Self::Evaluation(caller, _)
            | Self::Evaluations { caller, .. }
            | Self::Status(caller)
            | Self::Totals(caller)
            | Self::Keyed(caller, ..)
            | Self::Quotas(caller)
            | Self::MayUpload(caller, ..)
            | Self::MostSeconds(caller)
            | Self::HasDismissed(caller, ..)
            | Self::Uploads(caller)
            | Self::UploadAsAWhole(caller, _)
            | Self::PartTargets(caller, ..)
            | Self::Part(caller, ..) => Some(caller),
            Self::TakesWrites
            | Self::Hindrance(_)
            | Self::Authenticate(_)
            | Self::UploadTargets(_)
            | Self::Condemned { .. }
            | Self::Index
            | Self::Held { .. }
            | Self::UnderHold(..)
            | Self::Memories(_)
            | Self::Sizes(_)
            | Self::Keepers(_)
            | Self::AreVotersHeard(_)
            | Self::Parts(..)
            | Self::Refusal(..)
            | Self::IsReplaced(_)
            | Self::Surplus(_)
            | Self::IsKept(_)
            | Self::FilesBeingCopied { .. }
            | Self::Sought { .. }
            | Self::CutOffUploads
            | Self::IsLent(_)
            | Self::LaterFetches { .. }
            | Self::Standing(_)
            | Self::Overview
            | Self::Fates(..) => None,
        }
    }

    /// What has to change before a better answer than this one can be had, if there is a better one.
    pub fn awaits(&self, answer: &Outcome) -> Option<Topic> {
        match (self, answer) {
            (Self::Fit { settled, .. }, Ok(Reply::Fit(fit))) => {
                (fit.state == FitState::Open && fit.settled <= *settled).then_some(Topic::Fit(fit.id))
            }
            (_, Ok(Reply::Evaluation(evaluation))) => {
                (!evaluation.state.is_final()).then_some(Topic::Fit(evaluation.fit))
            }
            _ => None,
        }
    }
}

impl State {
    /// Answers a query, on the voter at `leader`.
    pub fn answer(&self, query: &Query, leader: SocketAddr) -> Outcome {
        Ok(match query {
            Query::TakesWrites => Reply::Flag(self.takes_writes()),
            Query::CutOffUploads => return Err(Error::Superseded),
            Query::IsLent(id) => Reply::Flag(self.lent.contains_key(id)),
            Query::LaterFetches { member, longest } => Reply::Datasets(self.later_fetches(*member, *longest)),
            Query::Index => Reply::Index(self.index),
            Query::Standing(earlier) => Reply::Standing(self.standing(*earlier)),
            Query::Fates(among, mark) => Reply::Fates(self.fates(among, *mark)),
            Query::Keyed(caller, key, lookup) => match self.keys.unsearched(&caller.owner, key, lookup) {
                Some(pages) => Reply::KeyPages(pages),
                None => self.show(self.keys.subject(&caller.owner, key, lookup))?,
            },
            Query::HasDismissed(caller, key, member, lookup) => {
                let gist = super::keys::gist(&super::Order::NoteDismissal(*member));
                match self.keys.unsearched(&caller.owner, key, lookup) {
                    Some(pages) => Reply::KeyPages(pages),
                    None => Reply::Flag(self.keys.recall(&caller.owner, key, lookup, gist)?.is_some()),
                }
            }
            Query::Hindrance(member) => Reply::Hindrance(self.hindrance(*member)),
            Query::Authenticate(hash) => Reply::Caller(self.tokens.authenticate(hash)),
            Query::Tokens(caller) => Reply::Tokens(self.tokens.list(caller)?),
            Query::UploadTargets(hash) => Reply::Targets(self.upload_targets(*hash), self.copies_required()),
            Query::Surplus(beside) => Reply::Condemned(self.surplus(beside)),
            Query::Uploads(caller) => Reply::Uploads(self.show_uploads(caller, self.now)),
            Query::UploadAsAWhole(caller, id) => {
                let parts =
                    self.own_upload(caller, *id)?.all_parts()?.iter().map(|it| self.show_file(it)).collect();
                Reply::Dataset(Dataset { parts, ..Dataset::default() })
            }
            Query::PartTargets(caller, id, part) => {
                let targets = self.part_targets(*id, &self.own_parts(caller, *id)?, *part);
                Reply::Targets(targets.ok_or(Error::NotFound(Kind::Part))?, self.copies_required())
            }
            Query::Part(caller, id, part) => {
                let hash = *self.own_parts(caller, *id)?.get(*part).ok_or(Error::NotFound(Kind::Part))?;
                Reply::Datasets(hash.iter().map(|hash| self.show_file(hash)).collect())
            }
            Query::IsKept(hash) => Reply::Flag(self.files.get(hash).is_some_and(|file| file.needs_copies())),
            Query::FilesBeingCopied { refuser, .. } => {
                Reply::Count(self.files_being_copied(|_| true, *refuser))
            }
            Query::Sought { disk, after } => {
                let rest = self.sought_from(*disk).filter(|&&hash| Some(hash) > *after);
                Reply::Datasets(listed(rest.map(|hash| self.show_file(hash))))
            }
            Query::Dataset(caller, id) => {
                self.check_dataset(caller, *id)?;
                Reply::Dataset(self.show_dataset(*id))
            }
            Query::Datasets { caller, from } => {
                Reply::Datasets(listed(self.visible_datasets(caller, *from).map(|id| self.show_dataset(id))))
            }
            Query::Outlines { caller, from } => {
                let mut parts = 0;
                let has_time = |&id: &DatasetId| {
                    let before = parts;
                    parts += self.file_of(id).parts.len();
                    before < OUTLINED_PARTS
                };
                let ids = self.visible_datasets(caller, *from).take_while(has_time);
                Reply::Datasets(listed(ids.map(|id| self.show_outline(id))))
            }
            Query::Fit { caller, fit, .. } => {
                self.check_fit(caller, *fit)?;
                Reply::Fit(self.show_fit(*fit))
            }
            Query::Fits { caller, from } => {
                let ids = self
                    .fits
                    .range(from..)
                    .map(|(&id, _)| id)
                    .filter(|&id| self.check_fit(caller, id).is_ok());
                Reply::Fits(listed(ids.map(|id| self.show_fit(id))))
            }
            Query::Evaluation(caller, place) => {
                self.check_evaluation(caller, *place)?;
                self.reference(*place, false).unwrap_or_else(|| {
                    Reply::Evaluation(Evaluation {
                        gang: self.at_work(*place),
                        ..self.show_evaluation(*place)
                    })
                })
            }
            Query::Evaluations { caller, from } => {
                let end = self.check_fit(caller, from.0)?.submitted();
                self.reference(*from, true).unwrap_or_else(|| {
                    let listed = self.list_up_to(LISTED_BYTES, from.0, from.1..end);
                    let more = listed.last().is_some_and(|last| last.seq + 1 < end);
                    Reply::Evaluations((listed, more))
                })
            }
            Query::Condemned { among, or_unknown } => Reply::Condemned(self.condemned(among, *or_unknown)),
            Query::Held { disk, after } => {
                let rest = self.held_by(*disk).into_iter().filter(|&hash| Some(hash) > *after);
                Reply::Held(rest.take(LISTED_BYTES / size_of::<Digest>()).collect())
            }
            Query::UnderHold(hold, id) => Reply::Dataset(self.show_held(*hold, *id)?),
            Query::MostSeconds(caller) => Reply::MostSeconds(self.most_seconds(caller)),
            Query::Parts(id, range) => {
                Reply::Datasets(self.show_parts(*id, range.clone()).ok_or(Error::Superseded)?)
            }
            Query::Memories(fit) => Reply::Memories(self.memories(*fit)),
            Query::Refusal(fit, demand) => Reply::Refusal(self.refusal(*fit, *demand)),
            Query::IsReplaced(id) => Reply::Flag(self.is_replaced(*id)),
            Query::Quotas(caller) => Reply::Quotas(self.show_quotas(caller)),
            Query::MayUpload(caller, hash, size) => {
                self.check_upload(caller, hash, *size).map(|()| Reply::Done)?
            }
            Query::Overview => {
                let fits = self.runs.values().map(|run| run.place.0);
                Reply::Overview(Overview::of(self.members(), self.voters.iter().copied().collect(), fits))
            }
            Query::Totals(caller) => Reply::Totals(self.status(caller, leader).into()),
            Query::Sizes(fit) => Reply::Sizes(self.memories(*fit).map(Into::into)),
            Query::Keepers(name) => Reply::Addresses(crate::keepers(self.members(), name)),
            Query::AreVotersHeard(_) => Reply::Flag(self.are_voters(|_| true)),
            Query::Status(caller) => Reply::Status(self.status(caller, leader)),
        })
    }

    fn visible_datasets(&self, caller: &Caller, from: DatasetId) -> impl Iterator<Item = DatasetId> {
        self.datasets_from(from).map(|(id, _)| id).filter(|&id| self.check_dataset(caller, id).is_ok())
    }

    /// The first of these evaluations, and more until they fill `limit` bytes.
    pub(super) fn list_up_to(&self, limit: usize, fit: FitId, seqs: Range<u64>) -> Vec<Evaluation> {
        let mut bytes = 0;
        let has_room = |evaluation: &Evaluation| {
            let room = bytes < limit;
            bytes += EVALUATION_BYTES + evaluation.request.len();
            if let EvaluationState::Saved(answer) = &evaluation.state {
                bytes += answer.len();
            }
            room
        };
        seqs.map(|seq| self.show_evaluation((fit, seq))).take_while(has_room).collect()
    }

    fn status(&self, caller: &Caller, leader: SocketAddr) -> Status {
        let visible = self.runs.iter().filter(|(_, run)| self.check_fit(caller, run.place.0).is_ok());
        let brief = |run: Run| {
            let attempt = Some(run.attempt).filter(|attempt| attempt.len() <= LISTED_ATTEMPT_BYTES);
            Run { request: Default::default(), attempt: attempt.unwrap_or_default(), ..run }
        };
        Status {
            members: self.members().cloned().collect(),
            voters: self.voters.iter().copied().collect(),
            leader,
            replicated: self.voters.len() > 1 && self.has_copied_every_file(),
            queued: self.active.values().map(|backlog| backlog.waiting.len()).sum(),
            runs: visible.map(|(&run, _)| brief(self.show_run(run))).collect(),
            saved: self.saved,
            failed: self.failed,
            losses: self.losses,
            copies: self.count_copies(),
            lost: self.lost.clone(),
        }
    }

    pub(super) fn show(&self, subject: Subject) -> Outcome {
        Ok(match subject {
            Subject::Token(id) => Reply::Token(self.tokens.get(id)?.clone()),
            Subject::Dataset(id) if self.recorded(id).is_none() => {
                return Err(Error::NotFound(Kind::Dataset));
            }
            Subject::Dataset(id) => Reply::Dataset(self.show_dataset(id)),
            Subject::Fit(id) | Subject::Evaluation((id, _)) if !self.fits.contains_key(&id) => {
                return Err(Error::NotFound(Kind::Fit));
            }
            Subject::Evaluation((id, seq)) if seq >= self.series(id).submitted() => {
                return Err(Error::NotFound(Kind::Evaluation));
            }
            Subject::Upload(id) => Reply::Upload(self.show_upload(id, self.now)?),
            Subject::Nothing => Reply::Done,
            Subject::AtWork => return Err(Error::WasAtWork),
            Subject::Missing(kind) => return Err(Error::NotFound(kind)),
            Subject::Refused(refusal) => return Err(Error::WasRefused(refusal)),
            Subject::Fit(id) => Reply::Fit(self.show_fit(id)),
            Subject::Evaluation(place) => {
                self.reference(place, false).unwrap_or_else(|| Reply::Evaluation(self.show_evaluation(place)))
            }
        })
    }
}

/// The first of these items, and more until they fill a page.
fn listed<T: Serialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut bytes = 0;
    let has_room = |item: &T| {
        let room = bytes < LISTED_BYTES;
        bytes += wire::length(item) as usize;
        room
    };
    items.take(LISTED_ITEMS).take_while(has_room).collect()
}
