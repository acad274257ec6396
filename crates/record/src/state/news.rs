//! What the leader answers to a heartbeat.
//!
//! Any member may have kept a copy of a file, so all must hear of each deletion. That wakes none of them. The news goes with the
//! answer that is due anyway, and names only the files that the member has not heard of.

use super::{Reply, State};
use crate::record::*;

/// How many of the latest condemnations are kept. A member that has missed more asks about all its files.
const LATEST_CONDEMNED: usize = 256;
/// The same before format 26, when every answer had them all.
const FORMERLY_KEPT: usize = 16;
/// Up to so many members are woken by a deletion, so that a small cluster erases at once.
const MOST_WOKEN: usize = 8;

impl State {
    /// Of every member. With no `cause` it is for all files.
    pub(super) fn order_sweep(&mut self, cause: Option<Condemned>) {
        self.condemnations += 1;
        match cause.filter(|_| self.has_format_24) {
            Some(cause) => self.latest_condemned.insert(0, cause),
            None => self.latest_condemned.clear(),
        }
        self.latest_condemned.truncate(if self.has_format_26 { LATEST_CONDEMNED } else { FORMERLY_KEPT });
        if self.has_format_26 {
            self.sweeps_ordered_at.insert(0, self.index);
            self.sweeps_ordered_at.truncate(LATEST_CONDEMNED);
        }
        if !self.has_format_26 || self.members.len() <= MOST_WOKEN {
            Vec::from_iter(self.members.keys().copied()).into_iter().for_each(|id| _ = self.touch(id));
        }
    }

    /// The answer to a member that `has` all that was logged for it up to this index.
    pub fn news_for(&self, id: MemberId, has: Option<u64>) -> Reply {
        let Some(changed_at) = self.assignments_version(id) else { return Reply::Evicted };
        let version = changed_at.max(self.sweeps_ordered_at.first().copied().unwrap_or(0));
        let (mut assignments, mut sweeps) = (None, None);
        if Some(changed_at) > has {
            let latest_condemned = self.condemned_after(has);
            assignments = self.assignments(id).map(|it| (version, Assignments { latest_condemned, ..it }));
        } else if Some(version) > has {
            let (condemnations, latest_condemned) = (self.condemnations, self.condemned_after(has));
            sweeps = Some(Sweeps { version, condemnations, latest_condemned });
        }
        match assignments {
            assignments if self.format() >= 24 => {
                Reply::Heard { members: self.members.len(), assignments, sweeps }
            }
            Some((version, assignments)) => Reply::Assignments(version, assignments),
            None => Reply::Done,
        }
    }

    /// A node that joins sweeps all its files, and needs no names.
    fn condemned_after(&self, index: Option<u64>) -> Vec<Condemned> {
        let count = match (self.has_format_26, index) {
            (false, _) => FORMERLY_KEPT,
            (true, None) => 0,
            (true, Some(index)) => self.sweeps_ordered_at.partition_point(|&at| at > index),
        };
        self.latest_condemned.iter().take(count).copied().collect()
    }
}

impl Assignments {
    /// Puts the [latest condemnations](Self::latest_condemned) of the `earlier` ones after these, unless some between are missing.
    pub fn follow_on(&mut self, earlier: &Self) {
        let new = self.condemnations.checked_sub(earlier.condemnations).map(|new| new as usize);
        if let Some(new) = new.filter(|&new| new <= self.latest_condemned.len()) {
            self.latest_condemned.truncate(new);
            self.latest_condemned.extend(&earlier.latest_condemned);
            self.latest_condemned.truncate(LATEST_CONDEMNED);
        }
    }
}
