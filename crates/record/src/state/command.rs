//! Everything that can change the record, and what comes back.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::keys::{KeyPages, Lookup};
use super::shelf::Reference;
use crate::Refusal;
use crate::admission::{Decision, Place};
use crate::quota::{Amounts, Quotas};
use crate::record::*;

/// One change to the record. Applying any of them twice is the same as applying it once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// From a client, through any node.
    Client {
        caller: Caller,
        key: Key,
        order: Order,
        #[serde(default)]
        lookup: Lookup,
    },

    /// From a member: a new incarnation, which replaces any other at its address.
    Join(Member),
    /// From a member: give it no more work.
    Leave(MemberId),
    /// From a member: it has gone, and that is no loss. Only in logs from before [`Retire`](Self::Retire).
    Depart(MemberId),
    /// From a member: a dataset's file is on its disk, saved in this era.
    Holds { member: MemberId, hash: Digest, era: u64 },
    /// From a member: a run has ended.
    Report { member: MemberId, run: RunId, verdict: Verdict },
    /// From a member: an optimizer has ended.
    Finish { member: MemberId, fit: FitId, result: Bytes },

    /// From the leader: what admission decided. The decisions are logged, rather than made while applying,
    /// so that a later version with another policy still replays the log to the same record.
    Admit(Vec<Decision>),
    /// From the leader: these members have gone silent.
    Evict(Vec<MemberId>),
    /// From the leader: this member is cut off from the gang, sick or silent. Or from the member: it is about to stop.
    Exclude { run: RunId, member: MemberId },
    /// From the leader: the quorum was away, so the runs under way are not to blame for their losses.
    Pardon,
    /// From the leader: move the settled evaluations to pages.
    Shelve,
    /// From the leader: the upload that was announced at this index has taken too long.
    AbandonUpload { hash: Digest, since: u64 },

    /// From a member: copies of this file are about to be made for an upload. Only in logs of format 9 and before.
    ExpectUpload(Digest),
    /// From a member: it has tried for long to get this file onto its disk, and goes on trying.
    Lacks { member: MemberId, hash: Digest },

    /// From the leader: begin to count what each owner has, under these default quotas.
    OpenAccounts(Amounts),

    /// From a member: its copy of this file is damaged or missing.
    Unsound { member: MemberId, hash: Digest },
    /// From a member: it is about to have this much of a file of the caller's.
    Arrive {
        id: ArrivalId,
        member: MemberId,
        caller: Caller,
        bytes: u64,
        /// The request's idempotency key.
        #[serde(default)]
        key: Option<String>,
    },
    /// From a member: that file is whole, and copies are about to be made, or are still being made.
    BeginCopies { id: ArrivalId, hash: Digest },
    /// From a member: that upload is over, whether or not it was recorded.
    EndArrival(ArrivalId),
    /// From a member: a backup is about to copy the ledger.
    TakeHold(HoldId),
    /// From a member: that backup has its copy of the ledger, and is still at work.
    RenewHold(HoldId),
    /// From a member or the leader: that backup has ended, or has been silent for too long.
    ReleaseHold(HoldId),

    /// As [`Self::Client`], but only while the issued token with this hash is in force.
    Bearer {
        token: Digest,
        caller: Caller,
        key: Key,
        order: Order,
        #[serde(default)]
        lookup: Lookup,
    },
    /// From a member that is leaving: it goes, unless something still depends on it. That is no loss.
    Retire(MemberId),
    /// From the leader: a [`Pardon`](Self::Pardon), after which the evaluations' reports still show what happened.
    PardonOpenly,
    /// From the leader: the fit's driver is sick or has no room for its search, and this member takes over.
    HandOver { fit: FitId, from: MemberId, to: MemberId },
    /// From the leader: nothing has needed these for a while.
    Forget { remains: super::Remains },
    /// From a member: a [`Leave`](Self::Leave), unless too few would stay.
    OfferToLeave(MemberId),
    /// From the leader: move idempotency keys to pages.
    ShelveKeys,
    /// From the first leader of a release that keeps a spare: the fits so far were opened without one, and go on so.
    KeepSpare,
    /// From the first leader of a release that repairs any number of losses. Before this in a log, an evaluation fails at
    /// its second loss.
    RepairAnyLosses,
    /// From the leader: this member's port refuses connections, so its runs go on without it. It is evicted in due course.
    Lose(MemberId),
    /// From the leader: each of these members is to fetch that file. Until the first of these, the record chose them itself.
    Copy(Vec<(Digest, MemberId)>),
    /// From the leader: this upload in parts has not changed for too long, since that index.
    LapseUpload { id: UploadId, touched: u64 },
    /// From the leader, once all members run format 18 or later. Before this in a log, the rules of format 17 hold:
    /// parts of uploads and files that a backup needs keep no member from retiring, the file of a result can be deleted
    /// before the result shows, no dataset passes from one loan to another, and a disk stays uncounted after a copy of it
    /// has gone.
    KeepEveryFile,
    /// From a member of a run that keeps losing nodes: its gang holds all the tiles before this rank.
    Headway { run: RunId, rank: u64 },
    /// From the leader, once all members run format 19 or later. It implies [`KeepEveryFile`](Self::KeepEveryFile).
    /// Each rule that is new in that format asks for `State::has_format_19`.
    AdoptFormat19,
    /// Likewise for format 20. It implies [`AdoptFormat19`](Self::AdoptFormat19).
    AdoptFormat20,
    /// From the leader, if its time of day is far from the record's. New fits are dated by that. It is logged
    /// only after [`AdoptFormat20`](Self::AdoptFormat20).
    NoteTimeOfDay(Stamp),
    /// As [`AdoptFormat20`](Self::AdoptFormat20), which it implies, for format 22. Format 21 had no new rules.
    AdoptFormat22,
    /// From each new leader: ids go on from this reading of a clock, in case the log has lost some that were given out.
    SkipIds(u64),
    /// As [`AdoptFormat22`](Self::AdoptFormat22), which it implies, for format 23.
    AdoptFormat23,
    /// Likewise for format 24.
    AdoptFormat24,
    /// Likewise for format 25.
    AdoptFormat25,
    /// Likewise for format 26.
    AdoptFormat26,
}

