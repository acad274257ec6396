//! Keeping five working voters, or three, or two, spread over the zones, with no operator.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{ChangeMembers, EntryPayload, Membership};
use record::placement::{Candidate, Ring, ZONES_TO_SPARE_ONE};
use record::{Member, MemberId, Zone};
use tokio::time::{sleep, timeout};

use super::Office;
use super::growth::Growth;
use crate::wire::Service;

/// Failure timeouts for which a lost voter that no node can replace keeps its seat. While it does, a short
/// pause or cut costs no change of voters, but a restart of another voter would have to wait for it.
const SEAT_KEPT_FOR: u32 = 3;
/// Failure timeouts for which a node that could not catch up is passed over.
const BENCHED_FOR: u32 = 8;
/// A newcomer is taught for up to this many spells of three failure timeouts, while so many bytes reach it in each.
const MOST_SPELLS: usize = 64;
const LEAST_IN_A_SPELL: u64 = 256 << 10;
/// A voter that leaves with no successor keeps its seat until no other node has begun to leave for this long. The whole
/// cluster may be stopping, and should then have all its voters at its next start. Three such waits fit in the 20 s of a SIGTERM.
const LULL: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It can be a voter.
    Sound,
    /// It may stay a voter, but not become one.
    Doubtful,
    /// It is gone or its disk has failed, and it may come back.
    Lost,
    /// It is leaving, or has been lost for too long.
    Leaving,
}

/// The voters that there should be. `nodes` has every one of the `members`, and every present voter.
pub fn choose(
    present: &BTreeSet<SocketAddr>,
    nodes: &BTreeMap<SocketAddr, Standing>,
    members: &[&Member],
    leader: SocketAddr,
) -> BTreeSet<SocketAddr> {
    let is_able = |node: &SocketAddr| match nodes.get(node) {
        Some(Standing::Sound) => true,
        Some(Standing::Doubtful) => present.contains(node),
        _ => false,
    };
    let zones = BTreeMap::from_iter(members.iter().map(|member| (member.peer.address, member.zone())));
    // A voter that has not joined yet has not named its zone.
    let zone = |node: &SocketAddr| zones.get(node).copied().unwrap_or(Zone::Host(node.ip()));
    let staying = nodes.keys().filter(|node| matches!(nodes[node], Standing::Sound | Standing::Doubtful));
    // Distance in address stands in for racks that nobody has named. It is no reason to move a vote that has a named zone to itself.
    let named_zones = staying.clone().map(zone).filter(|zone| matches!(zone, Zone::Named(_)));
    let has_a_zone_for_each =
        named_zones.clone().unique().nth(4).is_some() && named_zones.count() == staying.clone().count();
    let place = |seats| {
        let ring =
            staying.clone().map(|it| Candidate { address: *it, zone: zone(it), is_eligible: is_able(it) });
        let (ring, present) = (Ring::new(ring, seats), Vec::from_iter(present.iter().copied()));
        if has_a_zone_for_each { ring.refill(leader, &present) } else { ring.place(Some(leader), &present) }
    };
    let five = place(5);
    let by_zone = five.iter().map(zone).counts();
    // Three voters in three zones outlive any of those zones, which five do not if one has three of them.
    if five.len() == 5 && (by_zone.len() < ZONES_TO_SPARE_ONE || by_zone.values().all(|&seats| seats < 3)) {
        return five.into_iter().collect();
    }
    let able = place(3);
    if able.len() < 2 {
        return present.clone();
    }
    // A lost voter keeps its seat only where no newcomer gets one: see `needed_for_a_change`.
    let has_newcomer = able.iter().any(|node| !present.contains(node));
    let lost = present.iter().copied().filter(|voter| nodes[voter] == Standing::Lost && !has_newcomer);
    able.into_iter().chain(lost).take(3).collect()
}

/// How many of the `wanted` voters must answer before they replace the `present` ones.
///
/// A change cannot be called off, so one that counted on a node that has just died would stop the cluster. And after a restart
/// three voters need all three disks. A newcomer may be a silent voter's folder at a new address, which can speak for only one
/// seat. So those two must not be among three voters together, nor in a change from three to five.
fn needed_for_a_change(present: &BTreeSet<SocketAddr>, wanted: &BTreeSet<SocketAddr>) -> usize {
    let needs_every_disk = !wanted.is_subset(present) && present.len().min(wanted.len()) <= 3;
    if needs_every_disk { wanted.len() } else { wanted.len() / 2 + 1 }
}

