//! The inverse of a factored matrix `A`, for the traces in the gradient.
//!
//! | class          | a step for each         | reads            | holds                                            |
//! |----------------|-------------------------|------------------|--------------------------------------------------|
//! | `Inverse`      | `k` from `i` to `j`     | `U_ik`, `L_jk`   | tile `(i, j)` of `U = inv(L)'`, as in TRTRI       |
//! | `Drawn`        | block of `X`            | the Back sweep   | a block of `Y = A X`                             |
//! | `InverseTrace` | tile `(i, j)`, and `k`  | `U_ik`, `U_jk`   | sums over some tiles of `Q = U U'`, as in LAUUM   |
//!
//! Both take their products by the factor's [`Rule`]. Where the sites run from coarse to fine, `U` is as sparse as
//! `L`. A tile of `Q` is dropped once it has been measured. What the rule and rounding have done to `Q` is measured
//! too, as `Y' Q Y - X' Y`.

use std::sync::Arc;

use check::{DerivativeSums, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, doubles, finish, inputs, whole};
use graph::{Class, Failure, Held, LikelihoodGraph, Norms, Stage, Summary, Tile};
use ptg::{Form, Home};
use tile::{Accumulator, Cast, Dense, Intact, Original, Precision, Sealed};

use super::kernels::{self, Update};
use super::probing::System;
use super::rule::Rule;
use super::tiling::Tiling;

/// The tiles of `Q` are measured in at most this many groups each way, as each group announces some small matrices.
const MOST_GROUPS: usize = 32;

/// A system whose derivatives can be held against its inverse.
pub trait Differentiable: System {
    /// The sums over block `t` that take `X` and `A X`.
    fn measure_drawn(&self, t: usize, x: &Cast, y: &Cast, sums: &mut DerivativeSums);

    /// What [`Self::measure_inverse`] waits for. It reads those that have data.
    fn inverse_inputs(&self, at: [usize; 2]) -> Inputs;

    /// Adds `weight` times the sums over tile `at`, where `q` is that tile of the inverse, unless it is zero.
    fn measure_inverse(
        &self,
        at: [usize; 2],
        weight: f64,
        q: Option<&Cast>,
        read: &[Held],
        sums: &mut DerivativeSums,
    );
}

/// For a system with this many `vectors`. Returns the tiles that have sums.
pub fn add_to<S: Differentiable>(
    graph: &mut LikelihoodGraph,
    tiling: Tiling,
    rule: Rule,
    vectors: usize,
    system: S,
) -> Vec<Tile> {
    let traces = Traces { tiling, rule: rule.clone(), system: system.clone() };
    let drawn = (0..tiling.tiles()).map(|t| Class::Drawn.at([t]));
    let measured = drawn.chain(traces.groups().map(|at| Class::InverseTrace.at(at))).collect();
    graph.add(Inverse { tiling, rule });
    graph.add(Drawn { tiling, vectors, system });
    graph.add(traces);
    measured
}

#[inline]
fn u(i: usize, j: usize) -> Tile {
    Class::Inverse.at([i, j])
}

/// The tiles `(i, j)`, `i <= j`, of the solution of `U L' = I`. Its rows do not depend on each other.
struct Inverse {
    tiling: Tiling,
    rule: Rule,
}

enum InverseTask {
    Update(Update),
    /// With the diagonal tile of the factor, whose norms these are.
    Solve(Norms),
}

impl TaskClass<2> for Inverse {
    type Task = InverseTask;
    type State = Option<Accumulator>;

    const CLASS: Class = Class::Inverse;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        (0..self.tiling.tiles()).flat_map(|j| (0..=j).map(move |i| [i, j]))
    }

    fn home(&self, [i, j]: [usize; 2]) -> Home {
        self.tiling.home(i, j)
    }

    fn rank(&self, [i, j]: [usize; 2]) -> u64 {
        Stage::Inverse.rank(j, i, 0)
    }

    fn progress(&self, [_, j]: [usize; 2]) -> f64 {
        (j as f64 / self.tiling.tiles() as f64).powi(2)
    }

    fn steps(&self, [i, j]: [usize; 2]) -> usize {
        j - i + 1
    }

    fn inputs(&self, [i, j]: [usize; 2], step: usize) -> Inputs {
        let k = i + step;
        inputs((k < j).then(|| u(i, k)).into_iter().chain([Class::Factor.at([j, k])]))
    }

    fn needs_both(&self, _: [usize; 2], _: usize) -> bool {
        true
    }

    fn plan(&self, [i, j]: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<InverseTask> {
        let k = i + step;
        match inputs {
            [Summary::Factor(diagonal)] => Plan::Run(InverseTask::Solve(*diagonal)),
            _ => Update::plan(&self.rule, [u(i, k), Class::Factor.at([j, k])], inputs, InverseTask::Update),
        }
    }

    fn bytes(&self, _: [usize; 2], form: Form<Precision>, summary: &Summary) -> u64 {
        kernels::copy_bytes(&self.rule, [self.tiling.tile; 2], form, summary)
    }

    fn run(
        &self,
        node: &Node,
        [i, j]: [usize; 2],
        open: &mut Self::State,
        steps: &[Step<InverseTask>],
    ) -> Ran {
        let (rows, cols) = (self.tiling.rows(i).len(), self.tiling.rows(j).len());
        let updates = steps.iter().filter_map(|step| match step.task {
            InverseTask::Update(update) => Some((update, step.operands)),
            InverseTask::Solve(_) => None,
        });
        subtract(node, &self.rule, open, [rows, cols], updates);
        let last = steps.last().expect("a batch has a step");
        let InverseTask::Solve(norms) = last.task else { return Ok(None) };
        let tile = match open.take() {
            Some(tile) => tile.finish(),
            None if i == j => Dense::from_fn(rows, cols, |r, c| f64::from(r == c)),
            None => return announce(Summary::Nothing),
        };
        kernels::trsm(node, &self.rule, tile, &last.operands[0], norms)
    }
}

