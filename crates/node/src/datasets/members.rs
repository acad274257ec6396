//! What a node's [store](geometry::stored::Store) has of the world: the other members of its gang, and the parts of its dataset.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, try_join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use geometry::Source;
use geometry::stored::{Answers, Gang, Home, Section, Unreadable, Wanted};
use itertools::Itertools;
use ledger::{Ledger, Run, RunId};
use parking_lot::Mutex;
use ptg::{Handover, Ownership};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use transport::{Endpoint, Peer};

use super::files::{File, Files};
use super::rows::{Rows, wait_for};
use super::typed::TypedForms;
use crate::calls::{self, Question, Service};
use crate::watchdog;

/// The wait for an answer. A member that is making a record says so more often.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A home's silence is a count of these, so that a process that was paused does not blame another for the time that it missed.
const TICK: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_millis(50);
/// How many members fetch from each what everyone needs.
const FAN_OUT: usize = 4;
/// A home is asked for this many records at once, or for one for each thread.
const AT_ONCE: usize = 4;
/// A copy of a record is sought among the first so many likely holders, and then among the rest of so many.
const SOUGHT_AMONG: [usize; 2] = [8, 64];
/// The wait for each. A first contact can take seconds, and ordering the sites again takes longer.
const SOUGHT_FOR: Duration = Duration::from_secs(10);

/// Asks a member of a run for some bytes of a record.
#[derive(Serialize, Deserialize)]
pub(super) struct Excerpt {
    pub run: RunId,
    pub wanted: Wanted,
    pub offset: usize,
    /// Whether a member that lacks it should say so, and not make it.
    pub is_sought: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    NotYet,
    /// Nor that, and so long ago this member [met a silence](watchdog::note_silence).
    HeldUp(Duration),
    /// It was only sought, and is not here.
    Lacking,
    Failed(Unreadable),
    /// At most [`calls::CHUNK`] of the bytes, with what is to be said of them all.
    Piece {
        bytes: Bytes,
        length: usize,
        hash: u128,
        rows: usize,
    },
}

impl Question for Excerpt {
    const SERVICE: Service = Service::Excerpt;
    type Answer = Answer;
}

/// A run that uses a stored form.
pub enum Party {
    /// The ledger has it, and says who is in its gang.
    Assigned(RunId),
    /// It is [only expected](crate::head_start), and its gang stays as it is.
    Expected(Box<Run>),
}

impl Party {
    pub fn run(&self) -> RunId {
        match self {
            Self::Assigned(id) => *id,
            Self::Expected(run) => run.run,
        }
    }
}

/// Those of the oldest run that uses one stored form.
pub struct Members {
    asking: Arc<Asking>,
    /// The parts that this node has read, for when it must read them again.
    parts: Mutex<HashMap<usize, Arc<Rows>>>,
    files: Arc<Files>,
    forms: Arc<TypedForms>,
    runtime: Handle,
}

struct Asking {
    runs: Mutex<Vec<Weak<Party>>>,
    at_once: usize,
    endpoint: Endpoint,
    ledger: Ledger,
}

impl Members {
    pub fn new(
        (endpoint, ledger): (&Endpoint, &Ledger),
        (files, forms): (&Arc<Files>, &Arc<TypedForms>),
        threads: usize,
    ) -> Self {
        let (runs, parts) = Default::default();
        let asking = Asking {
            runs,
            at_once: AT_ONCE.max(threads),
            endpoint: endpoint.clone(),
            ledger: ledger.clone(),
        };
        Self {
            asking: asking.into(),
            parts,
            files: files.clone(),
            forms: forms.clone(),
            runtime: Handle::current(),
        }
    }

    /// The run's gang may be asked for as long as the result is held.
    pub fn join(&self, run: Party) -> Arc<Party> {
        let (run, mut all) = (Arc::new(run), self.asking.runs.lock());
        all.retain(|run| run.strong_count() > 0);
        all.push(Arc::downgrade(&run));
        run
    }

    /// Whether no run uses the form.
    pub fn is_idle(&self) -> bool {
        self.asking.runs.lock().iter().all(|run| run.strong_count() == 0)
    }

    /// Whether this node makes what everyone needs.
    pub fn is_first(&self) -> bool {
        self.is_here(Home::Everyone)
    }

