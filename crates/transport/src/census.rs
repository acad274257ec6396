//! Counts an endpoint's connections, and chooses which idle ones are to close when there are too many.
//!
//! A connection is never refused for the limit, and one that is in use is never closed. So no limit can cut a node off.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A [vital](crate::Endpoint::set_vital) service's connection counts as in use for this long after its last call.
const VITAL_REST: Duration = Duration::from_secs(30);

/// From when a connection may be closed, and a number that tells it from the others.
type Turn = (Instant, u64);

pub(crate) struct Census(Mutex<Table>);

#[derive(Default)]
struct Table {
    limit: usize,
    open: usize,
    vital: usize,
    /// Each with the bell that dismisses it.
    idle: BTreeMap<Turn, Arc<Notify>>,
    /// These have been told to close, and are still open.
    dismissed: BTreeSet<Turn>,
    turns: u64,
}

/// Counts one connection until it is dropped. It begins as in use.
pub(crate) struct Entry {
    census: Arc<Census>,
    is_vital: bool,
    /// Set while it is idle.
    turn: Mutex<Option<Turn>>,
    bell: Arc<Notify>,
}

impl Census {
    pub fn unlimited() -> Self {
        Self(Mutex::new(Table { limit: usize::MAX, ..Table::default() }))
    }

    pub fn limit(&self) -> usize {
        self.0.lock().limit
    }

    pub fn set_limit(&self, limit: usize) {
        self.0.lock().limit = limit;
    }

    pub fn open(&self) -> usize {
        self.0.lock().open
    }

    /// How many have been idle for this `long`, and are not dismissed yet.
    pub fn idle_for(&self, long: Duration) -> usize {
        let now = Instant::now();
        self.0.lock().idle.keys().take_while(|(since, _)| *since + long <= now).count()
    }

    pub fn enter(self: &Arc<Self>, is_vital: bool) -> Entry {
        let mut table = self.0.lock();
        table.open += 1;
        table.vital += usize::from(is_vital);
        drop(table);
        self.dismiss_excess();
        Entry { census: self.clone(), is_vital, turn: Mutex::default(), bell: Arc::default() }
    }

    /// Dismisses those that have been idle for longest, until the rest are within the limit. Vital ones cannot crowd out all others,
    /// or each call would need a handshake.
    pub fn dismiss_excess(&self) {
        let mut table = self.0.lock();
        let limit = table.limit.max(table.vital + table.limit / 4);
        while table.open - table.dismissed.len() > limit && table.dismiss_one(Duration::ZERO) {}
    }

    /// Dismisses all that have been idle for this `long`.
    pub fn dismiss_idle(&self, long: Duration) {
        let mut table = self.0.lock();
        while table.dismiss_one(long) {}
    }
}

impl Table {
    /// False if none has been idle for this `long`.
    fn dismiss_one(&mut self, long: Duration) -> bool {
        let Some(first) = self.idle.first_entry().filter(|it| it.key().0 + long <= Instant::now()) else {
            return false;
        };
        let (turn, bell) = first.remove_entry();
        bell.notify_one();
        self.dismissed.insert(turn)
    }

    fn forget(&mut self, turn: Turn) {
        self.idle.remove(&turn);
        self.dismissed.remove(&turn);
    }
}

impl Entry {
    /// Use takes a dismissal back.
    pub fn set_idle(&self, is_idle: bool) {
        let mut turn = self.turn.lock();
        if is_idle == turn.is_some() {
            return;
        }
        let mut table = self.census.0.lock();
        if let Some(turn) = turn.take() {
            return table.forget(turn);
        }
        table.turns += 1;
        let rest = if self.is_vital { VITAL_REST } else { Duration::ZERO };
        let new = *turn.insert((Instant::now() + rest, table.turns));
        table.idle.insert(new, self.bell.clone());
    }

    pub fn is_dismissed(&self) -> bool {
        self.turn.lock().is_some_and(|turn| self.census.0.lock().dismissed.contains(&turn))
    }

    /// Returns once for each dismissal that still stands.
    pub async fn dismissal(&self) {
        loop {
            self.bell.notified().await;
            if self.is_dismissed() {
                return;
            }
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut table = self.census.0.lock();
        table.open -= 1;
        table.vital -= usize::from(self.is_vital);
        self.turn.get_mut().iter().for_each(|&turn| table.forget(turn));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn census(limit: usize) -> Arc<Census> {
        let census = Arc::new(Census::unlimited());
        census.set_limit(limit);
        census
    }

    #[test]
    fn a_newcomer_displaces_the_connection_that_has_been_idle_for_longest() {
        let census = census(4);
        let entries = [true, false, false, false].map(|is_vital| census.enter(is_vital));
        [0, 2, 1].into_iter().for_each(|nth| entries[nth].set_idle(true));
        let dismissed = || entries.each_ref().map(Entry::is_dismissed);
        let _fifth = census.enter(false);
        assert_eq!(dismissed(), [false, false, true, false]);
        entries[2].set_idle(false);
        census.dismiss_excess();
        assert_eq!(dismissed(), [false, true, false, false]);
        // Only a vital one is idle now, and those that are in use stay.
        let _sixth = census.enter(false);
        assert_eq!((dismissed(), census.open()), ([false, true, false, false], 6));
    }

    #[test]
    fn vital_connections_leave_a_quarter_of_the_limit_to_the_others() {
        let census = census(8);
        let _vital = [(); 20].map(|()| census.enter(true));
        let others = [(); 3].map(|()| census.enter(false));
        others.iter().for_each(|it| it.set_idle(true));
        census.dismiss_excess();
        assert_eq!(others.each_ref().map(Entry::is_dismissed), [true, false, false]);
    }
}
