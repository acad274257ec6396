//! Keeping what is saved in several zones: holding answers back, ordering copies, and saying what could be lost.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;
use record::placement::zones_required;
use record::state::Command;
use record::{Member, Tolerance};
use tokio::time::{sleep, timeout};

use super::Office;

/// Keeps a command short.
const MOST_COPIES_AT_ONCE: usize = 2_048;
/// Failure timeouts after which copies are moved apart even though members still come and go.
const LONGEST_UNREST: u32 = 8;

impl Office {
    /// Waits until two zones have all that is in the record, if the cluster is in three or more.
    ///
    /// Once the voters are in place every majority spans two zones, and this returns at once. But one zone may have a
    /// majority while they move: at the first start, after an upgrade, or when a third zone has just come back.
    pub(super) async fn until_in_enough_zones(&self) -> Option<()> {
        let (index, mut metrics) = (self.voter.record.state().index(), self.voter.raft.data_metrics());
        while let required @ 2.. = self.zones_required()
            && self.zones_with(index)? < required
        {
            // The timeout is for a zone that is lost meanwhile.
            timeout(self.context.config.tick(), metrics.changed()).await.unwrap_or(Ok(())).ok()?;
        }
        Some(())
    }

    /// A zone counts only if it could supply a voter, or the answers would wait for a move that cannot be made.
    fn zones_required(&self) -> usize {
        let state = self.voter.record.state();
        // Spares a cluster in few zones a look at every member's health for each request.
        if zones_required(state.members().map(Member::zone)) == 1 {
            return 1;
        }
        let (detector, benched) = (self.detector.lock(), self.benched.lock());
        let could_vote = |it: &&Member| {
            !it.leaving && !detector.cannot_vote(it.peer.id) && !benched.contains_key(&it.peer.address)
        };
        zones_required(state.members().filter(could_vote).map(Member::zone))
    }

    fn zones_with(&self, index: u64) -> Option<usize> {
        let (nodes, state) = (self.nodes_with(index)?, self.voter.record.state());
        Some(nodes.iter().filter_map(|node| state.member_at(node)).map(Member::zone).unique().count())
    }

    /// The nodes that have synced the log up to `index`, or `None` if this one no longer leads.
    fn nodes_with(&self, index: u64) -> Option<BTreeSet<SocketAddr>> {
        let matched = self.voter.raft.data_metrics().borrow_watched().replication.clone()?;
        let have_it = matched.into_iter().filter(|(_, last)| last.is_some_and(|last| last.index >= index));
        Some(have_it.map(|(node, _)| node).collect())
    }

    /// Orders the copies that files lack. Those that only add distance wait until the members have been the same for a
    /// failure timeout, or a cluster whose nodes start one by one would copy everything again and again.
    pub(super) async fn keep_copies(&self) {
        let config = &self.context.config;
        let (mut members, mut calm_since) = (Vec::new(), Instant::now());
        let (mut looked_at, mut put_off_since) = (None, None::<Instant>);
        loop {
            sleep(config.tick()).await;
            let copies = {
                let state = self.voter.record.state();
                let current = Vec::from_iter(state.members().map(|member| member.peer.id));
                if std::mem::replace(&mut members, current) != members {
                    calm_since = Instant::now();
                }
                let is_time = calm_since.elapsed() > config.failure_timeout
                    || put_off_since.is_some_and(|it| it.elapsed() > config.failure_timeout * LONGEST_UNREST);
                let version = state.copies_disturbed().map(|index| (index, state.weight_of_stalls()));
                if looked_at == version && !(is_time && put_off_since.is_some()) {
                    continue;
                }
                looked_at = version;
                put_off_since = (!is_time).then(|| put_off_since.unwrap_or_else(Instant::now));
                let due = state.missing_copies().filter(|copy| is_time || copy.is_urgent);
                Vec::from_iter(due.map(|copy| (copy.hash, copy.member)))
            };
            for some in copies.chunks(MOST_COPIES_AT_ONCE) {
                if self.propose(Command::Copy(some.to_vec())).await.is_none() {
                    looked_at = None;
                }
            }
        }
    }

    /// A voter counts only if it has the whole log. One that has just restarted may not.
    pub(super) async fn tolerance(&self) -> Option<Result<Tolerance, crate::Error>> {
        self.confirm().await?;
        let (index, mut metrics) = (self.voter.record.state().index(), self.voter.raft.data_metrics());
        let sets = self.voter.raft.server_metrics().borrow_watched().membership_config.clone();
        // The leader's newest change of voters may not be committed yet. A voter that lacks it still needs the former ones.
        let index = index.max(sets.log_id().map_or(0, |change| change.index));
        let sets = sets.membership().get_joint_config();
        let (voters, mut current) =
            (self.sound_among(&sets.iter().flatten().copied().collect()), BTreeSet::new());
        let caught_up = async {
            loop {
                current = &voters & &self.nodes_with(index)?;
                if current == voters {
                    return Some(());
                }
                metrics.changed().await.ok()?;
            }
        };
        timeout(self.context.config.tick(), caught_up).await.unwrap_or(Some(()))?;
        let voters_are_moving = !matches!(&sets[..], [only] if self.are_in_place(only));
        let look = || {
            let (state, now) = (self.voter.record.state(), Instant::now());
            let answering = |member: &Member| self.detector.lock().is_answering(member.peer.id, now);
            Tolerance { voters_are_moving, ..state.tolerance(sets, &current, answering) }
        };
        // It goes through every file, and is asked in no analyst's name.
        Some(self.in_turn(Some(&self.shares.of("")), look).await)
    }
}
