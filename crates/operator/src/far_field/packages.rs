//! The package of each part for both operators, and what each other node reads of the part.

use std::sync::Arc;

use farfield::{Operator, Packing};
use graph::class::{Node, Ran};
use graph::{Class, Summary};
use itertools::{Itertools, iproduct};

use super::matrix::Phase;
use super::sources::{Chain, Collector, Kept, Source, listing};
use super::{Matrices, Matrix, bytes, carry};

fn pack(node: &Node, [rough, fine]: [Packing; 2]) -> Ran {
    let numbers = rough.numbers.iter().chain(&fine.numbers).map(|numbers| &numbers[..]).collect_vec();
    carry(node, Summary::Packages(Arc::new([rough.contents, fine.contents])), &numbers)
}

/// A part's own packages. Its indices are the matrix and the part.
pub(super) struct Packages(pub Matrices);

fn listed_bytes(matrix: &Matrix, summary: &Summary) -> u64 {
    bytes(listing(summary).iter().zip(matrix.widths()).map(|(contents, width)| contents.rows() * width).sum())
}

struct Preparing<'a> {
    matrix: &'a Matrix,
    part: usize,
}

impl Chain for Preparing<'_> {
    fn matrix(&self) -> &Matrix {
        self.matrix
    }

    fn node(&self) -> usize {
        self.matrix.field.home(self.part).node
    }

    fn sources(&self) -> impl AsRef<[Source]> {
        let halves = self.matrix.field.tree().halves(self.part);
        halves.map_or(vec![Source::Probes(self.part)], |halves| halves.map(Source::Packages).into())
    }

    fn needs(&self, _: &Operator, _: Source) -> bool {
        true
    }

    fn is_wanted(&self, operator: &Operator) -> bool {
        operator.has_package(self.part)
    }
}

impl Collector<2> for Packages {
    const CLASS: Class = Class::Package;

    fn matrices(&self) -> &Matrices {
        &self.0
    }

    fn chain(&self, [matrix, part]: [usize; 2]) -> impl Chain {
        Preparing { matrix: &self.0[matrix], part }
    }

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        iproduct!(0..self.0.len(), 0..self.0[0].field.tree().parts()).map(Into::into)
    }

    fn rank(&self, [matrix, part]: [usize; 2]) -> u64 {
        self.0[matrix].rank(Phase::Packages, part, 0)
    }

    /// It travels only between the heirs of a lost node.
    fn bytes(&self, [matrix, _]: [usize; 2], summary: &Summary) -> u64 {
        listed_bytes(&self.0[matrix], summary)
    }

    fn is_local(&self) -> bool {
        true
    }

    fn finish(&self, node: &Node, [matrix, part]: [usize; 2], tolerances: &[f64], kept: &mut Kept) -> Ran {
        let operators = self.0[matrix].operators(tolerances);
        pack(node, [0, 1].map(|nth| operators[nth].prepare(part, &kept.vectors(&self.0[matrix], nth))))
    }
}

/// Its indices are the matrix, the part, and a node on which it has a partner or its parent.
pub(super) struct Exports(pub Matrices);

struct Exporting<'a> {
    matrix: &'a Matrix,
    part: usize,
    reader: usize,
}

impl Exporting<'_> {
    fn is_reader(&self, part: usize) -> bool {
        self.matrix.field.home(part).node == self.reader
    }
}

impl Chain for Exporting<'_> {
    fn matrix(&self) -> &Matrix {
        self.matrix
    }

    fn node(&self) -> usize {
        self.matrix.field.home(self.part).node
    }

    fn sources(&self) -> impl AsRef<[Source]> {
        let is_region = self.part < self.matrix.field.tree().regions();
        [Source::Packages(self.part)]
            .into_iter()
            .chain(is_region.then_some(Source::Probes(self.part)))
            .collect_vec()
    }

    fn needs(&self, _: &Operator, _: Source) -> bool {
        true
    }

    fn is_wanted(&self, operator: &Operator) -> bool {
        operator.readers(self.part).any(|reader| self.is_reader(reader))
    }
}

impl Collector<3> for Exports {
    const CLASS: Class = Class::Export;

    fn matrices(&self) -> &Matrices {
        &self.0
    }

    fn chain(&self, [matrix, part, reader]: [usize; 3]) -> impl Chain {
        Exporting { matrix: &self.0[matrix], part, reader }
    }

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 3]> + Send + 'static {
        let field = &self.0[0].field;
        let own = (0..field.tree().parts()).filter(|&part| field.home(part).node == node);
        let readers = |part: usize| {
            let parts = field.tree().partners(part).iter().copied().chain(field.tree().above(part).take(1));
            let nodes = parts.map(|reader| field.home(reader).node).filter(|&other| other != node);
            nodes.sorted().dedup().map(move |reader| (part, reader))
        };
        let all = iproduct!(0..self.0.len(), own.flat_map(readers).collect_vec());
        all.map(|(matrix, (part, reader))| [matrix, part, reader])
    }

    fn rank(&self, [matrix, part, reader]: [usize; 3]) -> u64 {
        self.0[matrix].rank(Phase::Packages, part, 1 + reader)
    }

    fn bytes(&self, [matrix, ..]: [usize; 3], summary: &Summary) -> u64 {
        listed_bytes(&self.0[matrix], summary)
    }

    fn finish(
        &self,
        node: &Node,
        [matrix, part, reader]: [usize; 3],
        tolerances: &[f64],
        kept: &mut Kept,
    ) -> Ran {
        let chain = Exporting { matrix: &self.0[matrix], part, reader };
        let operators = chain.matrix.operators(tolerances);
        let export = |nth: usize| {
            operators[nth].export(part, &kept.vectors(chain.matrix, nth), |it| chain.is_reader(it))
        };
        pack(node, [0, 1].map(export))
    }
}
