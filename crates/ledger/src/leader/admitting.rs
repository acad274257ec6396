//! Putting [admission](record::admission) to work: what it is told, when it is asked, and how its decisions are logged.

use std::time::Instant;

use futures_util::StreamExt;
use openraft::errors::ClientWriteError;
use openraft::raft::WriteOption;
use record::admission::{History, Node, Queue, Want, admit, appoint_heirs, grade, home, to_start_again};
use record::state::{Command, Decision, Outcome, Ticket};
use record::{Demand, FitId, MemberId};
use tokio::time::{sleep, timeout};

use super::Office;
use crate::raft::{LogId, Proposal};

/// A member that falls silent again and again counts as having this share of the usual speed.
const STUTTERING_SPEED: f64 = 0.05;
/// The heartbeats and assignments of so many members take one of the leader's cores. See `journal/decisions/lost-racks.md`.
const MEMBERS_A_CORE: f64 = 800.0;
/// A leader that has less than this fraction of its cores left counts as slow. Until then a smaller share of the work will do.
const BUSY_LEADING: f64 = 0.8;

impl Office {
    /// Runs after every commit. The timeout is for what changes without one, such as who is answering.
    pub(super) async fn keep_admitting(&self) {
        let config = &self.context.config;
        let (mut places, mut settled_at) = (None, self.began);
        loop {
            let mut is_in_doubt = self.admitting.lock().await;
            if *is_in_doubt && self.commit_afresh().await.is_none() {
                sleep(config.tick()).await;
                continue;
            }
            *is_in_doubt = false;
            let now = Instant::now();
            let current = self.voter.record.state().places();
            // While the cluster grows, more nodes may be about to join.
            if places.replace(current).is_none_or(|before| before < current) {
                settled_at = now + config.beat() * 2;
            }
            let mut decisions = self.decide(&mut self.history.lock(), None, now);
            decisions.retain(|decision| now >= settled_at || !matches!(decision, Decision::Refuse { .. }));
            self.history.lock().note(&decisions);
            if decisions.is_empty() || !matches!(self.propose(Command::Admit(decisions)).await, Some(Ok(_))) {
                drop(is_in_doubt);
                drop(timeout(config.tick(), self.voter.record.changed.notified()).await);
            }
        }
    }

    /// Proposes a node's `command`. If that submits an evaluation which can start at once, its start is logged with it, so that
    /// both take one round of the voters and one sync.
    pub(super) async fn propose_and_start(
        &self,
        ticket: Option<Ticket>,
        command: Command,
    ) -> Option<Outcome> {
        if let Ok(mut is_in_doubt) = self.admitting.try_lock()
            && !*is_in_doubt
            && let Some((last, start)) = self.start_after(&command)
            && self.is_understood(&command).await
            && self.is_understood(&start).await
        {
            *is_in_doubt = true;
            let at = self.stamp();
            let both = [(command.clone(), ticket), (start, None)];
            let both = both.map(|(command, ticket)| Proposal { at, command, ticket });
            // After any other entry, another submission might have the place that the start names.
            let written = self.voter.raft.client_write_many(both, WriteOption::expect_last_log_id(last));
            let written: Vec<_> = written.await.ok()?.collect().await;
            *is_in_doubt = false;
            match written.into_iter().next()?.ok()? {
                Ok(submitted) => return Some(submitted.response),
                Err(ClientWriteError::PreconditionFailed(_)) => {}
                Err(_) => return None,
            }
        }
        self.propose_with(ticket, command).await
    }

    /// The last entry that is applied, and the start that would follow the `command` after that, if nothing else would.
    fn start_after(&self, command: &Command) -> Option<(LogId, Command)> {
        let (last, history) = (self.voter.record.last()?, &mut *self.history.lock());
        let (place, queue) = self.voter.record.state().queue_after(command)?;
        let decisions = self.decide(history, Some(queue), Instant::now());
        matches!(decisions[..], [Decision::Start { place: its, .. }] if its == place).then(|| {
            history.note(&decisions);
            (last, Command::Admit(decisions))
        })
    }

