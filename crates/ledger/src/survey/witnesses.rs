//! Finding a third log, which two voters need if one of them has lost its disk.
//!
//! Their own logs may no longer name the former voter that has it, and it need not be a seed. So it offers itself.

use std::net::SocketAddr;
use std::time::Instant;

use super::{Question, tell};
use crate::context::Context;
use crate::disk::store::Store;

/// Offers this node's log for as long as no leader answers it.
pub async fn keep_offering(context: &Context, store: &Store) {
    loop {
        let may_be_needed = !context.is_led() && store.contents().last_log_id().is_some();
        let doors = if may_be_needed { context.contacts() } else { Vec::new() };
        tell(context, &doors, &Question::Witness(context.address)).await;
    }
}

pub(super) fn note(context: &Context, node: SocketAddr) {
    context.witnesses.lock().insert(node, Instant::now());
}

pub(super) fn recent(context: &Context) -> Vec<SocketAddr> {
    let mut witnesses = context.witnesses.lock();
    witnesses.retain(|_, heard| heard.elapsed() < context.config.failure_timeout);
    witnesses.keys().copied().collect()
}
