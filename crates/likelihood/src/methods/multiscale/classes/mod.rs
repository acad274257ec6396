//! The graph of the multiscale method, round the Cholesky graph of its coarse matrix.
//!
//! | class            | a step for each     | reads                         | holds                                      |
//! |------------------|---------------------|-------------------------------|--------------------------------------------|
//! | `Patch`          |                     |                               | the columns of `U` for some blocks         |
//! | `PatchProbes`    |                     | its `Patch`                   | those columns times `[w G]`                |
//! | `Band`           |                     |                               | the near pairs of cells above a patch      |
//! | `Bands`          | band of a level     | those that the node wants     | nothing: the node keeps their pairs        |
//! | `Coarse`         |                     |                               | a tile of the coarse matrix                |
//! | `Probes`         | patch, coarse block | `PatchProbes`, the Back sweep | `X = U [w G]` on a span                    |
//! | `Residual`       | term of the product | that term                     | `Sigma X - [v 0]` on a span, in wavelets   |
//! | `CoarseResidual` | span                | its `Residual`                | the coarse variables, for the Defect sweep |
//! | `PatchCheck`     | span                | its `Residual`, the `Patch`   | the check's sums over `U'` times that      |
//! | `Audit`          |                     | its `Patch`                   | its sources' fingerprint, and their error  |
//! | `PatchTrace`     |                     | its `Patch`                   | its traces for the gradient, if asked for  |
//! | `Retrace`        |                     | the total, its `Patch`        | its trace again, if that is wanted         |
//!
//! Vectors have a vector to a row, the data first. In the wavelet basis they are cut into [tiers](super::tiers) of spans.

mod audit;
pub(super) mod band;
mod coarse;
mod coarse_check;
mod columns;
mod patch;
mod patch_check;
mod probes;
mod residual;
mod retrace;
mod traces;

use std::sync::Arc;

use super::context::Context;
use crate::graph::{Class, LikelihoodGraph, Stage, Tile};
use crate::operator::Operator;
use crate::remeasure::{EntryErrors, Forms};
use crate::tiled::{Rule, inverse, probing, sweep};

/// Returns the tiles that have a part of the check's sums.
pub(super) fn add_to(
    graph: &mut LikelihoodGraph,
    context: &Arc<Context>,
    operator: &dyn Operator,
) -> Vec<Tile> {
    let (shape, tiling) = (context.shape, context.shape.tiling);
    let (matrix, all_double) = (coarse::Coarse(context.clone()), Rule::new(tiling.tile, 0.0, false));
    graph.add(patch::Patches(context.clone()));
    graph.add(probes::OfPatch(context.clone()));
    graph.add(band::Band(context.clone()));
    graph.add(band::Bands(context.clone()));
    graph.add(matrix.clone());
    probing::add_to(graph, tiling, all_double.clone(), &context.setup, matrix.clone());
    graph.add(probes::OnSpan(context.clone()));
    let products = operator.add_to(graph);
    let below = |span| shape.spans_under(span).map(|below| Class::Residual.at([below])).collect();
    let terms = (0..shape.spans.count()).map(|span| operator.terms(span));
    let terms = terms.chain((shape.spans.count()..shape.all_spans()).map(below)).collect();
    graph.add(residual::Residuals { context: context.clone(), terms });
    graph.add(coarse_check::CoarseResiduals(context.clone()));
    sweep::add_to(graph, tiling, coarse_check::Defect(context.clone()));
    graph.add(patch_check::PatchChecks(context.clone()));
    graph.add(audit::Audits(context.clone()));
    add_remeasuring(graph, context);

    let mut for_gradient = Vec::new();
    if !context.setup.gradient.is_empty() {
        graph.expect([(Stage::InverseTrace, 0.3), (Stage::DerivativeForm, 0.4)]);
        graph.add(traces::PatchTraces(context.clone()));
        for_gradient.extend((0..shape.patches()).map(|patch| Class::PatchTrace.at([patch])));
        for_gradient.extend(inverse::add_to(graph, tiling, all_double, context.setup.vectors(), matrix));
        for_gradient.extend(operator.add_forms(graph));
    }

    let each = |class: Class, count: usize| (0..count).map(move |nth| class.at([nth]));
    (probing::measured(&tiling).chain(coarse::all(&tiling).map(|at| Class::Coarse.at(at))))
        .chain(products)
        .chain(each(Class::Residual, shape.spans.count()))
        .chain(each(Class::PatchCheck, shape.patches()))
        .chain(each(Class::Audit, shape.patches()))
        .chain(each(Class::Defect, tiling.tiles()))
        .chain(for_gradient)
        .collect()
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
    graph.add_after_total(EntryErrors { tiling: shape.tiling, system: coarse::Coarse(context.clone()) });
    graph.add_after_total(retrace::Retraces(context.clone()));
}
