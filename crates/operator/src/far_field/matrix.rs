//! The two operators of `Sigma`, or of one of its derivatives.

use std::sync::{Arc, OnceLock};

use check::Term;
use covariance::Covariance;
use farfield::Operator;
use graph::Stage;

use super::tolerances::for_a_derivative;
use super::{FarField, Matrices};

/// What is done for each matrix, in order.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    Packages,
    Distant,
    Product,
}

const PHASES: usize = 3;
/// The sizes and the tolerances come before.
const FIRST_PHASE: usize = 2;

/// One matrix, on one node.
pub(super) struct Matrix {
    pub field: FarField,
    /// Its place among the [`Matrices`].
    pub index: usize,
    /// Nothing for `Sigma`.
    pub derivative: Option<Term>,
    covariance: Arc<Covariance>,
    /// How many of the first vectors the rough operator multiplies, and the fine.
    pub vectors: [usize; 2],
    /// Made once their tolerances are known.
    operators: OnceLock<[Operator; 2]>,
}

impl Matrix {
    pub fn all(field: &FarField) -> Matrices {
        let setup = &field.setup;
        let derivatives =
            setup.derivatives().map(|(term, derivative)| (Some(term), derivative, setup.vectors_in_forms()));
        let all = [(None, &field.covariance, setup.vectors())].into_iter().chain(derivatives).enumerate();
        let matrix = |(index, (derivative, covariance, vectors))| Self {
            field: field.clone(),
            index,
            derivative,
            covariance: Arc::clone(covariance),
            vectors: [vectors, setup.data_vectors()],
            operators: OnceLock::new(),
        };
        all.map(matrix).collect()
    }

    /// The numbers in a row of each operator's vectors.
    pub fn widths(&self) -> [usize; 2] {
        self.vectors.map(Operator::width)
    }

    /// The rank of one of its tiles. A derivative's come after all of the check's, and so fill idle time. In a gang, those
    /// that other nodes wait for go before the traces. A lone node takes the derivatives in turn, which needs less memory.
    pub fn rank(&self, phase: Phase, part: usize, least: usize) -> u64 {
        match (self.index, phase) {
            (0, Phase::Product) => Stage::Product.rank(0, part, least),
            (0, _) => Stage::Packages.rank(FIRST_PHASE + phase as usize, part, least),
            (index, Phase::Packages | Phase::Distant) if self.field.spans.nodes > 1 => {
                Stage::DerivativePackages.rank(PHASES * index + phase as usize, part, least)
            }
            (index, _) => Stage::DerivativeForm.rank(PHASES * index + phase as usize, part, least),
        }
    }

    /// A rank after all of its tiles.
    pub fn end(&self) -> u64 {
        self.rank(Phase::Product, self.field.tree().regions(), 0)
    }

    /// What the sill adds to each vector's product at every site, from the summary of the `Tolerances`.
    pub fn of_sill(&self, tolerances: &[f64]) -> Vec<f64> {
        // The sill of two fields is not a double. Rounding it first would be a symmetric error, which the check cannot see.
        let sill = self.covariance.subtracted();
        tolerances[2..][..self.vectors[0]].iter().map(|&total| (sill * total).hi).collect()
    }

    /// The rough and the fine, from the summary of the `Tolerances`.
    pub fn operators(&self, tolerances: &[f64]) -> &[Operator; 2] {
        self.operators.get_or_init(|| {
            let of_sigma = [tolerances[0], tolerances[1]];
            let sampling = tolerances[2 + self.field.setup.vectors()..]
                .split_first()
                .filter(|_| self.derivative.is_none());
            let tree = &self.field.regions.tree;
            let as_derivative = || for_a_derivative(of_sigma, self.covariance.swing(tree.diameter()));
            let tolerances = match self.derivative {
                Some(_) => as_derivative(),
                None if self.field.setup.implies_a_derivative() => {
                    std::array::from_fn(|nth| as_derivative()[nth].min(of_sigma[nth]))
                }
                None => of_sigma,
            };
            let trees = [Arc::new(tree.loosened()), tree.clone()];
            let operator = |nth: usize| {
                let whole = Operator::new(
                    trees[nth].clone(),
                    self.covariance.clone(),
                    tolerances[nth],
                    self.vectors[nth],
                )?;
                Some(if self.derivative.is_some() { whole.lower_half() } else { whole })
            };
            let [rough, fine] = [0, 1]
                .map(|nth| operator(nth).expect("the far field is chosen only if every matrix has a bound"));
            let sampler =
                sampling.and_then(|(&quantum, combination)| self.field.setup.sampler(quantum, combination));
            [rough.without_weights(), fine.sampled(sampler)]
        })
    }
}
