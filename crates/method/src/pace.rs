//! How fast this process does the multiscale method's work.
//!
//! Machines of one kind can differ several times over, when they share their cores with others. No figure of the
//! hardware shows that, so the measure is the work itself: the regressions of the finest level, in flops a second.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// Older work fades by a factor of e in this many seconds of newer work.
const MEMORY_SECONDS: f64 = 2.0;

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

    /// Counts one regression of the finest level.
    pub fn record(flops: u64, took: Duration) {
        let (mut recent, seconds) =
            (RECENT.lock().unwrap_or_else(PoisonError::into_inner), took.as_secs_f64());
        let kept = (-seconds / MEMORY_SECONDS).exp();
        *recent = [kept * recent[0] + flops as f64, kept * recent[1] + seconds];
    }
}
