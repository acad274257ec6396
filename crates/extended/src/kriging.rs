//! Kriging in double-double: a sweep `L W = C` for each batch of new sites, and then its sums.

use std::ops::Range;
use std::sync::Arc;

use check::{Kriged, Sums};
use geometry::Sites;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, inputs};
use graph::{Class, Failure, Held, LikelihoodGraph, Seal, Stage, Summary, Tile};
use ptg::{Form, Home};
use tile::{PANEL, Precision, Twofold, TwofoldColumn};

use super::rows::{Rows, View};
use super::{BLOCK, Extended};

/// Returns the tiles that have a part of the check's sums.
pub(super) fn add_to(graph: &mut LikelihoodGraph, extended: &Extended, sites: &Arc<Sites>) -> Vec<Tile> {
    graph.add(Kriging { extended: extended.clone(), sites: sites.clone() });
    (0..sites.len().div_ceil(BLOCK)).map(|batch| Class::ExtendedKriged.at([batch])).collect()
}

struct Kriging {
    extended: Extended,
    sites: Arc<Sites>,
}

impl TaskClass<1> for Kriging {
    /// In the last step, the checksum that `Z` had when it was checked, and the seal of `X`.
    type Task = Option<(u64, Seal)>;
    /// `C`, and `W`.
    type State = [Rows; 2];

    const CLASS: Class = Class::ExtendedKriged;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.sites.len().div_ceil(BLOCK)).map(|batch| [batch])
    }

    fn home(&self, [batch]: [usize; 1]) -> Home {
        self.extended.home(batch)
    }

    fn rank(&self, [batch]: [usize; 1]) -> u64 {
        Stage::Krige.rank(batch, 0, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        self.extended.blocks() + 1
    }

    fn inputs(&self, _: [usize; 1], t: usize) -> Inputs {
        match t < self.extended.blocks() {
            true => inputs([Class::ExtendedFactor.at([t])]),
            false => inputs([Class::ExtendedCheck.at([]), Class::ExtendedSolution.at([])]),
        }
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let &Summary::Checksummed { checksum, .. } = inputs[0] else { return Plan::Run(None) };
        Plan::Run(Some((checksum, Seal::of_last(inputs))))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [batch]: [usize; 1], [c, w]: &mut [Rows; 2], steps: &[Step<Self::Task>]) -> Ran {
        let (extended, new) = (&self.extended, batch * BLOCK..self.sites.len().min((batch + 1) * BLOCK));
        for step @ &Step { index: t, .. } in steps {
            if t == 0 {
                *c = self.generate(new.clone());
                w.clone_from(c);
            }
            let &Some((checksum, seal)) = step.task else {
                w.solve_forward(extended.columns(t), extended.block(t, step.operand(0)));
                continue;
            };
            if !matches!(&step.operands[0], Held::Whole(z) if z.checksum() == checksum) {
                return Err(Failure::Damaged);
            }
            let [z] = View::of(step.operand(0), extended.setup.vectors(), extended.width());
            let panels = c.view().panels().zip(w.view().panels());
            let kriged = panels.flat_map(|(c, w)| self.measure(c, w, z, extended.solution(step.operand(1))));
            let kriged = kriged.take(new.len()).collect();
            seal.check(step.operand(1))?;
            return announce(Summary::of_sums(Sums { kriged, ..Sums::default() }));
        }
        Ok(None)
    }
}

impl Kriging {
    fn generate(&self, new: Range<usize>) -> Rows {
        let (Extended { precise, order, .. }, n) = (&self.extended, self.extended.tiling.n);
        let mut rows = Rows::zeros(new.len(), self.extended.width());
        for (first, panel) in new.clone().step_by(PANEL).zip(rows.panels_mut()) {
            let some = first..new.end.min(first + PANEL);
            precise.full_panel((&self.sites, some), (&order.sites, 0..n), &mut panel[..n]);
        }
        rows
    }

    /// Of one panel of new sites.
    fn measure(
        &self,
        c: &[TwofoldColumn],
        w: &[TwofoldColumn],
        z: View,
        [g, x]: [View; 2],
    ) -> [Kriged; PANEL] {
        let setup = &self.extended.setup;
        // `C'x - W'z` for the data, and `C'x - W'g` for a probe.
        let gap = |vector: usize| {
            let (mut sum, whitened) =
                (TwofoldColumn::default(), if vector < setup.data_vectors() { z } else { g });
            sum.add_combination(c, |k| x.get(vector, k));
            sum.add_combination(w, |k| -whitened.get(vector, k));
            sum.hi
        };
        let gaps: Vec<_> = (0..setup.vectors()).map(gap).collect();
        let (data, probes) = gaps.split_at(setup.data_vectors());
        std::array::from_fn(|row| {
            let explained: Twofold = w.iter().map(|column| column.get(row) * column.get(row)).sum();
            Kriged::new(
                data.iter().map(|gaps| gaps[row]).collect(),
                explained.hi,
                probes.iter().map(|gaps| gaps[row]),
            )
        })
    }
}
