//! What the ledger says of the nodes that have a run's predictors, or could take them.

use std::net::SocketAddr;
use std::time::Duration;

use itertools::Itertools;
use ledger::{Caller, Ledger, Role, Run, RunId, Status};
use ptg::{Home, Ownership};
use tokio::time::{sleep, timeout};

/// The wait for the leader, or for another node.
pub(super) const TIMEOUT: Duration = Duration::from_secs(3);
/// The wait for a node once it has gone from the run. It may only be slow, or cut off from another member.
const LAST_CHANCE: Duration = Duration::from_millis(500);

/// The holders of a run's dataset, and then its members. The dataset's team is well spread. Without a leader to name it, the holders that the run knows will do.
pub(super) async fn holders_of_dataset(ledger: &Ledger, run: &Run) -> Vec<SocketAddr> {
    let first = timeout(TIMEOUT, ledger.file_of(&run.dataset, 0)).await.ok().and_then(Result::ok);
    let first = first.as_ref().unwrap_or(&run.dataset);
    let targets = timeout(TIMEOUT, ledger.upload_targets(first.hash)).await;
    let targets = targets.ok().and_then(Result::ok).map(|(targets, _)| targets).unwrap_or_default();
    let team = targets.iter().take(ledger::COPIES);
    let team = team.clone().unique_by(|member| member.zone()).chain(team).map(|member| member.peer);
    team.chain(first.sources.iter().copied()).chain(run.survivors()).map(|peer| peer.address).collect()
}

pub(super) fn owner_of(run: &Run) -> Caller {
    Caller { owner: run.analyst.clone(), role: Role::Analyst }
}

/// Nothing if no leader tells it.
pub(super) async fn status(ledger: &Ledger, run: &Run) -> Option<Status> {
    timeout(TIMEOUT, ledger.status(&owner_of(run))).await.ok()?.ok()
}

/// The member that now has the piece of a `maker` to make. Nothing if the run has been withdrawn.
pub(super) fn successor(ledger: &Ledger, id: RunId, maker: SocketAddr) -> Option<SocketAddr> {
    let assignments = ledger.assignments();
    let now = assignments.borrow();
    let run = now.runs.iter().find(|it| it.run == id)?;
    let node = run.gang.iter().rposition(|peer| peer.address == maker)?;
    let place = Ownership::new(run.width, &run.handovers[..]).owner(Home { node, strand: 0 });
    Some(run.gang[place].address)
}

/// Returns once a node has gone from a run, and has had its [`LAST_CHANCE`].
pub(super) async fn is_gone(ledger: &Ledger, id: RunId, node: SocketAddr) {
    let has_left = |run: &Run| {
        let is_there = |peers: &[transport::Peer]| peers.iter().any(|peer| peer.address == node);
        run.run == id && is_there(&run.gang) && !is_there(&run.survivors())
    };
    drop(ledger.assignments().wait_for(|now| now.runs.iter().any(has_left)).await);
    sleep(LAST_CHANCE).await;
}
