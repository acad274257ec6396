//! How tiles are named: a task class and up to three indices.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A tile row or column, a part of the sites, or a node, as it is stored and sent.
type Index = u32;

macro_rules! classes {
    ($($class:ident [$($index:ident),*] $kind:literal $what:literal;)*) => {
        /// The name of every task class. Each is defined where `TaskClass` is implemented for it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Class {
            $(#[doc = $what] $class,)*
        }

        impl Class {
            pub(super) const COUNT: usize = [$(Self::$class),*].len();

            fn kind(self) -> &'static str {
                match self { $(Self::$class => $kind,)* }
            }
        }

        impl fmt::Display for Tile {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(if self.is_second { "the second pass of " } else { "" })?;
                match self.class {
                    $(Class::$class => {
                        let [$($index),*] = self.indices();
                        write!(f, $what $(, $index = $index)*)
                    })*
                }
            }
        }
    };
}

// The class, its indices, the kind of work that a timeline shows, and how a tile of it is described.
classes! {
    Factor [i, j] "panel" "tile ({i}, {j})";
    Outline [i, phase] "panel" "the outline of tile row {i} for phase {phase}";
    WhitenPart [t, part] "whiten" "part {part} of block {t} of the whiten sweep";
    Whiten [t] "whiten" "block {t} of the whiten sweep";
    BackPart [t, part] "back" "part {part} of block {t} of the back sweep";
    Back [t] "back" "block {t} of the back sweep";
    CheckPart [t, part] "check" "part {part} of block {t} of the check sweep";
    Check [t] "check" "block {t} of the check sweep";

    Weights [span] "regress" "the kriging weights of span {span}";
    HaloWeights [node] "regress" "the kriging weights round the cells of node {node}";
    Branch [cell] "regress" "the basis under top cell {cell}";
    Halo [node] "regress" "the basis round the cells of node {node}";
    Patch [patch] "regress" "the regressions of patch {patch}";
    PatchProbes [patch] "back" "the probes of patch {patch}";
    SentProbes [patch] "back" "what other nodes read of the probes of patch {patch}";
    Band [matrix, patch] "regress" "the near pairs of matrix {matrix} above patch {patch}";
    Bands [matrix, level, node] "regress" "the near pairs of matrix {matrix} at level {level} on node {node}";
    Coarse [i, j] "coarse" "tile ({i}, {j}) of the coarse matrix";
    CoarseErrors [] "check" "the errors of the coarse matrix";
    CoarseInverse [] "check" "the inverse of the coarse matrix";
    Strays [level, node] "back" "list {node} of the far patches of level {level} and the next";
    Probes [span] "back" "the probes of span {span}";
    Residual [span] "check" "the residuals of span {span}";
    SpanSums [span] "check" "the sums over span {span}";
    CoarseResidual [t] "check" "block {t} of the coarse residuals";
    PatchCheck [patch] "check" "the check of patch {patch}";
    DefectPart [t, part] "check" "part {part} of block {t} of the defect sweep";
    Defect [t] "check" "block {t} of the defect sweep";
    PatchImages [patch] "check" "the images of patch {patch}";
    CoarseImages [t] "check" "block {t} of the coarse images";
    Choice [patch] "ending" "the predictors of patch {patch}";
    Piece [node] "ending" "the predictors of node {node}";

    MeanSums [span] "product" "the sums for the mean on span {span}";
    MeanFit [] "product" "the first fit of the mean";
    Solved [span] "product" "the residual's solution on span {span}";
    EntrySample [] "product" "the sample of entries";
    Product [row, column] "product" "product ({row}, {column})";
    Share [span, node] "check" "share {node} of the products of span {span}";
    SolutionSize [span] "product" "the size of the solution on span {span}";
    Tolerances [] "product" "the far field's tolerances";
    Package [matrix, part] "product" "the packages of part {part} for matrix {matrix}";
    Export [matrix, part, node] "product" "what node {node} reads of part {part} for matrix {matrix}";
    Distant [matrix, part] "product" "the pairs of part {part} for matrix {matrix}";
    Bundle [matrix, span] "product" "what the fine product with matrix {matrix} on span {span} reads";
    FineProduct [span] "product" "the fine product on span {span}";
    SpanProduct [matrix, span] "product" "the product with matrix {matrix} on span {span}";

    KrigePart [t, part, batch] "krige" "part {part} of block {t} of kriging sweep {batch}";
    Krige [t, batch] "krige" "block {t} of kriging sweep {batch}";
    Kriged [batch] "krige" "batch {batch} of the predictions";

    ExtendedFactor [i] "panel" "block {i} of the factor in double-double";
    ExtendedSolution [] "back" "the solution in double-double";
    ExtendedProduct [t] "check" "block {t} of the product in double-double";
    ExtendedCheck [] "check" "the check in double-double";
    ExtendedKriged [batch] "krige" "batch {batch} of the predictions in double-double";

    Filter [] "panel" "the Kalman filter and its check";
    Round [round, task] "regress" "task {task} of round {round} of a large panel";

    Inverse [i, j] "gradient" "tile ({i}, {j}) of the inverse factor";
    Drawn [t] "gradient" "block {t} of the drawn fields";
    InverseTrace [row, column] "gradient" "the traces over group ({row}, {column}) of the inverse";
    PatchTrace [matrix, patch] "gradient" "the traces of patch {patch} against matrix {matrix}";
    DerivativeForm [row, column] "gradient" "form ({row}, {column}) of the derivatives";

    Subtotal [part] "ending" "subtotal {part} of the sums";
    Total [] "ending" "the check's sums";
    Form [i] "check" "the precise quadratic forms of block {i}";
    EntryErrors [i] "check" "the errors of the entries in tile row {i}";
    Retrace [patch] "check" "the second trace of patch {patch}";
    Deflated [] "ending" "the deflated sums";
    Remeasured [] "ending" "the check's sums, with what was measured again";
    WithGradient [] "ending" "the check's sums, with the gradient's";
    Summand [span, tier] "krige" "what span {span} adds to the digest of its group in tier {tier}";
    Digest [part] "krige" "the digest of the solutions on part {part}";
    MapReads [round] "krige" "the list of spans near the targets of round {round}";
    Solutions [nth] "krige" "collection {nth} of the solutions that a map predicts from";
    MapBatch [batch] "krige" "batch {batch} of the map";
    Map [] "krige" "the map";
    Done [] "ending" "the end of the work";
    Tally [node] "ending" "the counters of node {node}";
    Ending [] "ending" "the result";
}

