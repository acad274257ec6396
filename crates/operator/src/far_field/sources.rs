//! How a task collects the tiles that it reads. Its chain has a step for each tile that it may read, and one to finish.
//!
//! Those are its [partners](farfield::Tree::partners). Which of them it does read depends on the tolerances, which are known only once the graph is running.

use std::collections::BTreeMap;
use std::sync::Arc;

use farfield::{Begun, Contents, Operator, Package, Product, Vectors, Watched};
use graph::class::{Inputs, Node, Plan, Ran, Read, Reads, Step, TaskClass, inputs, whole};
use graph::faults::{self, Place};
use graph::{Class, Failure, Held, Summary, Tile};
use itertools::Itertools;
use ptg::{Form, Home, ROUTINE};
use tile::{PANEL, Precision};

use super::{Matrices, Matrix};

/// A tile that a task may read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// Those of a part: its own if it lives on the task's node, and otherwise its export.
    Packages(usize),
    /// The vectors on a span of the task's node.
    Probes(usize),
    /// What its pairs give to a union.
    Distant(usize),
    /// The fine product on a span, if that is a tile of its own.
    Fine(usize),
    /// No tile. At this step the rough product [advances](Collector::advance), with the sources before it.
    Milestone(Milestone),
}

/// How far a span's rough product goes while it waits for further sources.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Milestone {
    /// It has the pairs within the span.
    Begun,
    /// And those with other regions.
    Crossed,
    /// And all that comes from unions.
    Complete,
}

/// A rough product at one of those.
pub(super) enum Rough {
    Begun(Begun),
    Complete(Product),
}

pub(super) enum Task {
    Keep(Source, Summary),
    /// With these tolerances, like the next.
    Advance(Milestone, Arc<[f64]>),
    Finish(Arc<[f64]>),
}

/// The tiles that a chain has been given, and any product that it has begun.
#[derive(Default)]
pub(super) struct Kept {
    tiles: BTreeMap<Source, (Summary, Held)>,
    pub rough: Option<Rough>,
}

/// The chain of one tile.
pub(super) trait Chain {
    fn matrix(&self) -> &Matrix;

    /// Where it lives.
    fn node(&self) -> usize;

    /// The tiles that it may read.
    fn sources(&self) -> impl AsRef<[Source]>;

    /// Whether it does read one.
    fn needs(&self, operator: &Operator, source: Source) -> bool;

    /// Whether the tile has anything to hold.
    fn is_wanted(&self, operator: &Operator) -> bool;

    fn source_of(&self, step: usize) -> Option<Source> {
        self.sources().as_ref().get(step.checked_sub(1)?).copied()
    }

    fn tile(&self, source: Source) -> Option<Tile> {
        let Matrix { field, index, .. } = self.matrix();
        Some(match source {
            Source::Milestone(_) => return None,
            Source::Packages(part) if field.home(part).node == self.node() => {
                Class::Package.at([*index, part])
            }
            Source::Packages(part) => Class::Export.at([*index, part, self.node()]),
            Source::Probes(span) => Class::Probes.at([span]),
            Source::Distant(union) => Class::Distant.at([*index, union]),
            Source::Fine(span) => Class::FineProduct.at([span]),
        })
    }

    /// Whether a step is for a tile that the chain does not read.
    fn skips(&self, step: usize, tolerances: &[f64]) -> bool {
        let operators = self.matrix().operators(tolerances);
        self.source_of(step).is_some_and(|source| !operators.iter().any(|it| self.needs(it, source)))
    }

    /// Fails unless it has `kept` every tile that it reads before this `step`.
    fn check(&self, kept: &Kept, step: usize, tolerances: &[f64]) -> Result<(), Failure> {
        let is_missing = |step| {
            let source = self.source_of(step).filter(|it| !matches!(it, Source::Milestone(_)));
            source.is_some_and(|it| !kept.tiles.contains_key(&it)) && !self.skips(step, tolerances)
        };
        if (0..step).any(is_missing) { Err(Failure::Damaged) } else { Ok(()) }
    }
}

