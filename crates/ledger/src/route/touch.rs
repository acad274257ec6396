//! What a node does on the side, so that its ways to the voters are ready when it needs them.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::Router;
use super::round_trips::RoundTrips;
use crate::wire::Service;

/// Some networks forget a path after half a minute, and are then slow to find it again.
const IN_TOUCH_EVERY: Duration = Duration::from_secs(20);
/// For a link that has just turned slow.
const TIMED_AGAIN_AFTER: Duration = Duration::from_secs(2);

impl Router {
    /// Tries the shunned nodes again, so that no heartbeat is staked on a link that is still cut.
    pub async fn keep_retrying_the_shunned(&self) {
        loop {
            sleep(self.context.between_chores(self.context.config.failure_timeout)).await;
            self.until_search_ends().await;
            let (shunned, contacts) = (self.guess.lock().shunned.clone(), self.context.contacts());
            for node in shunned {
                if !contacts.contains(&node) || self.context.ping(node).await.is_ok() {
                    self.guess.lock().shunned.remove(&node);
                }
            }
        }
    }

    /// Keeps a connection to every voter, or the whole cluster would have to make them when the leader fails.
    /// Also times this node's link, and learns how large the cluster is.
    pub async fn keep_in_touch(&self) {
        let mut times = RoundTrips::default();
        loop {
            let pause = match times.has_just_turned_slow() {
                true => self.context.between_chores(TIMED_AGAIN_AFTER).min(IN_TOUCH_EVERY),
                false => IN_TOUCH_EVERY,
            };
            let (began, before) = (Instant::now(), self.context.endpoint.counters());
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            self.until_search_ends().await;
            let voters = self.voters_for_chores();
            let answers = join_all(voters.into_iter().map(|voter| self.time_round_trip(voter))).await;
            // Since format 24 the leader says how many members there are.
            if let Some(callers) = answers.iter().flatten().map(|it| it.1).max() {
                self.context.note_callers(callers);
            }
            let after = self.context.endpoint.counters();
            let bytes =
                (after.bytes_sent - before.bytes_sent).max(after.bytes_received - before.bytes_received);
            times.note(
                answers.iter().flatten().map(|it| it.0).min(),
                bytes as f64 / began.elapsed().as_secs_f64(),
            );
            let mut health = self.context.health.lock();
            (health.round_trip, health.lasting_round_trip) = (times.latest(), times.lasting());
        }
    }

    /// The other voters. A crowd spares the one that its heartbeats go to, if there is another.
    pub fn voters_for_chores(&self) -> Vec<SocketAddr> {
        let mut voters = self.context.directory.borrow().voters.clone();
        voters.retain(|&voter| voter != self.context.address);
        if voters.len() > 1 && self.context.is_in_a_crowd() && self.context.may_choose_hold() {
            voters.retain(|&voter| Some(voter) != *self.proven.borrow());
        }
        voters
    }

    /// Also returns how many nodes call that voter.
    async fn time_round_trip(&self, voter: SocketAddr) -> Option<(Duration, usize)> {
        // The first call has to open the connection.
        if self.context.endpoint.moved(voter, Service::Beats as u8) == 0 {
            self.context.ping(voter).await.ok()?;
        }
        let sent = Instant::now();
        let callers = self.context.count_callers(voter).await.ok()?;
        Some((sent.elapsed(), callers))
    }
}