/// One tile of the graph, and so the chain of tasks that writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tile {
    /// Its task class.
    pub class: Class,
    indices: [Index; 3],
    is_second: bool,
}

impl Class {
    /// The tile of this class with these indices. Indices that are left out are zero.
    pub fn at(self, indices: impl AsRef<[usize]>) -> Tile {
        let index = |nth| indices.as_ref().get(nth).map_or(0, |&index: &usize| index as Index);
        debug_assert!(indices.as_ref().iter().all(|&index| Index::try_from(index).is_ok()));
        Tile { class: self, indices: std::array::from_fn(index), is_second: false }
    }

    /// Whether its tiles take much work, and hold all of it that later tasks need. Those of `Halo`, say, also
    /// leave something on their node, so an heir must make them itself. A `Residual` does so only for its sequel.
    pub(super) fn is_self_contained(self) -> bool {
        use Class::*;
        let of_the_factor = [Factor, Outline, Weights, Branch, Patch, Band, Coarse, ExtendedFactor, Round];
        let of_the_check =
            [Whiten, Back, Check, Probes, Product, Share, SpanProduct, PatchCheck, ExtendedProduct];
        let parts = [WhitenPart, BackPart, CheckPart, KrigePart, PatchProbes, Package, Distant, FineProduct];
        let of_residuals = [SolutionSize, Residual, SpanSums];
        let of_rounding = [Form, EntryErrors, Retrace];
        let of_queries = [Inverse, InverseTrace, PatchTrace, DerivativeForm, Krige, Kriged, MapBatch];
        let all: [&[Self]; _] =
            [&of_the_factor, &of_the_check, &parts, &of_residuals, &of_rounding, &of_queries];
        all.iter().any(|classes| classes.contains(&self))
    }
}

impl Tile {
    /// Its first `N` indices.
    pub fn indices<const N: usize>(self) -> [usize; N] {
        std::array::from_fn(|nth| self.indices[nth] as usize)
    }

    /// Whether it belongs to the check's second pass.
    pub fn is_second(self) -> bool {
        self.is_second
    }

    /// The tile with the same class and indices in the other pass.
    #[inline]
    pub fn of_other_pass(self) -> Self {
        Self { is_second: !self.is_second, ..self }
    }

    /// Whether it only serves a gradient or a prediction, so that no probe vouches for what it reads.
    #[inline]
    pub(super) fn lacks_witness(self) -> bool {
        use Class::*;
        match (self.class, self.indices()) {
            (Band | Bands | Package | Export | Distant | SpanProduct, [matrix]) => matrix > 0,
            (class, _) => matches!(class.kind(), "gradient" | "krige"),
        }
    }

    /// Whether its tasks only collect what other tiles announce.
    pub(super) fn only_collects(self) -> bool {
        self.class.kind() == "ending"
    }

    /// The kind of work that it takes, for a timeline.
    pub fn kind(self) -> &'static str {
        match (self.class, self.indices()) {
            (Class::Factor, [i, j]) if i == j => "diagonal",
            (class, _) => class.kind(),
        }
    }
}