/// Takes some updates off a tile, which is opened as zeros by the first.
fn subtract<'a>(
    node: &Node,
    rule: &Rule,
    open: &mut Option<Accumulator>,
    [rows, cols]: [usize; 2],
    updates: impl Iterator<Item = (&'a Update, &'a [Held])>,
) {
    let mut updates = updates.peekable();
    if updates.peek().is_some() {
        let tile = open.get_or_insert_with(|| Accumulator::new(Dense::zeros(rows, cols)));
        kernels::subtract(node, rule, tile, updates);
    }
}

/// A block of `Y = A X`, whose probes are draws from the model. A last step reads that block of `X`.
pub struct Drawn<S> {
    /// Of the factor.
    pub tiling: Tiling,
    /// How many vectors there are.
    pub vectors: usize,
    /// The matrix that was factored.
    pub system: S,
}

impl<S: Differentiable> TaskClass<1> for Drawn<S> {
    type Task = ();
    type State = Option<Dense>;

    const CLASS: Class = Class::Drawn;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.tiling.tiles()).map(|t| [t])
    }

    fn home(&self, [t]: [usize; 1]) -> Home {
        Home { strand: t, ..self.tiling.grid.home(t, t / self.tiling.grid.rows) }
    }

    fn rank(&self, [t]: [usize; 1]) -> u64 {
        Stage::Drawn.rank(t, 0, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        self.tiling.tiles() + 1
    }

    fn inputs(&self, [t]: [usize; 1], k: usize) -> Inputs {
        match k < self.tiling.tiles() {
            true => inputs([Class::Back.at([k])].into_iter().chain(self.system.stored([t, k]))),
            false => inputs([Class::Back.at([t])]),
        }
    }

    fn plan(&self, _: [usize; 1], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::Run(())
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        doubles(self.vectors, self.tiling.tile)
    }

    fn run(&self, node: &Node, [t]: [usize; 1], open: &mut Self::State, steps: &[Step<()>]) -> Ran {
        let mut y = open.take().unwrap_or_else(|| Dense::zeros(self.vectors, self.tiling.rows(t).len()));
        for step in steps {
            let (x, stored) = (step.operand(0), step.operands.get(1).map(Held::numbers));
            if step.index == self.tiling.tiles() {
                let (y, mut derivatives) = (node.keep(y)?, DerivativeSums::default());
                derivatives.add_inverse_defect(-1.0, x, y.whole());
                self.system.measure_drawn(t, x, y.whole(), &mut derivatives);
                return finish(Summary::of_sums(Sums { derivatives, ..Sums::default() }), y);
            }
            self.system.multiply([t, step.index], stored, x, None, &mut y);
        }
        *open = Some(y);
        Ok(None)
    }
}

/// The sums over a square group of tiles `(i, j)`, `i >= j`, of `Q`. Each tile has the same number of steps.
struct Traces<S> {
    tiling: Tiling,
    rule: Rule,
    system: S,
}

#[derive(Clone, Copy)]
enum Part {
    /// Add `U_ik U_jk'`.
    Product { k: usize },
    /// Hold the tile against `Y`.
    Probe,
    /// Hold it against the derivatives, and drop it.
    Measure,
}

#[derive(Default)]
struct OpenTrace {
    /// Minus a tile of `Q`, while it takes its products.
    tile: Option<Accumulator>,
    /// That tile of `Q`, once it has taken any and all.
    inverse: Option<Original>,
    sums: Sealed<Sums>,
}

impl<S: Differentiable> Traces<S> {
    /// Tiles along the side of a group.
    fn side(&self) -> usize {
        self.tiling.tiles().div_ceil(MOST_GROUPS)
    }

