//! What nodes need to know of all the members, in answers whose length does not grow with their number.

use std::net::SocketAddr;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::record::{COPIES, Copies, Digest, Member, Run, Status};

/// The [`Status`], with the members added up.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    /// How many are alive.
    pub members: usize,
    /// Their workers.
    pub threads: u64,
    /// Their bytes for runs.
    pub memory: u64,
    /// How many addresses keep the ledger.
    pub voters: usize,
    /// How many of those are members.
    pub living_voters: usize,
    /// How many nodes are lost and not forgotten.
    pub lost: usize,
    /// As [`Status::runs`], without their gangs and shares.
    pub runs: Vec<Run>,
    /// As [`Status::queued`].
    pub queued: usize,
    /// As [`Status::saved`].
    pub saved: u64,
    /// As [`Status::failed`].
    pub failed: u64,
    /// As [`Status::losses`].
    pub losses: u64,
    /// As [`Status::copies`].
    pub copies: Copies,
}

impl From<Status> for Totals {
    fn from(
        Status { members, voters, lost, runs, queued, saved, failed, losses, copies, .. }: Status,
    ) -> Self {
        Self {
            members: members.len(),
            threads: members.iter().map(|it| it.profile.threads as u64).sum(),
            memory: members.iter().map(|it| it.profile.memory).sum(),
            voters: voters.len(),
            living_voters: members.iter().filter(|it| voters.contains(&it.peer.address)).count(),
            lost: lost.len(),
            runs: runs.into_iter().map(|run| Run { gang: [].into(), shares: [].into(), ..run }).collect(),
            queued,
            saved,
            failed,
            losses,
            copies,
        }
    }
}

/// Sizes of memory, each with how many members have it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Sizes(Vec<(usize, u64)>);

impl From<Vec<u64>> for Sizes {
    fn from(each: Vec<u64>) -> Self {
        Self(each.into_iter().sorted_unstable().dedup_with_count().collect())
    }
}

impl From<Sizes> for Vec<u64> {
    fn from(sizes: Sizes) -> Self {
        sizes.0.into_iter().flat_map(|(count, size)| std::iter::repeat_n(size, count)).collect()
    }
}

/// The `members` that keep a file with this `name`, which the record does not list. They keep it when others come or go.
pub fn keepers<'a>(members: impl Iterator<Item = &'a Member>, name: &Digest) -> Vec<SocketAddr> {
    let rank = |address: SocketAddr| *blake3::keyed_hash(name, address.to_string().as_bytes()).as_bytes();
    let ranked = members.map(|member| (rank(member.peer.address), member.peer.address));
    ranked.k_smallest(COPIES).map(|(_, address)| address).collect()
}
