//! The tasks that turn a batch's `W` into what the check needs of each new site.

use std::sync::Arc;

use ptg::{Outcome, Stint};
use tile::{Dense, Original, Precision};

use super::{Held, Kernels, Work};
use crate::check::{Kriged, NORM_MARGIN, PROBES};
use crate::graph::sweeps::Sweep;
use crate::graph::{self, Batch, Summary, Sums, kriging::Task};

/// A row for each new site, and a column for each of the data's vectors and each probe.
pub struct Products {
    /// `W'[w G]`.
    whitened: Dense,
    /// `C'X`, which would be the same without rounding.
    direct: Dense,
    /// `W'Z`.
    corrections: Dense,
    /// `|W|^2`.
    explained: Vec<f64>,
}

impl Kernels {
    pub(super) fn run_kriging(&self, batch: Batch, stint: Stint<Self>) -> Outcome<Self> {
        let tiling = &self.evaluation.graph.tiling;
        let mut sums = match stint.state {
            Some(Work::Kriging(sums)) => sums,
            _ => {
                let rows = tiling.batch(batch).len();
                let [whitened, direct, corrections] = [(); 3].map(|()| Dense::zeros(rows, tiling.vectors()));
                Box::new(Products { whitened, direct, corrections, explained: vec![0.0; rows] })
            }
        };
        for step in &stint.steps {
            let graph::Task::Kriging(Task { with, t, seal }) = step.task else {
                unreachable!("a chain keeps to one class")
            };
            let (operand, t) = (|index: usize| step.operands[index].numbers(), usize::from(t));
            match with {
                Sweep::Whiten => {
                    let probed = Original::new(self.with_probes(t, operand(0)), Precision::F64);
                    sums.whitened.add_product_transposed(1.0, operand(1), probed.whole());
                    let w = operand(1).to_dense();
                    for (r, sum) in sums.explained.iter_mut().enumerate() {
                        *sum += (0..w.cols()).map(|c| w.get(r, c).powi(2)).sum::<f64>();
                    }
                }
                Sweep::Back => {
                    let covariances = Original::new(self.generate_across(batch, t), Precision::F64);
                    sums.direct.add_product_transposed(1.0, covariances.whole(), operand(0));
                }
                _ => {
                    // Nothing else reads Z after the check, so nothing else would notice damage to it.
                    if !matches!(&step.operands[0], Held::Whole(z) if Some(z.checksum()) == seal) {
                        sums.explained.fill(f64::NAN);
                    }
                    sums.corrections.add_product_transposed(1.0, operand(1), operand(0));
                    if t + 1 == tiling.tiles() {
                        return sums.finish(tiling.data_vectors);
                    }
                }
            }
        }
        Outcome::Open(Work::Kriging(sums))
    }

    /// The covariances of a batch of new sites with the sites of tile row `t`.
    pub(super) fn generate_across(&self, batch: Batch, t: usize) -> Dense {
        let (evaluation, tiling) = (&self.evaluation, &self.evaluation.graph.tiling);
        let targets = evaluation.targets.as_ref().expect("only new sites are kriged");
        evaluation
            .covariance
            .between((&targets.sites, tiling.batch(batch)), (&evaluation.data.sites, tiling.sites(t)))
    }
}

impl Products {
    fn finish(&self, vectors: usize) -> Outcome<Kernels> {
        let site = |(r, &explained)| {
            let gaps = (vectors..vectors + PROBES).map(|c| self.direct.get(r, c) - self.whitened.get(r, c));
            Kriged {
                vectors: (0..vectors).map(|c| self.direct.get(r, c) - self.corrections.get(r, c)).collect(),
                explained,
                slip: NORM_MARGIN * (gaps.map(|gap| gap * gap).sum::<f64>() / PROBES as f64).sqrt(),
            }
        };
        let kriged = self.explained.iter().enumerate().map(site).collect();
        Outcome::Finished(Summary::Sums(Arc::new(Sums { kriged, ..Sums::default() })), None)
    }
}