    /// Lets go of the parts that take memory.
    pub fn rest(&self) {
        self.parts.lock().retain(|_, rows| rows.files().all(File::may_idle));
    }
}

impl Gang for Members {
    fn read_part(&self, part: usize, read: &mut dyn FnMut(&dyn Source) -> bool) -> Result<(), Unreadable> {
        tracing::debug!(part, "reading rows to order them");
        let _within = self.runtime.enter();
        let (me, unreadable) =
            (self.asking.endpoint.me(), |error: api::Error| Unreadable::Unavailable(error.message));
        let listed = || loop {
            let dataset = self.asking.with_run(|run| run.dataset.clone())?;
            match wait_for(&self.runtime, self.asking.ledger.file_of(&dataset, part)) {
                Err(error) if error.retryable() => wait_for(&self.runtime, sleep(TICK)),
                found => return found.map_err(|error| unreadable(error.into())),
            }
        };
        let mut file = listed()?;
        let rows = {
            let mut parts = self.parts.lock();
            parts.retain(|_, rows| !rows.is_damaged());
            parts.entry(part).or_insert_with(|| Rows::new(me, &file, self.files.clone()).into()).clone()
        };
        loop {
            let was_led = self.asking.ledger.is_led();
            let readers = self.asking.with_run(|run| neighbours(run, me))?;
            let Err(error) = wait_for(&self.runtime, rows.fetch(&self.forms, &file, (me, &[]), &readers))
            else {
                break;
            };
            // An outage is waited out: the part's holders may be among the nodes that are away.
            if was_led && self.asking.ledger.is_led() {
                return Err(unreadable(error));
            }
            wait_for(&self.runtime, sleep(TICK));
            file = listed()?;
        }
        let blamed = (!read(&*rows)).then(|| rows.blame(api::invalid("its rows are refused")));
        blamed.filter(|error| error.retryable).map(unreadable).map_or(Ok(()), Err)
    }

    fn is_here(&self, home: Home) -> bool {
        self.asking.whom_to_ask(home).is_ok_and(|(_, member)| member.is_none())
    }

    fn ask(&self, wanted: Vec<Wanted>) -> Answers<'_> {
        if wanted.is_empty() {
            return Box::new(|| Ok(Vec::new()));
        }
        let asked = AbortOnDropHandle::new(self.runtime.spawn(self.asking.clone().fetch_each(wanted)));
        Box::new(|| wait_for(&self.runtime, asked).map_err(|why| Unreadable::Unavailable(why.to_string()))?)
    }

    fn seek(&self, wanted: &Wanted) -> Option<Section> {
        let sought = self.runtime.spawn(self.asking.clone().seek(wanted.clone()));
        wait_for(&self.runtime, AbortOnDropHandle::new(sought)).ok()?
    }
}

impl Asking {
    /// Looks at the oldest of the runs that the ledger still has, as it is now. If there is none, one that is expected will do.
    fn with_run<T>(&self, look: impl FnOnce(&Run) -> T) -> Result<T, Unreadable> {
        let (parties, assignments) =
            (self.runs.lock().iter().filter_map(Weak::upgrade).collect_vec(), self.ledger.assignments());
        let now = assignments.borrow();
        let assigned = parties.iter().find_map(|party| now.runs.iter().find(|it| it.run == party.run()));
        let expected = parties.iter().find_map(|party| match &**party {
            Party::Assigned(_) => None,
            Party::Expected(run) => Some(&**run),
        });
        assigned.or(expected).map(look).ok_or(Unreadable::Withdrawn)
    }

    /// The run, and the member unless that is this node.
    fn whom_to_ask(&self, home: Home) -> Result<(RunId, Option<SocketAddr>), Unreadable> {
        let me = self.endpoint.me().address;
        self.with_run(|run| (run.run, Some(source(run, home, me)).filter(|&member| member != me)))
    }