/// A task class whose tiles have such chains. The first index of a tile is its matrix, and the second its part.
pub(super) trait Collector<const N: usize>: Send + Sync + 'static {
    const CLASS: Class;

    fn matrices(&self) -> &Matrices;

    fn chain(&self, at: [usize; N]) -> impl Chain;

    /// As in [`TaskClass`], like the next four.
    fn range(&self, node: usize) -> impl Iterator<Item = [usize; N]> + Send + 'static;

    fn rank(&self, at: [usize; N]) -> u64;

    /// Of another node's copy.
    fn bytes(&self, at: [usize; N], summary: &Summary) -> u64;

    /// Unless the class says otherwise, it is the product on the last span that is a partner of the part.
    fn last_reader(&self, at: [usize; N]) -> u64 {
        let (matrix, part) = (&self.matrices()[at[0]], at[1]);
        let regions = matrix.field.tree().regions();
        let last = matrix.field.tree().partners(part).iter().rfind(|&&partner| partner < regions);
        matrix.rank_of_product(last.copied().unwrap_or(0))
    }

    fn is_private(&self) -> bool {
        false
    }

    fn is_local(&self) -> bool {
        false
    }

    /// The step for a [`Source::Milestone`], if the chain has any.
    fn advance(&self, _: [usize; N], _: Milestone, _tolerances: &[f64], _: &mut Kept) -> Result<(), Failure> {
        Ok(())
    }

    /// The last step, once all that the chain reads is `kept`.
    fn finish(&self, node: &Node, at: [usize; N], tolerances: &[f64], kept: &mut Kept) -> Ran;
}

/// Makes a task class of a [`Collector`].
pub(super) struct Collecting<C>(pub C);

impl<const N: usize, C: Collector<N>> TaskClass<N> for Collecting<C> {
    type Task = Task;
    type State = Kept;

    const CLASS: Class = C::CLASS;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; N]> + Send + 'static {
        self.0.range(node)
    }

    fn home(&self, at: [usize; N]) -> Home {
        self.0.matrices()[at[0]].field.home(at[1])
    }

    fn rank(&self, at: [usize; N]) -> u64 {
        self.0.rank(at)
    }

    /// Every span's product waits for the unions, whose small tiles go up a tree from node to node.
    fn priority(&self, at: [usize; N], _: usize) -> u64 {
        let field = &self.0.matrices()[0].field;
        let is_union = at[1] >= field.tree().regions();
        let goes_up = match at[..] {
            [_, part, reader] => field.tree().above(part).take(1).any(|it| field.home(it).node == reader),
            _ => C::CLASS == Class::Package,
        };
        self.0.rank(at) + if is_union && goes_up && at[0] == 0 { 0 } else { ROUTINE }
    }

    fn last_reader(&self, at: [usize; N]) -> u64 {
        self.0.last_reader(at)
    }

    fn is_private(&self, _: [usize; N]) -> bool {
        self.0.is_private()
    }

    fn is_local(&self, _: [usize; N]) -> bool {
        self.0.is_local()
    }

    fn progress(&self, at: [usize; N]) -> f64 {
        let own = self.0.matrices()[0].field.regions_of(self.home(at).node);
        if C::CLASS == Class::SpanProduct { (at[1] - own.start) as f64 / own.len() as f64 } else { 0.0 }
    }

    /// The first step only looks at the tolerances, so that a tile that is not wanted waits for nothing else.
    fn steps(&self, at: [usize; N]) -> usize {
        self.0.chain(at).sources().as_ref().len() + 2
    }

    fn inputs(&self, at: [usize; N], step: usize) -> Inputs {
        let chain = self.0.chain(at);
        inputs(
            [Class::Tolerances.at([])].into_iter().chain(chain.source_of(step).and_then(|it| chain.tile(it))),
        )
    }

    fn cancels(&self, at: [usize; N], step: usize, input: &Summary) -> bool {
        matches!(input, Summary::Tolerances(tolerances) if self.0.chain(at).skips(step, tolerances))
    }

    /// An export has data only if the node that it is for reads it.
    fn standing_orders(&self, at: [usize; N], planned: usize, _: &[&Summary]) -> Vec<Read> {
        if planned > 0 {
            return Vec::new();
        }
        let chain = self.0.chain(at);
        let tiles = chain.sources().as_ref().iter().filter_map(|&source| chain.tile(source)).collect_vec();
        let is_sent = |tile: &Tile| matches!(tile.class, Class::Export | Class::Distant);
        tiles.into_iter().filter(is_sent).map(|tile| (tile, Form::Whole)).collect()
    }

    fn plan(&self, at: [usize; N], step: usize, summaries: &[&Summary]) -> Plan<Task> {
        let Summary::Tolerances(tolerances) = summaries[0] else { unreachable!("they are the first input") };
        let chain = self.0.chain(at);
        match chain.source_of(step) {
            None if step > 0 => Plan::RunOn(Task::Finish(tolerances.clone()), Reads::new()),
            None if !chain.matrix().operators(tolerances).iter().any(|it| chain.is_wanted(it)) => {
                Plan::Conclude(Summary::Nothing)
            }
            None => Plan::Skip,
            Some(_) if chain.skips(step, tolerances) => Plan::Skip,
            Some(Source::Milestone(to)) => Plan::RunOn(Task::Advance(to, tolerances.clone()), Reads::new()),
            Some(source) => Plan::RunOn(Task::Keep(source, summaries[1].clone()), whole(chain.tile(source))),
        }
    }

    fn bytes(&self, at: [usize; N], _: Form<Precision>, summary: &Summary) -> u64 {
        self.0.bytes(at, summary)
    }

    fn run(&self, node: &Node, at: [usize; N], kept: &mut Kept, steps: &[Step<Task>]) -> Ran {
        for step in steps {
            match step.task {
                Task::Keep(source, summary) => {
                    kept.tiles.insert(*source, (summary.clone(), step.operands[0].clone()));
                }
                Task::Advance(to, tolerances) => {
                    self.0.chain(at).check(kept, step.index, tolerances)?;
                    self.0.advance(at, *to, tolerances, kept)?;
                }
                Task::Finish(tolerances) => {
                    self.0.chain(at).check(kept, step.index, tolerances)?;
                    return self.0.finish(node, at, tolerances, kept);
                }
            }
        }
        Ok(None)
    }
}

