//! Reads format 8, the last that was postcard. **The types in this file must never change.**
//!
//! Postcard stores neither names nor types, so its bytes can only be read with the declarations that wrote them. These
//! are those declarations, as of commit fd1a3f4. Each function decodes a value with them and encodes it again with its
//! names. That gives format 9, which the current types can read whatever fields they have gained since.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{encode, encode_pair};

pub const FORMAT: u32 = 8;

pub fn entry(old: &[u8]) -> io::Result<Bytes> {
    convert::<Entry>(old)
}

pub fn page(old: &[u8]) -> io::Result<Bytes> {
    convert::<Vec<Evaluation>>(old)
}

/// The rows that replace one row of the table of single values.
pub fn value(name: &str, old: &[u8]) -> io::Result<Vec<(&'static str, Bytes)>> {
    Ok(match name {
        "disk" => vec![("disk", convert::<u64>(old)?)],
        "directory" => vec![("directory", convert::<Directory>(old)?)],
        "vote" => vec![("vote", convert::<Vote>(old)?)],
        "purged" => vec![("purged", convert::<LogId>(old)?)],
        "snapshot" => {
            let (meta, snapshot): (SnapshotMeta, Bytes) = decode(old)?;
            let (manifest, state): (Manifest, State) = decode(&snapshot)?;
            vec![("snapshot_meta", encode(&meta)), ("snapshot", encode_pair(&manifest, &state))]
        }
        _ => Vec::new(),
    })
}

fn convert<T: Serialize + DeserializeOwned>(old: &[u8]) -> io::Result<Bytes> {
    Ok(encode(&decode::<T>(old)?))
}

fn decode<T: DeserializeOwned>(old: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(old).map_err(io::Error::other)? {
        (value, []) => Ok(value),
        _ => Err(io::Error::other("a value is longer than its type")),
    }
}

