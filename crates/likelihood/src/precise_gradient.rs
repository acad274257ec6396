//! The gradient of an attempt in double-double. It is worked out from the rows themselves, once the value has passed its check.

use std::sync::Arc;

use check::Setting;
use covariance::SmallFactor;
use extended::derivatives::{self, Dense, Derivatives};
use geometry::{Dataset, MarkedSites};
use graph::class::Node;
use graph::{Failure, LikelihoodGraph, Stage};
use problem::request::{Method, Request};
use problem::setup::Setup;
use queries::{Answering, Answers, Gradient, Passed};
use tile::{Intact, Sealed, Twofold};

use crate::{Attempt, Refusal};

/// What such a gradient needs.
#[derive(Clone)]
pub(crate) struct PreciseGradient {
    request: Request,
    rows: MarkedSites,
    /// The design's residual and basis. There are none if the rows are too many.
    vectors: Sealed<Vec<Vec<Twofold>>>,
}

impl PreciseGradient {
    /// Nothing unless the attempt is in double-double and has a gradient.
    pub fn of(attempt: &Attempt, rows: &Dataset, setup: &Setup) -> Result<Option<Self>, Refusal> {
        let request = &attempt.request;
        if attempt.method != Method::DoubleDouble || request.gradient.is_empty() {
            return Ok(None);
        }
        // The method was chosen by the number of stations, and these may have many more rows.
        let vectors = match rows.len() {
            ..=derivatives::MOST_ROWS => tile::made_twice(|| setup.design.precise_vectors(rows)),
            _ => Ok(Vec::new()),
        };
        let vectors = vectors.map_err(|why| Refusal::Input(why.to_string()))?.into();
        Ok(Some(Self { request: request.clone(), rows: attempt.marked(rows)?, vectors }))
    }

    pub fn add_to(self, graph: &mut LikelihoodGraph, setting: Arc<Sealed<Setting>>) {
        let answers =
            move |node: &Node, _: Passed| Ok(Answers { gradient: self.gradient(node)?, prediction: None });
        graph.add(Answering::new(setting, None, answers));
        graph.expect([(Stage::Map, 10.0)]);
    }

    fn gradient(&self, node: &Node) -> Result<Gradient, Failure> {
        let Self { request: Request { model, marks, gradient: parameters, restricted, .. }, rows, vectors } =
            self;
        let Some(values) = vectors.first() else { return Err(Failure::Unpredictable) };
        node.memory.take(derivatives::bytes(values.len(), parameters.len()))?;
        let dense = Dense { model: *model, rows, marks, vectors, is_restricted: *restricted };
        let Derivatives { of_logdet, of_quadratic, information, errors } = dense.derivatives(parameters)?;
        if !vectors.is_intact() || !rows.is_intact() {
            return Err(Failure::Damaged);
        }
        let count = parameters.len();
        let error_bound = SmallFactor::new(count, count, |r, c| information[r][c]).map(|factor| {
            let of_step = |nth: usize| {
                let step = factor.backward((0..count).map(|row| f64::from(row == nth)).collect());
                step.iter().zip(&errors).map(|(by, error)| by.abs() * error).sum::<f64>().powi(2)
            };
            (0..count).map(of_step).sum::<f64>().sqrt()
        });
        Ok(Gradient {
            parameters: parameters.clone(),
            of_logdet,
            of_quadratic,
            information,
            error_bound: error_bound.filter(|bound| bound.is_finite()),
            roundings: errors.into_iter().map(|error| error.min(f64::MAX)).collect(),
            scatter: 0.0,
        })
    }
}