    fn fetch_each(
        self: Arc<Self>,
        wanted: Vec<Wanted>,
    ) -> BoxFuture<'static, Result<Vec<Option<Section>>, Unreadable>> {
        let by_member =
            wanted.into_iter().enumerate().into_group_map_by(|it| self.whom_to_ask(it.1.home).ok());
        let of_member = |wanted: Vec<_>| {
            let this = self.clone();
            let fetch = move |(nth, wanted)| this.clone().fetch(wanted).map(move |it| it.map(|it| (nth, it)));
            stream::iter(wanted).map(fetch).buffer_unordered(self.at_once).try_collect::<Vec<_>>()
        };
        let in_order = |all: Vec<Vec<(usize, _)>>| {
            all.into_iter().flatten().sorted_by_key(|it| it.0).map(|it| it.1).collect()
        };
        try_join_all(by_member.into_values().map(of_member)).map(move |all| all.map(in_order)).boxed()
    }

    /// Nothing if this node has become its home.
    async fn fetch(self: Arc<Self>, wanted: Wanted) -> Result<Option<Section>, Unreadable> {
        let mut all = Vec::new();
        while let (run, Some(member)) = self.whom_to_ask(wanted.home)? {
            let excerpt = Excerpt { run, wanted: wanted.clone(), offset: all.len(), is_sought: false };
            let answer = tokio::select! {
                answer = self.keep_asking(member, &excerpt) => answer,
                never = self.keep_complaining(run, member) => match never {},
                () = self.moves(wanted.home, (run, Some(member))) => Answer::NotYet,
            };
            match answer {
                Answer::NotYet | Answer::Lacking => {}
                Answer::HeldUp(ago) => watchdog::hear_of_silence(ago),
                // This node is about to hear where that member's homes have gone.
                Answer::Failed(Unreadable::Withdrawn) => sleep(PAUSE).await,
                Answer::Failed(why) => return Err(why),
                Answer::Piece { bytes, length, hash, rows } => {
                    all.extend_from_slice(&bytes);
                    let whole = (all.len() >= length).then(|| Section {
                        bytes: std::mem::take(&mut all).into(),
                        hash,
                        rows,
                    });
                    if let Some(section) = whole.filter(Section::is_sound) {
                        return Ok(Some(section));
                    }
                }
            }
        }
        Ok(None)
    }

    async fn seek(self: Arc<Self>, wanted: Wanted) -> Option<Section> {
        let me = self.endpoint.me().address;
        let (run, holders) = self.with_run(|run| (run.run, likely_holders(run, wanted.home, me))).ok()?;
        let (first, rest) = holders.split_at(SOUGHT_AMONG[0].min(holders.len()));
        let excerpt = |offset| Excerpt { run, wanted: wanted.clone(), offset, is_sought: true };
        for members in [first, rest] {
            // An excerpt from beyond the end is empty, and so only tells who has it.
            let mut offers = FuturesUnordered::new();
            offers.extend(members.iter().map(|&member| self.offer(member, excerpt(usize::MAX))));
            while let Some(offer) = offers.next().await {
                let mut all = Vec::new();
                while let Some(member) = offer
                    && let Some(Answer::Piece { bytes, length, hash, rows }) =
                        calls::ask(&self.endpoint, member, &excerpt(all.len()), TIMEOUT).await
                {
                    all.extend_from_slice(&bytes);
                    if all.len() >= length {
                        return Some(Section { bytes: all.into(), hash, rows }).filter(Section::is_sound);
                    }
                }
            }
        }
        None
    }

    /// The member, if it says that it has the record before it leaves the run. It answers only once it has heard of that.
    async fn offer(&self, member: SocketAddr, excerpt: Excerpt) -> Option<SocketAddr> {
        let answer = async {
            loop {
                match self.keep_asking(member, &excerpt).await {
                    Answer::NotYet | Answer::HeldUp(_) => {}
                    answer => return matches!(answer, Answer::Piece { .. }),
                }
            }
        };
        let is_in =
            |run: &Run| run.run == excerpt.run && run.survivors().iter().any(|it| it.address == member);
        let mut assignments = self.ledger.assignments();
        let leaves =
            async { while self.with_run(is_in).unwrap_or(false) && assignments.changed().await.is_ok() {} };
        tokio::select! {
            has_it = timeout(SOUGHT_FOR, answer) => has_it.ok()?.then_some(member),
            () = leaves => None,
        }
    }

    /// The transport looks for a way round a cut link meanwhile.
    async fn keep_asking(&self, member: SocketAddr, excerpt: &Excerpt) -> Answer {
        loop {
            if let Some(answer) = calls::ask(&self.endpoint, member, excerpt, TIMEOUT).await {
                return answer;
            }
            watchdog::note_silence();
            sleep(PAUSE).await;
        }
    }

    /// Reports a member that stays silent, as the executor does when it waits for a tile. The leader then takes one of
    /// the two out of the gang, which ends the wait.
    async fn keep_complaining(&self, run: RunId, member: SocketAddr) -> Infallible {
        let mut silence = Duration::ZERO;
        loop {
            sleep(TICK).await;
            // After an outage the member gets the whole patience to come back.
            silence = if self.ledger.is_led() { silence + TICK } else { Duration::ZERO };
            if silence > self.ledger.link_patience()
                && let Ok(Some(peer)) =
                    self.with_run(|run| run.survivors().into_iter().find(|it| it.address == member))
            {
                self.ledger.complain(run, peer);
            }
        }
    }

    /// Returns once a home is no longer where it `was`.
    async fn moves(&self, home: Home, was: (RunId, Option<SocketAddr>)) {
        let mut assignments = self.ledger.assignments();
        while assignments.changed().await.is_ok() && self.whom_to_ask(home).is_ok_and(|now| now == was) {}
    }
}

