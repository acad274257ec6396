//! Each analyst's share of the leader, whichever nodes their requests come through.
//!
//! A caller that times out asks again, and nobody tells the leader. So a request that has waited for its turn for a beat is
//! answered as [`Error::Unavailable`], and its node tries again after a pause.

use std::sync::Arc;

use record::Digest;
use record::state::{Command, Outcome, Query};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Office;
use crate::Error;
use crate::turns::Turns;

/// The commands of one analyst that may be on their way into the log. Another's command waits behind no more than these.
const WRITES_AT_ONCE: usize = 256;

pub struct Share {
    reads: Turns,
    writes: Semaphore,
}

impl Default for Share {
    fn default() -> Self {
        Self { reads: Turns::default(), writes: Semaphore::new(WRITES_AT_ONCE) }
    }
}

impl Office {
    /// The share that a read counts against. One that a node makes for itself has none.
    pub(super) fn share_for(&self, query: &Query, token: Option<Digest>) -> Option<Arc<Share>> {
        let bearer = token.and_then(|token| self.voter.record.state().bearer_of(&token));
        Some(self.shares.of(&bearer.as_ref().or(query.caller())?.owner))
    }

    /// Looks at the record in a turn of this `share`.
    pub(super) async fn in_turn<T>(
        &self,
        share: Option<&Share>,
        look: impl FnOnce() -> T,
    ) -> Result<T, Error> {
        let Some(share) = share else { return Ok(look()) };
        let _turn =
            timeout(self.context.config.beat(), share.reads.take()).await.or(Err(Error::Unavailable))?;
        Ok(look())
    }

    /// Lets the `write` of a node's `command` begin once its caller has few enough others under way.
    pub(super) async fn within_share<F: Future<Output = Option<Outcome>>>(
        &self,
        command: Command,
        write: impl FnOnce(Command) -> F,
    ) -> Option<Outcome> {
        let Some(share) = command.caller().map(|caller| self.shares.of(&caller.owner)) else {
            return write(command).await;
        };
        match timeout(self.context.config.beat(), share.writes.acquire()).await {
            Ok(_place) => write(command).await,
            Err(_) => Some(Err(Error::Unavailable)),
        }
    }
}
