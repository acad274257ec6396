//! Fine products that an idle node may borrow (`journal/decisions/lent-products.md`).
//!
//! The fine operator is about a third of the far field's time, but it has few vectors. So all that it reads
//! for one span fits in a small tile, the span's *bundle*. From that alone any node makes the very bits that the owner would.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use farfield::{Contents, Errors, Operator, Package, Packing, Vectors, Watched};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs, whole};
use graph::{Class, Failure, Summary};
use itertools::Itertools;
use ptg::{Form, Home, ROUTINE};
use tile::{Doubles, Intact, Precision};

use super::matrix::Phase;
use super::products::Multiplying;
use super::sources::{Chain, Collector, Kept, Source, expose};
use super::{Matrices, Matrix, bytes, carry};

/// What a bundle announces.
type Listing = Arc<[(Range<usize>, Contents)]>;

fn listing(summary: &Summary) -> &Listing {
    let Summary::Bundle(listing) = summary else { unreachable!("it is a bundle's") };
    listing
}

/// The fine product on a span, with its errors: from its own tile if that has been `kept`, and otherwise made now. Nothing if it is damaged.
pub(super) fn fine_product(
    (matrix, operators): (&Matrix, &[Operator; 2]),
    span: usize,
    kept: &Kept,
) -> Option<(Doubles, Errors)> {
    if let Some(Summary::Errors(errors)) = kept.summary(Source::Fine(span)) {
        let y = Doubles::copy_of(kept.tile(Source::Fine(span)).numbers().carried());
        return errors.is_intact().then(|| (y, Errors::clone(errors)));
    }
    let product =
        operators[1].multiply(span, &kept.vectors(matrix, 1), &|union| kept.distant((operators, 1), union));
    product.map(|product| (product.y, product.errors))
}

/// The indices are the matrix, which is always `Sigma`, and the span.
pub(super) struct Bundles(pub Matrices);

struct Bundling<'a>(Multiplying<'a>);

impl Chain for Bundling<'_> {
    fn matrix(&self) -> &Matrix {
        self.0.matrix
    }

    fn node(&self) -> usize {
        self.0.node()
    }

    fn sources(&self) -> impl AsRef<[Source]> {
        self.0.sources_of_pairs()
    }

    fn needs(&self, operator: &Operator, source: Source) -> bool {
        !matches!(source, Source::Milestone(_)) && self.0.needs(operator, source)
    }

    fn is_wanted(&self, _: &Operator) -> bool {
        true
    }
}

impl Collector<2> for Bundles {
    const CLASS: Class = Class::Bundle;

    fn matrices(&self) -> &Matrices {
        &self.0
    }

    fn chain(&self, [matrix, part]: [usize; 2]) -> impl Chain {
        Bundling(Multiplying { matrix: &self.0[matrix], part })
    }

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        self.0[0].field.lends(node).map(|span| [0, span])
    }

    fn rank(&self, [matrix, span]: [usize; 2]) -> u64 {
        self.0[matrix].rank(Phase::Product, span, 0)
    }

    fn bytes(&self, _: [usize; 2], summary: &Summary) -> u64 {
        bytes(listing(summary).last().map_or(0, |(numbers, _)| numbers.end))
    }

    fn last_reader(&self, [matrix, span]: [usize; 2]) -> u64 {
        self.0[matrix].rank_of_product(span)
    }

    fn finish(
        &self,
        node: &Node,
        at @ [matrix, span]: [usize; 2],
        tolerances: &[f64],
        kept: &mut Kept,
    ) -> Ran {
        let (matrix, chain) = (&self.0[matrix], self.chain(at));
        let (operators, vectors, width) =
            (matrix.operators(tolerances), kept.vectors(matrix, 1), matrix.widths()[1]);
        let excerpt = operators[1].excerpts(span);
        let plain = |numbers: Doubles| Packing { numbers: vec![numbers], ..Packing::default() };
        let of_source = |&source: &Source| match source {
            _ if !chain.needs(&operators[1], source) => Packing::default(),
            Source::Packages(part) => excerpt(part, vectors.package(part)),
            Source::Probes(span) => {
                let sites = (0..matrix.field.tree().run(span).len() as u32).collect_vec();
                let mut rows = Doubles::zeros(sites.len() * width);
                vectors.gather(span, &sites, &mut rows);
                plain(rows)
            }
            Source::Distant(union) => plain(Doubles::copy_of(
                &kept.distant((operators, 1), union)[..operators[1].distant_numbers(union)],
            )),
            Source::Fine(_) | Source::Milestone(_) => unreachable!("it needs neither"),
        };
        let (mut listing, mut pieces, mut end) = (Vec::new(), Vec::new(), 0);
        for Packing { contents, numbers } in chain.sources().as_ref().iter().map(of_source) {
            let start = end;
            end += numbers.iter().map(|piece| piece.len()).sum::<usize>();
            listing.push((start..end, contents));
            pieces.extend(numbers);
        }
        carry(node, Summary::Bundle(listing.into()), &pieces.iter().map(|it| &**it).collect_vec())
    }
}

