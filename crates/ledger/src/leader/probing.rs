//! Moving a member's work to others long before the member is evicted.
//!
//! An eviction moves votes and copies too, and ends the member's identity, so it waits for a whole failure timeout. If
//! work is moved by mistake it is only done twice. So the leader probes any member whose connection ends or whose heartbeat
//! is late, and moves its work if the port refuses, or if the other voters get no answer either.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Instant;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{MissedTickBehavior, interval_at, timeout};
use transport::{Hangup, Peer};

use super::Office;
use crate::context::Context;
use crate::pace::FEW_MEMBERS;
use crate::state::Command;
use crate::survey::reached_by;
use crate::wire::Service;

/// Members that are probed at once.
const MOST_PROBES: usize = 64;

impl Office {
    /// The `predecessor` is the last leader, whose death is the likeliest cause of this one's election.
    pub(super) async fn keep_probing(&self, predecessor: Option<SocketAddr>) {
        let (mut hangups, tick) = (self.context.endpoint.hangups(), self.context.config.tick());
        // The heartbeats that have waited for this office are read first.
        let mut ticks = interval_at((Instant::now() + tick).into(), tick / 2);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut probes, mut probed, mut last_slow) = (FuturesUnordered::new(), BTreeSet::new(), None);
        let mut suspects = self.other_members(|peer| Some(peer.address) == predecessor);
        loop {
            while probed.len() < MOST_PROBES
                && let Some(peer) = suspects.pop_first()
            {
                if probed.insert(peer) {
                    probes.push(async move {
                        self.probe(peer).await;
                        peer
                    });
                }
            }
            tokio::select! {
                // Its other connections also end when they are idle.
                Ok(Hangup { from, service }) = hangups.recv() => if service == Some(Service::Beats as u8) {
                    suspects.extend(self.other_members(|peer| peer.id == from));
                },
                _ = ticks.tick() => suspects.extend(self.suspects_by_lateness(&mut last_slow)),
                Some(peer) = probes.next() => drop(probed.remove(&peer)),
            }
        }
    }

    /// Each probe may make every voter dial. So in a large cluster only members with work are probed, and none while the delay may
    /// be the leader's own: if a crowd is late, as after an election, or if its voters' answers were `last_slow` within a beat.
    fn suspects_by_lateness(&self, last_slow: &mut Option<Instant>) -> BTreeSet<Peer> {
        let (config, now) = (&self.context.config, Instant::now());
        let acked = self.voter.raft.metrics().borrow_watched().last_quorum_acked;
        if acked.is_none_or(|at| at.elapsed() > config.tick() * 2) {
            *last_slow = Some(now);
        }
        let (state, detector) = (self.voter.record.state(), self.detector.lock());
        let others =
            state.members().map(|member| member.peer).filter(|it| it.address != self.context.address);
        let mut late = BTreeSet::from_iter(others.filter(|peer| detector.is_late(peer.id, now)));
        if state.members().len() > FEW_MEMBERS && !late.is_empty() {
            let is_to_blame = last_slow.is_some_and(|at| now - at < config.beat())
                || detector.are_many_late(&Vec::from_iter(state.members().map(|it| it.peer.id)), now);
            late.retain(|peer| !is_to_blame && state.runs_of(peer.id).next().is_some());
        }
        late
    }

    pub(super) fn other_members(&self, is_wanted: impl Fn(&Peer) -> bool) -> BTreeSet<Peer> {
        let state = self.voter.record.state();
        let peers = state.members().map(|member| member.peer);
        peers.filter(|peer| peer.address != self.context.address && is_wanted(peer)).collect()
    }

    async fn probe(&self, peer @ Peer { id, address }: Peer) {
        let (context, began) = (&self.context, Instant::now());
        // Most suspects are well, and answer before anyone else is troubled.
        if let Ok(Ok(())) = timeout(context.config.tick() / 2, context.ping(address)).await {
            return self.detector.lock().acquit(id);
        }
        self.detector.lock().suspect(id, began);
        let mut witnesses = context.directory.borrow().voters.clone();
        witnesses.retain(|&voter| voter != context.address);
        // Its own answer ends the probe, which would otherwise keep its place for as long as a dead witness is waited for.
        let failure = async { ping_past_a_death(context, address).await.err().ok_or(()) };
        let testimony = reached_by(context, address, &witnesses).map(Ok);
        let Some((why, theirs)) =
            tokio::try_join!(failure, testimony).ok().filter(|it| !it.1.contains(&true))
        else {
            return self.detector.lock().acquit(id);
        };
        let commands = {
            let (state, mut detector, now) =
                (self.voter.record.state(), self.detector.lock(), Instant::now());
            let members = Vec::from_iter(state.members().map(|member| member.peer.id));
            if detector.has_heard_since(id, began) {
                Vec::new()
            } else if why == transport::Error::Unreachable(ErrorKind::ConnectionRefused) {
                detector.note_refusal(id);
                Vec::from_iter(state.runs_of(id).next().map(|_| Command::Lose(id)))
            } else if theirs.is_empty() || detector.are_many_late(&members, now) {
                Vec::new()
            } else {
                detector.note_silence(id, now);
                let runs = state.runs_that_need_not_await(id, detector.stutters(id, now));
                runs.into_iter().map(|run| Command::Exclude { run, member: id }).collect()
            }
        };
        if !commands.is_empty() {
            tracing::warn!(%peer, %why, "moving the work of a member that does not answer");
            join_all(commands.into_iter().map(|command| self.propose(command))).await;
        }
    }
}

/// A process that is just dying ends or resets a connection, and only then refuses them. So it is called once more.
async fn ping_past_a_death(context: &Context, node: SocketAddr) -> Result<(), transport::Error> {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    use transport::Error::{Lost, Unreachable};
    match context.ping(node).await {
        Err(Lost | Unreachable(ConnectionReset | BrokenPipe | UnexpectedEof)) => context.ping(node).await,
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpListener;
    use transport::{Endpoint, Secret};

    use super::*;
    use crate::disk::folder::Folder;
    use crate::{Config, Profile};

    #[tokio::test]
    async fn a_process_that_dies_while_it_is_probed_is_found_dead_and_not_silent() {
        let (anywhere, secret) =
            (([127, 0, 0, 1], 0).into(), Secret::new("a secret for this test only").unwrap());
        let endpoint = Endpoint::bind(anywhere, None, secret).await.unwrap();
        let config = Config {
            failure_timeout: Duration::from_secs(240),
            ..Config::new(Vec::new(), Profile::default())
        };
        let context = Context::new(config, endpoint, &Folder::default());
        // A socket that is closed with bytes unread is reset.
        for awaits_bytes in [true, false] {
            let port = TcpListener::bind(anywhere).await.unwrap();
            let address = port.local_addr().unwrap();
            let die = async move {
                let (connection, _) = port.accept().await.unwrap();
                drop(port);
                if awaits_bytes {
                    connection.peek(&mut [0]).await.unwrap();
                }
            };
            let (found, ()) = tokio::join!(ping_past_a_death(&context, address), die);
            assert_eq!(found, Err(transport::Error::Unreachable(ErrorKind::ConnectionRefused)));
        }
    }
}
