//! The latest points of the fits that this node takes requests for. Most points have no neighbour, and with these the node
//! can tell that without asking the leader.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Instant;

use ledger::{Caller, Evaluation, FitId, Ledger};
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
    /// By `seq`. A request that can be nobody's neighbour, such as a prediction, has no point.
    points: BTreeMap<u64, Option<Point>>,
}

impl RecentPoints {
    pub fn note(&self, evaluation: &Evaluation) {
        let (point, used) = (point_of(evaluation), Instant::now());
        let mut fits = self.0.lock();
        let window = fits.entry(evaluation.fit).or_insert_with(|| Window { used, points: BTreeMap::new() });
        window.used = used;
        window.points.insert(evaluation.seq, point);
        window.points.retain(|&seq, _| seq.abs_diff(evaluation.seq) <= 2 * WINDOW);
        if fits.len() > MOST_FITS
            && let Some((&idlest, _)) = fits.iter().min_by_key(|(_, it)| it.used)
        {
            fits.remove(&idlest);
        }
    }

    /// The latest points of a `fit`, in order. It reads from the ledger only if some came through another node.
    pub(super) async fn of(
        &self,
        ledger: &Ledger,
        (caller, fit): (&Caller, &ledger::Fit),
    ) -> Result<Vec<(u64, Point)>, ledger::Error> {
        let mut wanted = fit.submitted.saturating_sub(WINDOW)..fit.submitted;
        let mut points = Vec::new();
        if let Some(window) = self.0.lock().get(&fit.id) {
            while let Some(point) = window.points.get(&wanted.start).filter(|_| !wanted.is_empty()) {
                points.extend(point.clone().map(|it| (wanted.start, it)));
                wanted.start += 1;
            }
        }
        let read = |evaluation: &Evaluation| {
            self.note(evaluation);
            points.extend(point_of(evaluation).map(|it| (evaluation.seq, it)));
        };
        for_each(ledger, (caller, fit.id), wanted, read).await?;
        Ok(points)
    }
}

pub fn point_of(evaluation: &Evaluation) -> Option<Point> {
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
