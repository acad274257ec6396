//! The graph of the multiscale method, round the Cholesky graph of its coarse matrix.
//!
//! | class            | a step for each     | reads                         | holds                                      |
//! |------------------|---------------------|-------------------------------|--------------------------------------------|
//! | `Weights`        |                     |                               | any kriging weights of a span              |
//! | `HaloWeights`    | span                | the slice that the node wants | nothing: the node keeps it with the basis  |
//! | `Branch`         |                     |                               | the basis and the data under a top cell    |
//! | `Halo`           | branch              | the slice that the node wants | nothing: the node keeps it with the basis  |
//! | `Patch`          |                     | any `Weights` that it lacks   | the columns of `U` for some blocks         |
//! | `PatchProbes`    |                     | its `Patch`                   | those columns times `[w G]`                |
//! | `SentProbes`     |                     | its `PatchProbes`             | the part of those on other nodes' spans    |
//! | `Band`           |                     |                               | the near pairs of cells above a patch      |
//! | `Bands`          | band of a level     | the slice that the node wants | nothing: the node keeps their pairs        |
//! | `Coarse`         |                     |                               | a tile of the coarse matrix                |
//! | `CoarseErrors`   | tile, coarse block  | their sums                    | its errors, if their first bound is large  |
//! | `CoarseInverse`  | tile, coarse block  | the factor, the Back sweep    | those errors, weighed by its inverse       |
//! | `Strays`         | patch, or node      | what it reaches               | the patches that reach a span from afar    |
//! | `Probes`         | patch, coarse block | `PatchProbes`, the Back sweep | `X = U [w G]` on a span                    |
//! | `Residual`       | term of the product | that term                     | `Sigma X - [v 0]` on a span, in wavelets   |
//! | `SpanSums`       |                     |                               | the sums that its `Residual` has taken     |
//! | `CoarseResidual` | span                | its `Residual`                | the coarse variables, for the Defect sweep |
//! | `PatchCheck`     | span                | its `Residual`, the `Patch`   | the check's sums over `U'` times that      |
//! | `Choice`         |                     | its `Patch`                   | the predictors that it had to search for   |
//! | `Piece`          | patch of the node   | that `Patch`                  | in place of those: the label of a piece    |
//! | `PatchTrace`     |                     | its `Patch`                   | its traces for the gradient, if asked for  |
//! | `Retrace`        |                     | the total, its `Patch`        | its trace again, if that is wanted         |
//!
//! If the check misses, a [second pass](add_second_pass) may take its images through the same classes again.
//!
//! Vectors have a vector to a row, the data first. In the wavelet basis they are cut into [tiers](super::tiers) of spans.

pub(super) mod band;
pub(super) mod branch;
mod choice;
mod coarse;
mod coarse_check;
mod coarse_inverse;
mod columns;
mod images;
mod patch;
mod patch_check;
mod piece;
mod probes;
mod residual;
mod retrace;
mod strays;
mod traces;
mod weights;

use std::sync::Arc;

use graph::{Class, LikelihoodGraph, Stage, Tile};
use itertools::Itertools;
use method::remeasure::Forms;
use operator::Operator;
use tiled::{Rule, inverse, probing, sweep};

pub(super) use self::patch::early_share;
use super::context::Context;
use super::shape::Shape;

