//! What one node's tasks share during an attempt.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use super::basis::Basis;
use super::matrix::Matrix;
use super::shape::Shape;
use super::wavelets;
use crate::graph::Failure;
use crate::operator::Entries;
use crate::setup::Setup;

pub(super) struct Context {
    pub setup: Arc<Setup>,
    pub basis: Arc<Basis>,
    pub shape: Shape,
    /// What the regressions aim to keep `|F|^2` below.
    pub budget: f64,
    pub matrix: Matrix,
    data: OnceLock<Vec<Vec<Vec<f64>>>>,
    /// Set when a patch has failed, so that the others need not be tried.
    has_given_up: AtomicBool,
}

impl Context {
    pub fn new(setup: Arc<Setup>, basis: Arc<Basis>, shape: Shape, budget: f64) -> Self {
        let entries = Entries { order: basis.order.clone(), covariance: setup.covariance.clone() };
        let matrix = Matrix::new(basis.clone(), entries, &shape, budget);
        let (data, has_given_up) = Default::default();
        Self { setup, basis, shape, budget, matrix, data, has_given_up }
    }

    /// The data in the wavelet basis: by vector, then by level, with the coarse variables last.
    pub fn data(&self) -> &[Vec<Vec<f64>>] {
        self.data.get_or_init(|| {
            let (setup, Basis { order, levels, .. }) = (&self.setup, &*self.basis);
            let sites =
                |vector| (0..self.shape.padded()).map(|site| setup.value(order, vector, site)).collect();
            (0..setup.data_vectors()).map(|vector| wavelets::analyse_vector(levels, sites(vector))).collect()
        })
    }

    /// Stops this node's other patches, and returns the failure to announce.
    pub fn give_up(&self) -> Failure {
        self.has_given_up.store(true, Relaxed);
        Failure::Crowded
    }

    /// Fails if a patch has given up.
    pub fn is_worth_going_on(&self) -> Result<(), Failure> {
        if self.has_given_up.load(Relaxed) { Err(Failure::Crowded) } else { Ok(()) }
    }
}
