//! The tasks on a block of vectors. All arithmetic here is in double.
//!
//! A block is stored transposed, a vector to a row: the data first, then the probes.

use std::sync::Arc;

use ptg::{Outcome, Run};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use tile::{Cast, Dense, Original, Precision};

use super::{Held, Kernels, Work};
use crate::check::VECTORS;
use crate::graph::sweeps::{Sweep, Task};
use crate::graph::{self, Summary, Sums};

/// A block of vectors that is being worked on.
pub struct Block {
    vectors: Dense,
    checksum: u64,
    log_pivots: f64,
}

impl Block {
    fn finish(self) -> Outcome<Kernels> {
        let vectors = Held::Whole(Arc::new(Original::new(self.vectors, Precision::F64)));
        Outcome::Finished(Summary::Vectors { checksum: self.checksum }, Some(vectors))
    }

    /// Counts `L_tk` towards the factor's checksum. The first sweep reads each tile exactly once.
    fn count(&mut self, t: usize, k: usize, tile: &Held) {
        if let Held::Whole(original) = tile {
            let place = 2 * (t * (t + 1) / 2 + k) as u64 + 1;
            self.checksum = self.checksum.wrapping_add(original.checksum().wrapping_mul(place));
        }
    }
}

impl Kernels {
    pub(super) fn run_sweep(&self, sweep: Sweep, t: usize, run: Run<Self>) -> Outcome<Self> {
        let mut block = match (run.state, &run.steps[0].task) {
            (Some(Work::Vectors(block)), _) => block,
            (_, graph::Task::Sweep(Task::Close)) => return Outcome::Finished(Summary::Nothing, None),
            _ => {
                let rows = if sweep == Sweep::Whiten { 1 } else { VECTORS };
                let vectors = Dense::zeros(rows, self.evaluation.graph.layout.sites(t).len());
                Block { vectors, checksum: 0, log_pivots: 0.0 }
            }
        };
        for (nth, step) in run.steps.iter().enumerate() {
            let graph::Task::Sweep(task) = step.task else { unreachable!("a chain keeps to one class") };
            let operand = |index: usize| step.operands[index].numbers();
            match (task, sweep) {
                (Task::Multiply { k }, _) => {
                    let next = run.steps.get(nth + 1).and_then(|step| step.operands.first());
                    block.vectors.add_generated_product(
                        operand(0),
                        self.panels(t, k.into()),
                        next.map(Held::numbers),
                    );
                }
                (Task::Eliminate { .. }, Sweep::Back) => {
                    block.vectors.add_product(-1.0, operand(1), operand(0))
                }
                (Task::Eliminate { k }, _) => {
                    block.vectors.add_product_transposed(-1.0, operand(1), operand(0));
                    if sweep == Sweep::Whiten {
                        block.count(t, k.into(), &step.operands[0]);
                    }
                }
                (Task::Close, _) => return block.finish(),
                (Task::Start, Sweep::Whiten) => self.set_data(t, 1.0, &mut block.vectors),
                (Task::Start, Sweep::Back) => block.vectors = self.with_probes(t, operand(0)),
                (Task::Start, Sweep::Check) => self.set_data(t, -1.0, &mut block.vectors),
                (Task::Gather { checksum, .. }, _) => {
                    block.vectors.add(operand(0));
                    block.checksum = block.checksum.wrapping_add(checksum);
                }
                (Task::Solve, Sweep::Whiten) => {
                    block.vectors.solve_transposed(operand(0));
                    block.count(t, t, &step.operands[0]);
                    return block.finish();
                }
                (Task::Solve, Sweep::Back) => {
                    block.vectors.solve(operand(0));
                    return block.finish();
                }
                (Task::Solve, Sweep::Check) => {
                    block.vectors.solve_transposed(operand(0));
                    block.log_pivots = (0..operand(0).rows()).map(|d| 2.0 * operand(0).get(d, d).ln()).sum();
                }
                (Task::Measure { checksum }, _) => {
                    let sums = self.measure(t, operand(0), &operand(1).to_dense(), &block.vectors);
                    let sums = Sums { checksum, log_pivots: block.log_pivots, ..sums };
                    let vectors = Held::Whole(Arc::new(Original::new(block.vectors, Precision::F64)));
                    return Outcome::Finished(Summary::Sums(Arc::new(sums)), Some(vectors));
                }
            }
        }
        Outcome::Open(Work::Vectors(block))
    }

    fn set_data(&self, t: usize, sign: f64, vectors: &mut Dense) {
        for (c, site) in self.evaluation.graph.layout.sites(t).enumerate() {
            vectors.set(0, c, sign * self.evaluation.value(site));
        }
    }

    /// Block `t` of the whitened data and of the probes. Any node can draw the same probes again.
    fn with_probes(&self, t: usize, whitened: &Cast) -> Dense {
        let mut rng = ChaCha8Rng::from_seed(self.evaluation.seed());
        rng.set_stream(t as u64);
        Dense::from_fn(VECTORS, whitened.cols(), |r, c| match r {
            0 => whitened.get(0, c),
            _ => rng.sample(StandardNormal),
        })
    }

    /// The check's sums over block `t`, from the results of the three sweeps.
    fn measure(&self, t: usize, whitened: &Cast, x: &Dense, z: &Dense) -> Sums {
        let g = self.with_probes(t, whitened);
        let mut sums = Sums { asymmetry: vec![0.0; VECTORS - 1], ..Sums::default() };
        for (c, site) in self.evaluation.graph.layout.sites(t).enumerate() {
            let correction = g.get(0, c) * z.get(0, c);
            sums.quadratic += self.evaluation.value(site) * x.get(0, c) - correction;
            sums.correction += correction;
            sums.residual += z.get(0, c).powi(2);
            sums.solution += x.get(0, c).powi(2);
            for r in 1..VECTORS {
                let defect = z.get(r, c) - g.get(r, c);
                sums.asymmetry[r - 1] += g.get(r, c) * z.get(0, c) - g.get(0, c) * defect;
                sums.trace += g.get(r, c) * defect;
                sums.defect += defect * defect;
                sums.precision += x.get(r, c).powi(2);
            }
        }
        sums
    }
}
