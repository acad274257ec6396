//! `Sigma X` on a span, laid out as `X` is.

use ptg::{Form, Home};
use tile::{Dense, PANEL, Precision};

use super::FarField;
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, doubles, finish, inputs};
use crate::graph::{Class, Stage, Summary};

/// A step for each region that has some of the span's sites, and one to finish, which reads `X`.
pub(super) struct Scatter(pub FarField);

impl TaskClass<1> for Scatter {
    /// The region.
    type Task = Option<usize>;
    type State = Option<Dense>;

    const CLASS: Class = Class::SpanProduct;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.spans.count()).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.0.spans.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        Stage::Share.rank(span, 0, 0)
    }

    fn steps(&self, [span]: [usize; 1]) -> usize {
        self.0.places.regions[span].len() + 1
    }

    fn inputs(&self, [span]: [usize; 1], step: usize) -> Inputs {
        let region = self.0.places.regions[span].get(step);
        inputs([region.map_or(Class::Probes.at([span]), |&region| Class::RegionProduct.at([0, region]))])
    }

    fn plan(&self, [span]: [usize; 1], step: usize, _: &[&Summary]) -> Plan<Self::Task> {
        Plan::Run(self.0.places.regions[span].get(step).copied())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.0.setup.vectors(), self.0.spans.size)
    }

    fn run(
        &self,
        node: &Node,
        [span]: [usize; 1],
        open: &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        let (FarField { setup, places, spans, .. }, width) = (&self.0, self.0.width());
        let mut product = open.take().unwrap_or_else(|| setup.zeros(spans.cells(span).len()));
        for step in steps {
            for (index, panel) in product.panels_mut().enumerate() {
                let Some(region) = *step.task else {
                    // A site of the padding has variance 1, and is independent of all.
                    let first = places.sites().saturating_sub(spans.range(span).start).min(panel.len());
                    panel[first..].copy_from_slice(&step.operand(0).squares(index).as_flattened()[first..]);
                    continue;
                };
                let (y, lanes) =
                    (&step.operand(0).carried()[index * PANEL..], PANEL.min(setup.vectors() - index * PANEL));
                for (column, row) in places.shared(span, region) {
                    panel[column][..lanes].copy_from_slice(&y[row * width..][..lanes]);
                }
            }
            if step.task.is_none() {
                return finish(Summary::Something, node.keep(product)?);
            }
        }
        *open = Some(product);
        Ok(None)
    }
}
