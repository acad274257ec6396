//! The end of a search: confirming the estimates, and saying how far to trust them.

use super::curvature::{self, STEP};
use super::{Estimate, Peak, Purpose, Query, Search, Step, Trial, ends_the_search, observations};
use crate::api::{Estimates, Inference, Mean, covariance_of, invalid};

/// A refused point this close to the estimate, along every axis, may have stopped the search.
const BESIDE: f64 = 0.05;

impl Search {
    /// The end of the search, or nothing if it has asked for its last evaluations.
    pub(super) fn conclude(&mut self, converged: bool) -> Option<Step> {
        let Some((best, peak)) = self.best().map(|(trial, peak)| (trial.clone(), peak)) else {
            return Some(Step::Failed(invalid("the search could not start")));
        };
        // BOBYQA also shrinks to a point against a wall of refusals, which is no maximum.
        let beside = |trial: &&Trial| trial.x.iter().zip(&best.x).all(|(a, b)| (a - b).abs() < BESIDE);
        let wall = self.trials.iter().filter(beside).find_map(|trial| trial.outcome.clone().err());
        let is_peak = converged && wall.is_none();
        let wants_errors = is_peak && self.options.standard_errors;
        self.ask_for_the_last(&best.x, peak, wants_errors);
        if !self.asked.is_empty() {
            return None;
        }

        let mut warnings = self.space.bounds_met(&best.x);
        let (mut loglik, mut coefficients) = (peak.loglik, best.coefficients);
        match &self.confirmation {
            None => {}
            Some(Ok(value)) => (loglik, coefficients) = (value.loglik, value.coefficients.clone()),
            Some(Err(error)) if ends_the_search(error) => return Some(Step::Failed(error.clone())),
            Some(Err(error)) => warnings.push(format!(
                "the log-likelihood is rescaled from an evaluation at another variance, and is not vouched \
                 for to 1e-8, because the one at the estimates was refused: {error}"
            )),
        }
        if !converged {
            warnings.push("the search had not converged; start another from these estimates".into());
        }
        warnings.extend(
            wall.map(|error| format!("the peak may lie beyond a refused point beside this one: {error}")),
        );
        warnings.extend(self.scales.warning().into_iter().chain(self.unbounded.clone()));
        let uncertainty =
            wants_errors.then(|| self.uncertainty(&best.x, peak).map_err(|why| warnings.push(why)));
        let freedom = self.space.free() + Mean::model(self.options.mean.as_ref()).terms();
        let inference = Inference {
            mean: self.options.mean.clone(),
            coefficients,
            uncertainty: uncertainty.and_then(Result::ok).filter(|some| !some.names.is_empty()),
            degrees_of_freedom: Some(freedom as u64),
            aic: Some(2.0 * (freedom as f64 - loglik)),
        };
        let (covariance, parameters) = (covariance_of(&peak.model), (&peak.model).into());
        Some(Step::Done(Box::new(Estimate {
            covariance,
            parameters,
            loglik,
            converged: is_peak,
            warnings,
            inference,
        })))
    }

    /// The stencil and the estimates themselves, as one batch, unless they are known.
    fn ask_for_the_last(&mut self, x: &[f64], peak: Peak, wants_errors: bool) {
        if wants_errors && self.stencil.is_empty() {
            for point in curvature::stencil(x, &self.space.interior(x, STEP).0) {
                let model = self.trial(&point);
                self.asked.push_back(Query { purpose: Purpose::Curvature, model });
            }
        }
        if self.confirmation.is_none() && self.space.profiles() {
            self.asked.push_back(Query { purpose: Purpose::Confirmation, model: peak.model });
        }
    }

    fn uncertainty(&self, x: &[f64], peak: Peak) -> Result<Estimates, String> {
        let none = "the covariance parameters have no standard errors";
        let stencil: Result<Vec<_>, _> = self.stencil.iter().cloned().collect();
        let stencil =
            stencil.map_err(|error| format!("{none}, as a point beside them was refused: {error}"))?;
        let profiled = self.space.profiles().then(|| observations(&self.options, self.scales.sites));
        curvature::uncertainty(peak, &stencil, profiled, &self.space.interior(x, STEP).1)
            .filter(|found| found.covariance.iter().flatten().all(|entry| entry.is_finite()))
            .ok_or_else(|| format!("{none}, as the likelihood is flat in some direction; fix one of them"))
    }
}

/// The coefficients that a covariance matrix `scale` times as large would have given.
pub(super) fn rescaled(
    Estimates { names, estimates, mut covariance, .. }: Estimates,
    scale: f64,
) -> Estimates {
    covariance.iter_mut().flatten().for_each(|entry| *entry *= scale);
    Estimates::new(names, estimates, covariance)
}
