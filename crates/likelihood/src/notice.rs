//! What an analyst is told when an evaluation takes a much slower path than usual: which, why, and for how long.
//!
//! Such a path is taken for a matrix that is unlike those that the forecasts were fitted to. So the time is a range,
//! and once the work is under way it comes from the clock. See `journal/decisions/progress.md`.

use std::fmt;

use graph::Progress;

/// The clock is believed once the work has come so far, and has taken so many seconds.
const MEASURED_FROM: (f64, f64) = (0.05, 2.0);

/// A slow path with its reason, and the time that is left.
#[derive(Clone, Debug)]
pub struct Notice {
    pub(crate) path: String,
    /// The least and the most time that is expected.
    pub(crate) seconds: [f64; 2],
}

impl Notice {
    /// Estimates the time left from the progress so far, once there is enough of it.
    ///
    /// The shares of progress assume the usual matrix, whose factor thins out after its first columns. A factor that stays
    /// dense has done only about the square of such a share. The shares of a detour are more even.
    pub(crate) fn paced(self, progress: Option<&Progress>) -> Self {
        let Some(&Progress { share, elapsed, detour }) = progress else { return self };
        let elapsed = elapsed.as_secs_f64();
        let slower = if detour.is_some() { (1.0 / share).min(2.0) } else { 1.0 / share };
        let totals = [elapsed / share, slower * elapsed / share];
        let totals = match share >= MEASURED_FROM.0 && elapsed >= MEASURED_FROM.1 {
            true => totals,
            // So little has been done that the pace may only show the forecast to be too short. Or one long task may hold
            // the share back while the rest goes on, so the pace raises only the most.
            false => {
                let [least, most] = self.seconds;
                [least.max(elapsed), most.max(elapsed / share.max(MEASURED_FROM.0))]
            }
        };
        Self { seconds: totals.map(|total| total - elapsed), ..self }
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [least, most] = self.seconds.map(|seconds| match seconds {
            ..90.0 => format!("{} s", seconds.ceil().max(1.0)),
            ..5_400.0 => format!("{:.0} minutes", seconds / 60.0),
            _ => format!("{:.0} hours", seconds / 3_600.0),
        });
        match least == most {
            _ if self.seconds[0] == 0.0 => write!(formatter, "{}; expect up to {most} more", self.path),
            true => write!(formatter, "{}; expect about {least} more", self.path),
            false => write!(formatter, "{}; expect {least} to {most} more", self.path),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn left(share: f64, seconds: f64) -> Notice {
        let progress = Progress { share, elapsed: Duration::from_secs_f64(seconds), detour: None };
        Notice { path: "it is dear".into(), seconds: [17.0, 50.0] }.paced(Some(&progress))
    }

    #[test]
    fn the_range_holds_the_time_left_of_a_sparse_factor_and_of_a_dense_one() {
        for columns in (1..20).map(|step| f64::from(step) / 20.0) {
            let share = 1.0 - (1.0 - columns).powi(2);
            for done in [share, columns * columns * (3.0 - 2.0 * columns)] {
                let ([least, most], truth) = (left(share, 1000.0 * done).seconds, 1000.0 * (1.0 - done));
                assert!(least <= 1.001 * truth && truth <= 1.5 * most, "{columns}: {least} {truth} {most}");
            }
        }
    }

    #[test]
    fn a_forecast_that_the_clock_has_overtaken_is_not_repeated() {
        assert_eq!(left(0.005, 0.0).to_string(), "it is dear; expect 17 s to 50 s more");
        assert_eq!(left(0.01, 60.0).to_string(), "it is dear; expect up to 19 minutes more");
        assert_eq!(left(0.01, 10.0).to_string(), "it is dear; expect 7 s to 3 minutes more");
    }
}
