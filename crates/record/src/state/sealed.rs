//! Where commands, replies and the state hold [sealed](crate::seal) records.

use bytes::Bytes;

use super::{Command, Order, Reply, State};
use crate::record::{Evaluation, EvaluationState, Fit, FitState, Verdict};

impl State {
    /// All sealed records but those on pages, which have a checksum of their own.
    pub fn records(&self) -> impl Iterator<Item = &Bytes> {
        self.fits.values().flat_map(|series| series.records())
    }
}

impl Command {
    /// The sealed record that it would save.
    pub fn record(&self) -> Option<&Bytes> {
        match self {
            Self::Client { order, .. } | Self::Bearer { order, .. } => match order {
                Order::Submit { submission, .. } => Some(&submission.request),
                Order::CreateFit { spec: Some(spec), .. } | Order::CreateSearch { spec, .. } => Some(spec),
                _ => None,
            },
            Self::Finish { result, .. } | Self::Report { verdict: Verdict::Answer(result), .. } => {
                Some(result)
            }
            _ => None,
        }
    }
}

impl Reply {
    /// The sealed records that it shows to a client.
    pub fn records(&self) -> Vec<&Bytes> {
        match self {
            Self::Fit(fit) => fit.records().collect(),
            Self::Fits(fits) => fits.iter().flat_map(Fit::records).collect(),
            Self::Evaluation(evaluation) => evaluation.records().collect(),
            Self::Evaluations((evaluations, _)) => evaluations.iter().flat_map(Evaluation::records).collect(),
            _ => Vec::new(),
        }
    }
}

impl Fit {
    fn records(&self) -> impl Iterator<Item = &Bytes> {
        self.spec.iter().chain(self.state.result())
    }
}

impl Evaluation {
    fn records(&self) -> impl Iterator<Item = &Bytes> {
        let answer = if let EvaluationState::Saved(answer) = &self.state { Some(answer) } else { None };
        answer.into_iter().chain([&self.request])
    }
}

impl FitState {
    pub(super) fn result(&self) -> Option<&Bytes> {
        if let Self::Finished(result) = self { Some(result) } else { None }
    }
}
