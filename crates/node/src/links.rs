//! What a node's connections to other nodes may take of its memory and its open files.
//!
//! Of the limit on open files, links have three eighths, clients a quarter, datasets a quarter, and kept predictors a sixteenth.
//! In memory, a few hundred links are part of the node's allowance. Further ones take the place of caches and runs.

use std::sync::Arc;
use std::time::Duration;

use ledger::Ledger;
use tokio::time::sleep;
use transport::{CONNECTION_BYTES, Endpoint};

use super::memory::Cache;
use super::{Node, host};

/// So many are part of the [allowance](super::memory::Budget::allowance).
const ALLOWED_FOR: usize = 256;
/// Links may take this fraction of `--memory`.
const MEMORY_SHARE: u64 = 16;
/// A gang's links are used more often than this, so only others are closed for want of memory.
const STALE: Duration = Duration::from_secs(10);
const COUNT_EVERY: Duration = Duration::from_secs(1);

/// How many connections a node with this much `memory` keeps, beyond which it closes idle ones.
pub fn limit(memory: u64) -> usize {
    (host::open_files() / 8 * 3).min(memory / MEMORY_SHARE / CONNECTION_BYTES) as usize
}

/// How many open files its clients may have. In a cluster of one they also have some that links would.
pub fn files_for_clients(ledger: &Ledger) -> u64 {
    host::open_files() / if ledger.is_alone() { 2 } else { 4 }
}

/// The memory of the links beyond the allowance.
struct Links(Endpoint);

impl Links {
    /// The bytes of those that are in use, and of the stale ones.
    fn split(&self) -> [u64; 2] {
        let counted = self.0.connections().saturating_sub(ALLOWED_FOR);
        let stale = if counted > 0 { self.0.idle_connections(STALE).min(counted) } else { 0 };
        [counted - stale, stale].map(|count| count as u64 * CONNECTION_BYTES)
    }
}

impl Cache for Links {
    fn bytes(&self) -> u64 {
        self.split()[1]
    }

    fn evict(&self) {
        self.0.close_idle_connections(STALE);
    }
}

/// Lasts as long as the node. It also says so if the cluster outgrows the node, since a voter has a link from every member.
pub async fn keep_counting(node: Arc<Node>) {
    let (links, mut has_warned) = (Arc::new(Links(node.endpoint.clone())), false);
    node.account.add_cache(&links);
    loop {
        sleep(COUNT_EVERY).await;
        node.ledger.report_memory_of_links(links.split()[0]);
        let (members, limit) = (node.ledger.members(), node.endpoint.connection_limit());
        if members > limit && !std::mem::replace(&mut has_warned, true) {
            let (open_files, mebibytes) =
                (3 * members, (members as u64 * CONNECTION_BYTES * MEMORY_SHARE).div_ceil(1 << 20));
            tracing::warn!(
                members,
                "this node is too small to vote in so large a cluster; give every node a limit of {open_files} open files \
                 and a --memory of {mebibytes} MiB, or more"
            );
        }
    }
}
