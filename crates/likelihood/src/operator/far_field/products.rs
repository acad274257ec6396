//! The two classes that multiply: by the pairs of whole regions, and by a region's blocks with its neighbours.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use farfield::{Operator, Watched};
use ptg::{Form, Home};
use tile::Precision;

use super::packages::{Listing, listing};
use super::{FarField, bytes, carry, numbers};
use crate::check::{FarFieldSums, Sums};
use crate::faults::{self, Place};
use crate::graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, inputs, whole};
use crate::graph::{Class, Failure, Held, Stage, Summary, Tile};

/// One task takes the distant pairs of at most this many regions, so that a node's workers can share them.
const GROUP: usize = 8;

pub(super) enum Task {
    /// Keep the packages of a region.
    Keep(usize, Listing),
    /// With these tolerances.
    Multiply(Arc<[f64]>),
}

/// The packages that a chain has been given, by region.
type Kept = BTreeMap<usize, (Listing, Held)>;

fn watch(watched: Watched, numbers: &mut [f64]) {
    match watched {
        Watched::Entries => faults::expose(Place::Multiplied, numbers),
        Watched::Weights => faults::expose(Place::Weights, numbers),
        Watched::Values => faults::expose(Place::Values, numbers),
    }
}

/// Both classes have a step for the packages of each region, and then one to multiply.
impl FarField {
    fn inputs_of_product(&self, own: usize, step: usize, last: Option<Tile>) -> Inputs {
        let packages = (step < self.count()).then(|| self.packages_for(step, self.home(own).node));
        inputs([Class::Tolerances.at([])].into_iter().chain(packages.or(last)))
    }

    fn plan_product(
        &self,
        step: usize,
        summaries: &[&Summary],
        reads: Reads,
        needs: impl Fn(&Operator, usize) -> bool,
    ) -> Plan<Task> {
        let tolerances = numbers(summaries[0]);
        if step == self.count() {
            Plan::RunOn(Task::Multiply(tolerances.clone()), reads)
        } else if self.operators(tolerances).iter().any(|operator| needs(operator, step)) {
            Plan::RunOn(Task::Keep(step, listing(summaries[1]).clone()), reads)
        } else {
            Plan::Skip
        }
    }

    /// Keeps what the steps bring. Returns the operators once it is time to multiply.
    fn collect(
        &self,
        kept: &mut Kept,
        steps: &[Step<Task>],
        needs: impl Fn(&Operator, usize) -> bool,
    ) -> Result<Option<&[Operator; 2]>, Failure> {
        for step in steps {
            match step.task {
                Task::Keep(region, listing) => {
                    drop(kept.insert(*region, (listing.clone(), step.operands[0].clone())))
                }
                Task::Multiply(tolerances) => {
                    let operators = self.operators(tolerances);
                    let needed =
                        (0..self.count()).filter(|&region| operators.iter().any(|it| needs(it, region)));
                    return if needed.eq(kept.keys().copied()) {
                        Ok(Some(operators))
                    } else {
                        Err(Failure::Damaged)
                    };
                }
            }
        }
        Ok(None)
    }

    /// The regions whose distant pairs are taken together with this one's.
    fn group_of(&self, region: usize) -> Range<usize> {
        let own = self.regions_of(self.home(region).node);
        let first = region - (region - own.start) % GROUP;
        first..own.end.min(first + GROUP)
    }
}

/// For each operator, and each region of a group, what distant regions give. The index is the group's first region,
/// and the summary says how many numbers there are.
pub(super) struct Distant(pub FarField);

impl TaskClass<1> for Distant {
    type Task = Task;
    type State = Kept;