macro_rules! frozen {
    ($($declaration:item)*) => { $(#[derive(Serialize, Deserialize)] $declaration)* };
}

type Digest = [u8; 32];
type Place = (u64, u64);
type Generations = Vec<Vec<([u8; 16], (u64, Subject))>>;

// Raft's own types, as openraft 0.10.2 declares them.
frozen! {
    struct LeaderId { term: u64, node_id: SocketAddr }
    struct Vote { leader_id: LeaderId, committed: bool }
    struct LogId { leader_id: LeaderId, index: u64 }
    struct Membership { configs: Vec<BTreeSet<SocketAddr>>, nodes: BTreeMap<SocketAddr, ()> }
    struct StoredMembership { log_id: Option<LogId>, membership: Membership }
    struct SnapshotMeta { last_log_id: Option<LogId>, last_membership: StoredMembership, snapshot_id: String }
    struct Entry { log_id: LogId, payload: Payload }
    enum Payload { Blank, Normal(Box<Proposal>), Membership(Membership) }
}

// The node's memory of its cluster, and the commands of the log.
frozen! {
    struct Lineage { cluster: u64, recoveries: u32, draw: u32 }
    struct Directory { lineage: Option<Lineage>, voters: Vec<SocketAddr>, as_of: u64, witnessed: u64 }

    struct Proposal { at: u64, command: Command }
    enum Command {
        Client { caller: Caller, key: Key, order: Order },
        Join(Member),
        Leave(u64),
        Depart(u64),
        Holds { member: u64, hash: Digest, era: u64 },
        Report { member: u64, run: u64, verdict: Verdict },
        Finish { member: u64, fit: u64, result: Bytes },
        Admit(Vec<Decision>),
        Evict(Vec<u64>),
        Exclude { run: u64, member: u64 },
        Pardon,
        Shelve,
        AbandonUpload { hash: Digest, since: u64 },
        ExpectUpload(Digest),
        Lacks { member: u64, hash: Digest },
    }
    enum Order {
        IssueToken { hash: Digest, grantee: Caller },
        RevokeToken(u64),
        RecordDataset(Upload),
        CreateFit { dataset: u64, spec: Option<Bytes> },
        CancelFit(u64),
        Submit { fit: u64, submission: Submission, queue_limit: usize },
        CancelEvaluation(Place),
        DeleteDataset(u64),
        DeleteFit(u64),
    }
    enum Key { Given(String), Drawn(u128) }
    enum Decision {
        Start { place: Place, attempts: u32, gang: Vec<u64>, memory: u64 },
        TooLarge { place: Place, needed: u64, available: u64 },
    }
    enum Verdict {
        Answer(Bytes),
        Again { attempt: Bytes, demand: Demand },
        Refused { code: String, message: String },
    }
    struct Upload { hash: Digest, n: usize, size: u64, holders: Vec<u64>, era: u64 }
    struct Submission { request: Bytes, attempt: Bytes, demand: Demand, nodes: Option<usize>, seq: Option<u64> }
    struct Demand { bytes: u64, bytes_per_node: u64, useful_nodes: usize }
    struct Caller { owner: String, role: Role }
    #[serde(rename_all = "snake_case")]
    enum Role { Operator, Analyst }
    struct Peer { id: u64, address: SocketAddr }
    struct Profile { url: String, threads: usize, memory: u64, arithmetic: String, bf16: bool }
    struct Member { peer: Peer, disk: u64, profile: Profile, leaving: bool }
}

// Snapshots and pages.
frozen! {
    struct PageId { number: u64, checksum: u64 }
    struct Manifest { pages: Vec<PageId>, made: u64 }
    struct State {
        index: u64,
        now: u64,
        voters: BTreeSet<SocketAddr>,
        replicated: bool,
        members: BTreeMap<u64, Enrolled>,
        by_address: BTreeMap<SocketAddr, u64>,
        by_disk: BTreeMap<u64, u64>,
        missing: BTreeSet<SocketAddr>,
        tokens: Tokens,
        keys: Keys,
        datasets: Vec<Recorded>,
        files: BTreeMap<Digest, File>,
        condemnations: u64,
        expected_uploads: BTreeMap<Digest, u64>,
        fits: BTreeMap<u64, Series>,
        last_fit: u64,
        unshelved: BTreeSet<u64>,
        unshelved_bytes: usize,
        pages_made: u64,
        active: BTreeMap<u64, Backlog>,
        resting: BTreeMap<u64, u64>,
        undriven: BTreeSet<u64>,
        runs: BTreeMap<u64, Underway>,
        last_run: u64,
        saved: u64,
        failed: u64,
        losses: u64,
    }
    struct Enrolled { member: Member, version: u64, runs: Vec<u64>, drives: Vec<u64>, fetches: Vec<Digest> }
    struct Tokens { all: Vec<Token>, by_hash: BTreeMap<Digest, u64> }
    struct Token { id: u64, hash: Digest, caller: Caller, issued: u64, revoked: bool }
    struct Keys { given: BTreeMap<String, Generations>, drawn: BTreeMap<String, Generations> }
    enum Subject { Token(u64), Dataset(u64), Fit(u64), Evaluation(Place), Nothing }
    struct Recorded { owner: String, hash: Digest, deleted: bool }
    struct File {
        n: usize,
        size: u64,
        datasets: BTreeMap<String, u64>,
        holders: Vec<u64>,
        fetching: Vec<u64>,
        stalled: Vec<u64>,
        condemned: bool,
        era: u64,
    }
    struct Series {
        owner: String,
        dataset: u64,
        spec: Option<Bytes>,
        driver: Option<u64>,
        state: FitState,
        pages: Vec<(u64, PageId)>,
        shelved: u64,
        steps: Vec<Step>,
        settled: u64,
        created: u64,
        ended: Option<u64>,
    }
    enum FitState { Open, Finished(Bytes), Cancelled }
    struct Step {
        request: Bytes,
        attempts: u32,
        losses: Vec<Loss>,
        nodes: usize,
        submitted: u64,
        started: Option<u64>,
        outcome: Option<(u64, Result<Bytes, Failure>)>,
    }
    struct Loss { address: SocketAddr, disk: u64 }
    enum Failure {
        Refused { code: String, message: String },
        TooLarge { needed: u64, available: u64 },
        Cancelled,
        NodesLost,
        CutOff,
    }
    struct Task { attempt: Bytes, demand: Demand, nodes: Option<usize>, splits: u8 }
    struct Backlog { waiting: BTreeMap<u64, Task>, running: BTreeMap<u64, u64>, since: u64 }
    struct Underway {
        place: Place,
        task: Task,
        gang: Vec<Peer>,
        lost: Option<usize>,
        memory: u64,
        bf16: bool,
        repairable: bool,
        pardoned: bool,
    }
    struct Evaluation {
        fit: u64,
        seq: u64,
        request: Bytes,
        state: EvaluationState,
        attempts: u32,
        nodes_lost: u32,
        nodes: usize,
        run: Option<u64>,
        gang: Vec<Member>,
        submitted: u64,
        started: Option<u64>,
        ended: Option<u64>,
    }
    enum EvaluationState { Queued, Running, Saved(Bytes), Failed(Failure) }
}
