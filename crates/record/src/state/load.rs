//! The fits and the members, as admission sees them.

use std::collections::BTreeMap;

use super::runs::{Backlog, Task};
use super::{Command, Order, Place, State};
use crate::admission::{self, Job, Node, Queue, Running, Tenant, Want};
use crate::record::*;

/// Waiting evaluations of one fit that admission sees at once. It is called again when they have started.
const LOOK_AHEAD: usize = 64;
/// Answers stay in memory until all earlier ones of their fit have ended. While an owner has this many bytes of such
/// answers, only the evaluations that they wait for may start.
const MOST_UNSHOWN_BYTES: u64 = 2 << 20;

impl State {
    /// The fits with evaluations that have not ended, and those whose drivers search for a starting point.
    /// `now` is on the leader's clock.
    pub fn queues(&self, now: Stamp) -> Vec<Queue> {
        let drives = self.members.iter().flat_map(|(&id, it)| it.drives.iter().map(move |&fit| (id, fit)));
        let searches = drives.filter(|&(_, fit)| self.series(fit).submitted() == 0);
        let searches =
            searches.map(|(driver, fit)| Queue { last_gang: vec![driver], ..self.empty_queue(fit) });
        let mut unshown = BTreeMap::<&str, u64>::new();
        for series in self.active.keys().map(|&fit| self.series(fit)) {
            *unshown.entry(&series.owner).or_default() += series.unshown_bytes();
        }
        let queues = self.active.iter().map(|(&fit, backlog)| {
            let series = self.series(fit);
            let is_held_back = unshown[series.owner.as_str()] > MOST_UNSHOWN_BYTES;
            self.queue(fit, backlog, now, if is_held_back { series.settled } else { u64::MAX })
        });
        queues.chain(searches).collect()
    }

    /// The place that a `command` would give to an evaluation, and its fit's queue after that. Only for a submission to a
    /// fit that has no other work. It may yet be refused, as for a quota.
    pub fn queue_after(&self, command: &Command) -> Option<(Place, Queue)> {
        let (Command::Client { caller, order, .. } | Command::Bearer { caller, order, .. }) = command else {
            return None;
        };
        let &Order::Submit { fit, submission: Submission { demand, nodes, seq, .. }, .. } = order else {
            return None;
        };
        let series = self.check_fit(caller, fit).ok().filter(|_| !self.active.contains_key(&fit))?;
        let next = series.submitted();
        let is_its_turn = series.is_open() && seq.map_or(series.spec.is_none(), |seq| seq == next);
        let job = Job { forced: nodes, ..Job::new((fit, next), demand) };
        let queue = Queue {
            jobs: [job].into(),
            unfinished: 1,
            submitted: next + 1,
            want: job.want(),
            since: self.last_run,
            ..self.empty_queue(fit)
        };
        (is_its_turn && demand.awaits.is_none_or(|seq| seq < series.settled)).then_some((job.place, queue))
    }

    /// What would end a new evaluation of this fit, if the fit exists.
    pub(super) fn refusal(&self, fit: FitId, demand: Demand) -> Option<Failure> {
        let queue = self.fits.contains_key(&fit).then(|| self.empty_queue(fit))?;
        admission::refusal(&self.nodes(), &self.absent(self.now), &queue, demand)
    }

    fn empty_queue(&self, fit: FitId) -> Queue {
        let series = self.series(fit);
        let (owner, dataset, submitted) = (series.owner_id(), series.dataset, series.submitted());
        Queue {
            fit,
            owner,
            dataset,
            opened: series.created,
            first_memories: series.first_memories,
            predates_the_spare: self.last_fit_without_spare.is_some_and(|last| fit <= last),
            submitted,
            want: Want::ONE_NODE,
            ..Queue::default()
        }
    }

    /// With its waiting evaluations up to the `last`, but for those that await another.
    fn queue(&self, fit: FitId, backlog: &Backlog, now: Stamp, last: u64) -> Queue {
        let job = |(&seq, task): (&u64, &Task)| {
            let step = self.step((fit, seq));
            let (attempts, has_started) = (step.attempts, step.started.is_some());
            Job {
                place: (fit, seq),
                attempts,
                demand: task.demand,
                forced: task.nodes,
                has_started,
                restarts: task.restarts,
                splits: task.splits,
            }
        };
        let running = |(seq, &run): (&u64, &RunId)| {
            let underway = &self.runs[&run];
            let age = self.step(underway.place).started.map_or(0, |started| now.abs_diff(started));
            Running { job: job((seq, &underway.task)), run, width: underway.width(), age }
        };
        let settled = self.series(fit).settled;
        let may_start = |(_, task): &(&u64, &Task)| task.demand.awaits.is_none_or(|seq| seq < settled);
        let jobs = Vec::from_iter(backlog.waiting.range(..=last).filter(may_start).take(LOOK_AHEAD).map(job));
        let running = Vec::from_iter(backlog.running.iter().map(running));
        let want = Want::total(jobs.iter().chain(running.iter().map(|it| &it.job)).map(Job::want));
        let harmed = jobs.iter().map(|job| (job.place.1, &self.step(job.place).losses));
        // After a long time among machines that come and go, it may have lost nearly all of them once. It shuns only a
        // minority, since a gang of the last one could not be repaired.
        let most_shunned = self.members.len().saturating_sub(1) / 2;
        let lost_before = harmed
            .flat_map(|(seq, losses)| losses.iter().rev().take(most_shunned).map(move |loss| (seq, loss)))
            .flat_map(|(seq, loss)| {
                self.members().filter(|member| loss.is(member)).map(move |member| (seq, member.peer.id))
            });
        let latest = backlog.running.values().max().map(|run| &self.runs[run]);
        Queue {
            last_gang: latest.map(|underway| underway.places()).unwrap_or_default(),
            last_shares: latest.map(|underway| underway.shares.to_vec()).unwrap_or_default(),
            lost_before: lost_before.collect(),
            jobs: jobs.into(),
            running,
            unfinished: backlog.len(),
            want,
            since: backlog.since,
            ..self.empty_queue(fit)
        }
    }

    /// Whether the fit could still submit an evaluation.
    pub fn is_open(&self, fit: FitId) -> bool {
        self.fits.get(&fit).is_some_and(|series| series.is_open())
    }

    /// The members that take work. Those of a rarer build count as quiet.
    pub fn nodes(&self) -> Vec<Node> {
        let tenant = |&run: &RunId| {
            let underway = &self.runs[&run];
            Tenant { run, owner: self.series(underway.place.0).owner_id(), memory: underway.memory }
        };
        let build = self.commonest_build();
        let staying = self.members.values().filter(|enrolled| !enrolled.member.leaving);
        staying
            .map(|enrolled| {
                let Member { peer, ref profile, .. } = enrolled.member;
                Node {
                    runs: enrolled.runs.iter().map(tenant).collect(),
                    small_lane: profile.small_lane,
                    answering: build == Some(&profile.build),
                    ..Node::new(peer, profile.threads, profile.memory)
                }
            })
            .collect()
    }
}
