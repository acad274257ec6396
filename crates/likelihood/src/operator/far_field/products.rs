//! The two classes that multiply: by the pairs of whole regions, and by a region's blocks with its neighbours.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use farfield::{Operator, Watched};
use ptg::{Form, Home};
use tile::Precision;

use super::packages::{Listing, listing};
use super::{Matrices, Matrix, bytes, carry, numbers};
use crate::check::{DerivativeSums, FarFieldSums, Sums};
use crate::faults::{self, Place};
use crate::graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs, whole};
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
impl Matrix {
    fn inputs_of_product(&self, own: usize, step: usize, last: Option<Tile>) -> Inputs {
        let packages =
            (step < self.field.count()).then(|| self.packages_for(step, self.field.home(own).node));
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
        if step == self.field.count() {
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
                    let needed = (0..self.field.count())
                        .filter(|&region| operators.iter().any(|it| needs(it, region)));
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
        let own = self.field.regions_of(self.field.home(region).node);
        let first = region - (region - own.start) % GROUP;
        first..own.end.min(first + GROUP)
    }
}

/// For each operator, and each region of a group, what distant regions give. Its indices are the matrix and
/// the group's first region, and its summary says how many numbers there are.
pub(super) struct Distant(pub Matrices);

impl TaskClass<2> for Distant {
    type Task = Task;
    type State = Kept;

    const CLASS: Class = Class::Distant;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        itertools::iproduct!(0..self.0.len(), self.0[0].field.regions_of(node).step_by(GROUP)).map(Into::into)
    }

    fn home(&self, [matrix, first]: [usize; 2]) -> Home {
        self.0[matrix].field.home(first)
    }

    fn rank(&self, [matrix, first]: [usize; 2]) -> u64 {
        Stage::Packages.rank(3 + 2 * matrix, first, 0)
    }

    fn last_reader(&self, _: [usize; 2]) -> u64 {
        Stage::Product.end()
    }

    fn steps(&self, [matrix, _]: [usize; 2]) -> usize {
        self.0[matrix].field.count() + 1
    }

    fn inputs(&self, [matrix, first]: [usize; 2], step: usize) -> Inputs {
        self.0[matrix].inputs_of_product(first, step, None)
    }

    fn plan(&self, at @ [matrix, _]: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        self.0[matrix].plan_product(
            step,
            inputs,
            whole(self.inputs(at, step).get(1).copied()),
            Operator::is_distant_to_some,
        )
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, summary: &Summary) -> u64 {
        bytes(numbers(summary)[0] as usize)
    }

    fn run(&self, node: &Node, [matrix, first]: [usize; 2], kept: &mut Kept, steps: &[Step<Task>]) -> Ran {
        let Some(operators) = self.0[matrix].collect(kept, steps, Operator::is_distant_to_some)? else {
            return Ok(None);
        };
        let results = [0, 1].map(|nth| {
            let packages = |region| self.0[matrix].open(nth, &kept[&region].0, &kept[&region].1);
            operators[nth].distant(self.0[matrix].group_of(first), &packages, &watch)
        });
        let parts: Vec<_> = results.iter().flatten().map(|numbers| &numbers[..]).collect();
        carry(node, Summary::Numbers([parts.iter().map(|part| part.len() as f64).sum()].into()), &parts)
    }
}

/// `Sigma X` on a region, with the check's sums over it; or a derivative's part of `X' D X`.
pub(super) struct Products(pub Matrices);

fn is_neighbour(own: usize) -> impl Fn(&Operator, usize) -> bool {
    move |operator, region| operator.neighbours(own).contains(&region)
}

impl TaskClass<2> for Products {
    type Task = Task;
    type State = Kept;

    const CLASS: Class = Class::RegionProduct;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        itertools::iproduct!(0..self.0.len(), 0..self.0[0].field.count()).map(Into::into)
    }

    fn home(&self, [matrix, region]: [usize; 2]) -> Home {
        self.0[matrix].field.home(region)
    }

    fn rank(&self, [matrix, region]: [usize; 2]) -> u64 {
        Stage::Product.rank(matrix, region, 0)
    }

    fn last_reader(&self, _: [usize; 2]) -> u64 {
        Stage::Share.end()
    }

    fn progress(&self, [matrix, region]: [usize; 2]) -> f64 {
        let own = self.0[matrix].field.regions_of(self.0[matrix].field.home(region).node);
        (matrix * own.len() + region - own.start) as f64 / (self.0.len() * own.len()) as f64
    }

    fn steps(&self, [matrix, _]: [usize; 2]) -> usize {
        self.0[matrix].field.count() + 1
    }

    fn inputs(&self, [matrix, own]: [usize; 2], step: usize) -> Inputs {
        self.0[matrix].inputs_of_product(
            own,
            step,
            Some(Class::Distant.at([matrix, self.0[matrix].group_of(own).start])),
        )
    }

    fn plan(&self, at @ [matrix, own]: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Task> {
        self.0[matrix].plan_product(step, inputs, whole([self.inputs(at, step)[1]]), is_neighbour(own))
    }

    fn bytes(&self, [matrix, region]: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        bytes(self.0[matrix].field.numbers_on(region))
    }

    fn run(&self, node: &Node, [matrix, own]: [usize; 2], kept: &mut Kept, steps: &[Step<Task>]) -> Ran {
        let Some(operators) = self.0[matrix].collect(kept, steps, is_neighbour(own))? else {
            return Ok(None);
        };
        let (group, distant) = (self.0[matrix].group_of(own), steps[steps.len() - 1].operand(0).carried());
        let packages = |nth, region| self.0[matrix].open(nth, &kept[&region].0, &kept[&region].1);
        let products = [0, 1].map(|nth| {
            let before = itertools::iproduct!(0..2, group.clone()).take_while(|&it| it != (nth, own));
            let first: usize = before.map(|(nth, region)| operators[nth].distant_numbers(region)).sum();
            operators[nth].multiply(own, &|region| packages(nth, region), &distant[first..], &watch)
        });
        let [Some((mut y, rough_errors)), Some((fine, fine_errors))] = products else {
            return Err(Failure::Damaged);
        };
        let (widths, data) = (self.0[matrix].widths(), self.0[matrix].field.setup.data_vectors());
        let mut differences = Vec::with_capacity(y.len() / widths[0] * data);
        for (rough, fine) in y.chunks_mut(widths[0]).zip(fine.chunks(widths[1])) {
            let pairs = rough.iter_mut().zip(&fine[..data]);
            differences.extend(pairs.map(|(rough, &fine)| fine - std::mem::replace(rough, fine)));
        }
        let x = (&packages(0, own).numbers[..y.len()], widths[0]);
        if let Some(term) = self.0[matrix].derivative {
            let derivatives =
                DerivativeSums::of_region(term, x, &y, self.0[matrix].vectors, fine_errors.norms);
            return announce(Summary::of_sums(Sums { derivatives, ..Sums::default() }));
        }
        let sums = FarFieldSums::measure(
            x,
            self.0[matrix].vectors[0] - data,
            &differences,
            [rough_errors, fine_errors],
        );
        carry(node, Summary::of_sums(Sums { far_field: Some(sums), ..Sums::default() }), &[&y])
    }
}
