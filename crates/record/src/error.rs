//! Why a call to the ledger was turned down.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::quota::Resource;

/// The last resort when voters are lost for good. Only a message that rests on proof of a standstill may have it.
const RECOVER: &str = "give up what only they had with `cholla recover`: stop a voter that has its log, and run \
    `cholla recover --data ITS_FOLDER --voters ITS_ADDRESS,OTHER_ADDRESSES --accept-loss` (see docs/operations.md)";

/// Why a call to the ledger was turned down. The record keeps recent refusals, so this is a stored type.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// No leader answered in time. A write may still take effect, so repeat it with the same key.
    #[error("the cluster has no quorum; try again, with the same idempotency key")]
    Unavailable,
    /// As [`Self::Unavailable`]: a voter waits to compare disks with these, and does not know why they have not answered.
    #[error(
        "a node is waiting for the voters at {0:?}, which it has not heard from; they may be down, slow or cut off from \
         it, and the cluster may be at work without it. Try another node, check those machines and the network, and keep \
         every node's folder (see \"When there is no quorum\" in docs/operations.md)"
    )]
    VotersAwaited(Vec<SocketAddr>),
    /// Too many evaluations are waiting.
    #[error("the queue is full ({limit} evaluations); try again when some have ended")]
    QueueFull {
        /// The bound that was reached.
        limit: usize,
    },
    /// It does not exist, or belongs to another analyst.
    #[error("there is no such {0}")]
    NotFound(Kind),
    /// The call needs an operator.
    #[error("only an operator may do this")]
    Forbidden,
    /// The idempotency key was first sent with another request.
    #[error("this idempotency key was used for a different request; choose a new one")]
    KeyReused,
    /// The same request has arrived again while its file was on its way in.
    #[error(
        "an earlier or a later try with this idempotency key has this upload's room in the quota; if you have no answer to that, try again"
    )]
    UploadReplaced,
    /// The fit has ended.
    #[error("this fit has ended; create a new one")]
    FitClosed,
    /// The fit's evaluations are its optimizer's to submit, one after another.
    #[error("this fit is run by the cluster's optimizer; create a fit without one to submit evaluations")]
    OutOfTurn,
    /// A dataset was offered on one disk, in a cluster that saves everything twice.
    #[error("the dataset could not be saved on two disks; try again")]
    TooFewCopies,
    /// The run or the optimizer is no longer this member's. Nothing was changed.
    #[error("the work was given to another node")]
    Superseded,
    /// The request is too long to record.
    #[error("the ledger takes at most {limit} bytes at once")]
    TooLong {
        /// The bound, in bytes.
        limit: usize,
    },
    /// The dataset cannot be deleted yet.
    #[error("fit {fit} is at work on this dataset; wait for it, or cancel it")]
    DatasetInUse {
        /// One of the fits that use it.
        fit: crate::FitId,
    },
    /// The fit cannot be deleted yet.
    #[error("this fit is still at work; wait for it, or cancel it")]
    FitAtWork,
    /// The fit has no data any more.
    #[error("this fit's dataset was deleted; upload it again, and create a new fit")]
    DatasetDeleted,
    /// An upload was repeated after its dataset was deleted.
    #[error("the dataset uploaded with this idempotency key was deleted; upload it with a new key")]
    UploadDeleted,
    /// As [`Self::Unavailable`]: this node's folder is empty, and it has met no node that knows its cluster.
    #[error(
        "this node's folder is empty and it has not met its cluster; start its seeds and, if the cluster is new, the \
         node whose folder `cholla init` or `cholla restore` wrote; or name living nodes in `--seeds`"
    )]
    Unfounded,
    /// This node cannot copy the ledger, for the reason given.
    #[error("this node cannot copy the ledger ({0}); ask a voter that `cholla status` names")]
    NoBackup(String),
    /// The caller has too much waiting.
    #[error(
        "your share of the queue is full ({evaluations} evaluations, or {} MiB of requests); try again when some have ended",
        bytes >> 20
    )]
    QueueShareFull {
        /// The most that one owner may have unfinished.
        evaluations: usize,
        /// The most that this owner's waiting attempts may take at present.
        bytes: u64,
    },
    /// The caller would have more than an operator allows.
    #[error(
        "your `{resource}` quota is {}, you have {}, and this needs {} more; delete datasets or fits, or ask \
         an operator to raise it with `cholla quota set`",
        resource.amount(*quota), resource.amount(*used), resource.amount(*asked)
    )]
    OverQuota {
        /// Which quota.
        resource: Resource,
        /// What is allowed.
        quota: u64,
        /// What the caller has.
        used: u64,
        /// What the request would add.
        asked: u64,
    },
    /// All tokens of this name were revoked, and the operator has not said that the new one may have their work.
    #[error(
        "this name's tokens were revoked, and a new one would own their datasets and fits; choose another name \
         or, if it is for the same person, ask to `inherit` them"
    )]
    RetiredName,
    /// The answer is longer than the caller has made room for.
    #[error(
        "this node has no room at present for an answer of {bytes} bytes; try again, or try another node"
    )]
    Bulky {
        /// Its length.
        bytes: u64,
    },
    /// As [`Self::Unavailable`], and the cause is known: another node refuses this one.
    #[error("the cluster has no quorum, and this node cannot work with the one at {node}: {why}")]
    Refused {
        /// That node.
        node: SocketAddr,
        /// What its handshake showed.
        why: String,
    },
    /// The caller's fits would take too much of each voter's memory.
    #[error(
        "the options and results of your fits may take {} MiB in all, and those with many covariates are large; save \
         some fits and delete them, or ask an operator to raise your `fits` quota, which raises this too",
        most_bytes >> 20
    )]
    FitsTooLarge {
        /// The limit.
        most_bytes: u64,
    },
    /// The token behind the call is not in force.
    #[error("the token is unknown or revoked, or was suspended by a recovery; ask an operator")]
    Revoked,
    /// As [`Self::Unavailable`], until an operator acts: this survivor refuses a forced recovery.
    #[error(
        "the node at {0} has saved results that `cholla recover` did not keep; stop that node and recover from its \
         folder, or move the folder away to give them up; but if that node takes work again, keep it, and move the \
         recovered folder away (see docs/operations.md)"
    )]
    LongerLog(SocketAddr),
    /// A deletion that was refused has come again under its key.
    #[error(
        "this was still at work when its deletion was first sent with this idempotency key; wait for the work, or \
         cancel it, and delete with a new key"
    )]
    WasAtWork,
    /// A record has changed since it was [sealed](crate::seal), so the ledger did not take it.
    #[error("the request has changed in a node's memory; send it again, and test the nodes' hardware")]
    BrokenSeal,
    /// As [`Self::Unavailable`], until all the first voters of a cluster or a recovery have answered.
    #[error(
        "the cluster is waiting for the voters at {0:?}; every node that was named in `--voters` must be started once, \
         with the cluster's key, and must advertise that address"
    )]
    FirstVotersAwaited(Vec<SocketAddr>),
    /// As [`Self::Unavailable`]: all the voters that a node knows of have answered, and their disks are not enough.
    #[error(
        "too few voters have a log with all that was saved, since their disks are empty, old or full; start the \
         cluster's other nodes, make room on full disks, or put the right ones back; if those are gone for good, {RECOVER}"
    )]
    TooFewLogs,
    /// The caller has opened too many uploads in parts.
    #[error(
        "you have {limit} unfinished uploads; wait for some, or delete those that `GET /v1/uploads` lists"
    )]
    TooManyUploads {
        /// The most that one owner may have.
        limit: usize,
    },
    /// A part has come again with other bytes.
    #[error("this part has arrived already, with other bytes; open a new upload")]
    PartDiffers,
    /// The parts of an upload must all have the same header.
    #[error(
        "its header differs from that of another part; give all parts the same columns, in the same order"
    )]
    OtherHeader,
    /// The parts of an upload have too many rows together.
    #[error("a dataset may have at most {limit} rows; use fewer")]
    TooManyRows {
        /// The bound.
        limit: usize,
    },
    /// A part was passed unread under a full quota, and then the upload turned out to be a new dataset.
    #[error("your `storage` quota was full while these parts arrived; make room, and open a new upload")]
    PartUnread,
    /// An upload cannot be finished yet.
    #[error("part {part} has not arrived; send it, and finish the upload again")]
    PartMissing {
        /// The first such, from 1.
        part: usize,
    },
    /// A voter of another release could not read the command, so it was not logged.
    #[error("this needs the new release on every voter; send it again when the cluster's upgrade has ended")]
    UpgradeAwaited,
    /// Too many voters have only their reserves left, which are kept for deletions.
    #[error(
        "the voters' disks are full, so the cluster takes no new work; results can still be read; delete datasets or fits, \
         or make room on those disks"
    )]
    DisksFull,
    /// The record takes as much of the voters' memory as it may.
    #[error(
        "the cluster's record of fits and datasets is nearly the {} MiB that its smallest voter has memory for, so it takes no \
         new ones from you; delete fits or datasets, or ask an operator to give the voters more --memory",
        most_bytes >> 20
    )]
    RecordFull {
        /// The limit.
        most_bytes: u64,
    },
    /// A request that was refused has come again under its key.
    #[error(
        "a request with this idempotency key was refused as `{}`, and so is every later one; once the reason has gone, \
         send it with a new key",
        .0.code()
    )]
    WasRefused(Refusal),
    /// As [`Self::Unavailable`], on a node that refuses a recovery which has taken no work. Its own cluster may yet return.
    #[error(
        "{outage}; the node at {node} has saved results that `cholla recover` did not keep, so keep its folder, which \
         any later recovery must start from"
    )]
    LogKept {
        /// This node.
        node: SocketAddr,
        /// Why its own cluster has no leader.
        outage: String,
    },
    /// As [`Self::Unavailable`], on a node that has no room to write its ledger's file. It never travels between nodes.
    #[error(
        "the cluster has no quorum, and this node's disk is too full for its ledger; free a few MiB on each full disk, and \
         keep every node's folder (see docs/operations.md)"
    )]
    NoRoomForLedger,
    /// As [`Self::Unavailable`], until an operator acts: most voters are up, and need these, which are known not to be running.
    #[error(
        "the cluster is waiting for the voters at {0:?}, which are not running and whose disks may hold saved results; an \
         operator should start them (with an empty folder if the disk is lost) or, if they are gone for good, {RECOVER}"
    )]
    VotersStopped(Vec<SocketAddr>),
    /// As [`Self::VotersStopped`], but without proof that they are, or that only a recovery could replace them.
    #[error(
        "the cluster is waiting for the voters at {0:?}, whose disks may hold saved results; their machines refuse \
         connections, so they are not running, or a firewall rejects their port. An operator should open it, or start them \
         (with an empty folder if the disk is lost). If they are gone for good, see \"When there is no quorum\" in \
         docs/operations.md"
    )]
    VotersNotRunning(Vec<SocketAddr>),
    /// A cluster of one has revoked a token in its ledger, and could not note that beside it.
    #[error(
        "the token is refused from now on, but an older copy of the ledger would accept it again, because the node's \
         folder `revoked` cannot be written ({0}); mend that disk, and revoke the token again"
    )]
    RevocationUnsaved(String),
    /// As [`Self::Unavailable`], with what this node has seen of the cause. It never travels between nodes.
    #[error("the cluster has no quorum; {0}; try again, with the same idempotency key")]
    NoQuorum(String),
}

