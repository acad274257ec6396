//! Short trials, which measure a point's difficulty or this process's pace before any evaluation has run.

use std::sync::Arc;

use covariance::simulate::Case;
use geometry::Dataset;
use method::Difficulty;
use problem::Problem;
use problem::request::{Method, Request};

use crate::policy::{Attempt, Refusal, budget};

/// The sites of the trial in [`try_out_pace`].
const TRIAL_SITES: usize = 4_096;

impl Attempt {
    /// Takes a few seconds. Nothing if its method has no regressions, or is likely to give way.
    pub fn difficulty(&self, problem: &Problem) -> Result<Option<Difficulty>, Refusal> {
        let localized = problem.localized(&self.request)?;
        let problem = localized.as_ref().map_or(problem, |it| &it.problem);
        let placed = self.placed(problem)?;
        let (rows, problem) = (problem, placed.as_deref().unwrap_or(problem));
        let (mut setup, job) = (self.setup(rows, problem)?, self.job(problem.dataset().len(), 1));
        if !self.is_of_second_order() {
            return Ok(None);
        }
        let budget = budget::choose(problem, &mut setup, self, &job)?;
        Ok((budget > 0.0)
            .then(|| self.algorithm().difficulty(&job, problem, Arc::new(setup), budget))
            .flatten())
    }
}

/// Does a few regressions on made-up data, so that there is a [pace](crate::Pace) before the first evaluation. That takes a few
/// tenths of a second.
pub fn try_out_pace() {
    let row = |site: usize| {
        format!("{},{},{}\n", (site as f64 * 0.618_034).fract(), site as f64 / TRIAL_SITES as f64, site % 2)
    };
    let csv = format!("x,y,value\n{}", (0..TRIAL_SITES).map(row).collect::<String>());
    let request = Request { method: Some(Method::Multiscale), ..Request::at(Case::Medium.model()) };
    let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).expect("the rows are numbers"));
    _ = Attempt::first(request, TRIAL_SITES).difficulty(&problem);
}