/// Has `choose` pass over as many of the nodes with `full` disks as costs no seat, and gives no zone half the votes.
/// Those that vote are passed over last.
pub fn avoiding<'a>(
    mut full: Vec<SocketAddr>,
    present: &BTreeSet<SocketAddr>,
    nodes: &BTreeMap<SocketAddr, Standing>,
    zone: impl Fn(&SocketAddr) -> Zone<'a>,
    choose: impl Fn(&BTreeMap<SocketAddr, Standing>) -> BTreeSet<SocketAddr>,
) -> BTreeSet<SocketAddr> {
    let among_all = choose(nodes);
    full.retain(|node| nodes.get(node) == Some(&Standing::Sound));
    if full.is_empty() {
        return among_all;
    }
    full.sort_by_key(|node| present.contains(node));
    let sound = Vec::from_iter(nodes.iter().filter(|it| *it.1 == Standing::Sound).map(|it| it.0));
    let spare_in_cluster = full.iter().copied().take(sound.len().saturating_sub(among_all.len())).collect();
    let (mut left, seats) = (sound.into_iter().map(&zone).counts(), among_all.iter().map(&zone).counts());
    let mut spare_in_zone = full;
    spare_in_zone.retain(|node| {
        let left = left.entry(zone(node)).or_default();
        let is_spare = *left > seats.get(&zone(node)).copied().unwrap_or(0);
        *left -= usize::from(is_spare);
        is_spare
    });
    let without = |passed_over: Vec<SocketAddr>| {
        let mut others = nodes.clone();
        others.extend(passed_over.into_iter().map(|node| (node, Standing::Leaving)));
        choose(&others)
    };
    let outlives_any_zone = |voters: &BTreeSet<SocketAddr>| no_zone_has_half(voters.iter().map(&zone));
    let is_as_good = |chosen: &BTreeSet<SocketAddr>| {
        chosen.len() == among_all.len() && (outlives_any_zone(chosen) || !outlives_any_zone(&among_all))
    };
    [spare_in_cluster, spare_in_zone].into_iter().map(without).find(is_as_good).unwrap_or(among_all)
}

/// A zone with half the votes could stop the cluster, and one with most could alone have what is saved.
fn no_zone_has_half<'a>(voters: impl ExactSizeIterator<Item = Zone<'a>>) -> bool {
    let all = voters.len();
    voters.counts().into_values().all(|seats| 2 * seats < all)
}

impl Office {
    pub(super) async fn keep_voters(&self) {
        let config = &self.context.config;
        let mut lost: BTreeMap<SocketAddr, Instant> = BTreeMap::new();
        let mut leaving: BTreeMap<SocketAddr, Instant> = BTreeMap::new();
        let (mut stayed, mut has_failed) = (0, false);
        let mut growth = Growth::new(config.failure_timeout);
        loop {
            sleep(config.tick()).await;
            self.benched.lock().retain(|_, since| since.elapsed() < config.failure_timeout * BENCHED_FOR);
            let membership = self.voter.raft.server_metrics().borrow_watched().membership_config.clone();
            let membership = membership.membership();
            // In the middle of a change, the last set is the one that it was heading for.
            let Some(present) = membership.get_joint_config().last() else { continue };
            let mut nodes = self.standings(present);
            // A node without a vote may be gone before it is seen to leave, so those that stay are counted.
            let staying =
                nodes.values().filter(|it| matches!(it, Standing::Sound | Standing::Doubtful)).count();
            growth.note(stayed, staying, Instant::now());
            if std::mem::replace(&mut stayed, staying) > staying {
                leaving.clear();
            }
            let leavers = present.iter().filter(|voter| nodes[voter] == Standing::Leaving);
            leaving =
                leavers.map(|&it| (it, leaving.get(&it).copied().unwrap_or_else(Instant::now))).collect();
            lost.retain(|node, _| nodes.get(node) == Some(&Standing::Lost));
            for (&node, standing) in nodes.iter_mut().filter(|(_, standing)| **standing == Standing::Lost) {
                if lost.entry(node).or_insert_with(Instant::now).elapsed()
                    > config.failure_timeout * SEAT_KEPT_FOR
                {
                    *standing = Standing::Leaving;
                }
            }
            let mut wanted = self.choose(present, &nodes);
            if membership.get_joint_config().len() > 1 {
                wanted.clone_from(present);
            } else if wanted == *present {
                let strays: BTreeSet<_> = membership.non_write_voter_ids().collect();
                if !strays.is_empty() {
                    drop(self.voter.raft.change_membership(ChangeMembers::RemoveNodes(strays), false).await);
                }
                continue;
            } else {
                let awaits_a_lull =
                    wanted.len() < present.len() && leaving.values().any(|since| since.elapsed() < LULL);
                let only_spreads = wanted.len() == present.len()
                    && present
                        .iter()
                        .all(|voter| matches!(nodes[voter], Standing::Sound | Standing::Doubtful));
                // Answers wait while one zone has most votes and another could have some.
                let can_wait =
                    only_spreads && (self.outlive_any_zone(present) || !self.outlive_any_zone(&wanted));
                if awaits_a_lull || can_wait && growth.defers_spreading(Instant::now()) {
                    continue;
                }
            }
            // Another node may learn faster. But if that one is slow too, so may all be.
            let is_spare = |(node, standing)| standing == &Standing::Sound && !wanted.contains(node);
            let is_patient = has_failed || !nodes.iter().any(is_spare);
            // When a rack fails its nodes are missed one by one, so one of these may have died already.
            let ready = tokio::select! {
                taught = self.teach_all(wanted.difference(present), is_patient) => taught,
                () = self.until_one_goes(&wanted) => false,
            };
            has_failed = !ready;
            // Teaching takes a while, and a newcomer may have begun to leave meanwhile.
            if ready
                && self.would_answer(&wanted, needed_for_a_change(present, &wanted)).await
                && wanted.difference(present).all(|&it| self.stays(it))
                && self.void_receipt().await.is_some()
            {
                let changed = self.change_voters(&wanted).await;
                tracing::info!(voters = ?wanted, done = changed.is_some(), "changing the voters");
                growth.note_move(Instant::now());
            }
        }
    }

