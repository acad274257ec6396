//! The store as Raft's log.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};

use super::store::{Store, Write};
use crate::raft::{Entry, LogId, Types, Vote};
use crate::wire::encode;

/// Roughly the most that one message to a follower carries.
const BATCH_BYTES: usize = 1 << 20;

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.contents().log.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let has_room = |entry: &&Entry| {
            let room = bytes < BATCH_BYTES;
            bytes += encode(entry).len();
            room
        };
        let entries: Vec<_> = self
            .contents()
            .log
            .range(start..end)
            .map(|(_, entry)| entry)
            .take_while(has_room)
            .cloned()
            .collect();
        super::seals::check_entries(&entries)?;
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        let last = contents.log.values().next_back().map(|entry| entry.log_id);
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: last.or(contents.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(vec![Write::Vote(*vote)]).await
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.contents().committed = committed.map_or(0, |last| last.index);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let done = |result| flushed.io_completed(result);
        self.submit(vec![Write::Append(Vec::from_iter(entries))], Box::new(done)).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(vec![Write::TruncateFrom(last.map_or(0, |last| last.index + 1))]).await
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        // Nothing depends on its being synced, and a failure closes the store.
        self.submit(vec![Write::Purge(upto)], Box::new(drop)).await
    }
}
