//! Taking a point's covariances from earlier points of its fit.
//!
//! In one wavelet basis the covariances are linear in the covariance function. So if a point's correlation function is nearly a
//! combination of those of some earlier points, its *precedents*, then its covariances are that combination of theirs. Such a
//! point is *served*. It still has its own factor, trace, probes and check.
//!
//! A node keeps what it has made of the precedents on a [`Shelf`]. That only saves time: all of it is a function of the attempt, and
//! whatever a node lacks it makes again, with the same bits.

use std::collections::HashMap;
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use covariance::Model;
use serde::{Deserialize, Serialize};

/// An earlier point of a fit. Once it is set, none of this may change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precedent {
    /// One field and a nugget. Its covariances are kept for a variance of 1, and without the nugget.
    pub model: Model,
    /// The [aim](crate::aims::Aims::expansions) of its expansions.
    pub expansions: f64,
    /// A precedent is kept as a *remainder*: itself, less each earlier remainder times the factor that is given here. Any factors are
    /// sound, and good ones leave few bytes.
    pub factors: Vec<f64>,
}

/// What an attempt takes its covariances from. It must have kept predictors, which fix the basis, and the same noise at all sites.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Combination {
    /// In the order in which they were set.
    pub precedents: Vec<Precedent>,
    /// For each of those, the multiple of its correlation function that the point takes. The check must charge what their sum lacks.
    /// All other errors come with the regressions' sums.
    pub coefficients: Vec<f64>,
    /// Whether this attempt sets the last precedent. The gang then makes that one together, as it would an ordinary matrix.
    pub sets_the_last: bool,
    /// Remainders are rounded so as to move `tr F` by about this, times the sum of the coefficients' sizes. It may not change.
    pub rounding: f64,
}

impl Combination {
    /// The sum of the coefficients' sizes. The precedents' errors count this many times.
    pub fn magnification(&self) -> f64 {
        self.coefficients.iter().map(|it| it.abs()).sum()
    }
}

/// For the log.
impl fmt::Display for Combination {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.sets_the_last {
            true => write!(formatter, "sets number {}", self.precedents.len()),
            false => write!(
                formatter,
                "served by {}, magnified {:.1}",
                self.precedents.len(),
                self.magnification()
            ),
        }
    }
}

/// What is kept of one precedent for one *part* of the matrix, or else the index of that part. Only the method can read it.
#[derive(PartialEq)]
pub struct Sheet {
    /// A hash of all that it is a function of.
    pub name: u64,
    /// They have their own checksums, so they may travel as they lie in memory.
    pub words: Box<[u64]>,
}

impl Sheet {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.words)
    }
}

impl fmt::Debug for Sheet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "sheet {:016x} of {} bytes", self.name, self.bytes())
    }
}

/// Where one node keeps the sheets of one fit. Parts are numbered alike on every gang. It may lose any sheets at any time, and is
/// not trusted.
pub trait Shelf: fmt::Debug + Send + Sync {
    /// Whether an attempt should use precedents whose sheets take so many `bytes` over the whole gang. Not if this node lacks room for
    /// its share, or the attempt `has_earlier` ones whose sheets most of the gang has lost. It may wait for other nodes.
    fn can_serve(&self, _bytes: u64, _has_earlier: bool) -> bool {
        true
    }

    /// Those that this node has of a part.
    fn sheets(&self, part: usize) -> Vec<Arc<Sheet>>;

    /// Takes these in place of those. If a part `is_dear` to make again, another node should have a copy. Those are nearly half of
    /// all bytes.
    fn keep(&self, part: usize, sheets: Vec<Arc<Sheet>>, is_dear: bool);

    /// Asks other nodes for a part, and waits long for them only if it is dear. Its sheets should have these `names`, but the first few
    /// of them are of use too.
    fn fetch(&self, _part: usize, _names: &[u64], _is_dear: bool) -> Vec<Arc<Sheet>> {
        Vec::new()
    }
}

/// A shelf that keeps all that it is given, and knows of no other node.
#[derive(Debug, Default)]
pub struct Unlimited(Mutex<HashMap<usize, Vec<Arc<Sheet>>>>);

impl Unlimited {
    /// The memory that its sheets take.
    pub fn bytes(&self) -> usize {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).values().flatten().map(|it| it.bytes()).sum()
    }
}

impl Shelf for Unlimited {
    fn sheets(&self, part: usize) -> Vec<Arc<Sheet>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).get(&part).cloned().unwrap_or_default()
    }

    fn keep(&self, part: usize, sheets: Vec<Arc<Sheet>>, _: bool) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(part, sheets);
    }
}
