//! The parts of a request that decide how its dataset is read. Requests that agree on them can share what was read.

use covariance::{Mean, Transformation};
use geometry::Marks;
use likelihood::Request;

/// What a request makes of a dataset's columns.
#[derive(Clone, PartialEq)]
pub struct View {
    mean: Mean,
    marks: Marks,
    is_euclidean: bool,
    transformation: Option<Transformation>,
}

impl View {
    pub fn of(request: &Request) -> Self {
        let is_euclidean = request.model.metric().is_euclidean() && !request.model.has_time();
        Self {
            mean: request.mean.clone(),
            marks: request.marks.clone(),
            is_euclidean,
            transformation: request.model.transformation(),
        }
    }
}
