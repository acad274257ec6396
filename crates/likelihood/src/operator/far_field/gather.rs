//! `X` on a region, with a row for each site.

use ptg::{Form, Home};
use tile::{PANEL, Precision};

use super::tolerances::Sizes;
use super::{FarField, bytes, carry};
use crate::graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use crate::graph::{Class, Stage, Summary};

/// A step for each span that has some of the region's sites, and one to finish.
pub(super) struct Gather(pub FarField);

impl TaskClass<1> for Gather {
    /// The span.
    type Task = Option<usize>;
    type State = (Vec<f64>, Sizes);

    const CLASS: Class = Class::RegionProbes;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.all()
    }

    fn home(&self, [region]: [usize; 1]) -> Home {
        self.0.home(region)
    }

    fn rank(&self, [region]: [usize; 1]) -> u64 {
        Stage::Packages.rank(0, region, 0)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Packages.end()
    }

    fn steps(&self, [region]: [usize; 1]) -> usize {
        self.0.places.spans[region].len() + 1
    }

    fn inputs(&self, [region]: [usize; 1], step: usize) -> Inputs {
        inputs(self.0.places.spans[region].get(step).map(|&span| Class::Probes.at([span])))
    }

    fn plan(&self, [region]: [usize; 1], step: usize, _: &[&Summary]) -> Plan<Self::Task> {
        Plan::Run(self.0.places.spans[region].get(step).copied())
    }

    fn bytes(&self, [region]: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        bytes(self.0.numbers_on(region))
    }

    fn run(
        &self,
        node: &Node,
        [region]: [usize; 1],
        (x, sizes): &mut Self::State,
        steps: &[Step<Self::Task>],
    ) -> Ran {
        let (FarField { setup, places, spans, .. }, width) = (&self.0, self.0.width());
        x.resize(self.0.numbers_on(region), 0.0);
        for step in steps {
            let Some(span) = *step.task else { return carry(node, sizes.summary(), &[x]) };
            let panels: Vec<_> =
                (0..setup.panels()).map(|panel| step.operand(0).squares(panel).as_flattened()).collect();
            for (column, row) in places.shared(span, region) {
                let row = &mut x[row * width..][..width];
                for (lanes, panel) in row.chunks_mut(PANEL).zip(&panels) {
                    lanes.copy_from_slice(&panel[column][..lanes.len()]);
                }
                sizes.add_site(setup.value(places.order(), 0, spans.range(span).start + column), row[0]);
            }
        }
        Ok(None)
    }
}
