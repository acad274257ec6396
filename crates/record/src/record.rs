//! What the ledger keeps, as its users see it.
//!
//! Requests, attempts, answers and optimizer specifications are opaque bytes: the ledger orders and saves
//! them, and never looks inside.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use ptg::Handover;
use serde::{Deserialize, Serialize};
use transport::Peer;

/// Numbers a dataset, from 1.
pub type DatasetId = u64;
/// Numbers a fit, from 1.
pub type FitId = u64;
/// Numbers one start of an attempt on a gang. Never reused.
pub type RunId = u64;
/// Names one incarnation of a node: the `id` of its [`Peer`].
pub type MemberId = u64;
/// A hash of an owner's name, by which work is shared out.
pub type OwnerId = u64;
/// Drawn at random when a data folder is first used. It outlives the process, but not a wipe.
pub type DiskId = u64;
/// Names one upload while it is under way. Drawn at random.
pub type ArrivalId = u64;
/// Names one upload in parts until it is finished.
pub type UploadId = u64;
/// Names one backup while it is under way. Its client draws it at random.
pub type HoldId = u64;
/// A cryptographic hash, of a dataset's file or of a token.
pub type Digest = [u8; 32];
/// Milliseconds on the leaders' clock, which neither goes back nor stands still. It counts from 1970, but stays ahead if
/// a leader's time of day once was. So only differences mean anything.
pub type Stamp = u64;

/// Of a dataset's file, on living members: one more than is promised, so that a loss leaves two.
pub const COPIES: usize = 3;
/// The most parts that a dataset may have.
pub const MOST_PARTS: usize = 1_024;
/// The most hashes in a [`Part::sketch`]. The number of sites is then known to about 2%.
pub const SKETCH: usize = 4_096;
/// A node can leave only if this many stay, since nothing is saved on one disk alone.
pub const FEWEST_STAYING: usize = 2;

/// What a node offers to the cluster.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// Where it serves HTTP.
    pub url: String,
    /// Worker threads.
    pub threads: usize,
    /// Bytes that runs may be admitted to.
    pub memory: u64,
    /// Further bytes that only small runs may have, so that those can start beside any others.
    #[serde(default)]
    pub small_lane: u64,
    /// Nodes with equal names compute equal bits.
    pub arithmetic: String,
    /// Whether bf16 products are fast there.
    pub bf16: bool,
    /// The zone that the operator has named. Read it through [`Member::zone`].
    #[serde(default)]
    pub zone: Option<String>,
    /// Nodes can share a gang only if they agree in this.
    #[serde(default)]
    pub build: String,
}

/// One incarnation of a node.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// The incarnation and its address.
    pub peer: Peer,
    /// Its data folder.
    pub disk: DiskId,
    /// What it offers.
    pub profile: Profile,
    /// It finishes its runs and takes no more.
    pub leaving: bool,
}

impl Member {
    /// The zone that the operator has named, or else its host.
    pub fn zone(&self) -> Zone<'_> {
        self.profile.zone.as_deref().map_or(Zone::Host(self.peer.address.ip()), Zone::Named)
    }
}

/// A node that died, or was stopped although the cluster needs it, and has not come back.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LostNode {
    /// Its last incarnation, and its address.
    pub peer: Peer,
    /// Its data folder.
    pub disk: DiskId,
    /// Where it served HTTP.
    pub url: String,
    /// The name of its zone.
    pub zone: String,
    /// The time of day at which it was evicted.
    pub since: Stamp,
}

/// Nodes that may all be lost together, such as those of a rack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Zone<'a> {
    /// The nodes that were given this name.
    Named(&'a str),
    /// The nodes of this host that were given none.
    Host(IpAddr),
}

impl fmt::Display for Zone<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(name) => name.fmt(f),
            Self::Host(host) => host.fmt(f),
        }
    }
}

