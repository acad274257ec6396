//! Keeps a record that has changed in a voter's memory from its disk, from other voters and from clients.

use std::io;

use bytes::Bytes;
use openraft::EntryPayload;
use parking_lot::Mutex;

use crate::raft::Entry;

/// Each broken record that this process has met. Memory faults belong to a process, and outlast its seat.
static MET: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// Fails if one of the records has a broken seal, so that the voter gives up its seat and reads its disk again.
/// Call it after the records have been copied, and before the copy is used.
///
/// A record that then comes back with the same bytes was broken when it was written. It passes, since no further
/// reading would mend it, and whoever asks for it gets an error.
pub fn check<'a>(records: impl IntoIterator<Item = &'a Bytes>) -> io::Result<()> {
    let mut checked = Ok(());
    for broken in records.into_iter().filter(|sealed| record::unseal(sealed).is_none()) {
        let mut met = MET.lock();
        if met.iter().all(|earlier| earlier != broken) {
            met.push(broken.to_vec());
            tracing::error!("a saved record has changed in this node's memory; test its hardware");
            checked = Err(io::Error::new(io::ErrorKind::InvalidData, "a record has changed in memory"));
        }
    }
    checked
}

/// The same, for the records in these entries of the log.
pub fn check_entries(entries: &[Entry]) -> io::Result<()> {
    check(entries.iter().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(proposal) => proposal.command.record(),
        _ => None,
    }))
}