    fn groups(&self) -> impl Iterator<Item = [usize; 2]> + Send + use<S> {
        (0..self.tiling.tiles().div_ceil(self.side()))
            .flat_map(|row| (0..=row).map(move |column| [row, column]))
    }

    fn steps_a_tile(&self, row: usize) -> usize {
        self.tiling.tiles() - row * self.side() + 2
    }

    /// What a step does to which tile. Nothing for the last, and where the group reaches beyond the lower half.
    fn part(&self, [row, column]: [usize; 2], step: usize) -> Option<([usize; 2], Part)> {
        let (side, tiles, each) = (self.side(), self.tiling.tiles(), self.steps_a_tile(row));
        let (nth, k) = (step / each, row * side + step % each);
        let [i, j] = [row * side + nth / side, column * side + nth % side];
        let part = match k.checked_sub(tiles) {
            None => Part::Product { k },
            Some(0) => Part::Probe,
            Some(_) => Part::Measure,
        };
        (nth < side * side && j <= i && i < tiles && i <= k).then_some(([i, j], part))
    }
}

impl<S: Differentiable> TaskClass<2> for Traces<S> {
    type Task = Option<Update>;
    type State = OpenTrace;

    const CLASS: Class = Class::InverseTrace;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.groups()
    }

    fn home(&self, [row, column]: [usize; 2]) -> Home {
        Home { strand: row + column, ..self.tiling.grid.home(row, column) }
    }

    fn rank(&self, [row, column]: [usize; 2]) -> u64 {
        Stage::InverseTrace.rank(row, column, 0)
    }

    fn progress(&self, [row, _]: [usize; 2]) -> f64 {
        (row * self.side()) as f64 / self.tiling.tiles() as f64
    }

    fn steps(&self, [row, _]: [usize; 2]) -> usize {
        self.side().pow(2) * self.steps_a_tile(row) + 1
    }

    fn inputs(&self, at: [usize; 2], step: usize) -> Inputs {
        match self.part(at, step) {
            Some(([i, j], Part::Product { k })) => [u(i, k), u(j, k)].into_iter().collect(),
            Some((tile, Part::Probe)) => tile.map(|t| Class::Drawn.at([t])).into_iter().collect(),
            Some((tile, Part::Measure)) => self.system.inverse_inputs(tile),
            None => Inputs::new(),
        }
    }

    fn needs_both(&self, at: [usize; 2], step: usize) -> bool {
        matches!(self.part(at, step), Some((_, Part::Product { .. })))
    }

    fn plan(&self, at: [usize; 2], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        match self.part(at, step) {
            Some(([i, j], Part::Product { k })) => Update::plan(&self.rule, [u(i, k), u(j, k)], inputs, Some),
            None if step + 1 < self.steps(at) => Plan::Skip,
            Some((tile, Part::Measure)) => {
                let with_data = self.system.inverse_inputs(tile).into_iter().zip(inputs);
                Plan::RunOn(
                    None,
                    whole(with_data.filter(|(_, it)| !matches!(it, Summary::Nothing)).map(|it| it.0)),
                )
            }
            _ => Plan::Run(None),
        }
    }

    fn bytes(&self, _: [usize; 2], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, at: [usize; 2], open: &mut OpenTrace, steps: &[Step<Self::Task>]) -> Ran {
        for batch in steps.chunk_by(|a, b| a.task.is_some() && b.task.is_some()) {
            let (step, sums) = (&batch[0], &mut DerivativeSums::default());
            let Some((tile @ [i, j], part)) = self.part(at, step.index) else {
                return announce(Summary::Sums(Arc::new(std::mem::take(&mut open.sums))));
            };
            let (size, weight) = (tile.map(|t| self.tiling.rows(t).len()), if i == j { 1.0 } else { 2.0 });
            match part {
                Part::Product { .. } => {
                    let updates = batch.iter().filter_map(|step| Some((step.task.as_ref()?, step.operands)));
                    subtract(node, &self.rule, &mut open.tile, size, updates);
                    continue;
                }
                Part::Probe => {
                    open.inverse = open.tile.take().map(|tile| Original::from(negated(tile.finish())));
                    if let Some(q) = &open.inverse {
                        let product = Dense::product_transposed(step.operand(1), q.whole());
                        sums.add_inverse_defect(weight, step.operand(0), Original::from(product).whole());
                    }
                }
                Part::Measure => {
                    let q = open.inverse.take();
                    self.system.measure_inverse(
                        tile,
                        weight,
                        q.as_ref().map(Original::whole),
                        step.operands,
                        sums,
                    );
                    if q.is_some_and(|q| !q.is_intact()) {
                        return Err(Failure::Damaged);
                    }
                }
            }
            open.sums.change(|total| total.derivatives.add(sums));
        }
        Ok(None)
    }
}

fn negated(mut tile: Dense) -> Dense {
    tile.panels_mut().flatten().flatten().for_each(|entry| *entry = -*entry);
    tile
}