/// Why a node that is leaving cannot go yet.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Hindrance {
    /// No leader answers, or the node has been evicted and has yet to rejoin.
    #[error("it is out of touch with the cluster")]
    OutOfTouch,
    /// It is in a gang.
    #[error("it has runs to finish")]
    Runs,
    /// Only this many members are not leaving.
    #[error("the ledger and the datasets need two nodes that stay, and there would be {0}; add a node")]
    TooFewStay(usize),
    /// It is a voter, or was about to become one.
    #[error("its vote has not passed to another node")]
    Vote,
    /// It holds this dataset, and fewer than two of the members that stay, or of their zones, are sure to.
    #[error(
        "dataset {0} is not yet sound on two nodes that stay, in two zones if there are two; if that lasts, see their \
         logs, or upload it again or delete it"
    )]
    Copies(DatasetId),
    /// The same for a part of this unfinished upload.
    #[error(
        "a part of upload {0} is not yet sound on two nodes that stay, in two zones if there are two; if that lasts, see \
         their logs, or erase the upload"
    )]
    Parts(UploadId),
    /// It holds a dataset that was deleted after a backup began.
    #[error("a backup that is under way needs one of its files")]
    Backup,
}

/// What a token allows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Everything.
    Operator,
    /// Only the owner's own work.
    Analyst,
}

/// Names what a client has made for one piece of work, so that all of it can be deleted afterwards. The client draws it.
pub type LoanId = u64;

/// On whose behalf a call is made. Other analysts' work looks to an analyst as if it did not exist.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    /// The name that owns what the call creates, and its idempotency keys.
    pub owner: String,
    /// What it may see.
    pub role: Role,
}

impl Caller {
    pub(crate) fn may_see(&self, owner: &str) -> bool {
        self.role == Role::Operator || self.owner == owner
    }
}

/// An issued token. Only its hash is kept.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// Names it for revocation.
    pub id: u64,
    /// The hash of the secret.
    pub hash: Digest,
    /// Whom it stands for.
    pub caller: Caller,
    /// When it was issued.
    pub issued: Stamp,
    /// A revoked token stays listed, and opens nothing.
    pub revoked: bool,
    /// It is `revoked` only because the history went back, and so may have lost its revocation. An operator can undo that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub suspended: bool,
}

/// The columns of a dataset in which its upload found codes for gaps, each with the refusal for a request that uses it.
pub type Doubts = Vec<(String, String)>;

/// A dataset's file, already synced to the disks of `holders`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    /// The hash of the file.
    pub hash: Digest,
    /// Sites.
    pub n: usize,
    /// An estimate of how many rows repeat a site. It is zero if an earlier release recorded the file.
    #[serde(default)]
    pub repeats: usize,
    /// Whether labels that may be one or two are refused. A file that an earlier release recorded is read as it was.
    #[serde(default)]
    pub checks_labels: bool,
    /// Bytes in the file.
    pub size: u64,
    /// At least two, unless the cluster has only ever had one node.
    pub holders: Vec<DiskId>,
    /// What `ledger::Arrival::begin_copies` returned before those copies were made.
    pub era: u64,
    /// Under which its bytes have been charged so far.
    #[serde(default)]
    pub arrival: Option<ArrivalId>,
    /// The run whose predictions it holds. It is deleted again unless that evaluation is saved.
    #[serde(default)]
    pub result_of: Option<RunId>,
    /// It is wanted only until this loan ends.
    #[serde(default)]
    pub loan: Option<LoanId>,
    /// Nothing if the file was not read. A dataset that its owner has already can lose its doubts, but gains none.
    #[serde(default)]
    pub doubts: Option<Doubts>,
    /// Its charge replaces what the evaluation was charged for its result. In an earlier release's log, both stand until that ends.
    #[serde(default)]
    pub is_prepaid: bool,
}

/// An upload in parts that is about to begin.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NewUpload {
    /// How many it will have.
    pub parts: usize,
    /// In all of them.
    pub most_rows: usize,
    /// It, and then its dataset, are wanted only until this loan ends.
    pub loan: Option<LoanId>,
}

/// What makes an uploaded file a part.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// Of what.
    pub upload: UploadId,
    /// Its place, from 0.
    pub number: usize,
    /// A hash of its columns' names. Nothing if it was not read, because its owner has it already and has no room for more.
    pub header: Option<Digest>,
    /// The least hashes of its sites, in order. Those of all parts tell how many sites repeat.
    pub sketch: Vec<u64>,
}

/// How far an upload in parts has come.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// Its number.
    pub id: UploadId,
    /// Who opened it.
    pub owner: String,
    /// How many it is to have.
    pub parts: usize,
    /// The places of those that have not arrived, or are on too few living disks.
    pub missing: Vec<usize>,
    /// In the others.
    pub rows: usize,
    /// Likewise.
    pub bytes: u64,
}

