//! The width that is useful to a fit, by what its last points took.
//!
//! The forecast knows neither the data nor the network, so it only chooses where a fit begins. If the members of a wide gang
//! then mostly wait, the fit tries a narrower one, and if they mostly compute, a wider one. It stays there only if that is faster.
//! None of this is in the record. See `journal/decisions/measured-widths.md`.

use super::moves::WIDE;
use super::{Queue, Want};

/// A width is judged by the median of so many points, after a first one that pays for the move.
const POINTS: usize = 3;
/// Near the fastest width, the workers compute for between these fractions of the time.
const BUSY: [f64; 2] = [0.25, 0.55];
/// A narrower and a wider trial, as factors of the width.
const STEPS: [f64; 2] = [0.5, 1.5];
/// A wider gang must be faster by this factor. A narrower one must only be no slower.
const WORTHWHILE: f64 = 1.05;
/// Widths that are within this factor are too alike for their times to tell them apart.
const ALIKE: f64 = 1.1;

/// What one point took.
#[derive(Clone, Copy)]
pub struct Point {
    pub width: usize,
    pub seconds: f64,
    /// The fraction of them in which the workers computed.
    pub busy: f64,
}

/// One fit's search for its width.
#[derive(Default)]
pub struct Trials {
    /// The useful width by the forecast, while the fit asks for one point at a time and leaves the width to the cluster.
    forecast: Option<usize>,
    /// The same by measurement.
    useful: Option<usize>,
    /// Its latest points, which are all of one width.
    points: Vec<Point>,
    trial: Option<Trial>,
    /// Whether a narrower trial has failed, and whether a wider one has.
    have_failed: [bool; 2],
}

#[derive(Clone, Copy)]
struct Trial {
    is_wider: bool,
    /// The points that it has to beat.
    before: Point,
    /// What was useful until it began.
    useful: Option<usize>,
}

impl Trials {
    /// Puts the measured width in place of the forecast's. Work of another kind begins the search again.
    pub fn price(&mut self, queue: &mut Queue) {
        let running = queue.running.iter_mut().map(|it| &mut it.job);
        let sole = queue.jobs.iter_mut().chain(running).next().filter(|_| queue.unfinished == 1);
        let Some(job) = sole.filter(|job| job.demand.takes_shares && job.forced.is_none()) else {
            *self = Self::default();
            return;
        };
        let forecast = job.demand.useful_nodes;
        if self.forecast.is_none_or(|before| before.max(forecast) > 2 * before.min(forecast)) {
            *self = Self::default();
        }
        self.forecast = Some(forecast);
        if let Some(useful) = self.useful {
            job.demand.useful_nodes = useful;
            (queue.want, queue.is_measured) = (Want::of(&job.demand, None), true);
        }
    }

    pub fn note(&mut self, point: Point) {
        let Some(forecast) = self.forecast.filter(|_| point.width >= WIDE) else { return };
        self.points.retain(|earlier| earlier.width == point.width);
        self.points.push(point);
        if self.points.len() <= POINTS {
            return;
        }
        let median = |of: fn(&Point) -> f64| {
            let mut values = Vec::from_iter(self.points[1..].iter().map(of));
            *values.select_nth_unstable_by(POINTS / 2, f64::total_cmp).1
        };
        let usual =
            Point { width: point.width, seconds: median(|it| it.seconds), busy: median(|it| it.busy) };
        self.points.truncate(1);
        if self.trial.take().is_none_or(|trial| self.judge(trial, usual)) {
            self.begin_trial(usual, self.useful.unwrap_or(forecast));
        }
    }

    /// Returns whether another trial may follow at once.
    fn judge(&mut self, Trial { is_wider, before, useful }: Trial, now: Point) -> bool {
        let (narrow, wide) = if is_wider { (before, now) } else { (now, before) };
        // The other fits may have left it no nodes to widen with.
        if (wide.width as f64) < ALIKE * narrow.width as f64 {
            self.useful = useful;
            return true;
        }
        let has_won = match is_wider {
            true => WORTHWHILE * wide.seconds < narrow.seconds,
            false => narrow.seconds <= wide.seconds,
        };
        // Either way, the direction that leads to the loser is closed.
        self.have_failed[usize::from(is_wider != has_won)] = true;
        if !has_won {
            self.useful = if is_wider { Some(before.width) } else { useful };
        }
        has_won
    }

    fn begin_trial(&mut self, before: Point, useful: usize) {
        let is_wider = before.busy > BUSY[1];
        let width = (STEPS[usize::from(is_wider)] * before.width as f64) as usize;
        // A fit that its share keeps narrower than is useful would gain a few nodes at best. It could not tell what they are
        // worth, and would then give them up for good.
        let has_all_that_is_useful = ALIKE * before.width as f64 >= useful as f64;
        let is_promising =
            if is_wider { has_all_that_is_useful } else { before.busy < BUSY[0] && width >= WIDE };
        if is_promising && !self.have_failed[usize::from(is_wider)] {
            self.trial = Some(Trial { is_wider, before, useful: self.useful.replace(width) });
        }
    }
}
