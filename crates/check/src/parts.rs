//! The parts of the log-likelihood that can be measured again.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of the parts of the log-likelihood that can be measured again. The dearer parts have the higher bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts(pub(crate) u16);

impl Parts {
    /// No part.
    pub const NONE: Self = Self(0);
    /// The quadratic forms of the data's vectors.
    pub const FORMS: Self = Self(1 << 15);
    /// The trace that goes with the whole Cholesky factor.
    pub const FACTOR: Self = Self(1 << 13);

    /// The terms of second order, by a second pass.
    pub const DEFLATED: Self = Self(1);

    /// The trace that goes with the regressions of one level.
    #[inline]
    pub fn level(level: usize) -> Self {
        Self(if level == 0 { 1 << 14 } else { 1 << (13 - level) })
    }

    /// The parts that are in either.
    #[inline]
    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Whether it has all the parts of `other`.
    #[inline]
    pub fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl fmt::Display for Parts {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let named =
            [(Self::FORMS, "forms"), (Self::FACTOR, "cholesky_trace"), (Self::DEFLATED, "second_pass")];
        let levels = (0..13).map(|level| (Self::level(level), format!("level_{level}")));
        let all = named.into_iter().map(|(part, name)| (part, name.to_string())).chain(levels);
        write!(formatter, "[{}]", itertools::join(all.filter(|it| self.has(it.0)).map(|it| it.1), ","))
    }
}