/// A recorded dataset or a part of one, and where its file can be had.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Dataset {
    /// Its number.
    pub id: DatasetId,
    /// Who uploaded it.
    pub owner: String,
    /// The hash of the file. Datasets with equal hashes share their copies.
    pub hash: Digest,
    /// Sites.
    pub n: usize,
    /// An estimate of how many rows repeat a site. It is zero if an earlier release recorded the file.
    #[serde(default)]
    pub repeats: usize,
    /// Whether labels that may be one or two are refused. A file that an earlier release recorded is read as it was.
    #[serde(default)]
    pub checks_labels: bool,
    /// Bytes in the file.
    pub size: u64,
    /// How often the file has been condemned. A copy counts only in the era in which it was made.
    pub era: u64,
    /// The living members whose disks have held it. An old disk may have lost it: try the next.
    pub sources: Vec<Peer>,
    /// Those of them that have found their copy damaged or missing, and have not replaced it yet.
    pub unsound: Vec<Peer>,
    /// Why some of its columns may not be used.
    #[serde(default)]
    pub doubts: Doubts,
    /// If it has any, it has no sources itself.
    #[serde(default)]
    pub parts: Vec<Self>,
    /// How many parts it has, if they are left out of `parts` and must be asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unlisted_parts: Option<usize>,
}

impl Dataset {
    /// Its parts in order, or else itself. They must be [listed](Self::unlisted_parts).
    pub fn files(&self) -> &[Self] {
        if self.parts.is_empty() { std::slice::from_ref(self) } else { &self.parts }
    }

    /// The copies on living members that were whole when they were last checked, of the part that has fewest.
    pub fn sound_copies(&self) -> usize {
        self.files().iter().map(|file| file.sources.len() - file.unsound.len()).min().unwrap_or(0)
    }
}

/// The copies of all datasets' files, on living members.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// Whole when they were last checked.
    pub sound: u64,
    /// Found damaged or missing, and not replaced yet.
    pub unsound: u64,
    /// Files with no sound copy.
    pub files_with_none: u64,
}

/// A fit: an ordered series of evaluations on one dataset.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fit {
    /// Its number.
    pub id: FitId,
    /// Who created it.
    pub owner: String,
    /// Its dataset.
    pub dataset: DatasetId,
    /// The dataset's number of sites.
    pub n: usize,
    /// An estimate of how many rows repeat a site. It is zero if an earlier release recorded the file.
    #[serde(default)]
    pub repeats: usize,
    /// Whether labels that may be one or two are refused. A file that an earlier release recorded is read as it was.
    #[serde(default)]
    pub checks_labels: bool,
    /// Why some columns of its dataset may not be used.
    #[serde(default)]
    pub doubts: Doubts,
    /// What the optimizer is to do, or `None` if the owner submits the evaluations.
    pub spec: Option<Bytes>,
    /// The member that runs the optimizer now.
    pub driver: Option<Peer>,
    /// Whether it still takes evaluations.
    pub state: FitState,
    /// Evaluations submitted, and so the next `seq`.
    pub submitted: u64,
    /// Evaluations whose outcomes show.
    pub settled: u64,
    /// When it was created.
    pub created: Stamp,
    /// When it was finished or cancelled.
    pub ended: Option<Stamp>,
}

/// How far a fit has come.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum FitState {
    /// It takes evaluations.
    Open,
    /// Its optimizer has ended, well or badly, with this result.
    Finished(Bytes),
    /// Its owner cancelled it.
    Cancelled,
}

/// What an attempt is expected to need.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// Memory, over the gang.
    pub bytes: u64,
    /// Memory on each node, on top of its share of `bytes`.
    pub bytes_per_node: u64,
    /// How much less than both a gang of one needs.
    #[serde(default)]
    pub spared_alone: u64,
    /// A wider gang would be no faster.
    pub useful_nodes: usize,
    /// The nodes of a wider gang would wait for more than half of the time. If unknown, it is `useful_nodes`.
    #[serde(default)]
    pub efficient_nodes: Option<usize>,
    /// Milliseconds on one node, or zero if unknown.
    #[serde(default)]
    pub work: u64,
    /// Whether faster members can be given [larger shares](Run::shares) of the work.
    #[serde(default)]
    pub takes_shares: bool,
    /// Its attempt has extras that it can do without, such as what its fit has learnt. If the members cannot hold it, its run
    /// is given no memory.
    #[serde(default)]
    pub is_raised: bool,
    /// An earlier evaluation of its fit. It does not start until the outcome of that shows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaits: Option<u64>,
}