    /// Always by way of an entry that names both sets. Raft would leave that out where their majorities meet, as from two
    /// voters to three. But the gate counts on a majority of the old set having heard of the new one.
    async fn change_voters(&self, wanted: &BTreeSet<SocketAddr>) -> Option<()> {
        let raft = &self.voter.raft;
        let stored = raft.server_metrics().borrow_watched().membership_config.clone();
        if let [present] = &stored.membership().get_joint_config()[..] {
            let nodes = stored.membership().nodes().map(|(&node, ())| node);
            let both = Membership::new_with_defaults(vec![present.clone(), wanted.clone()], nodes);
            let is_unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *stored.log_id() };
            tracing::info!(voters = ?wanted, "beginning a change of voters");
            raft.append_membership(both, EntryPayload::Blank, [is_unchanged]).await.ok()?;
        }
        raft.change_membership(wanted.clone(), false).await.ok().map(drop)
    }

    /// Hands the lead on while this node's disk hangs, if the sound voters can do without it. They commit all the same,
    /// but only the leader's disk is asked for pages. Likewise while its network drops long packets.
    pub(super) async fn make_way_if_hung(&self) {
        loop {
            sleep(self.context.config.beat()).await;
            if self.context.is_disabled()
                && let Some(heir) = self.heir()
            {
                tracing::warn!(%heir, "handing the lead on, because this node's disk hangs or its network drops long packets");
                drop(self.voter.raft.trigger().transfer_leader(heir).await);
            }
        }
    }

    /// Of the other sound voters, if they are a majority, the one with the longest log.
    fn heir(&self) -> Option<SocketAddr> {
        let voters = BTreeSet::from_iter(self.voter.record.membership().voter_ids());
        let mut sound = self.sound_among(&voters);
        sound.remove(&self.context.address);
        self.heir_among(&sound, voters.len())
    }

    /// The one of the `able` voters with the longest log, if they have a majority of the `seats`.
    pub(super) fn heir_among(&self, able: &BTreeSet<SocketAddr>, seats: usize) -> Option<SocketAddr> {
        let matched = self.voter.raft.data_metrics().borrow_watched().replication.clone()?;
        let longest = able.iter().copied().max_by_key(|voter| matched.get(voter).copied());
        longest.filter(|_| able.len() > seats / 2)
    }

    pub(super) fn sound_among(&self, voters: &BTreeSet<SocketAddr>) -> BTreeSet<SocketAddr> {
        let standings = self.standings(voters);
        voters.iter().copied().filter(|voter| standings[voter] == Standing::Sound).collect()
    }

    pub(super) fn are_in_place(&self, voters: &BTreeSet<SocketAddr>) -> bool {
        let are_committed = self.voter.record.membership().voter_ids().eq(voters.iter().copied());
        are_committed && self.choose(voters, &self.standings(voters)) == *voters
    }

    fn choose(
        &self,
        present: &BTreeSet<SocketAddr>,
        nodes: &BTreeMap<SocketAddr, Standing>,
    ) -> BTreeSet<SocketAddr> {
        let state = self.voter.record.state();
        let members = Vec::from_iter(state.members());
        let is_full = |member: &&&Member| self.detector.lock().health(member.peer.id).is_full;
        let full = members.iter().filter(is_full).map(|member| member.peer.address).collect();
        let zone = |node: &SocketAddr| state.member_at(node).map_or(Zone::Host(node.ip()), Member::zone);
        avoiding(full, present, nodes, zone, |nodes| choose(present, nodes, &members, self.context.address))
    }

    fn outlive_any_zone(&self, voters: &BTreeSet<SocketAddr>) -> bool {
        let state = self.voter.record.state();
        no_zone_has_half(
            voters.iter().map(|it| state.member_at(it).map_or(Zone::Host(it.ip()), Member::zone)),
        )
    }

    fn standings(&self, voters: &BTreeSet<SocketAddr>) -> BTreeMap<SocketAddr, Standing> {
        // A voter that is not a member may not have had time to join.
        let early = self.began.elapsed() < self.context.config.failure_timeout;
        let absent = if early { Standing::Doubtful } else { Standing::Lost };
        let mut nodes: BTreeMap<_, _> = voters.iter().map(|&voter| (voter, absent)).collect();
        let (state, detector, now) = (self.voter.record.state(), self.detector.lock(), Instant::now());
        let benched = self.benched.lock();
        for member in state.members() {
            let (id, address) = (member.peer.id, member.peer.address);
            let standing = if member.leaving {
                Standing::Leaving
            } else if detector.cannot_vote(id) {
                Standing::Lost
            } else if detector.is_answering(id, now) && !benched.contains_key(&address) {
                Standing::Sound
            } else {
                Standing::Doubtful
            };
            nodes.insert(address, standing);
        }
        nodes
    }

    /// Whether a member is being taught, or is in a change of voters that is under way.
    pub(super) fn may_get_a_vote(&self, member: MemberId) -> bool {
        let address = self.voter.record.state().member(member).map(|member| member.peer.address);
        address.is_some_and(|address| self.voter.record.membership().nodes().any(|(&it, ())| it == address))
    }

    fn stays(&self, node: SocketAddr) -> bool {
        self.voter.record.state().member_at(&node).is_some_and(|member| !member.leaving)
    }

    /// Whether as many of these nodes as are `needed` take a fresh entry.
    async fn would_answer(&self, voters: &BTreeSet<SocketAddr>, needed: usize) -> bool {
        let before = self.voter.raft.data_metrics().borrow_watched().last_log;
        let mut metrics = self.voter.raft.data_metrics();
        let taken = async {
            self.commit_afresh().await?;
            loop {
                let matched = metrics.borrow_watched().replication.clone()?;
                let has_it = |voter: &&SocketAddr| matched.get(voter).is_some_and(|&last| last > before);
                if voters.iter().filter(has_it).count() >= needed {
                    return Some(());
                }
                metrics.changed().await.ok()?;
            }
        };
        timeout(self.context.config.failure_timeout, taken).await == Ok(Some(()))
    }

    /// Returns when one of these nodes that now stays has begun to leave, or has been evicted.
    async fn until_one_goes(&self, nodes: &BTreeSet<SocketAddr>) {
        let staying = Vec::from_iter(nodes.iter().copied().filter(|&node| self.stays(node)));
        while staying.iter().all(|&node| self.stays(node)) {
            sleep(self.context.config.tick()).await;
        }
    }

    /// Whether all of them have caught up. One that takes too long is benched.
    async fn teach_all(&self, newcomers: impl Iterator<Item = &SocketAddr>, is_patient: bool) -> bool {
        let mut are_ready = true;
        for &newcomer in newcomers {
            are_ready &= tokio::select! {
                taught = self.teach(newcomer) => taught.is_some(),
                () = self.until_too_slow(newcomer, is_patient) => {
                    tracing::warn!(%newcomer, "a node does not take the log; if it runs an earlier release, upgrade it");
                    self.benched.lock().insert(newcomer, Instant::now());
                    false
                }
            };
        }
        are_ready
    }

    /// Returns after one spell of teaching. If it `is_patient`, that is the first in which little has reached the newcomer.
    async fn until_too_slow(&self, newcomer: SocketAddr, is_patient: bool) {
        let moved = |service| self.context.endpoint.moved(newcomer, service as u8);
        let sent = || moved(Service::Raft) + moved(Service::Snapshots);
        for _ in 0..if is_patient { MOST_SPELLS } else { 1 } {
            let before = sent();
            sleep(self.context.config.failure_timeout * 3).await;
            let is_lost = self.standings(&BTreeSet::new()).get(&newcomer) == Some(&Standing::Lost);
            if is_lost || sent() < before + LEAST_IN_A_SPELL {
                return;
            }
        }
    }

    /// Sends a node the log, until it has all that was there at the start.
    async fn teach(&self, newcomer: SocketAddr) -> Option<()> {
        let added = self.voter.raft.add_learner(newcomer, (), false).await.ok()?.log_id;
        let mut metrics = self.voter.raft.data_metrics();
        loop {
            let matched = *metrics.borrow_watched().replication.as_ref()?.get(&newcomer).unwrap_or(&None);
            if matched >= Some(added) {
                return Some(());
            }
            metrics.changed().await.ok()?;
        }
    }
}
