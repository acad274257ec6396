//! How fast this process does the multiscale method's work.
//!
//! Machines of one kind can differ several times over, when they share their cores with others. No figure of the
//! hardware shows that, so the measure is the work itself: the regressions of the finest level, in flops a second.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use covariance::simulate::Case;
use geometry::Dataset;

use crate::methods::multiscale::Difficulty;
use crate::{Attempt, Method, Problem, Request};

/// Older work fades by a factor of e in this many seconds of newer work.
const MEMORY_SECONDS: f64 = 2.0;
/// The sites of the trial in [`Pace::try_out`].
const TRIAL_SITES: usize = 4_096;

/// The flops and the seconds of recent work.
static RECENT: Mutex<[f64; 2]> = Mutex::new([0.0; 2]);

/// This process's pace.
pub struct Pace;

impl Pace {
    /// Flops a second of one worker, once it has done any such work.
    pub fn now() -> Option<f64> {
        let [flops, seconds] = *RECENT.lock().unwrap_or_else(PoisonError::into_inner);
        (seconds > 0.0).then(|| flops / seconds)
    }

    /// Does a few regressions on made-up data, so that there is a pace before the first evaluation. That takes a few
    /// tenths of a second.
    pub fn try_out() {
        let row = |site: usize| {
            format!(
                "{},{},{}\n",
                (site as f64 * 0.618_034).fract(),
                site as f64 / TRIAL_SITES as f64,
                site % 2
            )
        };
        let csv = format!("x,y,value\n{}", (0..TRIAL_SITES).map(row).collect::<String>());
        let request = Request { method: Some(Method::Multiscale), ..Request::at(Case::Medium.model()) };
        let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).expect("the rows are numbers"));
        _ = Difficulty::measure(&problem, &Attempt::first(request, TRIAL_SITES));
    }

    /// Counts one regression of the finest level.
    pub(crate) fn record(flops: u64, took: Duration) {
        let (mut recent, seconds) =
            (RECENT.lock().unwrap_or_else(PoisonError::into_inner), took.as_secs_f64());
        let kept = (-seconds / MEMORY_SECONDS).exp();
        *recent = [kept * recent[0] + flops as f64, kept * recent[1] + seconds];
    }
}