/// The kind of a refusal whose reason can pass. It lasts under its request's idempotency key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The quota may be raised.
    OverQuota,
    /// The cluster may grow.
    TooLarge,
    /// The id may be given out.
    NotFound,
    /// The name may get a token again.
    RetiredName,
}

impl Refusal {
    pub(crate) fn of(error: &Error) -> Option<Self> {
        match error {
            Error::NotFound(_) => Some(Self::NotFound),
            Error::RetiredName => Some(Self::RetiredName),
            _ => Some(Self::OverQuota).filter(|it| it.code() == error.code()),
        }
    }

    fn code(self) -> &'static str {
        match self {
            Self::OverQuota => "over_quota",
            Self::TooLarge => "too_large",
            Self::NotFound => "not_found",
            Self::RetiredName => "conflict",
        }
    }
}

/// What was not found.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Kind {
    /// A dataset.
    #[error("dataset")]
    Dataset,
    /// A fit.
    #[error("fit")]
    Fit,
    /// An evaluation.
    #[error("evaluation")]
    Evaluation,
    /// A token.
    #[error("token")]
    Token,
    /// A backup's hold on deleted files.
    #[error("backup under way; start it again")]
    Hold,
    /// An upload in parts.
    #[error("upload under way; open a new one")]
    Upload,
    /// A place in such an upload.
    #[error("part in this upload")]
    Part,
    /// A node that is listed as lost.
    #[error("lost node; `cholla status` lists them, and `cholla leave` retires a living one")]
    LostNode,
}