/// Returns the tiles that have a part of the check's sums.
pub(super) fn add_to(
    graph: &mut LikelihoodGraph,
    context: &Arc<Context>,
    operator: &dyn Operator,
) -> Vec<Tile> {
    let (shape, tiling) = (context.shape, context.shape.tiling);
    let (matrix, all_double) = (coarse::Coarse(context.clone()), Rule::new(tiling.tile, 0.0, false));
    graph.cache = Some(context.clone());
    weights::add_to(graph, context);
    graph.add(branch::Branches(context.clone()));
    graph.add(branch::Halos::new(context.clone()));
    graph.add(patch::Patches(context.clone()));
    graph.add(band::Band(context.clone()));
    graph.add(band::Bands::new(context.clone()));
    graph.add(matrix.clone());
    probing::add_to(graph, tiling, all_double.clone(), &context.setup, matrix.clone());
    let of_pass = add_pass(graph, context, operator);
    graph.add(coarse_inverse::CoarseErrors(context.clone()));
    graph.add(coarse_inverse::CoarseInverse(context.clone()));
    add_remeasuring(graph, context);

    let patches = patches_in_order(&shape);
    if let Some(depot) = &context.setup.depot {
        graph.add(piece::Pieces(context.clone(), depot.clone()));
        graph.choices.extend((0..shape.nodes).map(|node| Class::Piece.at([node])));
    }
    if context.setup.predictors.are_handed_on() {
        graph.add(choice::Choices(context.clone()));
        let whole =
            patches.iter().filter(|&&patch| !context.levels_in_pieces().contains(&shape.level_of(patch).0));
        graph.choices.extend(whole.map(|&patch| Class::Choice.at([patch])));
    }
    if !context.setup.gradient.is_empty() {
        let derivatives = context.derivatives.len() as f64;
        graph.expect([(Stage::Traces, 0.25 * derivatives), (Stage::DerivativeForm, 0.12 * derivatives)]);
        graph.add(traces::PatchTraces(context.clone()));
        let traces = itertools::iproduct!(&patches, 0..context.matrices());
        let traces = traces.map(|(&patch, matrix)| [matrix, patch]).filter(|&at| traces::exists(&shape, at));
        let traces = traces.map(|at| Class::PatchTrace.at(at));
        let inverse = inverse::add_to(graph, tiling, all_double, context.setup.vectors(), matrix);
        let forms = operator.add_forms(graph);
        graph.measure_for_gradient(inverse.into_iter().chain(traces).chain(forms));
    }

    (probing::measured(&tiling).chain(coarse::all(&tiling).map(|at| Class::Coarse.at(at))))
        .chain([Class::CoarseInverse.at([])])
        .chain(of_pass)
        .collect()
}

/// In the order of their sites, so that most subtotals are taken on one node.
fn patches_in_order(shape: &Shape) -> Vec<usize> {
    (0..shape.patches()).sorted_by_key(|&patch| shape.start_of_patch(patch)).collect()
}

/// Adds the classes that apply `F` to the vectors, but for the coarse Back sweep. Returns the tiles that have their sums.
fn add_pass(graph: &mut LikelihoodGraph, context: &Arc<Context>, operator: &dyn Operator) -> Vec<Tile> {
    let (shape, tiling) = (context.shape, context.shape.tiling);
    graph.add(probes::OfPatch(context.clone()));
    graph.add(probes::Sent(probes::OfPatch(context.clone())));
    let near = strays::Near::new(context.clone());
    if context.setup.deflated == 0 {
        graph.add(strays::Strays(near.clone()));
    }
    graph.add(probes::OnSpan(context.clone(), near));
    let products = operator.add_to(graph);
    let below = |span| shape.spans_under(span).map(|below| Class::Residual.at([below])).collect();
    let terms = (0..shape.spans.count()).map(|span| operator.terms(span));
    let terms = terms.chain((shape.spans.count()..shape.all_spans()).map(below)).collect();
    residual::add_to(graph, context, terms);
    graph.add(coarse_check::CoarseResiduals(context.clone()));
    sweep::add_to(graph, tiling, coarse_check::Defect(context.clone()));
    graph.add(patch_check::PatchChecks::<false>(context.clone(), None));

    let each = |class: Class, count: usize| (0..count).map(move |nth| class.at([nth]));
    (each(Class::Defect, tiling.tiles()).chain(products))
        .chain(each(Class::SpanSums, shape.spans.count()))
        .chain(patches_in_order(&shape).into_iter().map(|patch| Class::PatchCheck.at([patch])))
        .collect()
}

/// Adds a pass that keeps the factor, and applies `F` to the first pass's images and to fresh probes (Lemma 8a). The
/// `operator` is for the second pass's vectors.
pub(super) fn add_second_pass(
    graph: &mut LikelihoodGraph,
    [first, second]: [Arc<Context>; 2],
    operator: &dyn Operator,
) {
    graph.add_second_pass(|pass| {
        pass.add(patch_check::PatchChecks::<true>(first.clone(), Some(second.setup.clone())));
        pass.add(images::CoarseImages([first, second.clone()]));
        sweep::add_to(pass, second.shape.tiling, images::Back(second.clone()));
        add_pass(pass, &second, operator)
    });
}

/// Adds the classes that can measure parts of those sums again.
fn add_remeasuring(graph: &mut LikelihoodGraph, context: &Arc<Context>) {
    let (shape, setup, order) = (context.shape, context.setup.clone(), context.basis.order.clone());
    graph.add_after_total(Forms {
        setup,
        order,
        solution: Class::Probes,
        block: shape.spans.size,
        nodes: shape.nodes,
    });
    graph.add_after_total(retrace::Retraces(context.clone()));
}
