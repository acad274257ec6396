//! One of two voters whose folder has moved. Without its vote no leader could give its new address a seat.
//!
//! So Raft's messages for the [vacant seat](super::vacancy) go to the folder, its *proxy*. That may be a copy, while the original
//! still votes out of this node's reach. A proxy's promise therefore counts only if every other voter of the seat's sets has
//! given the same. A quorum with the original has one of those too, so the two quorums meet.
//! See `journal/bugs/one-of-two-voters-moves.md`.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::vacancy;
use crate::context::Context;
use crate::disk::store::Store;

pub struct Proxy {
    pub address: SocketAddr,
    /// The voters that must agree with it, beside this node. There are some only amid a change of voters.
    pub seconders: BTreeSet<SocketAddr>,
}

/// All who vote beside the `seat`, by this node's log, if it is one of two and the folder at `moved_to` may answer for it.
/// No folder counts twice in one set.
fn fellows(store: &Store, seat: SocketAddr, moved_to: SocketAddr) -> Option<BTreeSet<SocketAddr>> {
    let contents = store.contents();
    let sets = contents.memberships().next()?.1.get_joint_config().iter().filter(|set| set.contains(&seat));
    let mut fellows = BTreeSet::from_iter(sets.clone().flatten().copied());
    let is_allowed = sets.clone().any(|set| set.len() == 2) && !fellows.contains(&moved_to);
    fellows.remove(&seat);
    is_allowed.then_some(fellows)
}

/// Whether this node's folder, which has left that `seat`, is to be its proxy.
pub fn is_needed(context: &Context, store: &Store, seat: SocketAddr) -> bool {
    fellows(store, seat, context.address).is_some()
}

/// Who answers this node's messages for a `seat`, if not the node at that address.
pub fn of(context: &Context, store: &Store, seat: SocketAddr) -> Option<Proxy> {
    let address = vacancy::notice(context, seat)??;
    let mut seconders = fellows(store, seat, address).filter(|_| address != context.address)?;
    seconders.remove(&context.address);
    Some(Proxy { address, seconders })
}
