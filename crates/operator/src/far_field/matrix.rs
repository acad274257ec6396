//! The two operators of `Sigma`, or of all its derivatives.

use std::sync::{Arc, OnceLock};

use check::Recombination;
use covariance::Covariance;
use farfield::Operator;
use graph::Stage;

use super::tolerances::{CHOICES, for_a_derivative};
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
    /// How many of the first vectors the rough operator multiplies, and the fine.
    pub vectors: [usize; 2],
    /// Made once their tolerances are known.
    operators: OnceLock<[Operator; 2]>,
    /// Known with those.
    recombination: OnceLock<Recombination>,
}

impl Matrix {
    pub fn all(field: &FarField) -> Matrices {
        let setup = &field.setup;
        let all = [setup.vectors()]
            .into_iter()
            .chain(setup.derivatives().take(1).map(|_| setup.vectors_in_forms()));
        let matrix = |(index, vectors)| Self {
            field: field.clone(),
            index,
            vectors: [vectors, setup.data_vectors()],
            operators: OnceLock::new(),
            recombination: OnceLock::new(),
        };
        all.enumerate().map(matrix).collect()
    }

    /// The numbers in a row of each operator's vectors.
    pub fn widths(&self) -> [usize; 2] {
        self.vectors.map(Operator::width)
    }

    /// The rank of one of its tiles. The derivatives' come after all of the check's, and so fill idle time. In a gang, those
    /// that other nodes wait for go before the traces. A lone node makes them last, which needs less memory.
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

    /// That of the product on a span. The two tiles for its fine product come just before.
    pub fn rank_of_product(&self, span: usize) -> u64 {
        self.rank(Phase::Product, span, 2)
    }

    /// A rank after all of its tiles.
    pub fn end(&self) -> u64 {
        self.rank(Phase::Product, self.field.tree().regions(), 0)
    }

    /// The sum of each vector and that of its squares, from the summary of the `Tolerances`.
    fn sums<'a>(&self, tolerances: &'a [f64]) -> &'a [[f64; 2]] {
        &tolerances[CHOICES..].as_chunks().0[..self.vectors[0]]
    }

    /// What the sill adds to each vector's product at every site, from the summary of the `Tolerances`.
    pub fn of_sill(&self, tolerances: &[f64]) -> Vec<f64> {
        // The sill of two fields is not a double. Rounding it first would be a symmetric error, which the check cannot see.
        let sill = self.field.covariance.subtracted();
        self.sums(tolerances).iter().map(|&[total, _]| (sill * total).hi).collect()
    }

    /// What is multiplied in place of the data's vectors.
    pub fn recombination(&self) -> &Recombination {
        self.recombination.get().expect("the operators are made first")
    }

    /// The rough and the fine, from the summary of the `Tolerances`.
    pub fn operators(&self, tolerances: &[f64]) -> &[Operator; 2] {
        self.operators.get_or_init(|| {
            let FarField { setup, regions, covariance, .. } = &self.field;
            let trees = [Arc::new(regions.tree.loosened()), regions.tree.clone()];
            let as_derivative = |it: &Covariance| {
                for_a_derivative([tolerances[0], tolerances[1]], it.swing(regions.tree.diameter()))
            };
            let operator = |nth: usize| {
                let (tree, vectors) = (trees[nth].clone(), self.vectors[nth]);
                if self.index > 0 {
                    let derivatives = setup.derivatives().map(|(_, it)| (it.clone(), as_derivative(it)[nth]));
                    return Operator::for_forms(tree, &Vec::from_iter(derivatives), vectors);
                }
                let implied = setup.implies_a_derivative().then(|| as_derivative(covariance)[nth]);
                Operator::new(
                    tree,
                    covariance.clone(),
                    implied.into_iter().fold(tolerances[nth], f64::min),
                    vectors,
                )
            };
            let [rough, fine] = [0, 1]
                .map(|nth| operator(nth).expect("the far field is chosen only if every matrix has a bound"));
            let (recombination, sampling) = Recombination::from_numbers(
                &tolerances[CHOICES + 2 * setup.vectors()..],
                setup.data_vectors(),
            );
            self.recombination.get_or_init(|| recombination);
            let sampling = sampling.split_first().filter(|_| self.index == 0);
            let sampler = sampling.and_then(|(&quantum, combination)| setup.sampler(quantum, combination));
            let size = |[_, squares]: &[f64; 2]| (squares / regions.order.rows.len() as f64).sqrt();
            let sizes = Vec::from_iter(self.sums(tolerances).iter().map(size));
            let is_coupled = self.index == 0 && Operator::suits_couplings(&regions.tree, tolerances[0]);
            let rough = if is_coupled { rough.coupled() } else { rough.without_weights() };
            let fine = if tolerances[2] > 0.0 { fine.with_turns() } else { fine };
            [rough.narrowed(&sizes), fine.sampled(sampler)]
        })
    }
}
