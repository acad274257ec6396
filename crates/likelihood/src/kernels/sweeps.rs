//! The tasks on a block of vectors. All arithmetic here is in double.
//!
//! A block is stored transposed, a vector to a row: the data first, then the probes.

use std::ops::Range;
use std::sync::Arc;

use ptg::{Outcome, Stint};
use tile::{Cast, Dense, Original, Precision};

use super::{Held, Kernels, Work, failed};
use crate::check::{Grams, Moments, PROBES, Sensitivity};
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

    /// Solves with `L_tt`.
    fn solve(&mut self, sweep: Sweep, t: usize, diagonal: &Held) {
        let l = diagonal.numbers();
        if sweep == Sweep::Back {
            return self.vectors.solve(l);
        }
        self.vectors.solve_transposed(l);
        match sweep {
            Sweep::Whiten => self.count(t, t, diagonal),
            Sweep::Check => self.log_pivots = (0..l.rows()).map(|d| 2.0 * l.get(d, d).ln()).sum(),
            _ => {}
        }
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
    pub(super) fn run_sweep(&self, sweep: Sweep, t: usize, stint: Stint<Self>) -> Outcome<Self> {
        let mut block = match (stint.state, &stint.steps[0].task) {
            (Some(Work::Vectors(block)), _) => block,
            (_, graph::Task::Sweep(Task::Close)) => return Outcome::Finished(Summary::Nothing, None),
            _ => {
                let tiling = &self.evaluation.graph.tiling;
                let (rows, cols) = (tiling.width(sweep), tiling.sites(t).len());
                let is_large = matches!(sweep, Sweep::Krige(_));
                if is_large
                    && let Err(failure) = self.memory.take(Cast::size(rows, cols, Precision::F64) as u64)
                {
                    return failed(failure);
                }
                Block { vectors: Dense::zeros(rows, cols), checksum: 0, log_pivots: 0.0 }
            }
        };
        for (nth, step) in stint.steps.iter().enumerate() {
            let graph::Task::Sweep(task) = step.task else { unreachable!("a chain keeps to one class") };
            let operand = |index: usize| step.operands[index].numbers();
            match (task, sweep) {
                (Task::Multiply { k }, _) if step.operands.len() > 1 => match t < k.into() {
                    true => block.vectors.add_product(1.0, operand(0), operand(1)),
                    false => block.vectors.add_product_transposed(1.0, operand(0), operand(1)),
                },
                (Task::Multiply { k }, _) => {
                    let next = stint.steps.get(nth + 1).and_then(|step| step.operands.first());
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
                (Task::Start, Sweep::Defect) => block.vectors.add(operand(0)),
                (Task::Start, Sweep::Krige(batch)) => block.vectors = self.generate_across(batch, t),
                (Task::Gather { checksum, .. }, _) => {
                    block.vectors.add(operand(0));
                    block.checksum = block.checksum.wrapping_add(checksum);
                }
                (Task::Solve, _) => {
                    block.solve(sweep, t, &step.operands[0]);
                    if !matches!(sweep, Sweep::Check | Sweep::Defect) {
                        return block.finish();
                    }
                }
                (Task::Measure { checksum }, _) => {
                    return self.finish_measuring(
                        sweep,
                        t,
                        Block { checksum, ..block },
                        [operand(0), operand(1)],
                    );
                }
            }
        }
        Outcome::Open(Work::Vectors(block))
    }

    /// Takes the check's sums over block `t` of one of the last sweeps.
    fn finish_measuring(
        &self,
        sweep: Sweep,
        t: usize,
        block: Block,
        [whitened, x]: [&Cast; 2],
    ) -> Outcome<Self> {
        let Block { vectors, checksum, log_pivots } = block;
        let mut sums = if sweep == Sweep::Defect {
            let moments = Moments::of(&self.with_probes(t, whitened), vectors.clone(), whitened.rows());
            Sums { moments, ..Sums::default() }
        } else {
            Sums { checksum, log_pivots, ..self.measure(t, whitened, x, &vectors) }
        };
        let z = Arc::new(Original::new(vectors, Precision::F64));
        sums.seal = z.checksum();
        Outcome::Finished(Summary::Sums(Arc::new(sums)), Some(Held::Whole(z)))
    }

    fn set_data(&self, t: usize, sign: f64, vectors: &mut Dense) {
        let tiling = &self.evaluation.graph.tiling;
        let value = |vector, index| match tiling.multiscale {
            Some(shape) => self.wavelet_value(vector, shape.levels, index),
            None => self.evaluation.value(vector, index),
        };
        for (c, index) in tiling.sites(t).enumerate() {
            (0..tiling.data_vectors).for_each(|r| vectors.set(r, c, sign * value(r, index)));
        }
    }

    /// Block `t` of the whitened data and of the probes. Any node can draw the same probes again.
    pub(super) fn with_probes(&self, t: usize, whitened: &Cast) -> Dense {
        let mut draw = self.evaluation.probes(t as u64);
        let data = whitened.rows();
        let entry = |r, c| if r < data { whitened.get(r, c) } else { draw() };
        Dense::from_fn(data + PROBES, whitened.cols(), entry)
    }

    /// The check's sums over block `t`, from the results of the three sweeps.
    fn measure(&self, t: usize, whitened: &Cast, x: &Cast, z: &Dense) -> Sums {
        let (tiling, g, data) =
            (&self.evaluation.graph.tiling, self.with_probes(t, whitened), whitened.rows());
        // Of the coarse matrix only the trace is wanted. The rest is measured on the whole.
        let is_whole = tiling.multiscale.is_none();
        let mut sums = if is_whole { self.measure_sites(tiling.sites(t), x) } else { Sums::default() };
        sums.sensitivity = Sensitivity::of_probes(x);
        for c in 0..z.cols() {
            let pairs = itertools::iproduct!(0..data, 0..data).filter(|_| is_whole);
            for (at, (a, b)) in pairs.enumerate() {
                sums.grams.quadratic[at] -= g.get(a, c) * z.get(b, c);
                sums.grams.residual[at] += z.get(a, c) * z.get(b, c);
            }
            for (probe, r) in (data..data + PROBES).enumerate() {
                let defect = z.get(r, c) - g.get(r, c);
                for (a, asymmetry) in sums.grams.asymmetry.chunks_mut(PROBES).enumerate() {
                    asymmetry[probe] += g.get(r, c) * z.get(a, c) - g.get(a, c) * defect;
                }
                sums.trace += g.get(r, c) * defect;
                sums.defect += defect * defect;
            }
        }
        sums
    }

    /// Those of the check's sums that take only the data and `X`, over some sites.
    pub(super) fn measure_sites(&self, sites: Range<usize>, x: &Cast) -> Sums {
        let data = self.evaluation.graph.tiling.data_vectors;
        let mut grams = Grams::zeros(data);
        for (c, site) in sites.enumerate() {
            let value = |vector| self.evaluation.value(vector, site);
            for (at, (a, b)) in itertools::iproduct!(0..data, 0..data).enumerate() {
                grams.quadratic[at] += value(a) * x.get(b, c);
                grams.solution[at] += x.get(a, c) * x.get(b, c);
                grams.data[at] += value(a) * value(b);
            }
            (0..data).for_each(|a| grams.absolute[a] += x.get(a, c).abs());
        }
        Sums { grams, ..Sums::default() }
    }
}