    const CLASS: Class = Class::Distant;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.regions_of(node).step_by(GROUP).map(|first| [first])
    }

    fn home(&self, [first]: [usize; 1]) -> Home {
        self.0.home(first)
    }

    fn rank(&self, [first]: [usize; 1]) -> u64 {
        Stage::Packages.rank(3, first, 0)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        self.0.count() + 1
    }

    fn inputs(&self, [first]: [usize; 1], step: usize) -> Inputs {
        self.0.inputs_of_product(first, step, None)
    }

    fn plan(&self, at: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        self.0.plan_product(
            step,
            inputs,
            whole(self.inputs(at, step).get(1).copied()),
            Operator::is_distant_to_some,
        )
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, summary: &Summary) -> u64 {
        bytes(numbers(summary)[0] as usize)
    }

    fn run(&self, node: &Node, [first]: [usize; 1], kept: &mut Kept, steps: &[Step<Task>]) -> Ran {
        let Some(operators) = self.0.collect(kept, steps, Operator::is_distant_to_some)? else {
            return Ok(None);
        };
        let results = [0, 1].map(|nth| {
            let packages = |region| self.0.open(nth, &kept[&region].0, &kept[&region].1);
            operators[nth].distant(self.0.group_of(first), &packages, &watch)
        });
        let parts: Vec<_> = results.iter().flatten().map(|numbers| &numbers[..]).collect();
        carry(node, Summary::Numbers([parts.iter().map(|part| part.len() as f64).sum()].into()), &parts)
    }
}

/// `Sigma X` on a region, with the check's sums over it.
pub(super) struct Products(pub FarField);

fn is_neighbour(own: usize) -> impl Fn(&Operator, usize) -> bool {
    move |operator, region| operator.neighbours(own).contains(&region)
}

impl TaskClass<1> for Products {
    type Task = Task;
    type State = Kept;

    const CLASS: Class = Class::RegionProduct;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0.all()
    }

    fn home(&self, [region]: [usize; 1]) -> Home {
        self.0.home(region)
    }

    fn rank(&self, [region]: [usize; 1]) -> u64 {
        Stage::Product.rank(region, 0, 0)
    }

    fn last_reader(&self, _: [usize; 1]) -> u64 {
        Stage::Share.end()
    }

    fn progress(&self, [region]: [usize; 1]) -> f64 {
        let own = self.0.regions_of(self.0.home(region).node);
        (region - own.start) as f64 / own.len() as f64
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        self.0.count() + 1
    }

    fn inputs(&self, [own]: [usize; 1], step: usize) -> Inputs {
        self.0.inputs_of_product(own, step, Some(Class::Distant.at([self.0.group_of(own).start])))
    }

    fn plan(&self, at @ [own]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        self.0.plan_product(step, inputs, whole([self.inputs(at, step)[1]]), is_neighbour(own))
    }

    fn bytes(&self, [region]: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        bytes(self.0.numbers_on(region))
    }

    fn run(&self, node: &Node, [own]: [usize; 1], kept: &mut Kept, steps: &[Step<Task>]) -> Ran {
        let Some(operators) = self.0.collect(kept, steps, is_neighbour(own))? else { return Ok(None) };
        let (group, distant) = (self.0.group_of(own), steps[steps.len() - 1].operand(0).carried());
        let packages = |nth, region| self.0.open(nth, &kept[&region].0, &kept[&region].1);
        let products = [0, 1].map(|nth| {
            let before = itertools::iproduct!(0..2, group.clone()).take_while(|&it| it != (nth, own));
            let first: usize = before.map(|(nth, region)| operators[nth].distant_numbers(region)).sum();
            operators[nth].multiply(own, &|region| packages(nth, region), &distant[first..], &watch)
        });
        let [Some((mut y, rough_errors)), Some((fine, fine_errors))] = products else {
            return Err(Failure::Damaged);
        };
        let (widths, data) = (self.0.widths(), self.0.setup.data_vectors());
        let mut differences = Vec::with_capacity(y.len() / widths[0] * data);
        for (rough, fine) in y.chunks_mut(widths[0]).zip(fine.chunks(widths[1])) {
            let pairs = rough.iter_mut().zip(&fine[..data]);
            differences.extend(pairs.map(|(rough, &fine)| fine - std::mem::replace(rough, fine)));
        }
        let x = &packages(0, own).numbers[..y.len()];
        let sums = FarFieldSums::measure((x, widths[0]), &differences, [rough_errors, fine_errors]);
        carry(node, Summary::of_sums(Sums { far_field: Some(sums), ..Sums::default() }), &[&y])
    }
}