    /// `coming` is the queue that some fit is about to have.
    fn decide(&self, history: &mut History, coming: Option<Queue>, now: Instant) -> Vec<Decision> {
        let (stamp, state) = (self.stamp(), self.voter.record.state());
        let mut queues = state.queues(stamp);
        if let Some(coming) = coming {
            queues.retain(|it| it.fit != coming.fit);
            queues.push(coming);
        }
        history.complete(&mut queues, |fit| state.is_open(fit), now);
        let mut damaged = state.damaged_runs();
        history.time_vacancies(&mut damaged, now);
        let is_calm = || damaged.is_empty() && state.members().all(|it| !self.is_silent(it.peer.id, now));
        if queues.iter().all(|queue| queue.jobs.is_empty()) && (queues.is_empty() || is_calm()) {
            return Vec::new();
        }
        let (mut nodes, absent) = (state.nodes(), state.absent(stamp));
        drop(state);
        let awaits_some = self.describe(&mut nodes, history, now);
        // Or the first few to find a new leader would get all the work.
        if now - self.began < self.context.config.beat() && awaits_some {
            return Vec::new();
        }
        if !damaged.is_empty() && self.has_room_for_outcomes() {
            let again = to_start_again(&queues, &nodes);
            damaged.retain(|it| !again.contains(&it.tenant.run));
        }
        let repairs = if damaged.is_empty() {
            Vec::new()
        } else {
            appoint_heirs(damaged, &mut self.of_any_build(&nodes, now))
        };
        if !repairs.is_empty() || !self.has_room_for_outcomes() {
            return repairs;
        }
        let cuts = self.complaints.lock().cuts();
        admit(nodes, &absent, queues, &cuts)
    }

    /// See [`Node::is_silent`].
    fn is_silent(&self, member: MemberId, now: Instant) -> bool {
        let timeout = self.context.config.failure_timeout;
        now - self.began > timeout && !self.detector.lock().has_heard_within(member, timeout, now)
    }

    /// The nodes as possible heirs. Those of a rarer build get no new runs, but they must finish the ones that they have.
    fn of_any_build(&self, nodes: &[Node], now: Instant) -> Vec<Node> {
        let detector = self.detector.lock();
        nodes
            .iter()
            .map(|node| Node { answering: detector.is_answering(node.peer.id, now), ..node.clone() })
            .collect()
    }

    /// Fills in what only the leader knows of the nodes. Returns whether some that do not answer may yet do so.
    fn describe(&self, nodes: &mut [Node], history: &mut History, now: Instant) -> bool {
        nodes.iter_mut().for_each(|node| node.is_silent = self.is_silent(node.peer.id, now));
        let detector = self.detector.lock();
        nodes.iter_mut().for_each(|node| node.answering &= detector.is_answering(node.peer.id, now));
        let healths = Vec::from_iter(nodes.iter().map(|node| detector.health(node.peer.id)));
        grade(nodes, &healths);
        let stutterers = nodes.iter_mut().filter(|node| detector.stutters(node.peer.id, now));
        stutterers.for_each(|node| node.speed = node.speed.min(STUTTERING_SPEED));
        let members = nodes.len();
        if let Some(own) = nodes.iter_mut().find(|node| node.peer.address == self.context.address) {
            own.speed = own.speed.min(speed_of_leader(members, own.threads));
        }
        let is_awaited = |id| !detector.is_answering(id, now) && !detector.refuses(id);
        let awaits_some = nodes.iter().any(|node| is_awaited(node.peer.id));
        drop(detector);
        self.rates.lock().fill_in(nodes, now);
        history.warm(nodes);
        awaits_some
    }

    /// Keeps its share of the nodes for a fit that searches for its starting point, and returns the idle ones.
    pub(super) fn claim(&self, fit: FitId, driver: MemberId, demand: &Demand) -> Vec<transport::Peer> {
        let (history, now) = (&mut *self.history.lock(), Instant::now());
        history.claim(fit, Want::of(demand, None), now);
        let (stamp, state) = (self.stamp(), self.voter.record.state());
        let (mut queues, mut nodes) = (state.queues(stamp), state.nodes());
        history.complete(&mut queues, |fit| state.is_open(fit), now);
        drop(state);
        self.describe(&mut nodes, history, now);
        let home = home(nodes, &queues, fit, driver);
        history.settle(fit, home.iter().map(|node| node.peer.id).collect());
        home.iter().filter(|node| node.runs.is_empty()).map(|node| node.peer).collect()
    }
}

/// What leading leaves of a node's [speed](Node::speed). Its own measure would show that only after a whole gang had waited for it.
pub(super) fn speed_of_leader(members: usize, threads: usize) -> f64 {
    let left = 1.0 - members as f64 / (MEMBERS_A_CORE * threads.max(1) as f64);
    if left < BUSY_LEADING { left.max(STUTTERING_SPEED) } else { 1.0 }
}