impl Kept {
    pub fn tile(&self, source: Source) -> &Held {
        &self.tiles[&source].1
    }

    pub fn summary(&self, source: Source) -> Option<&Summary> {
        self.tiles.get(&source).map(|it| &it.0)
    }

    /// What one of a matrix's `operators` gives to a union. More numbers may follow.
    pub fn distant(&self, (operators, nth): (&[Operator; 2], usize), union: usize) -> &[f64] {
        &self.tile(Source::Distant(union)).numbers().carried()[nth * operators[0].distant_numbers(union)..]
    }

    /// The vectors of a matrix's rough operator, or of its fine one.
    pub fn vectors<'a>(&'a self, matrix: &'a Matrix, operator: usize) -> impl Vectors + 'a {
        OfOperator { kept: self, matrix, operator }
    }
}

/// What a tile of packages announces: the contents of the rough operator's, and then of the fine one's.
pub(super) fn listing(summary: &Summary) -> &[Contents; 2] {
    let Summary::Packages(listing) = summary else { unreachable!("this class announces packages") };
    listing
}

/// Shows a product's numbers to any test that spoils them.
pub(super) fn expose(watched: Watched, numbers: &mut [f64]) {
    let place = match watched {
        Watched::Entries | Watched::Table => Place::Multiplied,
        Watched::Weights => Place::Weights,
        Watched::Values => Place::Values,
    };
    faults::expose(place, numbers);
}

struct OfOperator<'a> {
    kept: &'a Kept,
    matrix: &'a Matrix,
    operator: usize,
}

impl Vectors for OfOperator<'_> {
    fn package(&self, part: usize) -> Package<'_> {
        let (summary, tile) = &self.kept.tiles[&Source::Packages(part)];
        let first = self.operator * listing(summary)[0].rows() * self.matrix.widths()[0];
        Package { contents: &listing(summary)[self.operator], numbers: &tile.numbers().carried()[first..] }
    }

    fn watch(&self, watched: Watched, numbers: &mut [f64]) {
        expose(watched, numbers);
    }

    fn gather(&self, span: usize, sites: &[u32], rows: &mut [f64]) {
        let (x, count) = (self.kept.tile(Source::Probes(span)).numbers(), self.matrix.vectors[self.operator]);
        let recombination = self.matrix.recombination();
        let panels: Vec<_> =
            (0..count.div_ceil(PANEL)).map(|panel| x.squares(panel).as_flattened()).collect();
        for (&site, row) in sites.iter().zip(rows.chunks_mut(self.matrix.widths()[self.operator])) {
            let (whole, rest) = row[..count].as_chunks_mut();
            whole.iter_mut().zip(&panels).for_each(|(lanes, panel)| *lanes = panel[site as usize]);
            rest.iter_mut().zip(&panels[panels.len() - 1][site as usize]).for_each(|(to, from)| *to = *from);
            recombination.apply(row);
        }
    }
}