impl Command {
    /// Whether a client may be told that what this does is saved.
    pub fn acknowledges(&self) -> bool {
        matches!(self, Self::Client { .. } | Self::Bearer { .. } | Self::Report { .. } | Self::Finish { .. })
    }

    /// The client that it is for, if it names one.
    pub fn caller(&self) -> Option<&Caller> {
        match self {
            Self::Client { caller, .. } | Self::Bearer { caller, .. } | Self::Arrive { caller, .. } => {
                Some(caller)
            }
            _ => None,
        }
    }

    /// The bytes in those of its parts whose length a client decides.
    pub fn bulk(&self) -> usize {
        match self {
            Self::Client { order, .. } | Self::Bearer { order, .. } => match order {
                Order::Submit { submission, .. } => submission.request.len() + submission.attempt.len(),
                Order::CreateFit { spec: Some(spec), .. } | Order::CreateSearch { spec, .. } => spec.len(),
                _ => 0,
            },
            Self::Finish { result: bytes, .. }
            | Self::Report {
                verdict: Verdict::Answer(bytes) | Verdict::Again { attempt: bytes, .. }, ..
            } => bytes.len(),
            _ => 0,
        }
    }
}

/// What a client can ask for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Order {
    IssueToken {
        hash: Digest,
        grantee: Caller,
        /// Refuse a name whose tokens have all been revoked, since the new token would get its datasets and fits.
        #[serde(default)]
        forbid_inheritance: bool,
    },
    RevokeToken(u64),
    RecordDataset(Upload),
    CreateFit {
        dataset: DatasetId,
        spec: Option<Bytes>,
    },
    CancelFit(FitId),
    Submit {
        fit: FitId,
        submission: Submission,
        queue_limit: usize,
        /// See `ledger::Config::queue_bytes`. Without it, only waiting attempts are counted.
        #[serde(default)]
        queue_bytes: Option<u64>,
    },
    CancelEvaluation(Place),
    DeleteDataset(DatasetId),
    DeleteFit(FitId),
    SetQuotas {
        owner: Option<String>,
        changes: Amounts,
    },
    /// Creates a fit with an optimizer, whose record will take `bytes` once it has its result. It is refused if the
    /// owner's would then take over `most_bytes`.
    CreateSearch {
        dataset: DatasetId,
        spec: Bytes,
        bytes: u64,
        most_bytes: u64,
        /// If it is an operator's, it does not wait while its owner has fewer than this many running, whatever the quota.
        #[serde(default)]
        operators_optimizers: u64,
        /// As [`Submission::needs_format_23`].
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        needs_format_23: bool,
    },
    /// A step in this member's dismissal. Only the key is recorded.
    NoteDismissal(MemberId),
    /// Creates a fit without an optimizer, which is deleted when the loan ends. So are the files of its results.
    LendFit {
        dataset: DatasetId,
        loan: LoanId,
    },
    EndLoan(LoanId),
    OpenUpload(NewUpload),
    RecordPart(Upload, Part),
    /// See [`Upload::doubts`].
    FinishUpload(UploadId, Option<Doubts>),
    CancelUpload(UploadId),
    /// A node has refused the request with this key. Only the key is recorded.
    NoteRefusal(Refusal),
    /// Takes a node off the list of those that are lost.
    ForgetNode(MemberId),
    /// Puts a [suspended](Token::suspended) token back in force. Any other stays as it is.
    ConfirmToken(u64),
}

