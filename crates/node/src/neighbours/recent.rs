//! The latest points of the fits that this node takes requests for. Most points have no neighbour, and with these the node
//! can tell that without asking the leader.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Instant;

use ledger::{Caller, Evaluation, FitId, Ledger, MemberId};
use parking_lot::Mutex;

use super::choice::Point;
use crate::records;

/// A point looks for its neighbours among this many before it. Central differences of 20 parameters take 41.
const WINDOW: u64 = 64;
/// Beyond so many, the fit that has been idle longest is forgotten.
const MOST_FITS: usize = 256;

/// Only a cache of the ledger's requests, so it changes no answer.
#[derive(Default)]
pub struct RecentPoints(Mutex<HashMap<FitId, Window>>);

struct Window {
    used: Instant,
    /// This node's identity when it began. A recovery may give out a `seq` again, and gives every node another identity.
    member: Option<MemberId>,
    /// By `seq`. A request that can be nobody's neighbour, such as a prediction, has no point.
    points: BTreeMap<u64, Option<Point>>,
}

/// A fit's requests, as one of its owner's callers reads them through this node.
#[derive(Clone, Copy)]
pub struct Requests<'a> {
    pub ledger: &'a Ledger,
    pub caller: &'a Caller,
    pub fit: FitId,
    recent: &'a RecentPoints,
    member: Option<MemberId>,
}

impl RecentPoints {
    pub fn of<'a>(&'a self, ledger: &'a Ledger, caller: &'a Caller, fit: FitId) -> Requests<'a> {
        let member = ledger.assignments().borrow().me.map(|it| it.id);
        Requests { ledger, caller, fit, recent: self, member }
    }
}

impl Requests<'_> {
    pub fn note(&self, evaluation: &Evaluation) {
        let (point, used, member) = (point_of(evaluation), Instant::now(), self.member);
        let mut fits = self.recent.0.lock();
        let empty = || Window { used, member, points: BTreeMap::new() };
        let window = fits.entry(self.fit).or_insert_with(empty);
        if window.member != member {
            *window = empty();
        }
        window.used = used;
        window.points.insert(evaluation.seq, point);
        window.points.retain(|&seq, _| seq.abs_diff(evaluation.seq) <= 2 * WINDOW);
        if fits.len() > MOST_FITS
            && let Some((&idlest, _)) = fits.iter().min_by_key(|(_, it)| it.used)
        {
            fits.remove(&idlest);
        }
    }

    /// The latest points before a `seq`, in order. It reads from the ledger only if some came through another node.
    pub(super) async fn before(&self, seq: u64) -> Result<Vec<(u64, Point)>, ledger::Error> {
        let mut wanted = seq.saturating_sub(WINDOW)..seq;
        let mut points = Vec::new();
        let is_current = |it: &&Window| it.member.is_some() && it.member == self.member;
        if let Some(window) = self.recent.0.lock().get(&self.fit).filter(is_current) {
            while let Some(point) = window.points.get(&wanted.start).filter(|_| !wanted.is_empty()) {
                points.extend(point.clone().map(|it| (wanted.start, it)));
                wanted.start += 1;
            }
        }
        let read = |evaluation: &Evaluation| {
            self.note(evaluation);
            points.extend(point_of(evaluation).map(|it| (evaluation.seq, it)));
        };
        for_each(self.ledger, (self.caller, self.fit), wanted, read).await?;
        Ok(points)
    }
}

fn point_of(evaluation: &Evaluation) -> Option<Point> {
    Point::new(&records::decode(&evaluation.request).ok()?)
}

/// Visits the `wanted` evaluations of a fit. A page of them ends where those on the disk do, so even a few may take two.
pub async fn for_each(
    ledger: &Ledger,
    (caller, fit): (&Caller, FitId),
    mut wanted: Range<u64>,
    mut visit: impl FnMut(&Evaluation),
) -> Result<(), ledger::Error> {
    while !wanted.is_empty() {
        let (page, _) = ledger.evaluations(caller, fit, wanted.start).await?;
        page.iter().filter(|it| wanted.contains(&it.seq)).for_each(&mut visit);
        wanted.start = page.last().map_or(wanted.end, |it| it.seq + 1);
    }
    Ok(())
}
