//! The two ways in which a history begins: a new cluster, and an operator's forced recovery.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::time::SystemTime;
use std::{fmt, fs, io};

use futures_util::future::join_all;
use openraft::EntryPayload;
use tokio::time::{Duration, sleep};

use super::archive;
use super::machine::Applied;
use super::raft::{Entry, LogId, Vote};
use super::store::{Store, Write};
use super::survey::{Question, Statement, ask, knock};
use crate::context::Context;
use crate::directory::{Directory, Lineage};

const FIRST_VOTERS: usize = 3;
const ASK_SEEDS_EVERY: Duration = Duration::from_millis(25);
/// In the data folder, so that whatever empties the folder takes it too.
const PERMIT: &str = "found";

/// Lets the node with this data folder found one cluster, under [`explicit_founding`](crate::Config).
pub fn permit_founding(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    fs::write(dir.join(PERMIT), "")
}

/// Whether this folder has a permit, and no node has run on it.
pub fn is_to_found(dir: &Path) -> bool {
    dir.join(PERMIT).exists() && !Store::exists(dir)
}

/// A node that belongs to a cluster must not keep its permit, lest it later lose only the ledger's file.
pub async fn spend_permit(dir: &Path) -> io::Result<()> {
    match tokio::fs::remove_file(dir.join(PERMIT)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Founds a cluster if this node is the lowest seed and every seed is blank. Otherwise waits for ever: a
/// wiped first node finds that the others remember, and learns the cluster from their answers.
pub async fn found(context: &Context, store: &Store) -> io::Result<()> {
    while !context.seeds.are_all_known() {
        sleep(context.config.tick()).await;
    }
    let mut seeds = BTreeSet::from_iter(context.seeds.known());
    if seeds.is_empty() {
        seeds.insert(context.address);
    }
    if store.scarred {
        tracing::warn!("this node's ledger was damaged, so it will join a cluster but not found one");
    }
    if seeds.first() != Some(&context.address) || store.scarred {
        return std::future::pending().await;
    }
    // Every seed may have been wiped. The voters of an earlier cluster would then call meanwhile.
    sleep(context.config.founding_wait).await;
    let permit = context.config.dir.join(PERMIT);
    while context.config.explicit_founding && !tokio::fs::try_exists(&permit).await? {
        sleep(context.config.tick()).await;
    }
    let mut voters = loop {
        // A seed may be named by another of its addresses, and votes only at the one that it advertises.
        if let Some(advertised) = all_blank(context, &seeds).await
            && (advertised == seeds || all_blank(context, &advertised).await.as_ref() == Some(&advertised))
            && !context.seeds.are_claimed()
        {
            break Vec::from_iter(advertised);
        }
        sleep(ASK_SEEDS_EVERY).await;
    };
    voters.sort_by_key(|&voter| voter != context.address);
    voters.truncate(FIRST_VOTERS);
    voters.sort();
    let first = voters_entry(0, 0, &voters);
    let is_permitted = context.config.explicit_founding;
    let lineage = if is_permitted { Lineage::found(context.address) } else { Lineage::unrelated() };
    let directory = Directory { lineage: Some(lineage), voters, as_of: 0, witnessed: 0 };
    let writes = vec![Write::Directory(directory.clone()), Write::Append(vec![first])];
    store.write(writes).await?;
    tracing::info!(voters = ?directory.voters, "founded a new cluster");
    context.learn(&directory);
    Ok(())
}

/// The addresses that these nodes advertise, if all are blank.
async fn all_blank(context: &Context, nodes: &BTreeSet<SocketAddr>) -> Option<BTreeSet<SocketAddr>> {
    let others = nodes.iter().filter(|&&node| node != context.address);
    let answers = join_all(others.map(|&node| ask(context, node, Question::Blank))).await;
    let advertised = |answer| if let Some(Statement::Blank(address)) = answer { address } else { None };
    answers.into_iter().map(advertised).chain([Some(context.address)]).collect()
}

/// Calls at the seeds for ever, lest they were wiped and are about to found a second cluster.
pub async fn remind_seeds(context: &Context) {
    let mut is_sole_seed =
        context.seeds.are_all_known() && context.seeds.known().iter().all(|&seed| seed == context.address);
    loop {
        if is_sole_seed && !context.directory.borrow().has_one_voter() {
            is_sole_seed = false;
            tracing::warn!(
                "this node has no seed but itself, so on an old or empty disk it could take itself for the whole \
                 cluster; add other nodes to its `--seeds` before its next start"
            );
        }
        knock(context, &context.seeds.known()).await;
    }
}

fn voters_entry(term: u64, index: u64, voters: &[SocketAddr]) -> Entry {
    let membership = openraft::Membership::new_with_defaults(vec![voters.iter().copied().collect()], []);
    let log_id = LogId::new(Vote::new(term, voters[0]).leader_id, index);
    Entry { log_id, payload: EntryPayload::Membership(membership) }
}

/// What a forced recovery kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Recovered {
    /// The index of the last log entry on this disk.
    pub index: u64,
    /// Evaluations saved.
    pub saved: u64,
    /// Whether a second node must join before the cluster takes work.
    pub needs_a_second_node: bool,
}

impl fmt::Display for Recovered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Recovered {} saved evaluations, up to log entry {}. ", self.saved, self.index)?;
        write!(f, "Start this node, then the others, all with this one among their seeds.")?;
        if self.needs_a_second_node {
            write!(f, " The cluster takes work once a second node has joined.")?;
        }
        Ok(())
    }
}

