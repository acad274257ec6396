//! Being a member: join, beat, pass assignments on, and rejoin after an eviction.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use record::state::Reply;
use record::{Assignments, Hindrance, Member, MemberId, RunId, Sweeps};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::context::Context;
use crate::disk::store::Store;
use crate::route::Router;
use crate::wire::Beat;

/// Complaints that one heartbeat carries.
const MOST_COMPLAINTS: usize = 256;

#[derive(Default)]
pub struct Presence {
    pub assignments: watch::Sender<Assignments>,
    complaints: Mutex<BTreeSet<(RunId, MemberId)>>,
    /// Why the node cannot go yet, from when it begins to leave.
    pub hindrance: watch::Sender<Option<Hindrance>>,
    /// Held while the node asks to go, so that it does not take its own departure for an eviction.
    pub departing: tokio::sync::Mutex<()>,
    /// Cancelled when the node leaves, so that it does not rejoin.
    pub gone: CancellationToken,
}

impl Presence {
    pub fn complain(&self, run: RunId, about: MemberId) {
        let mut complaints = self.complaints.lock();
        if complaints.len() < MOST_COMPLAINTS {
            complaints.insert((run, about));
        }
    }

    pub async fn keep(self: Arc<Self>, context: Arc<Context>, router: Arc<Router>) {
        tokio::select! {
            biased;
            () = self.gone.cancelled() => {}
            () = self.beat(&context, &router) => {}
            () = router.keep_retrying_the_shunned() => {}
            () = router.keep_in_touch() => {}
        }
        router.end_search();
        self.assignments.send_replace(Assignments::default());
    }

    async fn beat(&self, context: &Context, router: &Router) {
        let (mut version, mut hold, mut staggered_over) = (None, None, Duration::ZERO);
        while !context.stop.is_cancelled() {
            let (peer, profile) = (context.endpoint.me(), context.config.profile.clone());
            let leaving = self.hindrance.borrow().is_some();
            let (is_disabled, mut health) = (context.is_disabled(), *context.health.lock());
            health.is_sick |= is_disabled;
            health.occupied += context.memory_of_links.load(Relaxed);
            let store = context.store.lock().clone();
            store.iter().for_each(Store::look_at_the_disk);
            health.is_full = store.as_ref().is_some_and(Store::is_full);
            let beat = Beat {
                member: Member { peer, disk: context.disk, profile, leaving },
                version,
                can_vote: context.store.lock().is_some() && !is_disabled,
                health,
                complaints: std::mem::take(&mut *self.complaints.lock()).into_iter().collect(),
                hold: hold.take(),
            };
            // The leader goes on filling the reserve until it hears of that.
            let filled =
                OptionFuture::from(store.as_ref().filter(|_| !health.is_full).map(Store::until_full));
            let answer_is_due = Instant::now() + beat.hold.unwrap_or(context.beat_interval());
            let outcome = tokio::select! {
                outcome = router.beat(beat) => outcome,
                Some(()) = filled => continue,
            };
            let reply = match outcome {
                Ok(reply) => reply,
                Err(_) if context.stop.is_cancelled() => return,
                Err(why) => {
                    tracing::warn!(tried = ?context.contacts(), %why, "no leader answers; still trying");
                    if !why.is_outage() {
                        context.note_refusal(why);
                        sleep(context.config.failure_timeout).await;
                    }
                    continue;
                }
            };
            *context.last_beat.lock() = Some(Instant::now());
            let came_early = matches!(reply, Reply::Heard { assignments: Some(_), .. });
            let (members, reply) = match reply {
                Reply::Heard { members, sweeps: Some(sweeps), .. } => {
                    let Sweeps { version, condemnations, latest_condemned } = sweeps;
                    let same = self.assignments.borrow().clone();
                    (
                        Some(members),
                        Reply::Assignments(version, Assignments { condemnations, latest_condemned, ..same }),
                    )
                }
                Reply::Heard { members, assignments, .. } => (
                    Some(members),
                    assignments.map_or(Reply::Done, |(version, it)| Reply::Assignments(version, it)),
                ),
                reply => (None, reply),
            };
            context.note_members(members);
            context.note_lateness(answer_is_due.elapsed());
            match reply {
                Reply::Assignments(newer, mut assignments) if Some(newer) > version => {
                    if version.replace(newer).is_none() {
                        tracing::info!(%peer, "joined the cluster");
                    }
                    assignments.follow_on(&self.assignments.borrow());
                    self.assignments.send_replace(assignments);
                }
                Reply::Evicted => {
                    drop(self.departing.lock().await);
                    if self.gone.is_cancelled() {
                        return;
                    }
                    tracing::warn!(%peer, "evicted from the cluster; rejoining as a new member");
                    self.assignments.send_replace(Assignments::default());
                    context.endpoint.renew_identity();
                    version = None;
                }
                _ => {}
            }
            context.is_idle.store(self.assignments.borrow().runs.is_empty(), Relaxed);
            // Members that were answered together would stay in step, and their heartbeats would come in bursts. So would those that
            // were spread over a shorter time, while the cluster was smaller.
            if came_early || context.spread() > staggered_over * 5 / 4 {
                staggered_over = context.spread();
                hold = Some(context.relief() + context.stagger()).filter(|hold| !hold.is_zero());
            }
        }
    }
}
