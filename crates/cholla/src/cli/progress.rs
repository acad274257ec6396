//! Progress on standard error: a bar on a terminal, and now and then a line in a log.

use std::fmt::Write;
use std::time::Duration;

use api::Evaluation;
use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressState, ProgressStyle, WeakProgressBar};

use super::output::note;
use crate::terminal::printable;

const STEPS: u64 = 1000;
/// The time to a log's first line. It doubles after each line, up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A bar with the time remaining, which is gone when dropped.
pub fn bar() -> ProgressBar {
    start("{spinner} {elapsed:>3} {prefix}[{bar:30}] {share}{wide_msg}", Some(STEPS))
}

/// As [`bar`], for work of unknown length.
pub fn spinner(message: impl Into<String>) -> ProgressBar {
    start("{spinner} {elapsed:>3} {wide_msg}", None).with_message(message.into())
}

/// Fills this share of a [`bar`]. If that is less than before, the estimate of the time remaining starts again.
pub fn advance(bar: &ProgressBar, share: f64) {
    let (position, before) = ((share * STEPS as f64) as u64, bar.position());
    bar.set_position(position);
    if position < before || position == 0 {
        bar.reset_eta();
    }
}

/// What to show beside the bar of an evaluation.
pub fn remark(evaluation: &Evaluation) -> String {
    let waiting = evaluation.waiting_for.as_ref().map(|what| format!("waiting for {what}"));
    printable(&itertools::join(evaluation.notice.iter().chain(&waiting), "; "))
}

fn start(template: &str, steps: Option<u64>) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("a fixed template").progress_chars("=> ");
    let style = style.with_key("share", |state: &ProgressState, out: &mut dyn Write| {
        let _ = out.write_str(&share(state.pos(), state.eta()));
    });
    let bar = steps.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(120));
    if bar.is_hidden() {
        let bar = bar.downgrade();
        std::thread::spawn(move || keep_logging(&bar));
    }
    bar
}

/// Nothing until the work has begun.
fn share(position: u64, eta: Duration) -> String {
    let percent = (100 * position / STEPS).clamp(1, 99);
    match position {
        0 => String::new(),
        _ if eta.is_zero() => format!("{percent}% "),
        _ => format!("{percent}%, about {} left ", HumanDuration(eta)),
    }
}

fn keep_logging(bar: &WeakProgressBar) {
    for pause in std::iter::successors(Some(FIRST_PAUSE), |pause| Some(LONGEST_PAUSE.min(*pause * 2))) {
        std::thread::sleep(pause);
        let Some(bar) = bar.upgrade() else { return };
        // A notice has the better estimate of the time.
        let eta = if bar.message().is_empty() { bar.eta() } else { Duration::ZERO };
        let (seconds, share) = (bar.elapsed().as_secs(), share(bar.position(), eta));
        note(format!("[{seconds} s] {}{share}{}", bar.prefix(), bar.message()).trim_end());
    }
}