impl Error {
    /// The public error code.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Unavailable | Self::NoQuorum(_) | Self::VotersAwaited(_) | Self::LogKept { .. } => {
                "unavailable"
            }
            Self::Unfounded | Self::NoBackup(_) | Self::DisksFull | Self::NoRoomForLedger => "unavailable",
            Self::QueueFull { .. } | Self::QueueShareFull { .. } | Self::TooFewCopies => "unavailable",
            Self::Bulky { .. } | Self::Refused { .. } | Self::LongerLog(_) | Self::UploadReplaced => {
                "unavailable"
            }
            Self::BrokenSeal | Self::TooManyUploads { .. } | Self::UpgradeAwaited => "unavailable",
            Self::FirstVotersAwaited(_) | Self::TooFewLogs | Self::RecordFull { .. } => "unavailable",
            Self::VotersStopped(_) | Self::VotersNotRunning(_) | Self::RevocationUnsaved(_) => "unavailable",
            Self::OverQuota { .. } | Self::FitsTooLarge { .. } | Self::PartUnread => "over_quota",
            Self::NotFound(_) => "not_found",
            Self::WasRefused(refusal) => refusal.code(),
            Self::Forbidden => "forbidden",
            Self::Revoked => "unauthorized",
            Self::KeyReused | Self::FitClosed | Self::OutOfTurn | Self::Superseded => "conflict",
            Self::DatasetInUse { .. } | Self::DatasetDeleted | Self::UploadDeleted => "conflict",
            Self::FitAtWork | Self::WasAtWork | Self::RetiredName => "conflict",
            Self::PartDiffers | Self::PartMissing { .. } => "conflict",
            Self::TooLong { .. } | Self::OtherHeader | Self::TooManyRows { .. } => "invalid_input",
        }
    }

    /// Whether no leader settled the call.
    pub fn is_outage(&self) -> bool {
        matches!(
            self,
            Self::Unavailable
                | Self::VotersAwaited(_)
                | Self::VotersStopped(_)
                | Self::VotersNotRunning(_)
                | Self::Unfounded
                | Self::FirstVotersAwaited(_)
                | Self::LongerLog(_)
                | Self::LogKept { .. }
                | Self::TooFewLogs
                | Self::Refused { .. }
                | Self::NoRoomForLedger
                | Self::NoQuorum(_)
        )
    }

    /// Whether the same call could succeed later.
    pub fn retryable(&self) -> bool {
        self.code() == "unavailable"
    }
}
