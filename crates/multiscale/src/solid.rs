//! What the method does otherwise for [a solid in time](method::Extent::is_solid_in_time).
//!
//! A block there has three times the neighbours and twice the predictors of one on a surface, and a cell has hundreds of near ones.
//! `journal/decisions/space-and-time.md` says what each of these gains.

/// The most quads that a round of the search takes in.
pub(crate) const ROUND: usize = 32;
/// The search follows a predictor, and keeps a candidate, only for this many times the usual gain.
pub(crate) const CHOOSINESS: f64 = 5.0;
/// A pair is dropped if that errs by at most this many tolerances. Few pairs come near that, since the errors fall exponentially.
pub(crate) const LOOSENESS: f64 = 30.0;
/// Up to how many hops from a block its predictors may be details, and smooth variables. A hop goes in 26 directions.
pub(crate) const PREDICTOR_HOPS: [u8; 2] = [2, 4];
/// The details of a near pair are made before they are asked for only up to this
/// [squared separation](farfield::Cuboid::squared_separation), which is about four sides.
pub(crate) const MOST_SEPARATED: f64 = 5.0;