/// The index is the span, and the summary has the product's errors.
pub(super) struct FineProducts(pub Matrices);

impl TaskClass<1> for FineProducts {
    /// The tolerances, and what the bundle has.
    type Task = (Arc<[f64]>, Listing);
    type State = ();

    const CLASS: Class = Class::FineProduct;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        self.0[0].field.lends(node).map(|span| [span])
    }

    fn home(&self, [span]: [usize; 1]) -> Home {
        self.0[0].field.home(span)
    }

    fn rank(&self, [span]: [usize; 1]) -> u64 {
        self.0[0].rank(Phase::Product, span, 1)
    }

    /// They follow all the rough products, which no other node could take.
    fn priority(&self, [span]: [usize; 1], _: usize) -> u64 {
        ROUTINE + self.0[0].end() + span as u64
    }

    fn last_reader(&self, [span]: [usize; 1]) -> u64 {
        self.0[0].rank_of_product(span)
    }

    fn is_private(&self, _: [usize; 1]) -> bool {
        true
    }

    fn may_lend(&self, _: [usize; 1]) -> bool {
        true
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    fn inputs(&self, [span]: [usize; 1], _: usize) -> Inputs {
        inputs([Class::Tolerances.at([]), Class::Bundle.at([0, span])])
    }

    fn plan(&self, [span]: [usize; 1], _: usize, summaries: &[&Summary]) -> Plan<Self::Task> {
        let Summary::Tolerances(tolerances) = summaries[0] else { unreachable!("they are the first input") };
        Plan::RunOn((tolerances.clone(), listing(summaries[1]).clone()), whole([Class::Bundle.at([0, span])]))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        bytes(self.0[0].field.spans.size * self.0[0].widths()[1])
    }

    fn run(&self, node: &Node, [span]: [usize; 1], (): &mut (), steps: &[Step<Self::Task>]) -> Ran {
        let (matrix, (tolerances, listing), all) = (&self.0[0], steps[0].task, steps[0].operand(0).carried());
        let sources = Multiplying { matrix, part: span }.sources_of_pairs().iter().copied();
        let pieces =
            listing.iter().map(|(numbers, contents)| Package { contents, numbers: &all[numbers.clone()] });
        let bundle = Unpacked { pieces: sources.zip(pieces).collect(), width: matrix.widths()[1] };
        let distant = |union| bundle.pieces[&Source::Distant(union)].numbers;
        let product =
            matrix.operators(tolerances)[1].multiply(span, &bundle, &distant).ok_or(Failure::Damaged)?;
        carry(node, Summary::Errors(Arc::new(product.errors.into())), &[&product.y])
    }
}

/// The fine operator's vectors, as a bundle has them.
struct Unpacked<'a> {
    pieces: BTreeMap<Source, Package<'a>>,
    width: usize,
}

impl Vectors for Unpacked<'_> {
    fn package(&self, part: usize) -> Package<'_> {
        self.pieces[&Source::Packages(part)]
    }

    fn gather(&self, span: usize, sites: &[u32], rows: &mut [f64]) {
        let (x, width) = (self.pieces[&Source::Probes(span)].numbers, self.width);
        for (&site, row) in sites.iter().zip(rows.chunks_mut(width)) {
            row.iter_mut().zip(&x[site as usize * width..]).for_each(|(to, from)| *to = *from);
        }
    }

    fn watch(&self, watched: Watched, numbers: &mut [f64]) {
        expose(watched, numbers);
    }
}