/// Makes an order take effect once.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// The client's idempotency key.
    Given(String),
    /// Drawn by the node, to cover its own retries.
    Drawn(u128),
}

/// The answer to a command or a query.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Flag(bool),
    Caller(Option<Caller>),
    Token(Token),
    Tokens(Vec<Token>),
    Targets(Vec<Member>, usize),
    Dataset(Dataset),
    Datasets(Vec<Dataset>),
    Fit(Fit),
    Fits(Vec<Fit>),
    Evaluation(Evaluation),
    /// A page, and whether more follow.
    Evaluations((Vec<Evaluation>, bool)),
    /// Either of those two, once the leader has read it from its disk.
    Shelved(Reference),
    Status(Status),
    /// A member's assignments, and the log index of their last change.
    Assignments(u64, Assignments),
    /// The incarnation is not a member, and never will be again.
    Evicted,
    Era(u64),
    Index(u64),
    Condemned(Vec<Digest>),
    Quotas(Quotas),
    Held(Vec<Digest>),
    MostSeconds(Option<u64>),
    Hindrance(Option<Hindrance>),
    Memories([Vec<u64>; 2]),
    /// Nothing has happened yet. The leader has to read these pages, and ask again.
    KeyPages(KeyPages),
    Refusal(Option<Failure>),
    Tolerance(Tolerance),
    Upload(Progress),
    Uploads(Vec<Progress>),
    Peers(Vec<transport::Peer>),
    Count(u64),
    Standing(Standing),
    /// The answer to a heartbeat, once the rules of format 24 are in force.
    Heard {
        /// How many there are. Each member paces its calls by that.
        members: usize,
        /// As [`Self::Assignments`], if they have changed.
        assignments: Option<(u64, Assignments)>,
        /// From format 26.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sweeps: Option<Sweeps>,
    },
    Overview(Overview),
    Totals(crate::Totals),
    Sizes([crate::Sizes; 2]),
    Addresses(Vec<std::net::SocketAddr>),
    Fates(Fates),
}
