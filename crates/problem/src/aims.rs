//! The numbers from which an attempt takes its tolerances. None of them enters the bound on its error.

/// The multiscale method's budget takes `F^2` to have an effective rank of one for this many sites. On even sites it
/// has one for about 20, so this leaves room for a factor whose errors gather in a few places (`journal/decisions/policy.md`).
const SITES_A_RANK: f64 = 320.0;
/// The rank stops growing at last, as what every block misses of a long-range field adds up in the same directions.
const MOST_RANK: f64 = 1_000.0;
/// With a smaller log-likelihood for each site, the regressions are so dear that more probes are worth having.
/// On many sites a probe costs more, and the limit is lower.
pub const SMALL: f64 = 0.1;
/// Data that the model fits badly make the log-likelihood huge, but a factor must still be a factor.
pub const MOST_SIZE: f64 = 30.0;

/// What the pilot expects of an evaluation.
#[derive(Clone, Copy, Debug)]
pub struct Guess {
    /// Of the log-likelihood, for each site: a low estimate, and never zero.
    pub size: f64,
    /// The mean square of the whitened data, which is 1 if the model fits.
    pub misfit: f64,
}

/// The errors in twice the log-likelihood from which the multiscale method's two approximations of the matrix take their
/// tolerances. Each aims at a fixed share of its own.
#[derive(Clone, Copy, Debug)]
pub struct Aims {
    /// For the expansions between far cells, in the regressions.
    pub expansions: f64,
    /// For the far field, in the check's product.
    pub far_field: f64,
}

/// The effective rank that `F^2` is taken to have on `n` sites.
pub fn rank(n: f64) -> f64 {
    (n / SITES_A_RANK).min(MOST_RANK)
}