/// What the optimizer of a new fit is to do.
#[derive(Debug, Clone, Default)]
pub struct NewSearch {
    /// Its options.
    pub spec: Bytes,
    /// About the most bytes that its result will have.
    pub result_bytes: u64,
    /// As [`Submission::needs_format_23`].
    pub needs_format_23: bool,
}

/// An evaluation to be queued.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// What was asked, shown with the evaluation.
    pub request: Bytes,
    /// The first attempt.
    pub attempt: Bytes,
    /// What the first attempt needs.
    pub demand: Demand,
    /// Forces the size of the gang, as far as there are nodes.
    pub nodes: Option<usize>,
    /// For optimizers: the place that it must take. If that is taken, the evaluation already there is
    /// returned, whatever its request, so that a replaced driver cannot fork the fit.
    pub seq: Option<u64>,
    /// Where it predicts, unless that is in the attempt.
    #[serde(default)]
    pub sites: Option<NewSites>,
    /// The most bytes of the file that will hold its result, if it has one. They count against its owner's quotas until it ends.
    #[serde(default)]
    pub result_bytes: Option<u64>,
    /// Whether the request has an option that is new in format 23. It is then refused until every member knows that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_format_23: bool,
}

/// Where the sites are that an evaluation predicts at. They cannot be deleted until it has ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum NewSites {
    /// In a dataset.
    Dataset(DatasetId),
    /// In a file that is recorded with the evaluation, and deleted when that ends.
    File(Box<Upload>),
}

/// An evaluation, as its fit's order lets it be seen.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Evaluation {
    /// Its fit.
    pub fit: FitId,
    /// Its place in the fit.
    pub seq: u64,
    /// What was asked.
    pub request: Bytes,
    /// How far it has come.
    pub state: EvaluationState,
    /// Attempts started: one, and one more for each [`Verdict::Again`], or new start after the quorum was away.
    pub attempts: u32,
    /// Distinct nodes lost from its gangs. Any that were lost while the quorum was away show as one, if there is no other.
    pub nodes_lost: u32,
    /// The size of its latest gang.
    pub nodes: usize,
    /// Its run, while it has one.
    pub run: Option<RunId>,
    /// The members still at work on that run. Only a query for this one evaluation lists them.
    pub gang: Vec<Member>,
    /// When it was submitted.
    pub submitted: Stamp,
    /// When its first run started.
    pub started: Option<Stamp>,
    /// When it ended, once that shows.
    pub ended: Option<Stamp>,
}

/// How far an evaluation has come. It shows no outcome until all earlier ones of its fit do.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum EvaluationState {
    /// Waiting for a gang.
    Queued,
    /// Computing, or done and waiting for its turn to show.
    Running,
    /// Final: the answer.
    Saved(Bytes),
    /// Final: why there is no answer.
    Failed(Failure),
}

impl EvaluationState {
    /// Whether it will never change again.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Failed(_))
    }
}

/// Why an evaluation has no answer.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The gang refused it.
    #[error("{message}")]
    Refused {
        /// The public error code.
        code: String,
        /// The reason and a remedy.
        message: String,
    },
    /// The whole cluster has too little memory.
    #[error(
        "this evaluation needs {} MiB of memory and the cluster has {} MiB; add nodes or use fewer sites",
        needed >> 20, available >> 20
    )]
    TooLarge {
        /// Bytes needed.
        needed: u64,
        /// Bytes in the cluster.
        available: u64,
    },
    /// Its owner cancelled it.
    #[error("cancelled by its owner")]
    Cancelled,
    /// A second node was lost from it, under an earlier release.
    #[error("more than one of its nodes was lost; submit it again")]
    NodesLost,
    /// Its gangs were split by the network too many times.
    #[error(
        "its nodes could not reach each other, on one gang after another; check the network, and submit it again"
    )]
    CutOff,
    /// It would take longer than an operator allows.
    #[error(
        "this evaluation would take about {seconds} s of one node, and your `seconds` quota is {most}; use fewer \
         sites, or ask an operator to raise it with `cholla quota set`"
    )]
    TooDear {
        /// The forecast.
        seconds: u64,
        /// The quota.
        most: u64,
    },
    /// The cluster could hold it, but for members that have gone and have not come back.
    #[error(
        "this evaluation needs {} MiB of memory and the nodes that are left have {} MiB; bring the others back or add \
         nodes, and submit it again",
        needed >> 20, available >> 20
    )]
    Stranded {
        /// Bytes needed.
        needed: u64,
        /// Bytes on the living members.
        available: u64,
    },
    /// The cluster would have too little memory if it lost its largest member.
    #[error(
        "this evaluation needs {} MiB of memory and the cluster has {} MiB without its largest node, which it must \
         be able to lose; add nodes or use fewer sites",
        needed >> 20, available >> 20
    )]
    TooLargeForALoss {
        /// Bytes needed.
        needed: u64,
        /// Bytes on the other members.
        available: u64,
    },
    /// It has had to start over too often, because one node kept dying or the whole cluster did.
    #[error(
        "its nodes stopped again and again while it ran, and it may be the cause; look at their logs, and submit it again"
    )]
    KeptDying,
}

