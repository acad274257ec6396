//! What an evaluation is of, whatever the method: a dataset, a request, and the matrix and the vectors that those make.
//!
//! Each module uses only those above it.
//!
//! | module          | subject                                                             |
//! |-----------------|---------------------------------------------------------------------|
//! | [`request`]     | what is asked for, with its [`summaries`] and [`regions`]           |
//! | [`stations`]    | merging the rows that were measured at one place                    |
//! | `problem`       | a dataset and what is cached with it, such as its [`landmarks`]     |
//! | [`transformed`] | its data for a model of logarithms                                  |
//! | `scale`         | what a varying standard deviation takes from its rows               |
//! | [`predictors`]  | the regressions' predictors, as a fit keeps them between its points |
//! | [`setup`]       | one attempt's scaled matrix, data and probes, and its [`aims`]      |
//! | `targets`       | the new sites of a prediction                                       |

pub mod aims;
mod effects;
pub mod landmarks;
pub mod predictors;
mod problem;
pub mod regions;
pub mod request;
mod scale;
pub mod setup;
pub mod stations;
mod stored;
pub mod summaries;
mod targets;
pub mod transformed;
mod with_effects;

pub use self::problem::{Cached, Curve, Ordered, Problem, Source};
pub use self::scale::Localized;
pub use self::stored::{InFile, Stored};
pub use self::targets::Targets;

/// These `kinds` of record, and those that this crate adds to a stored form.
pub fn kinds(kinds: geometry::stored::Kinds) -> geometry::stored::Kinds {
    kinds
        .survey::<stored::Starts>()
        .survey::<stored::AllProducts>()
        .survey::<stored::AllNoises>()
        .survey::<stored::KnownNoise>()
        .survey::<stored::SomeValues>()
        .survey::<stored::AllValues>()
        .survey::<effects::AllKnots>()
        .survey::<scale::AllTotals>()
        .survey::<scale::ScaledNoise>()
        .survey::<landmarks::Candidates>()
        .survey::<setup::AllRounding>()
        .survey::<stations::Merging>()
        .lookup::<stations::Merging>()
}
