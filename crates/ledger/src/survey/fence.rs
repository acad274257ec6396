//! Fences: keeping a forgotten promise from being counted.
//!
//! Among more than three voters, one vote or acknowledgement does not complete a majority. A voter may give
//! one, lose it with its disk, and pass the gate without hearing from the node that still counts it. So it
//! first has the others *fence* every voter that it has not heard. They then give that voter nothing until
//! it has left the campaign that it was in. See `journal/decisions/stale-disks.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;

use futures_util::future::join_all;
use tokio::time::sleep;

use super::{Question, Statement, ask, testify};
use crate::context::Context;
use crate::disk::store::{Store, Write};
use crate::raft::Vote;

/// Rounds between questions to a fenced node that is no voter by this log. It is probably gone, but this log may
/// be behind or empty.
const OTHERS_ASKED_EVERY: u64 = 16;

/// Returns once the fences are on disk.
pub async fn raise(store: &Store, me: SocketAddr, unheard: &BTreeSet<SocketAddr>) -> io::Result<()> {
    let others = unheard.iter().filter(|&&voter| voter != me);
    store.write(others.map(|&voter| Write::Fence(voter, rand::random())).collect()).await
}

/// Whether the node that campaigns or leads under this vote is fenced. Ask after making a promise and before
/// sending it: then any promise that is sent was made before the fence, and is in the testimony after it.
pub fn bars(store: &Store, vote: &Vote) -> bool {
    store.contents().fences.contains_key(&vote.leader_id.node_id)
}

/// The vote under which this node is gathering promises, if it is.
pub fn campaign(context: &Context, store: &Store) -> Option<Vote> {
    let vote = store.contents().vote.filter(|vote| vote.leader_id.node_id == context.address);
    vote.filter(|_| context.voter.borrow().is_some())
}

/// Lifts each fence when its voter is seen to campaign no more, or under another vote. Returns if the disk fails.
pub async fn keep_lifting(context: &Context, store: &Store) {
    let mut first_seen = BTreeMap::new();
    for round in 0u64.. {
        sleep(context.config.tick()).await;
        let mut fences = store.contents().fences.clone();
        first_seen.retain(|(voter, raising), _| fences.get(voter) == Some(raising));
        if !fences.is_empty() && !round.is_multiple_of(OTHERS_ASKED_EVERY) {
            let voters = testify(store).voters;
            fences.retain(|node, _| voters.iter().any(|voters| voters.contains(node)));
        }
        let answers = join_all(fences.keys().map(|&voter| ask(context, voter, &Question::Campaign))).await;
        let mut lifts = Vec::new();
        for ((voter, raising), answer) in fences.into_iter().zip(answers) {
            let Some(Statement::Campaign(vote)) = answer else { continue };
            let campaign = vote.map(|vote| vote.leader_id);
            if campaign.is_none() || *first_seen.entry((voter, raising)).or_insert(campaign) != campaign {
                lifts.push(Write::Lift(voter, raising));
            }
        }
        if !lifts.is_empty() && store.write(lifts).await.is_err() {
            return;
        }
    }
}