impl Failure {
    /// The public error code.
    pub fn code(&self) -> &str {
        match self {
            Self::Refused { code, .. } => code,
            Self::TooLarge { .. } | Self::TooLargeForALoss { .. } => "too_large",
            Self::Cancelled => "cancelled",
            Self::NodesLost => "nodes_lost",
            Self::CutOff | Self::Stranded { .. } | Self::KeptDying => "unavailable",
            Self::TooDear { .. } => "over_quota",
        }
    }
}

/// How a run ended.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// With an answer.
    Answer(Bytes),
    /// With another attempt to run.
    Again {
        /// The next attempt.
        attempt: Bytes,
        /// What it needs.
        demand: Demand,
    },
    /// With a refusal.
    Refused {
        /// The public error code.
        code: String,
        /// The reason and a remedy.
        message: String,
    },
}

/// A run, as each member of its gang is told of it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// Its number.
    pub run: RunId,
    /// The evaluation's fit.
    pub fit: FitId,
    /// The fit's owner.
    pub owner: OwnerId,
    /// That owner's name.
    pub analyst: String,
    /// The dataset with its new sites, unless the attempt has them.
    pub sites: Option<DatasetId>,
    /// The seconds of one node after which it is to be stopped.
    pub most_seconds: Option<u64>,
    /// The evaluation's place in the fit.
    pub seq: u64,
    /// The data.
    pub dataset: Dataset,
    /// All who have had a place in the gang: those that it began with, and then any that joined as heirs.
    pub gang: Arc<[Peer]>,
    /// How many it began with. The work is laid out for these.
    pub width: usize,
    /// The places whose members have gone, in order, and the heirs that rebuild their tiles.
    pub handovers: Arc<[Handover]>,
    /// Bytes admitted on each member.
    pub memory: u64,
    /// What was asked, from which an attempt that another release stored can be made again.
    pub request: Bytes,
    /// The attempt.
    pub attempt: Bytes,
    /// Whether every member has fast bf16.
    pub bf16: bool,
    /// Whether there are several members, and any would make a tile with the same bits as any other.
    pub is_alike: bool,
    /// Each member's share of the work, in the gang's order. There are none if all have the same.
    pub shares: Arc<[u16]>,
}

impl Run {
    /// The gang, without the members that have gone.
    pub fn survivors(&self) -> Vec<Peer> {
        let members = self
            .gang
            .iter()
            .enumerate()
            .filter(|&(place, _)| self.handovers.iter().all(|it| it.from != place));
        members.map(|(_, &peer)| peer).collect()
    }
}

/// An optimizer that a member is to run. It may have been begun elsewhere: read the fit's evaluations.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Drive {
    /// The fit.
    pub fit: FitId,
    /// Its owner, as whom evaluations are submitted.
    pub caller: Caller,
    /// The data.
    pub dataset: Dataset,
    /// What the optimizer is to do. A long one is left out, and must be read from the fit.
    pub spec: Bytes,
}

/// Everything that one member should be doing. Whatever is not listed, it drops.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Assignments {
    /// The incarnation that these are for, or `None` while the node is not a member.
    pub me: Option<Peer>,
    /// Runs to take part in.
    pub runs: Vec<Run>,
    /// Optimizers to run.
    pub drives: Vec<Drive>,
    /// Files to have on disk: fetch each unless it is there and whole, sync it, and say so.
    pub fetches: Vec<Dataset>,
    /// How many such files there are. If they are many, `fetches` has only the next few.
    pub owed_copies: usize,
    /// How often a sweep has been ordered, as by a deletion. When this changes, ask which of one's files are condemned.
    pub condemnations: u64,
    /// What the last few of those were for, the latest first. A node that has none of it need not ask.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub latest_condemned: Vec<Condemned>,
}