/// The members nearest to `me`, who are the likeliest to have read the same rows in an earlier gang.
fn neighbours(run: &Run, me: Peer) -> Vec<SocketAddr> {
    let place = run.gang.iter().position(|&peer| peer == me).unwrap_or(0).min(run.width - 1);
    likely_holders(run, Home::At { nth: place, count: run.width }, me.address)
}

/// The other members that may have read a record with this home, the likeliest first.
fn likely_holders(run: &Run, home: Home, me: SocketAddr) -> Vec<SocketAddr> {
    let places = (0..run.gang.len()).filter(|&place| run.handovers.iter().all(|it| it.from != place));
    let places = places.filter(|&place| run.gang[place].address != me).collect_vec();
    let likely = match home {
        // Its readers are those whose spans are near it.
        Home::At { nth, count } => {
            let middle = (2 * nth + 1) * run.width / (2 * count);
            places
                .into_iter()
                .sorted_by_key(|place| place.abs_diff(middle))
                .take(SOUGHT_AMONG[1])
                .collect_vec()
        }
        // All but the newcomers have it, and those may have places side by side.
        Home::Everyone => {
            places.iter().copied().step_by(places.len().div_ceil(SOUGHT_AMONG[0]).max(1)).collect()
        }
    };
    likely.into_iter().map(|place| run.gang[place].address).collect()
}

/// The member from which `me` gets a record with this home.
///
/// Records are dealt over the gang as spans are, so a member is near home. Those of one that has gone pass to its heirs, who
/// are its neighbours: they have read most of them, and the other readers have connections to them.
///
/// What everyone needs goes down a tree from the highest address, so the members of overlapping gangs cannot wait for each other in a ring.
pub(super) fn source(run: &Run, home: Home, me: SocketAddr) -> SocketAddr {
    match home {
        Home::At { nth, count } => run.gang[keeper(run.width, &run.handovers, (nth, count))].address,
        Home::Everyone => {
            let survivors = run.survivors().into_iter().map(|it| it.address);
            let higher = survivors.filter(|&it| it > me).sorted_by_key(|&it| Reverse(it)).collect_vec();
            higher.len().checked_sub(1).map_or(me, |last| higher[last / FAN_OUT])
        }
    }
}

/// The place that keeps the `nth` of `count` records, in a gang that began with this `width`.
fn keeper(width: usize, handovers: &[Handover], (nth, count): (usize, usize)) -> usize {
    let node = nth * width / count;
    if handovers.iter().all(|it| it.from != node) {
        return node;
    }
    // The heir of strand 0 may have only just joined, and have read nothing.
    let strand = 1 + nth - (node * count).div_ceil(width);
    Ownership::new(width, handovers).owner(ptg::Home { node, strand })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_members_records_go_to_its_heirs_and_no_others_move() {
        let handovers = [Handover { from: 2, heirs: vec![6, 1, 3] }, Handover { from: 3, heirs: vec![4, 5] }];
        let keepers =
            |lost: usize| Vec::from_iter((0..12).map(|nth| keeper(6, &handovers[..lost], (nth, 12))));
        assert_eq!(keepers(0), [0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5]);
        assert_eq!(keepers(1), [0, 0, 1, 1, 1, 3, 3, 3, 4, 4, 5, 5]);
        assert_eq!(keepers(2), [0, 0, 1, 1, 1, 4, 5, 4, 4, 4, 5, 5]);
    }
}