/// Makes a stopped voter's data folder the whole truth, with the node at `address` as the only voter.
///
/// This is for when a majority of the voters is gone for good. Whatever only they had is lost. Any other
/// node that later meets this one sets its own log aside and joins, unless it has results that this folder lacks. Then
/// it keeps its log, and this node takes no work.
pub fn force_recovery(dir: impl AsRef<Path>, address: SocketAddr) -> io::Result<Recovered> {
    offline(dir.as_ref(), async move |store| {
        let (applied, lineage) = replay(store)?;
        let lineage = match applied.state.takes_writes() {
            true => lineage.recovered(applied.last),
            false => lineage.recovered_again(applied.last),
        };
        restart_history(store, applied, lineage, address).await
    })
}

/// Whether a store that has just been opened is as a recovery or a restore left it, and no node has run on it since.
pub fn is_first_start(store: &Store) -> bool {
    let contents = store.contents();
    contents.log.is_empty()
        && contents.purged.is_some_and(|last| last.index == contents.directory.as_of)
        && contents.directory.lineage.is_some_and(Lineage::is_first_branch)
}

/// A folder that was restored or recovered for another address waits for a voter that may not exist.
pub fn warn_if_misplaced(store: &Store, me: SocketAddr) {
    let contents = store.contents();
    if let [voter] = contents.directory.voters[..]
        && voter != me
        && contents.log.is_empty()
        && contents.snapshot.is_some()
    {
        tracing::warn!(
            "this folder's only voter is at {voter}, and this node is at {me}; if they are meant to be the same node, \
             stop it and run `cholla recover` with `--address {me}`"
        );
    }
}

/// Works on the ledger's file of a folder that no node is using.
pub(super) fn offline<T: Send>(
    dir: &Path,
    work: impl AsyncFnOnce(&Store) -> io::Result<T> + Send,
) -> io::Result<T> {
    if !Store::exists(dir) {
        return Err(no_log());
    }
    let store = Store::open(dir)?;
    let working = || {
        tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
            let outcome = work(&store).await;
            store.close().await;
            outcome
        })
    };
    // On a thread of its own, so that the caller may or may not be in a runtime.
    let outcome = std::thread::scope(|scope| scope.spawn(working).join());
    outcome.map_err(|_| io::Error::other("the log cannot be replayed"))?
}

pub(super) async fn restart_history(
    store: &Store,
    mut applied: Applied,
    lineage: Lineage,
    address: SocketAddr,
) -> io::Result<Recovered> {
    let last = applied.last.ok_or_else(no_log)?;
    let term = store.contents().vote.map_or(0, |vote| vote.leader_id.term).max(last.leader_id.term) + 1;
    let entry = voters_entry(term, last.index + 1, &[address]);
    let log_id = entry.log_id;
    applied.apply(entry).map_err(io::Error::other)?;
    applied.state.restart_with(address);
    applied.state.skip_ids(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_micros() as u64));
    let (saved, needs_a_second_node) = (applied.state.saved(), !applied.state.takes_writes());
    let mut writes = archive::pack(applied.state.take_pages()).await?;
    let (meta, snapshot) = applied.into_snapshot();
    let directory =
        Directory { lineage: Some(lineage), voters: vec![address], as_of: log_id.index, witnessed: 0 };
    writes.extend(archive::with_snapshot(store, meta, snapshot)?);
    writes.extend([Write::Purge(log_id), Write::Vote(Vote::new(term, address)), Write::Directory(directory)]);
    store.write(writes).await?;
    Ok(Recovered { index: last.index, saved, needs_a_second_node })
}

/// Applies the whole log. Its tail may not have been committed, but then again it may.
pub(super) fn replay(store: &Store) -> io::Result<(Applied, Lineage)> {
    let contents = store.contents();
    if store.scarred && contents.directory.lineage.is_none() {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the ledger's file is damaged"));
    }
    let snapshot = contents.snapshot.as_ref().map(|(meta, bytes)| Applied::from_snapshot(meta, bytes));
    let mut applied = snapshot.transpose()?.unwrap_or_default();
    for (&index, entry) in contents.log.range(applied.last.map_or(0, |last| last.index + 1)..) {
        if index != applied.last.map_or(0, |last| last.index + 1) || Some(entry.log_id) < applied.last {
            break;
        }
        drop(applied.apply(entry.clone()));
    }
    Ok((applied, contents.directory.lineage.ok_or_else(no_log)?))
}

fn no_log() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "this folder holds no log; recover from a voter's data folder")
}