/// The news for a member whose [`Assignments`] have changed only by sweeps.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sweeps {
    /// That of its assignments, with these.
    pub version: u64,
    /// As [`Assignments::condemnations`].
    pub condemnations: u64,
    /// Those that it has not heard of, the latest first.
    pub latest_condemned: Vec<Condemned>,
}

/// The file and the dataset that a sweep was ordered for. Only four bytes of each are kept, so others may match too.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Condemned(u32, u32);

impl Condemned {
    /// A file may be condemned without a dataset, as a part is.
    pub fn new(file: &Digest, dataset: Option<DatasetId>) -> Self {
        Self(u32::from_le_bytes(std::array::from_fn(|byte| file[byte])), dataset.unwrap_or(0) as u32)
    }

    /// Whether it may be this file.
    pub fn matches_file(&self, file: &Digest) -> bool {
        self.0 == Self::new(file, None).0
    }

    /// Whether it may be this dataset.
    pub fn matches_dataset(&self, dataset: DatasetId) -> bool {
        self.1 == dataset as u32
    }
}

/// What the record says of some files, all at one moment. Those in neither list are wanted.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Fates {
    /// It knows that these were deleted.
    pub deleted: Vec<Digest>,
    /// It has never known these, or has forgotten them.
    pub unknown: Vec<Digest>,
    /// See [`Assignments::condemnations`].
    pub condemnations: u64,
    /// A leader of format 21 cannot tell.
    pub standing: Option<Standing>,
    /// No member is of a release before format 24.
    pub has_format_24: bool,
    /// The leader was started on a copy of its folder, which may be an old one. Up to format 24, nodes have only this to go by.
    pub is_from_a_copy: bool,
}

/// What nodes often need of the [`Status`]. Its length does not grow with the cluster.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// How many there are.
    pub members: usize,
    /// As [`Status::voters`].
    pub voters: Vec<SocketAddr>,
    /// The build that all members run. There is none amid an upgrade.
    pub build: Option<String>,
    /// How many fits have a run under way.
    pub running_fits: usize,
}

impl Overview {
    /// `runs` has the fit of each run.
    pub fn of<'a>(
        members: impl ExactSizeIterator<Item = &'a Member>,
        voters: Vec<SocketAddr>,
        runs: impl Iterator<Item = FitId>,
    ) -> Self {
        Self {
            members: members.len(),
            voters,
            build: members.map(|member| &member.profile.build).all_equal_value().ok().cloned(),
            running_fits: runs.unique().count(),
        }
    }
}

/// How far the record's history has come.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// It grows with each change. A record that has gone back in time never passes the marks that it has lost.
    pub mark: u64,
    /// The earlier mark that was asked about is not of this history.
    pub went_back: bool,
    /// No member is of a release before format 22.
    pub is_upgraded: bool,
}

/// What the cluster could lose all at once and for good, and still have a quorum and a copy of every file.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    /// Any this many members.
    pub nodes: usize,
    /// Any this many members in a row, in the order of their addresses.
    pub neighbours: usize,
    /// Any this many zones.
    pub zones: usize,
    /// The zones that it cannot do without.
    pub vital_zones: BTreeSet<String>,
    /// Datasets with no sound copy on a member. They are left out of the rest.
    pub unreadable_datasets: usize,
    /// The leader has yet to put the voters where they belong.
    pub voters_are_moving: bool,
}

/// The cluster at one moment.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The living members.
    pub members: Vec<Member>,
    /// The addresses that keep the ledger, living or not.
    pub voters: Vec<SocketAddr>,
    /// The voter that leads.
    pub leader: SocketAddr,
    /// False for a cluster of one node, and after it has grown until the log and every file have reached a second disk.
    pub replicated: bool,
    /// Evaluations waiting for a gang.
    pub queued: usize,
    /// The runs under way, without their requests, and without attempts that are long.
    pub runs: Vec<Run>,
    /// Evaluations saved since the cluster was founded.
    pub saved: u64,
    /// Evaluations failed since then.
    pub failed: u64,
    /// Members lost since then.
    pub losses: u64,
    /// How safe the datasets are.
    pub copies: Copies,
    /// The nodes that are lost and not forgotten, earliest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost: Vec<LostNode>,
}
